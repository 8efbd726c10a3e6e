package rehearse

import (
	"context"
	"fmt"
	"sync"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// readEras follows the validator set from the network file, for as long as a node can prove the next.
func (r *run) readEras(ctx context.Context) (eras []record.Era) {
	genesis := r.file.Beacon()
	checker := beacon.NewChecker(beacon.NewID(r.chainID, genesis))
	slots := beacon.Clock{GenesisMs: genesis.TimeMs, SlotMs: genesis.SlotMs}
	set, err := beacon.NewCommittee(beacon.GenesisSet(genesis))
	if err != nil {
		r.problem("the first validators make no set: %v", err)
		return nil
	}
	for {
		var closing *beacon.FinalityProof
		if set, closing = r.nextSet(ctx, checker, set); set == nil {
			return eras
		}
		era := record.Era{AfterMs: boundaryMs(slots, closing), Stakes: make([]uint64, len(r.plan.Nodes)), Missing: map[int]int64{}}
		for _, n := range r.plan.Nodes {
			for _, v := range n.Validators {
				if i, member := set.Index(genesis.Validators[v].Key); member {
					era.Stakes[n.Index] += uint64(set.Members[i].Stake)
				} else {
					era.Missing[n.Index]++
				}
			}
		}
		era.Others = uint64(set.Total())
		for _, stake := range era.Stakes {
			era.Others -= stake
		}
		eras = append(eras, era)
	}
}

// boundaryMs is the time of an era's last block. A payload bears the start of its turn, which can be well into its slot.
func boundaryMs(slots beacon.Clock, closing *beacon.FinalityProof) int64 {
	return int64(slots.TurnStartMs(closing.Final().Turn()))
}

// nextSet also returns the proof that the era has closed. Both are nil if none of this host's nodes has one.
func (r *run) nextSet(ctx context.Context, checker beacon.Checker, set *beacon.Committee) (*beacon.Committee, *beacon.FinalityProof) {
	answers := make([]rest.Era, len(r.nodes))
	var asks sync.WaitGroup
	for i, n := range r.nodes {
		// A node that is down, or has not seen the era close, leaves its answer empty.
		asks.Go(func() { _ = r.client.Get(ctx, n.Index, fmt.Sprint("/v1/eras/", set.Era), &answers[i]) })
	}
	asks.Wait()
	for i, answer := range answers {
		if len(answer.Proof) == 0 {
			continue
		}
		var proof beacon.EraProof
		var next *beacon.Committee
		err := wire.Unmarshal(answer.Proof, &proof)
		if err == nil {
			if next, err = checker.Era(set, &proof); err == nil {
				return next, &proof.Closing
			}
		}
		r.problem("node %d gave a false proof that era %d closed: %v", r.nodes[i].Index, set.Era, err)
	}
	return nil, nil
}
