// Package record is what a rehearsal leaves behind for the checker: everything
// that clients sent and were told, what each node served, and which faults
// struck when.
//
// A record holds observations and no verdicts. It imports nothing from the node,
// and keeps hashes and addresses as the strings that the public API gave, so a
// checker built on it shares no ledger or consensus code with what it checks.
//
// Each host writes one Record as zstd-compressed JSON (read it with `zstd -dc`),
// and beside it a [Spool] with most of the transfers and of the blocks' contents.
// Load merges any number of them into one Record of the same shape. Facts that
// follow from the scenario alone (Setup) are written by host 0 only, only
// hosts with clients keep blocks' transfers, and only two of those keep the whole
// finalized chain's, which keeps the others small.
//
// Every time is in Unix milliseconds by the recording host's true clock. Nodes
// are named by their index in Setup.Nodes.
package record
