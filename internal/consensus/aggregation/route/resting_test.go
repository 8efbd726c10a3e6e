package route

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// sampleSlots passes so many slots, in each of which all but some hosts are seen to vote.
func (b *bench) sampleSlots(slots int, away ...Peer) {
	var signers []int
	for i := range b.secrets {
		if !slices.Contains(away, peer(i)) {
			signers = append(signers, i)
		}
	}
	for range slots {
		b.pass(testSlotMs)
		b.Receive("neighbour 0", single(Participation, b.sign(beacon.Statement{Kind: beacon.Here, Slot: b.slot()}, signers...)))
	}
}

func TestASpareServesUntilTheHostThatItStoodInForHasVotedForAWhile(t *testing.T) {
	b, group := newLargeBench(t)
	want := func(when string, serving []Peer) {
		t.Helper()
		for _, b.Self = range group {
			if got := b.aggregators(ForGroup); !slices.Equal(got, distinct(slices.Clone(serving))) || !slices.Equal(b.GroupHubs(), serving) {
				t.Fatalf("%s, %s sends its votes to %v and its transfers to %v, and not to %v", when, b.Self, got, b.GroupHubs(), serving)
			}
			if b.IsHub() != slices.Contains(serving, b.Self) {
				t.Fatalf("%s, %s is wrong about its own duty", when, b.Self)
			}
		}
	}
	b.sampleSlots(30, group[0])
	want("while the first can be reached and does not vote", group[1:4])
	b.sampleSlots(restSlots)
	want("when it has just begun to", group[1:4])
	b.sampleSlots(groupCount)
	want("later", group[:3])
	b.sampleSlots(awaySlots-1, group[0])
	want("when it has missed a few samples", group[:3])
	b.sampleSlots(30, group[1:]...)
	want("for want of others", group[:3])
}

func TestGroupsTakeTheirAggregatorsBackOneAtATime(t *testing.T) {
	b, _ := newLargeBench(t)
	var away []Peer
	for _, group := range b.terms(0)[0].groups {
		if len(group) > b.Policy.GroupAggregators {
			away = append(away, group[0])
		}
	}
	b.sampleSlots(30, away...)
	for slot := range restSlots + groupCount {
		before := len(away)
		b.sampleSlots(1)
		away = slices.DeleteFunc(away, func(host Peer) bool {
			return slices.Contains(b.serving(b.terms(0)[0].groups[b.roster.byPeer[host].group]), host)
		})
		if before-len(away) > 1 {
			t.Fatalf("%d groups changed hands in slot %d", before-len(away), slot)
		}
	}
	if len(away) > 0 {
		t.Errorf("%v never serve again", away)
	}
}

func TestANodeThatHasJustStartedTakesNobodyToBeAway(t *testing.T) {
	b, group := newLargeBench(t)
	b.sampleSlots(1, group[0])
	if b.sampleSlots(watchedMin); !slices.Equal(b.GroupHubs(), group[:3]) {
		t.Errorf("it uses %v, and the others use %v", b.GroupHubs(), group[:3])
	}
}

func TestASpareCarriesThePartOfTheParityThatWouldBeMissing(t *testing.T) {
	b, group := newLargeBench(t)
	b.sampleSlots(30, group[1])
	for want, hub := range b.GroupHubs() {
		if place, _ := b.HubPlace(hub); place != want {
			t.Errorf("hub %d has place %d", want, place)
		}
	}
}
