//go:build e2e

package merchant

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/devnet"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// BenchmarkWhatProofAddsToAPayment has two clients wait for the same transfer at the same node, one
// trusting and one proving, and reports how much later the second returns.
//
//	go test -tags e2e -run '^$' -bench ProofAdds -benchtime 20x ./test/e2e/merchant
func BenchmarkWhatProofAddsToAPayment(b *testing.B) {
	w := startDevnet(b, devnet.Config{Nodes: 2, Validators: 2, HandoffAfter: time.Second})
	w.urls = w.urls[:1]
	clients := []*client.Client{must(client.New(client.Config{URLs: w.urls, TrustNodes: true}))(b), w.connect(b)}
	var added []time.Duration
	for b.Loop() {
		transfer := must(clients[1].Sign(b.Context(), w.key(1), client.Order{Payee: w.key(2).Address(), Amount: 1}))(b)
		var ended [2]time.Time
		var waits sync.WaitGroup
		for i, c := range clients {
			waits.Go(func() {
				status, err := c.Settle(patient(b), transfer)
				if ended[i] = time.Now(); err != nil || status.Status != rest.Finalized {
					b.Errorf("%+v, %v", status, err)
				}
			})
		}
		waits.Wait()
		added = append(added, ended[1].Sub(ended[0]))
	}
	slices.Sort(added)
	b.ReportMetric(1000*added[len(added)/2].Seconds(), "added-p50-ms")
	b.ReportMetric(1000*added[len(added)-1].Seconds(), "added-max-ms")
}
