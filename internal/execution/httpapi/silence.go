package httpapi

import (
	"slices"
	"time"
)

const (
	// A node that finalizes nothing for silenceMin may be cut off, and its callers would do better elsewhere. It
	// allows more if blocks have lately been slow, up to silenceMax: to send every caller away would make them slower.
	silenceMin, silenceMax = 3 * time.Second, 8 * time.Second
	// silentHoldMin is how long a call is held even so. The silence may be the whole network's, so that grows with it,
	// and callers who come straight back make ever less work.
	silentHoldMin = 2 * time.Second
	// So many waiting transfers would overload a healthy node if all were asked after again, as when a proposer has died.
	crowdTransfersMin = 2048
	// silentInterval is how often a silent node looks for calls to release.
	silentInterval = 250 * time.Millisecond
)

// cadence is when finality has lately advanced, on the monotonic clock.
type cadence struct {
	last time.Time // Zero until a block is final.
	gaps [4]time.Duration
}

func (c *cadence) advance(now time.Time) {
	if !c.last.IsZero() {
		copy(c.gaps[1:], c.gaps[:])
		c.gaps[0] = now.Sub(c.last)
	}
	c.last = now
}

// allowed returns how long a gap between finalizations may be, before it is a silence.
func (c *cadence) allowed(slot time.Duration, overloaded bool) time.Duration {
	usual := min(slices.Max(c.gaps[:])*3/2, silenceMax)
	if overloaded {
		usual = silenceMax
	}
	return max(silenceMin, slot*3/2, usual)
}

// releaseIfSilent ends the long polls of a node that has stopped hearing of finality. It returns when to call it again.
func (s *Server) releaseIfSilent(c *cadence) time.Duration {
	var slot time.Duration
	if settings := s.Chain.Settings(); settings != nil && settings.Beacon != nil {
		slot = time.Duration(settings.Beacon.SlotMs) * time.Millisecond
	}
	silence := s.Clock.Since(c.last)
	if left := c.allowed(slot, s.overloaded() || s.watches.transfers() >= crowdTransfersMin) - silence; left > 0 {
		return left
	}
	s.watches.release(time.Now().Add(-max(silentHoldMin, silence/4)))
	return silentInterval
}
