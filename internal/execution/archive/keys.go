package archive

import (
	"encoding/binary"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The first byte of each key. Numbers in keys are big-endian, so that they sort.
const (
	tableAccounts  = 'A' // segment, address, height in segment -> balance before, or nothing if unchanged
	tableBodies    = 'B' // height, hash, part -> a part of a ledger.Body
	tableChain     = 'C' // height -> hash
	tableCatalogue = 'D' // volume, start of id, segment in volume -> nothing
	tableExpiries  = 'E' // expiry, start of id, height -> nothing
	tableTallies   = 'F' // height -> how many of the block's transfers expire in each span
	tableDense     = 'G' // as tableAccounts, for large blocks
	tableHeaders   = 'H' // hash -> Record
	tableIDs       = 'I' // segment, id -> Place
	tableLeaves    = 'L' // group -> the leaves of 256 pruned ancestors
	tableSubtrees  = 'N' // level, index -> root of that subtree of ancestors
	tableRequests  = 'Q' // height, index -> ledger.StakeRequest
	tableVolume    = 'S' // -> how many bits of a segment's number are within a volume of the catalogue
	tableLate      = 'T' // -> the time of the last block whose finality ended a long wait
	tableWindow    = 'U' // -> Window
	tableGuard     = 'V' // -> 1, if the history is an archive's
	tableHalt      = 'W' // -> the digest of the last settings under which the node halted
	tableEras      = 'X' // era -> proof
	tableMark      = 'Y' // -> how far the catalogue has come
	tableMeta      = 'Z' // -> Meta
)

// idSegmentBits makes a segment of 2^22 ms, 70 minutes: just over a transfer's longest life.
const idSegmentBits = 22

func numberKey(table byte, n uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 48), table), n)
}

func bodyKey(ref ledger.Ref) []byte {
	return append(numberKey(tableBodies, ref.Height), ref.Hash[:]...)
}

func headerKey(hash wire.Hash) []byte { return append([]byte{tableHeaders}, hash[:]...) }

func subtreeKey(at merkle.Subtree) []byte {
	return binary.BigEndian.AppendUint64([]byte{tableSubtrees, at.Level}, at.Index)
}

func requestKey(at ledger.StakeCursor) []byte {
	return binary.BigEndian.AppendUint32(numberKey(tableRequests, at.Height), at.Index)
}

func idKey(segment uint64, id wire.Hash) []byte {
	return appendIDKey(make([]byte, 0, 48), segment, &id)
}

func appendIDKey(key []byte, segment uint64, id *wire.Hash) []byte {
	return append(binary.BigEndian.AppendUint64(append(key, tableIDs), segment), id[:]...)
}

// idAt is the id in an [idKey], whose bytes it shares.
func idAt(key []byte) *wire.Hash { return (*wire.Hash)(key[1+8:]) }
