package driver_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/driver"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestDepositsAreCheckedOnceAndHoldUpNothingElse(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := consensustest.NewNetwork(t, 0)
		network.Core.Rules.ParseDeposit = func(memo []byte, _, _ [32]byte) (bls.PublicKey, error) { return bls.PublicKey{memo[0]}, nil }
		// fork makes a block for the first slot, with deposits of its own.
		fork := func(name byte) *beacon.Block {
			chain := network.NewChain(t, consensustest.NewStore(t))
			chain.Alter = func(payload *ledger.Block) {
				payload.Body.Requests = []ledger.StakeRequest{{Amount: 1, Memo: []byte{name}}, {Amount: 1, Memo: []byte{name + 1}}}
				payload.Header.BodyHash = payload.Body.Hash()
			}
			return chain.Grow(1).Tip()
		}
		first, second, third := fork(10), fork(20), fork(30)

		now := time.UnixMilli(int64(network.Core.Clock.StartMs(first.Header.Slot)))
		var d *driver.Driver
		var checks atomic.Int32
		parse := network.Core.Rules.ParseDeposit
		network.Core.Rules.ParseDeposit = func(memo []byte, chainID, payer [32]byte) (bls.PublicKey, error) {
			checks.Add(1)
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			if err := d.Certified(ctx, network.Certificate(d.View().Verifier.Newest(), beacon.Statement{Kind: beacon.Here})); err != nil {
				t.Errorf("a vote waited for a deposit's check: %v", err)
			}
			return parse(memo, chainID, payer)
		}
		on := consensustest.NewStore(t)
		d = newDriver(t, network, driver.Config{Store: on, Clock: clock.Steady(func() time.Time { return now })})
		run(t, network, d, on, consensustest.NewEngine(network.Settings, network.Terminal), nil)

		for _, block := range []*beacon.Block{first, second, third} {
			if relay, err := d.Gossiped(t.Context(), block); err != nil || relay != (block != third) {
				t.Fatalf("relay: %t, error: %v", relay, err)
			}
		}
		if got := checks.Load(); got != 4 {
			t.Errorf("%d checks; want 4, as a proposer's third block of a slot is dropped unread", got)
		}
		if err := d.Import(t.Context(), []*beacon.Block{third}, nil); err != nil || on.Link(third.Header.Hash()) == nil {
			t.Fatalf("the third was not imported: %v", err)
		}
		if got := checks.Load(); got != 6 {
			t.Errorf("%d checks of 6 deposits", got)
		}
	})
}
