package ledger

import "testing"

func TestNoAddressSurvivesAChangeOfOneByte(t *testing.T) {
	for _, address := range []Address{{}, BurnAccount, {0xFF, 0xFF, 31: 0xFF}} {
		for place := range addressChars {
			for change := 1; change < 256; change++ {
				text := address.text()
				if text[place] ^= byte(change); new(Address).UnmarshalText(text[:]) == nil {
					t.Fatalf("%q passed", text)
				}
			}
		}
	}
}
