package catchup

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/fetch"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// witnessSlots is how long a walk waits for witnessesMin peers to be chosen, and then for each to answer.
const witnessSlots, witnessesMin = 2, 3

var errEraClosed = errors.New("the checkpoint's era has closed since, so a newer one is needed")

// An eraWalk follows era proofs from the newest set that the node trusts.
//
// A set whose era is over can still sign, and a finalization in a round that the era never reached
// conflicts with no real vote, so nobody is slashed for it. A signature alone is therefore weak
// evidence of how an old era went. The walk takes it only if the round could have come, and if none
// of the node's chosen peers proves that the era ended otherwise.
type eraWalk struct {
	*Syncer

	sources func() []fetch.Source
	// mute are chosen peers that have left a question unanswered, and are not waited for again.
	mute   sync.Map
	waited bool
	// past says that the eras are behind the node's chain. What is wrong with their proofs then stops nothing else,
	// and bans nobody, since the walk may itself have been led astray.
	past bool
}

// committeeFor returns the set that should have signed a proof, or nil if the operator's checkpoint
// vouches for its block. The era that a checkpoint opens may have finalized nothing yet.
func (w *eraWalk) committeeFor(ctx context.Context, proof *beacon.FinalityProof) (*beacon.Committee, error) {
	committee, era := w.config.Driver.View().Verifier.Newest(), proof.Era()
	if w.needsTrustedCheckpoint() {
		if *proof.Final() == *w.config.Trusted.Closing.Final() {
			return nil, nil //nolint:nilnil // No set is needed.
		}
		committee = w.config.Trusted.Committee
	}
	if era < committee.Era {
		return nil, fmt.Errorf("a checkpoint in era %d is older than what this node trusts", era)
	}
	w.progress.begin("era proofs", uint64(committee.Era), uint64(era))
	for committee.Era < era {
		held := w.config.Store.Eras(committee.Era, 1)
		if len(held) == 0 || held[0].Closing.Era() != committee.Era {
			if err := w.extend(ctx, committee); err != nil {
				return nil, err
			}
			continue
		}
		var err error
		if committee, err = beacon.NewCommittee(held[0].Next); err != nil {
			w.config.Store.Corrupt(err)
		}
		w.progress.advance(w.log, uint64(committee.Era))
	}
	return committee, nil
}

// extend saves the proof that closes a set's era, and maybe some after it. So a walk that a crash or
// a liar cuts short is not repeated.
func (w *eraWalk) extend(ctx context.Context, committee *beacon.Committee) error {
	proofs, err := w.next(ctx, committee)
	if err == nil {
		w.config.Store.AddEras(proofs)
		w.erasVerified.Add(uint64(len(proofs)))
	}
	return err
}

// next returns one or more proofs in a row, checked, of which the first closes a set's era.
func (w *eraWalk) next(ctx context.Context, committee *beacon.Committee) ([]beacon.EraProof, error) {
	era := committee.Era
	ask := func(ctx context.Context, peer p2p.PeerID, arrived *p2p.Arrival) ([]beacon.EraProof, error) {
		proofs, err := w.exchange.Eras(ctx, peer, era, arrived)
		if err == nil && len(proofs) == 0 {
			err = fmt.Errorf("the peer has no proof for era %d", era)
		}
		return proofs, err
	}
	proofs, from, err := fetch.Get(ctx, w.fetcher, fetch.Want{Sources: w.sources}, ask)
	if err != nil {
		return nil, err
	}
	var signers []*beacon.Committee
	var closings []*beacon.FinalityProof
	for i := range proofs {
		proof := &proofs[i]
		next, err := w.config.Checker.Era(committee, proof)
		if err = errors.Join(err, checkRound(committee, &proof.Closing)); err != nil {
			failure := sourceError{err, w.claim(from.ID)}
			if !w.past {
				w.config.Host.Ban(from.ID, fmt.Errorf("it sent a false era proof: %w", err))
			}
			return nil, failure
		}
		signers, closings, committee = append(signers, committee), append(closings, &proof.Closing), next
	}
	return proofs, w.crossCheck(ctx, signers, closings)
}

func (s *Syncer) checkFinality(committee *beacon.Committee, proof *beacon.FinalityProof) error {
	return errors.Join(checkRound(committee, proof), s.config.Checker.Finality(committee, proof))
}

// checkRound refuses a round that cannot have come. Each is opened by a block, in a turn of its own
// after the era's anchor (rule 2, "Blocks").
func checkRound(committee *beacon.Committee, proof *beacon.FinalityProof) error {
	header := &proof.Certified
	if header.Slot < committee.AnchorSlot || uint64(header.Position.Round) > uint64(header.Turn()-committee.AnchorSlot.FirstTurn()) {
		return fmt.Errorf("era %d began in slot %d, so it cannot have reached round %d by slot %d",
			committee.Era, committee.AnchorSlot, header.Position.Round, header.Slot)
	}
	return nil
}

// crossCheck asks every chosen peer how some eras in a row ended, and fails if one proves that an era
// did not end on the block that our proof makes final. Silence, or a mere claim, changes nothing.
func (w *eraWalk) crossCheck(ctx context.Context, signers []*beacon.Committee, ours []*beacon.FinalityProof) error {
	w.awaitWitnesses(ctx)
	witnesses := w.chosen()
	verdicts := make([]error, len(witnesses))
	var asking sync.WaitGroup
	for i, witness := range witnesses {
		if _, mute := w.mute.Load(witness); !mute {
			asking.Go(func() { verdicts[i] = w.hear(ctx, witness, signers, ours) })
		}
	}
	asking.Wait()
	return errors.Join(append(verdicts, ctx.Err())...)
}

// awaitWitnesses keeps a node that has just started from deciding on the word of its first peer.
func (w *eraWalk) awaitWitnesses(ctx context.Context) {
	const looksPerSlot = 10
	for looks := 0; !w.waited && looks < witnessSlots*looksPerSlot && len(w.chosen()) < witnessesMin; looks++ {
		await.Sleep(ctx, w.slot/looksPerSlot)
	}
	w.waited = true
}

func (w *eraWalk) hear(
	ctx context.Context, peer p2p.PeerID, signers []*beacon.Committee, ours []*beacon.FinalityProof,
) error {
	ctx, cancel := context.WithTimeout(ctx, max(witnessSlots*w.slot, timeoutMin))
	defer cancel()
	theirs, err := w.exchange.Closings(ctx, peer, signers[0].Era)
	if err != nil {
		w.mute.Store(peer, true)
	}
	for i, closing := range theirs[:min(len(theirs), len(ours))] {
		final, end := ours[i].Final(), closing.Final()
		switch {
		case *final == *end:
			continue
		case !closing.Closing() || w.checkFinality(signers[i], &closing) != nil:
			return nil // It may be on a chain that left ours in an earlier era.
		case !ours[i].Closing() && final.Height < end.Height && final.Turn() < end.Turn():
			return errEraClosed
		}
		if !w.past {
			w.conflict.Store(&signers[i].Era)
		}
		return fmt.Errorf("era %d finalized block %s, and yet ended on %s", signers[i].Era, final.Ref(), end.Ref())
	}
	return nil
}
