package operator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	hashesPerMs = 50
	blockTimeMs = 2000
	tickMs      = 1000
	// nodeSampleBlocks is how far back a node's own report looks.
	nodeSampleBlocks = 256
)

// history mines under the real difficulty rule.
type history struct {
	random *rand.Rand
	blocks []ledger.Header
}

func newHistory(seed uint64) *history {
	return &history{random: rand.New(rand.NewPCG(seed, 0)), blocks: []ledger.Header{{Difficulty: hashesPerMs * blockTimeMs}}}
}

func (h *history) head() *ledger.Header { return &h.blocks[len(h.blocks)-1] }

// mine adds blocks at a multiple of the usual hash rate. Miners take a new template every tick.
func (h *history) mine(count int, rate float64) {
	for range count {
		parent := h.head()
		for luck, templateMs := h.random.ExpFloat64(), parent.TimeMs+1; ; templateMs += tickMs {
			difficulty := work.Difficulty(parent, templateMs, blockTimeMs)
			perMs := rate * hashesPerMs / float64(difficulty)
			if luck < perMs*tickMs {
				h.blocks = append(h.blocks, ledger.Header{
					Height: parent.Height + 1, TimeMs: templateMs + uint64(luck/perMs), Difficulty: difficulty, TotalWork: parent.TotalWork + difficulty,
				})
				break
			}
			luck -= perMs * tickMs
		}
	}
}

func (h *history) Block(_ context.Context, name any) (rest.Block, error) {
	for _, header := range h.blocks {
		if height, byHeight := name.(uint64); byHeight && height == header.Height || !byHeight && name == header.Hash() {
			return rest.Block{Kind: rest.KindWork, Height: header.Height, TimeMs: header.TimeMs, TotalWork: header.TotalWork}, nil
		}
	}
	return rest.Block{}, errors.New("no such block")
}

// report is what a node with this history says of itself.
func (h *history) report() rest.Handoff {
	node, head := healthy(), h.head()
	sample := min(nodeSampleBlocks, len(h.blocks)-2)
	first := h.blocks[len(h.blocks)-1-sample]
	node.TimeMs, node.Sync.Height = head.TimeMs, head.Height
	node.Work = rest.WorkProgress{
		TotalWork: head.TotalWork, Difficulty: head.Difficulty, LastBlockMs: head.TimeMs, SampleBlocks: sample, SampleMs: head.TimeMs - first.TimeMs,
		PerSecond: 1000 * float64(head.TotalWork-first.TotalWork) / float64(head.TimeMs-first.TimeMs),
	}
	return node
}

func (h *history) plan(t *testing.T, ahead time.Duration) Forecast {
	plan, err := Plan(t.Context(), h.report(), h, time.UnixMilli(int64(h.head().TimeMs)).Add(ahead))
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestTheHandoffFallsInsideThePlanAboutNineTimesInTen(t *testing.T) {
	const histories = 200
	for _, c := range []struct {
		mined int
		ahead time.Duration
	}{{30, time.Minute}, {300, time.Minute}, {300, 20 * time.Minute}, {1200, 20 * time.Minute}} {
		var inside int
		var widthMs uint64
		for seed := range uint64(histories) {
			h := newHistory(seed)
			h.mine(c.mined, 1)
			plan := h.plan(t, c.ahead)
			for h.head().TotalWork < plan.Threshold {
				h.mine(1, 1)
			}
			if widthMs += plan.LatestMs - plan.EarliestMs; plan.EarliestMs <= h.head().TimeMs && h.head().TimeMs <= plan.LatestMs {
				inside++
			}
		}
		t.Logf("%d blocks mined, %s ahead: %d of %d inside an interval of %d s", c.mined, c.ahead, inside, histories, widthMs/histories/1000)
		if inside < 168 || inside > 192 { // Nearly three standard deviations each way.
			t.Errorf("%d of %d is not about nine in ten", inside, histories)
		}
	}
}

func TestAPlanFarAheadUsesAllOfHistoryButNoneFromBeforeTheRateChanged(t *testing.T) {
	const threeWeeks = 21 * 24 * time.Hour
	h := newHistory(1)
	h.mine(20_000, 1)
	plan := h.plan(t, threeWeeks)
	t.Logf("steady: %d blocks, %.0f a second, an interval of %.1f h", plan.SampleBlocks, plan.WorkPerSecond, float64(plan.LatestMs-plan.EarliestMs)/3.6e6)
	if plan.SampleBlocks != 19_999 || math.Abs(plan.WorkPerSecond/(1000*hashesPerMs)-1) > 0.02 {
		t.Errorf("%+v", plan)
	}

	h.mine(1500, 2)
	plan = h.plan(t, threeWeeks)
	t.Logf("doubled 1,500 blocks ago: %d blocks, %.0f a second", plan.SampleBlocks, plan.WorkPerSecond)
	if plan.SampleBlocks != 1024 || math.Abs(plan.WorkPerSecond/(2000*hashesPerMs)-1) > 0.1 {
		t.Errorf("%+v", plan)
	}
}

// afterTheMiners is a node that says syncing of every block, and shows the newest in its tree.
type afterTheMiners struct{ *history }

func (afterTheMiners) Block(context.Context, any) (rest.Block, error) {
	return rest.Block{}, rest.NewProblem(rest.CodeSyncing, "too few blocks have been mined lately")
}

func (n afterTheMiners) Tree(context.Context) (rest.Tree, error) {
	return rest.Tree{Blocks: []rest.TreeBlock{{Hash: n.head().Hash(), Height: n.head().Height, Kind: n.head().Kind.String()}}}, nil
}

func TestABlockCanBePinnedAfterTheMinersHaveQuit(t *testing.T) {
	h := newHistory(1)
	h.mine(20, 1)
	node := h.report()
	node.Sync.Syncing, node.Sync.Cause = true, "mining"
	if _, err := (Override{Rule: handoff.Rule{Pinned: h.head().Hash()}}).Resolve(t.Context(), node, afterTheMiners{h}, &network.Beacon{}); err != nil {
		t.Error(err)
	}
}

func TestAnOverrideIsRefusedWhereItWouldDoHarm(t *testing.T) {
	h := newHistory(1)
	h.mine(20, 1)
	total, beacon := h.head().TotalWork, &network.Beacon{DepositBlock: ledger.Ref{Height: 10}}
	at := func(threshold ledger.Work) Override { return Override{Rule: handoff.Rule{Threshold: threshold}} }
	pin := func(hash wire.Hash) Override { return Override{Rule: handoff.Rule{Pinned: hash}} }
	asIs := func(*rest.Handoff) {}
	weak := func(h *rest.Handoff) { h.Consensus.OnlineStake = 50 }
	left := func(h *rest.Handoff) { h.Consensus.Slot, h.Sync.Syncing = h.Consensus.Slot+100, true }
	ended := func(h *rest.Handoff) { h.Phase, h.Terminal = rest.PhaseHandoff, &rest.Terminal{} }
	for i, c := range []struct {
		override Override
		state    func(*rest.Handoff)
		refusal  string
	}{
		{Override{Now: true}, asIs, ""},
		{pin(h.blocks[10].Hash()), asIs, ""},
		{at(0), weak, ""},
		{at(3 * total), weak, ""},
		{Override{Force: true}, ended, ""},
		{Override{Deserted: true}, left, ""},
		{Override{Deserted: true}, asIs, "hears a quorum"},
		{Override{Deserted: true}, func(h *rest.Handoff) { left(h); h.Consensus.Up = false }, "is down"},
		{Override{Deserted: true}, func(h *rest.Handoff) { left(h); h.Warning = "switched to stake" }, "switched to stake"},
		{Override{Deserted: true, Force: true}, func(h *rest.Handoff) { left(h); h.Warning = "switched to stake" }, ""},
		{Override{Deserted: true}, func(h *rest.Handoff) { left(h); ended(h) }, "at any moment"},
		{Override{Deserted: true, Force: true}, func(h *rest.Handoff) { left(h); ended(h) }, ""},
		{Override{Deserted: true, Force: true}, func(h *rest.Handoff) { left(h); h.Phase = rest.PhaseStaked }, "settled"},
		{at(total + 1), weak, "safe margin"},
		{Override{Now: true}, weak, "safe margin"},
		{Override{Now: true}, func(h *rest.Handoff) { h.Sync.Syncing = true }, "syncing"},
		{Override{Now: true}, func(h *rest.Handoff) { h.Sync.Syncing, h.Sync.Cause = true, "peers" }, "syncing"},
		{Override{Now: true}, func(h *rest.Handoff) { h.Sync.Syncing, h.Sync.Cause = true, "mining" }, ""},
		{at(total - 1), asIs, "undo mined blocks"},
		{pin(wire.Hash{1}), asIs, "cannot vouch"},
		{pin(h.blocks[9].Hash()), asIs, "deposit block"},
		{at(0), ended, "at any moment"},
		{Override{Now: true, Force: true}, ended, "ended already"},
		{Override{Force: true}, func(h *rest.Handoff) { h.Phase = rest.PhaseStaked }, "settled"},
	} {
		node := h.report()
		node.Threshold = new(2 * total)
		c.state(&node)
		rule, err := c.override.Resolve(t.Context(), node, h, beacon)
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("case %d: want %q, got %v", i, c.refusal, err)
		}
		if err == nil && c.override.Now && !rule.Terminal(h.head()) {
			t.Errorf("case %d: the head is not terminal under %s", i, rule)
		}
	}
}

func healthy() rest.Handoff {
	return rest.Handoff{
		Rules: rest.RulesUpgraded, Phase: rest.PhaseWork, Disk: &rest.Disk{FreeBytes: 1 << 40},
		Work: rest.WorkProgress{PerSecond: 100, Difficulty: 200, SampleBlocks: 100, SampleMs: 200_000},
		Peers: rest.PeerCensus{ // Callers that claim other settings outnumber the rest, and count for nothing.
			Total: 20, Agreeing: 7, OldRules: 1, Differing: make([]rest.DifferingPeer, 12), ChosenAgreeing: 7, ChosenDiffering: 1,
		},
		Consensus: &rest.Consensus{
			Up: true, Slot: 50, FinalizedSlot: 48, TotalStake: 100, OnlineStake: 95, SignalledStake: 90, Keys: 1, ActiveKeys: 1, Peers: 8,
			TimeServers: &rest.TimeServers{Named: 3, Answered: 2},
		},
	}
}

func TestPlanRefusesWithoutASafeBeaconChain(t *testing.T) {
	if _, err := Plan(t.Context(), healthy(), nil, time.UnixMilli(60_000)); err != nil {
		t.Fatal(err)
	}
	for want, spoil := range map[string]func(*rest.Handoff){
		"not running":    func(h *rest.Handoff) { h.Consensus = nil },
		"not finalizing": func(h *rest.Handoff) { h.Consensus.FinalizedSlot = 20 },
		"safe margin":    func(h *rest.Handoff) { h.Consensus.OnlineStake = 70 },
		"settled":        func(h *rest.Handoff) { h.Phase = rest.PhaseStaked },
		"has been mined": func(h *rest.Handoff) { h.Work.Stalled = true },
		"has passed":     func(h *rest.Handoff) { h.TimeMs = 60_000 },
	} {
		node := healthy()
		spoil(&node)
		if _, err := Plan(t.Context(), node, nil, time.UnixMilli(60_000)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestEachFaultFailsItsOwnCheckWithARemedy(t *testing.T) {
	if r := Assess(healthy(), nil); !r.Ready {
		t.Fatalf("%+v", r)
	}
	for name, spoil := range map[string]func(*rest.Handoff){
		"rules":            func(h *rest.Handoff) { h.Rules = rest.RulesLegacy },
		"engine synced":    func(h *rest.Handoff) { h.Sync.Syncing = true },
		"engine peers":     func(h *rest.Handoff) { h.Peers.OldRules = h.Peers.Total },
		"peers agree":      func(h *rest.Handoff) { h.Peers.ChosenAgreeing, h.Peers.ChosenDiffering = 1, 6 },
		"network file":     func(h *rest.Handoff) { h.NetworkFile.Installed += "0" },
		"newest file":      func(h *rest.Handoff) { h.NetworkFile.Advice = "install it" },
		"mining":           func(h *rest.Handoff) { h.Work.Stalled = true },
		"disk":             func(h *rest.Handoff) { h.Disk.FreeBytes = 1 << 20 },
		"consensus":        func(h *rest.Handoff) { h.Consensus.Up = false },
		"layers agree":     func(h *rest.Handoff) { h.Consensus.Mismatch = "threshold mismatch" },
		"beacon chain":     func(h *rest.Handoff) { h.Consensus.TotalStake = 0 },
		"consensus synced": func(h *rest.Handoff) { h.Consensus.Syncing = "behind" },
		"consensus peers":  func(h *rest.Handoff) { h.Consensus.Peers = 0 },
		"time servers":     func(h *rest.Handoff) { h.Consensus.TimeServers = &rest.TimeServers{} },
		"clock":            func(h *rest.Handoff) { h.Consensus.ClockOffsetMs = -1500 },
		"keys":             func(h *rest.Handoff) { h.Consensus.ActiveKeys = 0 },
		"finality":         func(h *rest.Handoff) { h.Consensus.Slot = 100 },
		"stake online":     func(h *rest.Handoff) { h.Consensus.OnlineStake = 70 },
		"stake agrees":     func(h *rest.Handoff) { h.Consensus.SignalledStake = 5 },
	} {
		node, file := healthy(), &network.File{Handoff: &network.Handoff{}}
		node.NetworkFile.Installed = file.Revision().Name()
		spoil(&node)
		r := Assess(node, file)
		for _, check := range r.Checks {
			if check.OK == (check.Name == name) || check.OK != (check.Remedy == "") {
				t.Errorf("with %s spoilt: %+v", name, check)
			}
		}
		if r.Ready {
			t.Errorf("ready with %s spoilt", name)
		}
	}
}

func TestABeaconChainThatHasYetToStartIsNotTakenForMissingStake(t *testing.T) {
	node := healthy()
	file := &network.File{Handoff: &network.Handoff{Beacon: &network.Beacon{TimeMs: node.TimeMs + 1}}}
	node.NetworkFile.Installed = file.Revision().Name()
	node.Consensus.Syncing, node.Consensus.FinalizedSlot, node.Consensus.SignalledStake = "no recent word", 0, 0
	r := Assess(node, file)
	for _, check := range r.Checks {
		if check.OK == (check.Name == "beacon started") {
			t.Errorf("%+v", check)
		}
	}
	if r.Ready {
		t.Error("it is ready")
	}
}

func TestThreeQuartersOfTheStakeAreTooFewToAgree(t *testing.T) {
	for signalled, want := range map[ledger.Amount]bool{75: false, 80: true} {
		node := healthy()
		node.Consensus.TotalStake, node.Consensus.OnlineStake, node.Consensus.SignalledStake = 100, 100, signalled
		if r := Assess(node, nil); r.Ready != want {
			t.Errorf("with %d%%: %+v", signalled, r)
		}
	}
}

func TestANodeThatMissedTheDayIsNotToldThatTheMinersQuit(t *testing.T) {
	node := healthy()
	node.Work.Stalled, node.Warning = true, "the network has switched"
	_, err := Plan(t.Context(), node, nil, time.UnixMilli(60_000))
	if said := fmt.Sprint(Assess(node, nil).Checks); strings.Contains(said, "quit") || !strings.Contains(said, "switched") {
		t.Errorf("its checks say %s", said)
	}
	if err == nil || !strings.Contains(err.Error(), "switched") {
		t.Errorf("a plan is refused with %v", err)
	}
}

func TestEachFaultOfAKeyFailsTheChecks(t *testing.T) {
	for _, kind := range rest.KeyFaultKinds() {
		node := healthy()
		node.Consensus.KeyFaults = []rest.KeyFault{{Fault: kind, Keys: 1}}
		if Assess(node, nil).Ready {
			t.Errorf("ready with a key that is %s", kind)
		}
	}
}

func TestATimeServerCountsOnlyIfItTellsTheNodesTime(t *testing.T) {
	for differing, ready := range []bool{true, true, false, false} {
		node := healthy()
		node.Consensus.TimeServers = &rest.TimeServers{Named: 3, Answered: 3, Differing: differing}
		if r := Assess(node, nil); r.Ready != ready {
			t.Errorf("with %d of 3 that differ: %+v", differing, r)
		}
	}
}
