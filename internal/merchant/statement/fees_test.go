package statement

import (
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestAFeeThatIsSpentInTheBlockThatEarnsItTakesNoBalanceBelowZero(t *testing.T) {
	usualBlocks, usualBalances := blocks, balances
	t.Cleanup(func() { blocks, balances = usualBlocks, usualBalances })
	blocks = chainOf(ledger.Block{Header: ledger.Header{FeeAccount: shop}, Body: ledger.Body{
		Transfers: []ledger.Transfer{{Payer: other, Payee: other, Amount: 1, Fee: 50}, {Payer: shop, Payee: other, Amount: 40, Fee: 1}},
		Outcomes:  []ledger.Outcome{ledger.Applied, ledger.Applied},
	}})
	balances = []ledger.Amount{13, 23}
	for proved, from := range map[bool]Source{true: source{anchorAt: 1}, false: trusted{source{nodes: serve(node{})}}} {
		s, err := Fetch(t.Context(), from, shop, Period{From: time.Unix(1, 0)}, time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		var got []ledger.Amount
		for _, row := range s.Rows {
			got = append(got, row.Balance)
		}
		if s.Proved != proved || !slices.Equal(got, []ledger.Amount{64, 23}) || s.Closing.Balance != 23 {
			t.Errorf("proved %t: the balances are %v, and then %s", s.Proved, got, s.Closing.Balance)
		}
	}
}
