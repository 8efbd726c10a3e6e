package store_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// requireWhole checks that the finalized chain has no gap or stray from the oldest block up.
func requireWhole(t *testing.T, s *store.Store) {
	t.Helper()
	checkpoint, found := s.Checkpoint()
	if !found {
		return
	}
	next, last := s.Oldest(), wire.Hash{}
	for height, hash := range s.From(0) {
		if height > checkpoint.Header.Height {
			break
		}
		block := s.Block(hash)
		if height != next || block == nil || block.CheckBody() != nil || !last.IsZero() && block.Header.Parent != last {
			t.Fatalf("height %d does not continue the finalized chain at %d", height, next)
		}
		next, last = next+1, hash
	}
	if last != checkpoint.Header.Hash() {
		t.Fatalf("the stored chain ends at %s, not at the finalized block", last.Short())
	}
}

func TestACrashKeepsAllThatWasSyncedAndNeverFinalityWithoutItsBlocks(t *testing.T) {
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	live := consensustest.OpenStore(t, fs)
	defer live.Close()
	chain := consensustest.NewNetwork(t, 0).NewChain(t, live)
	for round := range 12 {
		chain.Grow(round % 3).GrowFinal(25)
		safety := core.Safety{Proposed: []core.TurnRange{{Last: chain.Slot.FirstTurn()}}}
		live.Save(core.Save{Safety: &safety})
		live.Sync()
		synced := live.FinalizedHeight()
		chain.GrowFinal(40)

		crashed := consensustest.OpenStore(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 9 * round, RNG: random}))
		if crashed.FinalizedHeight() < synced || !slices.Equal(crashed.Safety().Proposed, safety.Proposed) {
			t.Fatalf("height %d was synced, but %d came back", synced, crashed.FinalizedHeight())
		}
		requireWhole(t, crashed)
		if err := crashed.Close(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestOldBlocksArePrunedButEraProofsStay(t *testing.T) {
	s := consensustest.NewStore(t)
	chain := consensustest.NewNetwork(t, 0).NewChain(t, s).GrowFinal(store.BlocksKept + 400)
	requireWhole(t, s)
	if kept := s.FinalizedHeight() - s.Oldest(); kept < store.BlocksKept || s.Oldest() == 1 {
		t.Fatalf("%d blocks are kept, from height %d", kept, s.Oldest())
	}
	if first := chain.Blocks[0].Header.Hash(); s.Link(first) != nil || s.Block(first) != nil || s.FinalityUpTo(s.Oldest()-1) != nil {
		t.Error("something of a pruned block is left")
	}
	committee := chain.Genesis.State.Current()
	for _, proof := range s.Eras(0, 100) {
		var err error
		if committee, err = chain.Core.Checker.Era(committee, proof); err != nil {
			t.Fatal(err)
		}
	}
	if want := chain.Status().Position.Era; committee.Era != want || want < 9 {
		t.Errorf("the proofs lead to era %d of %d", committee.Era, want)
	}
}

func TestAnAbandonedBlockIsGoneEvenIfTheSameStepAddedIt(t *testing.T) {
	blocks := consensustest.NewNetwork(t, 0).NewChain(t, consensustest.NewStore(t)).Grow(2).Blocks
	s := consensustest.NewStore(t)
	s.Save(core.Save{Blocks: blocks[:1]})
	s.Save(core.Save{Blocks: blocks[1:], Abandoned: []beacon.Ref{blocks[0].Header.Ref(), blocks[1].Header.Ref()}})
	for height := range s.From(0) {
		t.Errorf("height %d is still listed", height)
	}
	for _, block := range blocks {
		if s.Block(block.Header.Hash()) != nil || s.Link(block.Header.Hash()) != nil {
			t.Errorf("block %d is still held", block.Header.Height)
		}
	}
}

func TestARestartAtACheckpointKeepsTheSigningRecord(t *testing.T) {
	network, s := consensustest.NewNetwork(t, 0), consensustest.NewStore(t)
	old := network.NewChain(t, s).GrowFinal(3)
	s.Save(core.Save{Safety: &core.Safety{Proposed: []core.TurnRange{{Last: 3}}}})
	ahead := network.NewChain(t, consensustest.NewStore(t)).GrowFinal(300)

	s.Restart(ahead.Status().Finalized, ahead.Tip())
	requireWhole(t, s)
	if s.Oldest() != 300 || s.Link(old.Tip().Header.Hash()) != nil || !slices.Equal(s.Safety().Proposed, []core.TurnRange{{Last: 3}}) {
		t.Errorf("the oldest block is %d, and the record is %+v", s.Oldest(), s.Safety())
	}
}

func TestARestartAtAHeldBlockKeepsItsChainAndDropsOnlyRivals(t *testing.T) {
	network, s := consensustest.NewNetwork(t, 0), consensustest.NewStore(t)
	ahead := network.NewChain(t, consensustest.NewStore(t)).GrowFinal(5)
	checkpoint, block := ahead.Status().Finalized, ahead.Tip()
	rival := network.NewChain(t, consensustest.NewStore(t))
	rival.Slot++
	s.Save(core.Save{Blocks: append(rival.Grow(7).Blocks, ahead.GrowFinal(3).Blocks...)})

	s.Restart(checkpoint, block)
	var held []wire.Hash
	for _, hash := range s.From(1) {
		held = append(held, hash)
	}
	if !slices.EqualFunc(held, ahead.Blocks, func(h wire.Hash, b *beacon.Block) bool { return h == b.Header.Hash() }) {
		t.Errorf("%d blocks are held, where the chain has %d", len(held), len(ahead.Blocks))
	}
	if got, _ := s.Checkpoint(); got.Header != checkpoint.Header {
		t.Errorf("block %s is final", got.Header.Ref())
	}
}

func TestAReadAfterCloseFindsNothing(t *testing.T) {
	s := consensustest.OpenStore(t, vfs.NewMem())
	chain := consensustest.NewNetwork(t, 0).NewChain(t, s).GrowFinal(10)
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	if s.Encoded(chain.Blocks[0].Header.Hash()) != nil || s.FinalityUpTo(10) != nil {
		t.Error("a closed store was read")
	}
}

func TestAStoreOfAnotherGenesisIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	if err := consensustest.OpenStore(t, fs).Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := store.Open(disk.Config{Dir: "consensus", FS: fs}, wire.Hash{2}); err == nil || !strings.Contains(err.Error(), "another beacon genesis") {
		t.Fatalf("got %v", err)
	}
}

func TestSyncDoesNotReturnOnAFullDisk(t *testing.T) {
	full := errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	})}
	fatal := make(chan error, 8)
	s, err := store.Open(disk.Config{Dir: "consensus", FS: errorfs.Wrap(vfs.NewMem(), &full), Fatal: func(err error) {
		fatal <- err
		select {} // As good as the end of the process.
	}}, wire.Hash{1})
	if err != nil {
		t.Fatal(err)
	}
	full.On()
	go func() {
		s.Save(core.Save{Safety: &core.Safety{Proposed: []core.TurnRange{{Last: 1}}}})
		s.Sync()
		fatal <- errors.New("the sync returned")
	}()
	if err := <-fatal; !errors.Is(err, disk.ErrFull) {
		t.Fatalf("got %v", err)
	}
}

func TestALargeBlockComesBackWholeUntilItIsAbandoned(t *testing.T) {
	s := consensustest.NewStore(t)
	for _, count := range []int{0, 400, ledger.TransfersMax} {
		block := &beacon.Block{Header: beacon.Header{Height: 1}, Payloads: []ledger.Block{{}}}
		for i := range count {
			block.Payload().Body.Transfers = append(block.Payload().Body.Transfers, ledger.Transfer{Amount: ledger.Amount(i)})
		}
		s.Save(core.Save{Blocks: []*beacon.Block{block}})
		if !bytes.Equal(s.Encoded(block.Header.Hash()), wire.MustMarshal(block)) {
			t.Errorf("a block of %d transfers came back changed", count)
		}
		s.Save(core.Save{Abandoned: []beacon.Ref{block.Header.Ref()}})
		if s.Encoded(block.Header.Hash()) != nil {
			t.Errorf("a block of %d transfers was not deleted", count)
		}
	}
}

func TestTheStoreOfAReplacedGenesisIsDeletedUnlessItHasHandedOff(t *testing.T) {
	for _, handedOff := range []bool{false, true} {
		config := disk.Config{Dir: "consensus", FS: vfs.NewMem()}
		old, err := store.Open(config, wire.Hash{1})
		if err != nil {
			t.Fatal(err)
		}
		chain := consensustest.NewNetwork(t, 0).NewChain(t, old).Grow(1)
		if handedOff {
			chain.GrowFinal(10)
		}
		if err := old.Close(); err != nil {
			t.Fatal(err)
		}
		s, err := store.OpenInPlaceOf(config, wire.Hash{2}, true)
		if (err != nil) != handedOff {
			t.Fatalf("handed off: %t, and got %v", handedOff, err)
		} else if handedOff {
			s, err = store.Open(config, wire.Hash{1})
		}
		if err != nil || (s.Block(chain.Tip().Header.Hash()) != nil) != handedOff || s.Close() != nil {
			t.Errorf("handed off: %t, and its blocks are wrongly kept or lost (%v)", handedOff, err)
		}
	}
}
