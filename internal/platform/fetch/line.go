package fetch

import (
	"context"
	"math"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

const (
	// horizon is how much of the line's time may be on order. It covers a long round trip several times, so the
	// budget grows quickly. More would only queue on a narrow line, in front of votes and pings.
	horizon = 5 * time.Second
	// pieceBytes is about what a long link carries in a round trip. A smaller answer takes as long.
	pieceBytes = 256 << 10
	// The budget always has room for two small pieces, and never for more memory than budgetBytesMax.
	budgetBytesMin, budgetBytesMax = 2 * pieceBytes, 32 << 20
	// firstRequestsMax may be out before the line has been measured.
	firstRequestsMax = 16
	// flowingBytesPerSecond show that an answer is coming, and twice that, which is half of the narrowest
	// line that a node can follow on, shows that the line may be full.
	flowingBytesPerSecond = 64 << 10
	// A line that may be full at under narrowBytesPerSecond is narrow. A link that is only long brings
	// more than that with the two pieces that a narrow line may have out, and so gets its budget back.
	narrowBytesPerSecond = 320 << 10
	// ticksPerPatience is how often the requests are looked at when nothing else happens.
	ticksPerPatience = 4
)

// A meter gives the recent speed of a count of bytes, from a reading at each of the last ticks.
type meter [ticksPerPatience + 1]struct {
	at    time.Time
	bytes int64
}

func newMeter(now time.Time, bytes int64) (m meter) {
	for range m {
		m.read(now, bytes)
	}
	return m
}

func (m *meter) read(now time.Time, bytes int64) {
	copy(m[:], m[1:])
	m[ticksPerPatience].at, m[ticksPerPatience].bytes = now, bytes
}

func (m *meter) speed() float64 {
	first, last := m[0], m[ticksPerPatience]
	return perSecond(last.bytes-first.bytes, last.at.Sub(first.at))
}

func perSecond(bytes int64, took time.Duration) float64 {
	return float64(bytes) / max(took, time.Millisecond).Seconds()
}

// A line is what is known of the node's own downlink. Junk counts too, since it cannot come faster than the line allows.
type line struct {
	meter
	endedBytes int64 // Of the requests that have ended.
	// width is the most bytes a second that it has lately brought, and zero until a piece has shown that.
	width  float64
	usedAt time.Time // When a piece was last wanted.
	// busyAt is when it last looked full, with an answer long on its way.
	busyAt time.Time
	// probedAt is when it was last tried with one request too many.
	probedAt     time.Time
	failedProbes int
	// lastPieceBytes is the size of the last piece, and a guess at the next.
	lastPieceBytes int64
	// All of an answer may be on its way when its request is dropped. The line is clearing while those bytes
	// come. discarded measures them, owedBytes more may come, and discardedBytes is the host's count.
	clearing                  bool
	discarded                 meter
	owedBytes, discardedBytes int64
}

// abandon takes a request off the line, whether or not all of its answer has come.
func (l *line) abandon(r *request) {
	l.endedBytes += r.arrival.Bytes.Load()
	if r.arrival.Size.Load() == 0 && l.clearing {
		l.owedBytes += max(r.guess, pieceBytes)
	} else if left := r.bytesLeft(); r.arrival.Size.Load() > 0 && left > 0 {
		l.owedBytes += left
	}
}

func (l *line) budget() int64 {
	if l.width == 0 {
		return budgetBytesMax
	}
	return min(max(int64(l.width*horizon.Seconds()), budgetBytesMin), budgetBytesMax)
}

func (l *line) isNarrow() bool {
	return l.width >= 2*flowingBytesPerSecond && l.width < narrowBytesPerSecond
}

func (l *line) mayBeFull(now time.Time) bool {
	return l.clearing || l.speed() >= 2*flowingBytesPerSecond || now.Sub(l.busyAt) < horizon
}

// isQuickening reports whether the line brings half as much again as just before, as while TCP's windows open.
func (l *line) isQuickening() bool {
	first, middle, last := l.meter[0], l.meter[ticksPerPatience/2], l.meter[ticksPerPatience]
	return last.bytes-middle.bytes > (middle.bytes-first.bytes)*3/2 && l.speed() >= flowingBytesPerSecond
}

// tick takes a reading. A low one counts only under strain, since otherwise little may have been asked for.
func (l *line) tick(now time.Time, bytes, discardedBytes int64, strained bool) {
	const keptUnderStrain = 0.8
	// Anyone can send what is discarded, so no more of it counts than was asked for.
	dropped := min(discardedBytes-l.discardedBytes, l.owedBytes)
	l.discardedBytes, l.owedBytes = discardedBytes, l.owedBytes-dropped
	l.discarded.read(now, l.discarded[ticksPerPatience].bytes+dropped)
	l.read(now, bytes)
	speed := l.speed() + l.discarded.speed()
	if l.clearing = l.discarded.speed() >= flowingBytesPerSecond/2; speed >= 2*flowingBytesPerSecond && strained {
		l.busyAt = now
	}
	switch {
	case strained && speed >= flowingBytesPerSecond:
		l.width = max(speed, l.width*keptUnderStrain)
	case l.width > 0:
		l.width = max(speed, l.width)
	}
}

// A request is one source's part in a want. The fetcher's lock guards all but its arrival.
type request struct {
	from    p2p.Remote
	arrival p2p.Arrival
	meter   meter
	guess   int64
	drop    context.CancelFunc

	began time.Time
	// heardAt and movedAt are the first and the last tick at which some of the answer had lately come.
	heardAt, movedAt time.Time
	// lineBytes and verifiedBytes are what the line, and its source, had brought when it began.
	lineBytes, verifiedBytes int64
	// rivalSpeed is the best at which a request that was made later has been answered.
	rivalSpeed float64
	// late says that it should not be relied on, and shed that it was dropped to make room.
	late, shed bool
	// probes says that it was made though the line may be full.
	probes bool
}

func (r *request) size() int64 {
	if announced := r.arrival.Size.Load(); announced > 0 {
		return announced
	}
	return r.guess
}

func (r *request) bytesLeft() int64 { return max(r.size()-r.arrival.Bytes.Load(), 0) }

// isWhole reports whether the answer has come, and is being checked.
func (r *request) isWhole() bool { return r.arrival.Size.Load() > 0 && r.bytesLeft() == 0 }

func (r *request) average(now time.Time) float64 {
	return perSecond(r.arrival.Bytes.Load(), now.Sub(r.began))
}

// secondsLeft is how long the answer needs at its recent speed, or at its average if that is better and it is not late.
func (r *request) secondsLeft(now time.Time) float64 {
	if r.heardAt.IsZero() {
		return math.Inf(1)
	}
	speed := r.meter.speed()
	if !r.late {
		speed = max(speed, r.average(now))
	}
	return float64(r.bytesLeft()) / max(speed, 1)
}

// isOutrun reports whether a later request shows that asking anew would be twice as quick.
func (r *request) isOutrun(now time.Time) bool {
	return r.rivalSpeed > 0 && (r.meter.speed() == 0 || r.secondsLeft(now) > 2*float64(r.size())/r.rivalSpeed)
}
