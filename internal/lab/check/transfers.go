package check

import (
	"runtime"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// tally is what is left of the transfers once they have streamed past. A long run has tens of millions, so each is
// read once, checked against the chain, and dropped. Only its timing stays.
type tally struct {
	// Each promise goes on from its part here.
	final, once, outcome, live, labelled Promise
	// counted has the figures that are sums over transfers.
	counted        Figures
	backlogHeights []uint64
	timings        []timing
	// unusual has the transfers that waited long, or in vain, or were called expired. They can be judged only
	// by when blocks became final, which all the answers together show.
	unusual []record.Transfer
	// answered has the blocks that answers about transfers named, and repeated finds the place of one there.
	answered []sighting
	repeated map[sighting]int
}

// timing is a valid transfer's wait. Its outcomeMs is 0 if it had no outcome.
type timing struct {
	arrivalMs, outcomeMs           int64
	load                           int32
	ordinary, finalized, impatient bool
}

// chunk is some transfers, and for each whether its payer signed it.
type chunk struct {
	transfers []record.Transfer
	signed    []bool
	err       error
}

// streamTransfers reads chunks and verifies their signatures on every core, and judges them in order on one.
func (r *run) streamTransfers() {
	count := len(r.Transfers)
	for _, extent := range r.Spooled {
		count += extent.Count
	}
	r.timings, r.repeated = make([]timing, 0, count), map[sighting]int{}
	r.counted.Loads, r.backlogHeights = make([]LoadFigures, len(r.Loads)), make([]uint64, len(r.Loads))

	coming := make(chan chan chunk, runtime.GOMAXPROCS(0))
	go func() {
		defer close(coming)
		for _, extent := range r.Spooled {
			next := make(chan chunk, 1)
			coming <- next
			go func() {
				transfers, err := extent.Transfers()
				next <- chunk{transfers, signedByPayers(r.Setup.ChainID, transfers), err}
			}()
		}
	}()
	for next := range coming {
		r.judge(<-next)
	}
	r.judge(chunk{transfers: r.Transfers, signed: signedByPayers(r.Setup.ChainID, r.Transfers)})
}

func (r *run) judge(c chunk) {
	r.noteUnreadable(c.err)
	for i := range c.transfers {
		t := &c.transfers[i]
		r.keepBundle(t)
		held := r.claim(&r.once, t, c.signed[i])
		r.checkFinalAnswers(&r.final, t, held)
		checkAnswersAgree(&r.once, t)
		r.checkOutcomeOf(&r.outcome, t, held)
		checkLabelsOf(&r.labelled, t)
		r.checkLegacyTakes(&r.live, t)
		r.count(t)
		r.countBacklog(t)
		r.keepTiming(t)
		for j := range t.Answers {
			r.keepSighting(&t.Answers[j].Reply)
		}
	}
}

func (r *run) keepTiming(t *record.Transfer) {
	outcome := t.Outcome()
	owed := t.Kind != record.Invalid && t.Kind != record.Dust
	expired := slices.ContainsFunc(t.Answers, func(a record.Answer) bool { return a.Reason == "expired" })
	if expired || owed && (outcome == nil || outcome.AtMs > t.ArrivalMs+waitMaxMs) {
		r.unusual = append(r.unusual, *t)
	} else if owed {
		r.live.Checked++ // It had its outcome in time, whenever there was a quorum.
	}
	if t.Kind == record.Invalid {
		return
	}
	kept := timing{arrivalMs: t.ArrivalMs, load: int32(t.Load), ordinary: t.Kind == record.Ordinary, impatient: t.Impatient}
	if outcome != nil {
		kept.outcomeMs, kept.finalized = outcome.AtMs, outcome.Status == "finalized"
	}
	r.timings = append(r.timings, kept)
}

// keepSighting folds together the answers in which one node gave one label to a block that the record holds.
// Whatever is wrong with any of those is wrong with the earliest.
func (r *run) keepSighting(a *record.Reply) {
	if a.Block.Hash == "" {
		return
	}
	s := r.sightingIn(a, false)
	label := sighting{BlockRef: s.BlockRef, node: s.node, legacy: s.legacy}
	if i, seen := r.repeated[label]; seen {
		r.answered[i].firstMs = min(r.answered[i].firstMs, s.firstMs)
		r.answered[i].repeats++
		return
	}
	if r.blocks[s.Hash] != nil {
		r.repeated[label] = len(r.answered)
	}
	r.answered = append(r.answered, s)
}
