package fetch

import (
	"cmp"
	"slices"
	"time"
)

// review measures the line and the requests, and finds those that are late or too slow.
func (f *Fetcher) review(now time.Time) {
	f.queue[0].first, f.settled = true, true
	strained := false
	for r := range f.requests {
		bytes := r.arrival.Bytes.Load()
		if r.meter.read(now, bytes); bytes > 0 {
			r.heardAt = cmp.Or(r.heardAt, now)
		}
		if r.meter.speed() > 0 {
			r.movedAt = now
		}
		strained = strained || bytes > 0 && !r.isWhole() && now.Sub(r.began) > horizon
	}
	f.line.tick(now, f.lineBytes(), f.discardedBytes(), strained)
	for _, w := range f.queue {
		for _, r := range w.requests {
			// An answer that waits behind others on a full line looks silent. Votes cannot wait to find that out.
			excused := f.line.clearing || f.line.mayBeFull(now) && (w.Need != Vote || !r.heardAt.IsZero())
			age, speed := now.Sub(r.began), r.meter.speed()
			r.late = age >= f.config.Patience && !r.isWhole() && (r.isOutrun(now) || speed < flowingBytesPerSecond && !excused)
			if r.late {
				f.lower(r.from, r.average(now), now)
			}
			if r.late && now.Sub(cmp.Or(r.movedAt, r.began)) >= f.config.Timeout {
				r.drop()
			}
		}
	}
	f.shed(now)
}

// shed drops the answers that only take the line from others. Of those to one want it keeps the soonest. Of those that are
// slow it keeps one, since they may be sharing a narrow line, and would all time out together.
func (f *Fetcher) shed(now time.Time) {
	type answer struct {
		*want
		*request
		rank int
	}
	var slow []answer
	for i, w := range f.queue {
		measured := slices.DeleteFunc(slices.Clone(w.requests), func(r *request) bool {
			return r.heardAt.IsZero() || now.Sub(r.heardAt) < f.config.Patience || r.isWhole()
		})
		if len(measured) == 0 {
			continue
		}
		kept := measured[0]
		for _, r := range measured { // Speeds on a full line are noisy, so the oldest gives way only to one that is clearly sooner.
			if r.secondsLeft(now) < kept.secondsLeft(now)*2/3 {
				kept = r
			}
		}
		for _, r := range measured {
			if r != kept {
				f.drop(w, r, now)
			}
		}
		if kept.secondsLeft(now) > slowAfter.Seconds() && !f.line.isQuickening() {
			// Those that are awaited go by their age, so that no new want can take the line from an old one.
			rank := i
			if f.isAwaited(w) {
				rank = -1
			}
			slow = append(slow, answer{w, kept, rank})
		}
	}
	slices.SortStableFunc(slow, func(a, b answer) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), a.firstAskedAt.Compare(b.firstAskedAt))
	})
	fastest := 0.0
	for _, a := range slow {
		// One that comes far faster than those before it is not what holds them up, and a cheap drip must not displace it.
		if speed := a.average(now); speed > 3*fastest {
			fastest = speed
		} else {
			f.drop(a.want, a.request, now)
		}
	}
}

// drop sheds a request. Its source may be asked again.
func (f *Fetcher) drop(w *want, r *request, now time.Time) {
	if w.sheds < shedsMax {
		f.lower(r.from, r.average(now), now)
		f.withdraw(w, r)
		w.Bytes, w.sheds, w.shedAt, f.line.probedAt = max(w.Bytes, int(r.size())), w.sheds+1, now, now
		r.shed, *w.trials[r.from.ID] = true, trial{state: pending, lost: len(w.requests) > 0}
		r.drop()
	}
}
