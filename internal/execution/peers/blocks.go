package peers

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/compactblock"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// judgingPerPeerMax leaves room for a few rivals. It bounds the searches of the pool that one peer can cause.
	judgingPerPeerMax = 4
	// judgingWaitMax is how long anything waits for a block that is still being filled.
	judgingWaitMax = 2 * time.Second
	// earlyMaxMs is how long before it is due a block is worth filling, checking and holding.
	earlyMaxMs = 4000
)

// compactBlock is a work block as it is gossiped. Nothing commits to its short ids, so unlike a beacon
// block it is passed on only once they have proved true.
type compactBlock struct {
	Block    ledger.Block     // Without its transfers, if there are short ids.
	ShortIDs []ledger.ShortID `ssz-max:"16384"`
}

// canonical leaves each block one compact form, or a relayer could have it passed on again and again.
func (o *compactBlock) canonical() bool {
	return compactblock.Check(&o.Block, o.ShortIDs) == nil && (len(o.ShortIDs) == 0 || len(o.Block.Body.Transfers) == 0)
}

// Publish gossips a work block that this node has mined and imported.
func (s *Set) Publish(ctx context.Context, block *ledger.Block) error {
	var o compactBlock
	if o.Block, o.ShortIDs = compactblock.Compact(s.chain.ChainID(), block); len(o.ShortIDs) > 0 {
		s.exchange.Offer(block)
	}
	return s.blocks.Publish(ctx, wire.MustMarshal(&o))
}

func (s *Set) receiveBlock(ctx context.Context, from p2p.PeerID, message []byte) p2p.Verdict {
	if s.chain.Status().Phase == handoff.PhaseStaked {
		return p2p.Ignore
	}
	o := new(compactBlock)
	header := &o.Block.Header
	if wire.Unmarshal(message, o) != nil || !o.canonical() ||
		header.Kind != ledger.KindWork || headers.CheckAlone(header, header.Hash()) != nil {
		return p2p.Reject
	}
	if s.chain.Rule().Shadow(header) || !s.chain.Contends(header) {
		return p2p.Ignore // Before its signatures are checked: a chain that cannot win must cost us nothing.
	}
	parent, known := s.header(header.Parent)
	if !known {
		s.noteOrphan(from, header)
		return p2p.Ignore
	}
	if headers.CheckChild(&parent, header, s.chain.Genesis().BlockTimeMs) != nil {
		return p2p.Reject // Before it is filled: a header that names its own difficulty costs nothing to make.
	}
	if header.TimeMs > s.chain.DueMs()+earlyMaxMs {
		return p2p.Ignore // If it ever counts, peers' statuses will name it or a descendant.
	}
	defer s.beginJudging(header)()
	block, err := s.fill(ctx, from, o)
	if err != nil {
		s.noteOrphan(from, header)
		return p2p.Doubt // False tags are no proof against the peer, since two transfers can share one.
	}
	s.AwaitGossip(ctx, header.Parent)
	return s.importGossiped(from, block)
}

// fill returns the whole of a compact block. If it has short ids, they are the block's own.
func (s *Set) fill(ctx context.Context, from p2p.PeerID, o *compactBlock) (*ledger.Block, error) {
	if len(o.ShortIDs) == 0 {
		return &o.Block, nil
	}
	hash := o.Block.Header.Hash()
	if s.chain.Block(hash) == nil {
		block, err := s.exchange.Begin(compactblock.Job{
			Block: &o.Block, ShortIDs: o.ShortIDs, Sender: from, Needless: func() bool { return s.chain.Has(hash) },
		})(ctx)
		if err == nil {
			return block, nil
		}
	}
	// It may have been fetched whole, and those beyond this node still need to hear of it.
	held, block := s.chain.Block(hash), o.Block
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

func (s *Set) importGossiped(from p2p.PeerID, block *ledger.Block) p2p.Verdict {
	header := &block.Header
	if !s.chain.Has(header.Parent) {
		s.noteOrphan(from, header)
		return p2p.Ignore
	}
	switch err := s.chain.Import(block); {
	case err == nil && s.chain.Block(header.Hash()) != nil:
		return p2p.Accept
	case errors.Is(err, chain.ErrInvalid), errors.Is(err, ledger.ErrWrongBody):
		s.host.Ban(from, err)
		return p2p.Reject
	default:
		// That includes a block stored unexecuted, which we could be banned for relaying.
		s.log.Debug("did not relay a work block", "block", header.Ref(), "peer", from, "reason", err)
		return p2p.Ignore
	}
}

// AwaitGossip gives a block that gossip has in hand a moment to be filled and executed, so that it
// is not also fetched whole.
func (s *Set) AwaitGossip(ctx context.Context, block wire.Hash) {
	if held := s.inHand(block); held != nil {
		select {
		case <-ctx.Done():
		case <-held.judged:
		case <-time.After(judgingWaitMax):
		}
	}
}

// inHand is a gossiped block that is being filled or executed.
type inHand struct {
	header ledger.Header
	judged chan struct{} // Closed when it has been dealt with.
}

// header looks in the chain last, so that it cannot miss a block on its way there.
func (s *Set) header(block wire.Hash) (_ ledger.Header, known bool) {
	if held := s.inHand(block); held != nil {
		return held.header, true
	}
	return s.chain.Header(block)
}

func (s *Set) inHand(block wire.Hash) *inHand {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.judging[block]
}

func (s *Set) beginJudging(header *ledger.Header) (done func()) {
	block, held := header.Hash(), &inHand{header: *header, judged: make(chan struct{})}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.judging[block] = held
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if close(held.judged); s.judging[block] == held {
			delete(s.judging, block)
		}
	}
}

// noteOrphan has a block that gossip could not deliver fetched whole, if it matters.
func (s *Set) noteOrphan(from p2p.PeerID, header *ledger.Header) {
	if !s.chain.Rule().Terminal(header) && header.TotalWork <= s.chain.Head().TotalWork {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if peer, found := s.peers[from]; found {
		peer.Orphan = header.Ref()
		s.peers[from] = peer
		s.signal()
	}
}
