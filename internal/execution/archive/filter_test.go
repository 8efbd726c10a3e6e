package archive

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestTheFilterNeverHidesAnIncludedID(t *testing.T) {
	db, err := disk.Open(disk.Config{Dir: "store", FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	id := func(n int) wire.Hash { return wire.Sum("id", binary.BigEndian.AppendUint64(nil, uint64(n))) }

	// Segments lose their filters to newer ones and to a restart, and are then written again.
	segments := []uint64{0, 0, 1, 2, 0, 2, 1, 3, 3}
	archive := New(db)
	for n, segment := range segments {
		if n == 5 {
			archive = New(db)
		}
		block := &ledger.Block{
			Header: ledger.Header{Height: uint64(n), TimeMs: segment << idSegmentBits},
			Body:   ledger.Body{Transfers: make([]ledger.Transfer, 1), Outcomes: make([]ledger.Outcome, 1)},
		}
		batch := archive.NewBatch()
		batch.Index(Indexed{Block: block, IDs: []wire.Hash{id(n)}})
		batch.Commit()
		for earlier := range n + 1 {
			if place, found := archive.Find(id(earlier), 0, 4<<idSegmentBits); !found || place.Height != uint64(earlier) {
				t.Fatalf("after block %d, the id of block %d is at %+v, found %t", n, earlier, place, found)
			}
		}
		if unknown := id(-1); archive.filters.mayHold(segment, &unknown) {
			t.Fatalf("after block %d, a new id goes to the disk", n)
		}
	}
}
