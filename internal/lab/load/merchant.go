package load

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/observe"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

const (
	// holdFor is how long a merchant trusts one node to bring the outcome.
	holdFor = 8 * time.Second
	// releasedAfter is the least that a node holds a call which it ends because it hears of no finality.
	releasedAfter = 2 * time.Second
	// A merchant whom nodes keep refusing waits longer each time, within these bounds.
	backOffMin = 20 * time.Millisecond
	backOffMax = 4 * time.Second
	// pollGapMax bounds how long an outcome can go unnoticed, for that time counts against the nodes.
	pollGapMax = 30 * time.Second
	// legacyPatience is how long a transfer may take to cross from a legacy node unaided.
	legacyPatience = 10 * time.Second
	parkFirst      = 15 * time.Second
	// noticeLag bounds how much later than the first host this one sees the terminal block.
	noticeLag = 2 * time.Second
	// wakeSpacing spreads the questions of parked merchants when finality comes.
	wakeSpacing = 300 * time.Microsecond
	// laterWithin is the span over which reads and the later repeat fall.
	laterWithin  = 12 * time.Second
	invalidTries = 8
)

// pay signs transfers and sees them through. Given only one, it returns with the outcome, unless that goes in a batch.
// Most of those in a batch never get a goroutine, for a crowd of stacks cost the lab more than all its calls.
func (m *Merchants) pay(ctx context.Context, group ...*payment) {
	for _, p := range group {
		p.sign(m.ChainID, m.GenesisMs)
		switch m.begin(ctx, p); {
		case p.batcher != nil:
			p.batcher.add(ctx, p)
		case len(group) > 1:
			m.calls.Go(func() { m.follow(ctx, p) })
		default:
			m.follow(ctx, p)
		}
	}
}

// begin schedules a payment's reads and repeats. It is followed by [Merchants.end].
func (m *Merchants) begin(ctx context.Context, p *payment) {
	p.callers.Add(1)
	p.early = !closed(m.Terminal)
	if time.Since(time.UnixMilli(p.ArrivalMs)) > lateAfter {
		m.mu.Lock()
		m.traffic[p.Load].Late++
		m.mu.Unlock()
	}

	for range p.reads {
		m.later(ctx, p, rand.N(laterWithin), func() { m.read(ctx, p) })
	}
	if p.repeat {
		afterExpiry := time.Until(time.UnixMilli(p.ExpiresAtMs)) + rand.N(laterWithin)
		for _, delay := range []time.Duration{0, rand.N(laterWithin), afterExpiry} {
			m.later(ctx, p, delay, func() {
				m.note(ctx, p, record.Resubmit, m.Client.Submit(ctx, m.another(rand.IntN, p.entry), p.repeatedBody(m.ChainID), 0))
			})
		}
	}
}

func (m *Merchants) end(p *payment) {
	m.leave(p)
	m.open.Add(-1)
}

// follow returns when a payment that has begun needs no more calls.
func (m *Merchants) follow(ctx context.Context, p *payment) {
	defer m.end(p)
	switch {
	case p.Kind == record.Invalid:
		m.offerInvalid(ctx, p)
	case p.ViaLegacy && m.payViaLegacy(ctx, p):
	default:
		m.pursue(ctx, p)
		m.payOn(ctx, p)
	}
}

// later runs a call after a delay, unless the run has drained by then.
func (m *Merchants) later(ctx context.Context, p *payment, delay time.Duration, call func()) {
	p.callers.Add(1)
	m.calls.Add(1)
	done := func() {
		m.leave(p)
		m.calls.Done()
	}
	claim := context.AfterFunc(m.closing, done)
	time.AfterFunc(delay, func() {
		if claim() {
			defer done()
			if ctx.Err() == nil {
				call()
			}
		}
	})
}

func (m *Merchants) note(ctx context.Context, p *payment, call string, a record.Answer) record.Answer {
	a.Call = call
	if a.Status == "finalized" && (call == record.Submit || call == record.Await) {
		m.lastWaitMs.Store(a.AtMs - p.ArrivalMs)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.Archive.Want(ctx, a.Node, a.Block.Hash) // Under our lock, so that the crowd does not queue at its own.
	p.Answers = append(p.Answers, a)
	return a
}

// pursue sends a transfer to one node after another until an answer is final.
func (m *Merchants) pursue(ctx context.Context, p *payment) {
	node := p.entry
	if p.early {
		var final bool
		if node, final = m.awaitFinality(ctx, p); final {
			return
		}
	}
	for backOff := backOffMin; ctx.Err() == nil; node = m.next(p, node) {
		a, wait := m.submit(ctx, p, node)
		switch node = a.Node; {
		case a.Final:
			return
		case a.Code == "past_expiry" || observe.Succeeded(a.Reply) && wait == 0:
			// Polling in proportion to the wait keeps a long stall from becoming a storm of calls.
			await.Sleep(ctx, min(max(time.Second, time.Since(time.UnixMilli(p.ArrivalMs))/4), pollGapMax))
		case observe.Succeeded(a.Reply) && a.AtMs-a.AskedMs >= releasedAfter.Milliseconds(): // The call was its own pause.
		case a.AtMs-a.AskedMs < holdFor.Milliseconds():
			backOff = pause(ctx, backOff)
		}
	}
}

// A submission is the answer to a post, and how long the node was allowed to hold the call.
type submission struct {
	record.Answer
	wait time.Duration
}

// submit posts a transfer, unless its batch has just done so.
func (m *Merchants) submit(ctx context.Context, p *payment, node int) (_ record.Answer, wait time.Duration) {
	if s := p.shared; s != nil {
		p.shared = nil
		return s.Answer, s.wait
	}
	if at, asked := p.askAgainAt[node]; asked {
		await.Sleep(ctx, time.Until(at))
	}
	wait, release := m.longPoll(p.Load)
	defer release()
	return m.noteSubmission(ctx, p, m.Client.Submit(ctx, node, p.body, wait)), wait
}

func (m *Merchants) noteSubmission(ctx context.Context, p *payment, a record.Answer) record.Answer {
	if a.RetryAfterS > 0 && !p.Impatient {
		if p.askAgainAt == nil {
			p.askAgainAt = map[int]time.Time{}
		}
		p.askAgainAt[a.Node] = time.Now().Add(time.Duration(a.RetryAfterS) * time.Second)
	}
	return m.note(ctx, p, record.Submit, a)
}

// next returns the node to try after one has failed: the till's own in turn, and then any other.
func (m *Merchants) next(p *payment, failed int) int {
	if p.failures++; p.failures < len(p.till) {
		return p.till[p.failures]
	}
	return m.another(rand.IntN, failed)
}

func pause(ctx context.Context, backOff time.Duration) (next time.Duration) {
	await.Sleep(ctx, backOff/2+rand.N(backOff/2))
	return min(2*backOff, backOffMax)
}

// awaitFinality looks after a transfer that was sent before the terminal block. There
// may be minutes' worth of them, so when finality begins they ask a few at a time,
// and leave room for the transfers that are being timed.
func (m *Merchants) awaitFinality(ctx context.Context, p *payment) (node int, final bool) {
	backOff, parkFor := backOffMin, parkFirst
	for node = p.entry; ctx.Err() == nil && !closed(m.Finality); node = m.next(p, node) {
		a, _ := m.submit(ctx, p, node)
		if node = a.Node; a.Final {
			return node, true
		}
		if !observe.Succeeded(a.Reply) && a.Code != "past_expiry" {
			backOff = pause(ctx, backOff)
			continue
		}
		if m.mayBeTimed(ctx, p) {
			return node, false
		}
		m.park(ctx, parkFor)
		if parkFor *= 2; closed(m.Finality) {
			m.backlogCalls <- struct{}{}
			defer func() { <-m.backlogCalls }()
			return node, m.note(ctx, p, record.Await, m.Client.Lookup(ctx, node, p.ID, 0)).Final
		}
	}
	return node, false
}

// mayBeTimed reports whether a transfer may have been sent after the terminal block, in the moment before this
// host knew of that. It then counts in the waits, so its merchant must not queue behind the backlog to ask.
func (m *Merchants) mayBeTimed(ctx context.Context, p *payment) bool {
	knownBy := time.UnixMilli(p.ArrivalMs).Add(noticeLag)
	select {
	case <-m.Terminal:
	case <-time.After(time.Until(knownBy)):
	case <-ctx.Done():
	}
	at, seen := m.TerminalAt()
	return seen && at.Before(knownBy)
}

// longPoll returns how long a call may be held. Before the terminal block nothing can
// be final, and minutes of transfers would each keep a connection open for nothing.
func (m *Merchants) longPoll(load int) (wait time.Duration, release func()) {
	if !closed(m.Terminal) {
		return 0, func() {}
	}
	for _, places := range []chan struct{}{m.ownCalls[load], m.heldCalls} {
		select {
		case places <- struct{}{}:
			return holdFor, func() { <-places }
		default:
		}
	}
	return 0, func() {}
}

// park waits for a span, or until finality has begun.
func (m *Merchants) park(ctx context.Context, span time.Duration) {
	parked := m.parked.Add(1)
	defer m.parked.Add(-1)
	timer := time.NewTimer(span)
	defer timer.Stop()
	select {
	case <-m.Finality:
		await.Sleep(ctx, rand.N(wakeSpacing*time.Duration(max(parked, m.parked.Load()))))
	case <-timer.C:
	case <-ctx.Done():
	}
}

// payViaLegacy hands a transfer to a legacy node, and watches for it on the real
// chain. It reports whether that alone brought the outcome.
func (m *Merchants) payViaLegacy(ctx context.Context, p *payment) bool {
	a := m.note(ctx, p, record.Submit, m.Client.Submit(ctx, m.legacy[rand.IntN(len(m.legacy))], p.body, 0))
	if a.Final || !observe.Succeeded(a.Reply) {
		return a.Final
	}
	deadline := time.Now().Add(legacyPatience)
	for node := p.entry; time.Now().Before(deadline) && await.Sleep(ctx, time.Second); {
		wait, release := m.longPoll(p.Load)
		a = m.note(ctx, p, record.Await, m.Client.Lookup(ctx, node, p.ID, wait))
		release()
		if observe.Succeeded(a.Reply) {
			return a.Final
		}
		if a.HTTP != http.StatusNotFound {
			node = m.another(rand.IntN, node)
		}
	}
	return false
}

// offerInvalid tries nodes until one is well enough to judge the bytes.
func (m *Merchants) offerInvalid(ctx context.Context, p *payment) {
	node := p.entry
	for range invalidTries {
		a := m.note(ctx, p, record.Submit, m.Client.Submit(ctx, node, p.body, 0))
		judged := a.HTTP != 0 && a.HTTP != http.StatusServiceUnavailable && a.HTTP != http.StatusTooManyRequests
		if judged || !await.Sleep(ctx, time.Second) {
			return
		}
		node = m.next(p, node)
	}
}

// read asks any node, legacy or not, about the transfer or one of its accounts.
func (m *Merchants) read(ctx context.Context, p *payment) {
	node := rand.IntN(len(m.Plan.Nodes))
	if rand.IntN(2) == 0 {
		m.note(ctx, p, record.Lookup, m.Client.Lookup(ctx, node, p.ID, 0))
		return
	}
	parties := p.draft.AppendParties(nil)
	m.readBalance(ctx, node, parties[rand.IntN(len(parties))].String(), []string{"head", "finalized"}[rand.IntN(2)])
}

func closed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
