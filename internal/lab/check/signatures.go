package check

import (
	"encoding/hex"

	"github.com/larchmont-pay/larchmont/internal/lab/check/receipts"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// signedByPayers reports, for each transfer, whether it has the id that the lab gave it, and its signers' signatures of that.
// A batch would be quicker, but only in the library that the node uses, whose mistakes would then pass.
func signedByPayers(chainID string, transfers []record.Transfer) []bool {
	signed := make([]bool, len(transfers))
	for i := range transfers {
		signed[i] = receipts.SignedOf(&transfers[i]).Has(unhex(chainID), unhex(transfers[i].ID))
	}
	return signed
}

// unhex turns bad text into bytes that verify nothing.
func unhex(text string) []byte {
	data, _ := hex.DecodeString(text)
	return data
}
