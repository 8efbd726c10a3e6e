package mempool

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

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

// mineOwn has each transfer come from a client first.
func (b *bench) mineOwn(transfers ...ledger.Transfer) []blocktree.Contents {
	for _, transfer := range transfers {
		b.mustSubmit(transfer)
		b.mine(transfer)
	}
	b.flush()
	return b.block(transfers...)
}

func (b *bench) forget(block []blocktree.Contents) {
	for _, id := range block[0].IDs {
		delete(b.chain, id)
	}
}

func (b *bench) undo(block []blocktree.Contents) {
	if err := b.SaveOrphans(block); err != nil {
		b.t.Fatal(err)
	}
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
		b.Offers(false)
		if b.tick(); b.Len() > b.config.TransfersMax {
			b.t.Fatalf("%d are waiting", b.Len())
		}
		b.mine(slices.DeleteFunc(b.candidates(), func(t ledger.Transfer) bool { return b.TipBalance(t.Payer) == 0 })...)
	}
	if lost := slices.DeleteFunc(slices.Clone(transfers), func(t ledger.Transfer) bool { return b.chain[b.id(t)] }); len(lost) > 0 {
		b.t.Errorf("%d of %d transfers that had been included never return", len(lost), len(transfers))
	}
}

func (b *bench) wantKept(count int) {
	b.t.Helper()
	for range wheelUpkeeps {
		b.tick()
		b.Offers(false)
	}
	if b.open(b.config, b.config.FS); b.kept.byID.count != count {
		b.t.Errorf("the log has %d transfers, want %d", b.kept.byID.count, count)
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
			b.tick()
			b.forget(fork)
			b.HeadMoved(fork, nil)
		}},
		"a snapshot, which does not name their block": {25, func(b *bench, fork []blocktree.Contents) {
			b.forget(fork)
			later := b.block()
			later[0].Block.Header.Height = 500
			b.HeadMoved(b.block(), later)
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
			c.undo(b, b.mineOwn(orphans...))
			b.wantMined(orphans)
			b.final = true
			b.wantKept(0)
		})
	}
}

// The crowd takes the place of the orphan that funds it.
func TestAPoolFullOfOrphansThatCannotPayLetsInThoseThatCan(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	funding, crowd := b.many(1, 1), b.many(2, 30)
	lower, upper := b.mineOwn(funding...), b.mineOwn(crowd...)
	b.balances[crowd[0].Payer] = 0
	b.undo(lower)
	b.undo(upper)
	b.wantMined(funding)
	delete(b.balances, crowd[0].Payer)
	b.wantMined(crowd)
}

func TestOrphansOnDiskDisplaceNobodyWhoCanPayAndGoOnceTheyExpire(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	fork := b.mineOwn(b.many(1, 30)...)
	b.nowMs += 100_000
	waiting := b.fill(2, 10)
	b.undo(fork)
	for range 2 * firstOfferUpkeeps {
		b.mine()
		b.tick()
	}
	b.wantHeld(waiting...)
	b.nowMs += 30_000
	for range firstOfferUpkeeps {
		b.mine()
		b.tick()
	}
	b.wantKept(len(waiting))
}

func TestAnOrphanIsRememberedIfItExpiresWhileTheNodeIsOffWhetherOrNotItHadAPlace(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	orphans := b.many(1, 20)
	b.undo(b.mineOwn(orphans...))
	b.nowMs += 200_000
	b.restart(b.config.FS)
	b.mine()
	b.wantKept(0)
	for _, transfer := range orphans {
		if _, known := b.Expiry(b.id(transfer)); !known {
			t.Fatal("it was pending, and is now unknown")
		}
	}
}

func TestOtherNodesOrphansAllReturnAndTakeNoneOfTheClientsRoom(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		b := newBench(t, 10, vfs.NewMem())
		b.tick() // It finds the shelf empty.
		penniless, orphans := b.many(2, 70), b.many(1, 95)
		fork := b.mine(slices.Concat(penniless, orphans)...)
		b.balances[penniless[0].Payer] = 0
		if b.undo(fork); restarts {
			b.open(b.config, b.config.FS)
		}
		b.wantMined(orphans)
		b.mustSubmit(b.unsigned(3))
		b.nowMs, b.final = b.nowMs+200_000, true
		b.mine()
		b.wantKept(0)
		if b.tick(); b.shelved() > 0 {
			t.Error("orphans that are final or have expired are still on disk")
		}
	}
}
