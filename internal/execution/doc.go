// Package execution assembles the execution engine: the process that keeps the ledger and serves clients.
//
//	clients ── httpapi ──┬── mempool ── txgossip ────────┐
//	                     │    │                          ├── p2p ── other engines
//	consensus ─ engine ──┴── chain ──── peers, catchup ──┘
//	                   miner ─┘└─ state, archive
//
// It holds no rule of its own. It promises that a mistake in the setup (a home in use, a port
// taken, a wrong network file) is reported before any chain data is touched, that the failure of
// any part ends them all, and that [Run] returns only when the store is closed.
package execution
