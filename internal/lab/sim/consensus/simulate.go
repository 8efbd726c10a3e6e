package consensus

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// LivenessMs is the promise: three epochs.
	LivenessMs = 3 * epochMs
	// patienceUnderAttackMs is how long a run waits while the attackers are on. Their delay is
	// reported, not judged; but finality that never comes is a failure all the same.
	patienceUnderAttackMs = 30 * epochMs
)

// Counts says how often things happened, so that a fault which never bites is noticed.
type Counts map[string]int

// Options select one run.
type Options struct {
	Seed uint64
	// AttackersStay has the attackers wake shortly before the healing, and go on after it.
	AttackersStay bool
	// Version is that of the genesis, which is the newest unless it is set.
	Version ledger.Version
	// Quick has links and engines so quick, between faults, that blocks come at their quickest pace.
	Quick bool
	// Upgrade has eras and the notice so short that an older version moves on to the newest amid the storm.
	Upgrade bool
	// Trace, if set, gets a line for each thing that happens.
	Trace io.Writer
}

// Result is what one run showed.
type Result struct {
	Options

	Broken *Violation // Nil if every promise held.
	// WaitMs runs from the healing, or the first terminal block if that came later, until every
	// healed node had finalized a payload proposed since.
	WaitMs    uint64
	Attackers bool
	Counts    Counts
	// Digest sums up every step of every node. A replay has the same.
	Digest wire.Hash
}

// Run plays one seed.
func Run(options Options) (result Result) {
	result.Options = options
	defer func() {
		if p := recover(); p != nil {
			result.Broken = &Violation{Promise: "no_crash", Detail: fmt.Sprintf("%v\n%s", p, debug.Stack())}
		}
	}()
	const longStormEvery = 4
	r := rand.New(rand.NewPCG(options.Seed, 0))
	// Eras and withdrawals take as many slots however many blocks those hold, so some storms must be long.
	stormSlotsMax := uint64(400)
	if options.Seed%longStormEvery == 0 {
		stormSlotsMax = 1000
	}
	healMs := genesisMs + (60+r.Uint64N(stormSlotsMax))*slotMs + r.Uint64N(slotMs)
	c := drawCast(r, healMs)
	if c.version, c.quick = options.Version, options.Quick; options.Upgrade {
		c.noticeSlots, c.eraSlots = 2*epochSlots, 2*epochSlots
	}
	w, err := newWorld(r, c)
	if err != nil {
		panic(err)
	}
	w.trace, w.ledger.lulls, w.sealsLate = options.Trace, true, true
	terminalMs := w.schedule(healMs, options.AttackersStay)
	w.runUntil(healMs, nil)
	w.heal(options.AttackersStay)
	result.WaitMs = w.awaitFinality(max(healMs, terminalMs), options.AttackersStay)
	w.awaitProposals()
	result.Attackers = slices.ContainsFunc(w.cast.hosts, conduct.attacks)
	result.Broken, result.Counts, result.Digest = w.audit.broken, w.counts, wire.Hash(w.digest.Sum(nil))
	return result
}

// schedule lays out the first act, and returns when the threshold will be crossed.
func (w *world) schedule(healMs uint64, attackersStay bool) (terminalMs uint64) {
	at := func(timeMs uint64, do func()) { w.after(timeMs-w.nowMs, do) }
	// Set changes need payloads, so most runs hand off early; the others do in the thick of it.
	terminalMs = w.between(w.nowMs, []uint64{genesisMs + 2*epochMs, healMs, healMs}[w.rand.IntN(3)])
	if w.chance(0.25) {
		terminalMs = w.between(healMs-epochMs, healMs+epochMs)
	}
	at(terminalMs, w.crossThreshold)
	at(w.nowMs, func() { w.release(w.ledger.lastBelow()) })

	wakeMs := w.between(w.nowMs, healMs)
	if attackersStay {
		wakeMs = healMs - epochMs/2
	}
	at(wakeMs, func() {
		w.attacking = true
		for _, second := range w.nodes[len(w.cast.hosts):] {
			w.counts["twins"]++
			second.silenced = false
			second.start()
		}
	})
	lastStartMs := []uint64{w.nowMs + slotMs, genesisMs + 8*slotMs}[w.rand.IntN(2)]
	for i, n := range w.nodes {
		n.engine.lax = w.chance(0.3)
		n.silenced = i >= len(w.cast.hosts) // A second twin, until the attackers wake.
		at(w.between(w.nowMs, lastStartMs), n.start)
	}
	w.storm()
	return terminalMs
}

// awaitFinality is the second act.
func (w *world) awaitFinality(fromMs uint64, attackersStay bool) (waitMs uint64) {
	all := func(holds func(*node) bool) func() bool {
		return func() bool {
			return !slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.silenced && !n.conduct.attacks() && !holds(n) })
		}
	}
	limitMs := uint64(LivenessMs)
	if attackersStay {
		limitMs = patienceUnderAttackMs
	}
	final := w.runUntil(fromMs+limitMs, all(func(n *node) bool {
		return !n.choice.FinalizedPayload.IsZero() && w.clock().StartMs(n.choice.Finalized.Slot) >= fromMs
	}))
	waitMs = w.nowMs - min(fromMs, w.nowMs)
	if !final {
		w.audit.fail("live", "no new payload was final everywhere %d s after 2/3 of stake was healed", limitMs/1000)
	} else if !w.runUntil(w.nowMs+limitMs, all(func(n *node) bool { return n.choice.LeaseUntilMs > n.nowMs() })) {
		w.audit.fail("labelled", "a healed node still says syncing, %d s after finality came back", limitMs/1000)
	}
	return waitMs
}

// Summary is what many runs showed.
type Summary struct {
	Broken []Result // By seed.
	// HealedMs and AttackedMs are the waits with the attackers silenced and left on, sorted.
	HealedMs, AttackedMs []uint64
	Counts               Counts
}

// variants are the ways in which a seed is played. A quick network costs most, so few seeds have one under the oldest rules.
func variants(seed uint64) []Options {
	const quickEvery = 8
	return []Options{
		{Seed: seed},
		{Seed: seed, Quick: true},
		{Seed: seed, Version: OldestVersion, Quick: seed%quickEvery == 1},
		{Seed: seed, Version: OldestVersion, Quick: seed%quickEvery == 2, Upgrade: true},
	}
}

// RunMany plays consecutive seeds on all processors: under the newest rules on a slow and a quick network, under the oldest, and
// across the change between them. A seed that has attackers is played again with them left on.
func RunMany(ctx context.Context, firstSeed uint64, runs int) (Summary, error) {
	results := make([][]Result, runs)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := 0; i < runs && ctx.Err() == nil; i++ {
		group.Go(func() error {
			for _, options := range variants(firstSeed + uint64(i)) {
				first := Run(options)
				results[i] = append(results[i], first)
				if options.AttackersStay = true; first.Attackers {
					results[i] = append(results[i], Run(options))
				}
			}
			return nil
		})
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return Summary{}, err
	}
	summary := Summary{Counts: make(Counts)}
	for _, result := range slices.Concat(results...) {
		for what, count := range result.Counts {
			summary.Counts[what] += count
		}
		switch {
		case result.Broken != nil:
			summary.Broken = append(summary.Broken, result)
		case result.AttackersStay:
			summary.AttackedMs = append(summary.AttackedMs, result.WaitMs)
		default:
			summary.HealedMs = append(summary.HealedMs, result.WaitMs)
		}
	}
	slices.Sort(summary.HealedMs)
	slices.Sort(summary.AttackedMs)
	return summary, nil
}
