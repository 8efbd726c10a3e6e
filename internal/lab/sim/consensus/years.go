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
	// daySlots stands for a day. Its eras are the shortest that a network may have, an eighth of that,
	// so every step that waits for a boundary is slower than on the real network.
	daySlots = 16 * epochSlots
	// shortDaySlots is one such era, which stands for a day in the stories that last months.
	shortDaySlots = daySlots / 8
	// percentStake is the stake of each of the hundred validators of a story.
	percentStake = 1_000_000
	// formerVersion is the one from which stories change to the newest.
	formerVersion = ledger.NewestVersion - 1
)

// Years describes a run of days or years after the handoff, audited like any other.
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
	Counts     Counts
}

// A story has its hosts' shares of the stake, in percent. The first host is an attacker.
type story struct {
	percents  []int
	attackers int
	// version is the genesis's, and the last that the hosts' programs know at first.
	version  ledger.Version
	daySlots uint64
	play     func(*saga)
}

func stories(control bool) map[string]story {
	partition := story{[]int{3, 34, 33, 15, 15}, 1, ledger.NewestVersion, daySlots, (*saga).partition}
	split := story{[]int{24, 23, 23, 15, 15}, 1, ledger.NewestVersion, daySlots, (*saga).split}
	decade := story{[]int{10, 30, 30, 30}, 1, ledger.NewestVersion, shortDaySlots, (*saga).decade}
	if control {
		decade.version = ledger.Version3
		split.percents = []int{36, 31, 31, 1, 1}
		partition = split
	}
	return map[string]story{
		"partition": partition,
		"split":     split,
		"censor":    {[]int{15, 15, 20, 20, 19, 11}, 2, formerVersion, daySlots, (*saga).censor},
		"storm":     {[]int{15, 17, 17, 17, 17, 17}, 1, formerVersion, daySlots, (*saga).storm},
		"upgrade":   {[]int{10, 8, 22, 20, 20, 20}, 1, formerVersion, daySlots, (*saga).upgrade},
		"exodus":    {[]int{10, 30, 30, 30}, 1, ledger.NewestVersion, shortDaySlots, (*saga).exodus},
		"decade":    decade,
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

	daySlots uint64
	witness  *node
	outcome  Outcome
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
	c := cast{hosts: make([]conduct, len(story.percents)), version: story.version, noticeSlots: daySlots, eraSlots: shortDaySlots}
	c.daySlots = story.daySlots
	for host, percent := range story.percents {
		for range percent {
			c.add(host, percentStake)
		}
		if host < story.attackers {
			c.hosts[host] = attack
		}
	}
	if y.Story == "partition" || y.Story == "split" { // An attacker that withheld its votes would leave the larger side no quorum.
		c.hosts[0] = twin
	}
	w, err := newWorld(rand.New(rand.NewPCG(y.Seed, 0)), c)
	if err != nil {
		return Outcome{}, err
	}
	s := &saga{world: w, Years: y, daySlots: story.daySlots, witness: w.nodes[story.attackers], finalMs: genesisMs}
	terminal := w.ledger.mine(w.ledger.lastBelow(), w.nowMs)
	for i, n := range w.nodes {
		n.engine.learn(terminal)
		n.knownVersion = story.version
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
func (s *saga) pass(days uint64, check func()) { s.passSlots(days*s.daySlots, check) }

func (s *saga) passSlots(slots uint64, check func()) {
	for untilMs := s.nowMs + slots*slotMs; s.nowMs < untilMs && s.audit.broken == nil; {
		s.runUntil(s.nowMs+slotMs, nil)
		s.outcome.Days = float64(s.nowMs-genesisMs) / float64(s.daySlots*slotMs)
		if final := s.final(); final.Header.Slot > s.finalSlot {
			s.finalMs, s.finalSlot = s.nowMs, final.Header.Slot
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

// wantAllFinalizing requires that every honest node has finalized a recent block.
func (s *saga) wantAllFinalizing() {
	for _, n := range s.nodes {
		if !n.conduct.attacks() && s.clock().StartMs(n.choice.Finalized.Slot)+LivenessMs < s.nowMs {
			s.audit.fail("live", "%s has finalized nothing since slot %d", n.name, n.choice.Finalized.Slot)
		}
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

// partition cuts off 30% for two weeks, with an attacker that signs on both sides. Nothing may conflict, and all
// of the minority must catch up. Its control is that of [saga.split].
func (s *saga) partition() {
	s.nodes[3].side, s.nodes[4].side = 1, 1
	s.wakeTwin(1)
	s.pass(14, s.wantLive)
	s.reconnect()
	s.pass(3, s.wantLive)
	s.wantAllFinalizing()
}

func (s *saga) wakeTwin(side int) {
	second := s.nodes[len(s.nodes)-1]
	second.side, second.silenced = side, false
	second.disk = replay(s.genesis, s.nodes[0].disk.log)
	second.start()
}

// split cuts off 30% for two weeks, and then an attacker with 24% splits the rest in two. Nothing may conflict, so
// the absent must still count. In the control the attacker has over a third, and both halves finalize.
func (s *saga) split() {
	s.nodes[3].side, s.nodes[4].side = 1, 1
	s.pass(14, s.wantLive)
	s.nodes[2].side = 2
	s.wakeTwin(2)
	s.pass(1, func() {})
}

// upgradeAll restarts the hosts on the newest program, one by one.
func (s *saga) upgradeAll() { s.upgradeAllTo(ledger.NewestVersion) }

func (s *saga) upgradeAllTo(version ledger.Version) {
	for _, n := range s.nodes {
		n.upgrade(version)
		s.passSlots(epochSlots, s.wantLive)
	}
}

// censor has 30% neither relay nor include an honest sign of life, which is how a host says that it is ready. The rules
// must change all the same. In the control, every other host censors one with 11% too.
func (s *saga) censor() {
	smallest := s.nodes[len(s.nodes)-1]
	s.censors = func(n, author *node) bool {
		return n.attacking() && !author.attacking() || s.Control && author == smallest
	}
	s.upgradeAll()
	s.pass(2, s.wantLive)
	s.wantVersion(ledger.NewestVersion)
	s.wantAllFinalizing()
	if s.counts["signs of life censored"] == 0 {
		s.audit.fail("upgraded", "no sign of life was censored, so the run shows nothing")
	}
}

// storm changes the rules while 6% is gone and every kind of fault strikes. Once those end and the 6% are back,
// everyone honest must be finalizing. In the control, the signs of life of one host are all lost.
func (s *saga) storm() {
	for _, key := range s.honestKeys()[:6] {
		s.vanished[key] = true
	}
	s.censors = func(_, author *node) bool { return s.Control && author == s.witness }
	s.upgradeAll()
	s.world.storm()
	const daysMax = 12
	for days := 0; days < daysMax && s.final().State.Current().Version == formerVersion && s.audit.broken == nil; days++ {
		s.pass(1, func() {})
	}
	s.wantVersion(ledger.NewestVersion)
	clear(s.vanished)
	s.pass(1, func() {})

	s.stormOver = true
	s.relent()
	s.putClocksRight()
	for _, n := range s.nodes {
		n.doomed, n.engine.lagMs, n.engine.failing = nil, 0, false
		n.start()
	}
	s.pass(3, func() {})
	s.wantAllFinalizing()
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
		s.wantVersion(formerVersion)
		n.upgrade(ledger.NewestVersion)
	}
	var warnedSlots uint64
	liar := s.nodes[3]
	s.pass(2, func() {
		s.wantLive()
		if old.disk.checkpoint.State.RuleChange().DueSlot != 0 {
			warnedSlots++
		}
		if s.Control && liar.knownVersion > formerVersion && s.final().State.ChildVersion(true) > formerVersion {
			liar.upgrade(formerVersion)
		}
	})
	s.wantVersion(ledger.NewestVersion)
	// It learns of the notice and of the change when each is final, and the two lags may differ.
	if stopped := old.disk.checkpoint; warnedSlots < daySlots-epochSlots || old.choice.Halt == "" ||
		stopped.State.Current().Version != formerVersion || !stopped.Header.Boundary.Reached() {
		s.audit.fail("upgraded", "the old node had %d slots' notice, and stands at %s: %q", warnedSlots,
			stopped.Header.Ref(), old.choice.Halt)
	}
	old.upgrade(ledger.NewestVersion)
	s.pass(1, s.wantLive)
	s.wantAllFinalizing()
}

// upgrade restarts a node on a program that knows some version of the rules.
func (n *node) upgrade(version ledger.Version) {
	n.crash()
	n.knownVersion = version
	n.start()
}
