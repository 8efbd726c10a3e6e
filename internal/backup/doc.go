// Package backup writes a node's ledger, its clients' waiting transfers and its settings to one tar file, and puts them back.
//
// It promises that:
//   - a backup holds the engine's store as it was at one moment, whether or not the node is running;
//   - restoring cannot get a validator slashed. A backup holds no key, so a restored copy signs nothing
//     beside the original. Of the consensus process it holds only a list of the stakes, so the record
//     of what was signed is never put back to an earlier one;
//   - a backup that is cut short or damaged is refused, and a restore that fails or is interrupted
//     leaves no store for the node to start from.
package backup
