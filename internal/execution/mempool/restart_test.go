package mempool

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestAFullPoolKeepsItsBidsThroughARestart(t *testing.T) {
	for _, places := range []int{100, 200} {
		fs := vfs.NewMem()
		b := newBench(t, places, fs)
		for payer := range byte(100) {
			b.mustSubmit(b.unsigned(payer))
		}
		for payer := range byte(20) {
			b.mustSubmit(b.bidding(100+payer, 10))
		}
		b.tick()
		before := b.candidates()
		b.restart(fs)
		b.wantHeld(before...)
	}
}

func TestExpiredTransfersInTheLogTakeNoPlaceFromLiveOnes(t *testing.T) {
	fs := vfs.NewMem()
	b := newBench(t, 10, fs)
	for payer := range byte(10) {
		b.mustSubmit(b.bidding(payer, 10))
	}
	b.nowMs += 200_000
	b.HeadMoved(nil, b.block())
	b.tick()
	live := b.fill(11, 10)
	b.tick()
	b.restart(fs)
	b.wantHeld(live...)
}

// The clock may be wrong, so only the chain's time can end a transfer that there is room for.
func TestARestartWithAFastClockLosesNoTransfer(t *testing.T) {
	fs := vfs.NewMem()
	b := newBench(t, 10, fs)
	waiting := b.fill(1, 10)
	b.tick()
	b.restartWithAFastClock()
	b.wantHeld(waiting...)
}

func TestTheSuggestedFeeIsTakenJustAfterARestartInABacklog(t *testing.T) {
	fs := vfs.NewMem()
	b := newBench(t, 2*backlogFree, fs)
	b.fill(1, backlogFree+2100)
	b.tick()
	b.restart(fs)
	b.HeadMoved(nil, b.block())
	if err := b.submit(b.bidding(1, b.SuggestedFee())); err != nil {
		t.Errorf("the suggested fee of %d: %v", b.SuggestedFee(), err)
	}
}

func TestTransfersThatASnapshotBroughtIntoTheChainLeaveThePool(t *testing.T) {
	for name, skipped := range map[string]bool{"by a snapshot": true, "by their blocks": false} {
		b := newBench(t, 10_000, vfs.NewMem())
		moveTo := func(height uint64, transfers ...ledger.Transfer) {
			added := b.block(transfers...)
			added[0].Block.Header.Height = height
			b.HeadMoved(nil, added)
			b.tick()
		}
		moveTo(1)
		paid, unpaid := b.fill(1, 3*soonTransfersMin), b.fill(2, 3)
		b.tick()
		for _, transfer := range paid {
			b.chain[b.id(transfer)] = true
		}
		if skipped {
			moveTo(500)
		} else {
			moveTo(2, paid...)
		}
		if b.wantHeld(unpaid...); b.SuggestedFee() != 1 {
			t.Errorf("%s: the suggested fee is %d", name, b.SuggestedFee())
		}
	}
}

func TestOrphansOutliveAKillBeforeThePoolHasHeardThatTheirBlockIsGone(t *testing.T) {
	for name, then := range map[string]func(*bench, []blocktree.Contents){
		"control":         func(b *bench, gone []blocktree.Contents) { b.HeadMoved(gone, nil) },
		"at once":         func(*bench, []blocktree.Contents) {},
		"after an upkeep": func(b *bench, _ []blocktree.Contents) { b.tick() },
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			b := newBench(t, 10, fs)
			mined := b.fill(1, 3)
			block := b.block(mined...)
			b.HeadMoved(nil, block)
			b.flush()
			then(b, block)
			b.restart(fs)
			b.wantHeld(mined...)
		})
	}
}

func TestAnExpiryIsRememberedThroughARestart(t *testing.T) {
	for name, expire := range map[string]func(*bench, ledger.Transfer){
		"it came too late": func(b *bench, late ledger.Transfer) { b.NoteExpired(b.id(late), late.ExpiresAtMs) },
		"it waited, and the pool has since filled": func(b *bench, late ledger.Transfer) {
			b.mustSubmit(late)
			b.nowMs += 200_000
			b.HeadMoved(nil, b.block())
			b.tick()
			b.fill(11, 10)
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			b := newBench(t, 10, fs)
			late := b.unsigned(1)
			expire(b, late)
			if err := b.Sync(b.id(late)); err != nil { // As before any answer.
				t.Fatal(err)
			}
			b.open(b.config, fs)
			if expiresAtMs, _ := b.Expiry(b.id(late)); expiresAtMs != late.ExpiresAtMs {
				t.Errorf("its expiry is %d, and was %d", expiresAtMs, late.ExpiresAtMs)
			}
		})
	}
}

// Anyone can sign a transfer that has expired.
func TestAFloodOfExpiriesDoesNotGrowTheLogForEver(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	for n := range uint64(5 * expiredGenerationMax) {
		b.NoteExpired(wire.Hash{byte(n), byte(n >> 8), byte(n >> 16)}, 1)
	}
	b.tick()
	rows := 0
	if err := replay(b.log, expiryTable, func([]byte, *expiryRow) { rows++ }); err != nil || rows != 2*expiredGenerationMax {
		t.Errorf("the log has %d expiries: %v", rows, err)
	}
}

// expiryRoutes are the ways in which a transfer that is in the log expires.
var expiryRoutes = map[string]func(*bench, []ledger.Transfer){
	"waiting": func(b *bench, transfers []ledger.Transfer) {
		for _, transfer := range transfers {
			b.mustSubmit(transfer)
		}
		b.nowMs += 200_000
		b.HeadMoved(nil, b.block())
		b.tick()
	},
	"orphaned": func(b *bench, transfers []ledger.Transfer) {
		fork := b.block(transfers...)
		b.HeadMoved(nil, fork)
		b.nowMs += 200_000
		b.HeadMoved(fork, b.block())
	},
}

func TestARestartDoesNotPutOldExpiriesBeforeNewerOnes(t *testing.T) {
	for route, expire := range expiryRoutes {
		for name, c := range map[string]struct {
			late    int
			restart bool
		}{
			"control":                    {2*expiredGenerationMax - 5, false},
			"the old are still known":    {2*expiredGenerationMax - 15, true},
			"the old are just forgotten": {2*expiredGenerationMax - 5, true},
			"the old are long forgotten": {3*expiredGenerationMax - 15, true},
		} {
			t.Run(route+", "+name, func(t *testing.T) {
				fs := vfs.NewMem()
				b := newBench(t, 10, fs)
				old := make([]ledger.Transfer, 10)
				for i := range old {
					old[i] = b.unsigned(1)
				}
				expire(b, old)
				b.noteExpiries(0, c.late)
				if c.restart {
					b.flush()
					b.restart(fs)
				}
				b.HeadMoved(nil, b.block())
				b.tick()
				b.wantNewestExpiries(c.late)
			})
		}
	}
}

// The clock and the head may both have been ahead when it expired.
func TestATransferThatIsTakenAgainAfterItsExpiryOutlivesARestartWithAFastClock(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	again := b.unsigned(1)
	expiryRoutes["waiting"](b, []ledger.Transfer{again})
	b.wantKept(0)
	b.nowMs = startMs
	b.HeadMoved(nil, b.block())
	b.mustSubmit(again)
	b.flush()
	b.restartWithAFastClock()
	b.wantHeld(again)
}

func (b *bench) restartWithAFastClock() {
	b.nowMs += 200_000
	b.restart(b.config.FS)
}

func numberedID(n int) wire.Hash { return wire.Hash{byte(n), byte(n >> 8), byte(n >> 16)} }

func (b *bench) noteExpiries(from, to int) {
	for n := from; n < to; n++ {
		b.NoteExpired(numberedID(n), 1)
	}
}

func (b *bench) wantNewestExpiries(count int) {
	b.t.Helper()
	for n := count - expiredGenerationMax; n < count; n++ {
		if _, known := b.Expiry(numberedID(n)); !known {
			b.t.Fatalf("an expiry is forgotten that only %d have followed", count-1-n)
		}
	}
}

func TestTransfersThatLostTheirPlacesExpireOnceWhetherOrNotTheNodeRestarts(t *testing.T) {
	for name, restart := range map[string]bool{"control": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			b := newBench(t, 10, fs)
			displaced := b.fill(1, 10)
			for range 10 {
				b.mustSubmit(b.bidding(2, 10))
			}
			b.mine(b.candidates()...)
			b.nowMs += 200_000
			count := 2*expiredGenerationMax - len(displaced)
			b.noteExpiries(0, count)
			for range 2 * firstOfferUpkeeps {
				if b.flush(); restart {
					b.restart(fs)
				}
				b.mine()
				b.tick()
			}
			if b.wantNewestExpiries(count); int(b.expiries) != count+len(displaced) {
				t.Errorf("%d transfers left %d expiries", len(displaced), int(b.expiries)-count)
			}
		})
	}
}
