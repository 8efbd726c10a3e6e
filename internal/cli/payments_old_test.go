package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// keepAsOldRelease signs a transfer of 5, and files it in "kept" by that release's rule, with these empty marks.
func keepAsOldRelease(t *testing.T, reference ledger.Reference, place string, marks ...string) wire.Hash {
	t.Setenv("LARCHMONT_PAYMENTS", "kept")
	file, err := home.ReadNetwork("network.json")
	key, keyErr := readKey(payCommand(), "owner.key")
	noErrors(t, err, keyErr)
	transfer, err := client.SignOffline(t.Context(), file, key, client.Order{Payee: ledger.Address{1}, Amount: 5, Reference: reference})
	terms := ledger.Transfer{Payer: key.Address(), Payee: ledger.Address{1}, Reference: reference}
	if reference == (ledger.Reference{}) {
		terms.Amount = 5
	}
	noErrors(t, err, saveTransfer(filepath.Join("kept", terms.ID(file.ChainID()).String(), place), transfer))
	id := transfer.ID(file.ChainID())
	for _, mark := range marks {
		noErrors(t, home.WriteFile(fmt.Sprintf("kept/shown/%s.%s", id, mark), nil, 0o600))
	}
	return id
}

func TestAPaymentThatAnEarlierReleaseLeftOpenWithNoNameIsSettledFirst(t *testing.T) {
	for _, marks := range [][]string{nil, {"unsettled"}} {
		node, lines := enterTill(t)
		keepAsOldRelease(t, ledger.Reference{}, "1/000000001.json", "paid")
		keepAsOldRelease(t, ledger.Reference{}, "2/000000001.json", marks...)
		leaveOpen(t, lines.Replace("PLAIN --save a"), "left an equal payment open")
		said, exit := run(t, lines.Replace("INVOICE"))
		if exit != exitNotKnown || node.expect(applies) != 0 {
			t.Fatalf("exit code %d: %s", exit, said)
		}
		succeed(t, strings.ReplaceAll(strings.TrimPrefix(strings.Split(said, "`")[1], "larchmont "), "'", ""))
		if succeed(t, lines.Replace("INVOICE")); node.expect(applies) != 2 {
			t.Errorf("%d were paid", node.expect(applies))
		}
	}
}

func TestARepeatGoesOnWithTheRightOneOfAnEarlierReleasesInstalments(t *testing.T) {
	var order client.Order
	noErrors(t, order.SetReference(strings.Repeat("1", 32)))
	for second, wantsSecond := range map[string]bool{"open": true, "unsettled": true, "rejected": false, "another file's": false, "expired": true} {
		node, lines := enterTill(t)
		ids := map[bool]wire.Hash{
			false: keepAsOldRelease(t, order.Reference, "000000001.json", "paid"), true: keepAsOldRelease(t, order.Reference, "000000002.json", second),
		}
		wantExit := 0
		switch second {
		case "another file's":
			noErrors(t, os.Mkdir("kept/owners", 0o700))
			writeFile(t, "kept/owners/"+ids[true].String(), "/later.json")
		case "expired": // The first must not pass for it.
			node.expect(expires)
			wantExit = exitRejected
		}
		if said, exit := run(t, lines.Replace("INVOICE")); exit != wantExit || !strings.Contains(said, ids[wantsSecond].String()) || len(node.applied) != 1 {
			t.Errorf("the second is %s: exit code %d with %d sent: %s", second, exit, len(node.applied), said)
		}
	}
}
