// Package archive is the ledger's history on disk. It knows the layout and none of the rules.
//
// It stores the blocks of every fork, and indexes one chain of them, the canonical chain: by height,
// by transfer id, by expiry, by account, and by stake request. A [Batch] adds and removes whole blocks, and
// is committed together with the change of state, so after any crash the indexes, the accounts and
// [Meta] describe the same block.
//
// There are two indexes of transfers. The one by expiry is rows of the store, which come nearly in order. It is exact,
// and is all that the replay guard uses: see [Archive.FindExpiring]. Ids and addresses are random, and random keys
// make a log-structured store rewrite itself, so the one by id and by account is [runs], in files of its own. The blocks
// that earlier releases stored keep theirs in a [compat.RowIndex].
//
// No method returns a disk error. A node that cannot read or write its history cannot give a right
// answer, so it stops through [disk.DB.Fatal]. It stops too if the index of expiries does not agree with the
// headers. A damaged body is survived, since a peer can supply it again, and so is a damaged run, which is rebuilt.
//
// # Layout
//
// keys.go lists the tables, and terms.go adds the one for grants and holds. The tables of era proofs and of pruned ancestors' leaves are never
// pruned, and the second grows by 1.3 GB a year. An empty block takes about 660 bytes, so an idle chain grows by 76 MB a day.
//
// Before the absence of a transfer is believed, the rows of its 4 s of expiries are counted against the blocks' headers, once for each start.
// Losing forks are pruned with the canonical blocks of their heights.
package archive
