package engineclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// replayMax is the most finalized payloads worth replaying. An engine that is further behind
	// does better with a snapshot, after which it fetches about this many blocks anyway.
	replayMax = 2048
	// batchBytesMax bounds the payloads held for one call.
	batchBytesMax = 4 << 20
	// finalBacklogMin is how many finalized payloads an engine must lack before it is told that they
	// are final. One that keeps up checks everything for itself, whatever a quorum has signed.
	finalBacklogMin = 4

	// A block that the engine cannot judge yet is offered again soon at first, because its terminal
	// block is usually one hop behind it and the handoff waits.
	stuckPauseMin = 10 * time.Millisecond
	// Once the pause has grown to the maximum the block is dropped, until it is asked for again.
	stuckPauseMax = 600 * time.Millisecond
)

// A target is a block that awaits a verdict.
type target struct {
	height  uint64
	pause   time.Duration // Zero until the engine has failed to judge it.
	retryAt time.Time
}

// A step is one block on the way from what the engine holds to a target.
type step struct {
	hash wire.Hash
	*store.Link
}

// Execute asks for the outcome of a stored block that has a payload, and of its ancestors.
func (f *Client) Execute(block wire.Hash) {
	link := f.config.Store.Link(block)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.aim(block, link)
}

func (f *Client) aim(block wire.Hash, link *store.Link) {
	if link == nil || link.Payload() == nil || f.targets[block] != nil {
		return
	}
	f.targets[block] = &target{height: link.Header.Height}
	wake(f.wakeExecutor)
}

// busy reports whether the engine is about to learn more from us.
func (f *Client) busy() bool {
	for _, t := range f.targets {
		if t.pause == 0 {
			return true
		}
	}
	return false
}

func (f *Client) runExecutor(ctx context.Context) {
	for ctx.Err() == nil {
		block, wait := f.nextTarget()
		if wait > 0 {
			if !f.executeUpcoming(ctx) {
				sleep(ctx, f.wakeExecutor, wait)
			}
			continue
		}
		if err := f.advance(ctx, block); err != nil {
			sleep(ctx, nil, retryPause)
		}
		wake(f.wakeChooser)
	}
}

// nextTarget picks the highest block that is due, since reaching it gives verdicts on its ancestors too.
func (f *Client) nextTarget() (block wire.Hash, wait time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var best *target
	wait = refreshEvery
	for hash, t := range f.targets {
		switch due := time.Until(t.retryAt); {
		case t.height < f.choice.FinalizedHeight:
			delete(f.targets, hash) // If it is final, it is on the way to the head.
		case due > 0:
			wait = min(wait, due)
		case best == nil || t.height > best.height:
			block, best = hash, t
		}
	}
	if best == nil {
		return block, wait
	}
	return block, 0
}

// advance takes the engine one batch nearer to a block.
func (f *Client) advance(ctx context.Context, block wire.Hash) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := f.agree(ctx); err != nil {
		return err
	}
	settings := f.configuration() // Before any verdict is read, remembered ones included.
	path, base := f.pathTo(block)
	switch {
	case base.Outcome == Invalid || len(path) == 0:
		f.deliver(ctx, settings, block, append([]Result{base}, resultsFor(path, Invalid, base.Reason)...))
		return nil
	case base.Outcome == Pending:
		f.postpone(ctx, path)
		return nil
	}

	results, err := f.submit(ctx, path)
	switch {
	case err != nil:
		return f.failed(err)
	case settings != f.configuration(): // The verdicts are stale.
	case len(results) == 0:
		return f.relocate(ctx, block, path)
	case results[0].Outcome == Pending:
		f.postpone(ctx, path)
	default:
		f.deliver(ctx, settings, results[0].Block, results)
	}
	return nil
}

// relocate follows a SYNCING: the engine is not where we thought, so ask it where it is.
func (f *Client) relocate(ctx context.Context, block wire.Hash, refused []step) error {
	f.lostTrack()
	if err := f.choose(ctx, true); err != nil {
		return err
	}
	if path, _ := f.pathTo(block); len(path) > 0 && path[0].hash == refused[0].hash {
		f.postpone(ctx, path)
	} else if len(path) > len(refused) {
		f.log.Info("the engine is behind; replaying payloads to it", "count", len(path))
	}
	return nil
}

// lostTrack forgets what the engine was believed to hold.
func (f *Client) lostTrack() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.engine.assumed, f.engine.executed, f.engine.head = 0, 0, wire.Hash{}
	for _, hash := range f.verdicts.Keys() {
		if result, _ := f.verdicts.Peek(hash); result.Outcome == Valid {
			f.verdicts.Remove(hash)
		}
	}
}

// pathTo lists the blocks that the engine lacks on the way to a block, parents first, and gives the
// outcome of what lies under them. That is Pending if the store cannot bridge the gap.
func (f *Client) pathTo(block wire.Hash) (path []step, base Result) {
	f.mu.Lock()
	engine, finalized := f.engine, f.choice.FinalizedHeight
	f.mu.Unlock()
	defer func() { slices.Reverse(path) }()

	for hash := block; ; {
		if known, ok := f.verdicts.Peek(hash); ok {
			return path, known
		}
		link := f.config.Store.Link(hash)
		if link == nil || link.Header.Height+replayMax < finalized {
			return path, Result{Block: hash, Outcome: Pending}
		}
		height, payload := link.Header.Height, link.Payload()
		held := payload == nil || height <= engine.assumed || link.Header.Payload == engine.head ||
			height <= finalized && payload.Height <= engine.finalized
		// That the engine holds a transition block does not excuse this layer from checking it.
		if held && (height < finalized || !f.isTransition(link)) {
			return path, Result{Block: hash, Height: height, Outcome: Valid}
		}
		path = append(path, step{hash, link})
		if hash = link.Header.Parent; height == 1 {
			return path, Result{Outcome: Valid} // The genesis block is not stored.
		}
	}
}

func (f *Client) isTransition(link *store.Link) bool {
	if link.Payload() == nil || link.Header.Height == 1 {
		return link.Payload() != nil
	}
	parent := f.config.Store.Link(link.Header.Parent)
	return parent != nil && parent.Payload() == nil
}

// submit offers the engine the start of a path, and returns the outcomes up to the first SYNCING.
func (f *Client) submit(ctx context.Context, path []step) ([]Result, error) {
	if f.isTransition(path[0].Link) {
		return f.submitTransition(ctx, path)
	}
	if final := f.finalPart(path); final >= finalBacklogMin {
		return f.submitBatch(ctx, f.config.Engine.FinalPayloads, path, min(final, engineapi.PayloadsMax))
	}
	return f.submitBatch(ctx, f.config.Engine.NewPayloads, path, engineapi.PayloadsMax)
}

// finalPart counts the steps at the start of a path that a verified finalization covers. It goes by
// hashes, since a path on a fork that has just lost is below the finalized height too.
func (f *Client) finalPart(path []step) int {
	if len(path) < finalBacklogMin {
		return 0
	}
	proof := f.config.Store.FinalityUpTo(path[len(path)-1].Header.Height)
	if proof == nil {
		return 0
	}
	final := proof.Final().Hash()
	return 1 + slices.IndexFunc(path, func(s step) bool { return s.hash == final })
}

// submitTransition adds this layer's own check of the terminal block to the engine's.
func (f *Client) submitTransition(ctx context.Context, path []step) ([]Result, error) {
	payload := path[0].Payload()
	terminal, err := f.config.Engine.WorkBlock(ctx, payload.Parent)
	missing := errors.Is(err, engineapi.ErrUnknownBlock)
	switch {
	case missing: // The engine may have refused that block, so it is still asked about this one.
	case err != nil:
		return nil, err
	case terminal.Hash() != payload.Parent:
		return nil, fmt.Errorf("it gave work block %s when asked for %s", terminal.Ref(), payload.Parent.Short())
	default:
		settings := f.configuration()
		if refusal := settings.Overruling.CheckTransition(ruleOf(settings), &terminal, payload.TimeMs); refusal != nil {
			return resultsFor(path, Invalid, refusal.Error()), nil
		}
	}
	results, err := f.submitBatch(ctx, f.config.Engine.NewPayloads, path, 1)
	switch {
	case err != nil:
		return nil, err
	case len(results) == 0 || missing && results[0].Outcome == Valid:
		return resultsFor(path, Pending, ""), nil
	case results[0].Outcome == Valid:
		results[0].Terminal = &terminal
	}
	return results, nil
}

// An offer is one of the engine's two calls that take payloads.
type offer func(context.Context, []*ledger.Block) ([]engineapi.PayloadStatus, error)

func (f *Client) submitBatch(ctx context.Context, offer offer, path []step, limit int) ([]Result, error) {
	var payloads []*ledger.Block
	bytes := 0
	for _, s := range path[:min(len(path), limit)] {
		block := f.config.Store.Block(s.hash)
		if block == nil || bytes >= batchBytesMax { // Finality may just have orphaned it.
			break
		}
		payloads, bytes = append(payloads, block.Payload()), bytes+int(s.Bytes)
	}
	if len(payloads) == 0 {
		return resultsFor(path, Pending, ""), nil
	}
	statuses, err := offer(ctx, payloads)
	if err != nil {
		return nil, err
	}
	if len(statuses) != len(payloads) {
		return nil, fmt.Errorf("%d verdicts for %d payloads", len(statuses), len(payloads))
	}
	var results []Result
	for i, status := range statuses {
		switch status.Verdict {
		case engineapi.Valid:
			results = append(results, resultsFor(path[i:i+1], Valid, "")...)
		case engineapi.Invalid:
			// An engine with other handoff settings may call a good block invalid, so this counts only if they match.
			return append(results, resultsFor(path[i:], Invalid, status.Reason)...), f.exchange(ctx)
		default:
			return results, nil
		}
	}
	return results, nil
}

func resultsFor(path []step, outcome Outcome, reason string) []Result {
	results := make([]Result, len(path))
	for i, s := range path {
		results[i] = Result{Block: s.hash, Height: s.Header.Height, Outcome: outcome, Reason: reason}
	}
	return results
}

// deliver hands over verdicts and retires their targets, and the one named. The driver has acted
// on the verdicts before the engine client counts as idle, so the next fork choice is never a step back.
// When the handoff rule changes, the core judges blocks afresh. A verdict that was reached under the old rule and
// delivered after that would never be questioned, so it is dropped.
func (f *Client) deliver(ctx context.Context, settings engineapi.Configuration, retired wire.Hash, results []Result) {
	results = slices.DeleteFunc(results, func(r Result) bool { return r.Outcome == Pending })
	f.delivering.Lock()
	defer f.delivering.Unlock()
	f.mu.Lock()
	if settings != f.settings {
		f.mu.Unlock()
		return
	}
	for _, result := range results {
		f.verdicts.Add(result.Block, result)
		if result.Outcome == Valid {
			f.engine.executed = max(f.engine.executed, result.Height)
		}
	}
	f.mu.Unlock()

	f.config.OnResults(ctx, results)

	f.mu.Lock()
	defer f.mu.Unlock()
	for _, result := range results {
		delete(f.targets, result.Block)
	}
	delete(f.targets, retired)
	for _, t := range f.targets {
		t.retryAt = time.Time{} // It may have been waiting for one of these.
	}
}

// postpone sets aside the targets on a path that the engine cannot follow yet.
func (f *Client) postpone(ctx context.Context, path []step) {
	var results []Result
	f.mu.Lock()
	pause := stuckPauseMin
	if tip := f.targets[path[len(path)-1].hash]; tip != nil {
		pause = max(tip.pause*3/2, stuckPauseMin)
	}
	for i, s := range path {
		if t := f.targets[s.hash]; t != nil {
			results = append(results, resultsFor(path[i:i+1], Pending, "")...)
			if t.pause, t.retryAt = pause, time.Now().Add(pause); pause > stuckPauseMax {
				delete(f.targets, s.hash)
			}
		}
	}
	f.mu.Unlock()
	f.config.OnResults(ctx, results)
}
