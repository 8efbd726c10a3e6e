package operator

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// history mines under the real difficulty rule, at a steady hash rate.
type history struct {
	random *rand.Rand
	head   ledger.Header
}

const (
	hashesPerMs = 50
	blockTimeMs = 2000
	tickMs      = 20
)

func (h *history) mine() {
	for timeMs := h.head.TimeMs + tickMs; ; timeMs += tickMs {
		difficulty := work.Difficulty(&h.head, timeMs, blockTimeMs)
		if h.random.Float64()*float64(difficulty) < hashesPerMs*tickMs {
			h.head = ledger.Header{TimeMs: timeMs, Difficulty: difficulty, TotalWork: h.head.TotalWork + difficulty}
			return
		}
	}
}

func TestTheHandoffFallsInsideThePlanAboutNineTimesInTen(t *testing.T) {
	const histories = 200
	for _, c := range []struct {
		sampleBlocks int
		ahead        time.Duration
	}{{30, time.Minute}, {256, time.Minute}, {256, 20 * time.Minute}} {
		inside := 0
		for seed := range uint64(histories) {
			h := history{random: rand.New(rand.NewPCG(seed, 0)), head: ledger.Header{Difficulty: hashesPerMs * blockTimeMs}}
			for range c.sampleBlocks {
				h.mine()
			}
			seen := rest.WorkProgress{TotalWork: h.head.TotalWork, Difficulty: h.head.Difficulty, SampleBlocks: c.sampleBlocks, PerSecond: 1000 * float64(h.head.TotalWork) / float64(h.head.TimeMs)}
			plan, err := forecast(seen, h.head.TimeMs, h.head.TimeMs+uint64(c.ahead.Milliseconds()))
			if err != nil {
				t.Fatal(err)
			}
			for h.head.TotalWork < plan.Threshold {
				h.mine()
			}
			if plan.EarliestMs <= h.head.TimeMs && h.head.TimeMs <= plan.LatestMs {
				inside++
			}
		}
		t.Logf("%d blocks seen, %s ahead: %d of %d inside", c.sampleBlocks, c.ahead, inside, histories)
		if inside < 168 || inside > 192 { // Nearly three standard deviations each way.
			t.Errorf("%d of %d is not about nine in ten", inside, histories)
		}
	}
}

func healthy() rest.Handoff {
	return rest.Handoff{
		Rules: rest.RulesUpgraded, Phase: rest.PhaseWork, FeeAccount: &ledger.Address{1}, Disk: &rest.Disk{FreeBytes: 1 << 40},
		Work:      rest.WorkProgress{PerSecond: 100, Difficulty: 200, SampleBlocks: 100},
		Peers:     rest.PeerCensus{Total: 8, Agreeing: 7, OldRules: 1},
		Consensus: &rest.Consensus{Up: true, Slot: 50, FinalizedSlot: 48, TotalStake: 100, OnlineStake: 95, SignalledStake: 90, Keys: 1, ActiveKeys: 1, Peers: 8},
	}
}

func TestPlanRefusesWithoutASafeBeaconChain(t *testing.T) {
	if _, err := Plan(healthy(), time.UnixMilli(60_000)); err != nil {
		t.Fatal(err)
	}
	for want, spoil := range map[string]func(*rest.Handoff){
		"not running":    func(h *rest.Handoff) { h.Consensus = nil },
		"not finalizing": func(h *rest.Handoff) { h.Consensus.FinalizedSlot = 20 },
		"safe margin":    func(h *rest.Handoff) { h.Consensus.OnlineStake = 70 },
		"settled":        func(h *rest.Handoff) { h.Phase = rest.PhaseStaked },
		"has passed":     func(h *rest.Handoff) { h.TimeMs = 60_000 },
	} {
		node := healthy()
		spoil(&node)
		if _, err := Plan(node, time.UnixMilli(60_000)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestEachFaultFailsItsOwnCheckWithARemedy(t *testing.T) {
	if r := Assess(healthy()); !r.Ready {
		t.Fatalf("%+v", r)
	}
	for name, spoil := range map[string]func(*rest.Handoff){
		"rules":            func(h *rest.Handoff) { h.Rules = rest.RulesLegacy },
		"engine synced":    func(h *rest.Handoff) { h.Sync.Syncing = true },
		"engine peers":     func(h *rest.Handoff) { h.Peers.OldRules = 8 },
		"peers agree":      func(h *rest.Handoff) { h.Peers.Agreeing, h.Peers.Differing = 1, make([]rest.DifferingPeer, 6) },
		"disk":             func(h *rest.Handoff) { h.Disk.FreeBytes = 1 << 20 },
		"consensus":        func(h *rest.Handoff) { h.Consensus.Up = false },
		"layers agree":     func(h *rest.Handoff) { h.Consensus.Mismatch = "threshold mismatch" },
		"fee account":      func(h *rest.Handoff) { h.FeeAccount = nil },
		"beacon chain":     func(h *rest.Handoff) { h.Consensus.TotalStake = 0 },
		"consensus synced": func(h *rest.Handoff) { h.Consensus.Syncing = "behind" },
		"consensus peers":  func(h *rest.Handoff) { h.Consensus.Peers = 0 },
		"clock":            func(h *rest.Handoff) { h.Consensus.ClockOffsetMs = -1500 },
		"keys":             func(h *rest.Handoff) { h.Consensus.ActiveKeys = 0 },
		"finality":         func(h *rest.Handoff) { h.Consensus.Slot = 100 },
		"stake agrees":     func(h *rest.Handoff) { h.Consensus.SignalledStake = 5 },
	} {
		node := healthy()
		spoil(&node)
		r := Assess(node)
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
