package home

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestASecondProcessCannotUseTheHome(t *testing.T) {
	home := Home(t.TempDir())
	release, err := home.Lock(ConsensusPart)
	must(t, err)
	if _, err := home.Lock(ConsensusPart); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("second lock: %v", err)
	}
	release()
	release, err = home.Lock(ConsensusPart)
	must(t, err)
	release()
}

func TestPartsStartingTogetherShareOnePrivateSecret(t *testing.T) {
	home := Home(t.TempDir())
	secrets, errs := make([][32]byte, 8), make([]error, 8)
	var parts sync.WaitGroup
	for i := range secrets {
		parts.Go(func() { secrets[i], errs[i] = home.PeerSeed(EnginePart) })
	}
	parts.Wait()
	must(t, errors.Join(errs...))
	if distinct := slices.Compact(secrets); len(distinct) != 1 || distinct[0] == [32]byte{} {
		t.Fatalf("%d different secrets", len(distinct))
	}
	must(t, os.Chmod(home.PeerKeyFile(EnginePart), 0o640))
	if _, err := home.PeerSeed(EnginePart); err == nil {
		t.Error("a secret that the group can read was used")
	}
}

func TestSettingsSurviveTheFileAndMisspeltOnesAreNamed(t *testing.T) {
	home, settings := Home(t.TempDir()), DefaultSettings()
	settings.FeeAccount, settings.History.Duration = ledger.Address{7}, time.Hour
	settings.Engine.P2P.Boot, settings.Consensus.P2P.Boot = []string{"a"}, []string{"b"}
	must(t, home.WriteSettings(settings))
	if read, err := home.ReadSettings(); err != nil || !reflect.DeepEqual(read, settings) {
		t.Errorf("read back %+v, %v", read, err)
	}
	must(t, os.WriteFile(home.SettingsFile(), []byte("[api]\nlisen = ''"), 0o600))
	if _, err := home.ReadSettings(); err == nil || !strings.Contains(err.Error(), "lisen") {
		t.Errorf("misspelt setting: %v", err)
	}
}

func TestEachChangeOfTheNetworkFileIsReportedOnce(t *testing.T) {
	home := Home(t.TempDir())
	write := func() { must(t, WriteFile(home.NetworkFile(), []byte("{"), publicMode)) }
	write()
	race.Bubble(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		changes := make(chan struct{}, 10)
		go home.WatchNetwork(ctx, home.StampNetwork(), func() { changes <- struct{}{} })
		for want := range 3 {
			time.Sleep(3*networkPollInterval + time.Millisecond)
			if len(changes) != want {
				t.Fatalf("%d changes were reported after %d", len(changes), want)
			}
			write()
		}
	})
}

// A new one would open none of them, and keys that were made later would need another password than the rest.
func TestALostPasswordIsNotReplacedWhileThereAreKeystores(t *testing.T) {
	h := Home(t.TempDir())
	_, err := h.Password()
	must(t, err)
	must(t, WriteFile(filepath.Join(h.ValidatorDir(), "key.json"), nil, 0o600))
	must(t, os.Remove(h.PasswordFile()))
	if _, err := h.Password(); err == nil || !strings.Contains(err.Error(), "backup") {
		t.Errorf("got %v", err)
	}
	if _, err := os.Stat(h.PasswordFile()); err == nil {
		t.Error("it made another password")
	}
}

func TestAPasswordThatIsMovedOffTheDiskLeavesNoSpare(t *testing.T) {
	h, elsewhere := Home(t.TempDir()), filepath.Join(t.TempDir(), "secret")
	wantSpares := func(want int) {
		t.Helper()
		_, err := h.Password()
		if must(t, err); len(h.spareFiles()) != want {
			t.Fatalf("it has %q", h.spareFiles())
		}
	}
	wantSpares(1)
	wantSpares(1)
	must(t, os.Rename(h.PasswordFile(), elsewhere))
	must(t, os.Symlink(elsewhere, h.PasswordFile()))
	wantSpares(0)
}
