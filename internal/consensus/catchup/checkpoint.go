package catchup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// checkpointGap is how many finalized blocks a node will fetch one by one. It is well inside what peers keep.
const checkpointGap = store.BlocksKept / 2

// ReadTrusted reads an operator's checkpoint: the answer to GET /v1/eras/{era} from a node that
// they trust. It returns the set that the proof leads to, and refuses one that the store contradicts.
func ReadTrusted(path string, chain *store.Store) (*beacon.Committee, error) {
	var era rest.Era
	var proof beacon.EraProof
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &era)
	}
	if err == nil {
		err = wire.Unmarshal(era.Proof, &proof)
	}
	var trusted *beacon.Committee
	if err == nil {
		trusted, err = beacon.NewCommittee(proof.Next)
	}
	if err != nil {
		return nil, fmt.Errorf("consensus.checkpoint must name a file that holds a trusted node's answer to GET /v1/eras/{era}: %w", err)
	}
	for _, held := range chain.Eras(proof.Closing.Era(), 1) {
		if held.Next.Era == trusted.Era && held.Closing.Certified.Boundary.NextSet != trusted.Hash() {
			return nil, fmt.Errorf("the checkpoint in %s is not on the chain that this node has finalized; "+
				"find out which is right, and remove the other", path)
		}
	}
	return trusted, nil
}

func (s *Syncer) needsTrustedCheckpoint() bool {
	return s.config.Trusted != nil && s.config.Driver.View().Verifier.Newest().Era < s.config.Trusted.Era
}

// Obstacle says, with the remedy, that the chain has yet to restart from the operator's checkpoint.
// It is empty otherwise. A node cannot tell a foreign checkpoint from peers that all lie or lag.
func (s *Syncer) Obstacle() string {
	if !s.needsTrustedCheckpoint() {
		return ""
	}
	return fmt.Sprintf("no peer has proved a block that follows from the trusted validators of era %d; if this lasts, "+
		"consensus.checkpoint may be of another chain: fetch it again from a node of this network, and restart", s.config.Trusted.Era)
}

// warnIfObstructed logs the obstacle once, when it has outlasted what a survey may take.
func (s *Syncer) warnIfObstructed(began time.Time) {
	if s.warned || time.Since(began) < surveyPatienceSlots*s.slot {
		return
	}
	if s.warned = true; s.needsTrustedCheckpoint() {
		s.log.Warn("not serving the head", "why", s.Obstacle())
	}
}

// restartAbove moves the chain to a peer's finalized block, which must be above a height.
func (s *Syncer) restartAbove(ctx context.Context, lead claim, height uint64) error {
	others := s.claims.list(func(c claim) bool { return c.status.FinalizedHeight > height })
	order := leading(lead.peer, others)
	got := hedge(ctx, order, s.slot, timeoutFor(s.slot), func(ctx context.Context, peer p2p.PeerID, arrived *atomic.Int64) (*peers.Checkpoint, error) {
		return s.exchange.Checkpoint(ctx, peer, height, arrived)
	})
	if got.err != nil {
		return got.err
	}
	offer := got.value
	committee, err := s.committeeOf(ctx, offer.Proof.Era(), order)
	if err != nil {
		return err
	}
	checkpoint, err := s.verify(offer, committee, height)
	if err != nil {
		s.config.Host.Ban(got.from, fmt.Errorf("it sent a false checkpoint: %w", err))
		return err
	}
	if offer.Proof.Closing() {
		s.config.Store.AddEras([]beacon.EraProof{{Closing: offer.Proof, Next: checkpoint.State.Next().Set}})
	}
	if err := s.config.Driver.Restart(ctx, checkpoint, &offer.Block); err != nil {
		return err
	}
	s.log.Info("restarted the beacon chain from a checkpoint", "block", checkpoint.Header.Ref(), "era", committee.Era)
	s.survey = survey{movedAt: time.Now()}
	s.claims.reread()
	return nil
}

// verify checks an offer against the set of its era. Everything in it hangs from the finalized header.
func (s *Syncer) verify(offer *peers.Checkpoint, committee *beacon.Committee, aboveHeight uint64) (core.Checkpoint, error) {
	header, signed := *offer.Proof.Final(), offer.Block.SignedHeader()
	if header.Height <= aboveHeight || offer.Block.Header != header {
		return core.Checkpoint{}, errors.New("its block is not the one asked for, or not the one proved")
	}
	if err := errors.Join(s.config.Checker.Finality(committee, &offer.Proof), s.config.Checker.Header(&signed), offer.Block.CheckBody()); err != nil {
		return core.Checkpoint{}, err
	}
	state, err := registry.Decode(offer.Summary, offer.Tables)
	if err != nil {
		return core.Checkpoint{}, err
	}
	if state.Root() != header.StateRoot {
		return core.Checkpoint{}, fmt.Errorf("its registry is not that of block %s", header.Ref())
	}
	proof := offer.Proof // A copy, so that the offer can be freed.
	return core.Checkpoint{Header: header, State: state, Proof: &proof}, nil
}

// committeeOf follows era proofs from the newest trusted set to that of an era. Each is saved once
// verified, so a walk that a crash or a liar cuts short is not repeated.
func (s *Syncer) committeeOf(ctx context.Context, era beacon.Era, order []p2p.PeerID) (*beacon.Committee, error) {
	committee := s.config.Driver.View().Verifier.Newest()
	if s.needsTrustedCheckpoint() {
		committee = s.config.Trusted
	}
	if era < committee.Era {
		return nil, fmt.Errorf("a checkpoint in era %d is older than what this node trusts", era)
	}
	s.progress.begin(s.log, "era proofs", uint64(committee.Era), uint64(era))
	for committee.Era < era {
		held := s.config.Store.Eras(committee.Era, 1)
		if len(held) == 0 || held[0].Closing.Era() != committee.Era {
			if err := s.fetchEras(ctx, committee, order); err != nil {
				return nil, err
			}
			continue
		}
		var err error
		if committee, err = beacon.NewCommittee(held[0].Next); err != nil {
			s.config.Store.Corrupt(err)
		}
		s.progress.advance(s.log, uint64(committee.Era))
	}
	return committee, nil
}

// fetchEras saves the proof that closes a set's era, and maybe some after it.
func (s *Syncer) fetchEras(ctx context.Context, committee *beacon.Committee, order []p2p.PeerID) error {
	got := hedge(ctx, order, s.slot, timeoutFor(s.slot), func(ctx context.Context, peer p2p.PeerID, arrived *atomic.Int64) ([]beacon.EraProof, error) {
		proofs, err := s.exchange.Eras(ctx, peer, committee.Era, arrived)
		if err == nil && len(proofs) == 0 {
			err = fmt.Errorf("the peer has no proof for era %d", committee.Era)
		}
		return proofs, err
	})
	for i := 0; i < len(got.value) && got.err == nil; i++ {
		if committee, got.err = s.config.Checker.Era(committee, &got.value[i]); got.err != nil {
			s.config.Host.Ban(got.from, fmt.Errorf("it sent a false era proof: %w", got.err))
		} else {
			s.config.Store.AddEras(got.value[i : i+1])
		}
	}
	return got.err
}
