package client

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// scatterMs is how far from a fixed time a process's first transfer may expire. Another process that signs an equal order,
// as after a decline, then very likely gives it another id.
const scatterMs = 1000

// expiryMs dates a transfer that has all its other terms, on a machine whose clock is slow by lead. The ledger has no start
// time, but takes no transfer until an hour before its expiry, and so a later start is an expiry an hour after it.
//
// A time that has passed is no error here. The caller may be repeating a payment that was saved and paid in time, or have a
// fast clock. Otherwise the transfer is proved to have expired.
func (o Order) expiryMs(terms wire.Hash, lead time.Duration) (int64, error) {
	lifetime := cmp.Or(o.Lifetime, DefaultLifetime)
	switch {
	case lifetime < 0 || lifetime.Milliseconds() > ledger.LifetimeMaxMs:
		return 0, fmt.Errorf("a transfer lives for up to an hour, not %s", lifetime)
	case o.Start.IsZero():
	case o.Lifetime != 0 || !o.Expires.IsZero():
		return 0, errors.New("a transfer with a start lives for the hour after it, so it can have no lifetime, and pay no request that expires")
	default:
		endMs := o.Start.UnixMilli() + ledger.LifetimeMaxMs
		return endMs + signedAt.nextOffsetMs(terms, endMs), nil
	}
	ownMs, endMs := signedAt.nextMs(terms)+(lead+lifetime).Milliseconds(), o.Expires.UnixMilli()
	if o.Expires.IsZero() || ownMs < endMs-scatterMs {
		return ownMs, nil
	}
	return endMs - signedAt.nextOffsetMs(terms, endMs), nil
}

// hasFewIDs reports whether an earlier process may have given an order that has just been signed the same id: it ends at a
// fixed time, and its reference is not random.
func (o Order) hasFewIDs() bool {
	return o.Reference != ledger.Reference{} && (!o.Start.IsZero() || !o.Expires.IsZero() && signedAt.hasOffsets(o.Expires.UnixMilli()))
}

// signedAt is shared by all the clients of a process, since they may share a key.
var signedAt stamps

// stamps dates equal orders a millisecond apart. Only the expiry can give them different ids, and an id is paid once.
type stamps struct {
	mu                sync.Mutex
	lastMs            map[wire.Hash]int64 // It is dropped once the clock has passed them all.
	latestMs, clockMs int64
	offsetsMs         map[int64]map[wire.Hash]int64 // For each fixed time that has not passed.
}

func (s *stamps) nextMs(terms wire.Hash) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	nowMs := time.Now().UnixMilli()
	if nowMs > s.latestMs || nowMs < s.clockMs-time.Minute.Milliseconds() { // A fast clock's times must not outlast it.
		s.lastMs, s.latestMs = map[wire.Hash]int64{}, 0
	}
	atMs := max(nowMs, s.lastMs[terms]+1)
	s.lastMs[terms], s.latestMs, s.clockMs = atMs, max(s.latestMs, atMs), nowMs
	return atMs
}

// nextOffsetMs is for an order that ends at a fixed time. It returns how far from that its transfer is to expire.
func (s *stamps) nextOffsetMs(terms wire.Hash, endMs int64) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	nowMs := time.Now().UnixMilli()
	if s.offsetsMs == nil {
		s.offsetsMs = map[int64]map[wire.Hash]int64{}
	}
	if s.offsetsMs[endMs] == nil {
		maps.DeleteFunc(s.offsetsMs, func(endMs int64, _ map[wire.Hash]int64) bool { return endMs < nowMs })
		s.offsetsMs[endMs] = map[wire.Hash]int64{}
	}
	s.offsetsMs[endMs][terms] = cmp.Or(s.offsetsMs[endMs][terms], nowMs%scatterMs) + 1
	return s.offsetsMs[endMs][terms]
}

// hasOffsets reports whether a transfer was dated from that fixed time, and not by our clock.
func (s *stamps) hasOffsets(endMs int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.offsetsMs[endMs] != nil || endMs < time.Now().UnixMilli() // Those may have been dropped.
}
