// Package activity remembers a node's last ten minutes, so that a page that has just been opened can plot them.
//
// It is for people to look at: nothing that the node does depends on it. It takes a fixed amount of memory, is
// never written to disk, and has no clock of its own.
package activity

import (
	"math"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	// Interval is the time that one sample covers, and Span the time that they all do.
	Interval = 5 * time.Second
	Span     = 10 * time.Minute

	samplesMax = int(Span / Interval)
	// finalizationsMax covers the span, at more than one finalization a second.
	finalizationsMax = 1024

	// Waits are counted in buckets that each end 2% later than the one before: from 50 ms to over 20 minutes.
	waitBuckets  = 512
	waitFirstMs  = 50
	bucketGrowth = 1.02
)

// Log is the record. Its zero value is empty, and it may be used from several goroutines.
type Log struct {
	mu            sync.Mutex
	waits         waits // Since the last sample.
	samples       []sample
	finalizations []finalization
}

type sample struct {
	rest.ActivitySample

	at time.Time
}

// finalization says that the blocks above one height, up to another, became final together.
type finalization struct{ above, upTo, atMs uint64 }

type waits struct {
	buckets   [waitBuckets]int
	count     int
	longestMs uint64
}

// Waited counts one client's wait.
func (l *Log) Waited(wait time.Duration) {
	ms := uint64(max(wait.Milliseconds(), 0))
	bucket := int(math.Ceil(math.Log(float64(max(ms, waitFirstMs))/waitFirstMs) / math.Log(bucketGrowth)))
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waits.buckets[min(bucket, waitBuckets-1)]++
	l.waits.count++
	l.waits.longestMs = max(l.waits.longestMs, ms)
}

// quantile rounds up, so that it never makes the wait look shorter than it was.
func (w *waits) quantile(share float64) uint64 {
	left := int(math.Ceil(share * float64(w.count)))
	for i, count := range w.buckets[:waitBuckets-1] {
		if left -= count; left <= 0 {
			return min(uint64(math.Ceil(waitFirstMs*math.Pow(bucketGrowth, float64(i)))), w.longestMs)
		}
	}
	return w.longestMs
}

// Sample ends an interval. It adds the waits since the last one to what the caller has measured.
func (l *Log) Sample(at time.Time, measured rest.ActivitySample) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if w := &l.waits; w.count > 0 {
		measured.Waits, measured.WaitMedianMs, measured.WaitP99Ms = w.count, new(w.quantile(0.5)), new(w.quantile(0.99))
	}
	l.waits = waits{}
	l.samples = appendBounded(l.samples, sample{measured, at}, samplesMax)
}

// Samples returns those of the last [Span], oldest first. They are dated by their age, back from nowMs, so a
// step of the wall clock moves them all together and leaves them in order.
func (l *Log) Samples(now time.Time, nowMs uint64) []rest.ActivitySample {
	l.mu.Lock()
	defer l.mu.Unlock()
	recent := make([]rest.ActivitySample, 0, len(l.samples))
	for _, s := range l.samples {
		if age := max(now.Sub(s.at), 0); age <= Span {
			s.TimeMs = nowMs - min(uint64(age.Milliseconds()), nowMs)
			recent = append(recent, s.ActivitySample)
		}
	}
	return recent
}

// Finalized notes when the node saw the blocks above one height, up to another, become final.
func (l *Log) Finalized(above, upTo, atMs uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.finalizations = appendBounded(l.finalizations, finalization{above, upTo, atMs}, finalizationsMax)
}

// FinalizedAtMs returns when the node saw the block at a height become final, or nil if it does not remember.
func (l *Log) FinalizedAtMs(height uint64) *uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, f := range l.finalizations {
		if f.above < height && height <= f.upTo {
			return new(f.atMs)
		}
	}
	return nil
}

func appendBounded[T any](list []T, item T, countMax int) []T {
	return append(list[max(len(list)+1-countMax, 0):], item)
}
