package httpapi

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestAnExitThatWouldBeDeclinedIsRefused(t *testing.T) {
	n := stakedNode(t, nil)
	exitOf := func(amount ledger.Amount) ledger.Transfer {
		exit, _ := n.sign(func(t *ledger.Transfer) {
			t.Payee, t.Amount, t.Memo = payer, amount, append([]byte("exit"), make([]byte, 48)...)
		})
		return exit
	}
	n.post(exitOf(opening), "").wantProblem(409, rest.CodeUnfunded)
	n.post(exitOf(opening-1), "").wantStatus(202, "pending")
}
