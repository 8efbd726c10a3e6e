package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

func TestNodeInitCanBeRepeatedAndThenWritesNothing(t *testing.T) {
	account := enterNetwork(t)
	const line = "node init --home h --network network.json --history 2h --fee-account "
	first := succeed(t, line+account)
	before, err := os.Stat("h/network.json")
	if again := succeed(t, line+account); again != first || err != nil {
		t.Errorf("it printed %q, and then %q: %v", first, again, err)
	}
	if after, _ := os.Stat("h/network.json"); !os.SameFile(before, after) {
		t.Error("it replaced the network file")
	}
	refuse(t, line+account+" --history 3h", "with other settings")
	t.Chdir("h")
	succeed(t, "network init --out other.json --account "+account+"=7")
	refuse(t, "node init --home . --network other.json", "of chain")
}

func TestAHomeWorksWithTheModesThatKubernetesGivesAVolume(t *testing.T) {
	enterNetwork(t)
	succeed(t, "node init --home h --network network.json")
	dir, secret := home.Home("h"), bls.GenerateKey()
	password, err := dir.Password()
	err = errors.Join(err, signing.SaveNew(dir, []*bls.SecretKey{secret}, password, keystore.Cheap), os.Mkdir("h/run", 0o700), os.Mkdir("h/run-consensus", 0o700))
	if err := errors.Join(err, filepath.Walk("h", func(path string, info fs.FileInfo, _ error) error {
		if info.IsDir() {
			return os.Chmod(path, info.Mode()|0o770|fs.ModeSetgid)
		}
		return os.Chmod(path, info.Mode()|0o660)
	})); err != nil {
		t.Fatal(err)
	}
	if output := succeed(t, "node address --home h"); !strings.Contains(output, "no longer can") {
		t.Errorf("it did not say what it changed: %s", output)
	}
	if got, err := dir.Password(); got != password || len(signing.Unrecorded(dir, []bls.PublicKey{secret.PublicKey()})) > 0 {
		t.Errorf("the password is refused, or the key has lost its record: %v", err)
	}
	for _, path := range []string{dir.EngineSocket(), dir.ConsensusSocket()} {
		if socket, err := engineapi.Socket(path).Listen(t.Context()); err != nil || socket.Close() != nil {
			t.Error(err)
		}
	}
}

func TestASecretMayBeMountedForTheGroupButNeverForAll(t *testing.T) {
	enterNetwork(t)
	succeed(t, "node init --home h --network network.json")
	for mode, works := range map[fs.FileMode]bool{0o400: true, 0o440: true, 0o444: false, 0o666: false} {
		if err := os.Chmod("h/keys/engine-peer.hex", mode); err != nil {
			t.Fatal(err)
		}
		if output, code := run(t, "node address --home h"); (code == 0) != works {
			t.Errorf("mode %o: %s", mode, output)
		}
	}
}
