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
	line       []*account
	attempts   int
	failing    bool
	listed     *pool // The pool in whose line it stands, or nil.
	complained time.Time
}

func (e *endpoint) wantsPlace() bool {
	return len(e.line) > 0 && (e.attempts == 0 || !e.failing && e.attempts < endpointAttemptsMax)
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
		a := e.line[0]
		e.line, a.woken, a.pool = e.line[1:], false, p
		e.attempts++
		p.attempts++
		s.list(e)
		return a
	}
	return nil
}

// finish frees an attempt's place. After a refusal the caller puts the account in line again, later.
func (s *schedule) finish(r result) {
	a, e := r.account, r.account.endpoint
	a.pool.attempts--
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
