// Package await has the few ways in which the node's goroutines wait. Each gives way to a context, and
// counts on the monotonic clock.
package await

import (
	"context"
	"iter"
	"time"
)

// Sleep reports whether ctx has outlived a pause.
func Sleep(ctx context.Context, pause time.Duration) bool { return Signal(ctx, nil, pause) }

// Signal is [Sleep], but ends early if it receives from a channel.
func Signal(ctx context.Context, signal <-chan struct{}, longest time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-signal:
	case <-time.After(longest):
	}
	return ctx.Err() == nil
}

// Nudge sends a signal on a channel with room for one, unless one is waiting there already.
func Nudge(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// Ticks yields after each interval, until ctx ends. It drops the ticks that a slow loop has missed.
func Ticks(ctx context.Context, interval time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		for ticks := time.Tick(interval); ; {
			select {
			case <-ctx.Done():
				return
			case now := <-ticks:
				if !yield(now) {
					return
				}
			}
		}
	}
}
