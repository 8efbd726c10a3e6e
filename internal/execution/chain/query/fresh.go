package query

import (
	"cmp"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// CheckClock fails while a quorum's blocks show that the clock is slow. Old blocks then seem fresh by it.
func (r *Reader) CheckClock() error {
	m := r.peek()
	if m.signals.ClockBehind.Left(m.at) > 0 || m.Final != nil && m.Final.Header.TimeMs > m.at.WallMs()+uint64(clock.Tolerance.Milliseconds()) {
		return readiness.ClockBehind().Err()
	}
	return nil
}

// CheckFresh returns nil if the finalized block may answer a fresh read that was asked at askedMs. It rests on that
// block's age alone, so it holds even while the node wrongly believes that it is in touch. slowBy is how far the
// clock is behind most peers'. Blocks do not show that on a slow line, where an old one comes just as the clock reaches its date.
func (r *Reader) CheckFresh(askedMs uint64, maxAge, slowBy time.Duration) error {
	m := r.peek()
	return m.checkFresh(m.Final, askedMs, maxAge, slowBy)
}

// CheckFreshProof is [Reader.CheckFresh] for the block at [Reader.ProvedHeight].
func (r *Reader) CheckFreshProof(askedMs uint64, maxAge, slowBy time.Duration) error {
	m := r.peek()
	return m.checkFresh(m.proved, askedMs, maxAge, slowBy)
}

func (m *Moment) checkFresh(block *archive.Record, askedMs uint64, maxAge, slowBy time.Duration) error {
	if err := m.checkFinal(); err != nil || block == nil {
		return cmp.Or(err, errStateGone)
	}
	dateMs := int64(block.Header.TimeMs) - slowBy.Milliseconds() // By this node's clock, as askedMs is.
	age := max(m.ageOf(block, m.arrivals.final), sinceDate(m.at, block.Header.TimeMs)+slowBy)
	if maxAge > 0 {
		dateMs = int64(m.at.WallMs()) - age.Milliseconds()
	}
	if dateMs <= rest.FreshAfterMs(int64(askedMs), maxAge) {
		return readiness.Behind.Becausef("its finalized block is %v old, so it cannot tell what is final now", age).Err()
	}
	return nil
}
