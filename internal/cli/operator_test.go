package cli

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

func TestRootMakesNoLockKeyOrNetworkFileInAServicesHome(t *testing.T) {
	enterNetwork(t)
	succeed(t, "node init --home h --network network.json")
	if os.Geteuid() != 0 || os.Chown("h", 54321, 54321) != nil {
		t.Skip("only root can give a home away")
	}
	succeed(t, "node address --home h") // It only reads.
	dir := home.Home("h")
	file, err := home.ReadNetwork(dir.NetworkFile())
	if err != nil || os.Remove(dir.PeerKeyFile(home.ConsensusPart)) != nil {
		t.Fatal(err)
	}
	list := func() (paths []string) {
		_ = filepath.WalkDir("h", func(path string, _ fs.DirEntry, _ error) error { paths = append(paths, path); return nil })
		return paths
	}
	before := list()
	refuse(t, "node address --home h", "sudo -u #54321")
	refuse(t, "node backup b.tar --home h", "sudo -u #54321")
	if after := list(); !slices.Equal(before, after) {
		t.Errorf("the home had %v, and has %v", before, after)
	}
	// `handoff plan` and `handoff override` install too, and an earlier install has left its lock.
	writeFile(t, "h/install.lock", "")
	if _, err := operator.Install(t.Context(), dir, file); err == nil || !strings.Contains(err.Error(), "sudo -u #54321") {
		t.Errorf("an install: %v", err)
	}
	writeFile(t, "h/engine.lock", "")
	refuse(t, "node backup b.tar --home h", "no store to back up") // Root may take a lock that is there.
}

func TestAListSettingThatIsGivenTwiceKeepsBoth(t *testing.T) {
	enterNetwork(t)
	succeed(t, "node init --home h --network network.json --api.trusted-proxies 10.0.0.1,10.0.0.2 --api.trusted-proxies 10.0.0.3")
	for flags, want := range map[string]int{"": 3, "--api.trusted-proxies=10.0.0.4": 1, "--api.trusted-proxies=": 0} {
		cmd := engineCommand()
		if err := cmd.ParseFlags(strings.Fields(flags)); err != nil {
			t.Fatal(err)
		}
		if settings, err := readSettings(cmd, "h"); err != nil || len(settings.API.TrustedProxies) != want {
			t.Errorf("with %q: %v, %v", flags, settings.API.TrustedProxies, err)
		}
	}
}

func TestASignerIsNotToldThatAChangeOfSignersIsReadyWhileTheOldHaveNotSigned(t *testing.T) {
	enterNetwork(t)
	draft := succeed(t, "network signers network.json --out keys.json --signer "+succeed(t, "keys new dave.key")+" --sign dave.key")
	if !strings.Contains(draft, "--key KEY --previous") {
		t.Errorf("the draft's advice: %s", draft)
	}
	sign := "network sign keys.json --key "
	if said := succeed(t, sign+"dave.key"); !strings.Contains(said, "unless it changes the signers") {
		t.Errorf("with the old signers unknown: %s", said)
	}
	if said := succeed(t, sign+"network.key --previous network.json"); strings.Contains(said, "unless") || !strings.Contains(said, "install") {
		t.Errorf("with both counted: %s", said)
	}
}

func TestAScriptIsNotToldThatAFileIsSignedWhileTheOldSignersAreUnknown(t *testing.T) {
	enterNetwork(t)
	succeed(t, "network signers network.json --out keys.json --signer "+succeed(t, "keys new dave.key")+" --sign dave.key")
	for _, step := range [][2]string{
		{"dave.key", "null"}, {"dave.key --previous network.json", "false"}, {"network.key --previous network.json", "true"},
	} {
		said := succeed(t, "network sign keys.json --json --key "+step[0])
		if !strings.Contains(strings.ReplaceAll(said, " ", ""), `"signed":`+step[1]) {
			t.Errorf("--key %s: %s", step[0], said)
		}
	}
}
