package archive

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestEveryIDIsFoundHoweverFarTheCatalogueHasCome(t *testing.T) {
	db, err := disk.Open(disk.Config{Dir: "store", FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	const oldest, newest = 1<<lastingVolumeBits - 1, 1<<lastingVolumeBits + 6
	archive := New(db)
	var all []wire.Hash
	index := func(segment uint64, count int) {
		ids := make([]wire.Hash, count)
		for i := range ids {
			ids[i] = wire.Sum("id", binary.BigEndian.AppendUint64(nil, uint64(len(all)+i)))
		}
		batch := archive.NewBatch()
		batch.Index(Indexed{IDs: ids, Block: &ledger.Block{
			Header: ledger.Header{TimeMs: segment << idSegmentBits},
			Body:   ledger.Body{Transfers: make([]ledger.Transfer, count), Outcomes: make([]ledger.Outcome, count)},
		}})
		batch.Commit()
		all = append(all, ids...)
	}
	index(oldest, 10)
	index(oldest+1, catalogueStepIDs) // The first step stops inside it.
	index(newest, 10)
	for step := range 9 {
		// It is an archive's, then that of a node that prunes, and then an archive's again.
		archive.SizeVolumes(step/3 == 1)
		archive.Catalogue(newest << idSegmentBits)
		archive = New(db)
		// A rollback or a backfill writes on both sides of the mark.
		for segment := uint64(oldest); segment <= newest; segment++ {
			index(segment, 10)
		}
		for i, id := range all {
			if _, found := archive.Find(id, oldest<<idSegmentBits, newest<<idSegmentBits); !found {
				t.Fatalf("after step %d, id %d is lost", step, i)
			}
		}
	}
	if mark := numberAt(archive.mark()); mark != newest+1-recentSegments {
		t.Errorf("the catalogue stopped at segment %d", mark)
	}
}
