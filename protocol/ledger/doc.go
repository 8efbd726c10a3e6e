// Package ledger defines what the payments chain records: addresses, transfers, bundles and blocks.
//
// One block format serves both eras. A work block and a staked block (a "payload", when the
// consensus layer carries it) differ only in who may make them, so heights, roots and proofs run
// straight through the handoff.
//
// Everything here can be checked without state. The rules that need balances are the engine's.
package ledger
