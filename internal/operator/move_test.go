package operator

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestAKeyAndItsRecordMoveThroughHomesWithDifferentPasswords(t *testing.T) {
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	moves, stays, owner, rules := bls.GenerateKey(), bls.GenerateKey(), ledger.Address{1}, network.DefaultRules()
	file := &network.File{Genesis: network.Genesis{
		TimeMs: 1, BlockTimeMs: 500, Difficulty: 1, MinFee: 1, Accounts: []network.Account{{Address: owner, Balance: 1}},
		Deposits: []ledger.StakeRequest{{Payer: owner, Amount: rules.MinStake, Memo: bls.DepositMemo(moves, wire.Hash{}, owner)}},
	}}
	genesis := &network.Beacon{TimeMs: 10, Rules: rules}
	genesis.Validators, genesis.Refunds = handoff.Derive(file, rules, file.Genesis.Deposits)
	file.Handoff = &network.Handoff{Beacon: genesis}
	homes, settings := []home.Home{home.Home(t.TempDir()), home.Home(t.TempDir()), home.Home(t.TempDir())}, home.DefaultSettings()
	settings.Consensus.AdminListen = ""
	for _, dir := range homes {
		must(home.WriteNetwork(dir.NetworkFile(), file), dir.WriteSettings(settings))
	}
	password, err := homes[0].Password()
	must(err, keystore.Save(homes[0].ValidatorDir(), []*bls.SecretKey{moves, stays}, password, keystore.Cheap))
	log, err := signing.OpenLog(homes[0].SignatureLog())
	must(err)
	must(log.Vote(9, beacon.Statement{Kind: beacon.Finalize, Position: beacon.Position{Era: 9}}), // Before this genesis.
		log.Vote(10, beacon.Statement{Kind: beacon.Finalize, Position: beacon.Position{Round: 6}}),
		log.Vote(10, beacon.Statement{Kind: beacon.Notarize, Position: beacon.Position{Round: 7}}),
		log.Block(10, &beacon.Header{Slot: 2, TurnInSlot: 3, Proposer: moves.PublicKey()}),
		log.Block(10, &beacon.Header{Slot: 3, Proposer: stays.PublicKey()}), log.Close())

	chosen := []bls.PublicKey{moves.PublicKey()}
	for i := range 2 {
		move := Move{Home: homes[i], File: filepath.Join(t.TempDir(), "keys"), Password: "right", Cost: keystore.Cheap}
		_, err = move.Export(t.Context(), chosen)
		must(err)
		if _, err := os.Stat(keystore.Path(homes[i].ValidatorDir(), chosen[0])); err == nil {
			t.Error("an export left the key behind")
		}
		if _, err := (Move{Home: homes[i+1], File: move.File, Password: "wrong"}).Import(); !errors.Is(err, keystore.ErrWrongPassword) {
			t.Errorf("a wrong password gave %v", err)
		}
		move.Home = homes[i+1]
		_, err = move.Import()
		must(err)
	}

	password, err = homes[2].Password()
	must(err)
	arrived, err := keystore.Load(homes[2].ValidatorDir(), password)
	left, listErr := keystore.List(homes[0].ValidatorDir())
	record, recordErr := signing.Imported(homes[2], beacon.NewID(file.ChainID(), genesis), chosen)
	must(err, listErr, recordErr)
	if len(arrived) != 1 || arrived[0].PublicKey() != chosen[0] || len(left) != 1 || left[0] != stays.PublicKey() {
		t.Errorf("%d keys arrived, and %v are left", len(arrived), left)
	}
	want := core.Imported{
		NotarizeFrom: beacon.Position{Round: 7}, FinalizeFrom: beacon.Position{Round: 8}, Turns: []beacon.Turn{19},
	}
	if !reflect.DeepEqual(record, want) {
		t.Errorf("the record is %+v, want %+v", record, want)
	}
	if other, _ := signing.Imported(homes[2], beacon.ID{1}, chosen); !reflect.DeepEqual(other, core.Imported{}) {
		t.Errorf("it bars %+v on another beacon chain", other)
	}
}
