package plumtree

import (
	"slices"
	"testing"
)

// newStallingBench has five callers and three chosen peers.
func newStallingBench() (_ *bench, callers, chosen []Peer) {
	callers, chosen = names(5), []Peer{"a", "b", "c"}
	b := newBench(callers...)
	for i, id := range chosen {
		b.Join(id, string(id), uint64(100+i), true, false)
	}
	return b, callers, chosen
}

// talk has every peer send a message each 100 ms. Those of some are held up until the end.
func (b *bench) talk(ms uint64, stalled ...Peer) {
	for range ms / 100 {
		b.pass(100)
		for _, l := range b.peers {
			if !slices.Contains(stalled, l.id) {
				b.Receive(b.nowMs, l.id, &Message{})
			}
		}
	}
	for range ms / 100 {
		for _, id := range stalled {
			b.Receive(b.nowMs, id, &Message{})
		}
	}
}

func TestLinksAreTakenForLossyOnlyWhileMostStallAndMostChosenOnesToo(t *testing.T) {
	_, callers, chosen := newStallingBench()
	for name, c := range map[string]struct {
		stalled         []Peer
		silenceMs, want uint64
	}{
		"most":                       {slices.Concat(callers[:3], chosen[:2]), 1200, 1200},
		"half":                       {slices.Concat(callers[:1], chosen), 1200, 0},
		"every caller":               {slices.Concat(callers, chosen[:1]), 1200, 0},
		"all, as when it is stopped": {slices.Concat(callers, chosen), 1200, 0},
		"a cut":                      {slices.Concat(callers[:3], chosen), 10_000, 0},
	} {
		b, _, _ := newStallingBench()
		b.talk(1000)
		if b.talk(c.silenceMs, c.stalled...); b.StallMs(b.nowMs) != c.want {
			t.Errorf("%s: a stall of %d ms, want %d", name, b.StallMs(b.nowMs), c.want)
		}
		if b.talk(lossLastsMs); b.StallMs(b.nowMs) != 0 {
			t.Errorf("%s: the links have mended, and it has not noticed", name)
		}
	}
}

func TestOnLossyLinksAPullWaitsLongerButOnlySoLong(t *testing.T) {
	b, callers, chosen := newStallingBench()
	b.talk(1000)
	b.talk(3000, slices.Concat(callers[:3], chosen)...)
	b.announce("a", b.transfer())
	if b.pass(patienceMsMax); len(b.to("a").Pulled) > 0 {
		t.Fatal("it was pulled before a stalled push could have come")
	}
	if b.pass(pullAfterMs); len(b.to("a").Pulled) != 1 {
		t.Fatal("it was not pulled")
	}
}
