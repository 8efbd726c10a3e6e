// Package balances moves a whole ledger into a new network, and out of a running one, as CSV.
//
// [Import] turns a CSV of any size into the state file that a genesis names. It promises that:
//   - memory is bounded, however many rows there are and however their keys are spread;
//   - the same accounts give the same file, in any order and by address or by key;
//   - no row is skipped or guessed at. One that could mean two things is an error that names its line.
//
// [Export] writes a node's finalized accounts as a CSV that [Import] reads, with every stake back at its owner.
package balances
