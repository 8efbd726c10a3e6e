package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/catchup/planner"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/snapshot"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/fetch"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// chunksWantedMax are wanted at once, of about chunkBytes each. The fetcher asks for as many as the line has room for.
	chunksWantedMax = 16
	chunkBytes      = accountBytes * state.ChunkAccountsMax * 3 / 4
	// chunkFailuresMax chunks in a row that nobody supplies end an attempt.
	chunkFailuresMax = 2 * chunksWantedMax
	// probedMax servers fill a line of 20 Mbit/s. An account takes accountBytes of a chunk.
	probedMax    = 4
	probeTakes   = 5 * time.Second
	accountBytes = 40
	// backfillLegBlocks is small because the sizes of those blocks are not known.
	backfillLegBlocks = 16
	// keptDepthMax is a day of blocks at four a second, which is as long as peers keep a snapshot for its readers.
	keptDepthMax = 340 * headersMax
	// misledHalvings is far more than the one that an honest peer loses if its snapshot is gone by the time it is chosen.
	misledHalvings = 8
)

var (
	errNoSnapshot = errors.New("no peer offers a snapshot on that chain, at or shortly before that block")
	errNoResume   = errors.New("no peer offers the snapshot that was begun")
	errDripped    = errors.New("the snapshot comes too slowly, and other peers offer a newer one")
)

// A rootedBlock is one with the root of its own balances, which may come from a later header.
type rootedBlock struct {
	ledger.Header
	root wire.Hash
}

// A speedCheck reports whether the snapshot that is being fetched should be left for that of some rivals.
type speedCheck func(ctx context.Context, isRival func(*peers.Peer) bool) (tooSlow bool)

// takeSnapshot installs a snapshot of the trusted block, or of an ancestor. It gives up once tooSlow says so, which is
// asked only while there are rivals: peers that offer a newer one instead.
func (s *Syncer) takeSnapshot(ctx context.Context, trusted *ledger.Header, lasting bool, tooSlow speedCheck) error {
	chosen, err := s.chooseSnapshot(ctx, trusted, lasting)
	if err != nil {
		return err
	}
	ref := chosen.Ref()
	offers := func(p *peers.Peer) bool { return slices.Contains(p.Snapshots, ref) }
	offerers := slices.DeleteFunc(s.peers.All(), func(p peers.Peer) bool { return !offers(&p) })
	isRival := func(p *peers.Peer) bool {
		return !offers(p) && slices.ContainsFunc(p.Snapshots, func(other ledger.Ref) bool { return other.Height > ref.Height })
	}
	dripped := func(ctx context.Context) bool {
		return slices.ContainsFunc(s.peers.All(), func(p peers.Peer) bool { return isRival(&p) }) && tooSlow(ctx, isRival)
	}
	err = unlessDripped(ctx, dripped, func(ctx context.Context) error { return s.fetchSnapshot(ctx, hint{likely: offers}, chosen) })
	if errors.Is(err, errDripped) {
		s.offerers.brokeOffer(offerers, chosenCreditDoublings+1) // Any one other peer then outweighs them.
		if !slices.ContainsFunc(s.peers.All(), func(p peers.Peer) bool { return offers(&p) }) {
			return errors.Join(err, errNoResume)
		}
	}
	if !errors.Is(err, errUnavailable) {
		return err
	}
	s.offerers.brokeOffer(offerers, 1)
	if begun := s.chain.State().Importing(); begun != nil {
		// One that is begun would be chosen again, though it may exist nowhere.
		if held, _ := begun.Progress(); held == 0 {
			return errors.Join(err, s.chain.State().AbandonImport())
		}
	}
	return err
}

// unlessDripped runs a fetch, and ends it with errDripped as soon as dripped reports true.
func unlessDripped(ctx context.Context, dripped func(context.Context) bool, fetch func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel(nil)
	watcher.Go(func() {
		for !dripped(ctx) && await.Sleep(ctx, lookEvery) {
		}
		cancel(errDripped) // This does nothing if the fetch has ended.
	})
	if err := fetch(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// probe asks some rivals, other than those tried, for a chunk each, and returns how many accounts a second came.
// That shows whose line is slow. The chunks are not checked, since a liar could as well send true ones.
func (s *Syncer) probe(ctx context.Context, isRival func(*peers.Peer) bool, tried map[p2p.PeerID]bool) (accountsPerSecond float64) {
	ctx, cancel := context.WithTimeout(ctx, probeTakes)
	defer cancel()
	var askers sync.WaitGroup
	var arrived p2p.Arrival
	began := time.Now()
	untried := slices.DeleteFunc(s.peers.All(), func(p peers.Peer) bool { return tried[p.ID] || !isRival(&p) })
	if len(untried) < probedMax {
		defer clear(tried)
	}
	for _, p := range untried[:min(len(untried), probedMax)] {
		tried[p.ID] = true
		askers.Go(func() {
			_, _ = s.services.chunks.RequestCounting(ctx, p.ID, wire.MustMarshal(&chunkRequest{Block: p.Snapshots[0].Hash}), &arrived)
		})
	}
	askers.Wait()
	return float64(arrived.Bytes.Load()/accountBytes) / max(time.Since(began), time.Second).Seconds()
}

// InstallingSnapshot is logged before a node gives up its history, so that no crash can hide why that is gone.
// A rehearsal excuses missing history only on a node whose log has it.
const InstallingSnapshot = "installing a snapshot in place of the older blocks"

func (s *Syncer) fetchSnapshot(ctx context.Context, h hint, chosen *rootedBlock) error {
	ref := chosen.Ref()
	pivot, err := ask(ctx, s, s.services.pivots, h, &pivotRequest{Block: ref.Hash}, func(pivot *snapshot.Pivot) error {
		// A refusal means that it is genuine, and that this node's settings rule its chain out.
		if err := s.chain.CheckPivot(pivot, ref.Hash); !isRefusal(err) {
			return err
		}
		return nil
	})
	if err == nil {
		err = s.chain.CheckPivot(pivot, ref.Hash)
	}
	for err == nil && !pivot.QueueRest.IsZero() {
		var next *snapshot.Pivot
		wanted := &pivotRequest{Block: ref.Hash, QueueFrom: uint32(len(pivot.Queue))}
		if next, err = ask(ctx, s, s.services.pivots, h, wanted, pivot.CheckNextPage); err == nil {
			longer := *pivot // A slower peer's answer may still be checked against the old one.
			longer.Queue, longer.QueueRest = slices.Concat(pivot.Queue, next.Queue), next.QueueRest
			pivot = &longer
		}
	}
	if err != nil {
		return fmt.Errorf("the pivot of snapshot %s: %w", ref, err)
	}
	accounts, err := s.chain.State().Import(chosen.root)
	if err != nil {
		return err
	}
	if err := s.fetchAccounts(ctx, h, ref, accounts); err != nil {
		return fmt.Errorf("the accounts of snapshot %s: %w", ref, err)
	}
	s.log.Info(InstallingSnapshot, "block", ref)
	return s.chain.Install(pivot, accounts)
}

// chooseSnapshot picks among the offers that are the trusted block or its ancestors. While one is
// begun no other will do: only the peers that it was read from still keep it, and they may be few, or
// slow to return. Otherwise it takes the newest, which peers will keep longest, and passes over
// those with little behind them (see [offerers.credit]), since a liar can name any genuine block.
//
// Only the heights at which every node keeps one count. At any other, a liar would be the only source, and
// could draw the fetch out for as long as it liked.
//
// With lasting, only those count that a peer is sure to keep. Where its places are all taken, those are old. If this node is past
// all of them, there is none to take, and the replay that follows is shorter than the one that they would need.
func (s *Syncer) chooseSnapshot(ctx context.Context, trusted *ledger.Header, lasting bool) (*rootedBlock, error) {
	begun, depthMax := s.begunSnapshot(), uint64(headersMax)
	if begun != nil || lasting {
		depthMax = keptDepthMax
	}
	resuming := false
	if begun != nil {
		held, _ := begun.Progress()
		resuming = held > 0
	}
	type offerer struct {
		planner.Source
		block ledger.Ref
	}
	offers, counted, depth := map[ledger.Ref]float64{}, map[offerer]bool{}, uint64(0)
	floor := max(s.chain.Status().Floor, s.chain.RejoinsAbove())
	for _, p := range s.peers.All() {
		if lasting && !resuming {
			p.Snapshots = snapshot.Lasting(p.Snapshots)
		}
		for _, offer := range p.Snapshots {
			// The tip is no guide, since it may be on a fork that is longer than the chain.
			ahead := floor < offer.Height && s.chain.HashAt(offer.Height) != offer.Hash
			near := offer.Height <= trusted.Height && trusted.Height-offer.Height < depthMax
			if by := (offerer{sourceOf(&p), offer}); ahead && near && s.chain.Snapshots.IsDueAt(offer.Height) && !counted[by] {
				counted[by] = true
				offers[offer] += s.offerers.credit(by.Source)
				depth = max(depth, trusted.Height-offer.Height+1)
			}
		}
	}
	isBegun := func(h rootedBlock) bool { return begun != nil && h.root == begun.Root() }
	headers, err := s.offeredAncestors(ctx, trusted, depth, offers, func(h rootedBlock) bool {
		return isBegun(h) || begun == nil && !isOutweighed(h.Ref(), offers)
	})
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(headers, isBegun); i >= 0 {
		return &headers[i], nil
	}
	if resuming {
		return nil, errNoResume
	}
	return s.newestWellBacked(headers, offers)
}

// newestWellBacked picks among the offers that were found on the chain. Any older one that outweighs them all was looked for
// in vain, which can take longer than the pick is kept. So those who made it lose their credit.
func (s *Syncer) newestWellBacked(found []rootedBlock, offers map[ledger.Ref]float64) (*rootedBlock, error) {
	best := 0.0
	for _, header := range found {
		best = max(best, offers[header.Ref()])
	}
	i := slices.IndexFunc(found, func(h rootedBlock) bool { return 2*offers[h.Ref()] > best })
	if i < 0 {
		return nil, errNoSnapshot
	}
	misled := func(offer ledger.Ref) bool { return offer.Height < found[i].Height && offers[offer] >= 2*best }
	misleaders := slices.DeleteFunc(s.peers.All(), func(p peers.Peer) bool { return !slices.ContainsFunc(p.Snapshots, misled) })
	s.offerers.brokeOffer(misleaders, misledHalvings)
	return &found[i], nil
}

// isOutweighed reports whether an older offer has twice as much behind it.
func isOutweighed(block ledger.Ref, offers map[ledger.Ref]float64) bool {
	for other, weight := range offers {
		if other.Height < block.Height && 2*offers[block] <= weight {
			return true
		}
	}
	return false
}

// offeredAncestors returns those of the depth blocks up to trusted that are on offer, and whose roots are
// within those blocks, newest first. It stops at one that will do.
func (s *Syncer) offeredAncestors(
	ctx context.Context, trusted *ledger.Header, depth uint64, offers map[ledger.Ref]float64, willDo func(rootedBlock) bool,
) ([]rootedBlock, error) {
	var offered []rootedBlock
	roots := map[uint64]wire.Hash{} // By the height that they cover, until the walk has passed it.
	for next, height := trusted.Hash(), trusted.Height; depth > 0; {
		// A request ends at the next offer, since a deeper one may be of a block that nobody keeps.
		count := min(depth, headersMax)
		for offer := range offers {
			if offer.Height <= height {
				count = min(count, height-offer.Height+1)
			}
		}
		headers, err := s.fetchHeaders(ctx, holders(trusted), span{Newest: next, Count: uint32(count)})
		if errors.Is(err, errUnavailable) && len(offered) > 0 {
			break
		} else if err != nil {
			return nil, err
		}
		for _, header := range headers {
			roots[header.StateHeight()] = header.StateRoot
			if root, known := roots[header.Height]; known && offers[ledger.Ref{Height: header.Height, Hash: next}] > 0 {
				if offered = append(offered, rootedBlock{header, root}); willDo(offered[len(offered)-1]) {
					return offered, nil
				}
			}
			delete(roots, header.Height)
			next, height = header.Parent, header.Height-1
		}
		depth -= uint64(len(headers))
	}
	return offered, nil
}

func (s *Syncer) fetchAccounts(ctx context.Context, h hint, block ledger.Ref, accounts *state.Import) error {
	type outcome struct {
		subtree state.Subtree
		err     error
	}
	report := s.progress.begin(fmt.Sprintf("fetching the snapshot at height %d", block.Height), Accounts, 0)
	defer report.end()
	ctx, cancel := context.WithCancel(ctx)
	var fetchers sync.WaitGroup
	defer fetchers.Wait()
	defer cancel()
	outcomes := make(chan outcome, chunksWantedMax)
	asked := map[state.Subtree]bool{}
	h = h.as(fetch.Want{Need: fetch.Ahead, Bytes: chunkBytes})
	for failures := 0; ; {
		report.set(accounts.Progress())
		for _, subtree := range accounts.Wanted() {
			if !asked[subtree] && len(asked) < chunksWantedMax {
				asked[subtree] = true
				fetchers.Go(func() { outcomes <- outcome{subtree, s.fetchChunk(ctx, h, block.Hash, subtree, accounts)} })
			}
		}
		if len(asked) == 0 {
			return nil
		}
		o := <-outcomes
		delete(asked, o.subtree)
		if o.err == nil {
			failures = 0
		} else if failures++; failures == chunkFailuresMax || !errors.Is(o.err, errUnavailable) {
			return o.err
		}
	}
}

func (s *Syncer) fetchChunk(ctx context.Context, h hint, block wire.Hash, subtree state.Subtree, accounts *state.Import) error {
	_, err := ask(ctx, s, s.services.chunks, h, &chunkRequest{Block: block, Subtree: subtree}, func(chunk *state.Chunk) error {
		if !subtree.Contains(chunk.Subtree) {
			return fmt.Errorf("%w: it sent a chunk from outside %s", p2p.ErrMisbehaved, subtree)
		}
		err := accounts.Add(chunk)
		if errors.Is(err, state.ErrBadChunk) {
			return fmt.Errorf("%w: %w", p2p.ErrMisbehaved, err)
		}
		return err
	})
	return err
}

// backfill fetches the blocks before a snapshot, newest first, for the replay guard.
func (s *Syncer) backfill(ctx context.Context, newest, oldest uint64) error {
	report := s.progress.begin("fetching the blocks before the snapshot", Blocks, newest-oldest+1)
	defer report.end()
	return s.fetchBackwards(ctx, 0, newest, newest-oldest+1, backfillLegBlocks, func(block *ledger.Block) error {
		defer report.advance(1)
		return s.chain.Backfill(block)
	})
}

// fetchBackwards uses count blocks of the chain, from a height down. Only one answer of each leg is fetched ahead, which
// bounds the memory. If the blocks are too heavy for that to hold them all, the rest are then fetched as legs of one block.
// The newest has that place in the fetcher's queue.
func (s *Syncer) fetchBackwards(ctx context.Context, place, newest, count, legBlocks uint64, use func(*ledger.Block) error) error {
	type leg struct {
		top, count uint64
		blocks     []*ledger.Block
	}
	return pipeline(ctx, int((count+legBlocks-1)/legBlocks), func(ctx context.Context, i int) (leg, error) {
		before, digest := uint64(i)*legBlocks, s.peers.Digest()
		top, count := newest-before, min(legBlocks, count-before)
		from := hint{want: fetch.Want{Need: fetch.Ahead, Place: place + before}, likely: func(p *peers.Peer) bool {
			return p.Digest == digest && p.HistoryFrom+count <= top+1 && top <= p.Head.Height
		}}
		blocks, err := s.fetchBlocks(ctx, from, span{Newest: s.chain.HashAt(top), Count: uint32(count)}, int(count))
		return leg{top, count, blocks}, err
	}, func(l leg) error {
		for _, block := range l.blocks {
			if err := use(block); err != nil {
				return err
			}
		}
		got := uint64(len(l.blocks))
		clear(l.blocks)
		return s.fetchBackwards(ctx, place+newest-(l.top-got), l.top-got, l.count-got, 1, use)
	})
}

// pipeline fetches count items side by side, and uses them in order. A window of them may be on their way, or waiting,
// while one is used.
func pipeline[T any](ctx context.Context, count int, get func(context.Context, int) (T, error), use func(T) error) error {
	type outcome struct {
		item T
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	var fetchers sync.WaitGroup
	defer fetchers.Wait()
	defer cancel()
	var queue []chan outcome
	for used := range count {
		for len(queue) < min(planner.WindowLegs, count-used) {
			i, done := used+len(queue), make(chan outcome, 1)
			queue = append(queue, done)
			fetchers.Go(func() {
				item, err := get(ctx, i)
				done <- outcome{item, err}
			})
		}
		next := <-queue[0]
		if err := cmp.Or(ctx.Err(), next.err); err != nil {
			return err
		}
		if err := use(next.item); err != nil {
			return err
		}
		queue = queue[1:]
	}
	return nil
}
