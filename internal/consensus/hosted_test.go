package consensus

import (
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

func chainlessProcess(t *testing.T) *process {
	p := &process{Config: Config{Home: home.Home(t.TempDir()), Logger: slog.New(slog.DiscardHandler)}}
	p.keyring.init()
	return p
}

func createKey(t *testing.T, dir home.Home) bls.PublicKey {
	secret := bls.GenerateKey()
	password, err := dir.Password()
	if err := errors.Join(err, signing.SaveNew(dir, []*bls.SecretKey{secret}, password, keystore.Cheap)); err != nil {
		t.Fatal(err)
	}
	return secret.PublicKey()
}

func TestAProcessWithNoChainSaysWhenItHasDroppedAKey(t *testing.T) {
	p := chainlessProcess(t)
	key := createKey(t, p.Home)
	want := func(hosted bool, when string) {
		answer := httptest.NewRecorder()
		p.adminHandler().ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/validators/"+key.String()+"?hosted", nil))
		var v admin.Validator
		if err := json.Unmarshal(answer.Body.Bytes(), &v); err != nil || v.Hosted != hosted {
			t.Errorf("%s, it answers %s", when, answer.Body)
		}
	}
	p.readKeys(true)
	want(true, "with the key in memory")
	p.keyring.beginRun()
	if err := keystore.Remove(p.Home.ValidatorDir(), []bls.PublicKey{key}); err != nil {
		t.Fatal(err)
	}
	p.readKeys(false)
	want(true, "while a run is starting with it")
	p.keyring.endRun()
	want(false, "after that run")
}

func TestAKeyThatTheNodeHasYetToNoticeKeepsItsRecordAndOneThatIsAwayDoesNot(t *testing.T) {
	p := chainlessProcess(t)
	away, elsewhere := createKey(t, p.Home), filepath.Join(t.TempDir(), "away")
	if err := os.Rename(p.Home.ValidatorDir(), elsewhere); err != nil {
		t.Fatal(err)
	}
	p.readKeys(true)
	if err := os.Rename(elsewhere, p.Home.ValidatorDir()); err != nil {
		t.Fatal(err)
	}
	early := createKey(t, p.Home)
	_, marks := p.keyring.beginRun()
	keeper, err := signing.OpenKeeper(p.Home, beacon.ID{1}, nil, core.Safety{})
	if err != nil {
		t.Fatal(err)
	}
	keeper.KeysReadAfter(marks)
	late := createKey(t, p.Home)
	if err := errors.Join(keeper.HeardQuorum(), keeper.Close()); err != nil {
		t.Fatal(err)
	}
	if lost := signing.Unrecorded(p.Home, []bls.PublicKey{away, early, late}); len(lost) != 1 || lost[0] != away {
		t.Errorf("%d keys have no record, want only the one that was away", len(lost))
	}
}
