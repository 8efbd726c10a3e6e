//go:build slow

package network

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/plan"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// busyPerSecond is few enough transfers for lines of 2 Mbit/s to finalize them at full pace.
const busyPerSecond = 120

// playNarrowLine has a follower miss 50 s of a busy chain, which then goes on at the given pace. Every node's line has that
// bandwidth. It returns an error unless, within 45 s, the follower serves a block that became final after it was back.
func playNarrowLine(t *testing.T, bandwidth string, perSecondAfter int) (symptom error) {
	const off, patience, lifetime = 50 * time.Second, 45 * time.Second, 700 * time.Second
	network := fmt.Sprintf(`nodes = 4, validators = 3, validator_nodes = 3, miners = 2, handoff_after = "5s", bandwidth = %q`, bandwidth)
	playStory(t, network, "terminal+1s", "", func(l *rehearse.Live) {
		const validator = 0
		follower := slices.IndexFunc(l.Plan.Nodes, func(node plan.Node) bool { return len(node.Validators) == 0 })
		ctx, sent := context.Background(), uint64(0)
		finalized := func(node int) uint64 { return l.API.Status(ctx, node).Finalized.Height }
		payForASecond := func(perSecond int) {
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
			l.API.SubmitBatch(ctx, validator, batch, 0, func(int, record.Answer) {})
			time.Sleep(time.Second)
		}
		awaitFinality(l)
		restart := l.Kill(follower, scenario.Both)
		for began := time.Now(); time.Since(began) < off; {
			payForASecond(busyPerSecond)
		}
		missed, back := finalized(validator), time.Now()
		for restart(); finalized(follower) <= missed; payForASecond(perSecondAfter) {
			if time.Since(back) > patience {
				if finalized(validator) <= missed {
					t.Error("the validators have finalized nothing either")
				}
				symptom = fmt.Errorf("the follower was still behind after %v, in which the others went from height %d to %d", patience, missed, finalized(validator))
				return
			}
		}
		t.Logf("it was back after %v", time.Since(back))
	})
	return symptom
}

func TestAFollowerCatchesUpBesideABusyChainOnAWideLine(t *testing.T) {
	must(t, playNarrowLine(t, "20Mbit", busyPerSecond))
}

func TestAFollowerCatchesUpOnANarrowLineOnceTheChainIsQuiet(t *testing.T) {
	must(t, playNarrowLine(t, "2Mbit", 1))
}

func TestAFollowerCatchesUpBesideABusyChainOnANarrowLine(t *testing.T) {
	must(t, playNarrowLine(t, "2Mbit", busyPerSecond))
}
