package catchup

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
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
	finalized := s.config.Driver.View().Finalized
	if want := finalized.State.Past(finalized.Header.Ref()); s.config.Store.FirstMissingEra() < want.Eras {
		gap := eraGap{Syncer: s, want: want, first: s.config.Driver.FirstCommittee()}
		gap.beginAgain()
		gap.fill(ctx)
	}
}

// An eraGap is a walk from the first era, for a store that lacks some proofs. They can be verified only oldest first, and keys that
// have been paid out could lead it astray. So nothing is saved until its boundaries are those that the finalized registry commits to.
type eraGap struct {
	*Syncer

	want, walked registry.Past
	// changes lead from the first set to the last. Whole proofs would take 100 KB each.
	first, last *beacon.Committee
	changes     []*beacon.EraChange
}

func (g *eraGap) beginAgain() { g.last, g.changes, g.walked = g.first, nil, registry.Past{} }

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
			g.beginAgain()
		}
	}
}

// extend follows one peer's proofs, and returns nil if they close the gap.
func (g *eraGap) extend(ctx context.Context, peer p2p.PeerID) error {
	walk := &eraWalk{Syncer: g.Syncer, sources: g.only(peer), past: true}
	for g.walked.Eras < g.want.Eras {
		proofs, err := g.next(ctx, walk)
		if err != nil {
			return err
		}
		proofs = proofs[:min(len(proofs), int(g.want.Eras-g.walked.Eras))]
		// A proof takes its next set from the certified block, which the registry does not vouch for.
		if slices.ContainsFunc(proofs, func(p beacon.EraProof) bool {
			return p.Closing.Final().Boundary.NextSet != p.Closing.Certified.Boundary.NextSet
		}) {
			return sourceError{errors.New("a next set is not the one that its boundary names"), g.claim(peer)}
		}
		last, err := beacon.NewCommittee(proofs[len(proofs)-1].Next)
		if err != nil {
			return err
		}
		for i, set := 0, &g.last.Set; i < len(proofs); i, set = i+1, &proofs[i].Next {
			g.changes, g.walked = append(g.changes, proofs[i].ChangeFrom(set)), g.walked.Then(proofs[i].Closing.Final().Hash())
		}
		g.last = last
	}
	if g.walked != g.want {
		g.beginAgain()
		return errors.New("their boundaries are not those of the finalized chain")
	}
	return nil
}

// next returns proofs that follow the last set. The checkpoint's comes alone, and is the operator's own if that verifies.
// Those after it are the store's.
func (g *eraGap) next(ctx context.Context, walk *eraWalk) ([]beacon.EraProof, error) {
	trusted, era := g.config.Trusted, g.last.Era
	if trusted == nil {
		return walk.next(ctx, g.last)
	}
	if era+1 == trusted.Era && g.checkFinality(g.last, &trusted.Closing) == nil {
		return []beacon.EraProof{{Closing: trusted.Closing, Next: trusted.Set}}, nil
	}
	if held := g.config.Store.Eras(era, 1); era >= trusted.Era && len(held) > 0 && held[0].Closing.Era() == era {
		return []beacon.EraProof{*held[0]}, nil
	}
	proofs, err := walk.next(ctx, g.last)
	return proofs[:min(len(proofs), max(1, int(trusted.Era)-int(era)-1))], err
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
