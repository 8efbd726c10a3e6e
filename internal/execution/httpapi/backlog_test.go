package httpapi

import (
	"net/http"
	"slices"
	"testing"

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
