// Package compat reads what earlier releases stored in formats that this one no longer writes.
//
// What a release stored opens whole in every later one, so a reader is never deleted. Only [RowIndex] writes an old format,
// for a node that must go back to the second release. Both layers may import this package, so it knows neither.
//
//	journal.go   the first release's waiting transfers
//	stores.go    the engine's stores "engine/10" and "engine/11"
//	rowindex.go  their indexes of ids and accounts
//
// A format that has only gained a field is read by the code that writes it, which takes the field's absence into account:
//
//	internal/backup              backups with no mempool, checkpoint or stakes
//	internal/cli                 payments with no name, or several to a name (payments_old.go); exports that name no chain
//	internal/execution/archive   blocks with no tally, and rows of expiries with half of an id
//	internal/merchant/webhook    cursors with no checksum, and queues with no id
//	internal/operator            exported keys with no sum of their signing records
//	internal/platform/disk       stores that were opened with Pebble's defaults
//	internal/platform/keystore   keys sealed with a password's byte order mark
//	protocol/network             a beacon genesis that names no version; its rules are in protocol/ledger/version.go
package compat
