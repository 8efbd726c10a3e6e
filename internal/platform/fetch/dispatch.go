package fetch

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

// isServed reports whether a want has a request to rely on. One that flows is left alone for a while, and
// for as long again if it is nearly through.
func (f *Fetcher) isServed(w *want, now time.Time) bool {
	unraced := f.unraced(w)
	return len(w.requests) >= requestsPerWantMax || slices.ContainsFunc(w.requests, func(r *request) bool {
		age := now.Sub(r.began)
		nearlyThrough := r.arrival.Size.Load() > 0 && r.secondsLeft(now) < unraced.Seconds() && age < 2*unraced
		return r.isWhole() || !r.late && (age < unraced || nearlyThrough)
	})
}

func (f *Fetcher) isAwaited(w *want) bool {
	return w.Need < Ahead || w.first || w.Awaited != nil && w.Awaited()
}

// mayAsk reports whether there is room, or cause, for one more request for a want that is not served.
//
// What is awaited may go beyond the budget, which is also how a wider line is found. But if it has a slow answer coming, or
// had one that was shed, the line may well be full. The request is then a probe, and those are few.
func (f *Fetcher) mayAsk(w *want, awaited bool, room int64, now time.Time) (may, probes bool) {
	pause := f.unraced(w)
	if f.line.mayBeFull(now) {
		pause = 2 * slowAfter << min(f.line.failedProbes, probeDoublingsMax) // That lets a slow answer end.
	}
	mayProbe := awaited && now.Sub(f.line.probedAt) >= pause
	switch flowing := slices.IndexFunc(w.requests, func(r *request) bool { return !r.late }); {
	case flowing >= 0 && awaited && room > w.requests[flowing].size(), flowing < 0 && room > 0:
		return true, false
	case awaited && w.sheds > 0 && len(w.requests) == 0 && f.hasItsTurn(w, now):
		return true, false
	case flowing >= 0, w.sheds > 0 && len(w.requests) == 0:
		return mayProbe, true
	}
	return awaited, false
}

// hasItsTurn reports whether a want that was shed has waited long, and for none that is older than itself.
func (f *Fetcher) hasItsTurn(w *want, now time.Time) bool {
	return now.Sub(w.shedAt) >= 2*slowAfter && !slices.ContainsFunc(f.queue, func(other *want) bool {
		return len(other.requests) > 0 && other.firstAskedAt.Before(w.firstAskedAt) && f.isAwaited(other)
	})
}

// room returns how many more bytes may be asked for ahead of need.
func (f *Fetcher) room(now time.Time) int64 {
	room, count := f.line.budget(), 0
	if f.config.ShortQueue && f.line.isNarrow() && f.pieceGuess(now) <= budgetBytesMin { // A larger piece is a long queue by itself.
		room = pieceBytes
	}
	for r := range f.requests {
		// One that is late takes none of the line, if it is silent or the line has brought others past it.
		if count++; !r.late || !r.heardAt.IsZero() && !r.isOutrun(now) {
			room -= r.bytesLeft()
		}
	}
	if f.line.width == 0 && count >= firstRequestsMax {
		return 0
	}
	if f.line.clearing {
		room -= f.line.owedBytes
	}
	return room
}

// HasRoom reports whether the budget leaves so many bytes for what is fetched in another way, and is needed later than any want.
func (f *Fetcher) HasRoom(bytes int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.queue) == 0 || f.room(time.Now()) >= int64(bytes)
}

// dispatch asks for each want that has no request to rely on, as far as the budget goes.
func (f *Fetcher) dispatch(now time.Time) {
	room := f.room(now)
	for _, w := range slices.Clone(f.queue) {
		if f.isServed(w, now) {
			continue
		}
		awaited := f.isAwaited(w)
		may, probes := f.mayAsk(w, awaited, room, now)
		if !may || f.gathering && !awaited {
			continue
		}
		open, waiting := w.candidates(now, slices.ContainsFunc(w.requests, func(r *request) bool { return now.Sub(r.began) >= f.unraced(w) }))
		if len(open) > 0 {
			if source, full := f.choose(w, open, awaited, now); awaited || !full {
				f.ask(w, source.Remote, probes, now)
				if room = min(room, f.room(now)); w.Need == Ahead && errors.Is(w.err, p2p.ErrBusy) {
					room = 0 // The pieces behind it must not get there first.
				}
				continue
			}
		}
		if len(w.requests) == 0 && len(open) == 0 && !waiting {
			f.remove(w, w.err)
		} else if len(w.requests) == 0 && w.Need == Ahead {
			room = 0 // Its peers are full, and the pieces behind it must not take the next place.
		}
	}
}

func (f *Fetcher) ask(w *want, from p2p.Remote, probes bool, now time.Time) {
	t := w.trials[from.ID]
	if t.state == untried {
		w.asked++
	}
	t.state, w.firstAskedAt = asking, cmp.Or(w.firstAskedAt, now)
	s, _ := f.scoreOf(from, now)
	r := &request{
		from: from, guess: int64(w.Bytes), meter: newMeter(now, 0), began: now, lineBytes: f.lineBytes(), verifiedBytes: s.verifiedBytes,
	}
	if w.Need == Ahead && w.sheds == 0 {
		r.guess = max(r.guess, f.pieceGuess(now))
	}
	if r.probes = probes; probes {
		f.line.probedAt = now
		f.line.failedProbes++ // Until it is answered.
	}
	w.requests = append(w.requests, r)
	w.launch(r)
}

// pieceGuess is how large the next piece may be, by the last and by those that are coming.
func (f *Fetcher) pieceGuess(now time.Time) int64 {
	guess := f.line.lastPieceBytes
	for r := range f.requests {
		if r.bytesLeft() > 0 && !r.isOutrun(now) {
			guess = max(guess, r.arrival.Size.Load())
		}
	}
	return guess
}
