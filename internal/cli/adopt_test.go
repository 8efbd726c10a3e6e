package cli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

func TestAdoptNamesAKeystoreThatItCannotRead(t *testing.T) {
	enterNetwork(t)
	succeed(t, "node init --home h --network network.json")
	const dir = home.Home("h")
	sound, cut := bls.GenerateKey(), filepath.Join(dir.ValidatorDir(), "cut.json")
	if err := errors.Join(signing.SaveNew(dir, []*bls.SecretKey{sound}, "password", keystore.Cheap),
		os.RemoveAll(dir.SigningDir()), os.WriteFile(cut, []byte(`{"crypto":`), 0o600)); err != nil {
		t.Fatal(err)
	}
	if said := succeed(t, "validator adopt --home h"); !strings.Contains(said, cut) || !strings.Contains(said, sound.PublicKey().String()) {
		t.Error(said)
	}
}
