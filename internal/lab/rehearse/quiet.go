package rehearse

import (
	"context"
	"fmt"
)

const (
	// quietSpeed is the share of the reference speed that a machine with a core to spare reaches. Hosts that gave
	// 0.7 or less have failed sound nodes.
	quietSpeed = 0.8
	// quietSeconds is how many seconds in a row must reach it, since a busy host also has lulls.
	quietSeconds = 2
)

// AwaitQuiet returns once the machine has a core that runs at its usual speed. If ctx ends first, the error says how slow it was.
func AwaitQuiet(ctx context.Context) error { return awaitQuiet(ctx, timeASecond) }

func awaitQuiet(ctx context.Context, timeASecond func() float64) error {
	for inARow := 0; inARow < quietSeconds; {
		inARow++
		if speed := timeASecond(); speed < quietSpeed {
			if ctx.Err() != nil {
				return fmt.Errorf("the machine still runs at %.2f of the reference speed, and a quiet one reaches %.2f", speed, quietSpeed)
			}
			inARow = 0
		}
	}
	return nil
}
