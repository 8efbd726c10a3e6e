package planner

import (
	"errors"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// eraStore is a beacon chain without payloads, with the proofs that close the eras from first to last.
type eraStore struct{ first, last beacon.Era }

func (eraStore) Link(wire.Hash) *store.Link                { return nil }
func (eraStore) FinalizedHeight() uint64                   { return 0 }
func (eraStore) FinalityUpTo(uint64) *beacon.FinalityProof { return nil }

func (s eraStore) Eras(from beacon.Era, limit int) (proofs []*beacon.EraProof) {
	for era := max(from, s.first); era <= s.last && len(proofs) < limit; era++ {
		proof := &beacon.EraProof{Next: beacon.Set{Era: era + 1}}
		proof.Closing.Finalization.Statement.Position.Era = era
		proofs = append(proofs, proof)
	}
	return proofs
}

// idleEngine is an engine before the handoff. Like the real one, it counts eras from the first up to a gap.
type idleEngine struct {
	held   map[beacon.Era]bool
	writes int
	down   bool
}

func (e *idleEngine) answer(action Action) Event {
	var err error
	if e.down {
		err = errors.New("it is restarting")
	}
	switch action := action.(type) {
	case Compare:
		return Compared{Theirs: action.Ours, Err: err}
	case Choose:
		status := engineapi.ForkChoiceStatus{PayloadStatus: engineapi.PayloadStatus{Verdict: ledger.Valid}}
		for e.held[beacon.Era(status.Eras)] {
			status.Eras++
		}
		return Chosen{Status: status, Err: err}
	case AddEras:
		for _, proof := range action.Proofs {
			e.held[proof.Closing.Era()] = true
			e.writes++
		}
		return ErasAdded{Err: err}
	}
	return nil
}

func TestEachEraReachesTheEngineOnceAndAgainAfterAWipe(t *testing.T) {
	for name, blocks := range map[string]eraStore{"from genesis": {0, 39}, "from a checkpoint": {5, 44}} {
		p, events, nowMs := New(blocks, engineapi.Configuration{}), []Event{Choice{Head: wire.Hash{1}}}, uint64(1)
		p.verdicts.Add(wire.Hash{1}, Result{Verdict: ledger.Valid})
		for _, down := range []bool{false, true, false} {
			engine := idleEngine{held: map[beacon.Era]bool{}, down: down}
			for endMs := nowMs + 60_000; nowMs < endMs; nowMs += 10 {
				actions, _ := p.Step(nowMs, events...)
				events = nil
				for _, action := range actions {
					if event := engine.answer(action); event != nil {
						events = append(events, event)
					}
				}
			}
			if !down && (len(engine.held) != 40 || engine.writes != 40) {
				t.Errorf("%s: the engine has %d proofs of 40, and was sent %d in a minute", name, len(engine.held), engine.writes)
			}
		}
	}
}
