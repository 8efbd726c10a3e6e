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

const (
	// idSegmentBits makes a segment of 2^22 ms, 70 minutes: just over a transfer's longest life.
	idSegmentBits = 22
	// accountSegmentBits makes a segment of 4,096 blocks, a little over two hours.
	accountSegmentBits = 12
)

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
	return append(numberKey(tableIDs, segment), id[:]...)
}

// idAt is the id in an [idKey], whose bytes it shares.
func idAt(key []byte) *wire.Hash { return (*wire.Hash)(key[1+8:]) }

func accountPrefix(segment uint64, address ledger.Address) []byte {
	return append(numberKey(tableAccounts, segment), address[:]...)
}

func accountKey(address ledger.Address, height uint64) []byte {
	within := uint16(height & (1<<accountSegmentBits - 1))
	return binary.BigEndian.AppendUint16(accountPrefix(height>>accountSegmentBits, address), within)
}
