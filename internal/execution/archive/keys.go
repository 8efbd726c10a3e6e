package archive

import (
	"encoding/binary"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The first byte of each key. Numbers in keys are big-endian, so that they sort. [compat.RowIndex] has A, D, G, I, M, S and Y.
const (
	tableBodies   = 'B' // height, hash, part -> a part of a ledger.Body
	tableChain    = 'C' // height -> hash
	tableExpiries = 'E' // expiry, id -> Place
	tableTallies  = 'F' // height -> how many of the block's transfers expire in each span
	tableHeaders  = 'H' // hash -> Record
	tableLeaves   = 'L' // group -> the leaves of 256 pruned ancestors
	tableSubtrees = 'N' // level, index -> root of that subtree of ancestors
	tableBefore   = 'P' // height, hash, part -> a part of the balances that the block changed, as they were before
	tableRequests = 'Q' // height, index -> ledger.StakeRequest
	tableRuns     = 'R' // -> the list of the files of sorted runs
	tableLate     = 'T' // -> the time of the last block whose finality ended a long wait
	tableWindow   = 'U' // -> Window
	tableGuard    = 'V' // -> 1, if the history is an archive's
	tableHalt     = 'W' // -> the digest of the last settings under which the node halted
	tableEras     = 'X' // era -> proof
	tableMeta     = 'Z' // -> Meta
)

// AscendingTables is the store's [disk.Config].Ascending.
func AscendingTables() []byte { return []byte{tableExpiries, tableBefore} }

func numberKey(table byte, n uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 48), table), n)
}

func blockKey(table byte, ref ledger.Ref) []byte {
	return append(numberKey(table, ref.Height), ref.Hash[:]...)
}

func bodyKey(ref ledger.Ref) []byte { return blockKey(tableBodies, ref) }

func headerKey(hash wire.Hash) []byte { return append([]byte{tableHeaders}, hash[:]...) }

func subtreeKey(at merkle.Subtree) []byte {
	return binary.BigEndian.AppendUint64([]byte{tableSubtrees, at.Level}, at.Index)
}

func requestKey(at ledger.StakeCursor) []byte {
	return binary.BigEndian.AppendUint32(numberKey(tableRequests, at.Height), at.Index)
}
