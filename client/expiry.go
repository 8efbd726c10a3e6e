package client

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// scatterMs is how far from a fixed time a transfer may expire, if nothing else can tell it from an equal one.
const scatterMs = 1000

// expiryMs dates a transfer, and keeps it offsetMs inside any fixed time. The ledger has no start time, but takes no transfer
// until an hour before its expiry, and so a later start is an expiry an hour after it.
//
// A time that has passed is no error here. The caller may be repeating a payment that was saved and paid in time, or have a
// fast clock. Otherwise the transfer is proved to have expired.
func (o Order) expiryMs(nowMs, offsetMs int64) (int64, error) {
	lifetime := cmp.Or(o.Lifetime, DefaultLifetime)
	switch {
	case lifetime < 0 || lifetime.Milliseconds() > ledger.LifetimeMaxMs:
		return 0, fmt.Errorf("a transfer lives for up to an hour, not %s", lifetime)
	case o.Start.IsZero():
	case o.Lifetime != 0 || !o.Expires.IsZero():
		return 0, errors.New("a transfer with a start lives for the hour after it, so it can have no lifetime, and pay no request that expires")
	default:
		return o.Start.UnixMilli() + ledger.LifetimeMaxMs + offsetMs, nil
	}
	if ownMs := nowMs + lifetime.Milliseconds(); o.Expires.IsZero() || ownMs < o.Expires.UnixMilli() {
		return ownMs, nil
	}
	return o.Expires.UnixMilli() - offsetMs, nil
}

// stampMs is shared by all the clients of a process, since they may share a key.
var stampMs atomic.Int64

// nextStampMs is the time, but never the same twice, for the orders that take no salt. It follows a clock that is put right.
func nextStampMs() int64 {
	for {
		lastMs, nextMs := stampMs.Load(), time.Now().UnixMilli()
		if nextMs > lastMs-time.Minute.Milliseconds() {
			nextMs = max(nextMs, lastMs+1)
		}
		if stampMs.CompareAndSwap(lastMs, nextMs) {
			return nextMs
		}
	}
}
