package catchup

import (
	"context"
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/consensus/catchup/planner"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/platform/fetch"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

var errNeedless = errors.New("blocks are coming, so no checkpoint is needed")

// A sourceError is a failure that is owed to the peer that answered, who may not be the one being pursued.
type sourceError struct {
	error

	source planner.Claim
}

// restartAbove moves the chain to a peer's finalized block, which must be above the pursuit's height.
func (s *Syncer) restartAbove(ctx context.Context, pursuit *planner.Pursuit) (restarted bool, err error) {
	height := pursuit.AboveHeight
	sources := s.planned(func(p *planner.Planner) []fetch.Source { return p.CheckpointSources(pursuit.Lead.Peer, height) })
	ask := func(ctx context.Context, peer p2p.PeerID, arrived *p2p.Arrival) (*peers.Offer, error) {
		return s.exchange.Checkpoint(ctx, peer, height, arrived)
	}
	offer, from, err := fetch.Get(ctx, s.fetcher, fetch.Want{Sources: sources}, ask)
	if err != nil {
		return false, err
	}
	source := s.claim(from.ID)
	if restarted, err = s.takeOffer(ctx, from.ID, offer, sources, height); err != nil {
		if _, owed := errors.AsType[sourceError](err); !owed {
			err = sourceError{err, source}
		}
	}
	return restarted, err
}

// takeOffer verifies a checkpoint, with era proofs from some sources, and restarts the chain there if it must.
func (s *Syncer) takeOffer(
	ctx context.Context, from p2p.PeerID, offer *peers.Offer, sources func() []fetch.Source, aboveHeight uint64,
) (restarted bool, err error) {
	walk := &eraWalk{Syncer: s, sources: sources}
	committee, err := walk.committeeFor(ctx, &offer.Proof)
	if err != nil {
		return false, err
	}
	checkpoint, err := s.verify(offer, committee, aboveHeight)
	if err != nil {
		s.config.Host.Ban(from, fmt.Errorf("it sent a false checkpoint: %w", err))
		return false, err
	}
	if committee != nil {
		err := walk.crossCheck(ctx, []*beacon.Committee{committee}, []*beacon.FinalityProof{checkpoint.Proof})
		if err != nil {
			return false, err
		}
	}
	p, done := s.plan()
	needed := p.NeedsCheckpoint(s.view(), checkpoint.Header.Height)
	if done(); !needed {
		return false, errNeedless
	}
	if committee != nil && checkpoint.Proof.Closing() { // The operator's own is saved with those before it.
		s.config.Store.AddEras([]beacon.EraProof{{Closing: *checkpoint.Proof, Next: checkpoint.State.Next().Set}})
	}
	// Once the driver has the job it will do it, so the outcome must be waited for.
	if restarted, err = s.config.Driver.Restart(s.life, checkpoint, &offer.Block); restarted {
		s.log.Info("restarted the beacon chain from a checkpoint", "block", checkpoint.Header.Ref())
	}
	return restarted, err
}

// verify checks an offer against the set of its era. Everything in it hangs from the finalized
// header. The set is nil if that header is the one in the operator's checkpoint.
func (s *Syncer) verify(offer *peers.Offer, committee *beacon.Committee, aboveHeight uint64) (core.Checkpoint, error) {
	proof := offer.Proof // A copy, so that the offer can be freed.
	header, signed := *proof.Final(), offer.Block.SignedHeader()
	if header.Height <= aboveHeight || offer.Block.Header != header {
		return core.Checkpoint{}, errors.New("its block is not the one asked for, or not the one proved")
	}
	if committee != nil {
		if err := s.checkFinality(committee, &proof); err != nil {
			return core.Checkpoint{}, err
		}
	}
	if err := errors.Join(s.config.Checker.Header(&signed), offer.Block.CheckBody()); err != nil {
		return core.Checkpoint{}, err
	}
	state, err := registry.Decode(offer.Summary, offer.Tables)
	if err != nil {
		return core.Checkpoint{}, err
	}
	if state.Root() != header.StateRoot || proof.Closing() && state.Next() == nil {
		return core.Checkpoint{}, fmt.Errorf("its registry is not that of block %s", header.Ref())
	}
	if committee == nil { // The block's own registry says who signed it. The file's signature may be damaged, and so may the peer's.
		if own := s.config.Trusted.Closing; s.checkFinality(state.Current(), &own) == nil {
			proof = own
		} else if err := s.checkFinality(state.Current(), &proof); err != nil {
			return core.Checkpoint{}, err
		}
	}
	return core.Checkpoint{Header: header, State: state, Proof: &proof}, nil
}
