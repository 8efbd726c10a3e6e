package planner

import (
	"errors"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

func farBehind(rounds uint64) View {
	v := atGenesis()
	v.Gap = core.Gap{Rounds: rounds, Far: true}
	return v
}

func finalAt(height uint64) peers.Status {
	return peers.Status{HeadHeight: height, FinalizedHeight: height}
}

func TestALiarsTurnKeepsANodeThatIsFarBehindWaitingForOneTimeoutAtMost(t *testing.T) {
	p := plannerOfSubnets(finalAt(1e9), "chosen liar", "chosen honest")
	p.Heard("chosen honest", new(peers.Status))
	liars := p.Step(atGenesis()).Pursue
	p.Heard("chosen honest", new(finalAt(50)))
	for !cuts(p.Step(farBehind(50))) {
		p.NowMs += testSlotMs
	}
	p.Pursued(liars, &liars.Lead, false)
	if next := p.Step(farBehind(50)).Pursue; p.NowMs != TimeoutSlots*testSlotMs || !next.Final {
		t.Errorf("after %d ms it pursues %+v", p.NowMs, next)
	}
}

func TestClaimsTakeWholeTurnsOnceTheFinalizedChainHasNotCome(t *testing.T) {
	p, v := plannerOf(finalAt(50), "chosen"), farBehind(50)
	failed := p.Step(v).Pursue
	p.NowMs += TimeoutSlots * testSlotMs
	p.Pursued(failed, &failed.Lead, false)
	led := p.Step(v).Pursue
	if p.NowMs += pursuitLastsMinMs; !failed.Final || led.Final || cuts(p.Step(v)) {
		t.Fatalf("after %+v it did not keep to %+v", failed, led)
	}
	p.Pursued(led, nil, false)
	v.Finalized.Header.Height++
	if again := p.Step(v).Pursue; !again.Final {
		t.Errorf("once a block had become final it pursued %+v", again)
	}
}

// The first peer's block may be a rival of the finalized one, unless it came with a finalization.
func TestWhoIsLeftOutWhenAFinalRangeDoesNotConnect(t *testing.T) {
	for finalized := range uint64(2) {
		p, pull := plannerOf(finalAt(50), "chosen 1", "chosen 2", "chosen 3"), NewFinalPull(farBehind(50))
		const first, second = "chosen 1", "chosen 2"
		p.Orders(pull)
		_, _ = p.Took(pull, Taken{Source: p.Claim(first), FinalizedHeight: finalized, LastHeight: 1, Count: 1, Bytes: 1})
		_, err := p.Took(pull, Taken{Source: p.Claim(second), FinalizedHeight: finalized, Err: errors.New("unconnected")})
		again := p.Orders(pull)[0]
		if err != nil || again.From != finalized+1 || !slices.Contains(askedFor(p, pull, again), first) ||
			slices.Index(askedFor(p, pull, again), second) != []int{0, -1}[finalized] {
			t.Errorf("with height %d final, it then ordered %+v (%v)", finalized, again, err)
		}
	}
}

func TestAPeerSetsAFinalPullBackOnlyOnce(t *testing.T) {
	p, pull := plannerOf(finalAt(50), "chosen 1", "chosen 2"), NewFinalPull(farBehind(50))
	const liar = "chosen 2"
	orders := p.Orders(pull)
	for range 2 {
		_, _ = p.Took(pull, Taken{Source: p.Claim("chosen 1"), LastHeight: 1, Count: 1, Bytes: 1})
		_, _ = p.Took(pull, Taken{Source: p.Claim(liar), Err: errors.New("unconnected")})
		orders = p.Orders(pull)
	}
	if orders[0].From != 2 || slices.Contains(askedFor(p, pull, orders[0]), liar) {
		t.Errorf("it then ordered %+v", orders[0])
	}
}

func TestAPullDropsTheOrdersForBlocksThatHaveComeAnotherWay(t *testing.T) {
	p, v := plannerOf(finalAt(50), "chosen"), farBehind(50)
	pull := NewFinalPull(v)
	ordered := len(p.Orders(pull))
	v.Finalized.Header.Height, v.Gap.Rounds = 30, 20
	if dropped, next := pull.Review(v), p.Orders(pull)[0]; dropped != ordered || next.From != 31 {
		t.Errorf("it dropped %d of %d, and ordered %+v", dropped, ordered, next)
	}
}

func TestAnEmptyBlockAmongLargerOnesDoesNotMakeTheNextRangeVast(t *testing.T) {
	const blockBytes = 40_000
	p, pull := plannerOf(finalAt(500), "chosen"), NewFinalPull(farBehind(500))
	for i, order := range slices.Clone(p.Orders(pull)) {
		_, _ = p.Took(pull, Taken{Source: p.Claim("chosen"), LastHeight: order.From, Count: 1, Bytes: 1000 + min(i%4, 1)*blockBytes})
		for _, next := range p.Orders(pull) {
			if next.Count*blockBytes > 2*rangeBytes {
				t.Fatalf("after answer %d it orders %d blocks", i, next.Count)
			}
		}
	}
}

// Each final pursuit makes one block final, so there would always be another.
func TestAPeerThatHasPrunedTheGapGetsAWholeTurnBetweenFinalPursuits(t *testing.T) {
	for name, oldest := range map[string]uint64{"it has the gap": 1, "it has pruned it": 3000} {
		p, v := plannerOfSubnets(finalAt(50), "caller", "chosen"), farBehind(50)
		p.Heard("chosen", &peers.Status{HeadHeight: 5000, FinalizedHeight: 5000, OldestHeight: oldest})
		first := p.Step(v).Pursue
		v.Finalized.Header.Height++
		p.Pursued(first, &first.Lead, false)
		next := p.Step(v).Pursue
		if p.NowMs += pursuitLastsMinMs; !first.Final || next.Final != (oldest == 1) || next.Restart == next.Final || cuts(p.Step(v)) {
			t.Errorf("%s: after %+v came %+v", name, first, next)
		}
	}
}

// A turn that makes way for the finalized chain is not counted. The liar spoils each pursuit of that.
func TestALiarDoesNotKeepItsTurnByMakingOneBlockFinalInEach(t *testing.T) {
	p, v := plannerOfSubnets(finalAt(50), "chosen 1", "chosen 2", "chosen 3", "chosen 4", "chosen 5"), farBehind(50)
	led := map[p2p.PeerID]int{}
	for turns := 0; turns < 20; p.NowMs += testSlotMs {
		actions := p.Step(v)
		ended := actions.CutShort
		switch pursuit := actions.Pursue; {
		case p.NowMs > 20*2*pursuitLastsMinMs:
			t.Fatalf("there were only %d turns", turns)
		case pursuit == nil:
		case pursuit.Final:
			ended = append(ended, pursuit)
		case led[pursuit.Lead.Peer] > turns/len(p.claims):
			t.Fatalf("%s led twice, while another waited", string(pursuit.Lead.Peer))
		default:
			led[pursuit.Lead.Peer]++
			turns++
			v.Finalized.Header.Height++
		}
		for _, pursuit := range ended {
			p.Pursued(pursuit, &pursuit.Lead, false)
			p.Heard(pursuit.Lead.Peer, pursuit.Lead.Status)
		}
	}
}

// A liar closes one gap, and shows the next old finalization once the checkpoint is on its way.
func TestACheckpointThatFollowsAFinalPursuitDoesNotMakeWayForANewGap(t *testing.T) {
	p, v := plannerOfSubnets(finalAt(50), "caller", "chosen"), farBehind(20)
	p.Heard("chosen", &peers.Status{HeadHeight: 5000, FinalizedHeight: 5000, OldestHeight: 3000})
	p.Pursued(p.Step(v).Pursue, nil, false)
	v.Finalized.Header.Height, v.Gap = 20, core.Gap{}
	next := p.Step(v).Pursue
	if v.Gap, p.NowMs = farBehind(20).Gap, pursuitLastsMinMs; !next.Restart || cuts(p.Step(v)) {
		t.Errorf("it did not keep to a checkpoint: %+v", next)
	}
}
