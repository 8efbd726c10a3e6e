package check

import (
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/check/receipts"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// This file replays bundles by the table of steps in docs/bundles.md. Holds and deposits lie among the replay's balances,
// under names that no address has. So do numbers that are not money, whose names begin with notMoney.
const notMoney, deposits = "#", "deposits"

// These are what a load with bundles, and one with grants, must see in finalized blocks.
var (
	bundleSteps = []string{"pay applied", "hold applied", "capture applied", "release applied", "return applied", "refund applied", "count applied"}
	grantSteps  = []string{
		"grant applied", "revoke applied", "revoke under a grant applied", "hold under a grant applied", "pay under a grant applied", "pay under a grant declined",
		"refund under a grant applied", "refund under a grant declined", "capture under a grant applied", "capture under a grant declined",
	}
)

// sentBundle has what the replay needs of a bundle, and a block's listing leaves out.
type sentBundle struct {
	terms []byte
	steps []record.Step
}

func (r *run) keepBundle(t *record.Transfer) {
	if t.Bundle != nil {
		r.bundles[t.ID] = sentBundle{receipts.SignedOf(t).Terms(), t.Bundle.Steps}
	}
}

// trial is the balances as a bundle's steps would leave them.
type trial struct {
	*replay
	after map[string]uint64
}

func (t trial) get(name string) uint64 {
	if value, changed := t.after[name]; changed {
		return value
	}
	return t.balances[name]
}

func (t trial) move(from, to string, amount uint64) bool {
	covered := t.get(from) >= amount
	t.after[from] = t.get(from) - amount
	t.after[to] = t.get(to) + amount
	return covered
}

// raise reports whether the number stays within the limit.
func (t trial) raise(name string, by, limit uint64) bool {
	t.after[notMoney+name] = t.get(notMoney+name) + by
	return by <= limit && t.get(notMoney+name) <= limit
}

// try returns what a bundle changes once its fee is paid, and whether it applies.
func (r *replay) try(in *record.Included, timeMs int64) (after map[string]uint64, applies bool) {
	t := trial{r, map[string]uint64{}}
	for i := range in.Steps {
		if !t.take(in, i, timeMs) {
			return nil, false
		}
	}
	return t.after, true
}

func (t trial) take(in *record.Included, i int, timeMs int64) bool {
	s := in.Steps[i]
	holdOf := func(id string, amount uint64) string { return fmt.Sprintln(id, s.From, s.To, amount, s.DeadlineMs) }
	end := func() bool { return t.move(holdOf(s.Hold, s.Held), s.From, s.Held) }
	if s.Under != nil && !t.spendUnder(&s, timeMs) {
		return false
	}
	switch s.Kind {
	case "grant":
		return s.Grant != nil && t.raise(fmt.Sprintln("opened", s.From, s.Grant), 1, 1) && t.move(in.Payer, deposits, 1)
	case "revoke":
		return s.Grant != nil && t.isOpen(s.From, s.Grant) && t.raise(fmt.Sprintln("revoked", s.From, s.Grant), 1, 1) && t.move(in.Payer, deposits, 1)
	case "pay":
		return t.move(s.From, s.To, s.Amount)
	case "hold":
		return timeMs <= s.DeadlineMs && t.move(s.From, holdOf(receipts.HoldID(t.bundles[in.ID].terms, i), s.Amount), s.Amount)
	case "capture":
		return timeMs <= s.DeadlineMs && s.Amount <= s.Held && end() && t.move(s.From, s.To, s.Amount)
	case "release":
		return end()
	case "return":
		return timeMs > s.DeadlineMs && end()
	case "refund": // The load refunds only its own bundles.
		id := hex.EncodeToString(receipts.IDOf(unhex(t.Setup.ChainID), unhex(s.Sale)))
		sold, sale := t.bundles[id].steps, fmt.Sprintln(id, s.SaleStep)
		if int(s.SaleStep) >= len(sold) || sold[s.SaleStep].From != s.To || sold[s.SaleStep].To != s.From {
			return false
		}
		return t.raise(sale+"reference "+s.Reference, 1, 1) && t.raise(sale, s.Amount, sold[s.SaleStep].Amount) &&
			t.move(in.Payer, deposits, 2) && t.move(s.From, s.To, s.Amount)
	case "count":
		return t.raise(s.From, 1, 1) && t.move(in.Payer, deposits, 1)
	}
	return false
}

func (t trial) isOpen(owner string, g *record.Grant) bool {
	was := func(what string) bool { return t.get(notMoney+fmt.Sprintln(what, owner, g)) > 0 }
	return (was("opened") || receipts.Founds(g, owner)) && !was("revoked")
}

// spendUnder reports whether a step's grant allows it, and counts it against the grant's limit.
func (t trial) spendUnder(s *record.Step, timeMs int64) bool {
	g, other := s.Under, s.To
	if s.Hold != "" {
		other = s.From
	}
	if !t.isOpen(s.Owner(), g) || len(g.Kinds) == 0 {
		return t.isOpen(s.Owner(), g)
	}
	beginsMs := g.StartMs + int64(s.Period)*g.PeriodMs
	inTerms := slices.Contains(g.Kinds, s.Kind) && (g.Party == "" || g.Party == other) && s.Period < g.Periods
	return inTerms && timeMs >= beginsMs && timeMs < beginsMs+g.PeriodMs &&
		t.raise(fmt.Sprintln("used", s.Owner(), g, s.Period), max(s.Amount, s.Held), g.Limit)
}

// countSteps adds a finalized bundle to the figures.
func (r *run) countSteps(in *record.Included) {
	for _, s := range in.Steps {
		kind := s.Kind
		if s.Under != nil {
			kind += " under a grant"
		}
		r.counted.Steps[kind+" "+in.Outcome]++
	}
}

// unseenSteps lists what no finalized bundle showed, of all that the run's loads asked for.
func (r *run) unseenSteps() (unseen []string) {
	if slices.ContainsFunc(r.Loads, func(l record.Traffic) bool { return l.BundleShare > 0 }) {
		unseen = append(unseen, bundleSteps...)
	}
	if slices.ContainsFunc(r.Loads, func(l record.Traffic) bool { return l.GrantShare > 0 }) {
		unseen = append(unseen, grantSteps...)
	}
	return slices.DeleteFunc(unseen, func(step string) bool { return r.counted.Steps[step] > 0 })
}
