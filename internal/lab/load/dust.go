package load

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/plan"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	// dustCallsMax bounds the calls under way. Dust that is due while all are taken goes late.
	dustCallsMax = 256
	// Clustered dust pays dustClusters groups of addresses, each of which differ only in their last byte.
	dustClusters = 256
	dustLifetime = 30 * time.Minute
)

// Dust plays the fault of that name until ctx ends: one payer sends the targets the transfers that
// cost nodes most for the least fee. It sends each once, and calls answered when a node has judged one.
func (m *Merchants) Dust(ctx context.Context, fault int, targets []int, answered func(node int, what string)) {
	random, calls := m.Plan.Random("dust", fault), make(chan struct{}, dustCallsMax)
	gap := time.Duration(float64(time.Second) / m.Plan.Faults[fault].Rate)
	for at := time.Now(); len(targets) > 0 && await.Sleep(ctx, time.Until(at)); at = at.Add(gap) {
		calls <- struct{}{}
		p, what := m.drawDust(random, time.Now())
		node := targets[random.IntN(len(targets))]
		m.calls.Go(func() {
			defer func() { <-calls }()
			if m.sendOnce(ctx, p, node).HTTP != 0 {
				answered(node, what)
			}
		})
	}
}

// sendOnce signs and records a transfer that is owed no outcome, and offers it to one node.
func (m *Merchants) sendOnce(ctx context.Context, p *payment, node int) record.Answer {
	p.sign(m.ChainID, m.GenesisMs)
	p.callers.Add(1)
	defer m.leave(p)
	// The archive's fetch of a block that the answer names must outlive the fault.
	return m.note(context.WithoutCancel(ctx), p, record.Resubmit, m.Client.Submit(ctx, node, p.body, 0))
}

func (m *Merchants) drawDust(random *rand.Rand, now time.Time) (p *payment, what string) {
	p = &payment{
		Transfer: &record.Transfer{Kind: record.Dust, ArrivalMs: now.UnixMilli()}, key: m.Accounts.Duster,
		draft: ledger.Transfer{Amount: 1, Fee: plan.Fee, ExpiresAtMs: uint64(now.Add(dustLifetime).UnixMilli())},
	}
	t := &p.draft
	for _, field := range [][]byte{t.Reference[:8], t.Reference[8:], t.Payee[:8], t.Payee[24:]} {
		binary.BigEndian.PutUint64(field, random.Uint64())
	}
	switch random.IntN(4) {
	case 0: // A tree that places accounts by address grows deep over neighbours.
		t.Payee = ledger.Address{0: byte(random.IntN(dustClusters)), 1: 1, 31: byte(random.Uint32())}
		return p, "transfers to neighbouring addresses"
	case 1: // A block's time is the start of its slot, so this is relayed to all, and can pay no fee.
		slotMs := uint64(m.Plan.Network.Slot.Milliseconds())
		t.ExpiresAtMs = m.SlotZeroMs + ((uint64(now.UnixMilli())-m.SlotZeroMs)/slotMs+1)*slotMs - 1
		return p, "transfers that expire before the next slot"
	case 2: // Each would take a place in the stake queue.
		t.Payee = ledger.StakingAccount
		return p, "transfers to the staking account"
	default:
		return p, "transfers that each open an account"
	}
}
