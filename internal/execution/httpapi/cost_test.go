package httpapi

import (
	"encoding/json"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// BenchmarkTheTextOfABatch times what a node reads and writes for each transfer, and the same answers by package json.
func BenchmarkTheTextOfABatch(b *testing.B) {
	const transfers = 100
	transfer := ledger.Transfer{Payer: payer, Payee: shop, Amount: 1250, Fee: 1, ExpiresAtMs: genesisMs}
	items := make([]any, transfers)
	for i := range items {
		items[i] = transfer
	}
	body, block := batchOf(items...), rest.BlockRef{View: rest.ViewFinalized, Height: 1e6, TimeMs: genesisMs}
	final := rest.TransferStatus{Status: rest.Finalized, Final: true, Block: &block}
	proved := final
	proved.Receipt = &rest.Receipt{Transfer: transfer, Outcome: rest.Applied, Block: block, Proof: make([]byte, 2000)}
	each := func(name string, work func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*transfers), "ns/transfer")
		})
	}
	each("request", func() {
		texts, _ := rest.SplitBatch(body)
		for _, text := range texts {
			if _, problem := rest.DecodeTransfer(text); problem != nil {
				b.Fatal(problem)
			}
		}
	})
	for name, last := range map[string]rest.TransferStatus{"answers": final, "receipts": proved} {
		both := []*inquiry{{status: rest.TransferStatus{Status: rest.Pending}}, {status: last}}
		each(name, func() {
			for range transfers {
				roomFor(both...).status("", &both[0].status).status("", &both[1].status)
			}
		})
		each(name+"-by-json", func() {
			for i := range 2 * transfers {
				_, _ = json.Marshal(&both[i%2].status)
			}
		})
	}
}
