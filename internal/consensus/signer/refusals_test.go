package signer

import (
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

func TestEveryNodeOfASignerThatKeepsRefusingShowsWhyUntilItVotesAgain(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		b := newBench(t, 2)
		b.start()
		served := b.served(b.fronts[0])
		standby := b.answer(b.fronts[1])
		slot := func() beacon.Slot { return b.config.Slots.SlotAt(uint64(time.Now().UnixMilli())) }
		for refused := range refusalSlots + 1 {
			if faults := served.Faults(); len(faults) > 0 {
				t.Fatalf("after %d refusals: %v", refused, faults)
			}
			if b.finalize(served, at(beacon.Notarize, 2, slot()+3)) == nil { // As if the signer's clock were 6 s slow.
				t.Fatal("it signed")
			}
			_, err := served.Sign(t.Context(), at(beacon.Here, 2, slot()|1), key)
			b.must(err)
			time.Sleep(2 * time.Second)
		}
		for _, s := range []*Session{served, standby} {
			if faults := s.Faults(); len(faults) != 1 || !strings.Contains(faults[0].Detail, "the signer's clock") {
				t.Errorf("the faults are %v", faults)
			}
		}
		b.must(b.finalize(served, at(beacon.Notarize, 2, slot())))
		if time.Sleep(time.Second); len(served.Faults())+len(standby.Faults()) > 0 {
			t.Errorf("it votes, and the faults are %v and %v", served.Faults(), standby.Faults())
		}
	})
}
