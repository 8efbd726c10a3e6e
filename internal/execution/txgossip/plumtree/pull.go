package plumtree

const (
	// pullAfterMs is how much sooner than its push a transfer may be announced, by the luck of the beats.
	pullAfterMs = 250
	// One announcer is asked, then two more, then all the rest and any that come later.
	pullEveryMs = 400
	pullRounds  = 3
	// wantLastsMs after the last round, a transfer that has not come is forgotten.
	wantLastsMs = 2000
	// forgiveEveryMs is how often half of a peer's unanswered pulls are forgotten, since messages do get lost.
	forgiveEveryMs = 30_000
	// wantsMax bounds the announcements of one peer that are waited on.
	wantsMax = 4096
)

// A want is a transfer that has been announced, and has not come.
type want struct {
	key    Key
	offers []offer // Nil once it has come.
	round  int
	dueMs  uint64
}

func (r *Router) want(nowMs uint64, l *link, key Key) {
	w := r.wanted[key]
	if l.wants >= wantsMax || (w != nil && indexOf(w.offers, l) >= 0) {
		return
	}
	if w == nil {
		w = &want{key: key, offers: r.store.offers(), dueMs: nowMs + pullAfterMs}
		r.wanted[key], r.pulls[0] = w, append(r.pulls[0], w)
	}
	l.wants++
	w.offers = append(w.offers, offer{by: l, atMs: uint32(nowMs)})
	if w.round == pullRounds {
		w.ask(1)
	}
}

// fulfil stops waiting for a transfer, and returns the offers that were made of it.
func (r *Router) fulfil(key Key) []offer {
	w := r.wanted[key]
	if w == nil {
		return r.store.offers()
	}
	delete(r.wanted, key)
	offers := w.offers
	for _, o := range offers {
		o.by.wants--
	}
	w.offers = nil
	return offers[:min(len(offers), offersMax)]
}

func (r *Router) pull(nowMs uint64) {
	if nowMs >= r.forgivesMs {
		r.forgivesMs = nowMs + forgiveEveryMs
		for _, l := range r.peers {
			l.owes /= 2
		}
	}
	for round := range r.pulls {
		queue := &r.pulls[round]
		due := 0
		for due < len(*queue) && (*queue)[due].dueMs+r.patienceMs(nowMs) <= nowMs {
			due++
		}
		taken := shift(queue, due)
		for _, w := range taken {
			if w.offers != nil {
				r.advance(nowMs, w)
			}
		}
		clear(taken)
	}
}

func (r *Router) advance(nowMs uint64, w *want) {
	switch w.round++; {
	case w.round < pullRounds:
		w.ask(w.round)
		w.dueMs = nowMs + pullEveryMs
	case w.round == pullRounds:
		w.ask(len(w.offers))
		w.dueMs = nowMs + wantLastsMs
	default:
		r.fulfil(w.key)
		return
	}
	r.pulls[w.round] = append(r.pulls[w.round], w)
}

// ask turns to the announcers with the fewest unanswered pulls, and among equals to the earliest.
func (w *want) ask(count int) {
	for range count {
		var best *offer
		for i := range w.offers {
			if o := &w.offers[i]; !o.pulled && o.by.isPeer && (best == nil || o.by.owes < best.by.owes) {
				best = o
			}
		}
		if best == nil {
			return
		}
		best.pulled = true
		best.by.owes++
		best.by.next.Pulled = append(best.by.next.Pulled, w.key)
	}
}
