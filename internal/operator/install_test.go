package operator

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/revisions"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestAFileCountsAsTakenOnlyWhenEveryRunningProcessHasIt(t *testing.T) {
	old, next := rest.NetworkFile{Installed: "1-a"}, rest.NetworkFile{Installed: "2-b"}
	earlier := &rest.Refusal{Number: 1, File: "2-b"}
	for name, c := range map[string]struct {
		now            rest.Handoff
		taken, refused bool
	}{
		"not yet read":       {now: rest.Handoff{NetworkFile: old}},
		"an earlier refusal": {now: rest.Handoff{NetworkFile: old, Refusal: earlier}},
		"another's refusal":  {now: rest.Handoff{NetworkFile: old, Refusal: &rest.Refusal{Number: 2, File: "3-c"}}},
		"refused":            {now: rest.Handoff{NetworkFile: old, Refusal: &rest.Refusal{Number: 2, File: "2-b"}}, refused: true},
		"consensus lags":     {now: rest.Handoff{NetworkFile: next, Consensus: &rest.Consensus{Up: true, Mismatch: "threshold"}}},
		"consensus is down":  {now: rest.Handoff{NetworkFile: next, Consensus: &rest.Consensus{Mismatch: "threshold"}}, taken: true},
		"both have it":       {now: rest.Handoff{NetworkFile: next, Refusal: earlier, Consensus: &rest.Consensus{Up: true}}, taken: true},
	} {
		refusal, err := verdict(&rest.Handoff{NetworkFile: old, Refusal: earlier}, &c.now, next.Installed)
		if (refusal != nil) != c.refused || (refusal == nil && err == nil) != c.taken {
			t.Errorf("%s: got %v and %v", name, refusal, err)
		}
	}
}

// Another node of the machine, or another user, can take the port while this home's node is stopped.
func TestWhoeverHoldsTheAPIPortIsNotTakenForTheHomesNode(t *testing.T) {
	file := &network.File{Handoff: &network.Handoff{}, Genesis: network.Genesis{
		TimeMs: 1, Difficulty: 100, BlockTimeMs: 100, MinFee: 1,
		Accounts: []network.Account{{Address: ledger.Address{1}, Balance: 1000}},
	}}
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(rest.Handoff{ChainID: file.ChainID(), Digest: file.Handoff.Digest()})
	}))
	defer other.Close()
	for _, address := range []string{"127.0.0.1:1", other.Listener.Addr().String()} {
		dir, settings := home.Home(t.TempDir()), home.DefaultSettings()
		settings.API.Listen = address
		if err := errors.Join(dir.WriteSettings(settings), home.WriteNetwork(dir.NetworkFile(), file)); err != nil {
			t.Fatal(err)
		}
		if taken, err := Install(t.Context(), dir, file); taken || err != nil {
			t.Errorf("with api.listen %s, a stopped node took the file: %t, %v", address, taken, err)
		}
	}
}

// A running engine refuses these. A stopped one would start on them, and so leave the handoff that the rest make.
func TestAStoppedNodeIsNotGivenANewerFileThatDropsItsHandoff(t *testing.T) {
	planned := networktest.Sign(&network.File{
		Genesis: network.Genesis{TimeMs: 1, Difficulty: 1, BlockTimeMs: 1000, MinFee: 1},
		Handoff: &network.Handoff{Beacon: &network.Beacon{
			TimeMs: 1, Rules: network.DefaultRules(), Validators: []network.Validator{{Stake: ledger.DepositMin}},
		}},
	})
	for _, hasRun := range []bool{false, true} {
		for why, section := range map[string]*network.Handoff{"old rules": nil, "beacon genesis": {}} {
			dir := home.Home(t.TempDir())
			kept, err := revisions.Open(dir)
			if err = errors.Join(err, home.WriteNetwork(dir.NetworkFile(), planned)); err == nil && hasRun {
				err = errors.Join(kept.SetInstalled(planned.Revision()), os.Remove(dir.NetworkFile()))
			}
			if err != nil {
				t.Fatal(err)
			}
			next := planned.Next()
			next.Handoff = section
			err = leaveForNextStart(dir, kept, networktest.SignedBy(next, 0))
			if err == nil || !strings.Contains(err.Error(), why) {
				t.Errorf("with the section %+v, after a run %t: %v", section, hasRun, err)
			}
		}
	}
}

// The first command's file is refused. It must not then put the old file back over one that a second has installed.
func TestAnInstallIsNotUndoneByAnotherThatRunsBesideIt(t *testing.T) {
	old := networktest.Sign(&network.File{Genesis: network.Genesis{TimeMs: 1, Difficulty: 1, BlockTimeMs: 1000, MinFee: 1}})
	bad := networktest.SignedBy(old.Next(), 0)
	good := networktest.SignedBy(bad.Next(), 0)
	dir, must := home.Home(t.TempDir()), mustFor(t)
	kept, err := revisions.Open(dir)
	must(err, dir.WriteSettings(home.DefaultSettings()), home.WriteNetwork(dir.NetworkFile(), old), kept.SetInstalled(old.Revision()))
	there := func() string {
		file, err := home.ReadNetwork(dir.NetworkFile())
		if err != nil {
			return err.Error()
		}
		return file.Revision().Name()
	}
	var begun, taken atomic.Bool
	socket, err := engineapi.Socket(dir.APISocket()).Listen(t.Context())
	must(err)
	engine := &httptest.Server{Listener: socket, Config: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		report := rest.Handoff{NetworkFile: rest.NetworkFile{Installed: there()}}
		if report.NetworkFile.Installed == bad.Revision().Name() {
			report.NetworkFile.Installed = old.Revision().Name()
			if begun.CompareAndSwap(false, true) {
				ok, _ := Install(t.Context(), dir, good)
				taken.Store(ok)
				report.Refusal = &rest.Refusal{Number: 1, File: bad.Revision().Name()}
			}
		}
		_ = json.NewEncoder(w).Encode(report)
	})}}
	engine.Start()
	defer engine.Close()

	if _, err := Install(t.Context(), dir, bad); err == nil || !begun.Load() {
		t.Fatalf("the refused file: %v", err)
	}
	if taken.Load() != (there() == good.Revision().Name()) {
		t.Errorf("the second file was taken: %t, and the home has %s", taken.Load(), there())
	}
	if ok, err := Install(t.Context(), dir, good); !ok || there() != good.Revision().Name() {
		t.Errorf("by itself: %v", err)
	}
}

func TestAStoppedNodeIsToldToStartBeforeAFileFromNewSigners(t *testing.T) {
	first := networktest.Sign(&network.File{Genesis: network.Genesis{TimeMs: 1, Difficulty: 1, BlockTimeMs: 1000, MinFee: 1}})
	change := first.Next()
	change.Signers = networktest.Signers(1, 1)
	later := networktest.SignedBy(networktest.SignedBy(change, 0, 1).Next(), 1)
	dir, must := home.Home(t.TempDir()), mustFor(t)
	kept, err := revisions.Open(dir)
	must(err, home.WriteNetwork(dir.NetworkFile(), first), kept.SetInstalled(first.Revision()))
	refused := func(file *network.File, why string) {
		t.Helper()
		if err := leaveForNextStart(dir, kept, file); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("want %q, got %v", why, err)
		}
	}
	refused(later, "first install the file that changed them")
	must(leaveForNextStart(dir, kept, change))
	refused(later, "start the node")
	refused(networktest.SignedBy(change.Next(), 2), "not signed")
	must(kept.SetInstalled(change.Revision()), leaveForNextStart(dir, kept, later))
}

func TestAnInterruptedOrRepeatedInstallPutsBackTheFileThatTheEngineRuns(t *testing.T) {
	old := networktest.Sign(&network.File{Genesis: network.Genesis{TimeMs: 1, Difficulty: 1, BlockTimeMs: 1000, MinFee: 1}})
	for _, interrupted := range []bool{false, true} {
		bad := old.Next()
		left := bad // By an earlier run.
		if interrupted {
			bad.Sequence, bad.Handoff, left = old.Sequence, &network.Handoff{}, old
		}
		name := networktest.SignedBy(bad, 0).Revision().Name()
		dir, must := home.Home(t.TempDir()), mustFor(t)
		kept, err := revisions.Open(dir)
		must(err, home.WriteNetwork(dir.NetworkFile(), left), kept.SetInstalled(old.Revision()))
		socket, err := engineapi.Socket(dir.APISocket()).Listen(t.Context())
		must(err)
		ctx, interrupt := context.WithCancel(t.Context())
		var calls atomic.Uint64
		engine := &httptest.Server{Listener: socket, Config: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			report := rest.Handoff{NetworkFile: rest.NetworkFile{Installed: old.Revision().Name()}}
			if call := calls.Add(1); !interrupted {
				report.Refusal = &rest.Refusal{Number: call, File: name}
			} else if call > 1 {
				interrupt()
			}
			_ = json.NewEncoder(w).Encode(report)
		})}}
		engine.Start()
		_, refusal := Install(ctx, dir, bad)
		interrupt()
		engine.Close()
		there, err := home.ReadNetwork(dir.NetworkFile())
		if must(err); refusal == nil || there.Revision().Name() != old.Revision().Name() {
			t.Errorf("interrupted %t: the home has file %s, after: %v", interrupted, there.Revision().Name(), refusal)
		}
	}
}
