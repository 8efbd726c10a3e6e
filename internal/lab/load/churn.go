package load

import (
	"context"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/lab/observe"
	"github.com/larchmont-pay/larchmont/internal/lab/plan"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// churnStaysSlots is long enough for a deposit to have become a member of the set before its exit is asked for.
const churnStaysSlots = 160

// Churn plays the fault of that name until ctx ends: one payer keeps making the least deposit for a new
// key, and asks for each key's exit a while later. No node holds those keys, so they never vote. Every
// change to the set begins an era, and so eras follow one another as fast as the rules allow.
func (m *Merchants) Churn(ctx context.Context, fault int, targets []int, answered func(node int, what string)) {
	random, owner := m.Plan.Random("churn", fault), ledger.AddressOf(m.Accounts.Duster)
	send := func(draft ledger.Transfer, node int, what string) {
		now := time.Now()
		draft.Fee, draft.ExpiresAtMs = plan.Fee, uint64(now.Add(dustLifetime).UnixMilli())
		p := &payment{Transfer: &record.Transfer{Kind: record.Dust, ArrivalMs: now.UnixMilli()}, key: m.Accounts.Duster, draft: draft}
		if observe.Succeeded(m.sendOnce(ctx, p, node).Reply) {
			answered(node, what)
		}
	}
	gap := time.Duration(float64(time.Second) / m.Plan.Faults[fault].Rate)
	for number := 0; len(targets) > 0 && ctx.Err() == nil; number++ {
		key, node := bls.KeyFromSeed(m.Plan.Secret("churn", fault<<32|number)), targets[random.IntN(len(targets))]
		m.calls.Go(func() {
			memo := bls.DepositMemo(key, m.ChainID, owner)
			send(ledger.Transfer{Payee: ledger.StakingAccount, Amount: ledger.DepositMin, Memo: memo}, node, "deposits taken")
			if await.Sleep(ctx, churnStaysSlots*m.Plan.Network.Slot.Duration) {
				send(registry.Exit(owner, key.PublicKey()), node, "exits taken")
			}
		})
		await.Sleep(ctx, gap)
	}
}
