package store_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/disk/disktest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var flips = flag.Int("flips", 12, "how many bits to flip, one at a time")

// A damaged store may lose its newest writes, which makes it an old disk: the restart rule allows for that.
// It must never open as something that it never was, such as finality with an older signing record.
func TestWithAnyBitFlippedTheStoreIsAsItOnceWasOrStopsWithTheRemedy(t *testing.T) {
	config := disk.Config{Dir: "consensus", CacheBytes: 1 << 20, MemtableBytes: 256 << 10}
	fs := vfs.NewCrashableMem()
	config.FS = fs
	live, err := store.Open(config, wire.Hash{1})
	if err != nil {
		t.Fatal(err)
	}
	chain := consensustest.NewNetwork(t, 0).NewChain(t, live)
	for range 300 {
		live.Save(core.Save{Safety: &core.Safety{Proposed: []core.TurnRange{{Last: chain.GrowFinal(1).Slot.FirstTurn()}}}})
		live.Sync()
	}
	if err := live.Close(); err != nil {
		t.Fatal(err)
	}
	if kinds := disktest.Files(t, fs, config.Dir); len(kinds) != 4 {
		t.Fatalf("the store should have tables, logs, a manifest and options, and has %v", kinds)
	}
	disktest.FlipEach(t, fs, config.Dir, *flips, func(fs vfs.FS, fatal func(error)) error {
		config := config
		config.FS, config.Fatal = fs, fatal
		s, err := store.Open(config, wire.Hash{1})
		if err != nil {
			return err
		}
		return errors.Join(checkAsItOnceWas(s, chain), s.Close())
	})
}

func checkAsItOnceWas(s *store.Store, chain *consensustest.Chain) error {
	height := s.FinalizedHeight()
	var signed uint64
	for _, proposed := range s.Safety().Proposed {
		signed = uint64(proposed.Last)
	}
	if signed+1 < height {
		return fmt.Errorf("it is final at height %d, and its signing record is of slot %d", height, signed)
	}
	if checkpoint, found := s.Checkpoint(); found && checkpoint.Header != chain.Blocks[height-1].Header {
		return fmt.Errorf("it calls another block final at height %d", height)
	}
	for i, block := range chain.Blocks[:height] {
		if !bytes.Equal(s.Encoded(block.Header.Hash()), wire.MustMarshal(block)) {
			return fmt.Errorf("it does not give finalized block %d", i+1)
		}
		if proof := s.FinalityUpTo(uint64(i + 1)); i > 0 && (proof == nil || *proof.Final() != block.Header) {
			return fmt.Errorf("it does not prove block %d final", i+1)
		}
	}
	committee := chain.Genesis.State.Current()
	for _, proof := range s.Eras(0, 100) {
		var err error
		if committee, err = chain.Core.Checker.Era(committee, proof); err != nil {
			return err
		}
	}
	if height > 0 && committee.Era < chain.Blocks[height-1].Header.Position.Era {
		return fmt.Errorf("its proofs end at era %d", committee.Era)
	}
	return nil
}
