package mempool

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// lookUpsIn counts what the pool asks of the chain while empty blocks are mined for so many seconds.
func (b *bench) lookUpsIn(seconds int) (lookUps int) {
	b.ledger = undoing{b, func(found []query.Inclusion) { lookUps += len(found) }}
	for range seconds {
		b.nowMs += 1000
		b.mine()
		b.tick()
	}
	b.ledger = b
	return lookUps
}

// While blocks are mined nothing is final, so whatever waits for finality is paid for until the handoff.
func TestOrphansThatAreMinedAgainCostNothingMore(t *testing.T) {
	b := newBench(t, 200_000, vfs.NewMem())
	transfers := b.many(1, 5000)
	b.undo(b.mine(transfers...))
	b.mine(transfers...)
	b.lookUpsIn(2)
	if lookUps := b.lookUpsIn(10); lookUps > 0 || b.shelved() > 0 {
		t.Errorf("ten quiet seconds cost %d look-ups in the chain, and %d are on the shelf", lookUps, b.shelved())
	}
}

// A node that upgrades late has a pool full of them while it catches up.
func TestOrphansThatWaitForABlockAreNotLookedUp(t *testing.T) {
	b := newBench(t, 200_000, vfs.NewMem())
	b.undo(b.mine(b.many(1, 5000)...))
	if lookUps := b.lookUpsIn(5); lookUps > 0 || b.shelved() != 5000 {
		t.Errorf("five seconds cost %d look-ups in the chain, and %d are on the shelf", lookUps, b.shelved())
	}
}

func TestAReorgShelvesOnlyWhatTheNewBlocksLack(t *testing.T) {
	b := newBench(t, 100, vfs.NewMem())
	transfers := b.many(1, 10)
	if err := b.SaveOrphans(b.mine(transfers...), b.block(transfers[3:]...)...); err != nil || b.shelved() != 3 {
		t.Errorf("%d are on the shelf (%v)", b.shelved(), err)
	}
}

func TestMinedTransfersAreNotLookedUpWhileTheyOnlyWaitForFinality(t *testing.T) {
	b, _ := shelvedBench(t)
	b.lookUpsIn(20)
	if lookUps := b.lookUpsIn(2 * wheelUpkeeps); lookUps > 0 {
		t.Errorf("a minute cost %d look-ups in the chain", lookUps)
	}
}

func TestMinedTransfersAreOfferedWithinSecondsOfTheirChainTurningOutAShadow(t *testing.T) {
	b := newBench(t, 5000, vfs.NewMem())
	b.mineNew(10)
	b.lookUpsIn(2 * firstOfferUpkeeps)
	offered := 0
	for range firstOfferUpkeeps + 1 {
		own, _ := b.Offers(true)
		offered += len(own)
		b.tick()
	}
	if offered < 10 {
		t.Errorf("%d were offered", offered)
	}
}

// The chain shows a block for a while after its transfers have been shelved as orphans.
func TestAnOrphanIsNotTakenForMinedAgainInTheBlockThatIsBeingUndone(t *testing.T) {
	for name, shelvedDuringLookUp := range map[string]bool{"shelved before the look-up": false, "shelved again just after it": true} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 10, vfs.NewMem())
			transfers := b.many(1, 25) // More than the pool can take back.
			block := b.mine(transfers...)
			save := func([]query.Inclusion) {
				if b.ledger = b; b.SaveOrphans(block) != nil {
					t.Fatal("the log has failed")
				}
			}
			if shelvedDuringLookUp {
				b.undo(block)
				b.mine(transfers...)
				b.ledger = undoing{b, save}
			} else {
				save(nil)
			}
			b.tick()
			b.forget(block)
			b.HeadMoved(block, nil)
			b.wantMined(transfers)
		})
	}
}

func TestAnOrphanIsDeletedOnlyOnceItsNewBlockIsOnDisk(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	transfers, shelvedAtSync := b.many(1, 5), 0
	b.config.SyncLedger = func() { shelvedAtSync = b.shelved() }
	b.undo(b.mine(transfers...))
	b.mine(transfers...)
	if b.tick(); shelvedAtSync != len(transfers) || b.shelved() != 0 {
		t.Errorf("%d were on the shelf when the chain was synced, and %d are now", shelvedAtSync, b.shelved())
	}
}

// No lap is owed, so only the recheck finds such a row in time.
func TestAShelvedTransferThatMovedToAHigherBlockReturnsWhenThatIsUndone(t *testing.T) {
	b, blocks := shelvedBench(t)
	b.lookUpsIn(20)
	var moved ledger.Transfer
	var from uint64
	_ = replay(b.log, shelfTable, func(key []byte, row *keptRow) { moved, from = row.Transfer, rowOf(key) })
	first, later := b.block(), b.block(moved)
	first[0].Block.Header.Height, later[0].Block.Header.Height = from, uint64(len(blocks)+100)
	b.heights[b.id(moved)] = later[0].Block.Header.Height
	b.HeadMoved(first, nil)
	b.lookUpsIn(5)
	b.forget(later)
	b.HeadMoved(later, nil)
	if b.tick(); !b.keeps(b.id(moved)) {
		t.Error("a client's transfer is in no block, and stays on the shelf")
	}
}

// 70e3f0b2 shelved an orphan among the mined transfers of its height.
func TestAnOrphanThatAnEarlierReleaseShelvedReturns(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	orphans := b.many(1, 25)
	for i, orphan := range orphans {
		b.log.set(b.log.shelfKey(7, orphanMark+uint64(i), b.id(orphan)), wire.MustMarshal(&keptRow{ID: b.id(orphan), Transfer: orphan}))
	}
	b.flush()
	b.restart(b.config.FS)
	b.wantMined(orphans)
}
