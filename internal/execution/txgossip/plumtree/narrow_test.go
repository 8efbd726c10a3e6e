package plumtree

import (
	"fmt"
	"slices"
	"testing"
)

func TestARouterThatIsBehindQuietsAllButTwoPeersUntilItHasCaughtUp(t *testing.T) {
	r, quiet := New(DefaultPolicy(), 1), map[Peer]bool{}
	for i := range 12 {
		r.Join(Peer(fmt.Sprint(i)), fmt.Sprint(i), uint64(i), true, false)
	}
	for _, step := range []struct {
		narrow bool
		want   int
	}{{true, narrowUpstreams}, {false, DefaultPolicy().Upstreams}} {
		r.SetBehind(step.narrow)
		out, _ := r.Beat(0)
		for _, e := range out {
			quiet[e.To] = e.Message.Quiet
		}
		heard := 0
		for _, is := range quiet {
			if !is {
				heard++
			}
		}
		if len(quiet) != 12 || heard != step.want {
			t.Errorf("narrow %t: %d of %d peers are asked for transfers, want %d", step.narrow, heard, len(quiet), step.want)
		}
	}
}

func TestARouterThatIsBehindPushesOnlyWhatIsPulled(t *testing.T) {
	b := newBench("source", "downstream")
	b.SetBehind(true)
	p := b.transfer()
	b.push("source", p)
	b.pass(4 * BeatMs)
	if m := b.to("downstream"); len(m.Pushes) != 0 || len(m.Announced) != 1 {
		t.Fatalf("it pushed %d and announced %d", len(m.Pushes), len(m.Announced))
	}
	b.Receive(b.nowMs, "downstream", &Message{Pulled: []Key{p.Key}})
	out, _ := b.Beat(b.nowMs)
	if len(out) != 1 || len(out[0].Message.Pushes) != 1 {
		t.Fatalf("the pull was answered with %v", out)
	}
}

func TestARouterThatHasCaughtUpPushesOnlyWhereItIsAskedTo(t *testing.T) {
	b := newBench("source", "asking", "served")
	b.SetBehind(true)
	b.push("source", b.transfer())
	b.pass(4 * BeatMs)
	b.SetBehind(false)
	b.Receive(b.nowMs, "asking", &Message{Routes: []Route{{far, false}}})
	b.push("source", b.transfer())
	if b.pass(4 * BeatMs); len(b.to("asking").Pushes) != 1 || len(b.to("served").Pushes) != 0 || len(b.to("served").Announced) != 2 {
		t.Errorf("its peers were sent %v and %v", b.to("asking"), b.to("served"))
	}
}

func TestTheCallersOfASubnetDrawOneCopyBetweenThemWhetherPushedOrPulled(t *testing.T) {
	const subnets, transfers = 4, 3000
	b, callers := newBench("source", "honest"), names(4*subnets)
	b.Join("chosen", "0", 50, true, false)
	for i := range transfers {
		if i%500 == 0 { // They come back under the same names, which is no different from new ones.
			for j, id := range callers {
				b.Join(id, fmt.Sprint(j%subnets), uint64(100+j), false, false)
			}
		}
		b.push("source", b.transfer())
		if i%100 == 99 {
			b.pass(4 * BeatMs)
			for _, id := range callers {
				b.Receive(b.nowMs, id, &Message{Pulled: b.to(id).Announced})
				b.to(id).Announced = nil
			}
		}
	}
	b.pass(4 * BeatMs)
	drawn := 0
	for _, id := range callers {
		drawn += len(b.to(id).Pushes)
	}
	honest, chosen := len(b.to("honest").Pushes), len(b.to("chosen").Pushes)
	if drawn > subnets*(transfers+pullReserve) ||
		honest != transfers || chosen != transfers {
		t.Errorf("of %d transfers the callers drew %d, another subnet %d, and a chosen peer %d",
			transfers, drawn, honest, chosen)
	}
}

func TestAPeerThatSharesItsSubnetStillGetsWhatItPulls(t *testing.T) {
	b := newBench("source")
	b.Join("greedy", "shared", 1, false, false)
	b.Join("needy", "shared", 2, false, false)
	for range 3 * pullReserve {
		p := b.transfer()
		b.push("source", p)
		b.pass(restBeats * BeatMs)
		b.Receive(b.nowMs, "needy", &Message{Pulled: []Key{p.Key}})
	}
	if b.pass(restBeats * BeatMs); len(b.to("needy").Pushes) != 3*pullReserve {
		t.Errorf("it got %d of %d", len(b.to("needy").Pushes), 3*pullReserve)
	}
}

func TestARouterThatIsFarBehindTakesNoTransfersUntilItIsNear(t *testing.T) {
	b := newBench("source")
	for _, far := range []bool{true, false} {
		b.SetFarBehind(far)
		b.Receive(b.nowMs, "source", &Message{Pushes: []Push{b.transfer()}})
		arrivals := b.TakeArrivals()
		out, busy := b.Beat(b.nowMs)
		if len(out) != 1 || out[0].Message.Quiet != far || (len(arrivals) == 0) != far || busy != far {
			t.Errorf("far behind is %t: it took %d transfers, sent %v, and wants another beat: %t", far, len(arrivals), out, busy)
		}
	}
}

func TestARouterThatReturnsHasOnlyTwoOfItsNewLinksPushTheOriginsThatItKnows(t *testing.T) {
	peers := names(12)
	b := newBench(peers...)
	b.push(peers[0], b.transfer())
	b.pass(2 * compareAfterMs)
	for _, id := range peers {
		b.Leave(id)
	}
	b.pass(10 * originKeptMs)
	clear(b.sent)
	for i, id := range peers { // The later ones displace the first.
		b.Join(id, string(id), uint64(len(peers)-i), true, false)
		b.pass(BeatMs)
	}
	pushing := 0
	for _, id := range peers {
		if m := b.to(id); !m.Quiet && !slices.Contains(m.Routes, Route{far, true}) {
			pushing++
		}
	}
	if pushing != DefaultPolicy().EagerPeers {
		t.Errorf("%d upstream peers would push", pushing)
	}
}

func TestAReturnLastsUntilTheNodeHasSettledAtTheHeadOrForHalfAMinute(t *testing.T) {
	for name, goAway := range map[string]func(*bench){
		"alone": func(b *bench) { b.Leave("only"); b.Join("only", "", 0, true, false) },
		"stopped": func(b *bench) {
			b.pace.busy = true
			b.Receive(0, "only", &Message{})
			b.Receive(awayMs, "only", &Message{})
		},
		"far behind": func(b *bench) { b.SetFarBehind(true); b.IsReturning(0, false); b.SetFarBehind(false) },
	} {
		quick, slow := newBench("only"), newBench("only")
		before := quick.IsReturning(0, false)
		goAway(quick)
		goAway(slow)
		got := []bool{
			before, quick.IsReturning(0, false), quick.IsReturning(1, true), quick.IsReturning(settleMs, true),
			slow.IsReturning(0, false), slow.IsReturning(returnLastsMs-1, false), slow.IsReturning(returnLastsMs, false),
		}
		if want := []bool{false, true, true, false, true, true, false}; !slices.Equal(got, want) {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
	}
}
