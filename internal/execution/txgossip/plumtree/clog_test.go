package plumtree

import (
	"slices"
	"testing"
)

func TestACloggedLinkIsRelayedNothingUntilItHasCleared(t *testing.T) {
	b := newBench("source", "eager", "lazy", "clear")
	b.Receive(0, "lazy", &Message{Routes: []Route{{far, true}}})
	announced := b.transfer()
	b.push("source", announced)
	b.pass(4 * BeatMs)
	for _, clogged := range []bool{true, false} {
		clear(b.sent)
		b.SetClogged(func(id Peer) bool { return clogged && (id == "eager" || id == "lazy") })
		b.push("source", b.transfer())
		b.Receive(b.nowMs, "lazy", &Message{Pulled: []Key{announced.Key}})
		b.pass(4 * BeatMs)
		if _, due := b.NextBeatMs(b.nowMs); due != clogged || b.to("eager").empty() != clogged || b.to("lazy").empty() != clogged || b.to("clear").empty() {
			t.Errorf("clogged is %t: the links were sent %v, %v and %v, and a beat is due: %t", clogged, b.to("eager"), b.to("lazy"), b.to("clear"), due)
		}
	}
}

func TestAClientsTransferReachesThreePeersHoweverManyAreClogged(t *testing.T) {
	const transfers = 800
	peers := names(8)
	for clogged := range len(peers) + 1 {
		b, copies := newBench(peers...), map[Key]int{}
		b.SetClogged(func(id Peer) bool { return slices.Index(peers, id) < clogged })
		for range transfers {
			b.Publish(0, b.transfer().Encoded)
		}
		b.pass(4 * BeatMs)
		for i, id := range peers {
			pushes := b.to(id).Pushes
			if i >= clogged && len(pushes) != transfers || clogged == len(peers) && len(pushes) > transfers/2 {
				t.Errorf("with %d clogged, %s was pushed %d", clogged, id, len(pushes))
			}
			for _, p := range pushes {
				copies[p.Key]++
			}
		}
		for _, count := range copies {
			if len(copies) != transfers || count != max(neverShedMin, len(peers)-clogged) {
				t.Fatalf("with %d clogged, %d transfers went out, and one to %d peers", clogged, len(copies), count)
			}
		}
	}
}
