package client

import (
	"context"
	"errors"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// headAgeMaxMs is how old a mined head may be by our clock, and still date [CursorNow].
const headAgeMaxMs = 10 * 60 * 1000

// Resolve is [ParseCursor] that also takes [CursorNow], as [Client.NowAt] does.
// Given a cursor that is only a time, it waits for the handoff, and returns that time's place in the chain.
func (c *Client) Resolve(ctx context.Context, cursor string) (Cursor, error) {
	if cursor == CursorNow {
		return c.NowAt(ctx, time.Now())
	}
	from, err := ParseCursor(cursor)
	if err != nil || from.TimeMs == 0 {
		return from, err
	}
	return c.locate(ctx, time.Now(), from.TimeMs)
}

// NowAt returns the cursor from which a feed has every payment that is made after a moment, which must come from
// [time.Now]. It waits for a fresh block, and goes back from that by the time that has passed, so no clock can make it late.
// The feed has the last few seconds before that moment too.
//
// Before the handoff no block is final, so the cursor is only a time: our clock's, or a node's head's if that is earlier.
func (c *Client) NowAt(ctx context.Context, asked time.Time) (Cursor, error) {
	return c.locate(ctx, asked, 0)
}

// locate finds the place of a time of the chain, or of asked if that is zero. It tries for as long as that may help.
func (c *Client) locate(ctx context.Context, asked time.Time, timeMs int64) (from Cursor, _ error) {
	keepUp, stop := c.keeper(ctx)
	defer stop()
	began, told := time.Now(), time.Time{}
	for timeout := 2 * rest.FreshWait; ; timeout = min(2*timeout, runTimeout) {
		round, cancel := context.WithTimeout(ctx, timeout) // A node may drip its answer, or the line be slow.
		end, err := c.end(round, began)
		switch cancel(); {
		case err == nil && timeMs == 0:
			from, err = c.placeOf(ctx, int64(end.TimeMs)-passedMs(asked), end.Height)
		case err == nil:
			from, err = c.placeOf(ctx, timeMs, end.Height)
		case errors.Is(err, ErrNoFinality) && timeMs == 0:
			if from.TimeMs, err = c.dateByHead(ctx, asked); err == nil {
				c.log.Warn("nothing is final before the handoff, so now is dated from the head", "cursor", from.String())
			}
		}
		if err == nil || errors.Is(err, ErrHistoryMissing) || allSay(needsValidators, err) || c.ready() != nil {
			return from, err
		} else if time.Since(told) >= stallAfter && ctx.Err() == nil {
			told = time.Now()
			c.log.Warn("no node proves where the feed begins; trying on", "why", err)
		}
		if keepUp(); !sleep(ctx, time.Second) {
			return from, errors.Join(ctx.Err(), err)
		}
	}
}

func (c *Client) dateByHead(ctx context.Context, asked time.Time) (int64, error) {
	return first(ctx, c, func(ctx context.Context, node Node) (int64, error) {
		status, err := node.Status(ctx)
		nowMs, sinceMs := c.now().UnixMilli(), passedMs(asked)
		if err != nil || status.Head == nil || int64(status.Head.TimeMs) < nowMs-sinceMs-headAgeMaxMs {
			return 0, errors.Join(errors.New("it names no head that is recent by this machine's clock"), err)
		}
		return max(0, min(nowMs, int64(status.Head.TimeMs))-sinceMs), nil
	})
}

// placeOf returns the place after the last block, up to a height, that was surely built before timeMs ([rest.BackdatedMs]).
// A miner may date its block back by a transfer's longest life, so among mined blocks it is that much earlier.
func (c *Client) placeOf(ctx context.Context, timeMs int64, height uint64) (Cursor, error) {
	last, err := lastBefore(ctx, c, time.UnixMilli(timeMs-rest.BackdatedMs+1), height)
	if err != nil || last.Height > 0 && last.Kind != ledger.KindWork {
		return Cursor{Height: last.Height}, err
	}
	last, err = lastBefore(ctx, c, time.UnixMilli(timeMs-ledger.LifetimeMaxMs), last.Height)
	return Cursor{Height: last.Height + 1}, err
}
