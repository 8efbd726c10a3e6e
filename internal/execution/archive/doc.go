// Package archive is the ledger's history on disk. It knows the layout and none of the rules.
//
// It stores the blocks of every fork, and indexes one chain of them, the canonical chain: by height,
// by transfer id, by expiry, by account, and by stake request. A [Batch] adds and removes whole blocks, and
// is committed together with the change of state, so after any crash the indexes, the accounts and
// [Meta] describe the same block.
//
// Ids and addresses are random, and random keys are what make a log-structured store rewrite
// itself. Both indexes are therefore cut into segments by age. Only the newest segment takes
// writes, and pruning drops a segment with one range deletion.
// A catalogue of the old segments, made in the background, serves look-ups that know no time. The replay
// guard knows the expiry, and nearly always needs only that expiry's filter: see [Archive.FindExpiring].
//
// No method returns a disk error. A node that cannot read or write its history cannot give a right
// answer, so it stops through [disk.DB.Fatal]. It stops too if an index of transfers does not agree with the
// headers. Only a damaged body is survived, since a peer can supply it again.
package archive
