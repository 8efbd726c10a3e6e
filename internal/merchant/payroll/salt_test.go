package payroll

import (
	"testing"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestARowFindsItsTransferWithOrWithoutASalt(t *testing.T) {
	for _, text := range []string{"", "007", "May", "May ~ABCDEFGHIJKL"} {
		for _, memo := range [][]byte{[]byte(text), ledger.Salted([]byte(text))} {
			var sent signed
			sent.Amount, sent.Reference, sent.Memo = 5, ledger.Reference{1}, memo
			rows := []Row{{Order: client.Order{Amount: 5, Reference: sent.Reference, Memo: []byte("June")}}, {}}
			rows[1].Order = client.Order{Amount: 5, Reference: sent.Reference, Memo: []byte(text)}
			if strays := match(rows, []*signed{&sent}); len(strays) > 0 || rows[1].signed != &sent {
				t.Errorf("the row %q did not find %q", text, memo)
			}
		}
	}
}
