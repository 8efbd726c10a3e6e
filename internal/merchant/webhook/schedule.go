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

	failed bool          // Its last attempt was refused.
	next   uint64        // No event of a lower number is queued.
	active bool          // It is in line, being tried, or pausing before a retry.
	woken  bool          // An event has been queued since its attempt began.
	pool   *pool         // Where its attempt has a place.
	pause  time.Duration // Before its last retry; zero after a success.
}

// turn returns the endpoint in whose line the account waits. One account's handler may hang while the others' work,
// so those that are being retried wait apart, as if at another URL of the same server.
func (a *account) turn() *endpoint {
	e := a.endpoint
	if !a.failed {
		return e
	}
	if e.retries == nil {
		e.retries = &endpoint{server: e.server, failing: true, of: e}
	}
	return e.retries
}

// endpoint is a URL, and the accounts that wait to deliver to it.
type endpoint struct {
	url        string
	server     *server
	retries    *endpoint // Nil until an attempt has failed.
	of         *endpoint // The one whose retries these are, if any.
	line       []*account
	attempts   int
	failing    bool
	listed     bool // It stands in one of its server's lines.
	complained time.Time
}

func (e *endpoint) wantsPlace() bool {
	works := !e.failing || e.of != nil && !e.of.failing
	return len(e.line) > 0 && (e.attempts == 0 || works && e.attempts < endpointAttemptsMax)
}

// A server may have a URL for each account, and hang at all of them. So it gets a place only while it holds fewer
// than are free in that pool: half if it is alone, and with others still some are left.
type server struct{ healthy, failing share }

// share is a server's places in a pool, which its endpoints take in turn.
type share struct {
	attempts int
	line     []*endpoint
	listed   bool // It stands in the pool's line.
}

// pool is a bounded number of places, which servers take in turn.
type pool struct {
	attempts int
	line     []*share
}

func (p *pool) list(held *share) {
	if !held.listed && len(held.line) > 0 {
		p.line, held.listed = append(p.line, held), true
	}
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
	e := a.turn()
	a.active, e.line = true, append(e.line, a)
	s.list(e)
}

func (s *schedule) list(e *endpoint) {
	if e.listed || !e.wantsPlace() {
		return
	}
	p := &s.healthy
	if e.failing {
		p = &s.failing
	}
	held := s.shareOf(e, p)
	held.line, e.listed = append(held.line, e), true
	p.list(held)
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
		held := p.line[0]
		if p.line, held.listed = p.line[1:], false; held.attempts >= attemptsMax-p.attempts {
			continue // It has an attempt under way, and finish will list it again.
		}
		e := held.line[0]
		held.line, e.listed = held.line[1:], false
		if p.list(held); !e.wantsPlace() {
			continue // It has begun to fail since it was listed, and finish will list it again.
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

// finish frees an attempt's place. After a refusal the caller puts the account in line again, later.
func (s *schedule) finish(r result) {
	a, e := r.account, r.account.turn()
	a.pool.attempts--
	held := s.shareOf(e, a.pool)
	held.attempts--
	a.pool.list(held)
	e.attempts--
	if a.next, a.failed = r.next, r.refusal != nil; !r.empty {
		e.failing = a.failed
		a.endpoint.failing = a.endpoint.failing && a.failed // A retry that is taken shows that the URL works.
	}
	if r.refusal == nil {
		if a.active, a.pause = false, 0; r.more || a.woken {
			s.line(a)
		}
	}
	if s.list(a.endpoint); a.endpoint.retries != nil {
		s.list(a.endpoint.retries)
	}
}
