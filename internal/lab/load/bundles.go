package load

import (
	"context"
	"crypto/ed25519"
	"math"
	"math/rand/v2"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	versionPollGap = 200 * time.Millisecond
	// holdLifeMax is short, so that deadlines fall while the steps that they decide are on their way.
	holdLifeMax = 6 * time.Second
)

// awaitRules returns true as soon as any node is under rules that have something. The others may not be yet.
func (m *Merchants) awaitRules(ctx context.Context, has func(ledger.Version) bool) bool {
	for await.Sleep(ctx, versionPollGap) {
		var status struct {
			Version uint32 `json:"protocol_version"`
		}
		err := m.Client.Get(ctx, m.upgraded[rand.IntN(len(m.upgraded))], "/v1/status", &status)
		if err == nil && status.Version > 0 && has(ledger.Version(status.Version-1)) {
			return true
		}
	}
	return false
}

// A trade is a buyer, a seller and a sponsor who pays their fees. Any two may be one.
type trade struct {
	*source
	first                  *payment
	buyer, seller, sponsor ledger.Address
	keys                   []ed25519.PrivateKey
}

func (s *source) newTrade(p *payment) *trade {
	keys := []ed25519.PrivateKey{p.key, s.Accounts.Payers[s.drawPayer()], s.Accounts.Payers[s.drawPayer()]}
	return &trade{s, p, ledger.AddressOf(keys[0]), ledger.AddressOf(keys[1]), ledger.AddressOf(keys[2]), keys}
}

func pay(from, to ledger.Address, amount ledger.Amount) ledger.Step {
	return ledger.Step{Kind: ledger.StepPay, From: from, To: to, Amount: amount}
}

// bundle turns a payment into the first bundle of a trade. Once that has applied, rivals follow, of which not all can.
func (s *source) bundle(p *payment, at time.Time) {
	t, amount, merchant := s.newTrade(p), p.draft.Amount+4, p.draft.Payee
	steps := []ledger.Step{pay(t.buyer, t.seller, amount)}
	switch p.ViaLegacy = false; s.random.IntN(5) {
	case 0: // A split, of up to as many steps as fit.
		for range s.random.IntN(ledger.StepsMax) {
			steps = append(steps, pay(t.seller, s.Accounts.Merchants[s.payees.draw(s.random)], 1))
		}
	case 1: // Three tills refund a sale. Two have one reference, and the larger of those and the third pass the sale.
		steps = append(steps, pay(t.buyer, merchant, 1))
		p.sequel = func(context.Context) []*payment {
			sale, _ := p.draft.SaleAt(0)
			return t.rivals(sale.Refund(amount/2+1, ledger.Reference{}), sale.Refund(1, ledger.Reference{}), sale.Refund(amount/2+1, ledger.Reference{1}))
		}
	case 2: // A hold is captured, released and returned at once, or is left to lapse first.
		deadline, lapses := at.Add(time.Duration(s.random.Int64N(int64(holdLifeMax)))), s.random.IntN(3) == 0
		p.Kind, steps[0].Kind, steps[0].DeadlineMs = record.Conflict, ledger.StepHold, uint64(deadline.UnixMilli())
		p.sequel = func(ctx context.Context) []*payment {
			hold := p.draft.HoldAt(0)
			if lapses && await.Sleep(ctx, time.Until(deadline)+s.Plan.Network.Slot.Duration) {
				return t.rivals(hold.Capture(1+amount/2), hold.Return())
			}
			return t.rivals(hold.Capture(1+amount/2), hold.Release(), hold.Return())
		}
	case 3: // It is declined if the seller is counted already.
		p.Kind, steps = record.Conflict, append(steps, ledger.Step{Kind: ledger.StepCount, From: t.seller, To: t.seller})
	case 4: // The last step takes back the others.
		hold := ledger.Step{Kind: ledger.StepHold, From: t.buyer, To: t.seller, Amount: 1, DeadlineMs: p.draft.ExpiresAtMs}
		p.Kind, steps = record.Conflict, append(steps, hold, pay(t.seller, merchant, math.MaxUint64))
	}
	t.carry(p, steps...)
}

func (t *trade) carry(p *payment, steps ...ledger.Step) {
	draft := &p.draft
	draft.Payer, draft.Payee, draft.Amount, draft.Bundle = t.sponsor, ledger.Address{}, 0, &ledger.Bundle{Steps: steps}
	draft.Fee, p.key, p.cosigners = t.fee*ledger.Amount(draft.Weight()), t.keys[2], t.keys[:2]
}

// rivals returns a bundle for each step.
func (t *trade) rivals(steps ...ledger.Step) (all []*payment) {
	for _, step := range steps {
		all = append(all, t.rival(step))
	}
	return all
}

// rival returns a bundle for a node of its own drawing.
func (t *trade) rival(steps ...ledger.Step) *payment {
	now := time.Now()
	p := &payment{
		Transfer: &record.Transfer{Kind: record.Conflict, Load: t.block, ArrivalMs: now.UnixMilli(), Impatient: t.first.Impatient},
		draft:    ledger.Transfer{Reference: t.first.draft.Reference, ExpiresAtMs: uint64(now.Add(t.load.Lifetime.Duration).UnixMilli())},
		entry:    t.upgraded[rand.IntN(len(t.upgraded))], repeat: t.first.repeat, reads: t.first.reads,
	}
	t.carry(p, steps...)
	return p
}

// payOn sends what follows a payment that has applied.
func (m *Merchants) payOn(ctx context.Context, p *payment) {
	if p.sequel == nil {
		return
	}
	m.mu.Lock()
	outcome := p.Outcome()
	applied := outcome != nil && outcome.Status == "finalized"
	m.mu.Unlock()
	if applied {
		m.start(ctx, p.sequel(ctx))
	}
}
