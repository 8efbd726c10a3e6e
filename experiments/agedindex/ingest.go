//go:build !rows

package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// ingested has the same entries and tiers as the runs, in tables that Pebble writes and ingests. A run is the keys of one
// prefix, so none is ever compacted. It is flattered: names are not hashed, and the newest entries need no hash table,
// since they are written out before any read.
type ingested struct {
	db      *disk.DB
	filling []row
	runs    []ingestedRun
	count   uint32
	tip     uint64
}

type row struct {
	high, value uint64
	low, height uint32
}

type ingestedRun struct {
	prefix      []byte
	tier        int
	first, last uint64
}

func init() { designs["ingest"] = func(db *disk.DB) design { return &ingested{db: db} } }

func (x *ingested) add(indexed archive.Indexed) {
	x.tip = indexed.Block.Header.Height
	add := func(name []byte, value uint64) {
		x.filling = append(x.filling, row{binary.BigEndian.Uint64(name), value, binary.BigEndian.Uint32(name[8:]), uint32(x.tip)})
	}
	for i := range indexed.IDs {
		add(indexed.IDs[i][:], uint64(i))
	}
	for address, before := range indexed.Before {
		add(address[:], uint64(before))
	}
}

func (x *ingested) write(tier int, first uint64, fill func(w *sstable.Writer, prefix []byte)) ingestedRun {
	x.count++
	made := ingestedRun{binary.BigEndian.AppendUint32([]byte{'r'}, x.count), tier, first, x.tip}
	w, path, err := x.db.NewTable(fmt.Sprint(x.count))
	fill(sure(w, err), slices.Grow(slices.Clone(made.prefix), 16))
	sure(0, w.Close())
	sure(0, x.db.Ingest(context.Background(), []string{path}))
	return made
}

func (r *ingestedRun) end() []byte {
	return append(slices.Clone(r.prefix), bytes.Repeat([]byte{0xFF}, 17)...)
}

func (x *ingested) rest() {
	if len(x.filling) >= 1<<17-3**perBlock {
		x.flush()
	}
}

func (x *ingested) flush() {
	if len(x.filling) == 0 {
		return
	}
	first := uint64(x.filling[0].height)
	x.runs = append(x.runs, x.write(0, first, func(w *sstable.Writer, prefix []byte) {
		var value []byte
		for _, r := range dealt(x.filling) {
			value = binary.AppendUvarint(value[:0], r.value)
			sure(0, w.Set(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(prefix, r.high), r.low), r.height), value))
		}
	}))
	for x.filling = x.filling[:0]; len(x.runs) >= 8 && x.runs[len(x.runs)-8].tier == x.runs[len(x.runs)-1].tier; {
		inputs := x.runs[len(x.runs)-8:]
		merged := x.write(inputs[0].tier+1, inputs[0].first, func(w *sstable.Writer, prefix []byte) { x.merge(inputs, w, prefix) })
		for _, input := range inputs {
			sure(0, x.db.Excise(context.Background(), pebble.KeyRange{Start: input.prefix, End: input.end()}))
		}
		x.runs = append(x.runs[:len(x.runs)-8], merged)
	}
}

// dealt sorts even keys by dealing them out by their first bits.
func dealt(rows []row) []row {
	starts, out := make([]uint32, 1<<17+1), make([]row, len(rows))
	for _, r := range rows {
		starts[r.high>>47+1]++
	}
	for i := range 1 << 17 {
		starts[i+1] += starts[i]
	}
	for _, r := range rows {
		out[starts[r.high>>47]] = r
		starts[r.high>>47]++
	}
	for i, from := 0, uint32(0); i < 1<<17; i, from = i+1, starts[i] {
		slices.SortFunc(out[from:starts[i]], func(a, b row) int { return cmp.Or(cmp.Compare(a.high, b.high), cmp.Compare(a.height, b.height)) })
	}
	return out
}

func (x *ingested) merge(inputs []ingestedRun, w *sstable.Writer, prefix []byte) {
	var going []*pebble.Iterator
	var keys [][]byte
	for _, input := range inputs {
		rows := sure(x.db.NewIter(&pebble.IterOptions{LowerBound: input.prefix, UpperBound: input.end()}))
		defer rows.Close()
		rows.First()
		going, keys = append(going, rows), append(keys, rows.Key()[5:])
	}
	for len(going) > 0 {
		least := 0
		for i := 1; i < len(going); i++ {
			if bytes.Compare(keys[i], keys[least]) < 0 {
				least = i
			}
		}
		if sure(0, w.Set(append(prefix, keys[least]...), going[least].Value())); going[least].Next() {
			keys[least] = going[least].Key()[5:]
		} else {
			going, keys = slices.Delete(going, least, least+1), slices.Delete(keys, least, least+1)
		}
	}
}

func (x *ingested) search(name []byte, first, last uint64, visit func(height uint64) bool) {
	x.flush()
	rows := sure(x.db.NewIter(&pebble.IterOptions{LowerBound: []byte{'r'}, UpperBound: []byte{'s'}}))
	defer rows.Close()
	for _, r := range slices.Backward(x.runs) {
		if r.last < first || r.first > last {
			continue
		}
		key := slices.Concat(r.prefix, name[:12])
		for more := rows.SeekGE(binary.BigEndian.AppendUint32(key, uint32(first))); more && bytes.HasPrefix(rows.Key(), key); more = rows.Next() {
			if height := uint64(binary.BigEndian.Uint32(rows.Key()[len(key):])); height > last {
				break
			} else if !visit(height) {
				return
			}
		}
	}
}

func (x *ingested) find(id wire.Hash, _ uint64) (at uint64, found bool) {
	x.search(id[:], 0, x.tip, func(height uint64) bool { at, found = height, true; return false })
	return at, found
}

func (x *ingested) touches(address ledger.Address, first, last uint64) (count int) {
	x.search(address[:], first, last, func(uint64) bool { count++; return true })
	return count
}
