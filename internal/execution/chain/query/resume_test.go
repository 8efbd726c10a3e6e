package query_test

import (
	"errors"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A cut has healed, and its backlog comes oldest first. The consensus layer vouches for every head on the way.
func TestAnEngineThatStoppedServingResumesByTheDateOfItsHead(t *testing.T) {
	for name, c := range map[string]struct {
		leaseRunsOut           bool
		ageSlots, resumesAfter uint64
	}{
		"it lacked a final block, and its head is new": {false, 1, 0},
		"it lacked a final block, and its head is old": {false, 5, 4},
		"its lease ran out, and its head is new":       {true, 1, 0},
		"its lease ran out, and its head is old":       {true, 5, 4},
	} {
		t.Run(name, func(t *testing.T) {
			net := chaintest.NewNetwork(t)
			maker, node := net.Node(chaintest.ThresholdAt(1)), net.Node(chaintest.ThresholdAt(1))
			terminal := maker.Extend(ledger.KindWork, maker.GenesisBlock(), 1)[0]
			payloads := maker.Extend(ledger.KindStaked, terminal, 2)
			choose := func(final *ledger.Block, untilMs uint64, want error) {
				t.Helper()
				hash := final.Header.Hash()
				proof := wire.MustMarshal(&beacon.FinalityProof{Certified: beacon.Header{Payload: hash}})
				choice := engineapi.ForkChoice{Head: hash, Finality: &ledger.Finality{Header: final.Header, Proof: proof}, LeaseUntilMs: untilMs}
				if err := node.Choose(t.Context(), choice); !errors.Is(err, want) {
					t.Fatalf("got %v, want %v", err, want)
				}
			}
			wantHead := func(want bool) {
				t.Helper()
				if _, err := node.Latest(query.ViewHead); (err == nil) != want {
					t.Fatalf("with a head %d ms old, serving should be %t: %v", net.NowMs.Load()-node.Head().TimeMs, want, err)
				}
			}
			healedMs := payloads[1].Header.TimeMs + c.ageSlots*chaintest.SlotMs
			node.Take(terminal, payloads[0])
			if c.leaseRunsOut {
				node.Take(payloads[1])
			}
			net.NowMs.Store(healedMs - chaintest.SlotMs)
			choose(payloads[0], healedMs, nil)
			wantHead(true)
			if c.leaseRunsOut {
				net.NowMs.Store(healedMs)
			} else {
				choose(payloads[1], healedMs, blocktree.ErrUnknownParent)
			}
			wantHead(false)
			if !c.leaseRunsOut {
				node.Take(payloads[1]) // This takes a slot.
			}
			for waited := range c.resumesAfter + 3 { // Once it has resumed, the head may grow old.
				choose(payloads[1], net.NowMs.Load()+2*chaintest.SlotMs, nil)
				wantHead(waited >= c.resumesAfter)
				if _, err := node.Latest(query.ViewFinalized); err != nil || !node.TakesTransfers() {
					t.Fatalf("after %d slots it keeps back more than its head: %v", waited, err)
				}
				net.NowMs.Add(chaintest.SlotMs)
			}
		})
	}
}
