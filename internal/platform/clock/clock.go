// Package clock is the seam through which a node reads the time of day, so that a rehearsal can give
// it a wrong one. Durations and timeouts use package time directly.
package clock

import "time"

// Clock returns the time of day. The nil Clock is the system's.
type Clock func() time.Time

// Now returns the time of day.
func (c Clock) Now() time.Time {
	if c == nil {
		return time.Now()
	}
	return c()
}

// NowMs returns Unix milliseconds.
func (c Clock) NowMs() uint64 { return uint64(max(c.Now().UnixMilli(), 0)) }

// Until returns how long it is to a time in Unix milliseconds, which is negative once it has passed.
func (c Clock) Until(timeMs uint64) time.Duration { return time.UnixMilli(int64(timeMs)).Sub(c.Now()) }
