package httpapi

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// backlog finalizes blocks of that many transfers, and returns the transfers of each.
func (n *node) backlog(blocks, each int) (transfers [][]ledger.Transfer) {
	for range blocks {
		items := make([]any, each)
		for i := range items {
			items[i], _ = n.sign(nil)
		}
		for some := range slices.Chunk(items, rest.BatchTransfersMax) {
			n.do(http.MethodPost, batchPath, batchOf(some...), nil)
		}
		block := n.propose()
		n.finalize(block)
		transfers = append(transfers, block.Body.Transfers)
	}
	return transfers
}

func TestABacklogIsProvedInAnyOrder(t *testing.T) {
	n := stakedNode(t, nil)
	blocks := n.backlog(20, 2)
	for i := range 2 {
		for _, transfers := range blocks {
			proof, err := n.Chain.Prove(transfers[i].ID(n.Chain.ChainID()), nil)
			n.check(err)
			n.wantProved(proof, transfers[i], rest.Applied)
		}
	}
}

func TestAFullMempoolRefusesUncheckedButStillGivesOutcomesAndTakesAHigherFee(t *testing.T) {
	n := stakedNode(t, func(o *options) { o.poolMax = 2 })
	old := n.backlog(1, 1)[0][0]
	first, _ := n.sign(nil)
	second, _ := n.sign(nil)
	n.do(http.MethodPost, batchPath, batchOf(first, second), nil)

	forged, _ := n.sign(nil)
	forged.Signature[0]++
	n.post(forged, "").wantProblem(http.StatusTooManyRequests, rest.CodeBusy)
	n.post(old, "").wantStatus(http.StatusOK, "finalized finalized")
	n.post(first, "").wantStatus(http.StatusAccepted, "pending")
	dearer, _ := n.sign(func(t *ledger.Transfer) { t.Fee = 2 })
	n.post(dearer, "").wantStatus(http.StatusAccepted, "pending")
}

func TestDuringABacklogAnAnswerWithNoNewsIsHeldBack(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, func(o *options) { o.poolMax = 1 })
		old := n.backlog(1, 1)[0][0]
		waiting, _ := n.sign(nil)
		refused, _ := n.sign(nil)
		dearer, _ := n.sign(func(t *ledger.Transfer) { t.Fee = 2 })
		n.post(waiting, "")
		ctx, stop := context.WithCancel(t.Context())
		var upkeep sync.WaitGroup
		upkeep.Go(func() { _ = n.Pool.Run(ctx) })
		defer upkeep.Wait()
		defer stop()
		n.eventually("there is a backlog", n.Pool.Backlogged)

		var calls sync.WaitGroup
		for transfer, status := range map[*ledger.Transfer]int{&waiting: 202, &refused: 429} {
			calls.Go(func() {
				began := time.Now()
				if got := n.post(*transfer, "").status; got != status || time.Since(began) < pauseFor {
					t.Errorf("%d after %s, want %d after a pause", got, time.Since(began), status)
				}
			})
		}
		calls.Wait()
		n.post(old, "").wantStatus(http.StatusOK, "finalized finalized")
		n.post(dearer, "").wantStatus(http.StatusAccepted, "pending")
	})
}
