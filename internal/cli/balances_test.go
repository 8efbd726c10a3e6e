package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestAnImportThatFailsLeavesNothingAndAHomeTakesOnlyTheRightStateFile(t *testing.T) {
	t.Chdir(t.TempDir())
	account := succeed(t, "keys new owner.key")
	if err := errors.Join(
		os.WriteFile("twice.csv", []byte(account+",5\n"+account+",6\n"), 0o600),
		os.WriteFile("five.csv", []byte(account+",5\n"), 0o600), os.WriteFile("six.csv", []byte(account+",6\n"), 0o600),
	); err != nil {
		t.Fatal(err)
	}
	refuse(t, "network init --balances twice.csv", "line 2: this account is already on line 1")
	refuse(t, "network init --balances five.csv --supply 6", "cut short")
	refuse(t, "network init --balances five.csv --root "+strings.Repeat("1", 64), "cut short")
	refuse(t, "network init --balances five.csv --difficulty 0", "difficulty")
	refuse(t, "network init --balances five.csv --account "+account+"=1", "none of the others")
	if left, _ := filepath.Glob("network*"); len(left) > 0 {
		t.Fatalf("it left %v", left)
	}
	succeed(t, "network init --balances five.csv --supply 5")
	succeed(t, "network init --balances six.csv --out other.json")

	initHome := "node init --network network.json --fee-account " + account + " --home "
	succeed(t, initHome+"a")
	refuse(t, "node export out.csv --home a", "no balance is final")
	refuse(t, "node export owner.key --home a", "never replaced")
	_, missing := os.Stat("a/network.state")
	if err := errors.Join(missing, os.Rename("other.state", "network.state")); err != nil {
		t.Fatal(err)
	}
	refuse(t, initHome+"b", "not the state that the genesis names")
	if err := os.Truncate("network.state", 100); err != nil {
		t.Fatal(err)
	}
	refuse(t, initHome+"b", "cut short")
	if output := succeed(t, strings.Replace(initHome, "network.json", "other.json", 1)+"b"); !strings.Contains(output, "from its peers") {
		t.Errorf("with no state file it says %s", output)
	}
}

func TestAnImportThatRestsOnAGuessNeedsItsRootOrSupply(t *testing.T) {
	t.Chdir(t.TempDir())
	account := succeed(t, "keys new owner.key")
	for text, why := range map[string]string{
		"address,customer id\n@,7\n":                 `"customer id"`,
		"address,balance date,amount\n@,7,5\n":       `"balance date"`,
		"address,Balance (thousands)\n@,7\n":         `"Balance (thousands)"`,
		"address,Balance ($000)\n@,7\n":              `"Balance ($000)"`,
		"address,amount\nalice,70\n#N/A,#N/A\n@,7\n": `"#N/A"`,
		"#REF!,#REF!\n@,7\n":                         `"#REF!"`,
		exportOf(network.Predecessor{}):              "cut short",
	} {
		t.Chdir(t.TempDir())
		if err := os.WriteFile("in.csv", []byte(strings.ReplaceAll(text, "@", account)), 0o600); err != nil {
			t.Fatal(err)
		}
		refuse(t, "network init --balances in.csv", why)
		succeed(t, "network init --balances in.csv --supply 7 --out checked.json")
	}
}

func exportOf(predecessors ...network.Predecessor) (text string) {
	for _, old := range predecessors {
		text += fmt.Sprintf("exported from chain %s at block %d %s\n", old.ChainID, old.Block.Height, old.Block.Hash)
	}
	return text + "state_key,balance\n" + strings.Repeat("1", 64) + ",7\n"
}

func TestANetworkThatBeginsFromAnExportNamesEveryChainBeforeIt(t *testing.T) {
	chains := []network.Predecessor{{ChainID: wire.Hash{1}, Block: ledger.Ref{Height: 70, Hash: wire.Hash{2}}}, {ChainID: wire.Hash{3}}}
	text, init := exportOf(chains...), "network init --balances in.csv --supply 7"
	resaved := "\ufeff" + strings.Replace(strings.ReplaceAll(text, "\n", "\r\n"), "\r", ",\r", 2)
	for _, text := range []string{text, resaved} {
		t.Chdir(t.TempDir())
		writeFile(t, "in.csv", text)
		succeed(t, init)
		if file, err := home.ReadNetwork("network.json"); err != nil || !slices.Equal(file.Predecessors, chains) {
			t.Errorf("%q gave %+v: %v", text, file, err)
		}
	}
	t.Chdir(t.TempDir())
	writeFile(t, "in.csv", strings.Replace(text, "at block 70 ", "at block 70 0", 1))
	refuse(t, init, "damaged")
	writeFile(t, "in.csv", exportOf())
	refuse(t, init, "does not name its chain")
	succeed(t, init+" --no-predecessor")
}

func TestTwoCommandsNeverShareTheDraftOfAFile(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile("out.partial", []byte("what a kill has left"), 0o600); err != nil {
		t.Fatal(err)
	}
	var second error
	first := writeLargeFile("out", func(out io.Writer) error {
		_, err := io.WriteString(out, "first")
		second = writeLargeFile("out", func(io.Writer) error { return nil })
		return err
	})
	text, _ := os.ReadFile("out")
	if left, _ := filepath.Glob("*"); first != nil || second == nil || string(text) != "first" || len(left) != 1 {
		t.Errorf("the first got %v and the second %v; the file has %q, and the folder %v", first, second, text, left)
	}
}

func TestAZeroRootOrSupplyIsCheckedLikeAnyOther(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile("five.csv", []byte(succeed(t, "keys new owner.key")+",5\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	refuse(t, "network init --balances five.csv --supply 0", "not what --root or --supply says")
	refuse(t, "network init --balances five.csv --supply 5 --root "+strings.Repeat("0", 64), "not what --root or --supply says")
}
