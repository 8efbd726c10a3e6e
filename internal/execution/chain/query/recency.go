package query

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// A cut looks just like a late block. The lease must outlast the latest honest block, since its end makes a node unready.
// A head's life can be far shorter, since its end only makes a read wait for the next.
//
// These spans are for slots of up to [usualSlot], and grow with a longer one. A slow pace keeps a head in service for longer,
// but then as one that may be stale: the slow spell may have ended just as the node was cut off.
const (
	usualSlot = 2 * time.Second
	// On links of ordinary length payloads are at most usualGap apart, and come within usualTrip of their dates.
	usualGap, usualTrip = 750 * time.Millisecond, time.Second
	// gapsKept payloads show the pace, and a slow one stretches a head's spans by stretchMax at most.
	gapsKept, stretchMax = 8, 3
	// headLife is how long a payload is the head, from its arrival. No time of day enters into it.
	headLife = 1500 * time.Millisecond
	// headAgeMax keeps out any head that is dated so long ago. It allows for the trip, and for a clock that is 2 s fast.
	headAgeMax = 4 * time.Second
	// supersededLife is how long a head outlasts the news that a later block is final. That leaves the news a [headLife] to come.
	supersededLife = 500 * time.Millisecond
	// unheardLife is how long a head outlasts the coming of a fork choice that is kept waiting.
	unheardLife = time.Second
	// lagSlack is how much later than usual a head may come with its whole life. What a cut has queued comes later.
	lagSlack = 500 * time.Millisecond
	// finalAgeMax is the age of a finalized block that shows a stall, even while heads come.
	finalAgeMax = 8 * time.Second
	// quorumWordMax is how old the newest slot may be in which a node that is in touch has heard from the validators.
	quorumWordMax = 4 * usualSlot
	// lateRunMax is how long every head may come too late to be served, before that is a fault. The lease allows as long for one.
	lateRunMax = 8 * usualSlot
)

// arrivals is when the head and the finalized block became so, by the monotonic clock.
type arrivals struct {
	head, final time.Time
	// headLag is how long after its date the head came, and usualLag the least of those lately. That is the
	// trip and the clock's error. It falls at once, and rises too slowly for a backlog to move it, but see [arrivals.steadyLag].
	headLag, usualLag time.Duration
	// learned is the most that usualLag can have risen from zero since the start.
	learned time.Duration
	// lateFrom is when the first came of the payloads that have all been too old to serve, or zero if the head was not.
	lateFrom time.Time
	// nextFinalMs is the date of the block that should be final next, or zero if there is none yet.
	nextFinalMs uint64
	// gaps are those between the dates of the latest payloads, and lags each latest headLag. The newest are last.
	gaps, lags [gapsKept]time.Duration
}

func (a *arrivals) note(old, next *Ledger, now clock.Reading) {
	if next.finalHeight() != old.finalHeight() {
		a.final = now.Mono
	}
	if old.Head == nil || old.Head.Hash != next.Head.Hash {
		a.noteGap(old.Head, next.Head)
		rise := min(now.Mono.Sub(a.head), time.Second) / 8
		a.head, a.headLag = now.Mono, sinceDate(now, next.Head.Header.TimeMs)
		push(&a.lags, a.headLag)
		rise = max(rise, a.steadyLag()-a.usualLag)
		a.usualLag, a.learned = max(-clock.Tolerance, min(a.headLag, a.usualLag+rise)), a.learned+rise
		if next.Head.Header.Kind != ledger.KindStaked {
			// A miner may date its block ahead, and a node may start before the genesis. Neither shows that the clock is slow.
			a.usualLag = max(0, a.usualLag)
			a.learned = a.usualLag
		}
		if next.Head.Header.Kind != ledger.KindStaked || a.headLag < a.paced(next, headAgeMax) {
			a.lateFrom = time.Time{}
		} else if a.lateFrom.IsZero() {
			a.lateFrom = now.Mono
		}
	}
	if a.nextFinalMs = 0; next.Final != nil {
		if child := next.AncestorAt(next.Head, next.finalHeight()+1); child != nil {
			a.nextFinalMs = child.Header.TimeMs
		}
	}
}

// noteGap gives each block of a leap the mean gap.
func (a *arrivals) noteGap(old, next *archive.Record) {
	if old == nil || old.Header.Kind != ledger.KindStaked || next.Header.Height <= old.Header.Height {
		return
	}
	blocks := next.Header.Height - old.Header.Height
	gap := time.Duration(int64(next.Header.TimeMs)-int64(old.Header.TimeMs)) * time.Millisecond / time.Duration(blocks)
	for range min(blocks, gapsKept) {
		push(&a.gaps, gap)
	}
}

func push(latest *[gapsKept]time.Duration, newest time.Duration) {
	copy(latest[:], latest[1:])
	latest[gapsKept-1] = newest
}

// pace is the gap that all the latest payloads but one have reached.
func (a *arrivals) pace() time.Duration {
	gaps := a.gaps
	slices.Sort(gaps[:])
	return gaps[1]
}

// steadyLag is the least of the latest lags if the chain is slow and its heads have kept its pace, and otherwise no more than
// usualLag. A backlog never does that, since it comes faster than it was made. Rising an eighth of a second a block,
// usualLag would take most of a minute to reach the lag of very slow links.
func (a *arrivals) steadyLag() time.Duration {
	least, pace := slices.Min(a.lags[:]), a.pace()
	if pace <= usualGap || slices.Max(a.lags[:])-least >= pace {
		return a.usualLag
	}
	return least
}

// superseded is the consensus layer's word that a block after the head is final. It is zero while there is none.
type superseded struct {
	// headUntil is when the head's life ends for that, by the monotonic clock.
	headUntil time.Time
	// lateFrom is when the first came of the choices whose heads have all been past that, or zero if the last was not.
	lateFrom time.Time
}

// ChoiceCame is told of a fork choice that has yet to have its turn, and can only shorten the head's life. A busy engine
// makes a choice wait, and hears no other meanwhile, so it must suppose that a later block will soon be final.
func (p *Publisher) ChoiceCame(supersededMs uint64) {
	r := p.Reader
	next := superseded{headUntil: r.lifeAfter(supersededMs)}
	if last := r.superseded.Load(); last != nil {
		if next.lateFrom = last.lateFrom; last.headUntil.Before(next.headUntil) {
			return
		}
	}
	r.superseded.Store(&next)
}

// ChoiceTaken is told of the same choice, once its head is the engine's. It wakes nobody, so a [Publisher.Signal] must follow.
func (p *Publisher) ChoiceTaken(supersededMs uint64) {
	r := p.Reader
	if supersededMs == 0 {
		r.superseded.Store(nil)
		return
	}
	now, next := r.config.Clock.Mono(), superseded{headUntil: r.lifeAfter(supersededMs)}
	if next.headUntil.Before(now) {
		next.lateFrom = cmp.Or(r.lastSuperseded().lateFrom, now)
	}
	r.superseded.Store(&next)
}

func (r *Reader) lastSuperseded() superseded { return *cmp.Or(r.superseded.Load(), &superseded{}) }

// lifeAfter is when the life ends of a head that was superseded at a time of day. For zero, that is not known.
func (r *Reader) lifeAfter(supersededMs uint64) time.Time {
	now, m := r.config.Clock.Read(), r.now.Load()
	if supersededMs == 0 {
		return now.Mono.Add(m.scaled(unheardLife))
	}
	return now.Mono.Add(m.scaled(supersededLife) - max(0, sinceDate(now, supersededMs)))
}

// since is how long ago a time was, and zero for one that is to come or is zero.
func (m *Moment) since(mono time.Time) time.Duration {
	if mono.IsZero() {
		return 0
	}
	return max(0, m.at.Mono.Sub(mono))
}

// paced stretches a span while payloads both come late and are nearly all dated far apart. The whole network is then slow,
// so a child takes as much longer to become final, and a head to become stale. The dates are the chain's, so a node's own
// line or clock stretches nothing. Nor do absent proposers, since the payloads between theirs keep the usual pace.
func (a *arrivals) paced(l *Ledger, span time.Duration) time.Duration {
	stretch := min(float64(a.pace())/float64(usualGap), float64(a.usualLag)/float64(usualTrip), stretchMax)
	return max(l.scaled(span), time.Duration(float64(span)*stretch))
}

func sinceDate(now clock.Reading, timeMs uint64) time.Duration {
	return time.Duration(int64(now.WallMs())-int64(timeMs)) * time.Millisecond
}

// ageOf goes by both clocks: the time of day may have been put back, and the monotonic one stops in a suspension.
func (m *Moment) ageOf(block *archive.Record, arrived time.Time) time.Duration {
	return max(sinceDate(m.at, block.Header.TimeMs), m.at.Mono.Sub(arrived).Truncate(time.Millisecond))
}

func (l *Ledger) scaled(span time.Duration) time.Duration {
	return span * time.Duration(max(l.SlotMs, uint64(usualSlot.Milliseconds()))) / time.Duration(usualSlot.Milliseconds())
}

// Recency is whether the chain here may stand for the network's just now.
type Recency struct {
	// Doubt says why the head may not be called the present one, and is zero if it may.
	Doubt readiness.Reason
	// Unsure says why a head that is served may yet be stale. An answer that rests on it is marked so, or else not given.
	Unsure readiness.Reason
	// Overdue is how long ago the head's life ended. A mined head's never does.
	Overdue time.Duration
	// Leased says that the lease holds, so that the next head may be on its way.
	Leased bool
	// OutOfTouch says that the node may have missed a final block. In a stall it has a Doubt, and yet the validators'
	// recent word shows that it has not. A node with a mined head goes by its lease.
	OutOfTouch bool
	// AlwaysLate says that blocks keep coming, and none has been recent enough to serve for as long as a lease allows for one.
	AlwaysLate bool

	HeadAge, FinalAge time.Duration
	// StaleAfter is the age of a finalized block from which a later one may have been final elsewhere for some time.
	StaleAfter time.Duration
}

// WhyNoDenial says why the node may not say that a transfer or its funds are in no block, and is zero if it may.
func (r Recency) WhyNoDenial() readiness.Reason {
	if r.OutOfTouch {
		return r.Doubt
	}
	return r.Unsure
}

// Sure reports whether the head may be called the present one, with no mark.
func (r Recency) Sure() bool { return r.Doubt.IsZero() && r.Unsure.IsZero() }

// NotCompared stands for the error of a clock that has yet to be compared with its peers'. Every head may then be stale.
const NotCompared = 1000*time.Hour + 1 // No count of milliseconds equals it.

// Recency reads only memory. confirmedMs is the start of the newest slot in which over a third of the stake has been
// heard at the node's position, or zero. slowBy is how far the clock is behind most peers', as timed by round trips, or [NotCompared].
func (r *Reader) Recency(confirmedMs uint64, slowBy time.Duration) Recency {
	m := r.peek()
	state, doubt := m.readiness()
	now := Recency{Doubt: doubt, Leased: state >= readiness.InTouch, HeadAge: m.ageOf(m.Head, m.arrivals.head)}
	mined, known := m.Head.Header.Kind != ledger.KindStaked, r.lastSuperseded()
	if !mined {
		knownSlowBy := slowBy
		if slowBy == NotCompared {
			knownSlowBy = 0
		}
		now.Overdue = m.overdue(func(span time.Duration) time.Duration { return m.arrivals.paced(&m.Ledger, span) }, knownSlowBy)
		now.Overdue = max(now.Overdue, m.since(known.headUntil))
	}
	if a := &m.arrivals; !a.lateFrom.IsZero() && a.head.Sub(a.lateFrom) >= m.scaled(lateRunMax) && doubt.IsZero() {
		now.AlwaysLate, now.Doubt = true, readiness.Clock.Becausef("every block reaches it too late to be called the head, the last "+
			"%v after its date: check that this machine's clock is not fast (NTP), and then its line and its load", a.headLag)
	} else if !mined && m.since(known.headUntil) > 0 {
		// However lately the validators have been heard, this is no stall, so nothing may be denied either.
		now.Unsure = readiness.Behind.Because("a later block may be final, and this node has yet to fetch or execute it; " +
			"if that lasts, check this machine's load and its line")
		now.Doubt, now.AlwaysLate = cmp.Or(doubt, now.Unsure), doubt.IsZero() && m.since(known.lateFrom) >= m.scaled(lateRunMax)
	} else if now.Overdue > 0 && doubt.IsZero() {
		now.Doubt = readiness.Peers.Becausef("its newest block is %v old, so it may be cut off, or the chain may have stalled", now.HeadAge)
	}
	if now.Overdue > 0 && doubt.IsZero() && slowBy > clock.Tolerance && slowBy != NotCompared {
		now.Doubt = readiness.Clock.Becausef("its clock is %v behind its peers', so blocks are old by the time that it takes them: %s",
			slowBy, readiness.ClockRemedy)
	}
	if !mined && now.Doubt.IsZero() && m.overdue(m.scaled, slowBy) > 0 {
		now.Unsure = readiness.Behind.Because("a later block may be final, since blocks are slow or its clock may be")
	}
	if mined || state == readiness.InTouch && !m.knowsNewest() {
		now.Unsure = doubt // It takes transfers, but a block that it has missed may hold any that it does not know.
	}
	now.OutOfTouch = !now.Doubt.IsZero() && (!mined || !now.Leased) && !m.hearsStall(state, doubt, confirmedMs)
	if m.Final != nil {
		now.FinalAge, now.StaleAfter = m.ageOf(m.Final, m.arrivals.final), m.staleAfter()
	}
	return now
}

// overdue is how long ago the head's life ended, given its spans and how slow the clock is. On a slow clock a late block seems
// prompt. The usual lag makes up for that once a prompt one has come, which a node that has just started may not have seen.
func (m *Moment) overdue(span func(time.Duration) time.Duration, slowBy time.Duration) time.Duration {
	a := &m.arrivals
	lived := m.at.Mono.Sub(a.head) + max(0, a.headLag-min(a.usualLag, a.learned-slowBy)-span(lagSlack))
	return max(0, lived-span(headLife), sinceDate(m.at, m.Head.Header.TimeMs)+slowBy-span(headAgeMax))
}

// staleAfter is the age that the finalized block has once its child has been due here for a head's life. A recent head
// does not show that finality is recent too: after a cut or a pause, blocks can come well before their finalizations.
func (m *Moment) staleAfter() time.Duration {
	a := &m.arrivals
	left := m.scaled(headLife)
	if a.nextFinalMs != 0 {
		left -= sinceDate(m.at, a.nextFinalMs) - a.usualLag
	}
	return min(m.scaled(finalAgeMax), m.ageOf(m.Final, a.final)+left)
}

// hearsStall reports whether the validators have lately been heard where the node is, and after its head was made.
func (m *Moment) hearsStall(state readiness.State, doubt readiness.Reason, confirmedMs uint64) bool {
	leased := state >= readiness.InTouch
	if confirmedMs == 0 { // The consensus process has yet to report.
		return leased && m.stalled()
	}
	// As a stall begins, one lease runs out a moment before the next is given. One that was taken back is zero.
	ranOut := state == readiness.FinalOnly && doubt.Cause == readiness.OtherLayer && m.signals.Lease != clock.Lease{}
	if !leased && (!ranOut || m.signals.Heard.Left(m.at) == 0) {
		return false
	}
	return confirmedMs > m.Head.Header.TimeMs && m.at.WallMs() < confirmedMs+uint64(m.scaled(quorumWordMax).Milliseconds())
}
