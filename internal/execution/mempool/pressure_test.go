package mempool

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/platform/clock"
)

func TestUnderPressureAMinerLeavesOutWhatHasNotSpread(t *testing.T) {
	b := newBench(t, 100, vfs.NewMem())
	b.fill(1, 2)
	b.nowMs += spreadAfterMs
	b.fill(2, 3)
	for pressed, want := range map[bool]int{false: 5, true: 2} {
		b.config.UnderPressure = func() bool { return pressed }
		got := 0
		for range b.MinersCandidates(b.nowMs) {
			got++
		}
		if got != want || len(b.candidates()) != 5 {
			t.Errorf("under pressure: %t, and a miner has %d candidates, and a proposer %d", pressed, got, len(b.candidates()))
		}
	}
}

func TestUnderPressureClientsShareSyncsAndNoneIsAnsweredBeforeItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients = 100
		var syncs atomic.Int64
		b := newBench(t, clients, vfs.NewMem())
		config, began := b.config, time.Now()
		config.UnderPressure = func() bool { return true }
		config.Clock = clock.Steady(func() time.Time { return time.UnixMilli(startMs).Add(time.Since(began)) })
		b.open(config, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				syncs.Add(1)
			}
			return nil
		})))
		syncs.Store(0)
		var calls sync.WaitGroup
		for i, transfer := range b.many(1, clients) {
			time.Sleep(time.Second / clients)
			b.mustSubmit(transfer)
			calls.Go(func() {
				asked, waitMax := time.Now(), groupCommitEvery
				if i < promptSyncsBurst {
					waitMax = 0
				}
				if err := b.Sync(b.id(transfer)); err != nil || b.log.synced.Load() <= uint64(i) || time.Since(asked) > waitMax {
					t.Errorf("client %d was answered after %v, with %d rows on disk: %v", i, time.Since(asked), b.log.synced.Load(), err)
				}
			})
		}
		if calls.Wait(); syncs.Load() > 2*int64(time.Second/groupCommitEvery)+promptSyncsBurst {
			t.Errorf("a second's clients took %d syncs", syncs.Load())
		}
	})
}
