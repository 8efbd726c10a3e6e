package spread

const (
	// pullAfterMs is how much sooner than its push a transfer may be announced, by the luck of the beats.
	pullAfterMs = 250
	// One announcer is asked, then two more, then all the rest and any that come later.
	pullEveryMs = 400
	pullRounds  = 3
	// wantLastsMs after the last round, a transfer that has not come is forgotten.
	wantLastsMs = 2000
	// wantsMax bounds the announcements of one peer that are waited on.
	wantsMax = 4096
)

// A want is a transfer that has been announced, and has not come.
type want struct {
	key    Key
	offers []offer // Nil once it has come.
	asked  int     // How many of those have been asked for it.
	round  int
	dueMs  uint64
}

func (r *Router) want(nowMs uint64, l *link, key Key) {
	w := r.wanted[key]
	if l.wants >= wantsMax || (w != nil && indexOf(w.offers, l) >= 0) {
		return
	}
	if w == nil {
		w = &want{key: key, offers: make([]offer, 0, r.policy.Feeders), dueMs: nowMs + pullAfterMs}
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
		return make([]offer, 0, r.policy.Feeders)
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
	for round := range r.pulls {
		queue := &r.pulls[round]
		due := 0
		for due < len(*queue) && (*queue)[due].dueMs <= nowMs {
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

func (w *want) ask(count int) {
	for ; count > 0 && w.asked < len(w.offers); w.asked++ {
		if l := w.offers[w.asked].by; l.isPeer {
			l.next.Pulled = append(l.next.Pulled, w.key)
			count--
		}
	}
}
