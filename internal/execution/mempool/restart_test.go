package mempool

import (
	"errors"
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
		b.open(b.config, fs)
		b.wantHeld(before...)
	}
}

func TestExpiredTransfersInTheJournalTakeNoPlaceFromLiveOnes(t *testing.T) {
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
	b.open(b.config, fs)
	b.wantHeld(live...)
}

// The clock may be wrong, so only the chain's time can end a transfer that there is room for.
func TestARestartWithAFastClockLosesNoTransfer(t *testing.T) {
	fs := vfs.NewMem()
	b := newBench(t, 10, fs)
	waiting := b.fill(1, 10)
	b.tick()
	b.nowMs += 200_000
	b.open(b.config, fs)
	b.wantHeld(waiting...)
}

func TestTheSuggestedFeeIsTakenJustAfterARestartInABacklog(t *testing.T) {
	fs := vfs.NewMem()
	b := newBench(t, 2*backlogFree, fs)
	b.fill(1, backlogFree+growthPerUpkeep+100)
	b.tick()
	b.open(b.config, fs)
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
		"after a rewrite": func(b *bench, _ []blocktree.Contents) { b.tick() },
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			b := newBench(t, 10, fs)
			mined := b.fill(1, 3)
			block := b.block(mined...)
			b.HeadMoved(nil, block)
			if err := b.journal.rewrite(b.snapshot); err != nil {
				t.Fatal(err)
			}
			b.open(b.config, fs) // Its first upkeep rewrites the journal again.
			if err := b.SaveOrphans(block); err != nil {
				t.Fatal(err)
			}
			then(b, block)
			b.open(b.config, fs)
			b.wantHeld(mined...)
		})
	}
}

func TestAnExpiryIsRememberedThroughARestart(t *testing.T) {
	for name, expire := range map[string]func(*bench, ledger.Transfer){
		"control, in a rewritten journal": func(b *bench, late ledger.Transfer) {
			b.NoteExpired(b.id(late), late.ExpiresAtMs)
			if err := b.journal.rewrite(b.snapshot); err != nil {
				b.t.Fatal(err)
			}
		},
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
			b.open(b.config, fs)
			if expiresAtMs, _ := b.Expiry(b.id(late)); expiresAtMs != late.ExpiresAtMs {
				t.Errorf("its expiry is %d, and was %d", expiresAtMs, late.ExpiresAtMs)
			}
		})
	}
}

// Anyone can sign a transfer that has expired.
func TestAFloodOfExpiriesDoesNotGrowTheJournalForEver(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	for n := range uint64(5 * expiredGenerationMax) {
		b.NoteExpired(wire.Hash{byte(n), byte(n >> 8), byte(n >> 16)}, 1)
	}
	first := b.journal.segments[0]
	b.tick()
	second := b.journal.segments[0]
	if b.tick(); second == first || b.journal.segments[0] != second {
		t.Errorf("the journal's segments were %d, %d and %d; want one rewrite", first, second, b.journal.segments[0])
	}
}

// expiryRoutes are the ways in which a transfer that is in the journal expires.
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
		if err := b.SaveOrphans(fork); err != nil {
			b.t.Fatal(err)
		}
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
					b.open(b.config, fs)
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
	for _, rewritten := range []bool{false, true} {
		fs := vfs.NewMem()
		b := newBench(t, 10, fs)
		again := b.unsigned(1)
		expiryRoutes["waiting"](b, []ledger.Transfer{again})
		b.nowMs = startMs
		b.HeadMoved(nil, b.block())
		b.mustSubmit(again)
		if rewritten {
			if err := b.journal.rewrite(b.snapshot); err != nil {
				t.Fatal(err)
			}
		}
		b.nowMs += 200_000
		b.open(b.config, fs)
		b.wantHeld(again)
	}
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

func TestARewriteOfTheJournalDoesNotPutOldExpiriesBeforeNewerOnes(t *testing.T) {
	const full, never = 2 * expiredGenerationMax, -1
	for name, c := range map[string]struct{ before, killedAfterRecords, meanwhile, later int }{
		"control":                 {full - 5000, never, 0, 10_000},
		"it is killed":            {full - 5000, 80, 0, 0},
		"more expire as it works": {full, never, 10, 100},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			b := newBench(t, 10, fs)
			b.noteExpiries(0, c.before)
			records, count := 0, c.before+c.meanwhile
			_ = b.journal.rewrite(func(write func(*record)) error {
				err := b.snapshot(func(r *record) {
					if records++; records == 1 {
						b.noteExpiries(c.before, count)
					}
					if c.killedAfterRecords == never || records <= c.killedAfterRecords {
						write(r)
					}
				})
				if c.killedAfterRecords != never {
					return errors.New("killed")
				}
				return err
			})
			b.open(b.config, fs)
			b.wantNewestExpiries(count)
			b.noteExpiries(count, count+c.later)
			b.wantNewestExpiries(count + c.later)
		})
	}
}

func TestTransfersThatLostTheirPlacesDoNotExpireAtARestartAndPushOutOthers(t *testing.T) {
	for name, restart := range map[string]bool{"control": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			b := newBench(t, 10, fs)
			b.fill(1, 10)
			for range 10 {
				b.mustSubmit(b.bidding(2, 10))
			}
			b.mine(b.candidates()...)
			b.nowMs += 200_000
			const count = 2*expiredGenerationMax - 5
			if b.noteExpiries(0, count); restart {
				b.open(b.config, fs)
			}
			b.mine()
			b.tick()
			b.wantNewestExpiries(count)
		})
	}
}
