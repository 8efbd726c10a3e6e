//go:build e2e

package consensus

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

var signerWaits = flag.Duration("signer-waits", 0, "for how long to measure waits, with and without signers")

// This is a measurement for the journal. Two networks of four validators' nodes run side by side, at 50 transfers a second.
func TestTheWaitWithSigners(t *testing.T) {
	if *signerWaits == 0 {
		t.Skip("give -signer-waits")
	}
	for _, remote := range []bool{false, true} {
		t.Run(fmt.Sprint("remote ", remote), func(t *testing.T) {
			t.Parallel()
			s, signers := &site{cluster: newCluster(t, network.DefaultRules(), 2, 2, 2, 2)}, map[*node][]*node{}
			if holders := s.nodes; remote {
				s.nodes = nil
				for _, signer := range holders {
					signers[signer] = []*node{s.newSpare(signer)}
				}
			}
			s.open(signers)
			s.awaitFinality(s.nodes...)
			waits := s.measureWaits(*signerWaits)
			at := func(percent int) time.Duration { return waits[(len(waits)-1)*percent/100].Round(time.Millisecond) }
			t.Logf("%d transfers: p50 %v, p90 %v, p99 %v, longest %v", len(waits), at(50), at(90), at(99), at(100))
		})
	}
}

// measureWaits returns the time from each transfer's submission to its finality, in order of length.
func (s *site) measureWaits(span time.Duration) (waits []time.Duration) {
	payments, err := client.New(client.Config{URLs: []string{s.nodes[0].URL}, TrustNodes: true})
	s.must(err)
	var mu sync.Mutex
	var paying sync.WaitGroup
	for began := time.Now(); time.Since(began) < span; time.Sleep(rand.N(40 * time.Millisecond)) {
		transfer, err := payments.Sign(s.Context(), s.payer, client.Order{Payee: payee, Amount: 1})
		s.must(err)
		paying.Go(func() {
			sent := time.Now()
			if status, err := s.nodes[rand.IntN(len(s.nodes))].Submit(s.Context(), transfer, 20*time.Second); err != nil || !status.Final {
				s.Errorf("a transfer is not final: %+v, %v", status, err)
			}
			mu.Lock()
			defer mu.Unlock()
			waits = append(waits, time.Since(sent))
		})
	}
	paying.Wait()
	slices.Sort(waits)
	return waits
}
