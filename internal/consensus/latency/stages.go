package latency

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// blocksMax is how many finalized blocks a report covers.
	blocksMax = 64
	// unfinalizedMax bounds the blocks being timed, since a proposer can sign any number.
	unfinalizedMax = 256
	// slowMs is how long a block may take to come, to be notarized, or then to be finalized, before it is logged.
	slowMs = 2000
)

// Stage is a part of the wait for a block.
type Stage int

// Each stage begins where the one before ends.
const (
	interval     Stage = iota // From the parent's date to the block's.
	Arrival                   // Ends when the node first hears of the block.
	Transfers                 // Ends when it has all of the block.
	Execution                 // Ends with the engine's verdict.
	Notarization              // Ends with that certificate.
	finalization
	total
)

var stageNames = [total + 1]string{"interval", "arrival", "transfers", "execution", "notarization", "finalization", "total"}

// Stages times blocks. Its methods are safe for concurrent use.
type Stages struct {
	slots   beacon.Clock
	startMs uint64
	seconds *prometheus.HistogramVec
	logger  *slog.Logger

	mu          sync.Mutex // Guards the fields below.
	unfinalized *simplelru.LRU[wire.Hash, *passage]
	parentMs    uint64  // The date of the last finalized block, or zero if that was not timed.
	finalized   []waits // Oldest first.
	// busyMs is since when the engine has owed some verdict, or zero. lastAsked is the last that it owes.
	busyMs    uint64
	lastAsked wire.Hash
}

// passage is a block that is not final yet.
type passage struct {
	endedMs [total]uint64 // Zero until the stage has ended.
	busyMs  uint64        // From when the block waited for the engine, though perhaps behind other blocks.
	round   beacon.Round
	rank    beacon.Rank
}

type waits struct {
	ms     [total + 1]uint64
	backup bool
}

// NewStages times the blocks that are dated after startMs. It registers its histograms, unless registerer is nil.
func NewStages(slots beacon.Clock, startMs uint64, registerer prometheus.Registerer, logger *slog.Logger) *Stages {
	s := &Stages{slots: slots, startMs: startMs, logger: logger}
	s.unfinalized, _ = simplelru.NewLRU[wire.Hash, *passage](unfinalizedMax, nil) // It fails only for a size below 1.
	s.seconds = promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name:    "larchmont_beacon_stage_seconds",
		Help:    "The time that each finalized block spent in each stage.",
		Buckets: []float64{.01, .025, .05, .1, .15, .2, .3, .4, .5, .6, .8, 1, 1.25, 1.5, 2, 3, 4, 6, 10, 20},
	}, []string{"stage"})
	return s
}

// Heard takes a verified header, which ends [Arrival]. If it came with its whole block, it ends [Transfers] too.
func (s *Stages) Heard(nowMs uint64, header *beacon.Header, whole bool) {
	hash, dateMs := header.Hash(), s.slots.TurnStartMs(header.Turn())
	s.mu.Lock()
	if dateMs >= s.startMs && !s.unfinalized.Contains(hash) {
		s.unfinalized.Add(hash, &passage{endedMs: [total]uint64{interval: dateMs, Arrival: nowMs}, round: header.Position.Round, rank: header.Rank})
	}
	s.mu.Unlock()
	if whole {
		s.Ended(nowMs, hash, Transfers)
	}
	if whole && header.Payload.IsZero() {
		s.Ended(nowMs, hash, Execution)
	}
}

// Asked notes that the engine has been asked to execute a block.
func (s *Stages) Asked(nowMs uint64, block wire.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.busyMs, s.lastAsked = cmp.Or(s.busyMs, nowMs), block
	if p, timed := s.unfinalized.Get(block); timed {
		p.busyMs = cmp.Or(p.busyMs, s.busyMs)
	}
}

// Ended notes the first time that a stage ends for a block.
func (s *Stages) Ended(nowMs uint64, block wire.Hash, stage Stage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p, timed := s.unfinalized.Get(block); timed {
		p.endedMs[stage] = cmp.Or(p.endedMs[stage], nowMs)
	}
	if stage == Execution && block == s.lastAsked {
		s.busyMs = 0
	}
}

// Finalized takes the blocks that have just become final, oldest first.
func (s *Stages) Finalized(nowMs uint64, blocks []beacon.Ref) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, block := range blocks {
		p, timed := s.unfinalized.Peek(block.Hash)
		if !timed {
			s.parentMs = 0
			continue
		}
		s.unfinalized.Remove(block.Hash)
		if p.busyMs = cmp.Or(p.busyMs, s.busyMs, nowMs); s.parentMs != 0 {
			w := p.split(s.parentMs, nowMs)
			s.finalized = appendBounded(s.finalized, w, blocksMax)
			for stage, ms := range w.ms {
				s.seconds.WithLabelValues(stageNames[stage]).Observe(float64(ms) / 1000)
			}
			if w.isSlow() {
				s.logSlow(p, w)
			}
		}
		s.parentMs = p.endedMs[interval]
	}
}

// isSlow leaves out the wait for a first rank's block, which on an idle network is long by choice.
func (w waits) isSlow() bool {
	return w.backup && w.ms[interval] > slowMs || w.ms[total]-w.ms[finalization] > slowMs || w.ms[finalization] > slowMs
}

// logSlow gives the block's date, since it may be final much later, and how much of its arrival passed before it was heard of.
func (s *Stages) logSlow(p *passage, w waits) {
	dateMs := p.endedMs[interval]
	figures := []any{"round", p.round, "rank", p.rank, "date_ms", dateMs, "heard", max(p.endedMs[Arrival], dateMs) - dateMs}
	for stage, ms := range w.ms {
		figures = append(figures, stageNames[stage], ms)
	}
	s.logger.Info("a slow block, by stage in ms", figures...)
}

// split gives each moment to the first stage that had not ended by then, so the stages add up although they overlap:
// the others may notarize a block that this node is still executing.
//
// But an idle engine holds nothing up. A whole block that it has not been asked about lacks its parent, or is a
// backup's that is not due, or has a rival. That wait is for the network, and so counts as [Arrival].
func (p *passage) split(parentMs, finalMs uint64) waits {
	w, dateMs := waits{backup: p.rank > beacon.FirstRank}, p.endedMs[interval]
	beganMs, finalMs := min(parentMs, dateMs), max(finalMs, dateMs)
	for stage, endedMs := range p.endedMs {
		endedMs = min(max(cmp.Or(endedMs, finalMs), beganMs), finalMs)
		if Stage(stage) == Execution {
			idleMs := min(max(p.busyMs, beganMs), endedMs) - beganMs
			w.ms[Arrival], beganMs = w.ms[Arrival]+idleMs, beganMs+idleMs
		}
		w.ms[stage], beganMs = endedMs-beganMs, endedMs
	}
	w.ms[total] = finalMs - dateMs
	return w
}

// Describe fills in a report's blocks and stages.
func (s *Stages) Describe(report *rest.Latency) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if report.Blocks = len(s.finalized); report.Blocks == 0 {
		return
	}
	for _, w := range s.finalized {
		if w.backup {
			report.BackupBlocks++
		}
	}
	sorted := make([]uint64, report.Blocks)
	for stage, name := range stageNames {
		for i := range sorted {
			sorted[i] = s.finalized[i].ms[stage]
		}
		slices.Sort(sorted)
		report.Stages = append(report.Stages, rest.StageWait{
			Stage: name, MedianMs: sorted[len(sorted)/2], P90Ms: sorted[len(sorted)*9/10], MaxMs: sorted[len(sorted)-1],
		})
	}
}

// appendBounded drops the oldest of a list that is full.
func appendBounded[T any](list []T, newest T, lengthMax int) []T {
	return append(list[max(len(list)+1-lengthMax, 0):], newest)
}
