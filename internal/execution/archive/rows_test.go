package archive

import (
	"encoding/binary"
	"maps"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// indexAsRows is [Batch.Index] as "engine/11" had it. The catalogue has the segments below catalogued.
func (b *Batch) indexAsRows(indexed Indexed, dense bool, catalogued uint64) {
	header, body := &indexed.Block.Header, &indexed.Block.Body
	segment := header.TimeMs >> 22
	for i, id := range indexed.IDs {
		b.set(append(numberKey('I', segment), id[:]...), wire.MustMarshal(&Place{header.Height, uint32(i), body.Outcomes[i]}))
		b.set(halvedKey(id, body.Transfers[i].ExpiresAtMs, header.Height), nil)
		if segment < catalogued {
			b.set(binary.BigEndian.AppendUint16(append(numberKey('D', segment>>5), id[:8]...), uint16(segment%32)), nil)
		}
	}
	b.set([]byte{'S'}, []byte{5})
	b.set([]byte{'Y'}, numberKey('I', catalogued))
	if len(indexed.IDs) > 0 {
		b.set(numberKey(tableTallies, header.Height), encodeTally(header.Hash(), expiriesOf(indexed)))
	}
	table, bits := byte('A'), 12
	if dense {
		table, bits = 'G', 5
	}
	for _, address := range indexed.Block.Accounts() {
		var value []byte
		if balance, changed := maps.Collect(indexed.Before)[address]; changed {
			value = binary.LittleEndian.AppendUint64(nil, uint64(balance))
		}
		b.set(binary.BigEndian.AppendUint16(append(numberKey(table, header.Height>>bits), address[:]...), uint16(header.Height%(1<<bits))), value)
	}
}

func halvedKey(id wire.Hash, expiresAtMs, height uint64) []byte {
	return binary.BigEndian.AppendUint64(appendExpiryPrefix(nil, ledger.ExpiryKeyOf(expiresAtMs, id)), height)
}
