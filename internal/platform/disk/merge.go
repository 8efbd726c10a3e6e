package disk

import (
	"bytes"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// A value that takes merges is a list of rows, in the order of their names. Merging another such
// list into it replaces the rows of the same names and inserts the rest, so a change to one row
// writes one row, and compactions fold it in later. A row whose content is all zeros is a removal.
const (
	RowNameBytes = 32
	RowBytes     = RowNameBytes + 8
)

var rowMerger = &pebble.Merger{
	Name: "larchmont.rows",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		m, _ := rowMerges.Get().(*rowMerge)
		m.rows = m.rows[:0]
		return m, m.MergeNewer(value)
	},
}

var rowMerges = sync.Pool{New: func() any { return new(rowMerge) }}

// rowMerge is the versions of one value that have been met so far.
type rowMerge struct{ rows, spare []byte }

func (m *rowMerge) MergeNewer(value []byte) error { return m.overlay(m.rows, value) }

func (m *rowMerge) MergeOlder(value []byte) error { return m.overlay(value, m.rows) }

func (m *rowMerge) overlay(older, newer []byte) error {
	if len(older)%RowBytes != 0 || len(newer)%RowBytes != 0 {
		return fmt.Errorf("%w: cannot merge %d bytes of rows into %d", pebble.ErrCorruption, len(newer), len(older))
	}
	merged := m.spare[:0]
	for ; len(newer) > 0; newer = newer[RowBytes:] {
		name, before := newer[:RowNameBytes], 0
		for before < len(older) && bytes.Compare(older[before:][:RowNameBytes], name) < 0 {
			before += RowBytes
		}
		merged = append(append(merged, older[:before]...), newer[:RowBytes]...)
		if older = older[before:]; bytes.HasPrefix(older, name) {
			older = older[RowBytes:]
		}
	}
	m.rows, m.spare = append(merged, older...), m.rows
	return nil
}

// Finish keeps removals until it has seen the oldest version, which they may yet have to hide.
func (m *rowMerge) Finish(includesBase bool) ([]byte, io.Closer, error) {
	for at := 0; includesBase && at < len(m.rows); {
		if [RowBytes - RowNameBytes]byte(m.rows[at+RowNameBytes:]) == [RowBytes - RowNameBytes]byte{} {
			m.rows = append(m.rows[:at], m.rows[at+RowBytes:]...)
		} else {
			at += RowBytes
		}
	}
	return m.rows, m, nil
}

// Close is Pebble's word that it has finished with the result.
func (m *rowMerge) Close() error {
	rowMerges.Put(m)
	return nil
}
