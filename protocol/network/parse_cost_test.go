package network

import (
	"runtime"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Both of a node's processes read the file at each start, and the node's budget of memory holds then too.
func TestALongListOfAccountsIsReadInLittleMoreThanItsOwnMemory(t *testing.T) {
	const count = 100_000
	file := File{Genesis: Genesis{Difficulty: 1, BlockTimeMs: 1, MinFee: 1}}
	for i := range count {
		file.Genesis.Accounts = append(file.Genesis.Accounts, Account{ledger.Address(wire.Sum("test", []byte{byte(i), byte(i >> 8), byte(i >> 16)})), 1})
	}
	text, err := file.Encode()
	if err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	if _, err := Parse(text); err != nil {
		t.Fatal(err)
	}
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / count; each > 100 {
		t.Errorf("each account of 40 bytes took %d", each)
	}
}

func TestAFileWithoutItsAccountsIsOfTheSameChainAndCannotBeWritten(t *testing.T) {
	whole, file := sample(), sample()
	file.DropAccounts()
	copied := &File{Genesis: file.Genesis}
	if file.Genesis.Accounts != nil || copied.ChainID() != whole.ChainID() || copied.Genesis.Supply() != whole.Genesis.Supply() {
		t.Errorf("it has become %+v", copied.Genesis)
	}
	if _, err := file.Encode(); err == nil {
		t.Error("it was encoded")
	}
}

func TestOnlyAnAccountThatIsListedTwiceIsRefused(t *testing.T) {
	file := sample()
	file.Genesis.Accounts = []Account{{ledger.Address{0: 1, 31: 1}, 1}, {ledger.Address{0: 2}, 1}, {ledger.Address{0: 1, 31: 2}, 1}}
	if err := file.Check(); err != nil {
		t.Error(err)
	}
	file.Genesis.Accounts = append(file.Genesis.Accounts, file.Genesis.Accounts[0])
	if err := file.Check(); err == nil || !strings.Contains(err.Error(), "account 4,") {
		t.Error(err)
	}
}
