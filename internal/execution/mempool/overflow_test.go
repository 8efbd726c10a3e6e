package mempool

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// mine puts transfers in the chain, as well as telling the pool.
func (b *bench) mine(transfers ...ledger.Transfer) []blocktree.Contents {
	block := b.block(transfers...)
	for _, id := range block[0].IDs {
		b.chain[id] = true
	}
	b.HeadMoved(nil, block)
	return block
}

// beginUndo does what a chain does before it drops a block.
func (b *bench) beginUndo(block []blocktree.Contents) {
	if err := b.SaveOrphans(block); err != nil {
		b.t.Fatal(err)
	}
}

func (b *bench) forget(block []blocktree.Contents) {
	for _, id := range block[0].IDs {
		delete(b.chain, id)
	}
}

func (b *bench) undo(block []blocktree.Contents) {
	b.beginUndo(block)
	b.forget(block)
	b.HeadMoved(block, nil)
}

func (b *bench) many(payer byte, count int) (transfers []ledger.Transfer) {
	for range count {
		transfers = append(transfers, b.unsigned(payer))
	}
	return transfers
}

// wantMined makes blocks of all that is waiting and can pay, and then looks for the transfers in the chain.
func (b *bench) wantMined(transfers []ledger.Transfer) {
	b.t.Helper()
	for range 60 {
		b.nowMs += 1000
		if b.tick(); b.Len() > b.config.TransfersMax {
			b.t.Fatalf("%d are waiting", b.Len())
		}
		b.mine(slices.DeleteFunc(b.candidates(), func(t ledger.Transfer) bool { return b.TipBalance(t.Payer) == 0 })...)
	}
	if lost := slices.DeleteFunc(slices.Clone(transfers), func(t ledger.Transfer) bool { return b.chain[b.id(t)] }); len(lost) > 0 {
		b.t.Errorf("%d of %d transfers that had been included never return", len(lost), len(transfers))
	}
}

func (b *bench) wantOnlyTheJournal() {
	b.t.Helper()
	if names, _ := b.config.FS.List(b.config.Dir); len(names) != 1 {
		b.t.Errorf("the folder has %v", names)
	}
}

func TestOrphansThatThePoolHasNoRoomForEnterAsItDrains(t *testing.T) {
	for name, c := range map[string]struct {
		count int
		undo  func(*bench, []blocktree.Contents)
	}{
		"control":           {10, (*bench).undo},
		"a few too many":    {12, (*bench).undo},
		"many pools' worth": {95, (*bench).undo},
		"through restarts": {25, func(b *bench, fork []blocktree.Contents) {
			b.undo(fork)
			for range 2 {
				b.open(b.config, b.config.FS)
				b.tick()
			}
		}},
		"displaced by a higher fee": {10, func(b *bench, fork []blocktree.Contents) {
			b.undo(fork)
			for range 10 {
				b.mustSubmit(b.bidding(2, 10))
			}
		}},
		"an upkeep while the chain still shows their block": {25, func(b *bench, fork []blocktree.Contents) {
			b.beginUndo(fork)
			b.tick()
			b.forget(fork)
			b.HeadMoved(fork, nil)
		}},
		"a snapshot, which does not name their block": {25, func(b *bench, fork []blocktree.Contents) {
			b.beginUndo(fork)
			b.forget(fork)
			b.HeadMoved(b.block(), nil)
		}},
		"a restart with a fast clock": {25, func(b *bench, fork []blocktree.Contents) {
			b.undo(fork)
			b.nowMs += 200_000
			b.open(b.config, b.config.FS)
			b.tick()
			b.nowMs -= 200_000
			b.open(b.config, b.config.FS)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 10, vfs.NewMem())
			orphans := b.many(1, c.count)
			c.undo(b, b.mine(orphans...))
			b.wantMined(orphans)
			b.wantOnlyTheJournal()
		})
	}
}

// The crowd takes the place of the orphan that funds it.
func TestAPoolFullOfOrphansThatCannotPayLetsInThoseThatCan(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	funding, crowd := b.many(1, 1), b.many(2, 30)
	b.balances[crowd[0].Payer] = 0
	lower, upper := b.mine(funding...), b.mine(crowd...)
	b.undo(lower)
	b.undo(upper)
	b.wantMined(funding)
	delete(b.balances, crowd[0].Payer)
	b.wantMined(crowd)
}

func TestOrphansOnDiskDisplaceNobodyWhoCanPayAndGoOnceTheyExpire(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	fork := b.mine(b.many(1, 30)...)
	b.nowMs += 100_000
	waiting := b.fill(2, 10)
	b.undo(fork)
	for range 2 * restUpkeeps {
		b.mine()
		b.tick()
	}
	b.wantHeld(waiting...)
	b.nowMs += 30_000
	for range restUpkeeps {
		b.mine()
		b.tick()
	}
	b.wantOnlyTheJournal()
}

// The chain on this disk keeps only what it had when it was last synced.
func TestAPowerCutAtAnyStepOfAReviewLosesNoOrphan(t *testing.T) {
	for step, done := 0, false; !done; step++ {
		fs, remaining := vfs.NewCrashableMem(), 1<<30
		b := newBench(t, 10, errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
			if remaining--; remaining < 0 {
				return syscall.EIO
			}
			return nil
		})))
		chainSynced := false
		b.config.SyncChain = func() error { chainSynced = true; return nil }
		orphans := b.many(1, 15)
		b.undo(b.mine(orphans...))
		again := b.mine(b.candidates()...)
		remaining = step
		err := b.upkeep()
		if done = err == nil; !done && !errors.Is(err, syscall.EIO) {
			t.Fatal(err)
		}
		if dir, err := fs.OpenDir("pool"); err != nil || dir.Sync() != nil { // Deletions have reached the disk.
			t.Fatal(err)
		}
		if !chainSynced {
			b.forget(again)
		}
		after := fs.CrashClone(vfs.CrashCloneCfg{})
		names, _ := after.List("pool")
		for _, name := range names {
			if strings.HasSuffix(name, segmentSuffix) && after.Remove("pool/"+name) != nil { // It has those that had room too.
				t.Fatal(name)
			}
		}
		b.open(b.config, after)
		b.wantMined(orphans)
	}
}

func TestAnOrphanThatEnteredLateIsRememberedIfItExpiresWhileTheNodeIsOff(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	orphans := b.many(1, 20)
	b.undo(b.mine(orphans...))
	waiting := func() []ledger.Transfer {
		return slices.DeleteFunc(slices.Clone(orphans), func(t ledger.Transfer) bool { _, held := b.Get(b.id(t)); return !held })
	}
	b.mine(waiting()...)
	for range restUpkeeps + 1 {
		b.tick()
	}
	late := waiting()
	if len(late) != 10 {
		t.Fatalf("%d entered as the pool drained", len(late))
	}
	b.nowMs += 200_000
	b.open(b.config, b.config.FS)
	for _, transfer := range late {
		if _, known := b.Expiry(b.id(transfer)); !known {
			t.Fatal("it was pending, and is now unknown")
		}
	}
}
