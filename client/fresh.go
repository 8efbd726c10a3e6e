package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// freshPoll is how often a node is asked how far it is final, while a read waits for its block.
const freshPoll = 100 * time.Millisecond

var (
	// ErrNotFresh means that the nodes prove only blocks that are too old to answer from. It is never a "no".
	ErrNotFresh = errors.New("cannot tell what is final now")
	// ErrNoFinality means that no node proves a finalized block, and one says that the handoff is yet to come.
	ErrNoFinality = errors.New("nothing is final before the handoff")

	errBehind = fmt.Errorf("%w: it is behind this client's last payment", ErrNotFresh)
)

// passedMs errs on the long side: the monotonic clock stops while a machine sleeps, and the other can be put back.
func passedMs(since time.Time) int64 {
	return max(0, time.Since(since), time.Since(since.Round(0))).Milliseconds()
}

// datedRead asks one node, and gives the date of the block that answered.
type datedRead[Answer any] = func(context.Context, Node) (_ Answer, dateMs uint64, _ error)

// readToShow accepts a block of [Config.MaxAge]. It is for answers that go to the caller, and decides nothing: see [readFresh].
func readToShow[Answer any](ctx context.Context, c *Client, read datedRead[Answer]) (Answer, error) {
	return readWithin(ctx, c, time.Now(), c.maxAge, read)
}

// readWithin returns the first answer that read gives at a block which is recent enough ([rest.FreshAfterMs]) for asked by our clock,
// and for this call by its node's. So one slow clock lets no old block through, and a liar's holds up only the liar.
func readWithin[Answer any](ctx context.Context, c *Client, asked time.Time, maxAge time.Duration, read datedRead[Answer]) (answer Answer, _ error) {
	if err := c.renew(ctx); err != nil {
		return answer, err
	}
	var early atomic.Bool
	ourMs, began, written := c.now().UnixMilli()-passedMs(asked), time.Now(), c.written.Load()
	answer, err := firstWithBlock(ctx, c, func(ctx context.Context, node Node) (none Answer, _ error) {
		wait := freshWait{from: began}
		for askedMs := ourMs; ; sleep(ctx, freshPoll) {
			polled, sinceMs, last := c.now(), passedMs(began), time.Since(wait.from) >= rest.FreshWait
			status, err := node.Status(ctx)
			if err != nil {
				return none, err
			}
			// Whatever its clock says, the time of a node's newest block has come. Some nodes give no other time.
			newest := cmp.Or(status.Head, status.Finalized, new(rest.BlockRef))
			askedMs = max(askedMs, int64(max(status.TimeMs, newest.TimeMs))-sinceMs)
			afterMs := max(rest.FreshAfterMs(ourMs, maxAge), rest.FreshAfterMs(askedMs, maxAge)) // A liar's may overflow.
			undated := status.TimeMs == 0 && status.Syncing && maxAge == 0
			behind := status.Finalized != nil && status.Finalized.Height < written
			if !last && status.Finalized != nil && (undated || behind || int64(status.Finalized.TimeMs) <= afterMs) {
				continue
			} else if behind {
				return none, errBehind
			}
			answer, dateMs, err := read(ctx, node)
			if !undated && wait.renew(&status, afterMs) {
				last = false
			}
			if err == nil && int64(dateMs) > afterMs && !undated {
				return answer, nil
			} else if err == nil {
				err = fmt.Errorf("%w: its finalized block is %v old by this machine's clock; the node is cut off or behind, "+
					"finality has stalled, or a clock is wrong", ErrNotFresh, c.now().Sub(time.UnixMilli(int64(dateMs))).Round(time.Second))
				err = blameFastClock(err, polled, status.TimeMs)
			} else if hasCode(err, rest.CodeNoFinalityYet) {
				early.Store(true)
			}
			if last || !errors.Is(err, ErrNotFresh) && !hasCode(err, rest.CodeSyncing, rest.CodeBusy) ||
				!sleep(ctx, max(retryPause, node.refusals.retryAfter())) {
				return none, err
			}
		}
	})
	if hasCode(err, rest.CodeSyncing) && !early.Load() && !errors.Is(err, ErrNotFresh) { // So says a node that is cut off.
		err = fmt.Errorf("%w: %w", ErrNotFresh, err)
	}
	if err != nil && early.Load() && !errors.Is(err, ErrNotFresh) {
		err = fmt.Errorf("%w: %w", ErrNoFinality, err)
	}
	return answer, err
}

// freshWait times the wait for one node's next block.
type freshWait struct {
	from     time.Time
	renewals int
	height   uint64 // Of the block that renewed it last.
}

// renew begins the wait anew if the node has one more fresh block, whose root may be yet to come.
func (w *freshWait) renew(status *rest.Status, afterMs int64) bool {
	final := status.Finalized
	if !versionOf(status).RootTrails() || w.renewals == ledger.RootLag || final == nil || final.Height <= w.height || int64(final.TimeMs) <= afterMs {
		return false
	}
	*w = freshWait{time.Now(), w.renewals + 1, final.Height}
	return true
}

// end returns the header of a block that is fresh, or of [Config.MaxAge].
func (c *Client) end(ctx context.Context, asked time.Time) (ledger.Header, error) {
	return readWithin(ctx, c, asked, c.maxAge, c.readEnd)
}

func (c *Client) readEnd(ctx context.Context, node Node) (last ledger.Header, dateMs uint64, _ error) {
	blocks, err := orAged(c, "from=finalized", func(query string) ([]ledger.Block, error) { return c.headersFrom(ctx, node, query) })
	if len(blocks) == 0 {
		return last, 0, cmp.Or(err, errors.New("it gave no block"))
	}
	last = blocks[len(blocks)-1].Header
	return last, last.TimeMs, nil
}

// FinalHeight returns the height of a fresh block, or 0 before the handoff.
func (c *Client) FinalHeight(ctx context.Context) (uint64, error) {
	end, err := c.end(ctx, time.Now())
	if errors.Is(err, ErrNoFinality) {
		return 0, nil
	}
	return end.Height, err
}

// Account reads a balance. At [rest.ViewFinalized] it is fresh, and it is proved unless the nodes are trusted.
// Before the handoff that is [ErrNoFinality], and there is only [rest.ViewHead], which is one node's word.
func (c *Client) Account(ctx context.Context, address ledger.Address, at rest.View) (rest.Account, error) {
	written := c.written.Load()
	if at == rest.ViewHead {
		return first(ctx, c, func(ctx context.Context, node Node) (rest.Account, error) {
			account, err := node.Account(ctx, address, at)
			account.Address, account.Block.View = address, at // Whatever the node calls it.
			if err == nil && account.Block.Height < written { // A node of an earlier release does not wait.
				return rest.Account{}, errBehind
			}
			return account, err
		})
	} else if at != rest.ViewFinalized && c.trusting { // A height.
		return first(ctx, c, func(ctx context.Context, node Node) (rest.Account, error) { return node.Account(ctx, address, at) })
	} else if at != rest.ViewFinalized {
		return rest.Account{}, fmt.Errorf("a balance can be proved at finalized, or read at head, but not at %.24q", at)
	}
	return readToShow(ctx, c, func(ctx context.Context, node Node) (account rest.Account, _ uint64, err error) {
		var proof rest.BalanceProof
		if c.trusting {
			account, err = getAged[rest.Account](ctx, c, node, fmt.Sprint("/v1/accounts/", address), fmt.Sprint("at=", at))
		} else if proof, err = getAged[rest.BalanceProof](ctx, c, node, fmt.Sprintf("/v1/accounts/%s/proof", address), ""); err == nil {
			account, err = c.verifier.VerifyBalance(ctx, node, address, &proof)
			account.Age, err = proof.Age, cmp.Or(err, checkWritten(account.Block, written))
		}
		return account, account.Block.TimeMs, err
	})
}

// orAged reads at the finalized block. A node that is cut off refuses that, unless it is told that an age is accepted.
func orAged[Answer any](c *Client, query string, read func(query string) (Answer, error)) (Answer, error) {
	answer, err := read(query)
	if c.maxAge > 0 && hasCode(err, rest.CodeSyncing) {
		if aged, err := read(fmt.Sprintf("%s&max_age=%ds", query, (c.maxAge.Milliseconds()+999)/1000)); err == nil {
			return aged, nil
		}
	}
	return answer, err
}

func getAged[Answer any](ctx context.Context, c *Client, node Node, path, query string) (Answer, error) {
	return orAged(c, query, func(query string) (Answer, error) {
		return getCurrent[Answer](ctx, node, strings.TrimSuffix(path+"?"+strings.TrimPrefix(query, "&"), "?"), 0)
	})
}
