package consensus

import (
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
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
