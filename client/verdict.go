package client

import (
	"context"
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// A proof that something happened holds for ever, but one that it did not holds only for its block. So whatever says unpaid,
// expired, not refunded or not allowed takes a [fresh] value, and only [readFresh] makes one. That accepts no age, and goes by
// this machine's clock, which a node can only put forward.

// fresh is what was read at a finalized block that is dated after the question was asked.
type fresh[Answer any] struct{ answer Answer }

// A question is the moment at which one was asked. It is no [time.Time], so that no caller can put it back.
type question struct{ asked time.Time }

func newQuestion() question { return question{time.Now()} }

func readFresh[Answer any](ctx context.Context, c *Client, q question, read datedRead[Answer]) (fresh[Answer], error) {
	answer, err := readWithin(ctx, c, q.asked, 0, read)
	return fresh[Answer]{answer}, err
}

// freshBlock is where a search must end, if it is to prove that there was no transfer.
type freshBlock = fresh[ledger.Header]

func (c *Client) freshEnd(ctx context.Context, q question) (freshBlock, error) {
	return readFresh(ctx, c, q, c.readEnd)
}

// searchFresh is [Client.Search] whose empty list means no, whatever the settings.
func (c *Client) searchFresh(ctx context.Context, q Query, end freshBlock) ([]rest.FeedEntry, error) {
	return c.searchTo(ctx, q, end.answer)
}

// errNoVerdict is for a refusal that rests on a block which may be old. It does not wrap the refusal, which callers act on.
func errNoVerdict(refusal error, ahead time.Duration) error {
	return fmt.Errorf("%w: %w: by a block that may be old, %s; %w", ErrUnknown, ErrNotFresh, refusal.Error(), fastClockError(ahead))
}
