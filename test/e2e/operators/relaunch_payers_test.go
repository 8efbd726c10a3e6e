//go:build e2e

package operators

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/balances"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestPayersWhoRepeatTheirCommandsAfterARelaunchPayEachOnce(t *testing.T) {
	old := &network{shell: newShell(t)}
	old.owner, old.shopper = old.newAccount("owner.key"), old.newAccount("shopper.key")
	old.writeBooks("opening.csv", books{old.owner: openingBalance, old.shopper: openingBalance})
	old.launch("--balances opening.csv", 1, 1, 1)
	supplier, clerk := ledger.Address{0x5a, 1}, ledger.Address{0x5a, 2}
	via := func(n *node) string {
		return fmt.Sprintf("--node %s --network %s/network.json --checkpoint %[2]s/payer.checkpoint --payments payments --key shopper.key", n.URL, n.home)
	}
	invoice := func(n *node, amount int) string {
		return fmt.Sprintf("pay %s --to %s --amount %d --reference %032[3]x", via(n), supplier, amount)
	}
	payroll := func(n *node, amounts ...int) string {
		text := ""
		for _, amount := range amounts {
			text += fmt.Sprintf("%s,%d\n", clerk, amount)
		}
		old.must(os.WriteFile(old.path("wages.csv"), []byte(text), 0o600))
		return "payroll wages.csv --name wages " + via(n)
	}
	// forget leaves a payment as a kill would have, just before its outcome was noted.
	forget := func(status rest.TransferStatus) {
		old.must(os.Remove(old.path(fmt.Sprintf("payments/shown/%s.paid", status.ID))))
	}

	first := old.nodes[0]
	old.run("%s", invoice(first, 1))
	forget(ask[rest.TransferStatus](old.shell, "%s", invoice(first, 10)))
	old.run("%s", payroll(first, 1, 10))
	deadline := time.Now().Add(time.Hour)
	for i, at := range []time.Time{deadline, deadline.AddDate(1, 0, 0)} {
		old.run("hold open %s --to %s --amount 50 --deadline %s --save hold%d.json", via(first), supplier, at.Format(time.RFC3339), i)
	}
	exported := ask[struct {
		balances.Exported
		Lapsing balances.LapsingHolds
	}](old.shell, "node export last.csv --home %s", first.home)
	if holds := exported.Lapsing.Holds; len(holds) != 1 || holds[0].Taker != supplier || int64(holds[0].DeadlineMs/1000) != deadline.Unix() {
		t.Errorf("of a hold for an hour and one for a year, the export lists %+v", holds)
	}

	// These become final after the exported block, and so are undone.
	old.run("%s", invoice(first, 100))
	forget(ask[rest.TransferStatus](old.shell, "%s", invoice(first, 1000)))
	old.run("%s", payroll(first, 1, 10, 100))
	for _, n := range old.nodes {
		old.stop(n.supervisor, syscall.SIGTERM)
	}
	old.must(os.RemoveAll(first.home + "/keys"))
	old.run("node export again.csv --home %s --height %d", first.home, exported.Block.Height)
	old.start(first)

	next := &network{shell: shell{T: t, dir: t.TempDir()}}
	next.must(os.Link(old.path("owner.key"), next.path("owner.key")))
	next.launch(fmt.Sprintf("--balances %s --root %s", old.path("last.csv"), exported.State.Root), 1, 1, 1)
	now := next.nodes[0]
	for _, amount := range []int{10, 1000} {
		if _, said, code := old.try("%s", invoice(now, amount)); code != 3 || !strings.Contains(said, "--old-node") {
			t.Errorf("with no verdict on the invoice of %d, pay exited with %d: %s", amount, code, said)
		}
		old.run("%s --old-node %s,%s", invoice(now, amount), now.URL, first.URL)
	}
	for _, amount := range []int{1, 10, 100, 1000} {
		old.run("%s", invoice(now, amount))
	}
	old.run("%s --trust-node --network=", invoice(now, 1))
	old.run("pay --save hold0.json --node %s --trust-node --payments payments", now.URL)
	old.run("%s", payroll(now, 1, 10, 100, 1000))
	for _, address := range []ledger.Address{supplier, clerk} {
		if got, err := now.Account(t.Context(), address, rest.ViewFinalized); err != nil || got.Balance != 1111 {
			t.Errorf("on the new network %s has %s (%v), not 1111", address, got.Balance, err)
		}
	}
}
