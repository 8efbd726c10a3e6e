package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/strangers"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// ProposersMax is how many rounds ahead a node will say who proposes.
const ProposersMax = 32

const payersMax = 1_000_000

// rules gathers everything that is wrong with one section, so that a file is mended in one go.
type rules struct {
	section string
	broken  []error
}

func (r *rules) require(held bool, format string, args ...any) {
	if !held {
		r.broken = append(r.broken, fmt.Errorf("%s%s", r.section, fmt.Sprintf(format, args...)))
	}
}

func (r *rules) share(key string, value float64) {
	r.require(value >= 0 && value <= 1, "%s must be from 0 to 1, not %v", key, value)
}

func (r *rules) exponent(key string, value float64) {
	r.require(value >= 0 && value <= 10, "%s must be from 0 to 10, not %v", key, value)
}

func (r *rules) span(key string, span []Duration) {
	r.require(span == nil || len(span) == 2 && span[0].Duration >= 0 && span[0].Duration <= span[1].Duration,
		"%s must be two durations, the least and the greatest", key)
}

// order refuses an end that cannot follow its beginning. Between the terminal block
// and the other anchors no order is known in advance.
func (r *rules) order(from, until Time, handoffAfter time.Duration, what string) {
	comparable := (from.Anchor == Terminal) == (until.Anchor == Terminal)
	r.require(!comparable || from.Expected(handoffAfter) < until.Expected(handoffAfter), "%s", what)
}

func (s *Scenario) check() error {
	var r rules
	r.require(s.Name != "", "name is missing")
	r.require(s.RunUntil.Anchor != Unset, "run_until is missing")
	r.section = "network: "
	s.Network.check(&r)
	for i := range s.Loads {
		r.section = fmt.Sprintf("load %d: ", i+1)
		s.checkLoad(&r, &s.Loads[i])
	}
	for i := range s.Faults {
		r.section = fmt.Sprintf("fault %d (%s): ", i+1, s.Faults[i].Action)
		s.checkFault(&r, &s.Faults[i])
	}
	r.section = "expect: "
	e := s.Expect
	r.share("work_rate_share", e.WorkRateShare)
	r.require(min(e.Recovery.Duration, e.IdleSyncing.Duration) >= 0, "recovery and idle_syncing cannot be negative")
	r.require(min(e.WaitP99.Duration, e.WaitMax.Duration, e.CalmWait.Duration, e.HandoffGap.Duration, e.LongestSilence.Duration, e.CatchUpTime.Duration) >= 0 &&
		min(e.TerminalCandidates, e.ShadowBlocks, e.CatchUpBlocks, e.RSSMB, e.BusyAnswers, e.Eras, e.Snapshots) >= 0,
		"nothing can be negative")
	return errors.Join(r.broken...)
}

func (n *Network) check(r *rules) {
	r.share("legacy_share", n.LegacyShare)
	r.share("legacy_work_share", n.LegacyWorkShare)
	r.exponent("stake_skew", n.StakeSkew)
	r.span("gossip_delay", n.GossipDelay)
	r.span("link_delay", n.LinkDelay)
	upgraded := n.Nodes - n.LegacyNodes()
	r.require(n.Nodes >= 2, "nodes must be at least 2: an engine without peers says syncing")
	r.require(n.ValidatorNodes >= 1 && n.ValidatorNodes <= upgraded, "validator_nodes must be from 1 to %d, the upgraded nodes", upgraded)
	r.require(n.Validators >= n.ValidatorNodes, "validators must be at least validator_nodes")
	r.require(n.Miners >= 0 && n.Miners <= upgraded, "miners must be from 0 to %d, the upgraded nodes", upgraded)
	r.require(n.Miners > 0 || n.LegacyNodes() > 0 && n.LegacyWorkShare > 0, "nobody mines: set miners")
	r.require((n.Accounts > 0) != (n.State.Bytes > 0), "give either accounts or state")
	r.require(n.Merchants >= 1, "merchants must be at least 1")
	r.require(n.Accounts == 0 || n.Merchants <= n.Accounts, "merchants are among the accounts, so cannot be more")
	r.require(n.Payers <= payersMax, "payers must be from 1 to %d, since the network file lists each", payersMax)
	r.require(n.Payers == 0 || n.Accounts == 0 || n.Payers+n.Merchants <= n.Accounts, "payers and merchants are among the accounts, so cannot be more")
	r.require(n.ColdEvery.Duration == 0 || n.ColdEvery.Duration > 0 && n.ColdFiles.Bytes > 0, "cold_every must be positive, and needs cold_files")
	r.require(n.CoresPerNode >= 0 && n.CoresPerNode <= 1024, "cores_per_node must be from 1 to 1024")
	r.require(n.GossipDelay == nil || n.LinkDelay == nil, "give gossip_delay or link_delay, not both")
	r.require(n.WorkBlockTime.Duration >= 10*time.Millisecond, "work_block_time must be at least 10ms")
	r.require(n.HandoffAfter.Duration > 0, "handoff_after is missing")
	r.require(n.Slot.Duration >= 100*time.Millisecond, "slot must be at least 100ms")
	r.require(!n.History.given || n.History.Duration > 0, "history must be above 0; leave it out for the nodes' default")
}

func (s *Scenario) checkLoad(r *rules, l *Load) {
	r.require(l.Rate > 0 && l.Rate <= 1e6, "rate must be above 0 and at most a million")
	r.exponent("payer_skew", l.PayerSkew)
	r.exponent("payee_skew", l.PayeeSkew)
	r.share("retry_share", l.RetryShare)
	r.share("impatient_share", *l.ImpatientShare)
	r.share("conflict_share", l.ConflictShare)
	r.share("invalid_share", l.InvalidShare)
	r.share("bundle_share", l.BundleShare)
	r.share("grant_share", l.GrantShare)
	r.share("via_legacy_share", l.ViaLegacyShare)
	r.require(l.ConflictShare+l.InvalidShare <= 1, "conflict_share and invalid_share together pass 1")
	r.require(l.ViaLegacyShare == 0 || s.Network.LegacyNodes() > 0, "via_legacy_share needs a legacy node")
	r.require(l.Lifetime.Duration > 0 && l.Lifetime.Duration <= time.Hour, "lifetime must be above 0 and at most 1h")
	r.require(*l.ReadsPerTransfer >= 0 && *l.ReadsPerTransfer <= 1000, "reads_per_transfer must be from 0 to 1000")
	r.require(l.Batch >= 0 && l.Batch <= rest.BatchTransfersMax, "batch must be from 1 to %d", rest.BatchTransfersMax)
	upgraded := s.Network.Nodes - s.Network.LegacyNodes()
	r.require(l.NodesPerMerchant >= 0 && l.NodesPerMerchant <= upgraded,
		"nodes_per_merchant must be from 1 to %d, the upgraded nodes", upgraded)
	r.require(l.Fee >= 0 && l.Fee <= 1e6, "fee must be from 1 to a million")
	r.require(!l.WaitP99.given || l.WaitP99.Duration >= time.Millisecond, "wait_p99 must be at least 1ms")
	r.order(l.From, l.Until, s.Network.HandoffAfter.Duration, "until must be after from")
	r.order(l.From, s.RunUntil, s.Network.HandoffAfter.Duration, "from must be before run_until")
}

func (s *Scenario) checkFault(r *rules, f *Fault) {
	parts, known := partsOf(f.Action)
	r.require(known, "unknown action; `go doc ./internal/lab/scenario` lists the actions")
	r.require(!known || slices.Contains(parts, f.Part), "part must be one of %v, not %q", parts, f.Part)
	r.require(f.At.Anchor != Unset, "at is missing")
	r.require(f.For.Duration >= 0, "for cannot be negative")
	r.require(!f.For.given || f.Until.Anchor == Unset, "give for or until, not both")
	r.require(f.Action != Restart || !f.For.given && f.Until.Anchor == Unset, "a restart ends by itself: leave out for and until")
	r.order(f.At, s.RunUntil, s.Network.HandoffAfter.Duration, "at must be before run_until")
	if f.Until.Anchor != Unset {
		r.order(f.At, f.Until, s.Network.HandoffAfter.Duration, "until must be after at")
	}

	setting := func(key string, owner Action, given, valid bool, wanted string) {
		r.require(f.Action == owner || !given, "%s belongs to %s", key, owner)
		r.require(f.Action != owner || valid, "%s must be %s", key, wanted)
	}
	setting("age", Restore, f.Age.Duration != 0, f.Age.Duration > 0, "a duration above 0")
	setting("one_way", Partition, f.OneWay, true, "")
	shared := Loss
	if f.Action == Jitter {
		shared = Jitter
	}
	setting("reorder", Jitter, f.Reorder, true, "")
	setting("share", shared, f.Share != 0, f.Share > 0 && f.Share <= 1, "above 0 and at most 1")
	setting("burst", Loss, f.Burst.Duration != 0, f.Burst.Duration >= 0, "a duration above 0")
	shifted := ClockSkew
	if f.Action.Postpones() {
		shifted = f.Action
		s.checkPostponement(r, f)
	}
	setting("by", shifted, f.By.Duration != 0, f.By.Duration != 0, "a duration other than 0")
	setting("factor", SlowEngine, f.Factor != 0, f.Factor > 1 && f.Factor <= 1e4, "above 1 and at most 10000")
	counted := RivalTerminals
	if f.Action == Strangers {
		counted = Strangers
	}
	setting("count", counted, f.Count != 0, f.Count >= 1 && f.Count <= 256, "from 1 to 256")
	setting("tactic", Strangers, f.Tactic != "", f.Tactic == "" || slices.Contains(strangers.Tactics(), f.Tactic),
		fmt.Sprint("one of ", strangers.Tactics()))
	paced := Dust
	if f.Action == Churn {
		paced = Churn
	}
	setting("rate", paced, f.Rate != 0, f.Rate > 0 && f.Rate <= 1e5, "above 0 and at most 100000")
	f.Target.check(r)
	if same := f.Target.Fault; same != 0 {
		earlier := s.Faults[:slices.IndexFunc(s.Faults, func(other Fault) bool { return other == *f })]
		r.require(same > 0 && same <= len(earlier) && !earlier[same-1].Target.Live(),
			"a target's fault must be the number of an earlier one, from 1, that does not go by duties")
	}
	r.require(f.Target.Legacy == 0 || s.Network.LegacyNodes() > 0, "the network has no legacy node to target")
	r.require(f.Target.Miners == 0 || s.Network.Miners > 0, "the network has no upgraded miner to target")
	r.require(f.Action != Upgrade || f.Target.Legacy > 0 || f.Target.Nodes > 0, "only legacy nodes can upgrade: target legacy")
}

// checkPostponement makes sure that most nodes have the new plan well before the old one would end mining.
func (s *Scenario) checkPostponement(r *rules, f *Fault) {
	earlier := s.Network.HandoffAfter.Duration - f.By.Duration
	r.require(f.By.Duration > 0 && earlier > 0, "by must be above 0 and below handoff_after")
	latest := earlier / 4
	if f.Action == Sleep {
		notice := s.Network.PlanNotice.Duration
		r.require(notice > 0 && notice < earlier && !f.Target.Live(), "it needs a plan_notice that the first plan gives, and a target that does not go by duties")
		latest = earlier * 3 / 4
	}
	r.require(f.At.Anchor == Start && f.At.Offset <= latest, "at must be from start to start+%v", latest)
	first := slices.IndexFunc(s.Faults, func(other Fault) bool { return other.Action.Postpones() })
	r.require(f == &s.Faults[first], "there can be only one")
}

// partsOf lists the values of `part` that mean something for an action.
func partsOf(a Action) (parts []Part, known bool) {
	switch a {
	case Kill, Pause, PowerLoss, Wipe, Restore, Corrupt, Partition, Loss, Jitter, ClockSkew, DiskFull, Flood:
		return []Part{Both, Engine, Consensus}, true
	case SlowEngine, StopMining, RivalTerminals, Upgrade, WithholdTerminal:
		return []Part{Both, Engine}, true
	case Restart, Strangers, Dust, Churn, Postpone, Sleep:
		return []Part{Both}, true
	case Equivocate, InvalidPayload:
		return []Part{Both, Consensus}, true
	}
	return nil, false
}

func (t Target) check(r *rules) {
	given := 0
	for _, value := range []float64{t.Stake, t.Nodes, t.Miners, t.Legacy, t.Aggregators} {
		r.share("a target's share", value)
		if value != 0 {
			given++
		}
	}
	for _, count := range []int{t.Proposers, t.Fault} {
		if count != 0 {
			given++
		}
	}
	r.require(t.Proposers >= 0 && t.Proposers <= ProposersMax, "proposers must be from 1 to %d", ProposersMax)
	r.require(given == 1, "target needs exactly one of stake, nodes, miners, legacy, proposers, aggregators and fault, above 0")
}
