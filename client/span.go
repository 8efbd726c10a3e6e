package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/url"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	// entryWait is under the minute after which proxies, and [longTimeout], give a silent call up.
	entryWait = 50 * time.Second
	// quietSpan is how often a feed with no entries proves that, and moves its cursor.
	quietSpan = 5 * time.Minute
	// If a node could give blocks but gives no span, the others have spanPatience to add to one, or spanGrace once all have failed.
	spanPatience, spanGrace = 8 * time.Second, 2 * time.Second
	// A node rests for a quarter of the time that it has been failing, within these bounds, unless all are failing.
	restMin, restMax = 500 * time.Millisecond, 30 * time.Second
)

var errNoCounts = errors.New("its rules have no counts yet")

func versionOf(status *rest.Status) ledger.Version {
	return ledger.Version(max(status.ProtocolVersion, 1) - 1)
}

func hasCounts(status *rest.Status) bool { return versionOf(status).HasBundles() }

// mayHaveCounts is true if no node answers, or else every feed that began in an outage or a crush would read blocks.
func mayHaveCounts(found []candidate, _ error) bool {
	return len(found) == 0 || slices.ContainsFunc(found, func(node candidate) bool { return hasCounts(&node.status) })
}

// spanFinder gets spans from whichever node first proves them. While it waits for an entry it keeps a call open at every
// node, so a liar's silence delays nothing. It is for one goroutine.
type spanFinder struct {
	*Client
	standings []standing // For each node.
	stalled   func(why error)
}

type standing struct {
	calling bool
	sound   bool      // Its last answer was no failure.
	free    time.Time // When it may next be called, if every node is failing.
	// failing is when it began to fail, or zero. rested is when it is then called, and why is its last error.
	failing, rested time.Time
	why             error
	blocksWouldDo   bool // It is up, and yet gave no span.
	prodded         bool // Its last call did not wait.
}

type spanAnswer struct {
	index int
	span
	err           error
	blocksWouldDo bool
}

func (c *Client) spanFinder() *spanFinder {
	return &spanFinder{Client: c, standings: make([]standing, len(c.nodes)), stalled: func(error) {}}
}

// spanRound is a search for one span.
type spanRound struct {
	*spanFinder
	query spanQuery
	// due is when a span is wanted even if it has no entry. Each node but the first is given a little longer.
	due     time.Time
	answers chan spanAnswer
	gains   chan struct{}
}

// find waits up to quiet for a span that has entries, and then takes any. If the nodes could give blocks but give no span,
// it returns whatever they proved of the count. It fails only when ctx ends.
func (f *spanFinder) find(ctx context.Context, q spanQuery, quiet time.Duration) (best span, _ error) {
	calls, release := outlast(ctx)
	defer release()
	r := spanRound{f, q, time.Now().Add(quiet), make(chan spanAnswer, len(f.nodes)), make(chan struct{}, 1)}
	for i, s := range f.standings {
		f.standings[i] = standing{sound: s.sound, failing: s.failing, rested: s.rested, why: s.why}
	}
	for hoped, worked, told := r.due, time.Now(), time.Now(); ; {
		allFail := r.allFail()
		select {
		case a := <-r.answers:
			if r.take(&a) {
				f.prefer(a.index)
				return a.span, nil
			} else if a.err != nil && a.last > best.last {
				best = a.span
			}
			if a.blocksWouldDo && hasCode(a.err, rest.CodeSyncing) && time.Until(r.due) > 0 {
				r.due, hoped = time.Now(), time.Now() // It has an entry that it cannot prove, and the others may be hiding that.
			}
		case <-r.gains:
			hoped = latest(hoped, time.Now())
		case <-time.After(r.callNodes(calls)):
		case <-ctx.Done():
			return span{}, ctx.Err()
		}
		if !allFail {
			worked = time.Now()
		}
		if slices.ContainsFunc(f.standings, func(s standing) bool { return s.blocksWouldDo }) &&
			(time.Since(worked) >= spanGrace || time.Since(hoped) >= spanPatience) {
			return best, nil
		}
		if time.Since(told) >= stallAfter && (r.allFail() || time.Since(hoped) >= stallAfter) {
			told = time.Now()
			r.complain()
		}
	}
}

func latest(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// allFail does not count a node whose present call has lasted, since that has probably come back.
func (r *spanRound) allFail() bool {
	return !slices.ContainsFunc(r.standings, func(s standing) bool {
		return s.why == nil || s.calling && time.Since(s.free) > 0
	})
}

func (r *spanRound) complain() {
	why := errNoNews
	for _, s := range r.standings {
		why = errors.Join(why, s.why)
	}
	r.stalled(why)
}

// callNodes calls those whose turn it is, and returns how soon to look again.
func (r *spanRound) callNodes(ctx context.Context) time.Duration {
	again, due, allFail := time.Second, r.due, r.allFail()
	for _, i := range r.order() {
		s := &r.standings[i]
		at, wait := s.free, min(max(time.Until(due), 0), entryWait)
		if !allFail {
			at = latest(at, s.rested)
		}
		if r.query.count == 0 {
			at, wait = latest(at, due), 0
		} else if wait == 0 && s.prodded {
			wait = answerTimeout // It is behind, or finality has stalled.
		}
		if s.why == nil {
			due = due.Add(hedgeDelay)
		}
		if left := time.Until(at); !s.calling && left > 0 {
			again = min(again, left)
		} else if !s.calling {
			s.calling, s.prodded, s.free = true, wait == 0, time.Now().Add(restMin+rand.N(restMin))
			go func(sound bool) { r.answers <- r.call(ctx, i, wait, sound) }(s.sound)
		}
	}
	return again
}

// call spares a node that has been answering well the call for its status, which would be most of a quiet feed's bytes.
func (r *spanRound) call(ctx context.Context, i int, wait time.Duration, sound bool) spanAnswer {
	a := spanAnswer{index: i}
	if !sound {
		survey := r.survey(ctx, i)
		if a.err = r.usable(ctx, i); a.err != nil {
			return a
		} else if survey.over() && survey.err == nil && !hasCounts(&survey.status) {
			return spanAnswer{index: i, err: errNoCounts, blocksWouldDo: true}
		}
	}
	a.span, a.err = r.readSpan(ctx, r.nodes[i], r.query, wait, func() {
		select {
		case r.gains <- struct{}{}:
		default:
		}
	})
	if a.err == nil || errors.Is(a.err, errNoNews) || errors.As(a.err, new(*url.Error)) || wasCutShort(a.err) || hasCode(a.err, rest.CodeBusy) {
		return a
	}
	status, _ := r.timelyStatus(ctx, i)
	a.blocksWouldDo = status.Finalized != nil && (!status.Syncing || !hasCode(a.err, rest.CodeSyncing))
	return a
}

// take reports whether an answer ends the round.
func (r *spanRound) take(a *spanAnswer) bool {
	s := &r.standings[a.index]
	s.calling, s.blocksWouldDo, s.sound = false, a.blocksWouldDo, a.err == nil || errors.Is(a.err, errNoNews)
	if s.sound {
		s.failing, s.why = time.Time{}, nil
		return a.err == nil && (a.count != r.query.count || time.Since(r.due) >= 0)
	}
	if s.why = r.blame(a.index, a.err); s.failing.IsZero() {
		s.failing = time.Now()
	}
	s.free = latest(s.free, time.Now().Add(r.nodes[a.index].refusals.retryAfter()))
	s.rested = time.Now().Add(min(time.Since(s.failing)/4, restMax))
	return false
}
