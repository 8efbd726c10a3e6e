package operator

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

func TestPlainKeystoresImportWithNoRecordAndThenShareASalt(t *testing.T) {
	must, folder := mustFor(t), t.TempDir()
	_, homes := newHomes(t, bls.GenerateKey())
	var file string
	for range 5 { // Each is made apart, and so has its own salt.
		apart, secret := t.TempDir(), bls.GenerateKey()
		file = keystore.Path(folder, secret.PublicKey())
		must(keystore.Save(apart, []*bls.SecretKey{secret}, "theirs", keystore.Cheap), os.Rename(keystore.Path(apart, secret.PublicKey()), file))
	}
	var told []int
	progress := func(done, total int) { told = append(told, done, total) }
	for i, c := range []struct {
		path       string
		keys, told int
	}{{file, 1, 0}, {folder, 5, 10}} {
		move := Move{Home: homes[i], File: c.path, Password: "wrong", Cost: keystore.Cheap, Progress: progress}
		if _, err := move.Import(); err == nil || !strings.Contains(err.Error(), "wrong password") {
			t.Errorf("under a wrong password: %v", err)
		}
		move.Password, told = "theirs", nil
		keys, err := move.Import()
		if must(err); len(keys) != c.keys || len(signing.Unrecorded(homes[i], keys)) != c.keys || len(told) != c.told {
			t.Errorf("%d keys came, with the progress %v", len(keys), told)
		}
	}
	password, err := homes[1].Password()
	told = nil
	secrets, loadErr := (&keystore.Reader{Progress: progress}).Load(homes[1].ValidatorDir(), password)
	if must(err, loadErr); len(secrets) != 5 || len(told) > 0 {
		t.Errorf("%d keys open, with the progress %v", len(secrets), told)
	}
	for _, path := range []string{t.TempDir(), homes[2].NetworkFile(), filepath.Join(folder, "missing")} {
		if _, err := (Move{Home: homes[2], File: path, Password: "theirs"}).Import(); err == nil {
			t.Errorf("%s was imported", path)
		}
	}
}
