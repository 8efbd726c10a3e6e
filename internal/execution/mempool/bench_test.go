package mempool

import (
	"encoding/binary"
	"errors"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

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
			e := &item{transfer: p.unsigned(1), schedule: schedule{offerAt: tenthsOf(relayedOfferDelayMs)}}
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
				p.Offers(false)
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

// BenchmarkKeeping gives the figures of journal/pending-means-kept.md, on the real disk. 64 clients each wait for their sync.
func BenchmarkKeeping(b *testing.B) {
	for name, size := range map[string]int{"single": 1, "batches of 128": 128} {
		b.Run(name, func(b *testing.B) {
			p := newBench(b, 1<<24, vfs.NewMem())
			p.config.Dir = b.TempDir()
			p.open(p.config, vfs.Default)
			var serial atomic.Uint64
			b.SetParallelism(64 / runtime.GOMAXPROCS(0))
			b.ResetTimer()
			b.RunParallel(func(pb *testing.PB) {
				var batch []*Checked
				for pb.Next() {
					t := ledger.Transfer{Amount: ledger.Amount(serial.Add(1)), Fee: 1, ExpiresAtMs: startMs + 60_000}
					binary.BigEndian.PutUint64(t.Payer[:], uint64(t.Amount%40_000))
					if batch = append(batch, &Checked{p.id(t), t}); len(batch) == size {
						if err := errors.Join(append(p.SubmitAll(0, batch), p.Sync(batch[size-1].id))...); err != nil {
							b.Error(err)
						}
						batch = nil
					}
				}
			})
		})
	}
	b.Run("a start with 200,000", func(b *testing.B) {
		p := newBench(b, 200_000, vfs.NewMem())
		p.config.Dir = b.TempDir()
		p.open(p.config, vfs.Default)
		for range 200 {
			p.fillWithBids(1000, 1)
			p.flush()
		}
		for b.Loop() {
			p.open(p.config, vfs.Default)
		}
	})
}

// BenchmarkARelayedTransfersStay is all that the pool does for a transfer of a new payer, but for hashing it and checking
// its signature. Between batches the processor's caches are emptied, as they are by a node's other work.
func BenchmarkARelayedTransfersStay(b *testing.B) {
	const batch, perBlock = 100, 10
	p, other := newBench(b, 200_000, vfs.NewMem()), make([]byte, 64<<20)
	var spent time.Duration
	timed := func(work func()) {
		for i := 0; i < len(other); i += 64 {
			other[i]++
		}
		began := time.Now()
		work()
		spent += time.Since(began)
	}
	play := func(timed func(func())) {
		var transfers []ledger.Transfer
		for range perBlock {
			items := make([]item, batch)
			for i := range items {
				t := p.unsigned(1)
				copy(t.Payer[1:], t.Reference[:8])
				items[i].id, items[i].transfer, transfers = p.id(t), t, append(transfers, t)
			}
			timed(func() {
				p.mu.Lock()
				funded, _ := p.checkFunds(p.claim(items))
				p.checking.clear()
				p.mu.Unlock()
				p.Pool.admit(funded)
			})
		}
		block := p.block(transfers...)
		timed(func() { p.VerifiedAll(block[0].IDs, transfers) })
		timed(func() { p.HeadMoved(nil, block) })
	}
	for range 150 { // It fills what the pool remembers.
		play(func(work func()) { work() })
	}
	for b.Loop() {
		play(timed)
	}
	b.ReportMetric(float64(spent)/float64(b.N*batch*perBlock), "ns/transfer")
}
