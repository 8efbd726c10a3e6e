//go:build slow

package network

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/plan"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// One node has 62% of the stake, and is cut off from the other four while it takes payments. Those go on after the cut has
// healed. It serves its chain at the default pace. If the other chain happens to win, there is little to fetch.
func TestFinalityResumesAfterACutInWhichPaymentsWentOn(t *testing.T) {
	const cut, patience, lifetime, perSecond = 300 * time.Second, 96 * time.Second, 700 * time.Second, 140
	played, err := scenario.Parse([]byte(`
name = "busy-cut"
seed = 1
run_until = "terminal+10s"
network = { nodes = 5, validators = 5, validator_nodes = 5, stake_skew = 1.7, miners = 2, accounts = 100, merchants = 10, link_delay = ["20ms", "40ms"], work_block_time = "1s", handoff_after = "5s" }
load = [{ rate = 0.3, until = "terminal+1s" }]
`))
	if err != nil {
		t.Fatal(err)
	}
	ctx, sent := context.Background(), uint64(0)
	meanwhile := func(l *rehearse.Live) {
		large := slices.IndexFunc(l.Plan.Nodes, func(node plan.Node) bool { return slices.Contains(node.Validators, 0) })
		payForASecond := func() {
			batch := make([][]byte, perSecond)
			for i := range batch {
				transfer := ledger.Transfer{
					Payee: l.Accounts.Merchants[0], Amount: 1, Fee: 4 * plan.Fee, Memo: make([]byte, ledger.MemoBytesMax),
					ExpiresAtMs: uint64(time.Now().Add(lifetime).UnixMilli()),
				}
				sent++
				binary.BigEndian.PutUint64(transfer.Reference[:], sent)
				transfer.Sign(l.File.ChainID(), l.Accounts.Payers[i%len(l.Accounts.Payers)])
				batch[i], _ = json.Marshal(&transfer) // No field of a transfer can fail to encode.
			}
			l.API.SubmitBatch(ctx, large, batch, 0, func(int, record.Answer) {})
			time.Sleep(time.Second)
		}
		awaitFinality(l)
		heal := l.Links.Impose(&link.Rule{Targets: map[int]bool{large: true}, Layers: link.Engine | link.Consensus})
		for began := time.Now(); time.Since(began) < cut; {
			payForASecond()
		}
		stalledAt, healed := lastFinal(t, l, large).Height, time.Now()
		for heal(); l.API.Status(ctx, large).Finalized.Height <= stalledAt; payForASecond() {
			if time.Since(healed) > patience {
				t.Errorf("nothing became final in %v", patience)
				return
			}
		}
		t.Logf("finality came back after %v, from height %d to %d", time.Since(healed), stalledAt, l.API.Status(ctx, large).Finalized.Height)
	}
	if _, _, err := Play(t, Options{Scenario: played, OutDir: t.TempDir(), Meanwhile: meanwhile}); err != nil {
		t.Fatal(err)
	}
}
