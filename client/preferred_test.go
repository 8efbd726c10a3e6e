package client

import (
	"context"
	"testing"
	"time"
)

func TestANodeThatFrozeInAnEarlierRunCostsNothing(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		paid, preferred := v.Valid[0], 0
		for _, want := range []time.Duration{hedgeDelay, 0} {
			c, began := v.connect(t, func(c *Config) { c.Preferred = preferred }, fake{}, saying(statusOf(&paid))), time.Now()
			_, _ = c.Status(ctx)
			_, err := c.Settle(ctx, paid.Transfer)
			if took := time.Since(began); err != nil || took < want || took > 2*want {
				t.Errorf("preferring node %d, it took %v: %v", preferred, took, err)
			}
			preferred = c.Preferred()
		}
	})
}
