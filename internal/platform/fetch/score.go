package fetch

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

const (
	// scoreLasts is how long a measurement is believed. A peer that was slow is then tried again.
	scoreLasts = 2 * time.Minute
	scoresMax  = 1024
	// A peer that has sent under stalledBytesPerSecond is asked no sooner than those that are [Unlikely].
	stalledBytesPerSecond = 4 << 10
	// callerDiscount divides a caller's score. Anyone can call, earn a score and then stall, from any number of subnets.
	callerDiscount = 4
	// A peer serves eight requests at once.
	peerRequestsMax, peerBytesMax = 8, 4 << 20
	// A peer's answers share its pace, and so end together. One that has sent no piece yet is asked for little unless it stays alone.
	// Else the first to connect would get all the first pieces, and the one that is needed first would take as long as eight.
	unscoredBytesMax = 2 * pieceBytes
)

// An origin is what a score is kept for, so that a new identity does not wipe it out. A chosen peer does not
// suffer for the callers in its subnet. A host that is not connected has no subnet, and goes by its name.
type origin struct {
	subnet p2p.Subnet
	chosen bool
	name   p2p.PeerID
}

func originOf(remote p2p.Remote) origin {
	if remote.Subnet == (p2p.Subnet{}) {
		return origin{name: remote.ID}
	}
	return origin{subnet: remote.Subnet, chosen: remote.Chosen}
}

// A score is how fast an origin has lately sent what passed its check.
type score struct {
	bytesPerSecond float64
	at             time.Time
	verifiedBytes  int64 // In all.
	// sentPiece says that the score rests on more than the small answers with which a catch-up begins, such as headers.
	sentPiece bool
}

func (f *Fetcher) scoreOf(remote p2p.Remote, now time.Time) (s score, known bool) {
	s, _ = f.scores.Peek(originOf(remote))
	return s, now.Sub(s.at) < scoreLasts
}

// credit scores a request by all that its source delivered meanwhile. A score can only double, so that
// a peer cannot make up for a stall with one quick answer.
func (f *Fetcher) credit(w *want, r *request, now time.Time) {
	s, known := f.scoreOf(r.from, now)
	s.verifiedBytes += max(r.arrival.Bytes.Load(), pieceBytes)
	speed := perSecond(s.verifiedBytes-r.verifiedBytes, now.Sub(r.began))
	if known {
		speed = min(speed, 2*max(s.bytesPerSecond, flowingBytesPerSecond))
	}
	s.bytesPerSecond, s.at, s.sentPiece = speed, now, known && s.sentPiece || w.Need >= Ahead
	f.scores.Add(originOf(r.from), s)
}

// lower brings a score down to a speed. It never raises one, since the bytes behind it are not verified.
func (f *Fetcher) lower(remote p2p.Remote, speed float64, now time.Time) {
	s, known := f.scoreOf(remote, now)
	if !known {
		s.bytesPerSecond = flowingBytesPerSecond
	}
	s.bytesPerSecond, s.at = max(min(s.bytesPerSecond, speed), 1), now
	f.scores.Add(originOf(remote), s)
}

// Discredit takes away the score of a peer whose answer has failed a check that could only be made later.
func (f *Fetcher) Discredit(remote p2p.Remote) {
	f.update(func() { f.lower(remote, 0, time.Now()) })
}

// A load is what is on order at one origin.
type load struct {
	requests int
	bytes    int64
}

func (f *Fetcher) loads() map[origin]load {
	loads := map[origin]load{}
	for r := range f.requests {
		l := loads[originOf(r.from)]
		loads[originOf(r.from)] = load{l.requests + 1, l.bytes + max(r.bytesLeft(), pieceBytes)}
	}
	return loads
}

// choose returns the source that would answer soonest, of those with the best odds. One that has no score is taken to be
// as quick as the quickest. After a first try the chosen peers come first, so that callers cannot fill every attempt.
//
// If that source is full, a piece that is not awaited goes to one that has room and would send it within the horizon. A far peer
// that has one request at a time looks slow, and would otherwise never be asked for more.
func (f *Fetcher) choose(w *want, open []Source, awaited bool, now time.Time) (_ Source, full bool) {
	type ranked struct {
		Source
		passed  int
		seconds float64
		full    bool
	}
	quickest, loads := float64(flowingBytesPerSecond), f.loads()
	for _, source := range open {
		if s, known := f.scoreOf(source.Remote, now); known {
			quickest = max(quickest, s.bytesPerSecond)
		}
	}
	all := make([]ranked, len(open))
	for i, source := range open {
		speed, load := quickest, loads[originOf(source.Remote)]
		r := ranked{Source: source, full: load.requests >= peerRequestsMax || load.bytes >= peerBytesMax}
		s, known := f.scoreOf(source.Remote, now)
		if known {
			speed = s.bytesPerSecond
			r.full = r.full || float64(load.bytes) > speed*horizon.Seconds()
		}
		if tried := known && s.sentPiece; !tried && (len(open) > 1 || !f.settled) && load.bytes >= unscoredBytesMax {
			// It must not stay the best, or a few chosen peers would leave all the callers idle for a round trip.
			r.full, speed = true, speed/callerDiscount
		}
		if speed < stalledBytesPerSecond {
			r.Odds = max(r.Odds, Unlikely)
		} else if !source.Chosen {
			speed /= callerDiscount
		}
		if w.trials[source.ID].lost && len(w.requests) > 0 {
			r.Odds = math.MaxInt
		}
		if w.asked > 0 && !source.Chosen {
			r.passed = 1
		}
		r.seconds = float64(load.bytes+max(int64(w.Bytes), pieceBytes)) / speed
		all[i] = r
	}
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	slices.SortStableFunc(all, func(a, b ranked) int {
		return cmp.Or(cmp.Compare(a.Odds, b.Odds), cmp.Compare(a.passed, b.passed), cmp.Compare(a.seconds, b.seconds))
	})
	best := all[0]
	standsIn := func(r ranked) bool { return !r.full && r.Odds == best.Odds && r.seconds <= horizon.Seconds() }
	if i := slices.IndexFunc(all, standsIn); best.full && !awaited && i >= 0 {
		best = all[i]
	}
	return best.Source, best.full
}
