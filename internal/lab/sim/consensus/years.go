package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	// daySlots stands for a day. It is the shortest suspension period that a network may have, so its eras
	// are an eighth of a day, and every step that waits for a boundary is slower than on the real network.
	daySlots = 16 * epochSlots
	dayMs    = daySlots * slotMs
	// percentStake is the stake of each of the hundred validators of a story.
	percentStake = 1_000_000
)

// Years describes a run of days or weeks after the handoff, audited like any other.
type Years struct {
	Seed uint64
	// Story is one of [Stories], and Attack is how its attackers behave, as for [Steady.Attack].
	Story, Attack string
	// Control takes away what the story says is enough, so the run must break a promise.
	Control bool
}

// Outcome is what a [Years] run showed.
type Outcome struct {
	Broken *Violation // Nil if every promise held.
	Days   float64
	Eras   int
	// StallSlots is the longest that the first honest node went without finalizing a block.
	StallSlots uint64
	// SuspendedPercent is the most of the first set that was suspended at once.
	SuspendedPercent int
	Counts           Counts
}

// A story has its hosts' shares of the stake, in percent. The first host is an attacker.
type story struct {
	percents  []int
	attackers int
	play      func(*saga)
}

func stories(control bool) map[string]story {
	partition := story{[]int{3, 34, 33, 15, 15}, 1, (*saga).partition}
	if control {
		partition.percents = []int{24, 23, 23, 15, 15}
	}
	return map[string]story{
		"vanish":    {[]int{5, 19, 19, 19, 19, 19}, 1, (*saga).vanish},
		"partition": partition,
		"censor":    {[]int{15, 15, 23, 23, 23, 1}, 2, (*saga).censor},
		"upgrade":   {[]int{10, 8, 22, 20, 20, 20}, 1, (*saga).upgrade},
		"split":     {[]int{24, 23, 23, 15, 15}, 1, (*saga).split},
		"payout":    {[]int{15, 17, 17, 17, 17, 17}, 1, (*saga).payout},
		"storm":     {[]int{15, 17, 17, 17, 17, 17}, 1, (*saga).storm},
	}
}

// Stories names the stories that [PlayYears] knows.
func Stories() (names []string) {
	for name := range stories(false) {
		names = append(names, name)
	}
	slices.Sort(names)
	return names
}

// saga is a story being played.
type saga struct {
	*world
	Years

	witness *node
	outcome Outcome
	// finalMs is when the witness last finalized a block, and finalSlot is that block's.
	finalMs   uint64
	finalSlot beacon.Slot
}

// PlayYears plays one story.
func PlayYears(y Years) (Outcome, error) {
	story, known := stories(y.Control)[y.Story]
	attack := attacks()[y.Attack]
	if !known || attack == honest || attack == lingerer || attack == whisperer {
		return Outcome{}, fmt.Errorf("no story is called %q, or no attack that lasts %q", y.Story, y.Attack)
	}
	c := cast{hosts: make([]conduct, len(story.percents)), suspensionSlots: daySlots, noticeSlots: daySlots}
	for host, percent := range story.percents {
		for range percent {
			c.add(host, percentStake)
		}
		if host < story.attackers {
			c.hosts[host] = attack
		}
	}
	switch {
	case y.Story == "vanish" && y.Control:
		c.suspensionSlots = 0
	case y.Story == "split" && !y.Control:
		c.hosts[0], c.suspensionSlots = twin, 0
		c.firstVersion, c.eraSlots = ledger.NewestVersion.Number(), daySlots/8
	case y.Story == "partition" || y.Story == "split": // An attacker that withheld its votes would leave the larger side no quorum.
		c.hosts[0] = twin
	}
	w, err := newWorld(rand.New(rand.NewPCG(y.Seed, 0)), c)
	if err != nil {
		return Outcome{}, err
	}
	s := &saga{world: w, Years: y, witness: w.nodes[story.attackers], finalMs: genesisMs}
	terminal := w.ledger.mine(w.ledger.lastBelow(), w.nowMs)
	for i, n := range w.nodes {
		n.engine.learn(terminal)
		if y.Story == "upgrade" {
			n.knownVersion = ledger.Version1
		} else if c.firstVersion == 0 {
			n.knownVersion = ledger.Version2 // The last with suspension.
		}
		n.silenced = i >= len(c.hosts) // A second twin, until its story wakes it.
		n.start()
	}
	w.runUntil(genesisMs+epochMs, nil)
	w.attacking = true
	story.play(s)

	s.outcome.Broken, s.outcome.Counts, s.outcome.Eras = w.audit.broken, w.counts, len(w.audit.sets)
	return s.outcome, nil
}

// pass lets days go by, and calls check after each slot. It returns early if a promise is broken.
func (s *saga) pass(days uint64, check func()) { s.passSlots(days*daySlots, check) }

func (s *saga) passSlots(slots uint64, check func()) {
	for untilMs := s.nowMs + slots*slotMs; s.nowMs < untilMs && s.audit.broken == nil; {
		s.runUntil(s.nowMs+slotMs, nil)
		s.outcome.Days = float64(s.nowMs-genesisMs) / dayMs
		if final := s.final(); final.Header.Slot > s.finalSlot {
			s.finalMs, s.finalSlot = s.nowMs, final.Header.Slot
			s.outcome.SuspendedPercent = max(s.outcome.SuspendedPercent, int(final.State.SuspendedStake()/percentStake))
		}
		s.outcome.StallSlots = max(s.outcome.StallSlots, (s.nowMs-s.finalMs)/slotMs)
		check()
	}
}

func (s *saga) final() core.Checkpoint { return s.witness.disk.checkpoint }

func (s *saga) wantLive() {
	if s.nowMs-s.finalMs > LivenessMs {
		s.audit.fail("live", "nothing has been finalized for three epochs, on day %.1f", s.outcome.Days)
	}
}

// wantPresent requires that no validator is suspended unless it has vanished or is an attacker's.
func (s *saga) wantPresent() {
	suspended := s.final().State.List(true)
	for _, n := range s.nodes {
		if suspended != nil && !n.conduct.attacks() && suspended.Pick(s.present(n.keys)).Count() > 0 {
			s.audit.fail("present", "a validator of %s is suspended on day %.1f, though it is alive",
				n.name, s.outcome.Days)
		}
	}
}

// wantAllFinalizing requires that every honest node has finalized a recent block.
func (s *saga) wantAllFinalizing() {
	for _, n := range s.nodes {
		if !n.conduct.attacks() && s.clock().StartMs(n.choice.Finalized.Slot)+LivenessMs < s.nowMs {
			s.audit.fail("live", "%s has finalized nothing since slot %d", n.name, n.choice.Finalized.Slot)
		}
	}
}

// wantSuspended keeps a story from passing because nothing happened in it.
func (s *saga) wantSuspended(percentMin int) {
	if s.outcome.SuspendedPercent < percentMin {
		s.audit.fail("suspended", "only %d%% of the stake was suspended, not %d%%",
			s.outcome.SuspendedPercent, percentMin)
	}
}

// honestKeys returns the honest validators in an order that takes from each host in turn.
func (s *saga) honestKeys() (keys []bls.PublicKey) {
	for i := range len(s.cast.validators) {
		for _, n := range s.nodes {
			if !n.conduct.attacks() && i < len(n.keys) {
				keys = append(keys, n.keys[i])
			}
		}
	}
	return keys
}

// vanish loses 2% of the first set each day for a month, and finality must never be. The control has no suspension.
func (s *saga) vanish() {
	keys := s.honestKeys()
	for day := range 30 {
		s.vanished[keys[2*day]], s.vanished[keys[2*day+1]] = true, true
		s.pass(1, func() { s.wantLive(); s.wantPresent() })
	}
	s.wantSuspended(50)
}

// partition cuts off 30% for two weeks, with an attacker that signs on both sides. Nothing may conflict, and all
// of the minority must be suspended and then reinstated. Its control is that of [saga.split].
func (s *saga) partition() {
	if s.Control {
		s.split()
		return
	}
	s.nodes[3].side, s.nodes[4].side = 1, 1
	s.wakeTwin(1)
	s.pass(14, s.wantLive)
	s.wantSuspended(30)
	s.reconnect()
	s.pass(3, s.wantLive)
	s.wantPresent()
	s.wantAllFinalizing()
}

func (s *saga) wakeTwin(side int) {
	second := s.nodes[len(s.nodes)-1]
	second.side, second.silenced = side, false
	second.disk = replay(s.genesis, s.nodes[0].disk.log)
	second.start()
}

// split cuts off 30% for two weeks, and then an attacker with 24% splits the rest in two. On a new genesis nothing
// may conflict. The control is an old one that asks for suspension. The attacker then has over a third of what is
// left of the set, and both halves finalize.
func (s *saga) split() {
	s.nodes[3].side, s.nodes[4].side = 1, 1
	s.pass(14, s.wantLive)
	if s.Control {
		s.wantSuspended(30)
	}
	s.nodes[2].side = 2
	s.wakeTwin(2)
	s.pass(1, func() {})
}

// payout has 6% suspended under version 2, and then upgrades every host. They must be paid out with finality never
// lost, and 6% more that fall silent must stay in the set. In the control one host is left old, so the rules stay.
func (s *saga) payout() {
	const gone = 6
	keys := s.honestKeys()
	for _, key := range keys[:gone] {
		s.vanished[key] = true
	}
	s.pass(4, s.wantLive)
	s.wantSuspended(gone)
	for _, n := range s.nodes[:len(s.cast.hosts)] {
		if !s.Control || n != s.witness {
			n.upgrade(ledger.Version3)
		}
		s.passSlots(epochSlots, s.wantLive)
	}
	s.pass(2, s.wantLive)
	for _, key := range keys[gone : 2*gone] {
		s.vanished[key] = true
	}
	s.pass(3, s.wantLive)
	if state := s.final().State; state.Staked() != (100-gone)*percentStake || state.Current().Size() != 100-gone {
		s.audit.fail("suspended", "%s is staked, and %d validators are in the set", state.Staked(), state.Current().Size())
	}
}

// censor has 30% neither relay nor include an honest sign of life for a week, and nobody honest may be suspended,
// not even a host with 1%. In the control, every other host censors that one too.
func (s *saga) censor() {
	smallest := s.nodes[len(s.nodes)-1]
	s.censors = func(n, author *node) bool {
		return n.attacking() && !author.attacking() || s.Control && author == smallest
	}
	s.pass(7, s.wantPresent)
	s.wantAllFinalizing()
	if s.counts["signs of life censored"] == 0 {
		s.audit.fail("suspended", "no sign of life was censored, so the run shows nothing")
	}
}

// storm suspends 6% and changes the rules while every kind of fault strikes. Once those end and the 6% are back,
// everyone honest must be in the set and finalizing. In the control, the signs of life of one host are all lost.
func (s *saga) storm() {
	for _, key := range s.honestKeys()[:6] {
		s.vanished[key] = true
	}
	s.world.storm()
	for days := 0; days < 30 && s.outcome.SuspendedPercent < 6 && s.audit.broken == nil; days++ {
		s.pass(1, func() {})
	}
	s.wantSuspended(6)
	clear(s.vanished)
	s.censors = func(_, author *node) bool { return s.Control && author == s.witness }
	s.pass(1, func() {})

	s.stormOver = true
	s.relent()
	s.putClocksRight()
	for _, n := range s.nodes {
		n.doomed, n.engine.lagMs, n.engine.failing = nil, 0, false
		n.start()
	}
	s.pass(3, func() {})
	s.wantPresent()
	s.wantAllFinalizing()
	s.wantVersion(ledger.Version2)
}

func (s *saga) wantVersion(want ledger.Version) {
	if version := s.final().State.Current().Version; version != want {
		s.audit.fail("upgraded", "on day %.1f the rules are %s, not %s", s.outcome.Days, version, want)
	}
}

// upgrade restarts the hosts on a new program one by one, but for one with 8%. The attacker says that it is
// ready. The rules must change a day after 90% are ready, with finality never lost. The host that is left must see
// the notice throughout, stop at the change having finalized nothing of the new rules, and recover once it is
// upgraded too. In the control, 20% more say that they are ready and then are not, which is more than a change bears.
func (s *saga) upgrade() {
	old := s.nodes[1]
	s.witness = s.nodes[2]
	for _, n := range slices.Concat(s.nodes[:1], s.nodes[2:]) {
		s.passSlots(daySlots/2, s.wantLive)
		s.wantVersion(ledger.Version1)
		n.upgrade(ledger.Version2)
	}
	var warnedSlots uint64
	liar := s.nodes[3]
	s.pass(2, func() {
		s.wantLive()
		if old.disk.checkpoint.State.RuleChange().DueSlot != 0 {
			warnedSlots++
		}
		if s.Control && liar.knownVersion > ledger.Version1 && s.final().State.List(false).Version > ledger.Version1 {
			liar.upgrade(ledger.Version1)
		}
	})
	s.wantVersion(ledger.Version2)
	// It learns of the notice and of the change when each is final, and the two lags may differ.
	if stopped := old.disk.checkpoint; warnedSlots < daySlots-epochSlots || old.choice.Halt == "" ||
		stopped.State.Current().Version != ledger.Version1 || !stopped.Header.Boundary.Reached() {
		s.audit.fail("upgraded", "the old node had %d slots' notice, and stands at %s: %q", warnedSlots,
			stopped.Header.Ref(), old.choice.Halt)
	}
	old.upgrade(ledger.Version2)
	s.pass(1, s.wantLive)
	s.wantAllFinalizing()
}

// upgrade restarts a node on a program that knows some version of the rules.
func (n *node) upgrade(version ledger.Version) {
	n.crash()
	n.knownVersion = version
	n.start()
}
