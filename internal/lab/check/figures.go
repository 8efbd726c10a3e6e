package check

import (
	"cmp"
	"math"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// windowMs is how long after the first terminal block transfers count toward the headline wait.
const windowMs = 120_000

// Figures are what a run measured.
type Figures struct {
	// Wait is over the valid, funded transfers sent in the 120 s after the first terminal block.
	Wait         Waits `json:"wait_ms"`
	HandoffGapMs int64 `json:"handoff_gap_ms"`
	// LongestSilenceMs is the longest time under load, from the terminal block on, in which no client got a receipt.
	LongestSilenceMs int64 `json:"longest_silence_ms"`
	// CalmWaitMs is the longest wait, from the first finality on, that met no fault's beginning or end.
	CalmWaitMs int64 `json:"calm_wait_ms"`
	// RecoveryMs is the worst of the QuorumReturns, from the undoing of a fault to new finality.
	RecoveryMs    int64 `json:"recovery_ms"`
	QuorumReturns int   `json:"quorum_returns"`
	// WorkRateShare is how much of the miners' hashing went into the winning chain.
	WorkRateShare float64 `json:"work_rate_share"`
	// InFlight is the transfers sent before the terminal block, all of which await the first finality.
	InFlight struct {
		Count         int   `json:"count"`
		LastOutcomeMs int64 `json:"last_outcome_ms"`
	} `json:"in_flight_at_terminal"`
	Transfers struct {
		Sent       int `json:"sent"`
		Finalized  int `json:"finalized"`
		Rejected   int `json:"rejected"`
		Invalid    int `json:"invalid"`
		Unresolved int `json:"unresolved"`
	} `json:"transfers"`
	// IdleSyncingMs is the most time for which a node said syncing with no fault to explain it.
	IdleSyncingMs int64 `json:"idle_syncing_ms"`
	// Eras counts those after the first.
	Eras int `json:"eras"`
	// Snapshots counts the nodes that took one.
	Snapshots int `json:"snapshots"`
	// Steps counts the steps of finalized bundles, by their kind and the bundle's outcome.
	Steps map[string]int `json:"steps,omitempty"`
	// BusyAnswers counts the calls about transfers that were answered `busy`.
	BusyAnswers int           `json:"busy_answers"`
	Loads       []LoadFigures `json:"loads"`
	// Patient merchants obey Retry-After, and Impatient ones do not.
	Patient   Merchants `json:"patient"`
	Impatient Merchants `json:"impatient"`
	// CarriedPerS is the transfers that became final each second, from 4 s after the first receipt to run_until.
	CarriedPerS float64 `json:"carried_per_s"`

	TerminalCandidates int `json:"terminal_candidates"`
	ShadowBlocks       int `json:"shadow_blocks"`
	// CatchUp is the node that was furthest behind, and how long it took from answering to being at the head.
	CatchUp struct {
		Blocks int   `json:"blocks"`
		Ms     int64 `json:"ms"`
		// WorstMs is the longest that any node took to serve the head after a fault.
		WorstMs int64 `json:"worst_ms"`
	} `json:"catch_up"`
	Gossip struct {
		P5  int64 `json:"p5"`
		P50 int64 `json:"p50"`
		P95 int64 `json:"p95"`
	} `json:"gossip_ms"`
	// NodeCost is from start to run_until, mining and the handoff included.
	NodeCost NodeCost `json:"node_cost"`
	Levels   []Level  `json:"levels"`
}

// Waits are milliseconds from scheduled arrival to finalized receipt.
type Waits struct {
	P50 int64 `json:"p50"`
	P99 int64 `json:"p99"`
	Max int64 `json:"max"`
}

// Merchants are the figures of one kind of merchant.
type Merchants struct {
	Transfers int `json:"transfers"`
	// Posts counts how often those were sent in pursuit of an outcome.
	Posts int `json:"posts"`
	// Wait is over their part of [Figures.Wait].
	Wait Waits `json:"wait_ms"`
}

// LoadFigures are one load block's, over all its transfers sent after the terminal block.
type LoadFigures struct {
	// Timed counts the valid, funded ones, which Wait is over.
	Timed   int     `json:"timed"`
	Wait    Waits   `json:"wait_ms"`
	Backlog Backlog `json:"backlog"`
}

// Quantile returns the nearest-rank quantile q of values, which it sorts.
func Quantile[T cmp.Ordered](values []T, q float64) (value T) {
	if len(values) == 0 {
		return value
	}
	slices.Sort(values)
	return values[max(int(math.Ceil(q*float64(len(values))))-1, 0)]
}

func waitsOf(waits []int64) Waits {
	return Waits{P50: Quantile(waits, 0.5), P99: Quantile(waits, 0.99), Max: Quantile(waits, 1)}
}

func (r *run) measure() Figures {
	f := r.counted
	f.Eras, f.IdleSyncingMs = len(r.Eras), r.idleSyncingMs()
	for _, node := range r.Nodes {
		if node.TookSnapshot {
			f.Snapshots++
		}
	}
	r.measureWaits(&f)
	f.CalmWaitMs = r.calmWaitMs()
	r.measureBacklogs(&f)
	for i := range r.Blocks {
		if terminal, shadow := r.crossing(&r.Blocks[i]); terminal {
			f.TerminalCandidates++
		} else if shadow {
			f.ShadowBlocks++
		}
	}
	r.measureRecovery(&f)
	f.WorkRateShare = r.workRateShare()
	r.measureCatchUp(&f)
	f.CatchUp.WorstMs = r.worstCatchUpMs()
	f.Gossip.P5, f.Gossip.P50, f.Gossip.P95 = r.gossipQuantile(0.05), r.gossipQuantile(0.5), r.gossipQuantile(0.95)
	f.NodeCost = r.measureCost(r.Setup.StartMs, r.healedMs)
	f.Levels = r.measureLevels(r.terminalMs + f.HandoffGapMs)
	f.CarriedPerS = r.carriedPerS(r.terminalMs+f.HandoffGapMs+levelSettlesMs, r.healedMs)
	return f
}

// waitOf counts a transfer that was never finalized as the length of the run.
func (r *run) waitOf(t timing) int64 {
	if t.finalized {
		return t.outcomeMs - t.arrivalMs
	}
	return r.endMs - r.Setup.StartMs
}

func (r *run) measureWaits(f *Figures) {
	var patient, impatient []int64
	byLoad := make([][]int64, len(r.Loads))
	runMs := r.endMs - r.Setup.StartMs
	receipts := []int64{r.terminalMs}
	for _, t := range r.timings {
		if t.finalized {
			receipts = append(receipts, t.outcomeMs)
		}
		if !t.ordinary || t.arrivalMs < r.terminalMs {
			continue
		}
		switch byLoad[t.load] = append(byLoad[t.load], r.waitOf(t)); {
		case t.arrivalMs > r.terminalMs+windowMs:
		case t.impatient:
			impatient = append(impatient, r.waitOf(t))
		default:
			patient = append(patient, r.waitOf(t))
		}
	}
	f.Wait, f.Patient.Wait, f.Impatient.Wait = waitsOf(slices.Concat(patient, impatient)), waitsOf(patient), waitsOf(impatient)
	for i, waits := range byLoad {
		f.Loads[i].Timed, f.Loads[i].Wait = len(waits), waitsOf(waits)
	}

	slices.Sort(receipts)
	f.HandoffGapMs, f.LongestSilenceMs = runMs, runMs
	if len(receipts) > 1 {
		f.HandoffGapMs, f.LongestSilenceMs = receipts[1]-receipts[0], 0
	}
	// A silence that never ends lasts as long as the load does.
	var loadEndMs int64
	for _, load := range r.Loads {
		loadEndMs = max(loadEndMs, min(load.UntilMs, r.healedMs))
	}
	receipts = append(receipts, max(loadEndMs, receipts[len(receipts)-1]))
	for i := 1; i < len(receipts) && receipts[i-1] < r.healedMs; i++ {
		f.LongestSilenceMs = max(f.LongestSilenceMs, receipts[i]-receipts[i-1])
	}
}

// unsettledSlots is how long proposers may be waited for in vain, once they have gone or come back. One keeps
// its long window for 3 slots after a vote (rule 5), and a run of such windows that begins then may take 4 more.
const unsettledSlots = 8

func (r *run) calmWaitMs() (worstMs int64) {
	firstFinalMs := r.firstFinalPayloadAfter(r.terminalMs)
	for _, t := range r.timings {
		if !t.ordinary {
			continue
		}
		wait := interval{max(t.arrivalMs, firstFinalMs), t.arrivalMs + r.waitOf(t)}
		met := func(atMs int64) bool {
			return atMs <= wait.untilMs && wait.fromMs <= atMs+unsettledSlots*r.Setup.SlotMs
		}
		if !slices.ContainsFunc(r.Faults, func(f record.Fault) bool { return met(f.FromMs) || met(f.UntilMs) }) {
			worstMs = max(worstMs, wait.untilMs-wait.fromMs)
		}
	}
	return worstMs
}

func (r *run) count(t *record.Transfer) {
	if t.Kind == record.Dust {
		return
	}
	f, merchants := &r.counted, &r.counted.Patient
	if t.Impatient {
		merchants = &f.Impatient
	}
	f.Transfers.Sent++
	merchants.Transfers++
	for _, answer := range t.Answers {
		if answer.Code == "busy" {
			f.BusyAnswers++
		}
		if answer.Call == record.Submit {
			merchants.Posts++
		}
	}
	outcome := t.Outcome()
	switch {
	case t.Kind == record.Invalid:
		f.Transfers.Invalid++
		return
	case outcome == nil:
		f.Transfers.Unresolved++
	case outcome.Status == "finalized":
		f.Transfers.Finalized++
	default:
		f.Transfers.Rejected++
	}
	if t.ArrivalMs < r.terminalMs {
		f.InFlight.Count++
		if outcome != nil {
			f.InFlight.LastOutcomeMs = max(f.InFlight.LastOutcomeMs, outcome.AtMs-r.terminalMs)
		}
	}
}

func (r *run) measureCatchUp(f *Figures) {
	for _, node := range r.Nodes {
		var last record.BlockRef // The head that it served before it fell away.
		var away bool
		var backMs int64
		for _, s := range node.Statuses {
			if s.Down || s.Legacy {
				backMs = 0
			} else if backMs == 0 {
				backMs = s.FromMs
			}
			if s.Head.Hash == "" {
				away = true
				continue
			}
			if away && last.Hash != "" && !s.Legacy {
				if behind := int(s.Head.Height) - int(r.sharedHeight(last)); behind > f.CatchUp.Blocks {
					f.CatchUp.Blocks, f.CatchUp.Ms = behind, s.FromMs-backMs
				}
			}
			last, away, backMs = s.Head, false, 0
		}
	}
}

// gossipQuantile gives the middle of the bucket that holds the quantile.
func (r *run) gossipQuantile(q float64) int64 {
	var buckets []uint64
	var total, seen uint64
	for _, node := range r.Nodes {
		for i, count := range node.BlockDelays {
			if i == len(buckets) {
				buckets = append(buckets, 0)
			}
			buckets[i] += count
			total += count
		}
	}
	for i, count := range buckets {
		if seen += count; count > 0 && float64(seen) >= q*float64(total) {
			return int64(i)*record.DelayBucketMs + record.DelayBucketMs/2
		}
	}
	return 0
}
