package webhook

import (
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// An attempt at a dead endpoint may hold its place for all of [deliveryTimeout]. So one endpoint gets
// few of the places, and one whose last attempt failed gets a single place, from a separate pool.
const (
	endpointAttemptsMax = 16
	healthyAttemptsMax  = 512
	failingAttemptsMax  = 128
)

// account has at most one attempt under way, which keeps its events in order.
type account struct {
	address  ledger.Address
	endpoint *endpoint
	signer   *standardwebhooks.Webhook

	next   uint64        // No event of a lower number is queued.
	active bool          // It is in line, being tried, or pausing before a retry.
	woken  bool          // An event has been queued since its attempt began.
	pool   *pool         // Where its attempt has a place.
	pause  time.Duration // Before its last retry; zero after a success.
}

// endpoint is a URL, and the accounts that wait to deliver to it.
type endpoint struct {
	url        string
	server     *server
	line       []*account
	attempts   int
	failing    bool
	listed     *pool // The pool in whose line it stands, or nil.
	complained time.Time
}

func (e *endpoint) wantsPlace() bool {
	return len(e.line) > 0 && (e.attempts == 0 || !e.failing && e.attempts < endpointAttemptsMax)
}

// A server may have a URL for each account, and hang at all of them. So it gets a place only while it holds fewer
// than are free in that pool: half if it is alone, and with others still some are left.
type server struct{ healthy, failing share }

// share is a server's places in a pool, and its endpoints that were turned away from that pool's line.
type share struct {
	attempts int
	parked   []*endpoint
}

// pool is a bounded number of places, which endpoints take in turn.
type pool struct {
	attempts int
	line     []*endpoint
}

// schedule decides whose event is tried next. It does no I/O.
type schedule struct{ healthy, failing pool }

// wake notes that an account may have a new event.
func (s *schedule) wake(a *account) {
	if a.woken = true; !a.active {
		s.line(a)
	}
}

func (s *schedule) line(a *account) {
	a.active = true
	a.endpoint.line = append(a.endpoint.line, a)
	s.list(a.endpoint)
}

func (s *schedule) list(e *endpoint) {
	if e.listed != nil || !e.wantsPlace() {
		return
	}
	if e.listed = &s.healthy; e.failing {
		e.listed = &s.failing
	}
	e.listed.line = append(e.listed.line, e)
}

// start returns an account to try now, or nil. Its result must be given to finish.
func (s *schedule) start() *account {
	if a := s.startIn(&s.healthy, healthyAttemptsMax); a != nil {
		return a
	}
	return s.startIn(&s.failing, failingAttemptsMax)
}

func (s *schedule) startIn(p *pool, attemptsMax int) *account {
	for p.attempts < attemptsMax && len(p.line) > 0 {
		e := p.line[0]
		if p.line, e.listed = p.line[1:], nil; !e.wantsPlace() {
			continue // It has begun to fail since it was listed, and finish will list it again.
		}
		held := s.shareOf(e, p)
		if held.attempts >= attemptsMax-p.attempts {
			held.parked, e.listed = append(held.parked, e), p
			continue
		}
		held.attempts++
		a := e.line[0]
		e.line, a.woken, a.pool = e.line[1:], false, p
		e.attempts++
		p.attempts++
		s.list(e)
		return a
	}
	return nil
}

func (s *schedule) shareOf(e *endpoint, p *pool) *share {
	if p == &s.failing {
		return &e.server.failing
	}
	return &e.server.healthy
}

// release puts parked endpoints back in line: one for the place that was freed, and one in case there is now more room.
// After a server's last attempt it takes all, since nothing else would.
func (held *share) release(p *pool) {
	count := min(2, len(held.parked))
	if held.attempts--; held.attempts == 0 {
		count = len(held.parked)
	}
	p.line, held.parked = append(p.line, held.parked[:count]...), held.parked[count:]
}

// finish frees an attempt's place. After a refusal the caller puts the account in line again, later.
func (s *schedule) finish(r result) {
	a, e := r.account, r.account.endpoint
	a.pool.attempts--
	s.shareOf(e, a.pool).release(a.pool)
	e.attempts--
	if a.next = r.next; !r.empty {
		e.failing = r.refusal != nil
	}
	if r.refusal == nil {
		if a.active, a.pause = false, 0; r.more || a.woken {
			s.line(a)
		}
	}
	s.list(e)
}
