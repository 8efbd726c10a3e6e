package peers

import (
	"context"
	"errors"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Publish gossips a work block that this node has mined and imported.
func (s *Set) Publish(ctx context.Context, block *ledger.Block) error {
	return s.blocks.Publish(ctx, wire.MustMarshal(block))
}

func (s *Set) receiveBlock(_ context.Context, from p2p.PeerID, message []byte) p2p.Verdict {
	at := s.chain.Status()
	if at.Phase == handoff.PhaseStaked {
		return p2p.Ignore
	}
	block := new(ledger.Block)
	header := &block.Header
	if wire.Unmarshal(message, block) != nil || header.Kind != ledger.KindWork || !work.Sealed(header.Hash(), header.Difficulty) {
		return p2p.Reject
	}
	rule := s.chain.Rule()
	switch {
	case rule.Shadow(header) || !s.chain.Contends(header):
		return p2p.Ignore // Before its signatures are checked: a chain that cannot win must cost us nothing.
	case !s.chain.Has(header.Parent):
		if rule.Terminal(header) || header.TotalWork > at.Head.TotalWork {
			s.noteOrphan(from, header.Ref())
		}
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

func (s *Set) noteOrphan(from p2p.PeerID, block ledger.Ref) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if peer, found := s.peers[from]; found {
		peer.Orphan = block
		s.peers[from] = peer
		s.signal()
	}
}
