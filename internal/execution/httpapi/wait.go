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
	// singlePulseInterval is longer, because a flood holds thousands of calls with one transfer each. It is no whole number of
	// seconds: the mempool makes room once a second, and a transfer that came just before that would find none at any pulse.
	singlePulseInterval = 1700 * time.Millisecond
	// pauseFor is the least that an answer with no news takes during a backlog.
	pauseFor = time.Second
	// In an overload so many refusals a second are given at once, which is all of them unless clients ignore Retry-After or
	// crowd one node. A refusal costs as much as a transfer, since most of both is HTTP, and only delay makes them fewer.
	promptRefusalsPerSecond = 20
	// promptSyncingPerSecond is the same for a syncing node that knows of no overload. So many take 3% of a core.
	promptSyncingPerSecond = 500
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
	subnet      uint64 // Its caller's.
	// unsent is the caller's transfer, until it has been taken or refused for another reason than a lack of room.
	unsent *ledger.Transfer
	// given is the same, and outlasts a refusal, for [Server.reconsider].
	given *ledger.Transfer
	// takenAt is when the mempool began to keep it for this call.
	takenAt time.Time

	status rest.TransferStatus
	held   bool // A block has it, though the status may not name that.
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

// read takes the status from the chain, so a mistake in waking can delay an answer but not falsify one.
func (s *Server) read(q *inquiry) {
	if !s.recall(q) {
		q.status, q.held, q.err = s.statusOf(q.id, q.expiresAtMs, q.wantsFields)
		s.attachReceipt(&q.status, q.wish)
	}
}

// recall answers an inquiry from the newest finalized blocks, if they have its transfer. It reads only memory, so it needs no turn.
func (s *Server) recall(q *inquiry) bool {
	outcome, found := s.outcomes.Load().Find(q.id)
	if !found || !s.Chain.ServesFinal() {
		return false
	}
	if q.status, q.err = finalStatus(q.id, outcome.TransferStatus, outcome.Transfer), nil; q.wantsFields {
		q.status.Transfer = new(*outcome.Transfer) // A slow caller must not keep the whole block in memory.
	}
	if q.wish.wanted {
		q.status.Receipt = outcome.Receipt()
	}
	return true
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

// await returns when all the inquiries are settled, the time is up, or the node stops or has stopped hearing of finality.
// If there is no room to wait it returns at once, so that a lack of room never refuses a transfer.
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
	w := s.watches.add(watched, poll)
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
			if all = false; report == nil && len(open) == 1 && s.stillRefused(open[0]) {
				continue
			}
			readAfter, _ := s.watches.latest()
			if news = s.offerAll(c, open); len(news) > 0 {
				s.watches.extend(w, those(news, (*inquiry).open), readAfter)
				open = slices.DeleteFunc(open, func(q *inquiry) bool { return !q.open() && slices.Contains(news, q) })
			}
		case <-lookAtAll.C:
			all, last = true, time.Since(poll.arrived) >= poll.wait
		case <-s.stopping:
			all, last, c.released = true, true, stopping()
		case <-w.released:
			all, last, c.released = true, true, rest.NewProblem(rest.CodeSyncing,
				"this node has stopped hearing of finality; send the rest again, to another if you can")
		case <-c.r.Context().Done():
			return admission.ErrGone
		}
		// What is due after news has woken the watch, and is read next time, so that nothing is told twice.
		due := those(open, func(q *inquiry) bool { return len(news) == 0 && sent(q) && (q.due.Swap(false) || all) })
		if err := s.readAll(c, due); err != nil {
			return err
		}
		if open = slices.DeleteFunc(open, (*inquiry).settled); len(open) == 0 {
			c.released = nil
		}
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

// stillRefused reports whether to offer a transfer again would be in vain. It needs no turn, which in an overload thousands of
// calls would ask for at each pulse, ahead of new payments. One that has expired, or that a block has lately settled, is owed its outcome.
func (s *Server) stillRefused(q *inquiry) bool {
	if q.unsent == nil || q.unsent.ExpiresAtMs <= s.Clock.NowMs() || !s.Pool.OutbidAll(q.subnet, []*ledger.Transfer{q.unsent})[0] {
		return false
	}
	_, settled := s.outcomes.Load().Find(q.unsent.ID(s.Chain.ChainID()))
	return !settled
}

func (s *Server) readAll(c *call, inquiries []*inquiry) error {
	if len(inquiries) == 1 && s.recall(inquiries[0]) {
		return nil
	}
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
