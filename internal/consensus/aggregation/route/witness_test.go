package route

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

var earlierHere = beacon.Statement{Kind: beacon.Here, Slot: 40}

func TestOnlyAVoteFromItsSignersOwnHostIsWordOfTheTime(t *testing.T) {
	b := newBench(t, 9, DefaultPolicy())
	b.shares(earlierHere, 1)
	b.SetDoubt(Doubt{Unsure: true, Asking: true})
	for _, replayer := range []Peer{"neighbour", peer(2)} {
		for _, purpose := range []Purpose{ForFinal, ForGroup, Result, Participation, Shares} {
			b.Receive(replayer, single(purpose, b.sign(earlierHere, 1)))
			b.Receive(replayer, single(purpose, b.sign(earlierHere, 1, 2, 3, 4)))
		}
	}
	if out := b.Take(); len(out.Words) > 0 || b.checks > 0 {
		t.Fatalf("replays gave %+v, and cost %d checks", out.Words, b.checks)
	}
	b.shares(earlierHere, 1)
	if words := b.Take().Words; len(words) != 1 || words[0].Unsure || !words[0].Signed || words[0].Slot != 40 {
		t.Errorf("a witness gave %+v", words)
	}
	b.Receive(peer(3), Message{Purpose: Listen})
	b.shares(earlierHere, 3)
	if words := b.Take().Words; len(words) != 2 || !words[1].Unsure {
		t.Errorf("a host that is unsure itself gave %+v", words)
	}
}

func TestAWitnessCanNeitherForgeNorCostManyChecks(t *testing.T) {
	b := newBench(t, 9, DefaultPolicy())
	b.SetDoubt(Doubt{Unsure: true})
	forged, genuine := b.sign(here, 1), b.sign(earlierHere, 2)
	forged.Statement = earlierHere
	b.Receive(peer(1), single(ForFinal, forged))
	for range 1000 {
		b.Receive(peer(2), single(ForFinal, genuine))
	}
	if out := b.Take(); !slices.Equal(banned(out), []Peer{peer(1)}) || len(out.Words) != pendingMax || b.checks != pendingMax+1 {
		t.Errorf("it banned %v, and made %d checks for %d words", banned(out), b.checks, len(out.Words))
	}
}

func TestAmongManyHostsAllAreAskedInTurnOverFewConnections(t *testing.T) {
	const hosts = 250
	b, asked := newBench(t, hosts, DefaultPolicy()), []Peer{}
	usual := len(b.Wanted())
	b.SetDoubt(Doubt{Unsure: true, Asking: true})
	for range hosts/beacon.HostsAskedPerSlot + 1 {
		if len(b.Wanted()) > usual+askSlots*beacon.HostsAskedPerSlot {
			t.Fatalf("it wants %d connections", len(b.Wanted()))
		}
		b.SetPeers(nil, b.Wanted())
		b.Tick()
		asked = append(asked, receivers(b.Take(), Listen)...)
		b.SetTime(b.nowMs + testSlotMs)
	}
	if b.SetDoubt(Doubt{}); len(distinct(asked)) != hosts-1 || len(b.Wanted()) != usual {
		t.Errorf("it did not ask every host, or still wants %d connections", len(b.Wanted()))
	}
}

func TestAmongManyHostsAHereVoteGoesToThoseWhoHaveJustAsked(t *testing.T) {
	b := newBench(t, 100, DefaultPolicy())
	b.Receive(peer(7), Message{Purpose: Listen})
	b.Receive("stranger", Message{Purpose: Listen})
	b.Cast(b.sign(here, 0))
	if out := b.Take(); !slices.Equal(receivers(out, ForFinal), []Peer{peer(7)}) || len(receivers(out, Listen)) > 0 {
		t.Errorf("it sent %+v", out.Sends)
	}
	b.pass(askSlots * testSlotMs)
	b.Cast(b.sign(beacon.Statement{Kind: beacon.Here, Slot: b.slot()}, 0))
	if to := receivers(b.Take(), ForFinal); len(to) > 0 {
		t.Errorf("it still answers %v", to)
	}
}

func TestAWitnessWhoseRecordIsMissingIsReportedAsInReach(t *testing.T) {
	b := newBench(t, 9, DefaultPolicy())
	key := func(i int) []bls.PublicKey { return []bls.PublicKey{b.committee().Members[i].Key} }
	b.SetRoster(NewRoster(b.committee(), b.roster.salts, []Host{{peer(2), key(2)}, {peer(3), key(3)}}))
	b.SetPeers([]Peer{peer(1), peer(2)}, nil)
	b.SetDoubt(Doubt{Unsure: true, Asking: true})
	b.shares(earlierHere, 1)
	b.Receive(peer(1), single(ForFinal, b.sign(earlierHere, 3)))
	b.Tick()
	b.Tick()
	if words := b.Take().Words; len(words) != 1 || !words[0].InReach || !slices.Equal(words[0].Keys, slices.Concat(key(1), key(2))) {
		t.Errorf("it reported %+v", words)
	}
}

// It may have nothing to sign, and no hearing of its own.
func TestAnUnsureHostTellsThoseWhoAskThatItIsNoWitness(t *testing.T) {
	for doubt, want := range map[Doubt][]Peer{{}: nil, {Unsure: true}: {peer(2)}} {
		b := newBench(t, 9, DefaultPolicy())
		b.SetPeers([]Peer{peer(1), peer(2)}, nil)
		b.SetDoubt(doubt)
		for range 3 {
			b.Receive(peer(2), Message{Purpose: Listen})
			b.Tick()
		}
		if told := receivers(b.Take(), Listen); !slices.Equal(told, want) {
			t.Errorf("with %+v it told %v within a slot", doubt, told)
		}
		b.SetTime(b.nowMs + askSlots*testSlotMs)
		b.Tick()
		if told := receivers(b.Take(), Listen); len(told) > 0 {
			t.Errorf("with %+v it still tells %v", doubt, told)
		}
	}
}
