package store_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// storeDeserted leaves on a disk some finalized blocks with no payload, and whatever then adds.
func storeDeserted(t *testing.T, fs vfs.FS, then func(*consensustest.Chain)) {
	old, err := store.Open(disk.Config{Dir: "consensus", FS: fs}, wire.Hash{1})
	if err != nil {
		t.Fatal(err)
	}
	chain := consensustest.NewNetwork(t, 0).NewChain(t, old)
	chain.Parent = nil
	then(chain.GrowFinal(4))
	if old.Sync(); old.Close() != nil {
		t.Fatal("it did not close")
	}
}

func replace(fs vfs.FS) (*store.Store, error) {
	return store.OpenInPlaceOf(disk.Config{Dir: "consensus", FS: fs}, wire.Hash{2}, true, "companion")
}

// Under systemd the folder is a mount point, which cannot be renamed or removed.
func TestAReplacementKeepsTheFolderItself(t *testing.T) {
	fs := vfs.NewMem()
	storeDeserted(t, fs, func(*consensustest.Chain) {})
	if file, err := fs.Create("consensus/companion", vfs.WriteCategoryUnspecified); err != nil || file.Close() != nil {
		t.Fatal(err)
	}
	s, err := replace(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Path == "consensus" && slices.Contains([]errorfs.OpKind{errorfs.OpRename, errorfs.OpRemove, errorfs.OpRemoveAll}, op.Kind) {
			return errorfs.ErrInjected
		}
		return nil
	})))
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if _, err := fs.Stat("consensus/companion"); err == nil || s.FinalizedHeight() > 0 {
		t.Errorf("height %d is final, and of the companion it says %v", s.FinalizedHeight(), err)
	}
}

// Others may have finalized it. A running engine refuses the file then, but one that was stopped has forgotten.
func TestAStoreWithANotarizedHandoffIsNotReplaced(t *testing.T) {
	for name, c := range map[string]struct {
		grow func(*consensustest.Chain)
		kept bool
	}{
		"proposed": {func(c *consensustest.Chain) { c.Grow(1) }, false},
		"built on": {func(c *consensustest.Chain) { c.GrowNotarized(1).Grow(1) }, true},
		"voted on": {func(c *consensustest.Chain) {
			c.Store.Save(core.Save{Safety: &core.Safety{Highest: []beacon.Vote{*c.GrowNotarized(1).Status().Highest}}})
		}, true},
	} {
		fs := vfs.NewMem()
		storeDeserted(t, fs, func(chain *consensustest.Chain) {
			chain.Parent = &chain.Terminal
			c.grow(chain)
		})
		for range 2 {
			s, err := replace(fs)
			if (err != nil && strings.Contains(err.Error(), "holds a handoff")) != c.kept || !c.kept && s.Close() != nil {
				t.Fatalf("%s: got %v", name, err)
			}
		}
	}
}

func TestAPowerCutAtAnyWriteOfAReplacementLeavesNothingOfTheOldChain(t *testing.T) {
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	storeDeserted(t, fs, func(*consensustest.Chain) {})
	var mu sync.Mutex
	var cuts []*vfs.MemFS
	s, err := replace(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		for percent := 0; percent <= 100 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite; percent += 50 {
			cuts = append(cuts, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
		}
		return nil
	})))
	if err != nil || s.Close() != nil || len(cuts) == 0 {
		t.Fatalf("%d cuts: %v", len(cuts), err)
	}
	for i, cut := range cuts {
		s, err := replace(cut)
		if err != nil {
			t.Fatalf("cut %d of %d: %v", i, len(cuts), err)
		}
		for height := range s.From(0) {
			t.Fatalf("cut %d keeps block %d", i, height)
		}
		names, _ := cut.List("")
		if _, found := s.Checkpoint(); found || s.Close() != nil || !slices.Equal(names, []string{"consensus"}) {
			t.Fatalf("cut %d leaves %v, and a checkpoint: %t", i, names, found)
		}
	}
}
