package cli

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestASplitIsPaidOnceInWhicheverOrderItNamesItsPayees(t *testing.T) {
	node, _ := enterTill(t)
	pay := "pay --key owner.key --reference " + strings.Repeat("1", 32) + " --to %s --amount %d --split %s=%d"
	succeed(t, fmt.Sprintf(pay, ledger.Address{1}, 9, ledger.Address{2}, 1))
	refuse(t, fmt.Sprintf(pay, ledger.Address{2}, 1, ledger.Address{1}, 9), "another payment")
	refuse(t, fmt.Sprintf(pay, ledger.Address{3}, 1, ledger.Address{2}, 1), "paid already")
	if paid := node.expect(applies); paid != 1 {
		t.Errorf("it was paid %d times", paid)
	}
}

// The record is written as every release has written it.
func TestPayKnowsWhatAPayrollHasSigned(t *testing.T) {
	for verdict, c := range map[string]struct{ isSame, isPaid bool }{"finalized": {true, true}, "": {true, false}, "rejected": {false, false}} {
		t.Run(verdict, func(t *testing.T) {
			node, lines := enterTill(t)
			file, err := home.ReadNetwork("network.json")
			seed, unread := home.ReadSecret("owner.key")
			order := client.Order{Payee: ledger.Address{1}, Amount: 5}
			noErrors(t, err, unread, order.SetReference(strings.Repeat("1", 32)))
			row, err := client.SignOffline(t.Context(), file, client.KeyFromSeed(seed), order)
			part, _ := json.Marshal([]ledger.Transfer{row})
			id, dir := row.ID(node.chainID), filepath.Join("kept", "payrolls", node.chainID.String(), "bills")
			noErrors(t, err, home.CreateFile(filepath.Join(dir, "signed-000001.json"), part, 0o600))
			writeFile(t, filepath.Join(dir, "verdicts.jsonl"), fmt.Sprintf(`{"id":"%s","status":"%s","height":7}`, id, verdict))
			if c.isSame {
				refuse(t, lines.Replace("INVOICE --amount 6 --payments kept"), "the payroll bills")
			}
			said := succeed(t, lines.Replace("INVOICE --payments kept"))
			if strings.Contains(said, id.String()) != c.isSame || strings.Contains(said, "paid before") != c.isPaid {
				t.Errorf("the payroll signed %s, and pay said: %s", id, said)
			}
		})
	}
}

func TestAPayrollKeepsNoRowThatPayHasSignedSinceItsCheck(t *testing.T) {
	_, lines := enterTill(t)
	succeed(t, lines.Replace("INVOICE OFFLINE --save a --payments kept"))
	row, err := readTransfer("a")
	file, unread := home.ReadNetwork("network.json")
	nodes, unmade := client.New(client.Config{URLs: []string{"http://unused.invalid"}, Network: file})
	noErrors(t, err, unread, unmade)
	for _, isTaken := range []bool{true, false} {
		written := false
		err := payrollNames{&payment{payments: "kept", nodes: nodes}}.Keep([]ledger.Transfer{row}, func() error { written = true; return nil })
		if written == isTaken || (err != nil) != isTaken {
			t.Errorf("with reference %x: %v", row.Reference, err)
		}
		row.Reference[0]++
	}
}

func TestVariablesForOtherCommandsDoNotKeepAFileFromBeingSent(t *testing.T) {
	_, lines := enterTill(t)
	succeed(t, lines.Replace("PLAIN --save a"))
	for _, name := range []string{"KEY", "SPONSOR", "UNDER"} {
		t.Setenv("LARCHMONT_"+name, "owner.key")
		succeed(t, "pay --save a")
	}
}

func TestAnAmountWhoseUnitIsUnknownIsNeitherPaidNorBooked(t *testing.T) {
	enterTill(t)
	writeFile(t, "wages.csv", fmt.Sprintf("address,amount\n%s,120.00\n", ledger.Address{1}))
	for _, flags := range []string{"", " --unit DEV"} {
		refuse(t, "payroll wages.csv --name wages --key owner.key --timeout 1s"+flags, "give --network")
	}
	refuse(t, "statement --format books "+ledger.Address{1}.String(), "give --network")
}

func TestAPayrollThatMayHavePaidNeverExitsAsIfNothingWasSent(t *testing.T) {
	node, _ := enterTill(t)
	const pay = "payroll wages.csv --name wages --key owner.key --unit minor --payments kept"
	writeFile(t, "wages.csv", fmt.Sprintf("address,amount\n%s,twelve\n", ledger.Address{1}))
	refuse(t, pay, "twelve")
	noErrors(t, home.CreateFile(filepath.Join("kept", "payrolls", node.chainID.String(), "wages", "signed-000001.json"), []byte("[]"), 0o600))
	if said, exit := run(t, pay); exit != exitNotKnown || !strings.Contains(said, "twelve") {
		t.Errorf("exit code %d: %s", exit, said)
	}
}
