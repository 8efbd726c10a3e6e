package signer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// movesIn plays two minutes in which node 0 is served at first, and returns the seconds in which the signer moved.
// says returns nil for a node that is silent.
func movesIn(says func(node int, elapsed time.Duration) *report) (seconds []int) {
	began := time.Unix(1e9, 0)
	c := chooser{slot: 2 * time.Second, nodes: []candidate{{answeredAt: began}, {}}, movedAt: began}
	for elapsed := time.Duration(0); elapsed < 2*time.Minute; elapsed += 250 * time.Millisecond {
		for i := range c.nodes {
			if r := says(i, elapsed); r != nil {
				c.nodes[i].report, c.nodes[i].answeredAt = *r, began.Add(elapsed)
			}
		}
		if c.choose(began.Add(elapsed)) != "" {
			seconds = append(seconds, int(elapsed.Seconds()))
		}
	}
	return seconds
}

func TestWhenASignerMoves(t *testing.T) {
	first := beacon.Position{Round: 1}
	healthy := func(elapsed time.Duration) *report {
		return &report{Voting: true, Notarizing: beacon.Position{Round: 1 + beacon.Round(elapsed/(750*time.Millisecond))}}
	}
	deaf := func(elapsed time.Duration) *report {
		return &report{Voting: true, Notarizing: first, Quiet: elapsed, Unheard: elapsed}
	}
	silent := func(time.Duration) *report { return nil }
	stalled := func(time.Duration) *report { return &report{Voting: true, Notarizing: first} }
	engineless := func(says func(time.Duration) *report) func(time.Duration) *report {
		return func(elapsed time.Duration) *report {
			r := says(elapsed)
			r.NoEngine = true
			return r
		}
	}
	for name, c := range map[string]struct {
		served, standby func(time.Duration) *report
		want            []int
	}{
		"all is well":                       {healthy, healthy, nil},
		"the standby is silent":             {healthy, silent, nil},
		"the standby is cut off":            {healthy, deaf, nil},
		"both are silent":                   {silent, silent, nil},
		"the served node is silent":         {silent, healthy, []int{2}},
		"the served node stands still":      {stalled, healthy, []int{2}},
		"in a stall it hears nobody":        {deaf, stalled, []int{3}},
		"the whole network is off":          {deaf, deaf, []int{6, 18, 42, 91}},
		"in a stall the standby is cut off": {stalled, deaf, nil},

		"the served node's engine dies, and the chain stalls": {engineless(stalled), stalled, []int{2}},
		"both engines are dead":                               {engineless(stalled), engineless(stalled), nil},
		"nobody is heard, and the standby has no engine":      {deaf, engineless(deaf), nil},
	} {
		got := movesIn(func(node int, elapsed time.Duration) *report {
			return []func(time.Duration) *report{c.served, c.standby}[node](elapsed)
		})
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: it moved at %v s, and not %v", name, got, c.want)
		}
	}
}

func TestASignerLeavesASlowLinkForAStandbyThatCanServe(t *testing.T) {
	const ms = time.Millisecond
	sound := report{Voting: true, Notarizing: beacon.Position{Round: 9}}
	for name, c := range map[string]struct {
		standby candidate
		muted   bool
		want    []int
	}{
		"it is sound":             {standby: candidate{report: sound}, want: []int{7}},
		"it is nearly as slow":    {standby: candidate{report: sound, roundTrip: 600 * ms}},
		"its engine is down":      {standby: candidate{report: report{Voting: true}}},
		"its votes are not heard": {standby: candidate{report: sound}, muted: true, want: []int{7, 13}},
	} {
		began := time.Unix(1e9, 0)
		signer := chooser{slot: 2 * time.Second, nodes: []candidate{{report: sound}, c.standby}, movedAt: began}
		var moves []int
		for elapsed := time.Duration(0); elapsed < 5*time.Minute; elapsed += 250 * ms {
			now, slow := began.Add(elapsed), &signer.nodes[0]
			slow.answeredAt, signer.nodes[1].answeredAt, slow.roundTrip, slow.Unheard = now, now, min(elapsed/10, time.Second), 0
			if c.muted && signer.served == 1 {
				slow.Unheard = now.Sub(signer.movedAt)
			}
			if signer.choose(now) != "" {
				moves = append(moves, int(elapsed.Seconds()))
			}
		}
		if !slices.Equal(moves, c.want) {
			t.Errorf("%s: it moved at %v s, and not %v", name, moves, c.want)
		}
	}
}

func TestAStandbyThatHasJustStartedTakesOverInAStallForLongEnoughToResume(t *testing.T) {
	stalled := beacon.Position{Round: 9}
	for name, quiet := range map[string]time.Duration{"the served node hears nobody": time.Minute, "nobody hears it": 0} {
		moves := movesIn(func(node int, elapsed time.Duration) *report {
			if node == 0 {
				return &report{Voting: true, Position: stalled, Notarizing: stalled, Quiet: quiet, Unheard: elapsed}
			}
			return &report{Voting: true, Position: stalled, Unheard: elapsed}
		})
		if len(moves) == 0 || moves[0] > 6 || len(moves) > 1 && moves[1] < moves[0]+8 {
			t.Errorf("%s: it moved at %v s", name, moves)
		}
	}
}

// withheld plays an hour in which node 0 is served at first, sends out no vote, and says whatever lie returns.
// It returns the longest time without the honest node, and the share of the time.
func withheld(stalls bool, lie func(served bool, truth report) *report) (longest time.Duration, share float64) {
	const step, steps = 250 * time.Millisecond, 14_400
	now := time.Unix(1e9, 0)
	c := chooser{slot: 2 * time.Second, nodes: []candidate{{answeredAt: now}, {}}, movedAt: now}
	position, heardAt, heardOursAt, honestAt := beacon.Position{Round: 1}, now, now, now
	for range steps {
		now = now.Add(step)
		voting := c.served == 1 && now.Sub(c.movedAt) >= time.Second // Its host record must spread.
		if voting {
			heardOursAt = now
		}
		if unheard := now.Sub(heardOursAt); voting || !stalls {
			position, heardAt = position.NextRound(), now
		} else if unheard >= 4*c.slot && unheard%c.slot == 0 { // The others' here votes.
			heardAt = now
		}
		truth := report{Voting: true, Position: position, Notarizing: position, Quiet: now.Sub(heardAt), Unheard: now.Sub(heardOursAt)}
		for i, r := range []*report{lie(c.served == 0, truth), &truth} {
			if r != nil {
				c.nodes[i].report, c.nodes[i].answeredAt = *r, now
			}
		}
		c.noteVerified(now, position)
		if c.choose(now); c.served == 1 {
			honestAt = now
		} else {
			longest, share = max(longest, now.Sub(honestAt)), share+1.0/steps
		}
	}
	return longest, share
}

func TestNoLieKeepsTheSignerFromAnHonestNode(t *testing.T) {
	far := beacon.Position{Era: 9}
	lies := map[string]func(bool, report) *report{
		"it is always ahead": func(bool, report) *report { return &report{Voting: true, Position: far, Notarizing: far} },
		"it is ahead, and accuses": func(bool, report) *report {
			return &report{Voting: true, Position: far, Notarizing: far, Unheard: time.Hour}
		},
		"it only accuses": func(served bool, truth report) *report {
			if truth.Unheard = time.Hour; served {
				truth.Unheard = 0
			}
			return &truth
		},
	}
	for seed := range uint64(200) {
		random, said := rand.New(rand.NewPCG(seed, 0)), new(report)
		lies[fmt.Sprint("seed ", seed)] = func(_ bool, truth report) *report {
			if random.Uint64N(1+seed%40) == 0 {
				positions, spans := []beacon.Position{{}, truth.Position, far}, []time.Duration{0, 5 * time.Second, time.Hour, -time.Hour}
				said = &report{
					Voting: random.IntN(2) == 0, Position: positions[random.IntN(3)], Notarizing: positions[random.IntN(3)],
					Quiet: spans[random.IntN(4)], Unheard: spans[random.IntN(4)],
				}
				if random.IntN(5) == 0 {
					said = nil
				}
			}
			return said
		}
	}
	for _, stalls := range []bool{false, true} {
		var worst time.Duration
		var worstShare float64
		for name, lie := range lies {
			longest, share := withheld(stalls, lie)
			if worst, worstShare = max(worst, longest), max(worstShare, share); longest > 15*time.Second || share > 0.6 {
				t.Fatalf("%s, stalls %t: the votes were withheld for %v on end, and for %.0f%% of the time", name, stalls, longest, 100*share)
			}
		}
		t.Logf("stalls %t: at worst %v on end, and %.0f%% of the time", stalls, worst, 100*worstShare)
	}
}

func TestOnlyANodeThatServedWellIsSoonTriedAgainForASlowLink(t *testing.T) {
	sound := report{Voting: true, Notarizing: beacon.Position{Round: 9}}
	for name, c := range map[string]struct {
		isSlow func(node, served, second int) bool
		want   []int
	}{
		"each hiccups in turn":     {func(node, _, second int) bool { return second/15%2 == node && second%15 < 5 }, []int{2, 17, 32, 47}},
		"each is slow when served": {func(node, served, _ int) bool { return node == served }, []int{2, 8}},
	} {
		began := time.Unix(1e9, 0)
		signer := chooser{slot: 2 * time.Second, nodes: []candidate{{report: sound}, {report: sound}}, movedAt: began}
		var moves []int
		for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += 250 * time.Millisecond {
			now, second := began.Add(elapsed), int(elapsed.Seconds())
			for i := range signer.nodes {
				n := &signer.nodes[i]
				if n.answeredAt, n.roundTrip = now, 0; c.isSlow(i, signer.served, second) {
					n.roundTrip = 700 * time.Millisecond
				}
			}
			if signer.choose(now) != "" {
				moves = append(moves, second)
			}
		}
		if !slices.Equal(moves, c.want) {
			t.Errorf("%s: it moved at %v s, and not %v", name, moves, c.want)
		}
	}
}

func TestANodeWhoseEngineLagsIsServedRatherThanOneThatIsCutOff(t *testing.T) {
	for first := range 2 {
		began := time.Unix(1000, 0)
		c := &chooser{slot: 2 * time.Second, nodes: make([]candidate, 2), served: first, movedAt: began.Add(-time.Hour)}
		lagging, cutOff := &c.nodes[0], &c.nodes[1]
		lagging.Position, lagging.NoEngine, lagging.Voting = beacon.Position{Round: 100}, true, true
		cutOff.Position, cutOff.Quiet, cutOff.Unheard = beacon.Position{Round: 1}, time.Minute, time.Minute
		for after := time.Duration(0); after < time.Minute; after += c.slot / 8 {
			now := began.Add(after)
			lagging.answeredAt, cutOff.answeredAt = now, now
			if c.choose(now); c.served != 0 && (first == 0 || after > 2*c.slot) {
				t.Fatalf("having begun with node %d, after %v it serves the one that is cut off", first, after)
			}
		}
	}
}
