package balances

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/text/encoding/unicode"

	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func address(i int) ledger.Address {
	return ledger.Address(wire.Sum("test", binary.BigEndian.AppendUint64(nil, uint64(i))))
}

// spell puts two addresses in place of @A and @B, and the first one's key in place of @K.
var spell = strings.NewReplacer("@A", address(0).String(), "@B", address(1).String(), "@K", fmt.Sprintf("%x", state.KeyOf(address(0)))).Replace

func importText(t *testing.T, text string, options Options) (network.State, []byte, error) {
	var file bytes.Buffer
	options.ScratchDir = t.TempDir()
	named, err := Import(t.Context(), strings.NewReader(text), &file, options)
	if left, _ := os.ReadDir(options.ScratchDir); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
	return named, file.Bytes(), err
}

// commit opens a new store, and commits what fill imports.
func commit(t *testing.T, fill func(*state.Store) (*state.Import, error)) (*state.View, network.State) {
	db, err := disk.Open(disk.Config{Dir: "store", FS: vfs.NewMem(), Format: "test/1"})
	must(t, err)
	t.Cleanup(func() { must(t, db.Close()) })
	store, err := state.Open(db)
	must(t, err)
	accounts, err := fill(store)
	must(t, err)
	measured, err := accounts.Measure()
	must(t, err)
	batch := db.NewBatch()
	defer batch.Close()
	view, err := accounts.Finish(batch)
	must(t, err)
	_, err = view.Audit(t.Context())
	must(t, err)
	return view, measured
}

func listed(t *testing.T, genesis network.Genesis) (*state.View, network.State) {
	return commit(t, func(s *state.Store) (*state.Import, error) { return s.BuildGenesis(t.Context(), &genesis) })
}

func load(t *testing.T, named network.State, content []byte) *state.View {
	path := filepath.Join(t.TempDir(), "network.state")
	must(t, os.WriteFile(path, content, 0o600))
	file, err := state.OpenFile(vfs.Default, path, named)
	must(t, err)
	view, measured := commit(t, func(s *state.Store) (*state.Import, error) {
		accounts, err := s.Import(named.Root)
		must(t, err)
		return accounts, errors.Join(accounts.AddFile(t.Context(), file, func() {}), file.Close())
	})
	if measured != named {
		t.Fatalf("the file holds %s, and is named %s", measured, named)
	}
	return view
}

func TestEveryWayOfSavingASheetGivesTheSameState(t *testing.T) {
	_, want := listed(t, network.Genesis{Accounts: []network.Account{{Address: address(0), Balance: 1234567}, {Address: address(1), Balance: 50}}})
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(spell("Address\tBalance\r\n@A\t1234567\r\n@B\t50\r\n"))
	for name, text := range map[string]string{
		"bare":             "@A,1234567\n@B,50",
		"Windows":          "\ufeffAddress,Balance\r\n@B,50\r\n@A,1234567\r\n,\r\n",
		"Macintosh":        "address,balance\r@A,1234567\r@B,50\r",
		"Unicode text":     utf16,
		"German":           "sep=;\nKonten;31.12.2026\n;\nAdresse;Saldo\n@A;1.234.567\n@B;50,00\n",
		"quoted and typed": "\"@A\", \"1,234,567\"\n\n @B , 50 ,\n",
		"more columns":     "No.,Closing balance,Note,Address\n1,1234567,\"two\nlines, \"\"quoted\"\"\",@A\n2,50,Zo\xeb,@B\n",
		"capitals":         strings.ToUpper(spell("@A,1234567\n@B,50\n")),
		"keys":             "state_key,balance\n@K,1234567\n@B,50\n",
		"an empty account": "@A,1234567\n@B,50\n" + address(2).String() + ",0\n",
	} {
		if got, _, err := importText(t, spell(text), Options{}); err != nil || got != want {
			t.Errorf("%s: got %s, %v", name, got, err)
		}
	}
	if got, _, err := importText(t, spell("@A,12345.67 LAR\n@B,50\n"), Options{Currency: &network.Currency{Unit: "LAR", Decimals: 2}}); got != want {
		t.Errorf("with a unit: got %s, %v", got, err)
	}
}

func TestABadRowIsNamedByItsLineAndItsCause(t *testing.T) {
	for text, want := range map[string]string{
		"@A,1\n@B,1.2E+15":                        "line 2: a spreadsheet has rounded",
		"address,balance\n@A,1\n\n@B,2\n@A,0":     "line 5: this account is already on line 2",
		"state_key,balance\n@K,1\n@A,1":           "line 3: this account is already on line 2",
		",7\n@A,1":                                "line 1: the address is missing",
		"address,balance\n#N/A,#N/A\n@A,1":        `line 2: "#N/A"`,
		"@A,1\n@B":                                "line 2: the balance is missing",
		"@A,1\n@B,-1":                             "line 2: bad amount",
		"@A,1\n@B,12.00":                          `write it like "12.50 LAR"`,
		"address,Balance (LAR)\n@A,12":            "suggests whole LAR",
		"@A,1\n@B,\"1,000\"":                      "line 2: the balance 1,000 could have thousands or decimals",
		"@A,1\n@B,1,000":                          "line 2: it has more cells",
		"address,balance,note\n@A,1,\n@B,1,000,":  "line 3: it has more cells",
		"@A,1,000":                                "line 1: no one cell is clearly the balance",
		"@A,@B,1":                                 "line 1: several cells could be the account",
		"key,balance\n@K,1":                       "line 2: @K is no address",
		"@A,1\n\"@B,1\n":                          `line 2: extraneous or missing "`,
		ledger.StakingAccount.String() + ",1":     "line 1: the staking account",
		ledger.Address{}.String() + ",1":          "line 1: anyone can spend",
		"@A,18446744073709551615\n@B,1":           "less than 2^64",
		"@A,0":                                    "no account has a balance",
		"PK\x03\x04":                              "save a spreadsheet as CSV",
		"@A,1\n" + strings.Repeat("x", 1<<20):     "line 2: this row has no end",
		"@A,1\n" + strings.Repeat("x,1\n", 1<<18): "line 101: \"x\": bad address: want 64 characters starting larch1, got 1\n  and perhaps more",
	} {
		_, _, err := importText(t, spell(text), Options{Currency: &network.Currency{Unit: "LAR", Decimals: 2}})
		if err == nil || !strings.Contains(err.Error(), spell(want)) {
			t.Errorf("%.60q: want %q, got %.300v", text, want, err)
		}
	}
}

func TestACellThatNamesAUnitMustAgreeWithTheBalance(t *testing.T) {
	lar := &network.Currency{Unit: "LAR", Decimals: 2}
	for _, c := range []struct {
		text     string
		currency *network.Currency
		want     string
	}{
		{"address,balance,currency\n@A,1250,LAR", lar, "line 2: the cell \"LAR\" suggests whole LAR"},
		{"address,balance,in\n@A,1250, lar", lar, "suggests whole LAR"},
		{"address,balance,Currency code\n@A,3.00 LAR,LAR\n@B,300,EUR", lar, "line 3: the balance may be in \"EUR\""},
		{"address,unit,balance\n@A,LAR,1250", nil, "not the unit that --unit names"},
		{"address,balance,currency\n@A,12.50 LAR,LAR\n@B,7,", lar, ""},
		{"address,balance,currency\n@A,1250,LAR", &network.Currency{Unit: "LAR"}, ""},
		{"address,balance,business unit\n@A,1250,North", lar, ""},
	} {
		_, _, err := importText(t, spell(c.text), Options{Currency: c.currency})
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: want %q, got %v", c.text, c.want, err)
		}
	}
}

func TestASheetThatCouldBeReadInTwoWaysIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"address,referrer,balance\n,@A,5\n@A,@B,7":     "line 2: the address is missing",
		"address,referrer,balance\nTBD,@A,5":           `line 2: "TBD"`,
		"address,balance,corrected balance\n@A,5,7000": "no one cell is clearly the balance",
		"owner,referrer,balance\n,@A,5\n@A,@B,7":       "several cells could be the account",
		"address,balance,note\n@A,7,\"\n@B,9,\"\n":     "line 2: a cell has swallowed the next row",
		"address,minimum balance,amount\n@A,5,900":     "may not hold balances",
		"address,balance,note\n@A,1,234\n@B,7,x":       "line 2: a comma may have split",
		"address,note,balance\n@B,x,7\n@A,1,234":       "line 3: a comma may have split",
	} {
		if _, _, err := importText(t, spell(text), Options{Unchecked: true}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: want %q, got %v", text, want, err)
		}
	}
	if _, _, err := importText(t, spell("address,balance,branch\n@A,1,234"), Options{}); err != nil {
		t.Errorf("with a total to compare: %v", err)
	}
}

func TestASourceThatFailsOrAnInterruptionIsNeverTakenForTheEnd(t *testing.T) {
	broken := io.MultiReader(strings.NewReader(spell("@A,1\n@B,1")), iotest.ErrReader(io.ErrUnexpectedEOF))
	if _, err := Import(t.Context(), broken, io.Discard, Options{}); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("got %v", err)
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Import(ended, strings.NewReader(spell("@A,1\n")), io.Discard, Options{}); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestALargeImportIsTheStateThatAListedGenesisGivesAndItsExportReturnsTheStakes(t *testing.T) {
	var genesis network.Genesis
	text := []byte("address,note,balance\n")
	for i := range 3 * state.ChunkAccountsMax {
		genesis.Accounts = append(genesis.Accounts, network.Account{Address: address(i), Balance: ledger.Amount(i + 10)})
		text = fmt.Appendf(text, "%s,\"two\nlines\",%d\n", address(i), i+10)
	}
	_, want := listed(t, genesis)
	got, file, err := importText(t, string(text), Options{})
	if err != nil || got != want {
		t.Fatalf("got %s, %v; want %s", got, err, want)
	}
	load(t, got, file)
	_, _, err = importText(t, string(text)+spell("@B,,5"), Options{})
	if want := fmt.Sprintf("line %d: this account is already on line 4", 2+2*len(genesis.Accounts)); err == nil || !strings.HasSuffix(err.Error(), want) {
		t.Errorf("want %s, got %v", want, err)
	}

	genesis.Accounts, genesis.Deposits = genesis.Accounts[1:], []ledger.StakeRequest{{Amount: 13}}
	genesis.Accounts[0].Balance -= 3
	staked, _ := listed(t, genesis)
	claims := []ledger.Withdrawal{{Payee: address(0), Amount: 10}, {Payee: address(1), Amount: 3}, {Payee: address(1), Amount: 1}}
	for _, wrong := range [][]ledger.Withdrawal{claims[:1], claims} {
		if _, _, err := payOut(staked, wrong); err == nil {
			t.Errorf("%v passed for a stake of 13", wrong)
		}
	}
	paid, _, err := payOut(staked, claims[:2])
	must(t, err)
	var csv strings.Builder
	e := exporter{Source: Source{Written: func(uint64, uint64) {}}, network: &network.File{Genesis: genesis}, out: &csv}
	exported, err := e.write(t.Context(), paid, network.Predecessor{})
	must(t, err)
	if _, again, err := importText(t, csv.String(), Options{}); exported != want || !bytes.Equal(again, file) {
		t.Errorf("the export has %s, and importing it gives another file, or %v", exported, err)
	}
}

func TestKeysThatCrowdTogetherAreSortedInBoundedPartsAndStillMakeAState(t *testing.T) {
	var lines []string
	for i := range 2 * state.ChunkAccountsMax {
		lines = append(lines, fmt.Sprintf("%064x,1\n", 3*i), fmt.Sprintf("abcd%x,2\n", new(address(i))[2:]))
	}
	slices.Sort(lines)
	const header = keyHeading + ",balance\n"
	_, want, err := importText(t, header+strings.Join(lines, ""), Options{})
	must(t, err)
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	var sorted uint64
	small := Options{partEntriesMax: 2000, Sorted: func(done, _ uint64) {
		if done > sorted+2000 {
			t.Errorf("%d rows were sorted at once", done-sorted)
		}
		sorted = done
	}}
	named, file, err := importText(t, header+strings.Join(lines, ""), small)
	if err != nil || !bytes.Equal(file, want) || named.Accounts != uint64(len(lines)) {
		t.Fatalf("got %s, %v", named, err)
	}
	load(t, named, file)
	if _, _, err := importText(t, strings.Repeat(spell("@A,1\n"), 9000), small); err == nil || !strings.Contains(err.Error(), "already on line") {
		t.Errorf("one account over and over gave %v", err)
	}
}

func FuzzImport(f *testing.F) {
	f.Add(spell("Title\naddress;note;balance\n@A;\"x\ny\";1\n@B;;2\n"))
	f.Add(spell("state_key,balance\r@K,1\r"))
	f.Fuzz(func(t *testing.T, text string) {
		if named, err := Import(t.Context(), strings.NewReader(text), io.Discard, Options{}); err == nil && uint64(named.Supply) < max(named.Accounts, 1) {
			t.Fatalf("got %s", named)
		}
	})
}
