package archive

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The catalogue says which old segment of the index of ids to look in. Without it a look-up by id
// alone would ask every segment, 7,500 for each year; with it, one volume for each 50 days.
//
// An entry is only a hint, so none is ever taken back. Every id in a segment below the mark has
// one: [Archive.Catalogue] adds those that were there when the mark came by, and [Batch.Index]
// those that a rollback or a backfill writes later.
const (
	// Hints are pruned only by the volume, and count against a budget until then. So a store that prunes has volumes
	// of 37 hours.
	lastingVolumeBits, prunedVolumeBits = 10, 5
	// hintBytes of an id are enough to make a false hint rare, and too many to grind.
	hintBytes = 8
	// recentSegments are left out. They still change, and nearly every look-up ends in them.
	recentSegments = 3
	// catalogueStepIDs keeps one step to a few milliseconds.
	catalogueStepIDs = 4096
)

func hintPrefix(volume uint64, id *wire.Hash) []byte {
	return append(numberKey(tableCatalogue, volume), id[:hintBytes]...)
}

func (a *Archive) hintKey(segment uint64, id *wire.Hash) []byte {
	return binary.BigEndian.AppendUint16(hintPrefix(segment>>a.volumeBits, id), uint16(segment&(1<<a.volumeBits-1)))
}

// mark returns the first key of the index of ids that Catalogue has not passed.
func (a *Archive) mark() []byte { return *a.catalogued.Load() }

// SizeVolumes suits the catalogue to a store that prunes, or to one that does not. If it was made for the other kind,
// it is begun again. Nobody may be reading the archive, though frozen copies of it go on as they were.
func (a *Archive) SizeVolumes(prunes bool) {
	bits := uint8(lastingVolumeBits)
	if prunes {
		bits = prunedVolumeBits
	}
	if bits == a.volumeBits {
		return
	}
	batch := a.NewBatch()
	a.must(batch.writes.DeleteRange([]byte{tableCatalogue}, []byte{tableCatalogue + 1}, nil))
	batch.delete([]byte{tableMark})
	batch.set([]byte{tableVolume}, []byte{bits})
	batch.Commit()
	a.loadCatalogue()
}

func (a *Archive) loadCatalogue() {
	a.volumeBits = lastingVolumeBits
	if bits := a.read([]byte{tableVolume}); len(bits) == 1 {
		a.volumeBits = bits[0]
	}
	mark := a.read([]byte{tableMark})
	if mark == nil {
		mark = numberKey(tableIDs, 0)
	}
	a.catalogued.Store(&mark)
}

// Catalogue takes one short step towards covering the segments that are old at a chain time.
// It is for the writer, and reports whether there was anything to do.
func (a *Archive) Catalogue(tipMs uint64) bool {
	newest := tipMs >> idSegmentBits
	mark := numberKey(tableIDs, newest+1-min(newest+1, recentSegments))
	if bytes.Compare(a.mark(), mark) >= 0 {
		return false
	}
	batch, count := a.NewBatch(), 0
	a.scan(a.mark(), mark, func(key, _ []byte) bool {
		if count++; count > catalogueStepIDs {
			mark = slices.Clone(key)
			return false
		}
		batch.set(a.hintKey(numberAt(key), idAt(key)), nil)
		return true
	})
	batch.set([]byte{tableMark}, mark)
	batch.Commit()
	a.catalogued.Store(&mark)
	return true
}

// hinted returns the segments of a volume that may hold an id.
func (a *Archive) hinted(volume uint64, id *wire.Hash) (segments []uint64) {
	prefix := hintPrefix(volume, id)
	a.scan(prefix, slices.Concat(prefix, []byte{0xff}), func(key, _ []byte) bool {
		segments = append(segments, volume<<a.volumeBits|uint64(binary.BigEndian.Uint16(key[len(prefix):])))
		return true
	})
	return segments
}
