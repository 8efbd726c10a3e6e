package planner

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/fetch"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// plannerOf has a peer for each name. Those that begin with "chosen" are, and all share one subnet.
func plannerOf(status peers.Status, names ...p2p.PeerID) *Planner {
	p := New(Config{
		SlotMs: testSlotMs, Random: rand.New(rand.NewPCG(1, 2)), Stored: func(wire.Hash) bool { return false },
		Describe:       func(id p2p.PeerID) p2p.Remote { return p2p.Remote{Chosen: strings.HasPrefix(string(id), "chosen")} },
		SelfSufficient: func() bool { return false },
	})
	for _, id := range names {
		p.Watch(id, true)
		p.Heard(id, &status)
	}
	p.TakeUnread()
	return p
}

func cuts(actions Actions) bool { return len(actions.CutShort) > 0 }

// askedFor lists the sources of a pull's next order, those with the best odds first.
func askedFor(p *Planner, pull *Pull, order Order) (asked []p2p.PeerID) {
	sources := p.Sources(pull, order)
	slices.SortStableFunc(sources, func(a, b fetch.Source) int { return cmp.Compare(a.Odds, b.Odds) })
	for _, source := range sources {
		asked = append(asked, source.ID)
	}
	return asked
}

func atGenesis() View { return View{Status: new(core.Status), Syncing: true} }

func TestOnlyMostOfTheChosenPeersCanCallTheClockWrong(t *testing.T) {
	for want, offsets := range map[int64]map[p2p.PeerID]int64{
		1:    {"chosen 1": 1, "caller 1": 900, "caller 2": 900},
		2:    {"chosen 1": 2, "chosen 2": 900},
		-3:   {"chosen 1": -3, "chosen 2": -900},
		-800: {"chosen 1": 0, "chosen 2": -800, "chosen 3": -900},
	} {
		p := plannerOf(peers.Status{})
		for id, offsetMs := range offsets {
			p.Watch(id, true)
			p.Answered(id, new(peers.Status), offsetMs)
		}
		if got := p.ClockOffsetMs(); got != want {
			t.Errorf("%v gave %d, want %d", offsets, got, want)
		}
	}
}

func TestANodeLearnsWithinASlotThatItsPeersFastClocksWerePutRight(t *testing.T) {
	p := plannerOf(peers.Status{}, "chosen 1", "chosen 2", "chosen 3", "chosen 4", "chosen 5", "chosen 6", "chosen 7")
	play := func(slots uint64, offsetMs int64) (asked int) {
		for end := p.NowMs + slots*testSlotMs; p.NowMs <= end; p.NowMs += 10 {
			for _, peer := range p.Step(View{Status: new(core.Status)}).Ask {
				p.Answered(peer, new(peers.Status), offsetMs)
				asked++
			}
		}
		return asked
	}
	if asked := play(10, -40_000); p.ClockOffsetMs() != -40_000 || asked > 7*11+3 {
		t.Fatalf("it seems %d ms ahead, after %d questions", p.ClockOffsetMs(), asked)
	}
	if play(1, 0); p.ClockOffsetMs() != 0 {
		t.Errorf("it still seems %d ms ahead", p.ClockOffsetMs())
	}
	if asked := play(2*pollEverySlots, 0); asked > 2 {
		t.Errorf("it asked %d more questions", asked)
	}
}

func TestAFailureRestsTheCallersOfASubnetAndNotItsChosenPeer(t *testing.T) {
	p := plannerOf(peers.Status{}, "chosen 1", "caller 1")
	p.penalize(p.Claim("caller 1"))
	p.Watch("caller 2", true)
	p.Heard("caller 2", new(peers.Status))
	if listed := p.pick(p.able); len(listed) != 1 || listed[0].Peer != "chosen 1" {
		t.Errorf("%d peers would be asked", len(listed))
	}
}

func TestAPeerIsAskedAtMostTwiceASlotWhateverItProvokes(t *testing.T) {
	p, asked := plannerOf(peers.Status{}, "caller"), 0
	for ; p.NowMs < 5*testSlotMs; p.NowMs += 10 {
		p.SuspectAhead("caller")
		asked += len(p.Step(atGenesis()).Ask)
		p.Answered("caller", nil, 0)
	}
	if asked != 10 {
		t.Errorf("it was asked %d times in five slots", asked)
	}
}

func TestWhichRouteAPursuitTakes(t *testing.T) {
	const blocks, checkpoint, none = "blocks", "checkpoint", "none"
	far := peers.Status{HeadHeight: 9000, FinalizedHeight: 9000}
	pruned := peers.Status{HeadHeight: 50, FinalizedHeight: 50, OldestHeight: 20}
	for name, test := range map[string]struct {
		status   peers.Status
		waitedMs uint64
		conflict bool
		want     string
	}{
		"level":                       {want: none},
		"a little ahead":              {status: peers.Status{HeadHeight: 50}, want: blocks},
		"far ahead":                   {status: far, want: checkpoint},
		"far ahead, after a conflict": {status: far, conflict: true, want: none},
		"pruned, but others may come": {status: pruned, want: none},
		"pruned, and nothing came":    {status: pruned, waitedMs: 9 * testSlotMs, want: checkpoint},
	} {
		p, view, got := plannerOf(test.status, "chosen"), atGenesis(), none
		p.NowMs, view.Conflict = test.waitedMs, test.conflict
		if pursuit := p.Step(view).Pursue; pursuit != nil {
			got = map[bool]string{false: blocks, true: checkpoint}[pursuit.Restart]
		}
		if got != test.want {
			t.Errorf("%s: %s, want %s", name, got, test.want)
		}
	}
}

func TestAFruitlessPursuitMakesWayForAnotherClaimAndItsLeadIsRested(t *testing.T) {
	p := plannerOf(peers.Status{HeadHeight: 50}, "chosen staller")
	first := p.Step(atGenesis()).Pursue
	if p.NowMs = pursuitLastsMinMs + 1; cuts(p.Step(atGenesis())) {
		t.Error("it was cut short with nobody else to ask")
	}
	p.Watch("caller", true)
	p.Heard("caller", first.Lead.Status)
	if !cuts(p.Step(atGenesis())) {
		t.Fatal("it kept its place")
	}
	p.Pursued(first, &first.Lead, false)
	p.Heard("chosen staller", first.Lead.Status)
	if next := p.Step(atGenesis()).Pursue; next == nil || next.Lead.Peer != "caller" {
		t.Errorf("the next pursuit is %+v", next)
	}
}

// A liar can end each pursuit well, by dripping one true block, and so is never rested.
func TestPeersThatClaimToBeAheadTakeTurnsAtThePursuit(t *testing.T) {
	liars, ahead := []p2p.PeerID{"chosen 1", "chosen 2", "chosen 3", "chosen 4"}, &peers.Status{HeadHeight: 50}
	p := plannerOf(*ahead, liars...)
	p.config.Describe = func(id p2p.PeerID) p2p.Remote {
		return p2p.Remote{Chosen: true, Subnet: p2p.SubnetOf(netip.AddrFrom4([4]byte{203, 0, id[len(id)-1], 1}))}
	}
	pursue := func() p2p.PeerID {
		for _, liar := range liars {
			p.Heard(liar, ahead)
		}
		pursuit := p.Step(atGenesis()).Pursue
		p.NowMs += pursuitLastsMinMs
		p.Pursued(pursuit, nil, false)
		return pursuit.Lead.Peer
	}
	for range liars {
		pursue()
	}
	p.Watch("chosen 5", true)
	for turn := range 20 {
		if p.Heard("chosen 5", ahead); (pursue() == "chosen 5") != (turn%5 == 0) {
			t.Fatalf("turn %d went to the wrong peer", turn)
		}
	}
}

func TestACallersFruitlessPursuitMakesWayForAChosenPeerOnceItsPatienceEnds(t *testing.T) {
	p := plannerOf(peers.Status{HeadHeight: 50}, "caller 1", "caller 2")
	first := p.Step(atGenesis()).Pursue
	if p.NowMs = PatienceSlots*testSlotMs + 1; cuts(p.Step(atGenesis())) {
		t.Error("it made way for another caller")
	}
	p.Watch("chosen", true)
	if p.Heard("chosen", first.Lead.Status); !cuts(p.Step(atGenesis())) {
		t.Error("it kept its place")
	}
}

func TestARangeThatCannotBeTakenIsHeldAgainstItsSenderOnlyIfTheLeadDoesBetter(t *testing.T) {
	refused := errors.New("refused")
	for _, leadErr := range []error{nil, refused} {
		p := plannerOf(peers.Status{HeadHeight: 50}, "chosen lead", "caller")
		pull := NewPull(p.Claim("chosen lead"), 1)
		p.Orders(pull)
		if stand, err := p.Took(pull, Taken{Source: p.Claim("caller"), Err: refused}); stand || err != nil {
			t.Fatalf("after a bad answer from another, the orders stand: %t (%v)", stand, err)
		}
		again := p.Orders(pull)[0]
		if again.From != 1 || !slices.Equal(askedFor(p, pull, again), []p2p.PeerID{"chosen lead"}) {
			t.Fatalf("it then ordered %+v", again)
		}
		_, err := p.Took(pull, Taken{Source: p.Claim("chosen lead"), Err: leadErr, LastHeight: 12, Count: 12, Bytes: 1})
		if rested := !p.able(p.entry("caller")); !errors.Is(err, leadErr) || rested != (leadErr == nil) {
			t.Errorf("the lead's answer had error %v, the pull %v, and the sender is rested: %t", leadErr, err, rested)
		}
	}
}

// A stream carries 256 KiB in a round trip, so the pace of a pull is set by how many small ranges are out at once.
func TestAPullOfThePeaksBlocksGainsManyInEachRoundTripFromItsFirst(t *testing.T) {
	const blockBytes, windowBytes, blocks, tripMs = 125_000, 256 << 10, 60, testSlotMs * 4 / 5
	p := plannerOf(peers.Status{HeadHeight: blocks}, "chosen lead")
	pull, trip := NewPull(p.Claim("chosen lead"), 1), 0
	type request struct {
		Order
		began, ends int
	}
	for out := []request(nil); !pull.Done(); out = out[1:] {
		for _, o := range p.Orders(pull) {
			out = append(out, request{o, trip, trip + (o.Count*blockBytes+windowBytes-1)/windowBytes})
		}
		r := out[0]
		trip = max(trip, r.ends)
		p.NowMs = uint64(trip) * tripMs
		_, _ = p.Took(pull, Taken{
			Source:     p.Claim("chosen lead"),
			LastHeight: r.From + uint64(r.Count) - 1, Count: r.Count, Bytes: r.Count * blockBytes,
		})
	}
	if trip > 5 {
		t.Errorf("%d blocks took %d round trips", blocks, trip)
	}
}

// failOften is what a link that is bad for minutes does to an honest peer.
func failOften(p *Planner, peer p2p.PeerID) {
	for range 20 {
		p.penalize(p.Claim(peer))
	}
}

// The link has been mended. A node that follows a live chain may still see blocks become final, more slowly than they are made.
func TestAPeerRestsForEightSlotsAtMost(t *testing.T) {
	for _, peer := range []p2p.PeerID{"chosen", "caller"} {
		for _, finalizing := range []bool{false, true} {
			p, view := plannerOf(peers.Status{HeadHeight: 5000}, peer), atGenesis()
			for failOften(p, peer); p.Step(view).Pursue == nil && p.NowMs < 1000*testSlotMs; {
				if p.NowMs += testSlotMs; finalizing {
					view.Finalized.Header.Height++
				}
			}
			if slots := p.NowMs / testSlotMs; slots != 8 {
				t.Errorf("%s, with blocks becoming final (%t): it was pursued after %d slots", peer, finalizing, slots)
			}
		}
	}
}

// The liar claims a chain whenever it is asked, and drags out each pursuit.
func TestALiarDoesNotKeepTheOnlyHonestPeerResting(t *testing.T) {
	for _, names := range [][]p2p.PeerID{{"chosen honest", "caller"}, {"chosen honest", "chosen"}, {"caller honest", "caller"}} {
		honest, liar, ahead := names[0], names[1], peers.Status{HeadHeight: 5000}
		p := plannerOf(ahead, names...)
		p.config.Describe = func(id p2p.PeerID) p2p.Remote {
			subnet := p2p.SubnetOf(netip.AddrFrom4([4]byte{203, 0, byte(len(id)), 1}))
			return p2p.Remote{Chosen: strings.HasPrefix(string(id), "chosen"), Subnet: subnet}
		}
		p.Chosen() // It notes each peer's origin.
		failOften(p, honest)
		pursuit := p.Step(atGenesis()).Pursue
		if pursuit.Lead.Peer != liar {
			t.Fatalf("%s is not resting", honest)
		}
		for pursuit.Lead.Peer != honest {
			if p.NowMs += testSlotMs; p.NowMs > pursuitLastsMinMs+2*testSlotMs {
				t.Fatalf("%s has not made way for %s", liar, honest)
			}
			if actions := p.Step(atGenesis()); cuts(actions) {
				p.Pursued(pursuit, &pursuit.Lead, false)
				p.Heard(liar, &ahead)
			} else if actions.Pursue != nil {
				pursuit = actions.Pursue
			}
		}
	}
}

// The driver keeps what has been reached. A liar's pursuit can begin low down, which must not free the blocks above.
func TestWhatAPeerSendsInAnothersPursuitMovesItsReachedBlockOnlyUp(t *testing.T) {
	p := plannerOf(peers.Status{HeadHeight: 50}, "chosen honest", "chosen liar")
	for i, step := range []struct {
		lead         p2p.PeerID
		height, want byte
	}{{"chosen honest", 10, 10}, {"chosen liar", 20, 20}, {"chosen liar", 4, 20}, {"chosen honest", 6, 6}} {
		pull := NewPull(p.Claim(step.lead), uint64(step.height)-1)
		p.Orders(pull)
		taken := Taken{Source: p.Claim("chosen honest"), Last: wire.Hash{step.height}, LastHeight: uint64(step.height), Count: 2, Bytes: 1}
		if _, err := p.Took(pull, taken); err != nil || !slices.Equal(p.Reached(), []wire.Hash{{step.want}}) {
			t.Errorf("after answer %d it has reached %v, want height %d (%v)", i, p.Reached(), step.want, err)
		}
	}
}
