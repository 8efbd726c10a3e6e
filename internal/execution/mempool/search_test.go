package mempool

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/compactblock"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// search returns those of some transfers that a look finds, and how many it passed.
func (p *Pool) search(since *uint64, ids []wire.Hash) (found []ledger.Transfer, passed int) {
	var seen, taken atomic.Int64
	found = make([]ledger.Transfer, len(ids))
	p.Search(compactblock.Search{
		Since: since, Missing: func() int { return len(ids) - int(taken.Load()) },
		Place: func(id *wire.Hash, _ *ledger.Signature) *ledger.Transfer {
			seen.Add(1)
			if i := slices.Index(ids, *id); i >= 0 && found[i].ExpiresAtMs == 0 {
				taken.Add(1)
				return &found[i]
			}
			return nil
		},
	})
	return slices.DeleteFunc(found, func(t ledger.Transfer) bool { return t.ExpiresAtMs == 0 }), int(seen.Load())
}

func TestASearchPassesLittleOfABacklog(t *testing.T) {
	const backlog, wanted = 4000, 100
	b := newBench(t, 2*backlog, vfs.NewMem())
	b.fill(1, backlog)
	var ids []wire.Hash
	for id := range b.Candidates(b.nowMs) {
		ids = append(ids, id)
	}
	if found, passed := b.search(new(uint64), ids[:wanted]); len(found) != wanted || passed > searchedFirstPerWanted*wanted {
		t.Errorf("it found %d of the first in turn, and passed %d", len(found), passed)
	}
	since := new(uint64)
	if found, _ := b.search(since, ids[backlog-wanted:]); len(found) != wanted {
		t.Errorf("it found %d of the last in turn", len(found))
	}

	b.fill(2, 10)
	var late []wire.Hash
	for id := range b.All() {
		if !slices.Contains(ids, id) {
			late = append(late, id)
		}
	}
	if found, passed := b.search(since, append(late, wire.Hash{1})); len(found) != 10 || passed != 10 {
		t.Errorf("a later look found %d of 10 newcomers, and passed %d", len(found), passed)
	}
	b.waiting.newest.count += newestMax + 1
	if found, _ := b.search(since, late); len(found) != 10 {
		t.Errorf("after more newcomers than it remembers, it found %d", len(found))
	}
}

// BenchmarkFill times all that the engine does to fill a block, with the compact block's way across the engine API.
func BenchmarkFill(timer *testing.B) {
	const count = 8192
	for _, version := range []ledger.Version{ledger.Version3, ledger.NewestVersion} {
		timer.Run(version.String(), func(timer *testing.B) {
			b := newBench(timer, 4*count, vfs.NewMem())
			b.fill(1, 2*count)
			block := &ledger.Block{Header: ledger.Header{Version: version}, Body: ledger.Body{Outcomes: make([]ledger.Outcome, count)}}
			var ids []wire.Hash
			for id, transfer := range b.Candidates(b.nowMs) {
				if len(ids) < count {
					ids, block.Body.Transfers = append(ids, id), append(block.Body.Transfers, *transfer)
				}
			}
			block.CommitBody(ids)
			filler, sent := compactblock.Filler{Search: b.Search}, engineapi.Fill{Compact: block.Compact(ids)}
			for timer.Loop() {
				var fill engineapi.Fill
				err := wire.Unmarshal(wire.MustMarshal(&sent), &fill)
				if whole, _, _ := filler.Fill(timer.Context(), &fill); err != nil || whole == nil {
					timer.Fatal("the block was not filled", err)
				}
			}
			timer.ReportMetric(float64(timer.Elapsed())/float64(timer.N*count), "ns/transfer")
		})
	}
}
