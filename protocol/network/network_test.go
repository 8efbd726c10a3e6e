package network

import (
	"bytes"
	"math"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func sample() *File {
	return &File{
		Genesis: Genesis{
			Difficulty: 100, BlockTimeMs: 2000, Accounts: []Account{{Address: ledger.Address{1}, Balance: 5}},
			Deposits: []ledger.StakeRequest{{Amount: 7}}, Filler: Filler{Count: 1000, Balance: 2},
		},
		Handoff: &Handoff{Threshold: 900, Beacon: &Beacon{Rules: DefaultRules(), Validators: []Validator{{Stake: DefaultRules().MinStake}}}},
	}
}

// Whoever can have others suspended can finalize two chains with less than a third of the stake.
func TestSuspensionIsOffUnlessAGenesisAsksForIt(t *testing.T) {
	if slots := DefaultRules().SuspensionSlots; slots != 0 {
		t.Errorf("by default a validator is suspended after %d slots", slots)
	}
}

func TestOnlyAGenesisThatNamesNoVersionMayAskForSuspension(t *testing.T) {
	for _, c := range []struct {
		version         uint32
		suspension, era uint64
		refusal         string
	}{
		{0, 43_200, 0, ""},
		{3, 0, 32, ""},
		{1, 0, 4096, ""},
		{3, 43_200, 0, "can finalize two chains"},
		{1, 43_200, 0, "can finalize two chains"},
		{0, 0, 32, "names a version"}, // No hash would cover it.
		{3, 0, 31, "2 to 256 epochs"},
		{3, 0, 4097, "2 to 256 epochs"},
		{ledger.NewestVersion.Number() + 1, 0, 0, "newer release"},
	} {
		file := sample()
		rules := &file.Beacon().Rules
		rules.FirstVersion, rules.SuspensionSlots, rules.EraSlots = c.version, c.suspension, c.era
		if err := file.Check(); (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestHandoffSettingsChangeTheDigestButNotTheChainID(t *testing.T) {
	seen := map[string]bool{}
	for _, change := range []func(*File){
		func(*File) {},
		func(f *File) { f.Handoff = nil },
		func(f *File) { f.Handoff = &Handoff{} },
		func(f *File) { f.Handoff.Threshold++ },
		func(f *File) { f.Handoff.TerminalHash[0]++ },
		func(f *File) { f.Handoff.Beacon.SlotMs++ },
	} {
		file := sample()
		change(file)
		data, err := file.Encode()
		if err != nil {
			t.Fatal(err)
		}
		read, err := Parse(data)
		if err != nil {
			t.Fatal(err)
		}
		digest := read.Handoff.Digest()
		if read.ChainID() != sample().ChainID() || digest != file.Handoff.Digest() || seen[digest.String()] || digest.IsZero() != (file.Handoff == nil) {
			t.Errorf("wrong chain id or digest for %s", data)
		}
		seen[digest.String()] = true
	}
}

func TestBadFilesAreRefusedWithTheReason(t *testing.T) {
	for want, spoil := range map[string]func(*File){
		"2^64":         func(f *File) { f.Genesis.Accounts[0].Balance = math.MaxUint64 },
		"reserved":     func(f *File) { f.Genesis.Accounts[0].Address = ledger.BurnAccount },
		"filler":       func(f *File) { f.Genesis.Accounts[0].Address = f.Genesis.Filler.Address(3) },
		"genesis bloc": func(f *File) { f.Handoff.Threshold = 100 },
		"min_stake":    func(f *File) { f.Handoff.Beacon.Validators[0].Stake-- },
	} {
		file := sample()
		spoil(file)
		if err := file.Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want an error about %q, got %v", want, err)
		}
	}
	data, _ := sample().Encode()
	if _, err := Parse(bytes.Replace(data, []byte("threshold"), []byte("treshold"), 1)); err == nil {
		t.Error("a misspelt threshold passed for none")
	}
}

func TestFillerRisesAndCountsInTheSupply(t *testing.T) {
	genesis := sample().Genesis
	var previous ledger.Address
	for i := range genesis.Filler.Count {
		address := genesis.Filler.Address(i)
		if bytes.Compare(previous[:], address[:]) >= 0 || !genesis.Filler.Holds(address) {
			t.Fatalf("account %d is out of order or not recognised", i)
		}
		previous = address
	}
	if genesis.Supply() != 5+7+2000 {
		t.Errorf("supply %d", genesis.Supply())
	}
}

func FuzzParse(f *testing.F) {
	seed, _ := sample().Encode()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		if file, err := Parse(data); err == nil && (file.ChainID().IsZero() || file.Handoff.Digest().IsZero() != (file.Handoff == nil)) {
			t.Fatal("an accepted file has no identity")
		}
	})
}

func TestADepositBlockNeedsBothItsHeightAndItsHashOrNeither(t *testing.T) {
	for deposit, sound := range map[ledger.Ref]bool{
		{}: true, {Height: 5, Hash: [32]byte{1}}: true, {Height: 5}: false, {Hash: [32]byte{1}}: false,
	} {
		beacon := Beacon{Rules: DefaultRules(), DepositBlock: deposit, Validators: []Validator{{Stake: ledger.DepositMin}}}
		if err := beacon.check(); (err == nil) != sound {
			t.Errorf("%s gave %v", deposit, err)
		}
	}
}
