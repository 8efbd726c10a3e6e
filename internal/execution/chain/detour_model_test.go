package chain_test

import (
	"math/rand/v2"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestNoOrderOfQuestionsChoicesAndRestartsStrandsTheTipOnARival(t *testing.T) {
	const depth = 24
	stayed := 0
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		node, own, valid := deepRivals(t, depth, 3)
		payloads := append([]*ledger.Block{forged(valid[0], 0), forged(valid[1], 0)}, valid...)
		for step := range 40 {
			payload, plain := payloads[random.IntN(len(payloads))], false
			switch header := &payload.Header; random.IntN(10) {
			case 0, 1, 2:
				choice := engineapi.ForkChoice{Head: own.Header.Hash(), Stalled: random.IntN(2) == 0}
				choice.Wanted = []wire.Hash{header.Hash(), header.Hash(), {1}, {}}[random.IntN(4)]
				if random.IntN(2) == 0 {
					choice.Certified = handoff.Certified{Parent: header.Parent, TotalWork: header.TotalWork}
				}
				choice.LeaseUntilMs, plain = node.Network.NowMs.Load()+chaintest.SlotMs, choice.Wanted.IsZero()
				check(t, node.Choose(t.Context(), choice))
			case 3, 4, 5:
				_, _ = node.WorkBlock(header.Parent)
			case 6, 7:
				_ = node.Import(payload)
			case 8:
				node.Network.NowMs.Add(detourSlots * chaintest.SlotMs)
			case 9:
				node, plain = node.Restart(chaintest.ThresholdAt(depth)), true
			}
			status := node.Status()
			away := status.Tip != own.Header
			if status.Head != own.Header || away && (plain || status.Syncing.IsZero()) {
				t.Fatalf("seed %d, step %d: head %s, tip %s, syncing %q", seed, step, status.Head.Ref(), status.Tip.Ref(), status.Syncing.Text)
			}
			if away && status.Tip.Kind == ledger.KindWork {
				stayed++
			}
		}
		winner := valid[random.IntN(len(valid))]
		check(t, node.Choose(t.Context(), engineapi.ForkChoice{Head: own.Header.Hash(), Wanted: winner.Header.Hash()}))
		node.Take(winner)
		node.MustFollow(winner, winner)
		node.WantHead(winner)
	}
	if stayed == 0 {
		t.Error("the tip never stayed on a rival terminal block")
	}
}
