package mempool

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func (b *bench) shelved() (rows int) {
	b.flush()
	if err := replay(b.log, shelfTable, func([]byte, *keptRow) { rows++ }); err != nil {
		b.t.Fatal(err)
	}
	return rows
}

// mineNew has clients send transfers with lives of an hour, and makes the next block of them.
func (b *bench) mineNew(count int) []blocktree.Contents {
	b.t.Helper()
	transfers := b.many(1, count)
	for i := range transfers {
		transfers[i].ExpiresAtMs, transfers[i].Fee = b.nowMs+ledger.LifetimeMaxMs, 100*b.SuggestedFee()
	}
	b.mustSubmit(transfers...)
	block := b.block(transfers...)
	block[0].Block.Header.Signal = wire.Hash{} // It had room.
	if block[0].Block.Header.Height = b.headHeight + 1; b.heights == nil {
		b.heights = map[wire.Hash]uint64{}
	}
	for _, id := range block[0].IDs {
		b.chain[id], b.heights[id] = true, b.headHeight+1
	}
	b.HeadMoved(nil, block)
	b.tick()
	return block
}

// Every block takes all that waits, for longer than a life, and more are live than a small pool has charges for.
func TestBeforeTheHandoffMinedTransfersKeepNobodyOutAndGoOnceTheyExpire(t *testing.T) {
	const stepSeconds, perSecond = 30, 25
	b := newBench(t, 1000, vfs.NewMem())
	for second := 0; second < 4500; second += stepSeconds {
		b.mineNew(perSecond * stepSeconds)
		b.nowMs += 1000 * stepSeconds
	}
	if charges, all := b.kept.byID.count, b.kept.byID.count+b.shelved(); charges > 2*minedMin || all < 3600*perSecond || all > 4200*perSecond {
		t.Errorf("it keeps %d, and %d of them in memory", all, charges)
	}
	b.nowMs += ledger.LifetimeMaxMs
	b.mine()
	if b.wantKept(0); b.shelved() > 0 {
		t.Errorf("%d stay on the shelf", b.shelved())
	}
}

func shelvedBench(t *testing.T) (b *bench, blocks []blocktree.Contents) {
	b = newBench(t, 5000, vfs.NewMem())
	for range 3 * minedMin / 4096 {
		blocks = append(blocks, b.mineNew(4096)...)
	}
	for range 2 * firstOfferUpkeeps {
		b.tick()
	}
	if b.shelved() != 2*minedMin {
		t.Fatalf("%d are on the shelf", b.shelved())
	}
	return b, blocks
}

func TestShelvedTransfersReachTheChainAgainWhenTheirBlocksAreUndone(t *testing.T) {
	for name, tell := range map[string]func(*bench, []blocktree.Contents){
		"it is shown the blocks": func(b *bench, gone []blocktree.Contents) { b.HeadMoved(gone, nil) },
		"it was off":             func(b *bench, _ []blocktree.Contents) { b.restart(b.config.FS) },
	} {
		t.Run(name, func(t *testing.T) {
			b, blocks := shelvedBench(t)
			var lost []ledger.Transfer
			for i := range blocks {
				b.forget(blocks[i:])
				lost = append(lost, blocks[i].Block.Body.Transfers...)
			}
			slices.Reverse(blocks)
			tell(b, blocks)
			b.wantMined(lost)
			b.final = true
			if b.wantKept(0); b.shelved() > 0 {
				t.Errorf("%d stay on the shelf", b.shelved())
			}
		})
	}
}

func TestOnAShadowChainEveryShelvedTransferIsOfferedAgainAndAgain(t *testing.T) {
	b, _ := shelvedBench(t)
	for lap := range 3 {
		offered := map[wire.Hash]bool{}
		for range 60 {
			b.tick()
			own, _ := b.Offers(true)
			for _, id := range own {
				offered[id] = b.keeps(id)
			}
		}
		if maps.DeleteFunc(offered, func(_ wire.Hash, held bool) bool { return !held }); len(offered) != len(b.chain) {
			t.Fatalf("in minute %d, %d of %d were offered", lap, len(offered), len(b.chain))
		}
	}
}

func TestSendingShelvedTransfersAgainDoesNotGrowTheLog(t *testing.T) {
	b, blocks := shelvedBench(t)
	for _, block := range blocks {
		b.mustSubmit(block.Block.Body.Transfers...)
		for range firstOfferUpkeeps {
			b.tick()
		}
	}
	for range 2 * wheelUpkeeps {
		b.tick()
	}
	if all := b.kept.byID.count + b.shelved(); all != len(b.chain) {
		t.Errorf("it has %d rows for %d transfers", all, len(b.chain))
	}
}

// No block comes, and each wave of transfers expires before the next.
func TestInAStallConfirmedTimeMakesRoomAndOnlyFinalizedTimeDeletes(t *testing.T) {
	const size, waves = 100, 10
	for name, end := range map[string]func(*bench, []ledger.Transfer){
		"finality is back": func(b *bench, taken []ledger.Transfer) {
			b.mine()
			b.wantKept(0)
			for _, transfer := range taken {
				if _, known := b.Expiry(b.id(transfer)); !known {
					b.t.Fatal("it was pending, and is now unknown")
				}
			}
		},
		"all clocks were fast": func(b *bench, taken []ledger.Transfer) {
			b.nowMs = startMs
			b.wantMined(taken)
			b.wantKept(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, size, vfs.NewMem())
			b.final, b.config.ConfirmedMs = true, func() uint64 { return b.nowMs }
			b.mine()
			var taken []ledger.Transfer
			for range waves {
				taken = append(taken, b.fill(1, size)...)
				b.nowMs += 200_000
				for range 2 * firstOfferUpkeeps {
					b.tick()
				}
			}
			if b.restart(b.config.FS); len(taken) != waves*size || b.Len() != 0 || b.shelved() != len(taken) {
				t.Fatalf("%d were taken, of which %d wait and %d are on the shelf", len(taken), b.Len(), b.shelved())
			}
			if end(b, taken); b.shelved() > 0 {
				t.Errorf("%d stay on the shelf", b.shelved())
			}
		})
	}
}

func TestAClockThatNoVoteConfirmsSetsNothingAside(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	b.final, b.config.ConfirmedMs = true, func() uint64 { return startMs }
	b.mine()
	waiting := b.fill(1, 10)
	b.nowMs += 200_000
	for range 2 * firstOfferUpkeeps {
		b.tick()
	}
	b.wantHeld(waiting...)
}

// undoing is a ledger on which something happens just after transfers have been looked up.
type undoing struct {
	Ledger
	after func([]query.Inclusion)
}

func (u undoing) Inclusions(count int, transfer func(int) (wire.Hash, uint64)) []query.Inclusion {
	found := u.Ledger.Inclusions(count, transfer)
	u.after(found)
	return found
}

func TestATransferWhoseBlockIsUndoneAsItComesOffTheShelfIsNotTakenForMined(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	transfer := b.unsigned(1)
	id, block := b.id(transfer), b.mine(transfer)
	b.log.set(b.log.shelfKey(1, 0, id), wire.MustMarshal(&keptRow{ID: id, Transfer: transfer}))
	b.flush()
	b.tick()
	b.Offers(true)
	b.ledger = undoing{b, func(found []query.Inclusion) {
		if len(found) > 0 && b.chain[id] {
			b.ledger = b
			b.forget(block)
			b.HeadMoved(b.block(), nil) // As a snapshot, it does not name the block.
		}
	}}
	b.tick()
	b.wantMined([]ledger.Transfer{transfer})
}

// A miner's own block bears its clock's time, so the two agree however wrong they are.
func TestAMinerWithAFastClockLosesNoTransfer(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		b := newBench(t, 10, vfs.NewMem())
		b.config.Clock = func() clock.Reading {
			return clock.Reading{Wall: time.UnixMilli(int64(b.nowMs)), Mono: time.UnixMilli(startMs)}
		}
		b.restart(b.config.FS)
		waiting := b.fill(1, 10)
		b.tick()
		for _, b.nowMs = range []uint64{startMs + 5*ledger.LifetimeMaxMs, startMs} {
			if restarts {
				b.restart(b.config.FS)
			}
			b.HeadMoved(nil, b.block())
			for range 2 * firstOfferUpkeeps {
				b.tick()
			}
		}
		b.wantHeld(waiting...)
	}
}

func TestBeforeTheHandoffAnExpiredTransferIsDeletedWithinTwoHours(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	b.fill(1, 10)
	for minutes := 1; minutes <= 125; minutes++ {
		b.nowMs += 60_000
		b.HeadMoved(nil, b.block())
		if b.tick(); minutes == 60 && b.shelved() != 10 {
			t.Errorf("after an hour %d are on the shelf", b.shelved())
		}
	}
	if b.wantKept(0); b.shelved() > 0 {
		t.Errorf("%d stay on the shelf", b.shelved())
	}
}

func TestAnExpiryThatWasNotedWhenItWasShelvedIsNotNotedAgain(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	b.fill(1, 10)
	pass := func(minutes int) {
		for range minutes {
			b.nowMs += 60_000
			b.HeadMoved(nil, b.block())
			b.tick()
		}
	}
	if pass(30); b.shelved() != 10 {
		t.Fatalf("%d are on the shelf", b.shelved())
	}
	b.noteExpiries(0, expiredGenerationMax)
	noted := b.expiries
	b.final = true
	if pass(5); b.shelved() > 0 || b.expiries != noted {
		t.Errorf("after the handoff %d are on the shelf, and %d were noted again", b.shelved(), b.expiries-noted)
	}
}
