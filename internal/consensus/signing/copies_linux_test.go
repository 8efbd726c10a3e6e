package signing

import (
	"errors"
	"os"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

func TestAKeyWhoseHomeHasOnlyLostItsRecordIsNoCopy(t *testing.T) {
	dir, secret := home.Home(t.TempDir()), bls.GenerateKey()
	keys := []bls.PublicKey{secret.PublicKey()}
	err := keystore.Save(dir.ValidatorDir(), []*bls.SecretKey{secret}, "password", keystore.Cheap)
	for _, want := range []int{1, 0} {
		err = errors.Join(err, os.RemoveAll(dir.SigningDir()), BeginProbationOfCopies(dir, keys))
		if got := len(OnProbation(dir, keys)); got != want || err != nil {
			t.Fatalf("%d keys are on probation, and not %d: %v", got, want, err)
		}
	}
}
