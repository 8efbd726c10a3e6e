package catchup_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

// A node that has nearly caught up asks for each new block by itself, and a chain grows by almost three in a slot.
func TestOnShortSlotsOnePeerServesSingleBlocksFasterThanTheChainCanGrow(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		const slotMs, slots, askedInASlot = 60, 30, 30
		w := newWorld(t)
		w.Core.Clock.SlotMs = slotMs
		s := w.serve(&server{Chain: w.chain().GrowFinal(2)})
		host := p2ptest.New(w, p2ptest.Config(s.host))
		asker := peers.New(peers.Config{Host: host, Store: s.Store, Chain: s, Slots: w.Core.Clock, Vouches: func() bool { return false }})
		p2ptest.Start(w, host.Run)
		p2ptest.Await(w, "they are peers", func() bool { return len(host.Peers()) > 0 && len(s.host.Peers()) > 0 })

		for i := range slots * askedInASlot {
			_, byRange := asker.Range(t.Context(), s.host.ID(), 1, 1, new(p2p.Arrival))
			_, byHash := asker.Block(t.Context(), s.host.ID(), s.Tip().Header.Hash(), math.MaxUint64, new(p2p.Arrival))
			var status error
			if i%(askedInASlot/2) == 0 { // As often as a node asks.
				_, status = asker.Status(t.Context(), s.host.ID())
			}
			if err := errors.Join(byRange, byHash, status); err != nil {
				t.Fatalf("in slot %d: %v", i/askedInASlot, err)
			}
			time.Sleep(slotMs * time.Millisecond / askedInASlot)
		}
	})
}
