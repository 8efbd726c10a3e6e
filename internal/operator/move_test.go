package operator

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// newHomes makes three homes on a network whose first validator has a key.
func newHomes(t *testing.T, validator *bls.SecretKey) (*network.File, []home.Home) {
	t.Helper()
	owner, rules := ledger.Address{1}, network.DefaultRules()
	file := &network.File{Genesis: network.Genesis{
		TimeMs: 1, BlockTimeMs: 500, Difficulty: 1, MinFee: 1, Accounts: []network.Account{{Address: owner, Balance: 1}},
		Deposits: []ledger.StakeRequest{{Payer: owner, Amount: rules.MinStake, Memo: bls.DepositMemo(validator, wire.Hash{}, owner)}},
	}}
	genesis := &network.Beacon{TimeMs: 10, Rules: rules}
	genesis.Validators, genesis.Refunds = handoff.Derive(file, rules, file.Genesis.Deposits)
	file.Handoff = &network.Handoff{Beacon: genesis}
	homes := []home.Home{home.Home(t.TempDir()), home.Home(t.TempDir()), home.Home(t.TempDir())}
	for _, dir := range homes {
		mustFor(t)(home.WriteNetwork(dir.NetworkFile(), file), dir.WriteSettings(home.DefaultSettings()))
	}
	return file, homes
}

func mustFor(t *testing.T) func(...error) {
	return func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
}

func notarization(round beacon.Round) beacon.Vote {
	return beacon.Vote{Statement: beacon.Statement{Kind: beacon.Notarize, Position: beacon.Position{Round: round}}, Signers: beacon.NewBitmap(1, 0)}
}

// keep saves a record as the home's node would.
func keep(t *testing.T, dir home.Home, beaconID beacon.ID, safety core.Safety) {
	t.Helper()
	keeper, err := signing.OpenKeeper(dir, beaconID, nil, core.Safety{})
	mustFor(t)(err)
	mustFor(t)(keeper.Keep(safety), keeper.Close())
}

// moveAll exports all the keys of one home, and imports them into another.
func moveAll(t *testing.T, from, to home.Home) {
	t.Helper()
	move := Move{Home: from, File: filepath.Join(t.TempDir(), "keys"), Password: "right", Cost: keystore.Cheap}
	_, err := move.Export(t.Context(), nil)
	move.Home = to
	_, importErr := move.Import()
	mustFor(t)(err, importErr)
}

func TestAKeyAndItsRecordMoveThroughHomesWithDifferentPasswords(t *testing.T) {
	must, moves, stays := mustFor(t), bls.GenerateKey(), bls.GenerateKey()
	file, homes := newHomes(t, moves)
	password, err := homes[0].Password()
	must(err, signing.SaveNew(homes[0], []*bls.SecretKey{moves, stays}, password, keystore.Cheap))
	turns, highest := []core.TurnRange{{First: 19, Last: 19}}, []beacon.Vote{notarization(6)}
	keep(t, homes[0], beacon.NewID(file.ChainID(), file.Beacon()),
		core.Safety{Position: beacon.Position{Round: 7}, Proposed: turns, Highest: highest, Notarized: []beacon.Ref{{Slot: 3}}})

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
	record, _, recordErr := signing.Imported(homes[2], beacon.NewID(file.ChainID(), file.Beacon()), chosen)
	must(err, listErr, recordErr)
	if len(arrived) != 1 || arrived[0].PublicKey() != chosen[0] || len(left) != 1 || left[0] != stays.PublicKey() {
		t.Errorf("%d keys arrived, and %v are left", len(arrived), left)
	}
	want := core.Imported{
		NotarizeFrom: beacon.Position{Round: 7}, FinalizeFrom: beacon.Position{Round: 9}, Turns: turns, Highest: highest,
	}
	if !reflect.DeepEqual(record, want) {
		t.Errorf("the record is %+v, want %+v", record, want)
	}
	if other, _, _ := signing.Imported(homes[2], beacon.ID{1}, chosen); !reflect.DeepEqual(other, core.Imported{}) {
		t.Errorf("it bars %+v on another beacon chain", other)
	}
}

func TestWhatWasSignedOnAnAbandonedBeaconChainDoesNotMoveWithAKey(t *testing.T) {
	must, secret := mustFor(t), bls.GenerateKey()
	file, homes := newHomes(t, secret)
	password, err := homes[0].Password()
	must(err, signing.SaveNew(homes[0], []*bls.SecretKey{secret}, password, keystore.Cheap))
	// The old chain went on voting after the new one's genesis.
	log, err := signing.OpenLog(homes[0].SignatureLog())
	must(err)
	must(log.Vote(file.Beacon().TimeMs+1, beacon.Statement{Kind: beacon.Finalize, Position: beacon.Position{Round: 173}}), log.Close())
	keep(t, homes[0], beacon.ID{1}, core.Safety{Position: beacon.Position{Round: 174}})

	moveAll(t, homes[0], homes[1])
	record, _, err := signing.Imported(homes[1], beacon.NewID(file.ChainID(), file.Beacon()), []bls.PublicKey{secret.PublicKey()})
	if must(err); !reflect.DeepEqual(record, core.Safety{}.Export()) {
		t.Errorf("the new home is barred by %+v", record)
	}
}

func TestAMoveGivesNoRecordToAKeyThatHadNone(t *testing.T) {
	must, made, copied := mustFor(t), bls.GenerateKey(), bls.GenerateKey()
	file, homes := newHomes(t, made)
	password, err := homes[0].Password()
	must(err, signing.SaveNew(homes[0], []*bls.SecretKey{made}, password, keystore.Cheap),
		keystore.Save(homes[0].ValidatorDir(), []*bls.SecretKey{copied}, password, keystore.Cheap))
	moveAll(t, homes[0], homes[1])
	keys := []bls.PublicKey{made.PublicKey(), copied.PublicKey()}
	_, records, err := signing.Imported(homes[1], beacon.NewID(file.ChainID(), file.Beacon()), keys)
	must(err)
	if _, found := records[keys[0]]; !found || len(records) != 1 || len(signing.Unrecorded(homes[1], keys[1:])) != 1 {
		t.Errorf("the records are %v, want one for %v alone", records, keys[0])
	}
}

// The second home is lost, so nothing knows what the key signed there. The third once had the key, which was taken out by hand.
func TestAnExportThatIsImportedAgainDoesNotPassForAWholeRecord(t *testing.T) {
	must, secret := mustFor(t), bls.GenerateKey()
	file, homes := newHomes(t, secret)
	password, err := homes[0].Password()
	must(err, signing.SaveNew(homes[0], []*bls.SecretKey{secret}, password, keystore.Cheap))
	move := Move{Home: homes[0], File: filepath.Join(t.TempDir(), "keys"), Password: "right", Cost: keystore.Cheap}
	keys, err := move.Export(t.Context(), nil)
	must(err)
	move.Home = homes[1]
	_, err = move.Import()
	must(err)
	keep(t, homes[1], beacon.NewID(file.ChainID(), file.Beacon()), core.Safety{Position: beacon.Position{Round: 7}})

	move.Home = homes[2]
	must(signing.Begin(homes[2], keys))
	_, err = move.Import()
	if must(err); len(signing.Unrecorded(homes[2], keys)) == 0 {
		t.Error("the key has a record that lacks its votes, and so would not sit out a stalled round")
	}

	// Nor does it become whole by moving on, from a home whose other keys have voted since.
	keep(t, homes[2], beacon.NewID(file.ChainID(), file.Beacon()), core.Safety{Position: beacon.Position{Round: 7}})
	moveAll(t, homes[2], homes[0])
	record, _, err := signing.Imported(homes[0], beacon.NewID(file.ChainID(), file.Beacon()), keys)
	if must(err); !reflect.DeepEqual(record, core.Safety{}.Export()) {
		t.Errorf("its record has become %+v", record)
	}
}

// The home's consensus process holds its lock and does not answer, as one that is paused. The port in node.toml is
// free, or is that of another node, which knows the validator and does not host it.
func TestWhoeverHoldsTheAdminPortIsNotTakenForTheHomesNode(t *testing.T) {
	for name, taken := range map[string]bool{"free": false, "taken": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			must, secret := mustFor(t), bls.GenerateKey()
			_, homes := newHomes(t, secret)
			other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				_ = json.NewEncoder(w).Encode(admin.Validator{Key: secret.PublicKey(), Stage: "active", Online: true})
			}))
			defer other.Close()
			dir, settings := homes[0], home.DefaultSettings()
			if settings.Consensus.AdminListen = other.Listener.Addr().String(); !taken {
				other.Close()
			}
			password, err := dir.Password()
			must(err, os.Remove(dir.SettingsFile()), dir.WriteSettings(settings), signing.SaveNew(dir, []*bls.SecretKey{secret}, password, keystore.Cheap))
			release, err := dir.Lock(home.ConsensusPart)
			must(err)
			defer release()

			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			if found, err := LookUpValidators(ctx, dir, []bls.PublicKey{secret.PublicKey()}); err == nil {
				t.Errorf("status says %q, online: %t, on another's word", found[0].Stage, found[0].Online)
			}
			move := Move{Home: dir, File: filepath.Join(t.TempDir(), "keys"), Password: "p", Cost: keystore.Cheap}
			ctx, cancel = context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			if _, err := move.Export(ctx, nil); err == nil {
				t.Error("export says that the node has stopped signing, though that has not answered and still holds the home")
			}
		})
	}
}

// The operator first copied the keystore by hand, and the new home's password does not open it.
func TestAnImportSucceedsOnlyIfItsKeysThenOpen(t *testing.T) {
	must, secret := mustFor(t), bls.GenerateKey()
	_, homes := newHomes(t, secret)
	password, err := homes[0].Password()
	other, otherErr := homes[1].Password()
	must(err, otherErr, signing.SaveNew(homes[0], []*bls.SecretKey{secret}, password, keystore.Cheap),
		signing.SaveNew(homes[1], []*bls.SecretKey{bls.GenerateKey()}, other, keystore.Cheap), // So its password is not in doubt.
		os.CopyFS(homes[1].ValidatorDir(), os.DirFS(homes[0].ValidatorDir())))
	move := Move{Home: homes[0], File: filepath.Join(t.TempDir(), "keys"), Password: "right", Cost: keystore.Cheap}
	_, err = move.Export(t.Context(), nil)
	must(err)

	move.Home = homes[1]
	if _, err := move.Import(); !errors.Is(err, keystore.ErrWrongPassword) {
		t.Errorf("beside a file that does not open, it ended with %v", err)
	}
	must(os.Truncate(keystore.Path(homes[1].ValidatorDir(), secret.PublicKey()), 1))
	if _, err := move.Import(); err == nil {
		t.Error("beside a file that is damaged, it succeeded")
	}
	must(os.Remove(keystore.Path(homes[1].ValidatorDir(), secret.PublicKey())))
	for range 2 { // It is safe to repeat.
		_, err = move.Import()
		must(err)
	}
}

// The key would vote, so its export would be deleted. It would open no more once the right password had been put back.
func TestNoKeyIsImportedUnderAPasswordThatOpensNoneOfTheHomes(t *testing.T) {
	must, secret := mustFor(t), bls.GenerateKey()
	_, homes := newHomes(t, secret)
	var passwords []string
	for i, key := range []*bls.SecretKey{secret, bls.GenerateKey()} {
		password, err := homes[i].Password()
		must(err, signing.SaveNew(homes[i], []*bls.SecretKey{key}, password, keystore.Cheap))
		passwords = append(passwords, password)
	}
	move := Move{Home: homes[0], File: filepath.Join(t.TempDir(), "keys"), Password: "right", Cost: keystore.Cheap}
	_, err := move.Export(t.Context(), nil)
	must(err, home.WriteFile(homes[1].PasswordFile(), []byte(passwords[0]), 0o600))

	move.Home = homes[1]
	if _, err := move.Import(); !errors.Is(err, keystore.ErrWrongPassword) || !strings.Contains(err.Error(), "finality stalls") {
		t.Errorf("under another home's password, it ended with %v", err)
	}
	must(home.WriteFile(homes[1].PasswordFile(), []byte(passwords[1]), 0o600))
	_, err = move.Import()
	must(err)
}

func TestAnExportThatIsInterruptedBeforeItsFileIsMadeTakesNoKey(t *testing.T) {
	for _, interrupted := range []bool{false, true} {
		secret := bls.GenerateKey()
		_, homes := newHomes(t, secret)
		password, err := homes[0].Password()
		mustFor(t)(err, keystore.Save(homes[0].ValidatorDir(), []*bls.SecretKey{secret}, password, keystore.Cheap))
		ctx, interrupt := context.WithCancel(t.Context())
		if interrupted {
			interrupt()
		}
		move := Move{Home: homes[0], File: filepath.Join(t.TempDir(), "keys"), Password: "right", Cost: keystore.Cheap}
		_, err = move.Export(ctx, nil)
		interrupt()
		left, _ := keystore.List(homes[0].ValidatorDir())
		_, absent := os.Stat(move.File)
		if (err != nil) != interrupted || (len(left) == 1) != interrupted || (absent != nil) != interrupted {
			t.Errorf("interrupted %t: %v, with %d keys left, and of the file: %v", interrupted, err, len(left), absent)
		}
	}
}

func TestAKeysFeeAccountMovesWithItAndNoOtherDoes(t *testing.T) {
	secret, other := bls.GenerateKey(), bls.GenerateKey().PublicKey()
	_, homes := newHomes(t, secret)
	password, err := homes[0].Password()
	mustFor(t)(err, keystore.Save(homes[0].ValidatorDir(), []*bls.SecretKey{secret}, password, keystore.Cheap),
		homes[0].ChangeFeeAccounts(func(a home.FeeAccounts) { a[secret.PublicKey()], a[other] = home.FeeAccount{7}, home.FeeAccount{8} }))
	moveAll(t, homes[0], homes[1])
	for i, want := range []home.FeeAccounts{{other: {8}}, {secret.PublicKey(): {7}}} {
		if got, err := homes[i].ReadFeeAccounts(); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("home %d has %v (%v)", i, got, err)
		}
	}
}

func TestAnExportThatTheNodeDoesNotConfirmCanBeRepeatedWithItsRecord(t *testing.T) {
	must, secret := mustFor(t), bls.GenerateKey()
	file, homes := newHomes(t, secret)
	password, err := homes[0].Password()
	must(err, signing.SaveNew(homes[0], []*bls.SecretKey{secret}, password, keystore.Cheap))
	release, err := homes[0].Lock(home.ConsensusPart)
	must(err)
	listener, err := engineapi.Socket(homes[0].ConsensusSocket()).Listen(t.Context())
	must(err)
	ctx, interrupt := context.WithCancel(t.Context())
	go func() {
		defer interrupt()
		if asking, err := listener.Accept(); err == nil {
			_ = asking.Close()
		}
	}()
	move := Move{Home: homes[0], File: filepath.Join(t.TempDir(), "keys"), Password: "p", Cost: keystore.Cheap}
	_, err = move.Export(ctx, nil)
	if _, absent := os.Stat(move.File); err == nil || absent == nil {
		t.Errorf("it ended with %v, and of its file: %v", err, absent)
	}
	release()
	must(listener.Close())

	moveAll(t, homes[0], homes[1])
	_, records, err := signing.Imported(homes[1], beacon.NewID(file.ChainID(), file.Beacon()), []bls.PublicKey{secret.PublicKey()})
	if must(err); len(records) != 1 {
		t.Error("the key came without its record")
	}
}

func TestADamagedRecordIsRefusedOrBarsNoKey(t *testing.T) {
	must, secret := mustFor(t), bls.GenerateKey()
	file, homes := newHomes(t, secret)
	beaconID, safety := beacon.NewID(file.ChainID(), file.Beacon()), core.Safety{Position: beacon.Position{Round: 7}}
	password, err := homes[0].Password()
	must(err, signing.SaveNew(homes[0], []*bls.SecretKey{secret}, password, keystore.Cheap))
	keep(t, homes[0], beaconID, safety)
	move := Move{Home: homes[0], File: filepath.Join(t.TempDir(), "keys"), Password: "p", Cost: keystore.Cheap}
	keys, err := move.Export(t.Context(), nil)
	sound, readErr := os.ReadFile(move.File)
	must(err, readErr)
	move.Home = homes[1]
	importText := func(text string) (beacon.Position, error) {
		must(os.WriteFile(move.File, []byte(text), 0o600))
		_, refusal := move.Import()
		record, _, err := signing.Imported(move.Home, beaconID, keys)
		must(err)
		return record.NotarizeFrom, refusal
	}

	damaged := strings.Replace(string(sound), `"era": 0`, `"era": 8`, 1)
	if _, err := importText(damaged); err == nil {
		t.Error("a damaged export was imported")
	}
	if from, err := importText(strings.Replace(damaged, "signing_records_sum", "unknown", 1)); err != nil || from.Era != 0 {
		t.Errorf("one with no checksum bars the node until %s (%v)", from, err)
	}
	if from, err := importText(string(sound)); err != nil || from != safety.Position {
		t.Errorf("after the sound one, the node is barred until %s (%v)", from, err)
	}
}

// Both folders have a file named password, so a plain copy of one over the other keeps only one of the two.
func TestKeysThatAreRestoredOverOthersDoNotLockThem(t *testing.T) {
	must := mustFor(t)
	_, homes := newHomes(t, bls.GenerateKey())
	for _, dir := range homes[:2] {
		password, err := dir.Password()
		must(err, signing.SaveNew(dir, []*bls.SecretKey{bls.GenerateKey()}, password, keystore.Cheap))
	}
	from, to := filepath.Dir(homes[0].PasswordFile()), filepath.Dir(homes[1].PasswordFile())
	must(fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, err := os.ReadFile(filepath.Join(from, name))
		return errors.Join(err, home.WriteFile(filepath.Join(to, name), text, 0o600))
	}))
	move := Move{Home: homes[1], File: filepath.Join(t.TempDir(), "keys"), Password: "right", Cost: keystore.Cheap}
	_, err := move.Export(t.Context(), nil)
	must(err)
	if keys, err := move.Import(); err != nil || len(keys) != 2 {
		t.Errorf("%d keys came back: %v", len(keys), err)
	}
}

func TestAMalformedFileHoldsUpOnlyAnExportOfEveryKey(t *testing.T) {
	secret, must := bls.KeyFromSeed([32]byte{1}), mustFor(t)
	_, homes := newHomes(t, secret)
	dir, keys := homes[0], []bls.PublicKey{secret.PublicKey()}
	password, err := dir.Password()
	notes := filepath.Join(dir.ValidatorDir(), "notes.json")
	must(err, signing.SaveNew(dir, []*bls.SecretKey{secret}, password, keystore.Cheap), os.WriteFile(notes, []byte("move "+keys[0].String()), 0o600))
	move := Move{Home: dir, File: filepath.Join(t.TempDir(), "keys"), Password: "right", Cost: keystore.Cheap}
	if _, err := move.Export(t.Context(), nil); err == nil || !strings.Contains(err.Error(), "move it away") {
		t.Errorf("an export of every key gave %v", err)
	}
	_, err = move.Export(t.Context(), keys)
	_, kept := os.Stat(notes)
	must(err, kept)
	if left, _ := keystore.List(dir.ValidatorDir()); len(left) > 0 {
		t.Error("the key is still in the home")
	}
}
