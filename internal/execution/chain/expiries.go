package chain

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// nextExpiries returns what a header of that time on the branch must commit to.
func (c *Chain) nextExpiries(on branch, timeMs uint64) ledger.Expiries {
	cursor := on.last.Header.Expiries.Cursor
	keys := c.archive.Expiring(cursor, timeMs, on.fork.Header.Height, ledger.GapsMax)
	linked := len(keys)
	for _, n := range on.side {
		transfers := n.effects.Block.Body.Transfers
		for i := range transfers {
			if atMs := transfers[i].ExpiresAtMs; cursor.AtMs <= atMs && atMs < timeMs {
				if key := ledger.ExpiryKeyOf(atMs, n.effects.IDs[i]); key.Compare(cursor) > 0 {
					keys = append(keys, key)
				}
			}
		}
	}
	if len(keys) > linked {
		slices.SortFunc(keys, ledger.ExpiryKey.Compare)
		keys = slices.Compact(keys)
	}
	return ledger.NextGaps(cursor, keys, timeMs).Commit()
}

// Gaps returns what a header of that time commits to, if its parent has that cursor, and the only
// transfers before it are those of the tip's chain up to height last.
func (c *Chain) Gaps(cursor ledger.ExpiryKey, timeMs, last uint64) ledger.Gaps {
	return ledger.NextGaps(cursor, c.archive.Expiring(cursor, timeMs, last, ledger.GapsMax), timeMs)
}

// historyNeededMs is the time from which a node must hold every block to judge a child of header.
// The child's gaps begin at the header's cursor, and a transfer that expires there may have been
// included an hour earlier. The cursor is never after the header's time, so this covers the replay guard.
func historyNeededMs(header *ledger.Header) uint64 {
	atMs := header.Expiries.Cursor.AtMs
	return atMs - min(atMs, ledger.LifetimeMaxMs)
}
