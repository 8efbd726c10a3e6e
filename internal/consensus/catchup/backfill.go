package catchup

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// backfillPauseSlots pass between two rounds of the peers. It doubles while they bring nothing, up to backfillPauseSlotsMax.
const backfillPauseSlots, backfillPauseSlotsMax = 4, 1024

// backfillEras fetches the era proofs that an operator's checkpoint let the node skip. The node needs none of them,
// but a merchant whose own checkpoint is older can verify nothing through it without them.
func (s *Syncer) backfillEras(ctx context.Context) {
	for s.needsTrustedCheckpoint() {
		if !await.Sleep(ctx, s.slot) {
			return
		}
	}
	for ctx.Err() == nil {
		newest := s.config.Driver.View().Verifier.Newest().Era
		from, first := s.config.Store.FirstMissingEra(), s.config.Driver.FirstCommittee()
		if from >= newest {
			return
		}
		gap := s.gapFrom(from)
		if gap == nil {
			await.Sleep(ctx, backfillPauseSlots*s.slot)
			continue
		}
		if from > 0 {
			var err error
			if first, err = beacon.NewCommittee(s.config.Store.Eras(from-1, 1)[0].Next); err != nil {
				s.config.Store.Corrupt(err)
			}
		}
		gap.first, gap.last = first, first
		gap.fill(ctx)
	}
}

// gapFrom returns nil while nothing shows where a walk must end, as when the operator has since removed the checkpoint.
//
// The checkpoint's own proof is part of the gap. The operator vouches for its block, but its signature may be damaged.
func (s *Syncer) gapFrom(from beacon.Era) *eraGap {
	above, trusted := s.config.Store.Eras(from, 1), s.config.Trusted
	switch {
	case trusted != nil && from < trusted.Era && (len(above) == 0 || above[0].Closing.Era() >= trusted.Era):
		return &eraGap{Syncer: s, end: trusted.Era}
	case len(above) > 0 && above[0].Closing.Era() > from:
		return &eraGap{Syncer: s, end: above[0].Closing.Era(), above: above[0]}
	}
	return nil
}

// An eraGap is a run of eras whose proofs the store lacks. They can be verified only oldest first, and keys that have been
// paid out could lead such a walk astray. So nothing is saved until it has reached the checkpoint's block,
// or validators who signed the proof above.
type eraGap struct {
	*Syncer

	end   beacon.Era       // The first era past the gap.
	above *beacon.EraProof // The proof of that era, or nil if the operator's checkpoint opens it.
	// changes lead from the first set to the last. Whole proofs would take 100 KB each.
	first, last *beacon.Committee
	changes     []*beacon.EraChange
}

// fill returns once the gap is closed, or ctx has ended.
func (g *eraGap) fill(ctx context.Context) {
	furthest := g.first.Era
	for pause := time.Duration(backfillPauseSlots); await.Sleep(ctx, pause*g.slot); pause = min(2*pause, backfillPauseSlotsMax) {
		chosen, reached, disputed := slices.Clone(g.chosen()), g.last.Era, false
		rand.Shuffle(len(chosen), func(i, j int) { chosen[i], chosen[j] = chosen[j], chosen[i] })
		for _, peer := range chosen {
			err := g.extend(ctx, peer)
			if err == nil {
				g.save()
				return
			}
			g.log.Debug("a peer did not give the era proofs from before the checkpoint", "peer", peer, "why", err)
			_, refused := errors.AsType[sourceError](err)
			disputed = disputed || refused
		}
		if g.last.Era > furthest {
			pause, furthest = backfillPauseSlots, g.last.Era
		} else if g.last.Era == reached && disputed { // What came before may be what is false.
			g.last, g.changes = g.first, nil
		}
	}
}

// extend follows one peer's proofs, and returns nil if they close the gap.
func (g *eraGap) extend(ctx context.Context, peer p2p.PeerID) error {
	walk := &eraWalk{Syncer: g.Syncer, sources: []p2p.PeerID{peer}, past: true}
	var final beacon.Header
	for g.last.Era < g.end {
		proofs, err := g.next(ctx, walk)
		if err != nil {
			return err
		}
		last, err := beacon.NewCommittee(proofs[len(proofs)-1].Next)
		if err != nil {
			return err
		}
		for i, set := 0, &g.last.Set; i < len(proofs); i, set = i+1, &proofs[i].Next {
			g.changes = append(g.changes, proofs[i].ChangeFrom(set))
		}
		g.last, final = last, *proofs[len(proofs)-1].Closing.Final()
	}
	var err error
	if g.above != nil {
		_, err = g.config.Checker.Era(g.last, g.above)
	} else if final != *g.config.Trusted.Closing.Final() {
		err = errors.New("they do not lead to the checkpoint's block")
	}
	if err != nil {
		g.last, g.changes = g.first, nil
	}
	return err
}

// next returns proofs that follow the last set. The gap's last comes alone, and is the operator's own if that verifies.
func (g *eraGap) next(ctx context.Context, walk *eraWalk) ([]beacon.EraProof, error) {
	left := int(g.end - g.last.Era)
	if trusted := g.config.Trusted; left == 1 && g.above == nil && g.checkFinality(g.last, &trusted.Closing) == nil {
		return []beacon.EraProof{{Closing: trusted.Closing, Next: trusted.Set}}, nil
	}
	proofs, err := walk.next(ctx, g.last)
	return proofs[:min(len(proofs), max(1, left-1))], err
}

func (g *eraGap) save() {
	set := &g.first.Set
	for _, change := range g.changes {
		proof, err := change.Apply(set)
		if err != nil {
			panic(err) // It was made from that set.
		}
		g.config.Store.AddEras([]beacon.EraProof{*proof})
		set = &proof.Next
	}
	g.log.Info("fetched the era proofs from before the checkpoint", "eras", len(g.changes))
}
