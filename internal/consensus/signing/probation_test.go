package signing

import (
	"errors"
	"os"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

func TestAClearanceEndsWithTheRecordOrWithATwin(t *testing.T) {
	keys := []bls.PublicKey{bls.KeyFromSeed([32]byte{1}).PublicKey()}
	for name, happen := range map[string]func(home.Home) error{
		"control":       func(home.Home) error { return nil },
		"a lost record": func(dir home.Home) error { return os.Remove(dir.SigningRecord()) },
		"a twin":        func(dir home.Home) error { return LeaveToTwin(dir, keys) },
	} {
		dir := home.Home(t.TempDir())
		start := func() *Keeper {
			k, err := OpenKeeper(dir, beacon.ID{1}, keys, core.Safety{})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = k.Close() })
			return k
		}
		if err := errors.Join(start().KeepClearance(startup.Clearance{Keys: keys}), happen(dir)); err != nil {
			t.Fatal(err)
		}
		if holds := len(start().Cleared().Keys) > 0; holds != (name == "control") {
			t.Errorf("%s: it holds: %t", name, holds)
		}
	}
}
