package catchup

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// comeBack starts two engines together after some block times, and one has mined a few blocks before any peer answers.
// The other answers first. If there was a blackout, nobody else has more. The others are not started.
func comeBack(t *testing.T, away uint64, blackout bool) (_ *engine, _ *chaintest.Node, head *ledger.Block) {
	net := chaintest.NewNetwork(t)
	others, returned, companion := net.Node(nil), net.Node(nil), net.Node(nil)
	shared := others.Extend(ledger.KindWork, others.GenesisBlock(), 5)
	returned.Take(shared...)
	companion.Take(shared...)
	resumed := returned.Make(ledger.KindWork, chaintest.Last(shared), away*chaintest.BlockTimeMs)
	want := chaintest.Last(returned.Extend(ledger.KindWork, resumed, 3))
	if !blackout {
		want = chaintest.Last(others.Extend(ledger.KindWork, chaintest.Last(shared), int(away)+3))
	}
	justMined(net, want)

	return start(t, returned, start(t, companion)), others, want
}

func TestANodeDoesNotServeWhatItHasJustMinedOnAStaleHeadBeforeOthersCanAnswer(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock, or the others might really come too late")
	}
	for name, c := range map[string]struct {
		away     uint64
		blackout bool
	}{
		"after a blackout": {130, true}, "others mined on": {130, false}, "after a short absence": {15, false},
		"after one that might be chance": {freshRunAge - 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				node, others, want := comeBack(t, c.away, c.blackout)
				for range 50 {
					if time.Sleep(100 * time.Millisecond); !c.blackout && node.Status().Syncing.IsZero() {
						t.Fatalf("it serves block %d, and the others are at %d", node.Head().Height, want.Header.Height)
					}
				}
				start(t, others, node)
				node.awaitServing()
				node.WantHead(want)
			})
		})
	}
}

// A process that wakes from a pause accepts the calls that have waited for it before it next announces its status.
func TestANewPeerIsNotToldThatANodeServesOnceItHasStopped(t *testing.T) {
	for name, serves := range map[string]bool{"it has stopped": false, "it still does": true} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				net := chaintest.NewNetwork(t)
				woken := prepare(t, net.Node(nil), Config{})
				woken.SetPeering(true, readiness.Reason{})
				stop := p2ptest.Start(t, woken.peers.Run)
				time.Sleep(time.Second)
				stop()
				woken.SetPeering(serves, readiness.Reason{})

				returner := prepare(t, net.Node(nil), Config{}, woken.run(woken.host.Run)).startServing()
				returner.awaitPeers(1)
				if told := returner.peers.All()[0].Serving; told != serves {
					t.Errorf("it was told that its peer serves: %v", told)
				}
			})
		})
	}
}
