package admission

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A node is pressed once a call of the consensus layer's has taken as long as a full block does with a core to
	// itself. That lasts for some blocks.
	pressedAfter, pressedLasts = 250 * time.Millisecond, 10 * time.Second
	// A larger machine makes blocks up to so many times as large, and is allowed as many times as long.
	blockScaleMax = 4

	// While it is pressed, each subnet has a few prompt reads a second, and all share some more.
	subnetReadsPerSecond, sharedReadsPerSecond = 20, 100
	// readDelay is how long the others stand aside. They then have half the usual patience for a turn.
	readDelay = patience
)

// episode is when something last happened, if that was lately.
type episode struct{ at atomic.Pointer[time.Time] }

func (e *episode) noteIf(happened bool) {
	if happened {
		e.at.Store(new(time.Now()))
	}
}

func (e *episode) lasts() bool {
	at := e.at.Load()
	return at != nil && time.Since(*at) < pressedLasts
}

func newReads(perSecond int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(perSecond), burstSeconds*perSecond)
}

// YieldToBlocks comes before the first turn of a read. While blocks are slow it delays the reads of a flood. Most
// of a read's cost is HTTP, which a refusal would not save, but a connection that waits asks nothing more.
// Health checks have an allowance of their own, so that other reads do not delay them.
func (c *Call) YieldToBlocks(ctx context.Context, healthCheck bool) error {
	own := c.client.subnet.reads
	if healthCheck {
		own = c.client.subnet.healthChecks
	}
	if c.overRate || !c.gate.pressed.lasts() || own.Allow() || c.gate.sharedReads.Allow() {
		return nil
	}
	if !c.MayWait(Pause) {
		if c.header.Set("Connection", "close"); healthCheck {
			return nil
		}
		c.metered = true
		return ErrNoRoom
	}
	c.yielded = true
	select {
	case <-time.After(readDelay):
	case <-ctx.Done():
	}
	return nil
}
