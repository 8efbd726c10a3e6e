package network

import (
	"math"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestMoneyIsScaledOnlyWhenItNamesTheUnitAndIsNeverRounded(t *testing.T) {
	cents := &Currency{Unit: "LAR", Decimals: 2}
	for text, want := range map[string]ledger.Amount{"12.50 LAR": 1250, "12.5 LAR": 1250, "12 LAR": 1200, "12": 12, "0.05 LAR": 5} {
		if got, err := cents.Parse(text); err != nil || got != want {
			t.Errorf("%s is %s, want %s: %v", text, got, want, err)
		}
	}
	for _, text := range []string{"12.50", "12.505 LAR", "12,50 LAR", "12 USD", "-1 LAR", "184467440737095516.16 LAR"} {
		if got, err := cents.Parse(text); err == nil {
			t.Errorf("%s was read as %s", text, got)
		}
	}
	for decimals := range uint8(decimalsMax + 1) {
		for _, amount := range []ledger.Amount{0, 5, 1250, math.MaxUint64} {
			c := &Currency{Unit: "LAR", Decimals: decimals}
			if got, err := c.Parse(c.Format(amount)); err != nil || got != amount {
				t.Errorf("%s came back from %s as %s: %v", amount, c.Format(amount), got, err)
			}
		}
	}
}
