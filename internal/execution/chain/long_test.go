package chain_test

import (
	"encoding/binary"
	"runtime"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// BenchmarkAnHourWithoutFinality follows 1,800 payloads at 1,000 transfers a second on a real disk,
// and then finalizes them all. It reports the most live heap, which must not grow with the wait.
// Signatures are left out. Run it with -benchtime 1x.
func BenchmarkAnHourWithoutFinality(b *testing.B) {
	const blocks, transfersPerBlock = 1800, 2000
	for b.Loop() {
		net := chaintest.NewNetwork(b)
		net.Genesis.Filler = network.Filler{Count: 2_000_000, Balance: 1_000_000}
		db, err := disk.Open(chain.StoreConfig(b.TempDir()))
		check(b, err)
		b.Cleanup(func() { check(b, db.Close()) })
		node := net.Node(chaintest.ThresholdAt(1), func(c *chain.Config) {
			c.DB, c.Verified = db, chain.Unchecked
		})
		head := node.Propose(node.Mine(node.GenesisBlock()))
		node.MustFollow(head, head)

		var heapMax uint64
		for i := range blocks {
			head = node.Make(ledger.KindStaked, head, 2000, scattered(net.Genesis.Filler, &head.Header, transfersPerBlock)...)
			node.MustFollow(head, nil)
			if i%200 == 199 {
				runtime.GC()
				var stats runtime.MemStats
				runtime.ReadMemStats(&stats)
				heapMax = max(heapMax, stats.HeapAlloc)
				b.Logf("%d blocks of %d transfers: %d MB live", i+1, head.Header.TransferCount, stats.HeapAlloc>>20)
			}
		}
		start := time.Now()
		node.MustFollow(head, head)
		b.ReportMetric(float64(time.Since(start).Milliseconds()), "ms-to-finalize")
		b.ReportMetric(float64(heapMax>>20), "MB-live-heap")
	}
}

func scattered(filler network.Filler, parent *ledger.Header, count int) []ledger.Transfer {
	transfers := make([]ledger.Transfer, count)
	random := parent.Hash()
	for i := range transfers {
		random = wire.Sum("scatter", random[:])
		transfers[i] = ledger.Transfer{
			Payer: filler.Address(binary.BigEndian.Uint64(random[:]) % filler.Count), Amount: 5, Fee: 1,
			Payee: filler.Address(binary.BigEndian.Uint64(random[8:]) % filler.Count), ExpiresAtMs: parent.TimeMs + 120_000,
		}
	}
	return transfers
}
