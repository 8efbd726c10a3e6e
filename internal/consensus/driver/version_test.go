package driver_test

import (
	"errors"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/driver"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The first release cannot decode these, and bans whoever passes one on. So one proposer could cut its nodes off from ours.
// It passes on some of them itself, and must not be blamed for that.
func TestBeforeVersion3ABlockWithWhatOnlyThatHasIsNotPassedOn(t *testing.T) {
	bundled := ledger.Body{Transfers: []ledger.Transfer{{Bundle: &ledger.Bundle{Steps: make([]ledger.Step, 1)}}}, Outcomes: make([]ledger.Outcome, 1)}
	for name, c := range map[string]struct {
		body     ledger.Body
		shortIDs int
		relayed  bool
	}{
		"nothing new":         {relayed: true},
		"a full block":        {shortIDs: ledger.TransfersMax, relayed: true},
		"a short id too many": {shortIDs: ledger.TransfersMax + 1},
		"an outcome too many": {body: ledger.Body{Outcomes: make([]ledger.Outcome, ledger.TransfersMax+1)}},
		"a bundle":            {body: bundled},
		"a bundle among many": {body: bundled, shortIDs: 99},
	} {
		t.Run(name, func(t *testing.T) {
			network, on := consensustest.NewNetworkUnder(t, ledger.Version2, 2), consensustest.NewStore(t)
			compact := beacon.CompactBlock{Block: *network.NewChain(t, consensustest.NewStore(t)).Grow(1).Tip(), ShortIDs: make([]ledger.ShortID, c.shortIDs)}
			block, payload := &compact.Block, *compact.Block.Payload()
			payload.Header.Version, payload.Body = ledger.Version3, c.body
			if payload.CommitBody(make([]wire.Hash, len(c.body.Transfers))); c.shortIDs > 0 {
				payload.Body.Transfers = nil
			}
			block.Payloads, block.Header.Payload, block.Header.Parent = []ledger.Block{payload}, payload.Header.Hash(), wire.Hash{1}
			block.Header.Height++
			id := network.Core.Checker.BeaconID
			block.Signature = consensustest.Stamp(block.Header.Root(id))
			compact.Seal = consensustest.Stamp(compact.Root(id))

			d := newDriver(t, network, driver.Config{Store: on})
			run(t, network, d, on, consensustest.NewEngine(network.Settings), nil)
			var relayed bool
			var err error
			if compact.Whole() {
				relayed, err = d.Gossiped(t.Context(), block)
			} else {
				relayed, err = d.GossipedCompact(t.Context(), &compact)
			}
			if relayed != c.relayed || errors.Is(err, p2p.ErrMisbehaved) {
				t.Errorf("relayed: %t (%v)", relayed, err)
			}
		})
	}
}
