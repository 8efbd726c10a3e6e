package catchup

import (
	"context"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/catchup/planner"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// The line carries the first, short answer of a proof, but no long one in time.
func TestANodeServesNoForkWhileItsPeersAreSlowToProveAChainWithRecentWork(t *testing.T) {
	p2ptest.Bubble(t, proveSlowly)
}

func proveSlowly(t *testing.T) {
	network := chaintest.NewNetwork(t)
	honest, forked := network.Node(nil), network.Node(nil)
	best, fork := honest.GenesisBlock(), forked.GenesisBlock()
	for range 1200 {
		best = honest.Mine(best)
	}
	fork = forked.Make(ledger.KindWork, fork, best.Header.TimeMs-fork.Header.TimeMs)
	forked.Take(fork)
	fork = chaintest.Last(forked.Extend(ledger.KindWork, fork, 5))
	node, source := start(t, forked), newServer(honest.Chain)
	status := peers.Status{Head: best.Header.Ref(), LastWork: best.Header.Ref(), Work: best.Header.TotalWork, Serving: true}
	stranger(t, node, status, func(e *engine) {
		tamper(e, "headers/1", func(ctx context.Context, wanted *span) (*headerList, error) {
			takes := 28 * time.Second
			if wanted.Count == headersMax {
				takes = time.Minute
			}
			if !await.Sleep(ctx, takes) {
				return nil, ctx.Err()
			}
			return source.headers(ctx, wanted)
		})
	})
	node.awaitPeers(1)
	justMined(network, fork)
	for began := time.Now(); time.Since(began) < 80*time.Second; time.Sleep(lookEvery) {
		if node.Status().Syncing.IsZero() {
			t.Fatalf("after %v it serves its own fork", time.Since(began))
		}
	}
}

// The line brings 16 headers a second, as one of 64 kbit/s does.
func TestANodeCatchesUpOnALineTooNarrowForAFullAnswerOfHeaders(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		source := prepare(t, network.Node(nil), Config{})
		best := chaintest.Last(source.Extend(ledger.KindWork, source.GenesisBlock(), headersMax+200))
		justMined(network, best)
		tamper(source, "headers/1", func(ctx context.Context, wanted *span) (*headerList, error) {
			if !await.Sleep(ctx, time.Duration(wanted.Count)*time.Second/16) {
				return nil, ctx.Err()
			}
			return source.honest().headers(ctx, wanted)
		})
		node := start(t, network.Node(nil), source.startServing())
		for began := time.Now(); node.Head() != best.Header; time.Sleep(time.Second) {
			if time.Since(began) > 5*time.Minute {
				t.Fatalf("after five minutes it has %d of %d blocks", node.Head().Height, best.Header.Height)
			}
		}
	})
}

func TestQuickAnswersUndoWhatAWithheldOneDidToThePortionOfHeaders(t *testing.T) {
	var p portion
	if p.failed(headersMax, time.Second); p.get() != headersMax {
		t.Errorf("after a quick refusal it is %d", p.get())
	}
	for range 5 {
		p.failed(p.get(), time.Minute)
	}
	for _, want := range []uint32{portionMin, 6 * portionMin, headersMax} {
		if p.get() != want {
			t.Errorf("it is %d, want %d", p.get(), want)
		}
		p.came(int(want), 500*time.Millisecond)
	}
}

func TestWorkThatIsShownAgainAndAgainHoldsAHeadBackOnlyOnce(t *testing.T) {
	for name, c := range map[string]struct{ datedS, wantS int64 }{"old": {-3600, 10}, "new": {0, 200}, "dated ahead": {3600, 10}} {
		var s standing
		v := freshSurvey().add(3, false, 99).failing()
		v.shown = []planner.Shown{{Hashes: 50 * blockWork, SinceMs: v.nowMs + uint64(c.datedS*1000)}}
		var heldS int64
		for ; s.doubt(v) != "" && heldS < 1000; heldS++ {
			v.now, v.nowMs, v.dueMs = v.now.Add(time.Second), v.nowMs+1000, v.dueMs+1000
			v.head.TimeMs, v.runMs = v.nowMs, v.nowMs
		}
		if heldS < c.wantS || heldS > c.wantS+10 {
			t.Errorf("%s: it served after %d s, want %d", name, heldS, c.wantS)
		}
	}
}
