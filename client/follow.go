package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	// turnInterval is how often a follower that has caught up asks the next node for new blocks.
	turnInterval = 200 * time.Millisecond
	// slowRun is how long a run may take before less is asked for.
	slowRun = 10 * time.Second
	// runLimitMax is the most blocks that can be named as a limit.
	runLimitMax = 999
	// recentBlocks is how far back the search for a moment looks first.
	recentBlocks = 15
	// stallAfter is how long no block may come before the logger is told.
	stallAfter = 30 * time.Second
)

// ErrHistoryMissing means that the nodes have pruned, or never held, the blocks after a cursor.
var ErrHistoryMissing = errors.New("the history after that cursor is not held; add a node that keeps all of it")

// FinalBlock returns the block at a height from the first node that proves it final. The error is
// [ErrHistoryMissing] only if every upgraded node says that it lacks that block.
func (c *Client) FinalBlock(ctx context.Context, height uint64) (*ledger.Block, error) {
	return c.finalBlock(ctx, height, c.runFrom)
}

// FinalHeader is [Client.FinalBlock] without the body.
func (c *Client) FinalHeader(ctx context.Context, height uint64) (ledger.Header, error) {
	block, err := c.finalBlock(ctx, height, c.headersFrom)
	if err != nil {
		return ledger.Header{}, err
	}
	return block.Header, nil
}

func (c *Client) finalBlock(
	ctx context.Context, height uint64, fetch func(context.Context, Node, string) ([]ledger.Block, error),
) (*ledger.Block, error) {
	if err := c.ready(); err != nil {
		return nil, err
	}
	block, err := firstWithBlock(ctx, c, func(ctx context.Context, node Node) (*ledger.Block, error) {
		blocks, err := fetch(ctx, node, fmt.Sprintf("from=%d&limit=1", height))
		if err != nil {
			return nil, err
		}
		if len(blocks) == 0 || blocks[0].Header.Height != height {
			return nil, fmt.Errorf("it did not give block %d", height)
		}
		return &blocks[0], nil
	})
	if allSay(lacksHistory, err) {
		err = fmt.Errorf("block %d: %w: %w", height, ErrHistoryMissing, err)
	}
	return block, err
}

// firstWithBlock is [first] for a call that fetches a block. If several nodes were cut short, they may have
// crowded one another out of a slow line, and so are tried again one at a time.
func firstWithBlock[Answer any](
	ctx context.Context, c *Client, try func(context.Context, Node) (Answer, error),
) (Answer, error) {
	cut := make(chan Node, len(c.nodes))
	answer, err := first(ctx, c, func(ctx context.Context, node Node) (Answer, error) {
		answer, err := try(ctx, node)
		if wasCutShort(err) {
			cut <- node
		}
		return answer, err
	})
	for crowded := err != nil && len(cut) > 1; crowded && len(cut) > 0 && ctx.Err() == nil; {
		if answer, err := try(ctx, <-cut); err == nil {
			return answer, nil
		}
	}
	return answer, err
}

// FinalBlocks is a source of proved blocks. A [Client] is one.
type FinalBlocks interface {
	FinalHeight(ctx context.Context) (uint64, error)
	FinalBlock(ctx context.Context, height uint64) (*ledger.Block, error)
}

// HeaderAt returns a finalized block's header. It fetches no body if the source has [Client.FinalHeader].
func HeaderAt(ctx context.Context, source FinalBlocks, height uint64) (ledger.Header, error) {
	if headers, has := source.(interface {
		FinalHeader(ctx context.Context, height uint64) (ledger.Header, error)
	}); has {
		return headers.FinalHeader(ctx, height)
	}
	block, err := source.FinalBlock(ctx, height)
	if err != nil {
		return ledger.Header{}, err
	}
	return block.Header, nil
}

// LastBefore returns the highest block, up to a finalized height, that is timed before at. If there is none it
// returns height 0 with no hash. If no node gives that block, the error is that of [Client.FinalBlock].
//
// Its guesses may fall far back, where the honest nodes have pruned and a liar can say anything or nothing. So a
// block that does not come soon is taken to be too old. Only one that may be the answer itself is waited for.
func LastBefore(ctx context.Context, source FinalBlocks, at time.Time, height uint64) (rest.BlockRef, error) {
	ref := rest.BlockRef{View: rest.ViewFinalized}
	found, err := lastBefore(ctx, source, at, height)
	if found.Height > 0 {
		ref.Height, ref.Hash, ref.TimeMs = found.Height, found.Hash(), found.TimeMs
	}
	return ref, err
}

func lastBefore(ctx context.Context, source FinalBlocks, at time.Time, height uint64) (found ledger.Header, _ error) {
	patience := answerTimeout
	// The answer lies from found up to high, and is guessed to be no lower than low. For "now" it is a few blocks back.
	for low, high := height-min(height, recentBlocks), height; found.Height < high; {
		middle, began := (low+high+1)/2, time.Now()
		call, cancel := context.WithCancel(ctx)
		impatience := time.AfterFunc(patience, cancel)
		if low == high {
			impatience.Stop()
		}
		header, err := HeaderAt(call, source, middle)
		impatience.Stop()
		switch cancel(); {
		case err != nil && (low == high || ctx.Err() != nil):
			return found, err
		case err != nil:
			low = middle
			continue
		case int64(header.TimeMs) < at.UnixMilli():
			low, found = middle, header
		case low == high:
			low, high = found.Height, middle-1
		default:
			high = middle - 1
		}
		patience = max(patience, 2*time.Since(began)) // The line may be slow.
	}
	return found, nil
}

// FollowBlocks calls visit with every finalized block from a height on, in order and once, a few at a
// time. It returns when ctx ends, visit fails, or every upgraded node says that it lacks the history.
// If they all give finalized blocks, and the network file has no validators, the error is [receipt.ErrNoValidators].
//
// Blocks come whole and proved, so no node can invent, alter or omit an entry. All that is left to a
// liar is to stall, and so the nodes are asked in turn, and none is waited for longer than the line needs.
func (c *Client) FollowBlocks(ctx context.Context, height uint64, visit func([]ledger.Block) error) error {
	if err := c.ready(); err != nil {
		return err
	}
	keepUp, stop := c.keeper(ctx)
	defer stop()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f := follower{
		Client: c, next: max(height, 1), runs: make(chan fetched, len(c.nodes)),
		calls: make([]*runCall, len(c.nodes)), errs: make([]error, len(c.nodes)),
		limits: slices.Repeat([]int{rest.RunBlocksMax}, len(c.nodes)),
	}
	turn, stall := time.NewTimer(0), time.NewTicker(stallAfter)
	defer turn.Stop()
	defer stall.Stop()
	for {
		select {
		case <-turn.C:
			f.askNext(ctx)
			turn.Reset(turnInterval)
		case run := <-f.runs:
			blocks := f.take(run)
			if len(blocks) == 0 {
				if allSay(lacksHistory, f.errs...) {
					return fmt.Errorf("block %d: %w", f.next, ErrHistoryMissing)
				}
				if allSay(needsValidators, f.errs...) {
					return errors.Join(f.errs...)
				}
				if run.err != nil && f.anotherMayGive() {
					turn.Reset(0)
				}
				continue
			}
			if err := visit(blocks); err != nil {
				return err
			}
			turn.Reset(0) // There may be more.
			stall.Reset(stallAfter)
		case <-stall.C:
			keepUp()
			c.warnOfStall(f.next, errors.Join(f.errs...))
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *Client) warnOfStall(height uint64, why error) {
	c.log.Warn("no node proves a new finalized block; trying on", "height", height, "why", why)
}

// keeper returns what begins [Client.KeepUp], and what ends it. Each proved block renews the checkpoint. While none
// comes, as for weeks before the handoff, the eras must.
func (c *Client) keeper(ctx context.Context) (begin, stop func()) {
	var keeping sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	return sync.OnceFunc(func() { keeping.Go(func() { c.KeepUp(ctx) }) }), func() { cancel(); keeping.Wait() }
}

var errEnough = errors.New("no more blocks are needed")

// ReadBlocks is [Client.FollowBlocks] from one height up to another, or until visit returns false.
func (c *Client) ReadBlocks(ctx context.Context, first, last uint64, visit func(*ledger.Block) bool) error {
	if max(first, 1) > last {
		return nil
	}
	err := c.FollowBlocks(ctx, first, func(blocks []ledger.Block) error {
		for i := range blocks {
			if first = blocks[i].Header.Height + 1; !visit(&blocks[i]) || first > last {
				return errEnough
			}
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	return fmt.Errorf("blocks %d to %d were not read: %w", first, last, err)
}

// A follower's calls share one line, on which each would be cut short if it is slow. So each node is asked for no
// more blocks than it has lately been quick to give, and has the line to itself for twice the time that the last
// blocks took. No node sets its own time, and on a quick line that is less than a turn.
type follower struct {
	*Client
	next  uint64 // The height of the first block that has not been visited.
	turn  int    // The node that was asked last.
	runs  chan fetched
	calls []*runCall // For each node: the call that is under way, or nil.
	errs  []error    // For each node: why its last call failed, if no block has come since.
	// limits is, for each node, the most blocks to ask for. Above [runLimitMax] none is named.
	limits []int
	alone  time.Duration // How long a call for next has, before another node is asked.
	giver  int           // The node whose blocks set alone, or -1 if a jam did.
}

type runCall struct {
	index  int
	from   uint64
	began  time.Time
	cancel func()
}

type fetched struct {
	runCall
	took   time.Duration // With the call for the node's status.
	fetch  time.Duration // Without it.
	blocks []ledger.Block
	err    error
}

func (f *follower) askNext(ctx context.Context) {
	last := f.calls[f.turn]
	if f.clearJam() || last != nil && last.from == f.next && last.index != f.giver && time.Since(last.began) < f.alone {
		return
	}
	for range f.nodes {
		if f.turn = (f.turn + 1) % len(f.nodes); f.calls[f.turn] == nil {
			query := fmt.Sprint("from=", f.next)
			if limit := f.limits[f.turn]; limit <= runLimitMax {
				query += fmt.Sprint("&limit=", limit)
			}
			ctx, cancel := context.WithCancel(ctx)
			f.calls[f.turn] = &runCall{index: f.turn, from: f.next, began: time.Now(), cancel: cancel}
			go func(call runCall) {
				defer cancel()
				run := fetched{runCall: call, err: f.usable(ctx, call.index)}
				if asked := time.Now(); run.err == nil {
					run.blocks, run.err = f.runFrom(ctx, f.nodes[call.index], query)
					run.fetch = time.Since(asked)
				}
				run.took = time.Since(call.began)
				f.runs <- run
			}(*f.calls[f.turn])
			return
		}
	}
}

// anotherMayGive reports whether some node is idle, and has not failed since the last block came.
func (f *follower) anotherMayGive() bool {
	for i := range f.nodes {
		if f.calls[i] == nil && f.errs[i] == nil {
			return true
		}
	}
	return false
}

// clearJam ends all calls if two nodes have long been at the next block, which one liar cannot bring about. They
// are then asked for that block only, each with twice the time to itself, and another of them first.
func (f *follower) clearJam() bool {
	slow := slices.DeleteFunc(slices.Clone(f.calls), func(call *runCall) bool {
		return call == nil || call.from != f.next || time.Since(call.began) < slowRun
	})
	if len(slow) < 2 {
		return false
	}
	f.turn = slices.MinFunc(slow, func(a, b *runCall) int { return a.began.Compare(b.began) }).index
	f.alone, f.giver = min(max(2*f.alone, slowRun), runTimeout), -1
	for i, call := range f.calls {
		if f.limits[i] = 1; call != nil {
			call.cancel()
			call.from = 0 // It counts no more.
		}
	}
	return true
}

// take returns the blocks of a run that are new. A slow node's run may overlap what has come since.
func (f *follower) take(run fetched) []ledger.Block {
	f.calls[run.index] = nil
	if len(run.blocks) > 0 && run.blocks[0].Header.Height != run.from {
		run.blocks, run.err = nil, fmt.Errorf("it gave block %d for %d", run.blocks[0].Header.Height, run.from)
	}
	if f.errs[run.index] = nil; run.err != nil && run.from == f.next {
		f.errs[run.index] = f.blame(run.index, run.err)
	}
	switch limit := &f.limits[run.index]; {
	case run.err != nil:
		*limit = 1
	case run.fetch >= slowRun:
		*limit = max(1, len(run.blocks)/2)
	case run.fetch < slowRun/2 && len(run.blocks) >= *limit:
		// A status has as long, so no round trip that a usable node can have keeps its limit down.
		*limit = min(2**limit, rest.RunBlocksMax)
	}
	blocks := run.blocks[min(f.next-run.from, uint64(len(run.blocks))):]
	if f.next += uint64(len(blocks)); len(blocks) > 0 {
		clear(f.errs)
		f.alone, f.giver = 2*run.took, run.index
	} else if run.err == nil && len(run.blocks) == 0 && f.giver >= 0 {
		f.alone = 0 // We have caught up.
	}
	return blocks
}

// lacksHistory counts only if every node says so. One that is merely down may be the honest one.
func lacksHistory(err error) bool { return hasCode(err, rest.CodeHistoryUnavailable) }

// needsValidators reports whether a node gave finalized blocks, which a network file from before the beacon genesis cannot prove.
func needsValidators(err error) bool { return errors.Is(err, receipt.ErrNoValidators) }
