package registry

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func newUnderVersion4(validators int) *history {
	h := newHistoryUnder(ledger.Version4, 1)
	h.rules.WithdrawalDelaySlots = longDelay
	return h.foundedBy(&network.Beacon{Rules: h.rules.Rules}, equalStakes(validators))
}

// conflict has some validators finalize a block of a set's era, and some notarize its rival. It brings that set.
func conflict(set beacon.Set, finalizers, notarizers []int) beacon.Evidence {
	evidence := beacon.Evidence{Sets: []beacon.Set{set}}
	for i, signers := range [][]int{notarizers, finalizers} {
		vote := beacon.Vote{Signers: beacon.NewBitmap(len(set.Members))}
		vote.Statement = beacon.Statement{Kind: beacon.Notarize + beacon.Kind(i), Position: beacon.Position{Era: set.Era}, Block: wire.Hash{1, byte(i)}}
		for _, n := range signers {
			vote.Signers.Add(slices.IndexFunc(set.Members, func(m beacon.Member) bool { return m.Key == key(n) }))
		}
		evidence.Votes = append(evidence.Votes, vote)
	}
	return evidence
}

// only is a made-up set of an era, in which a few have all the stake.
func only(era beacon.Era, members ...int) beacon.Set {
	set := beacon.Set{Era: era}
	for _, n := range members {
		set.Members = append(set.Members, beacon.Member{Key: key(n), Stake: 10_000})
	}
	return set
}

// carry adds a block with evidence, if that is valid.
func (h *history) carry(evidence beacon.Evidence) (valid bool) {
	if _, err := h.rules.Slashing(h.state, h.state.ChildVersion(false), h.slot+1).convicts(&evidence, h.slot+1); err != nil {
		return false
	}
	h.add(h.slot+1, beacon.Body{Evidence: []beacon.Evidence{evidence}})
	return true
}

func TestUnderVersion4OnlyTwoCertificatesConvictAndTheyCostEverything(t *testing.T) {
	h := newUnderVersion4(6)
	set := h.state.Current().Set
	for what, evidence := range map[string]beacon.Evidence{
		"two blocks in a turn":            doubleProposalIn(0, 0),
		"a lone double vote":              conflict(set, []int{0}, []int{0}),
		"a finalization and half a rival": conflict(set, span(0, 4), span(0, 3)),
		"a notarization and half a rival": conflict(set, span(0, 3), span(0, 4)),
		"a quorum of a made-up set":       conflict(only(0, 0), []int{0}, []int{0}),
	} {
		if h.carry(evidence) {
			t.Fatalf("%s convicts", what)
		}
	}
	fork := conflict(set, span(0, 4), span(2, 6))
	if fork.Sets = nil; !h.carry(fork) || h.carry(fork) {
		t.Fatal("a fork must convict, once")
	}
	if h.pass(200); h.state.Current().Size() != 4 {
		t.Errorf("%d are left in the set", h.state.Current().Size())
	}
	h.wantLost(t, 10_000, 2, 3)
}

func TestAnOldErasVotesAreWeighedByTheRollAndNotByTheSetThatTheyBring(t *testing.T) {
	h := newUnderVersion4(6)
	first := h.state.Current().Set
	for _, n := range []int{100, 101, 102} {
		h.at(h.slot+1, deposit(n, 1_000_000), exit(n-100, n-100))
		h.pass(200)
	}
	if h.state.Current().Era < 3 {
		t.Fatal("the test is void: the registry still has the first set")
	}
	// Those who stayed are half of that set, and all that is left of it.
	for _, set := range []beacon.Set{first, only(0, 3, 4, 5)} {
		if h.carry(conflict(set, span(3, 6), span(3, 6))) {
			t.Fatal("half of a set passed for a quorum")
		}
	}
	if !h.carry(conflict(first, span(0, 4), span(2, 6))) {
		t.Fatal("a fork went unpunished, since others have joined")
	}
	for n := range 6 {
		if v, _ := h.state.Validator(key(n)); (v.Forfeit() == 10_000) != (n == 2 || n == 3) {
			t.Errorf("validator %d forfeits %d", n, v.Forfeit())
		}
	}
}

func TestTheLastOfAForgottenSetIsNoQuorumOfIt(t *testing.T) {
	h := newUnderVersion4(3)
	h.at(1, deposit(100, 1_000_000), exit(1, 1), exit(2, 2))
	if h.pass(3 * longDelay); len(h.state.Validators()) != 2 {
		t.Fatal("the test is void: the others have not been paid out")
	}
	if h.carry(conflict(only(0, 0), []int{0}, []int{0})) {
		t.Error("a lone double vote convicts")
	}
}

func TestVersion4ForgivesOldAccidentsButNotAForkByThoseWhomVersion3Spared(t *testing.T) {
	h := newWithLongDelay(equalStakes(30)...)
	first := h.state.Current().Set
	h.convict(0, 1)
	h.rules.NoticeSlots = 1
	for h.state.Current().Version == ledger.Version3 {
		var seated []int
		for _, member := range h.state.Current().Members {
			seated = append(seated, int(member.Key[0]))
		}
		h.add(h.slot, beacon.Body{Signs: h.signs(true, seated...)})
		h.at(h.slot+1, deposit(100+int(h.state.Current().Era), stake), exit(29-int(h.state.Current().Era), 29-int(h.state.Current().Era)))
		h.pass(150)
	}
	if h.carry(doubleProposalIn(0, 5)) || h.carry(conflict(first, []int{5}, []int{5})) {
		t.Fatal("an accident under version 3 convicts under version 4")
	}
	if !h.carry(conflict(first, span(1, 21), slices.Concat([]int{1}, span(11, 30)))) {
		t.Fatal("a fork under version 3 went unpunished")
	}
	for n, want := range map[int]ledger.Amount{0: 0, 1: 10_000, 5: 0, 11: 10_000} {
		if v, registered := h.state.Validator(key(n)); !registered || v.Forfeit() != want {
			t.Errorf("validator %d forfeits %d, want %d", n, v.Forfeit(), want)
		}
	}
}
