package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// turnInterval is how often a follower that has caught up asks the next node for new blocks.
	turnInterval = 200 * time.Millisecond
	// slowRun is how long a run may take before less is asked for.
	slowRun = 10 * time.Second
	// runLimitMax is the most blocks that can be named as a limit.
	runLimitMax = 999
	// endTimeoutMin is how long the nodes have at first to prove where the chain ends.
	endTimeoutMin = 2 * time.Second
	// stallAfter is how long no block may come before the logger is told.
	stallAfter = 30 * time.Second
	// clockSlack is how much older than a feed's start a block must be, before [FollowSince] passes over it.
	clockSlack = time.Hour
)

// ErrHistoryMissing means that the nodes have pruned, or never held, the blocks after a cursor.
var ErrHistoryMissing = errors.New("the history after that cursor is not held; add a node that keeps all of it")

// Follow calls visit with each finalized entry of an account after the cursor, in order and once, and
// then with each new one. The cursor is an entry's, [CursorNow], or "" for the beginning. It returns as
// [Client.FollowBlocks] does, which is the call for many accounts, and for saving a cursor in quiet times.
//
// Each call fixes [CursorNow] anew. A feed that must outlive a restart saves what [Client.Resolve] returns.
func (c *Client) Follow(
	ctx context.Context, address ledger.Address, cursor string, visit func(rest.FeedEntry) error,
) error {
	asked := time.Now()
	from, err := c.Resolve(ctx, cursor)
	if err != nil {
		return err
	}
	wanted := func(a ledger.Address) bool { return a == address }
	read := func(blocks []ledger.Block) error {
		for i := range blocks {
			for _, entry := range Entries(c.ChainID(), &blocks[i], from, wanted) {
				if err := ctx.Err(); err != nil {
					return err
				}
				if err := visit(entry.FeedEntry); err != nil {
					return err
				}
			}
			from = Cursor{Height: blocks[i].Header.Height + 1}
		}
		return nil
	}
	if cursor == CursorNow {
		return FollowSince(ctx, c, c.log, from.Height, asked, read)
	}
	return c.FollowBlocks(ctx, from.Height, read)
}

// FinalChain is a source of proved blocks that can be followed. A [Client] is one.
type FinalChain interface {
	FinalBlocks
	FollowBlocks(ctx context.Context, height uint64, visit func([]ledger.Block) error) error
}

// FollowSince is [Client.FollowBlocks] for a feed that this process began with [CursorNow] at a moment. "Now" can be far
// too early: before the handoff it is the beginning, and a liar may name any old block. So if every node lacks the next
// block, it goes on from one that is proved to be an hour older than that moment, and logs which it passed over.
// If the nodes hold no such block, payments may be missing, and the error is [ErrHistoryMissing].
//
// While any node may hold a block, that block is waited for, however old: after a stall it has only just become final.
// The moment must come from [time.Now], and not from a file, since the clock may have been put back in between.
func FollowSince(
	ctx context.Context, source FinalChain, log *slog.Logger, height uint64, asked time.Time, visit func([]ledger.Block) error,
) error {
	for next, told := max(height, 1), time.Now(); ; {
		var visitErr error
		err := source.FollowBlocks(ctx, next, func(blocks []ledger.Block) error {
			last := &blocks[len(blocks)-1].Header
			// A liar that drips old blocks never lets the feed stall.
			if int64(last.TimeMs) < asked.Add(-clockSlack).UnixMilli() && time.Since(told) >= stallAfter {
				told = time.Now()
				log.Warn("the feed is still reading blocks from before it began; if it does not catch up, "+
					"leave out the node that gives them", "height", last.Height)
			}
			next, visitErr = last.Height+1, visit(blocks)
			return visitErr
		})
		if visitErr != nil || !errors.Is(err, ErrHistoryMissing) {
			return err
		}
		skipTo, err := skipOlder(ctx, source, next, asked)
		if err != nil {
			return err
		}
		log.Warn("passing over blocks from over an hour before the feed began, since no node holds the first; "+
			"a statement from an archive has their payments", "first", next, "last", skipTo-1)
		next = skipTo
	}
}

// passedMs errs on the long side: the monotonic clock stops while a machine sleeps, and the other can be put back.
func passedMs(since time.Time) int64 {
	return max(0, time.Since(since), time.Since(since.Round(0))).Milliseconds()
}

// skipOlder returns the height after the last block that is an hour older than asked, if that is next or a later one.
// Our clock may be ahead, so that moment is also dated by the chain: the newest block's time, less the time that has passed.
func skipOlder(ctx context.Context, source FinalBlocks, next uint64, asked time.Time) (uint64, error) {
	var older rest.BlockRef
	var newest *ledger.Block
	height, err := source.FinalHeight(ctx)
	if err == nil && height > 0 {
		newest, err = source.FinalBlock(ctx, height)
	}
	if err == nil && height > 0 {
		askedMs := min(asked.UnixMilli(), int64(newest.Header.TimeMs)-passedMs(asked))
		older, err = LastBefore(ctx, source, time.UnixMilli(askedMs).Add(-clockSlack), height)
	}
	if err != nil || older.Height < next {
		return 0, errors.Join(fmt.Errorf("block %d: %w", next, ErrHistoryMissing), err)
	}
	return older.Height + 1, nil
}

// Resolve is [ParseCursor] that also takes [CursorNow], which it fixes after the highest block that any
// node proves final, less any that may have been made while the nodes kept us waiting, which is usually
// that one. A lying node can make it too early, but never too late.
// Before the handoff nothing is final, so now is the beginning.
func (c *Client) Resolve(ctx context.Context, cursor string) (Cursor, error) {
	if cursor != CursorNow {
		return ParseCursor(cursor)
	}
	for began := time.Now(); ; {
		end, err := c.findEnd(ctx, began)
		if err != nil || end.newest.Height == 0 {
			return Cursor{}, err
		}
		if int64(end.newest.TimeMs) <= end.priorMs {
			return Cursor{Height: end.newest.Height + 1}, nil
		}
		prior, err := lastBefore(ctx, c, time.UnixMilli(end.priorMs+1), end.newest.Height-1)
		if err == nil && prior.Kind == ledger.KindWork { // We began before the handoff, and a miner dates its block as it likes.
			return Cursor{}, nil
		} else if err == nil {
			return Cursor{Height: prior.Height + 1}, nil
		}
		c.log.Warn("no node proves which block was the last when the feed began; trying on", "why", err)
		if !sleep(ctx, time.Second) {
			return Cursor{}, ctx.Err()
		}
	}
}

// FinalHeight returns the highest height that any node proves final, or 0 before the handoff.
func (c *Client) FinalHeight(ctx context.Context) (uint64, error) {
	end, err := c.findEnd(ctx, time.Now())
	return end.newest.Height, err
}

// chainEnd is what the nodes have proved of the end of the finalized chain.
type chainEnd struct {
	newest ledger.Header
	// A block that is dated up to priorMs was made before we began to ask.
	priorMs int64
}

// findEnd asks all the nodes, until one proves a block or says that none is final yet. A legacy node says so after
// the handoff too, so its word counts only if every node agrees, and while there is no sign that it may have missed one.
func (c *Client) findEnd(ctx context.Context, began time.Time) (end chainEnd, _ error) {
	if err := c.ready(); err != nil {
		return end, err
	}
	var mu sync.Mutex // Guards end.
	note := func(last ledger.Header) {
		mu.Lock()
		defer mu.Unlock()
		// A node may have looked at any moment of its wait, so by the chain's clock we began no earlier than this.
		// Our own clock could say more, but it may be ahead.
		beganMs := int64(last.TimeMs) - passedMs(began)
		if end.priorMs = max(end.priorMs, beganMs); last.Height > end.newest.Height {
			end.newest = last
		}
	}
	for timeout, crowded := endTimeoutMin, false; ; timeout = min(2*timeout, longTimeout) {
		errs := make([]error, len(c.nodes))
		var early atomic.Bool // An upgraded node has said that nothing is final.
		var calls sync.WaitGroup
		for i := range c.nodes {
			calls.Go(func() {
				asking, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				status := c.survey(asking, i)
				if errs[i] = c.usable(asking, i); errs[i] != nil {
					return
				}
				var blocks []ledger.Block
				if blocks, errs[i] = c.runFrom(asking, c.nodes[i], "from=finalized"); len(blocks) > 0 {
					note(blocks[len(blocks)-1].Header)
				} else if hasCode(errs[i], rest.CodeNoFinalityYet) && status.upgraded() {
					early.Store(true)
				} else if status.legacy() && (status.status.Syncing || c.mayHaveHandedOff()) {
					errs[i] = c.blame(i, fmt.Errorf("%w, and may have missed the handoff; name an upgraded node", errLegacy))
				}
			})
			if crowded {
				calls.Wait()
			}
		}
		calls.Wait()
		allEarly := !slices.ContainsFunc(errs, func(err error) bool { return !hasCode(err, rest.CodeNoFinalityYet) })
		if end.newest.Height > 0 || early.Load() || allEarly {
			return end, nil
		}
		if allSay(needsValidators, errs...) {
			return end, errors.Join(errs...)
		}
		// If more time has not helped, the line may have room for only one answer at a time.
		crowded = timeout > slowRun && slices.ContainsFunc(errs, wasCutShort)
		c.log.Warn("no node proves where the feed ends; trying on", "why", errors.Join(errs...))
		if !sleep(ctx, time.Second) {
			return end, ctx.Err()
		}
	}
}

// FinalBlock returns the block at a height from the first node that proves it final. The error is
// [ErrHistoryMissing] only if every upgraded node says that it lacks that block.
func (c *Client) FinalBlock(ctx context.Context, height uint64) (*ledger.Block, error) {
	if err := c.ready(); err != nil {
		return nil, err
	}
	block, err := firstWithBlock(ctx, c, func(ctx context.Context, node Node) (*ledger.Block, error) {
		blocks, err := c.runFrom(ctx, node, fmt.Sprintf("from=%d&limit=1", height))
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
	// The answer lies from found up to high, and is guessed to be no lower than low. For "now" it is nearly always high.
	for low, high := height, height; found.Height < high; {
		middle, began := (low+high+1)/2, time.Now()
		call, cancel := context.WithCancel(ctx)
		impatience := time.AfterFunc(patience, cancel)
		if low == high {
			impatience.Stop()
		}
		block, err := source.FinalBlock(call, middle)
		impatience.Stop()
		switch cancel(); {
		case err != nil && (low == high || ctx.Err() != nil):
			return found, err
		case err != nil:
			low = middle
			continue
		case int64(block.Header.TimeMs) < at.UnixMilli():
			low, found = middle, block.Header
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
	var keeping sync.WaitGroup
	defer keeping.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Each proved block renews the checkpoint. While none comes, as for weeks before the handoff, the eras must.
	keepUp := sync.OnceFunc(func() { keeping.Go(func() { c.KeepUp(ctx) }) })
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
				continue
			}
			if err := visit(blocks); err != nil {
				return err
			}
			turn.Reset(0) // There may be more.
			stall.Reset(stallAfter)
		case <-stall.C:
			keepUp()
			c.log.Warn("no node proves a new finalized block; trying on", "height", f.next, "why", errors.Join(f.errs...))
		case <-ctx.Done():
			return ctx.Err()
		}
	}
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

// runFrom returns consecutive finalized blocks, or none if the node has no more. It checks one
// finalization for them all.
func (c *Client) runFrom(ctx context.Context, node Node, query string) ([]ledger.Block, error) {
	data, err := node.fetchRun(ctx, query)
	if err != nil {
		return nil, err
	}
	var run rest.Run
	if err := wire.Unmarshal(data, &run); err != nil || len(run.Blocks) == 0 {
		return nil, err
	}
	last := run.Blocks[len(run.Blocks)-1].Header
	if !c.trusting {
		if err := c.verifier.Ready(); err != nil {
			return nil, err
		}
		if last, err = c.verifier.VerifyBlock(ctx, node, run.Proof); err != nil {
			return nil, err
		}
	}
	want := last.Hash()
	for i := len(run.Blocks) - 1; i >= 0; i-- {
		block := &run.Blocks[i]
		if block.Header.Hash() != want || block.CheckBody() != nil {
			return nil, fmt.Errorf("its block %d is not the finalized one", block.Header.Height)
		}
		want = block.Header.Parent
	}
	return run.Blocks, nil
}
