package peers

import (
	"context"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/compactblock"
	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// judgingPerPeerMax leaves room for a few rivals. It bounds the searches of the pool that one peer can cause.
	judgingPerPeerMax = 4
	// orphansMax blocks may wait for their parents. Anyone can invent them, and the rest are fetched whole.
	orphansMax = 16
	// orphanWaitMax is enough to fetch a parent on a slow line, and less than a pool remembers a signature.
	orphanWaitMax   = 10 * time.Second
	orphanLookEvery = 20 * time.Millisecond
	// siblingWaitMax is about how long a block takes to reach every miner.
	siblingWaitMax = 1200 * time.Millisecond
	// earlyMaxMs is how long before it is due a block is worth filling, checking and holding.
	earlyMaxMs = 4000
)

// compactBlock is a work block as it is gossiped. Nothing commits to its short ids, so unlike a beacon
// block it is passed on only once they have proved true.
type compactBlock struct {
	Block    ledger.Block     // Without its transfers, if there are short ids.
	ShortIDs []ledger.ShortID `ssz-max:"65536"`
}

// canonical leaves each block one compact form, or a relayer could have it passed on again and again.
func (o *compactBlock) canonical() bool {
	return compactblock.Check(&o.Block, o.ShortIDs) == nil && (len(o.ShortIDs) == 0 || len(o.Block.Body.Transfers) == 0)
}

// Publish gossips a work block that this node has mined.
func (s *Set) Publish(ctx context.Context, block *ledger.Block) error {
	var o compactBlock
	if o.Block, o.ShortIDs = compactblock.Compact(s.chain.ChainID(), block); len(o.ShortIDs) > 0 {
		s.exchange.Offer(block)
	}
	return s.blocks.Publish(ctx, wire.MustMarshal(&o))
}

// screenBlock passes a block on as soon as its work is proved and its body is whole, and executes it
// afterwards, as Bitcoin's BIP 152 allows. Otherwise every hop would add the time that executing takes.
// An invalid block therefore reaches everyone, but costs its miner as much as a valid one.
func (s *Set) screenBlock(ctx context.Context, from p2p.PeerID, message []byte) (_ p2p.Verdict, execute func()) {
	if s.chain.Status().Phase == handoff.PhaseStaked {
		return p2p.Ignore, nil
	}
	o := new(compactBlock)
	header := &o.Block.Header
	if wire.Unmarshal(message, o) != nil || !o.canonical() ||
		header.Kind != ledger.KindWork || headers.CheckAlone(header, header.Hash()) != nil {
		return p2p.Reject, nil
	}
	if s.chain.Rule().Shadow(header) || !s.chain.Contends(header) {
		return p2p.Ignore, nil // Before its signatures are checked: a chain that cannot win must cost us nothing.
	}
	a := s.arrivals.add(header)
	block, verdict := s.assemble(ctx, from, o, a)
	if block == nil {
		s.arrivals.remove(a)
		return verdict, nil
	}
	return verdict, func() {
		if err := s.execute(ctx, a, block); err != nil {
			s.log.Debug("did not take a gossiped block", "block", header.Ref(), "peer", from, "reason", err)
		}
	}
}

// execute imports an arrival's block once its parent has been.
func (s *Set) execute(ctx context.Context, a *arrival, block *ledger.Block) error {
	defer s.arrivals.remove(a)
	if wait := s.waitForSiblings(&block.Header); wait > 0 {
		await.Sleep(ctx, wait)
	}
	s.awaitEngine(ctx, block.Header.Parent)
	s.giveWay(ctx, block)
	return s.chain.Import(block)
}

// waitForSiblings is how long a block is left unexecuted, in case a better sibling is on its way. About half of all heights
// have one, and each costs an execution and a reorg. Nothing waits for the head of a node that does not mine, until the handoff is near.
func (s *Set) waitForSiblings(header *ledger.Header) time.Duration {
	const nearBlocks = 3
	threshold := s.chain.Rule().Threshold
	near := threshold != 0 && header.TotalWork+nearBlocks*header.Difficulty >= threshold
	if s.mines || !s.underPressure() || near || header.TransferCount <= compactblock.WholeMax {
		return 0
	}
	return min(s.blockTime(), siblingWaitMax)
}

// giveWay lets the best of the siblings that are waiting go first. The chain then only stores the others, where it would
// have executed each and undone it for the next. Nobody can make the best wait, and it needs nothing more from any peer.
func (s *Set) giveWay(ctx context.Context, block *ledger.Block) {
	for _, other := range s.Waiting() {
		if other.Header.Parent == block.Header.Parent && s.chain.Rule().Outweighs(&other.Header, &block.Header) {
			s.awaitEngine(ctx, other.Header.Hash())
		}
	}
}

// Hold puts a block that this node has mined among those that are [Set.Waiting], until execute has imported it.
func (s *Set) Hold(block *ledger.Block) (execute func(context.Context) error) {
	a := s.arrivals.add(&block.Header)
	s.arrivals.complete(a, block)
	return func(ctx context.Context) error { return s.execute(ctx, a, block) }
}

// assemble takes an arrival through its stages. It returns the block if that is fit to be imported.
func (s *Set) assemble(ctx context.Context, from p2p.PeerID, o *compactBlock, a *arrival) (*ledger.Block, p2p.Verdict) {
	header := &o.Block.Header
	parent, known := s.awaitParent(ctx, from, header, proved)
	if !known {
		return nil, p2p.Ignore
	}
	if headers.CheckChild(&parent, header, s.chain.Genesis().BlockTimeMs) != nil {
		return nil, p2p.Reject // Before it is reconstructed: a header that names its own difficulty costs nothing to make.
	}
	if header.TimeMs > s.chain.DueMs()+earlyMaxMs {
		return nil, p2p.Ignore // If it ever counts, peers' statuses will name it or a descendant.
	}
	s.arrivals.advance(a, proved)
	block, err := s.fill(ctx, from, o)
	switch {
	case err != nil && len(o.ShortIDs) == 0:
		return nil, p2p.Reject
	case err != nil:
		s.noteOrphan(from, header, header.Ref())
		return nil, p2p.Doubt // False short ids are no proof against the peer, since two transfers can share one.
	}
	if _, known := s.awaitParent(ctx, from, header, whole); !known {
		return nil, p2p.Ignore
	}
	if header.TimeMs > s.chain.DueMs() {
		return block, p2p.Ignore // The chain holds it until it is due.
	}
	s.chain.CountRival(header)
	s.arrivals.complete(a, block)
	return block, p2p.Accept
}

// awaitParent returns a header's parent once that is stored, or has reached a stage in gossip.
//
// A block that overtakes its parent, or follows one that was missed, waits while the parent alone is
// fetched. If it were dropped it would have to be fetched whole, and the next would arrive meanwhile.
func (s *Set) awaitParent(
	ctx context.Context, from p2p.PeerID, header *ledger.Header, reached stage,
) (parent ledger.Header, known bool) {
	look := func() bool {
		// The chain comes last, so that a block cannot be missed on its way there.
		if a := s.arrivals.find(header.Parent, reached); a != nil {
			parent, known = a.header, true
		} else {
			parent, known = s.chain.Header(header.Parent)
		}
		return known
	}
	if look() {
		return parent, true
	}
	if s.arrivals.count(heard) <= orphansMax {
		s.noteOrphan(from, header, ledger.Ref{Height: header.Height - 1, Hash: header.Parent})
		ctx, cancel := context.WithTimeout(ctx, orphanWaitMax)
		defer cancel()
		ticker := time.NewTicker(orphanLookEvery)
		defer ticker.Stop()
		for ctx.Err() == nil && !look() {
			<-ticker.C
		}
	}
	if !known {
		s.noteOrphan(from, header, header.Ref())
	}
	return parent, known
}

// fill returns the whole of a compact block. If it has short ids, they are the block's own.
func (s *Set) fill(ctx context.Context, from p2p.PeerID, o *compactBlock) (*ledger.Block, error) {
	if len(o.ShortIDs) == 0 {
		return &o.Block, o.Block.CheckBody()
	}
	hash := o.Block.Header.Hash()
	if !s.chain.Has(hash) {
		block, err := s.exchange.Begin(compactblock.Job{
			Block: &o.Block, ShortIDs: o.ShortIDs, Sender: from, Needless: func() bool { return s.chain.Has(hash) },
		})(ctx)
		if err == nil {
			return block, nil
		}
	}
	// It may have been fetched whole, and those beyond this node still need to hear of it.
	held, block := s.chain.Stored(hash), o.Block
	if held == nil || !slices.Equal(held.ShortIDs(s.chain.ChainID()), o.ShortIDs) {
		return nil, compactblock.ErrIncomplete
	}
	block.Body.Transfers = held.Body.Transfers
	err := block.CheckBody()
	if err == nil {
		s.exchange.Offer(held)
	}
	return &block, err
}

// noteOrphan has a block fetched whole, if the gossiped header that needs it matters.
func (s *Set) noteOrphan(from p2p.PeerID, header *ledger.Header, needed ledger.Ref) {
	if !s.chain.Rule().Terminal(header) && header.TotalWork <= s.chain.Head().TotalWork {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if peer, found := s.peers[from]; found {
		peer.Orphan = needed
		s.peers[from] = peer
		s.signal()
	}
}
