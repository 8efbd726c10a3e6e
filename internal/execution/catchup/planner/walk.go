package planner

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// A walk starts with few headers, since most forks are shallow.
	firstWalkStep = 64
	// walkStepsMax bounds the memory of a walk from a claimed work block at some 3 MB. It is four years of
	// blocks. A walk from a finalized block has no limit, since its hash proves that it ends at genesis.
	walkStepsMax = 1 << 26
	// anchorDepth is deeper than honest miners fork, so later heads descend from the block that far below a lead.
	anchorDepth = 8
	// paceAdvantage favours a walk whose request is out, or an equal would overtake it before any answer could come.
	paceAdvantage = 4
	// stalledAfterMs without a block, the leader no longer holds up any walk.
	stalledAfterMs = 10_000
)

// walking is a pursuit's state until its headers are proved.
type walking struct {
	walk *headers.Walk
	// batch is the headers that came last, newest first.
	batch  []ledger.Header
	anchor ledger.Header
	// line is the same for all walks that have met, and so have the same headers still to come.
	line wire.Hash
	// waitedMs is for the answers that have come, and askedAtMs is the time of the last request.
	waitedMs, askedAtMs uint64
}

// takeHeaders gives an answer to the pursuit that asked, if one did.
func (p *Planner) takeHeaders(done Done) {
	i := slices.IndexFunc(p.pursuits, func(q *pursuit) bool { return q.asking == done.Task })
	if i < 0 {
		return
	}
	q := p.pursuits[i]
	p.stopAsking(q)
	q.waitedMs += p.NowMs - q.askedAtMs
	switch {
	case done.Err != nil || len(done.Headers) == 0:
		p.end(q, done.Err)
	case q.chain != nil:
		q.takeSegment(done.Headers)
	case q.walk != nil:
		q.batch = done.Headers
		p.joinLines(q)
		p.advanceWalk(q, done.Headers)
	default:
		p.beginWalk(q, done.Headers)
	}
}

// stopAsking ends a pursuit's request for headers, if one is out. An answer is read according to the stage that its
// pursuit is in, so no request may outlast the stage that made it.
func (p *Planner) stopAsking(q *pursuit) {
	if q.asking != 0 {
		p.do(Drop{q.asking})
		q.asking = 0
	}
}

func (p *Planner) beginWalk(q *pursuit, batch []ledger.Header) {
	claimed, terms := &batch[0], p.Terms
	var err error
	switch {
	case q.Final != nil:
		terms.DueMs = math.MaxUint64
	case claimed.Kind != ledger.KindWork && q.Claimant == "":
		err = ErrUnsigned
	case claimed.Kind != ledger.KindWork:
		err = fmt.Errorf("%w: %s is no work block", headers.ErrInvalid, claimed.Ref())
	case !p.Contends(claimed):
		err = ErrOvertaken
	}
	if err == nil {
		q.walk, err = headers.Begin(claimed, terms)
	}
	if err != nil {
		p.end(q, err)
		return
	}
	q.work, q.batch, q.anchor = p.Rule.Counted(claimed.TotalWork), batch, batch[min(anchorDepth, len(batch)-1)]
	q.line = q.Hash
	p.joinLines(q)
	p.advanceWalk(q, batch[1:])
}

// joinLines notes which other walks have met one whose headers have just come.
func (p *Planner) joinLines(q *pursuit) {
	met := map[wire.Hash]bool{}
	for _, other := range p.pursuits {
		if other.walk != nil && (q.met(other) || other.met(q)) {
			met[other.line] = true
		}
	}
	for _, other := range p.pursuits {
		if met[other.line] {
			other.line = q.line
		}
	}
}

// advanceWalk checks headers, newest first, until they run out or reach a block that is held.
func (p *Planner) advanceWalk(q *pursuit, batch []ledger.Header) {
	for ; ; batch = batch[1:] {
		oldest := q.walk.Oldest()
		parent, held := p.Header(oldest.Parent)
		var err error
		switch {
		case held:
			p.stopAsking(q) // The chain may have grown to meet the walk while a request was out.
			if q.chain, err = q.walk.Join(&parent); err == nil {
				q.walk, q.batch = nil, nil
				if err = p.beginFetch(q); err == nil {
					return
				}
			}
		case oldest.Height <= p.Floor+1 || q.Final == nil && q.walk.Steps() >= walkStepsMax:
			err = fmt.Errorf("%w: its chain is still unknown at height %d", ErrTooFar, oldest.Height)
		case len(batch) == 0:
			return
		default:
			err = q.walk.Step(&batch[0])
		}
		if err != nil {
			p.end(q, err)
			return
		}
	}
}

// askForHeaders makes the next request of each pursuit that needs one, and may have it.
func (p *Planner) askForHeaders() {
	walking := p.longWalks()
	for _, q := range p.pursuits {
		request := FetchHeaders{Peer: q.Claimant}
		switch {
		case q.asking != 0:
			continue
		case q.chain != nil:
			if len(q.segments) == 0 || len(q.lacking) > headers.SegmentMax/2 {
				continue
			}
			request = FetchHeaders{Segment: q.segments[0], Child: q.chain.Tip()}
		case q.walk == nil:
			request.Segment = headers.Segment{Newest: q.Hash, Count: firstWalkStep}
			if q.Height > 0 && q.Height < p.TipHeight+ShortGapMax/2 {
				request.Count = ShortGapMax
			}
		case p.leavesToLeader(q) || p.walksFar(q) && !slices.Contains(walking, q):
			continue
		default:
			// Enough to reach the tip's height and a little more, or twice as many as before.
			oldest := *q.walk.Oldest()
			gap := oldest.Height - min(oldest.Height, p.TipHeight)
			count := min(max(min(gap, headers.SegmentMax)+ShortGapMax, q.walk.Steps()), headers.SegmentMax)
			request.Segment, request.Child = headers.Segment{Newest: oldest.Parent, Count: uint32(count)}, &oldest
		}
		request.Task = p.newTask()
		q.asking, q.askedAtMs = request.Task, p.NowMs
		p.do(request)
	}
}

// longWalks returns those that may go on: one for each source, and one for each chain. Of two that share
// either, it is the one that proves work faster.
//
// Walks that share neither must not compete. Work can be shown any number of times, and need not hang from a real
// block, so a miner who had once done enough of it would always be the fastest.
func (p *Planner) longWalks() (walking []*pursuit) {
	far := slices.DeleteFunc(slices.Clone(p.pursuits), func(q *pursuit) bool { return !p.walksFar(q) || p.leavesToLeader(q) })
	slices.SortStableFunc(far, func(a, b *pursuit) int { return cmp.Compare(p.pace(b), p.pace(a)) })
	for _, q := range far {
		if !slices.ContainsFunc(walking, func(faster *pursuit) bool { return faster.Source == q.Source || faster.line == q.line }) {
			walking = append(walking, q)
		}
	}
	return walking
}

// met reports whether a walk's last headers hold the anchor of another pursuit. Their chains are the same from there down.
func (q *pursuit) met(other *pursuit) bool {
	depth := q.batch[0].Height - other.anchor.Height // It wraps if the anchor is higher.
	return depth < uint64(len(q.batch)) && q.batch[depth] == other.anchor
}

func (p *Planner) walksFar(q *pursuit) bool {
	return q.walk != nil &&
		(q.walk.Steps() > headers.SegmentMax || q.walk.Oldest().Height > p.TipHeight+headers.SegmentMax)
}

// pace is the work that a walk has proved for each millisecond of waiting. It falls for as long as an answer
// is withheld. Invented headers are cheap because they show almost no work, so they lose to any real chain.
func (p *Planner) pace(q *pursuit) float64 {
	if q.asking != 0 {
		return paceAdvantage * q.walk.Hashes() / float64(q.waitedMs+p.NowMs-q.askedAtMs+1)
	}
	return q.walk.Hashes() / float64(q.waitedMs+1)
}

// leavesToLeader reports whether a walk should wait for the leader's blocks, while they come. If it has met the
// leader's chain, those are the ancestors that it would go on to. If it is long and claims no more work,
// it will be needless.
func (p *Planner) leavesToLeader(q *pursuit) bool {
	leader := p.leader()
	if leader == nil || p.NowMs-leader.gainedAtMs >= stalledAfterMs {
		return false
	}
	met := q.met(leader) && leader.anchor.Height <= leader.chain.Tip().Height
	return met || p.walksFar(q) && leader.work >= q.work
}
