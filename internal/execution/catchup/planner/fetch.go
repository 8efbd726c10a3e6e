package planner

import (
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// WindowLegs of the leader's may be on their way, or waiting to be imported. Of smaller legs there may be
	// windowLegsMax, as long as they take no more memory than that.
	WindowLegs, windowLegsMax = 8, 64
	// Under a finalized block the window holds two of the longest runs, so that one can arrive while the other is imported.
	finalWindowTransfers = 2 * ledger.TransfersMaxEver
	// A leg ends after LegBlocksMax, or with the block that brings its weight to LegTransfersMax. It ends before that block
	// if it would not fit one answer, since a leg that fails keeps nothing.
	// Most end sooner: see [fetching.legTransfers].
	LegBlocksMax    = 64
	LegTransfersMax = 8192
	legTransfersMin = 1024
	// firstLegTransfers is about what a new connection sends before slow start has widened it.
	firstLegTransfers = 128

	// A node that has a terminal block fetches a rival unasked only if it needs no more than these.
	// A dearer one waits until a proposer builds on it.
	rivalBlocksMax    = headers.SegmentMax
	rivalTransfersMax = 4 * ledger.TransfersMax
)

// fetching is a pursuit's state once its headers are proved.
type fetching struct {
	chain *headers.Chain
	// lacking is the next of its blocks that are not held, and segments the rest. Both are oldest first.
	lacking  []block
	segments []headers.Segment
	// mustWin says that the chain is wanted only for as long as it outweighs the head.
	mustWin    bool
	gainedAtMs uint64
}

type block struct {
	ledger.Header
	hash wire.Hash
}

type legState int

const (
	asked legState = iota
	arrived
	importing
)

// A leg is a run of blocks that is asked for and imported as one.
type leg struct {
	task   Task
	from   uint64 // The height of the oldest.
	top    ledger.Ref
	weight uint64
	final  bool // See [FetchBlocks].
	state  legState
	wanted bool // By some pursuit, in this step.
}

func (f *fetching) left() uint64 {
	left := uint64(len(f.lacking))
	for _, segment := range f.segments {
		left += uint64(segment.Count)
	}
	return left
}

// takeSegment adds the headers of the next segment, which come newest first. They stop short if older ones are held.
func (f *fetching) takeSegment(batch []ledger.Header) {
	if len(batch) < int(f.segments[0].Count) {
		f.lacking = nil
	}
	f.segments = f.segments[1:]
	for _, header := range slices.Backward(batch) {
		f.lacking = append(f.lacking, block{header, header.Hash()})
	}
}

// needs reports whether a leg ends in a block that the pursuit lacks. All of the leg is then on its chain, so
// whoever has that chain can supply it.
func (f *fetching) needs(l *leg) bool {
	if len(f.lacking) == 0 {
		return false
	}
	i := l.top.Height - f.lacking[0].Height // It wraps if the leg is lower.
	return i < uint64(len(f.lacking)) && f.lacking[i].hash == l.top.Hash
}

// beginFetch judges a proved chain by its tip, which is lower than was claimed if some blocks are not due.
func (p *Planner) beginFetch(q *pursuit) error {
	tip := q.chain.Tip()
	dear := q.chain.Blocks() > rivalBlocksMax || q.chain.Transfers() > rivalTransfersMax
	switch {
	case q.Final != nil && *tip != *q.Final:
		return fmt.Errorf("block %s descends from one past a terminal block: %w", q.Final.Ref(), blocktree.ErrWrongSide)
	case q.chain.Blocks() == 0:
		return nil
	case q.Final != nil:
	case !p.Contends(tip):
		return ErrOvertaken
	case dear && q.Claimant != "" && p.Phase != handoff.PhaseWork:
		return ErrDearRival
	default:
		q.mustWin = p.Outweighs(tip) && !p.Rule.Terminal(tip)
		p.do(CountRival{tip})
	}
	var first []ledger.Header
	q.segments, first = q.chain.Segments()
	q.takeSegment(first)
	q.work, q.gainedAtMs = p.Rule.Counted(tip.TotalWork), p.NowMs
	return nil
}

// advanceFetch passes over the blocks that are now held, and ends a fetch that is complete or in vain.
func (p *Planner) advanceFetch(q *pursuit) {
	// A block can be stored before its import finds it invalid, so nothing counts as held until that is over.
	if slices.ContainsFunc(p.legs, func(l *leg) bool { return l.state == importing && q.needs(l) }) {
		return
	}
	for len(q.lacking) > 0 && p.has(q.lacking[0].hash) {
		q.lacking, q.gainedAtMs = q.lacking[1:], p.NowMs
	}
	switch tip := q.chain.Tip(); {
	case q.left() == 0:
		p.end(q, nil)
	case q.mustWin && !p.Outweighs(tip), !q.mustWin && q.Final == nil && !p.Contends(tip):
		p.end(q, ErrOvertaken)
	}
}

// takeLeg notes that a leg has arrived or been imported. If it has failed, so have all who needed it.
func (p *Planner) takeLeg(done Done) {
	i := slices.IndexFunc(p.legs, func(l *leg) bool { return l.task == done.Task })
	if i < 0 {
		return
	}
	l := p.legs[i]
	if l.state == asked && done.Err == nil {
		l.state = arrived
		return
	}
	p.legs = slices.DeleteFunc(p.legs, func(other *leg) bool {
		if other != l && (l.state != importing || other.state != importing) {
			return false
		}
		p.do(Drop{other.task})
		for _, q := range p.pursuits {
			if done.Err != nil && !q.over && q.needs(other) {
				p.end(q, done.Err)
			}
		}
		return true
	})
}

// beginImport imports a pursuit's first leg. Under a finalized block, those that have arrived behind it join it, up to the
// weight of a run. So the less processor time a node has, the longer and cheaper its runs are.
func (p *Planner) beginImport(q *pursuit, first *leg) {
	action, weight := Import{Task: first.task}, first.weight
	first.state = importing
	for last := first; last.final; {
		i := slices.IndexFunc(p.legs, func(l *leg) bool { return l.from == last.top.Height+1 && l.final && l.state == arrived && q.needs(l) })
		if i < 0 || weight+p.legs[i].weight > ledger.TransfersMaxEver {
			break
		}
		last = p.legs[i]
		last.state, last.wanted = importing, true
		action.With, weight = append(action.With, last.task), weight+last.weight
	}
	p.do(action)
}

// askForBlocks makes the legs be those that the pursuits want now, and imports the best that is ready.
func (p *Planner) askForBlocks() {
	busy := false
	for _, l := range p.legs {
		l.wanted = l.state == importing
		busy = busy || l.wanted
	}
	for place, q := range p.pursuits {
		for i, legs, weight := 0, 0, uint32(0); i < len(q.lacking) && (legs == 0 || place == 0 && q.fitsWindow(legs, weight)); legs++ {
			l := p.legAt(q, i)
			if l == nil {
				l = p.newLeg(q, i)
			}
			if l.wanted = true; i == 0 && l.state == arrived && !busy {
				busy = true
				p.beginImport(q, l)
			}
			for ; i < len(q.lacking) && q.lacking[i].Height <= l.top.Height; i++ {
				weight += q.lacking[i].Weight()
			}
		}
	}
	p.legs = slices.DeleteFunc(p.legs, func(l *leg) bool {
		if !l.wanted {
			p.do(Drop{l.task})
		}
		return !l.wanted
	})
}

// fitsWindow reports whether the leader may want one more leg, beside some of a given weight in all.
func (q *pursuit) fitsWindow(legs int, weight uint32) bool {
	if q.Final != nil {
		return legs < WindowLegs || legs < 2*windowLegsMax && weight < finalWindowTransfers
	}
	return legs < WindowLegs || legs < windowLegsMax && weight < WindowLegs*LegTransfersMax
}

// legTransfers is the weight at which a leg is large enough. One peer sends a leg, and none of it is executed until all
// has come. So small legs keep every peer busy, and the first comes soon. But payloads are executed in runs, which are cheaper when long.
func (f *fetching) legTransfers(oldest *block) uint64 {
	if oldest.Kind == ledger.KindWork {
		if f.chain.Transfers() > WindowLegs*LegTransfersMax && f.left() == f.chain.Blocks() {
			return firstLegTransfers
		}
		return legTransfersMin
	}
	return min(max(f.chain.Transfers()/WindowLegs, legTransfersMin), LegTransfersMax)
}

// legAt returns a leg that will bring one of the blocks that a pursuit lacks, or nil.
func (p *Planner) legAt(q *pursuit, i int) *leg {
	height := q.lacking[i].Height
	for _, l := range p.legs {
		if l.from <= height && height <= l.top.Height && q.needs(l) {
			return l
		}
	}
	return nil
}

// newLeg asks for the blocks that a pursuit lacks from one of them on. The leg stops at the tip of any other
// pursuit, which could not rely on it otherwise, and would fetch the same blocks again.
func (p *Planner) newLeg(q *pursuit, first int) *leg {
	isTip := func(b *block) bool {
		return slices.ContainsFunc(p.pursuits, func(o *pursuit) bool {
			return o.chain != nil && *o.chain.Tip() == b.Header
		})
	}
	enough := q.legTransfers(&q.lacking[first])
	last, transfers := first, uint64(q.lacking[first].Weight())
	// An answer is newest first, and ends with the block that fills it. So only the oldest may do that.
	fits := func(next *block) bool {
		return transfers+uint64(next.Weight())-uint64(q.lacking[first].Weight()) < LegTransfersMax
	}
	for last+1 < min(len(q.lacking), first+LegBlocksMax) && transfers < enough && fits(&q.lacking[last+1]) &&
		!isTip(&q.lacking[last]) && p.legAt(q, last+1) == nil {
		last++
		transfers += uint64(q.lacking[last].Weight())
	}
	top := &q.lacking[last]
	near := q.chain.Blocks() <= ShortGapMax
	l := &leg{
		task: p.newTask(), from: q.lacking[first].Height, top: ledger.Ref{Height: top.Height, Hash: top.hash},
		weight: transfers, final: q.Final != nil && !near,
	}
	p.legs = append(p.legs, l)
	request := FetchBlocks{
		Task: l.task, Segment: headers.Segment{Newest: top.hash, Count: uint32(last - first + 1)},
		Top: top.Header, Base: q.lacking[first].Parent, Transfers: transfers,
		Near: near, Final: l.final, Leading: q == p.leader(),
	}
	if top.Header == *q.chain.Tip() {
		request.Peer = q.Claimant // Few peers may have a new block yet.
	}
	p.do(request)
	return l
}
