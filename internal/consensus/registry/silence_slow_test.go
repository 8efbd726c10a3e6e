//go:build slow

package registry

import (
	"math/rand/v2"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// These are the real network's spans, with uneven stakes and no newcomers. `larchmont-lab simulate years decade` has the votes too.
func TestTenYearsThatLoseATwentiethEachKeepAQuorumAndChangeTheRulesTwice(t *testing.T) {
	t.Parallel()
	r, stakes := rand.New(rand.NewPCG(1, 0)), make([]ledger.Amount, 100)
	for i := range stakes {
		stakes[i] = ledger.DepositMin * ledger.Amount(1+r.IntN(2)*r.IntN(6))
	}
	c := newCalendar(ledger.Version4, stakes...)
	c.rules.SlotMs, c.rules.EraSlots, c.rules.NoticeSlots = network.DefaultRules().SlotMs, 0, network.DefaultRules().NoticeSlots
	first, order := c.state.Staked(), r.Perm(len(stakes))
	var lost ledger.Amount
	var worst float64
	for day := range 3650 {
		for ; float64(lost) < 0.05*float64(first)*float64(day)/365; order = order[1:] {
			c.silence(order[0])
			lost += stakes[order[0]]
		}
		switch day {
		case 3 * 365, 8 * 365:
			c.known++
		case 3*365 + 9, 8*365 + 9:
			c.wantVersion(t, c.known)
		}
		c.until(float64(day + 1))
		worst = max(worst, 1-float64(first-lost)/float64(c.state.Current().Total()))
	}
	var returned ledger.Amount
	for n, amount := range stakes {
		if paid := c.paid[owner(n)]; paid != 0 && (paid != amount || !c.silent[key(n)]) {
			t.Errorf("validator %d staked %d, and was paid %d; silent: %t", n, amount, paid, c.silent[key(n)])
		}
		returned += c.paid[owner(n)]
	}
	t.Logf("%d eras; of %d, %d was lost and %d returned; at worst %.1f%% of the set was silent", c.state.Current().Era, first, lost, returned, 100*worst)
	if worst > 0.1 || returned+c.state.Staked() != first {
		t.Error("over a tenth of the set was silent, or the stake does not add up")
	}
}
