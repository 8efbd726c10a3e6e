package httpapi

import (
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/httpapi/admission"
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
	// transfersPerTurn keeps each turn of a batch to a few milliseconds.
	transfersPerTurn = 64
)

// inquiry is a call's question about one transfer, with the latest answer.
type inquiry struct {
	index       int // Its place in a batch.
	id          wire.Hash
	expiresAtMs uint64 // Zero for a caller who gave only the id.
	wish        receiptWish
	wantsFields bool

	status rest.TransferStatus
	err    error
	// due says that the status may have changed. It is the only field that another goroutine writes.
	due atomic.Bool
}

// settled is false in a spell of syncing, which is usually over sooner than the client could start again elsewhere.
func (q *inquiry) settled() bool {
	return q.status.Final || hasCode(q.err, rest.CodeHistoryUnavailable)
}

// read takes the status from the chain, so a mistake in waking can delay an answer but not falsify one.
func (s *Server) read(c *call, q *inquiry) {
	q.status, q.err = s.statusOf(c, q.id, q.expiresAtMs)
	s.attachReceipt(&q.status, q.wish)
	if q.wantsFields && q.err == nil {
		q.status.Transfer = s.fieldsOf(q.id)
	}
}

// longPoll is a call's ?wait=. It must be made before the statuses are first read.
type longPoll struct {
	arrived   time.Time
	wait      time.Duration
	readAfter uint64
}

func (s *Server) longPollOf(r *http.Request) (poll longPoll, err error) {
	if text := queryValue(r, "wait"); text != "" {
		if poll.wait, err = time.ParseDuration(text); err != nil || poll.wait < 0 {
			return poll, rest.NewProblem(rest.CodeMalformed, "wait is %.24q; give a time with its unit, such as 30s", text)
		}
	}
	poll.arrived, poll.wait = time.Now(), min(poll.wait, waitMax)
	poll.readAfter, _ = s.watches.latest()
	return poll, nil
}

// await returns when all the inquiries are settled, the time is up, or the node stops. If there is
// no room to wait it returns at once, so that a lack of room never refuses a transfer.
//
// After each look it calls report, if there is one, with the inquiries that have become settled.
func (s *Server) await(c *call, poll longPoll, open []*inquiry, report func([]*inquiry) error) error {
	if poll.wait == 0 || len(open) == 0 || !c.MayWait() {
		return nil
	}
	w := s.watches.add(slices.Clone(open), poll.readAfter)
	defer s.watches.remove(w)
	var pulse <-chan time.Time
	if report != nil {
		pulse = time.Tick(pulseInterval)
	}
	lookAtAll := time.NewTimer(0)
	defer lookAtAll.Stop()
	for last, all := false, true; !last && len(open) > 0; {
		if all {
			lookAtAll.Reset(min(poll.wait-time.Since(poll.arrived), heartbeatInterval))
		}
		all = true
		select {
		case <-w.woken:
			all = false
		case <-pulse:
			all = false
		case <-lookAtAll.C:
			last = time.Since(poll.arrived) >= poll.wait
		case <-s.stopping:
			last = true
		case <-c.r.Context().Done():
			return admission.ErrGone
		}
		due := slices.DeleteFunc(slices.Clone(open), func(q *inquiry) bool { return !q.due.Swap(false) && !all })
		if err := s.readAll(c, due); err != nil {
			return err
		}
		open = slices.DeleteFunc(open, (*inquiry).settled)
		if report != nil {
			if err := report(slices.DeleteFunc(due, func(q *inquiry) bool { return !q.settled() })); err != nil {
				return err
			}
		}
		if c.r.Method == http.MethodPost && len(open) == 0 {
			s.waited.Observe(time.Since(poll.arrived).Seconds())
		}
	}
	return nil
}

func (s *Server) readAll(c *call, inquiries []*inquiry) error {
	for some := range slices.Chunk(inquiries, transfersPerTurn) {
		err := c.UrgentTurn(c.r.Context(), func() error {
			for _, q := range some {
				s.read(c, q)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
