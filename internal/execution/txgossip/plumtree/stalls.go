package plumtree

import "slices"

// TCP holds back all that follows a lost packet until that has been sent again, a round trip later. A link that
// carries a message at every full beat therefore shows loss as a silence and then a burst, which is a stall.
// When most links stall, everything is late but does come, and the usual remedies for lateness only add to it.
const (
	// A stall is a silence of this length, and then burstMessages within burstMs. A longer one is an outage.
	stallMsMin, stallMsMax = 400, 4000
	burstMessages, burstMs = 4, BeatMs
	// A link's stall counts for stallCountsMs, and the finding that most links stall for lossLastsMs.
	stallCountsMs, lossLastsMs = 5000, 8000
	// patienceMsMax bounds what stalls add to the wait before a pull.
	patienceMsMax = 1500
)

// stalls is what one link has shown.
type stalls struct {
	heardMs             uint64
	silenceMs, brokenMs uint64 // The last silence, and when it ended.
	burst               int    // The messages that have come at its end.
	stallMs, stalledMs  uint64 // The last stall, and when it ended.
}

func (s *stalls) recentMs(nowMs uint64) uint64 {
	if nowMs >= s.stalledMs+stallCountsMs {
		return 0
	}
	return s.stallMs
}

// loss is what the links show together.
type loss struct {
	wasBusy   bool // At heardMs.
	heardMs   uint64
	resumedMs uint64 // When a silence of all links last ended.
	stallMs   uint64
	untilMs   uint64
}

// hear is told of each message from a peer.
func (r *Router) hear(nowMs uint64, l *link) {
	// If no link was heard, it may be this node that was stopped.
	if nowMs-r.loss.heardMs >= stallMsMin {
		r.loss.resumedMs = nowMs
	}
	r.wasAway = r.wasAway || r.loss.wasBusy && nowMs-r.loss.heardMs >= awayMs
	r.loss.heardMs, r.loss.wasBusy = nowMs, r.pace.busy
	s := &l.stalls
	if silenceMs := nowMs - s.heardMs; silenceMs >= stallMsMin {
		s.silenceMs, s.brokenMs, s.burst = silenceMs, nowMs, 0
	}
	s.heardMs, s.burst = nowMs, s.burst+1
	if s.burst == burstMessages && nowMs <= s.brokenMs+burstMs && s.silenceMs <= stallMsMax && s.brokenMs > r.loss.resumedMs+burstMs {
		// Stalls overlap, so most silences are shorter than the delay, and the longest say more.
		s.stallMs, s.stalledMs = max(s.silenceMs, s.recentMs(nowMs)*7/8), nowMs
		r.reviewStalls(nowMs)
	}
}

// reviewStalls needs most upstream peers to have stalled, and most of those that this node chose, since callers can be anyone.
func (r *Router) reviewStalls(nowMs uint64) {
	var all, chosen []uint64
	for _, l := range r.peers {
		if stallMs := l.stalls.recentMs(nowMs); l.isUpstream {
			if all = append(all, stallMs); l.chosen {
				chosen = append(chosen, stallMs)
			}
		}
	}
	if stallMs := min(lowMedian(all), lowMedian(chosen)); stallMs > 0 {
		r.loss.stallMs, r.loss.untilMs = max(stallMs, r.StallMs(nowMs)*31/32), nowMs+lossLastsMs
	}
}

func lowMedian(values []uint64) uint64 {
	if slices.Sort(values); len(values) == 0 {
		return 0
	}
	return values[(len(values)-1)/2]
}

// StallMs is how long most links have lately stalled, or zero.
func (r *Router) StallMs(nowMs uint64) uint64 {
	if nowMs >= r.loss.untilMs {
		return 0
	}
	return r.loss.stallMs
}

// patienceMs is added to each wait before a pull. A slow node takes its peers to be slow too, and allows for their longer beats.
func (r *Router) patienceMs(nowMs uint64) uint64 {
	return min(max(r.StallMs(nowMs), restBeats*r.pace.extraMs), patienceMsMax)
}
