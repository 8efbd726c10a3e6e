package webhook

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	retryPauseMin = 250 * time.Millisecond
	// retryPauseMax leaves room for an attempt that hangs, within the five minutes that are promised.
	retryPauseMax = 5*time.Minute - deliveryTimeout
	// slowDownMax is short, since a server that many accounts share may mean its 429 for only one.
	slowDownMax = 16 * time.Second
	// complaintInterval is the least time between two warnings about one endpoint.
	complaintInterval = 10 * time.Second
)

// account is what one worker serves.
type account struct {
	address  ledger.Address
	endpoint *endpoint
	signers  signers
	// wakes counts the times that events were queued since the worker last found none. It is zero while there is no worker.
	wakes atomic.Int64

	// Only the worker touches these.
	next  uint64        // No event of a lower number is queued.
	pause time.Duration // Before its last retry; zero after a success.
}

// endpoint is a URL, which accounts may share.
type endpoint struct {
	url        string
	complaints rate.Sometimes

	mu          sync.Mutex
	pausedUntil time.Time     // As its server has asked.
	backOff     time.Duration // Its last pause after 429; zero once it has taken an event.
}

// pause holds back the whole URL for at least that span, and returns how long it is then held back.
func (e *endpoint) pause(span time.Duration) time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	if span > time.Until(e.pausedUntil) {
		e.pausedUntil = time.Now().Add(span)
	}
	return time.Until(e.pausedUntil)
}

// slowDown pauses the whole URL after 429, for twice as long as the last time. Refusals of calls that were made at
// once count as one.
func (e *endpoint) slowDown() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if time.Until(e.pausedUntil) <= 0 {
		e.backOff = min(doubled(e.backOff), slowDownMax)
		e.pausedUntil = time.Now().Add(e.backOff)
	}
}

func (e *endpoint) tookEvent() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.backOff = 0
}

func doubled(pause time.Duration) time.Duration {
	return min(max(2*pause, retryPauseMin), retryPauseMax)
}

// serve delivers an account's events one at a time, which keeps them in order. It returns when there are no more, or with
// the time after which it is to go on. So only an attempt that is under way has a goroutine.
func (d *dispatcher) serve(ctx context.Context, a *account) (rest time.Duration, _ error) {
	for ctx.Err() == nil {
		wakes := a.wakes.Load()
		event, err := d.events.peek(a.address, a.next)
		if err != nil || event == nil && a.wakes.CompareAndSwap(wakes, 0) {
			return 0, err
		} else if event == nil {
			continue
		} else if left := a.endpoint.pause(0); left > 0 {
			return left, nil
		}
		if why := d.post(ctx, a, event); why == nil {
			d.log.Info("delivered", "account", a.address, "id", event.id)
			a.next, a.pause = event.number+1, 0
			a.endpoint.tookEvent()
			if err := d.events.remove(a.address, event.number); err != nil {
				return 0, err
			}
		} else if ctx.Err() == nil {
			return d.restAfter(a, why), nil
		}
	}
	return 0, nil
}

func (d *dispatcher) restAfter(a *account, refusal error) time.Duration {
	answer, _ := errors.AsType[answerError](refusal)
	if a.endpoint.pause(answer.retryAfter); answer.status == http.StatusTooManyRequests {
		a.endpoint.slowDown()
	}
	// A server that many accounts share may mean only this one, and a proxy may have said it by mistake.
	if answer.status == http.StatusGone {
		d.log.Error("the server answered 410 Gone, so this account is tried again only in an hour, or at a restart; its events are kept",
			"account", a.address)
		return retryAfterMax
	}
	a.endpoint.complaints.Do(func() { d.log.Warn("could not deliver, and will try again", "account", a.address, "why", refusal) })
	a.pause = doubled(a.pause)
	return a.pause/2 + rand.N(a.pause/2)
}
