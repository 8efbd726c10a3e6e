package load

import (
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// shortPeriodMs is short, so that periods end while the steps that they decide are on their way.
const shortPeriodMs = 3000

// A delegation is a trade with four more keys, which have no money. Any two of the first three are its board.
type delegation struct {
	*trade
	officers []ed25519.PrivateKey
	amount   ledger.Amount
	startMs  uint64
}

// grant turns a payment into the first bundle of a trade under grants. Once that has applied, rivals follow, of which not all can.
func (s *source) grant(p *payment, at time.Time) {
	d := &delegation{trade: s.newTrade(p), amount: p.draft.Amount + 4, startMs: uint64(at.UnixMilli()) - shortPeriodMs}
	for i := range byte(4) {
		d.officers = append(d.officers, ed25519.NewKeyFromSeed(slices.Concat(p.draft.Reference[:], slices.Repeat([]byte{i}, 16))))
	}
	plays := []func() ([]ledger.Step, func() [][]ledger.Step){d.subscription, d.till, d.treasury, d.hotel}
	steps, rivals := plays[s.random.IntN(len(plays))]()
	p.ViaLegacy, p.sequel = false, func(context.Context) (all []*payment) {
		for _, steps := range rivals() {
			all = append(all, d.signedByTwo(d.rival(steps...)))
		}
		return append(all, d.signedByOne(all[0].draft.Steps()))
	}
	d.carry(p, steps...)
	d.signedByTwo(p)
}

// signedByTwo has a payment's repeats signed by another two of the board than its first sending is.
func (d *delegation) signedByTwo(p *payment) *payment {
	own := p.cosigners
	p.cosigners, p.otherQuorum = slices.Concat(own, d.officers[:2], d.officers[3:]), slices.Concat(own, d.officers[1:])
	return p
}

// signedByOne returns a bundle that no node may take. Its steps are under a grant.
func (d *delegation) signedByOne(steps []ledger.Step) *payment {
	p := d.rival(steps...)
	p.Kind, p.Flaw, p.cosigners = record.Invalid, record.NoQuorum, d.officers[1:2]
	p.draft.Reference[0]++ // It must not be the rival that has the same steps.
	return p
}

// board is a full grant of three keys, from that one on.
func (d *delegation) board(first int) *ledger.Grant {
	g := &ledger.Grant{Threshold: 2}
	for _, key := range d.officers[first : first+3] {
		g.Keys = append(g.Keys, ledger.AddressOf(key))
	}
	ledger.SortKeys(g.Keys)
	return g
}

func (d *delegation) allowance(party ledger.Address, limit ledger.Amount, periodMs uint64, kinds ...ledger.StepKind) *ledger.Grant {
	g := d.board(0)
	g.Kinds, g.Party, g.Limit, g.StartMs, g.PeriodMs, g.Periods = ledger.KindsOf(kinds...), party, limit, d.startMs, periodMs, 1<<20
	return g
}

// under takes a step in the period that holds now, or so many later.
func under(g *ledger.Grant, later uint32, step ledger.Step) []ledger.Step {
	period, _ := g.PeriodAt(uint64(time.Now().UnixMilli()))
	step.Under, step.Period = g, period+later
	return []ledger.Step{step}
}

// subscription has two bills for one period, one for the next, a cancellation, and a bill under a grant that nobody opened.
func (d *delegation) subscription() ([]ledger.Step, func() [][]ledger.Step) {
	g, bill := d.allowance(d.seller, d.amount, shortPeriodMs, ledger.StepPay), pay(d.buyer, d.seller, d.amount)
	forged := d.allowance(d.seller, d.amount+1, ledger.LifetimeMaxMs, ledger.StepPay)
	return []ledger.Step{bill, g.Open(d.buyer)}, func() [][]ledger.Step {
		return [][]ledger.Step{under(g, 0, bill), under(g, 0, pay(d.buyer, d.seller, 1)), under(g, 1, bill), {g.Revoke(d.buyer)}, under(forged, 0, bill)}
	}
}

// till has three refunds that fit their sale, and not all its limit.
func (d *delegation) till() ([]ledger.Step, func() [][]ledger.Step) {
	g := d.allowance(ledger.Address{}, d.amount/4*2, ledger.LifetimeMaxMs, ledger.StepRefund)
	return []ledger.Step{pay(d.buyer, d.seller, d.amount), g.Open(d.seller)}, func() (refunds [][]ledger.Step) {
		sale, _ := d.first.draft.SaleAt(0)
		for slip := range byte(3) {
			refunds = append(refunds, under(g, 0, sale.Refund(d.amount/4, ledger.Reference{slip})))
		}
		return refunds
	}
}

// treasury has a keyless account's old board pay, its new board pay, and the change from one to the other.
func (d *delegation) treasury() ([]ledger.Step, func() [][]ledger.Step) {
	old, next := d.board(0), d.board(1)
	owner := old.Account()
	return []ledger.Step{pay(d.buyer, owner, d.amount)}, func() [][]ledger.Step {
		return [][]ledger.Step{
			under(old, 0, pay(owner, d.seller, 1)), under(next, 0, pay(owner, d.seller, 2)),
			slices.Concat(under(old, 0, next.Open(owner)), under(next, 0, old.Revoke(owner))),
		}
	}
}

// hotel has two holds under the guest's grant. The hotel's grant can end only one, however little it captures.
func (d *delegation) hotel() ([]ledger.Step, func() [][]ledger.Step) {
	guests := d.allowance(d.seller, 2*d.amount, ledger.LifetimeMaxMs, ledger.StepHold)
	hotels := d.allowance(d.buyer, d.amount+2, ledger.LifetimeMaxMs, ledger.StepCapture, ledger.StepRelease)
	hold := under(guests, 0, ledger.Step{Kind: ledger.StepHold, From: d.buyer, To: d.seller, Amount: d.amount, DeadlineMs: d.startMs + ledger.LifetimeMaxMs})
	d.first.Kind = record.Conflict // A block that is dated before the grant's start declines it.
	return slices.Concat([]ledger.Step{guests.Open(d.buyer), hotels.Open(d.seller)}, hold, hold), func() [][]ledger.Step {
		holds := d.first.draft.Opens()
		return [][]ledger.Step{under(hotels, 0, holds[0].Capture(1)), under(hotels, 0, holds[1].Capture(1))}
	}
}
