package catchup

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// An archive returns at height 3. Its peer has pruned all below 256, and the one node that has not is an archive that
// other hosts have filled. In the control that has room.
func TestAnArchiveReplaysAPrunedGapFromAnArchiveThatHasNoRoomForIt(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	for name, c := range map[string]struct{ full, inBootList bool }{
		"control": {false, true}, "in its boot list": {true, true}, "only heard of": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				net, guarded := chaintest.NewNetwork(t), func(config *chain.Config) { config.Guarded = true }
				node, whole := net.Node(chaintest.ThresholdAt(2), guarded), net.Node(chaintest.ThresholdAt(2))
				blocks := history(whole, 2, 1)
				if err := replay(node, blocks).Upkeep(); err != nil || node.CheckReplaceable() == nil {
					t.Fatalf("its store is not an archive's (%v)", err)
				}
				pruned := replay(net.Node(chaintest.ThresholdAt(2), snapshotsEvery(32), func(config *chain.Config) { config.Retention = 1 }), blocks)
				final := chaintest.Last(blocks)
				for range 420 {
					final = whole.Make(ledger.KindStaked, final, 60_000)
					whole.MustFollow(final, final)
					replay(pruned, []*ledger.Block{final})
				}
				if err := pruned.Upkeep(); err != nil || pruned.Status().HistoryFrom <= 4 {
					t.Fatalf("nothing was pruned (%v)", err)
				}
				config := p2ptest.Config()
				if c.full {
					config.PeersTarget = 2
				}
				archive := prepareOn(t, config, whole, Config{}).startServing()
				peer := prepare(t, pruned, Config{}, archive).startServing()
				for range 3 {
					p2ptest.Start(t, p2ptest.New(t, p2ptest.Config(archive.host)).Run)
				}
				time.Sleep(time.Minute)
				boot := []*engine{peer}
				if c.inBootList {
					boot = append(boot, archive)
				}
				e := prepare(t, node, Config{}, boot...).start()
				for began := time.Now(); e.Follow(final, final) != nil; time.Sleep(time.Second) {
					if time.Since(began) > 5*time.Minute {
						t.Fatalf("after five minutes its tip is block %d", e.Status().Tip.Height)
					}
				}
				if isPeer := e.host.Remote(archive.host.ID()).IsPeer; isPeer == c.full || e.Status().HistoryFrom != 0 {
					t.Errorf("its history begins at %d, and the other archive is its peer: %t", e.Status().HistoryFrom, isPeer)
				}
			})
		})
	}
}

func TestADamagedBlockIsFetchedFromABootNodeThatHasNoRoomForAPeer(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		sound, node, _ := withDamagedBlock(t)
		empty := prepare(t, sound.Network.Node(nil), Config{}).startServing()
		config := p2ptest.Config(empty.host)
		config.PeersTarget = 2
		archive := prepareOn(t, config, sound, Config{}).startServing()
		for range 3 {
			prepare(t, sound.Network.Node(nil), Config{}, archive).startServing()
		}
		time.Sleep(time.Minute)
		if node.Block(node.HashAt(2)) != nil {
			t.Fatal("the block is sound")
		}
		e := prepare(t, node, Config{}, empty, archive).start()
		p2ptest.Await(t, "it has the block again", func() bool { return len(node.Damaged()) == 0 })
		if e.host.Remote(archive.host.ID()).IsPeer {
			t.Error("the archive had room")
		}
	})
}
