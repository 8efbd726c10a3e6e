package client

import (
	"context"
	"testing"
	"time"
)

func TestASearchListsNothingOlderThanSinceThoughItsFirstBlockIsNotFound(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		since := time.Now().Add(-time.Minute)
		c := v.connect(t, trusting, listed(paidAt(since.Add(-time.Millisecond), 1), paidAt(since, 2)))
		for _, newest := range []bool{false, true} {
			found, err := c.Search(ctx, Query{Account: shop, Since: since, Newest: newest})
			if err != nil || len(found) != 1 || found[0].Amount != 2 {
				t.Errorf("with the newest first (%t) it listed %d: %v", newest, len(found), err)
			}
		}
		fromBlocks := list{Query: Query{Account: shop, Since: since, Limit: 1}}
		if fromBlocks.add(paidAt(since.Add(-time.Millisecond), 1), Cursor{Height: 1, Index: 1}) {
			t.Error("an older entry of a block that was read is listed")
		}
	})
}
