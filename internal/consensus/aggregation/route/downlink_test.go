package route

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

const largeHosts = 160

// newLargeBench has two levels of aggregators, all within reach, and sixteen neighbours.
func newLargeBench(t *testing.T) (b *bench, group []Peer) {
	policy := DefaultPolicy()
	policy.OneLevelHostsMax = policy.EveryoneHostsMax
	b = newBench(t, largeHosts, policy)
	var neighbours []Peer
	for i := range policy.Fanout {
		neighbours = append(neighbours, "neighbour "+peer(i))
	}
	b.SetPeers(neighbours, b.allHosts())
	return b, b.terms(0)[0].group
}

func (b *bench) certificate(s beacon.Statement) Message {
	signers := make([]int, len(b.secrets))
	for i := range signers {
		signers[i] = i
	}
	return single(Result, b.sign(s, signers...))
}

func (b *bench) groupVotes(s beacon.Statement, hosts []Peer) {
	for _, host := range hosts {
		b.Receive(host, single(ForGroup, b.sign(s, slices.Collect(b.roster.byPeer[host].members.All())...)))
	}
}

func TestAGroupsAggregatorsDivideItAndNoOtherHostCanBeMadeToServe(t *testing.T) {
	b, group := newLargeBench(t)
	b.SetProposers([]bls.PublicKey{b.secrets[7].PublicKey(), {1}})
	var pushed []Peer
	for place, self := range group {
		b.Self, b.counting = self, newCounting(b.committee())
		clear(b.voters)
		b.groupVotes(notarize, group)
		pushed = append(pushed, b.BlockTargets()...)
		if serves := place < b.Policy.GroupAggregators; serves != slices.Equal(b.proposersToDial(), []Peer{peer(7)}) || serves != (b.dependants() != nil) {
			t.Errorf("the host in place %d dials %v and answers %v", place, b.proposersToDial(), b.dependants())
		}
	}
	if slices.Sort(pushed); !slices.Equal(pushed, slices.Sorted(slices.Values(group[b.Policy.GroupAggregators:]))) {
		t.Errorf("of %v, blocks are pushed to %v", group, pushed)
	}
}

func TestAnAggregatorSendsACertificateToListenersAndToThoseWhoHaveYetToVote(t *testing.T) {
	b, group := newLargeBench(t)
	b.Self = group[0]
	b.groupVotes(notarize, group[1:])
	b.Receive("listener", Message{Purpose: Listen})
	b.Take()
	b.Receive("neighbour 0", b.certificate(finalize))
	told := receivers(b.Take(), Result)
	for _, dependant := range append([]Peer{"listener"}, group[1:]...) {
		if !slices.Contains(told, dependant) {
			t.Errorf("%s was not told", dependant)
		}
	}
}

func TestAGroupsPartOfAQuorumIsPassedOnAtOnce(t *testing.T) {
	b, group := newLargeBench(t)
	b.Self = group[0]
	for count, waitsMs := range map[int]uint64{len(group) / 2: b.Policy.GroupGapMs, len(group) - 1: 0} {
		b.counting = newCounting(b.committee())
		b.groupVotes(notarize, group[:count])
		if dueMs, _ := b.DueMs(); dueMs != b.nowMs+waitsMs {
			t.Errorf("%d shares of %d wait %d ms", count, len(group), dueMs-b.nowMs)
		}
	}
}

func TestACertificateIsGossipedThinlyOnlyIfAnAggregatorBroughtIt(t *testing.T) {
	b, group := newLargeBench(t)
	b.Self = group[len(group)-1]
	b.Receive("neighbour 9", Message{Purpose: Listen})
	b.Receive(group[0], b.certificate(notarize))
	if told := receivers(b.Take(), Result); len(told) != 5 || !slices.Contains(told, "neighbour 9") {
		t.Errorf("told %v, and not four and the one that asked", told)
	}
	b.Receive("neighbour 0", b.certificate(finalize))
	if told := receivers(b.Take(), Result); len(told) != 15 {
		t.Errorf("told only %v of what its aggregators had not brought", told)
	}
}

func TestANodeWithASilentInformantAsksItsNeighboursAndThenDrawsAnother(t *testing.T) {
	b, _ := newLargeBench(t)
	b.Self, b.Policy.Rows = "no host", 0
	b.Announce(b.certificate(here).Votes[0])
	first := b.Wanted()
	if b.pass(1); len(first) != 1 || !slices.Equal(receivers(b.Take(), Listen), first) {
		t.Fatalf("it does not ask just one informant, of %v", first)
	}
	for round := range beacon.Round(informantLagMax) {
		if !slices.Equal(b.Wanted(), first) {
			t.Fatalf("it gave up after %d certificates", round)
		}
		b.Receive("neighbour 0", b.certificate(statement(beacon.Notarize, round, 1)))
		if b.pass(1); round == 0 && len(receivers(b.Take(), Listen)) != 1+len(b.neighbours) {
			t.Error("it does not ask its neighbours")
		}
	}
	if slices.Equal(b.Wanted(), first) {
		t.Error("it keeps its informant")
	}
}

func TestQuickRoundsStillGiveASampleWithTheSlowVoters(t *testing.T) {
	b := newBench(t, 9, DefaultPolicy())
	for round := range beacon.Round(4) {
		b.shares(statement(beacon.Notarize, round, 1), 0, 1, 2, 3, 4, 5)
		b.pass(200)
	}
	b.shares(notarize, 6, 7, 8)
	b.pass(200)
	if samples := b.Take().Samples; len(samples) == 0 || samples[0].Vote().Signers.Count() != 9 {
		t.Errorf("the samples are %v", samples)
	}
}
