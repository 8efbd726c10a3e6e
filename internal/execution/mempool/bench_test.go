package mempool

import (
	"encoding/binary"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func heapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkBacklog gives the figures of journal/pool-fairness.md.
func BenchmarkBacklog(b *testing.B) {
	const backlog = 120_000
	for name, payers := range map[string]uint32{"one payer": 1, "40,000 payers": 40_000} {
		p := newBench(b, 2*backlog, vfs.NewMem())
		before := heapBytes()
		for i := range uint32(backlog) {
			e := &item{transfer: p.unsigned(1), schedule: schedule{offerAt: tenthsOf(localOfferDelayMs)}}
			binary.BigEndian.PutUint32(e.transfer.Payer[1:], i%payers)
			e.id = p.id(e.transfer)
			p.waiting.add(e)
		}
		bytesEach := (heapBytes() - before) / backlog
		b.Run(name+"/candidates", func(b *testing.B) {
			for b.Loop() {
				for range p.Candidates(startMs) { //nolint:revive // Listing them is what is timed.
				}
			}
			b.ReportMetric(bytesEach, "B/transfer")
		})
		b.Run(name+"/sweep", func(b *testing.B) {
			for b.Loop() {
				p.retire()
				p.overdue(startMs)
			}
		})
	}
}

func BenchmarkACopyFromASecondPeer(b *testing.B) {
	p := newBench(b, 10, vfs.NewMem())
	batch := []ledger.Transfer{p.signed(1, nil)}
	p.AddRemote(batch)
	for b.Loop() {
		p.AddRemote(batch)
	}
}
