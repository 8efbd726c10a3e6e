package peers

import (
	"context"
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Status tells a peer where this node stands, and learns the same of it.
func (e *Exchange) Status(ctx context.Context, peer p2p.PeerID) (*Status, error) {
	return ask(ctx, e, e.status, peer, e.ownStatus(), new(p2p.Arrival), decodeAs[Status])
}

// Block asks for a block, and for some of its ancestors above a height. The run is empty if the peer lacks it.
// Here and below, arrived counts the answer's bytes as they come.
func (e *Exchange) Block(ctx context.Context, peer p2p.PeerID, block wire.Hash, aboveHeight uint64, arrived *p2p.Arrival) (Run, error) {
	return ask(ctx, e, e.byHash, peer, &hashRequest{Block: block, AboveHeight: aboveHeight}, arrived, func(encoded []byte) (Run, error) {
		run, err := decodeRun(encoded)
		if count := len(run.Blocks); count > ancestorsMax || count > 0 && run.Blocks[count-1].Header.Hash() != block {
			return Run{}, errNotAsked
		}
		return run, err
	})
}

// Range asks for blocks of a peer's head chain. The run begins at that height, but may be short or empty.
func (e *Exchange) Range(ctx context.Context, peer p2p.PeerID, fromHeight uint64, count int, arrived *p2p.Arrival) (Run, error) {
	return ask(ctx, e, e.byRange, peer, &rangeRequest{FromHeight: fromHeight, Count: uint32(count)}, arrived, func(encoded []byte) (Run, error) {
		run, err := decodeRun(encoded)
		if len(run.Blocks) > count || len(run.Blocks) > 0 && run.Blocks[0].Header.Height != fromHeight {
			return Run{}, errNotAsked
		}
		return run, err
	})
}

// Eras asks for the proofs that close an era and some of those after it.
func (e *Exchange) Eras(ctx context.Context, peer p2p.PeerID, from beacon.Era, arrived *p2p.Arrival) ([]beacon.EraProof, error) {
	answer, err := ask(ctx, e, e.eras, peer, &erasRequest{From: from}, arrived, decodeAs[erasAnswer])
	if err != nil {
		return nil, err
	}
	return answer.Proofs, nil
}

// Closings is [Exchange.Eras] for one who has the sets, and wants only to compare how the eras ended.
func (e *Exchange) Closings(ctx context.Context, peer p2p.PeerID, from beacon.Era) ([]beacon.FinalityProof, error) {
	answer, err := ask(ctx, e, e.closings, peer, &erasRequest{From: from}, new(p2p.Arrival), decodeAs[closingsAnswer])
	if err != nil {
		return nil, err
	}
	return answer.Proofs, nil
}

// Checkpoint asks for a peer's finalized block and registry, if that block is above a height.
func (e *Exchange) Checkpoint(ctx context.Context, peer p2p.PeerID, aboveHeight uint64, arrived *p2p.Arrival) (*Offer, error) {
	return ask(ctx, e, e.checkpoint, peer, &checkpointRequest{AboveHeight: aboveHeight}, arrived, decodeAs[Offer])
}

func ask[Answer any](
	ctx context.Context, e *Exchange, service *p2p.Service, peer p2p.PeerID, request any,
	arrived *p2p.Arrival, decode func([]byte) (Answer, error),
) (answer Answer, err error) {
	encoded, err := service.RequestCounting(ctx, peer, wire.MustMarshal(request), arrived)
	if err != nil {
		return answer, err
	}
	if answer, err = decode(encoded); err != nil {
		err = fmt.Errorf("%w: %w", p2p.ErrMisbehaved, err)
		e.config.Host.Ban(peer, err)
	}
	return answer, err
}

func decodeAs[T any](encoded []byte) (*T, error) {
	value := new(T)
	return value, wire.Unmarshal(encoded, value)
}
