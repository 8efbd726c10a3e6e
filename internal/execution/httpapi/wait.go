package httpapi

import (
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/httpapi/admission"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	waitMax = 5 * time.Minute
	// heartbeatInterval is well below the time after which proxies drop a silent connection.
	heartbeatInterval = 15 * time.Second
	// pulseInterval is how often a batch's stream shows a sign of life. The libraries turn to other nodes
	// after three times as long a silence.
	pulseInterval = 500 * time.Millisecond
	// singlePulseInterval is longer, because a flood holds thousands of calls with one transfer each.
	singlePulseInterval = 2 * time.Second
	// pauseFor is the least that an answer with no news takes during a backlog.
	pauseFor = time.Second
	// transfersPerTurn keeps each turn of a batch to a few milliseconds.
	transfersPerTurn = 128
)

// inquiry is a call's question about one transfer, with the latest answer.
type inquiry struct {
	index       int // Its place in a batch.
	id          wire.Hash
	expiresAtMs uint64 // Zero for a caller who gave only the id.
	wish        receiptWish
	wantsFields bool
	// unsent is the caller's transfer, until it has been taken or refused for another reason than a lack of room.
	unsent *ledger.Transfer
	// given is the same transfer, once it has been checked, in case the mempool lets go of it.
	given *ledger.Transfer
	// dropped says that the mempool has done so at least once.
	dropped bool

	status rest.TransferStatus
	held   bool // A block has it.
	err    error
	// due says that the status may have changed. It is the only field that another goroutine writes.
	due atomic.Bool
}

// those returns a new list of the inquiries that pass a test.
func those(inquiries []*inquiry, test func(*inquiry) bool) (passed []*inquiry) {
	for _, q := range inquiries {
		if test(q) {
			passed = append(passed, q)
		}
	}
	return passed
}

// open reports whether a transfer that has just been offered is worth waiting for.
func (q *inquiry) open() bool { return q.unsent != nil || q.err == nil && !q.status.Final }

// settled is false in a spell of syncing, which is usually over sooner than the client could start again elsewhere.
func (q *inquiry) settled() bool {
	return q.status.Final || hasCode(q.err, rest.CodeHistoryUnavailable)
}

// leftOut reports whether a transfer never got a place in the mempool, or has lost it and been refused another.
func (q *inquiry) leftOut() bool { return q.unsent != nil || q.dropped && q.err != nil && !q.settled() }

// needsPool reports whether the last answer is true only for as long as the mempool has the transfer.
func (q *inquiry) needsPool() bool { return q.err == nil && q.status.Status == rest.Pending && !q.held }

// read takes the status from the chain, so a mistake in waking can delay an answer but not falsify one.
func (s *Server) read(q *inquiry) {
	q.status, q.held, q.err = s.statusOf(q.id, q.expiresAtMs, q.wantsFields)
	s.attachReceipt(&q.status, q.wish)
}

// longPoll is a call's ?wait=. It must be made before the statuses are first read.
type longPoll struct {
	arrived   time.Time
	wait      time.Duration
	stay      admission.Stay
	readAfter uint64
}

func (s *Server) longPollOf(r *http.Request) (poll longPoll, err error) {
	if text := queryValue(r, "wait"); text != "" {
		if poll.wait, err = time.ParseDuration(text); err != nil || poll.wait < 0 {
			return poll, rest.NewProblem(rest.CodeMalformed, "wait is %.24q; give a time with its unit, such as 30s", text)
		}
	}
	poll.arrived, poll.wait, poll.stay = time.Now(), min(poll.wait, waitMax), admission.Poll
	poll.readAfter, _ = s.watches.latest()
	return poll, nil
}

// await returns when all the inquiries are settled, the time is up, or the node stops. If there is
// no room to wait it returns at once, so that a lack of room never refuses a transfer.
//
// A transfer that is unsent is offered again at each pulse. That costs a few hashes, where a client who is
// refused would come back with a call of its own for each transfer.
//
// After each look it calls report, if there is one, with the inquiries that have been sent or become settled.
func (s *Server) await(c *call, poll longPoll, open []*inquiry, report func([]*inquiry) error) error {
	if poll.wait == 0 || len(open) == 0 || !c.MayWait(poll.stay) {
		return nil
	}
	sent := func(q *inquiry) bool { return q.unsent == nil }
	watched := those(open, sent)
	w := s.watches.add(watched, poll.readAfter)
	defer s.watches.remove(w)
	var pulse <-chan time.Time
	if report != nil || len(open) > 1 && len(watched) < len(open) {
		pulse = time.Tick(pulseInterval)
	} else if !sent(open[0]) {
		pulse = time.Tick(singlePulseInterval)
	}
	lookAtAll := time.NewTimer(0)
	defer lookAtAll.Stop()
	for last, all := false, true; !last && len(open) > 0; {
		if all {
			lookAtAll.Reset(min(poll.wait-time.Since(poll.arrived), heartbeatInterval))
		}
		var news []*inquiry
		select {
		case <-w.woken:
			all = false
		case <-pulse:
			readAfter, _ := s.watches.latest()
			if all, news = false, s.offerAll(c, open); len(news) > 0 {
				s.watches.extend(w, those(news, (*inquiry).open), readAfter)
				open = slices.DeleteFunc(open, func(q *inquiry) bool { return !q.open() && slices.Contains(news, q) })
			}
		case <-lookAtAll.C:
			all, last = true, time.Since(poll.arrived) >= poll.wait
		case <-s.stopping:
			all, last = true, true
		case <-c.r.Context().Done():
			return admission.ErrGone
		}
		// What is due after news has woken the watch, and is read next time, so that nothing is told twice.
		due := those(open, func(q *inquiry) bool { return len(news) == 0 && sent(q) && (q.due.Swap(false) || all) })
		if err := s.readAll(c, due); err != nil {
			return err
		}
		s.offerDropped(c, due)
		open = slices.DeleteFunc(open, (*inquiry).settled)
		if report != nil {
			if err := report(append(news, those(due, (*inquiry).settled)...)); err != nil {
				return err
			}
		}
		if c.r.Method == http.MethodPost && len(open) == 0 {
			s.waited.Observe(time.Since(poll.arrived).Seconds())
			s.activity.Waited(time.Since(poll.arrived))
		}
	}
	return nil
}

func (s *Server) readAll(c *call, inquiries []*inquiry) error {
	for some := range slices.Chunk(inquiries, transfersPerTurn) {
		err := c.UrgentTurn(c.r.Context(), func() error {
			for _, q := range some {
				s.read(q)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// offerDropped offers again the callers' transfers that have lost their places in the mempool, since `pending`
// says that the node has them. One that is refused has that refusal for its answer, until the next look.
func (s *Server) offerDropped(c *call, inquiries []*inquiry) {
	dropped := those(inquiries, func(q *inquiry) bool {
		return q.given != nil && q.needsPool() && !s.Pool.Has(q.id)
	})
	for _, q := range dropped {
		q.unsent, q.dropped = q.given, true
	}
	s.offerAll(c, dropped)
	for _, q := range dropped {
		q.unsent = nil // It is watched already, and a stream has told of it once.
	}
}
