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
		from, first := s.config.Store.FirstMissingEra(), s.config.Driver.FirstCommittee()
		above := s.config.Store.Eras(from, 1)
		if len(above) == 0 || above[0].Closing.Era() == from {
			return
		}
		if from > 0 {
			var err error
			if first, err = beacon.NewCommittee(s.config.Store.Eras(from-1, 1)[0].Next); err != nil {
				s.config.Store.Corrupt(err)
			}
		}
		(&eraGap{Syncer: s, first: first, last: first, above: above[0]}).fill(ctx)
	}
}

// An eraGap is a run of eras whose proofs the store lacks. They can be verified only oldest first, and keys that have been
// paid out could lead such a walk astray. So nothing is saved until it has reached validators who signed the proof above.
type eraGap struct {
	*Syncer

	above *beacon.EraProof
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
	for end := g.above.Closing.Era(); g.last.Era < end; {
		proofs, err := walk.next(ctx, g.last)
		if err != nil {
			return err
		}
		proofs = proofs[:min(len(proofs), int(end-g.last.Era))]
		last, err := beacon.NewCommittee(proofs[len(proofs)-1].Next)
		if err != nil {
			return err
		}
		for i, set := 0, &g.last.Set; i < len(proofs); i, set = i+1, &proofs[i].Next {
			g.changes = append(g.changes, proofs[i].ChangeFrom(set))
		}
		g.last = last
	}
	_, err := g.config.Checker.Era(g.last, g.above)
	if err != nil {
		g.last, g.changes = g.first, nil
	}
	return err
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
