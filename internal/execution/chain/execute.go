package chain

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/larchmont-pay/larchmont/internal/execution/apply"
	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// execute applies the rules that need a block's ancestors or their state. It stores nothing.
func (c *Chain) execute(on branch, record *archive.Record, contents Contents) (*node, error) {
	validated := *record
	validated.Validated = true
	if built := c.takeBuilt(&record.Header); built != nil {
		return on.last.child(&validated, contents, built.view, built.effects.before), nil
	}
	if err := c.checkHistoryHeld(on); err != nil {
		return nil, err
	}
	if err := c.checkAgainstHistory(on, contents, c.replayGuard(on)); err != nil {
		return nil, c.refuse(ErrInvalid, &record.Header, err)
	}
	view, err := apply.Block(on.last.view, contents.Block, c.genesis.MinFee)
	if errors.Is(err, apply.ErrInvalid) {
		return nil, c.refuse(ErrInvalid, &record.Header, err)
	}
	c.must(err)
	return on.last.child(&validated, contents, view, balancesBefore(view)), nil
}

// checkHistoryHeld keeps a node that lacks the last hour from judging, or making, a child of on.
func (c *Chain) checkHistoryHeld(on branch) error {
	parent := &on.last.Header
	if !c.holdsSince(historyNeededMs(parent)) {
		return fmt.Errorf("%w: the replay guard and the expiries need the hour before block %s", ErrNoHistory, on.last.Ref())
	}
	return nil
}

// holdsSince reports whether every canonical block from that time on is indexed.
func (c *Chain) holdsSince(timeMs uint64) bool { return c.meta.From <= 1 || c.meta.FromMs <= timeMs }

func (c *Chain) checkAgainstHistory(on branch, contents Contents, included guard) error {
	header, body := &contents.Block.Header, &contents.Block.Body
	if header.AncestorsRoot != on.last.ancestors.Root() {
		return errors.New("its ancestors root is not that of its chain")
	}
	if header.Expiries != c.nextExpiries(on, header.TimeMs) {
		return errors.New("its expiries are not those of its chain")
	}
	if err := c.checkQueue(on.last, contents.Block); err != nil {
		return err
	}
	return inShares(runtime.GOMAXPROCS(0), len(contents.IDs), func(from, to int) error {
		for i := from; i < to; i++ {
			if included(contents.IDs[i], body.Transfers[i].ExpiresAtMs) {
				return fmt.Errorf("transfer %s is already in its chain", contents.IDs[i])
			}
		}
		return nil
	})
}

// A guard reports whether some chain has included a transfer. It is safe for concurrent use.
type guard func(id wire.Hash, expiresAtMs uint64) bool

func (c *Chain) replayGuard(on branch) guard {
	sets := make([]map[wire.Hash]struct{}, len(on.side))
	for i, n := range on.side {
		sets[i] = n.effects.ids()
	}
	return func(id wire.Hash, expiresAtMs uint64) bool {
		for _, set := range sets {
			if _, found := set[id]; found {
				return true
			}
		}
		// What the canonical chain included above the fork is no part of this branch.
		place, found := c.find(id, expiresAtMs, on.fork.Header.TimeMs)
		return found && place.Height <= on.fork.Header.Height
	}
}

// find looks for a transfer among the canonical blocks up to time untilMs. Its expiry, unless that is
// unknown and so zero, narrows the search to an hour.
func (c *Chain) find(id wire.Hash, expiresAtMs, untilMs uint64) (archive.Place, bool) {
	fromMs := c.meta.FromMs
	if expiresAtMs != 0 {
		fromMs = max(fromMs, expiresAtMs-min(expiresAtMs, ledger.LifetimeMaxMs))
		untilMs = min(untilMs, expiresAtMs)
	}
	place, found := c.archive.Find(id, fromMs, untilMs)
	// A segment outlives the first of its blocks to be pruned.
	return place, found && place.Height >= c.meta.From
}
