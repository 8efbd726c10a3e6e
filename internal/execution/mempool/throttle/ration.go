package throttle

import "time"

// A ration is a token bucket in which each rank may go one step further into debt than the one below. So a rank that
// wants more than there is leaves nothing for those below it, and costs those above it nothing.
type ration struct {
	perSecond, tokens float64
	filledAt          time.Duration
}

// step is half a second's worth, and half a transfer. So however small its share, a node that has rested takes a fresh transfer.
func (r *ration) step() float64 { return (r.perSecond + 1) / 2 }

func (r *ration) fill(now time.Duration) {
	r.tokens, r.filledAt = min(r.tokens+r.perSecond*(now-r.filledAt).Seconds(), max(r.step(), 1)), now
}

func (r *ration) set(now time.Duration, perSecond float64, afresh bool) {
	r.fill(now)
	if before := r.step(); afresh {
		r.perSecond, r.tokens = perSecond, 0
	} else if r.perSecond = perSecond; r.tokens < 0 {
		r.tokens *= min(r.step()/before, 1) // A debt from a larger share would shut every rank out.
	}
}

func (r *ration) covers(now time.Duration, rank Rank) bool {
	r.fill(now)
	return r.tokens+float64(rank)*r.step() >= 1
}

func (r *ration) spend(weight int) {
	r.tokens = max(r.tokens-float64(weight), min(r.tokens, -float64(OutbidsAll)*r.step()))
}
