package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	merchant "github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/engine"
	"github.com/larchmont-pay/larchmont/internal/merchant/statement"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// after runs work in a while, and returns what waits for that.
func after(span time.Duration, work func()) (wait func()) {
	done := make(chan struct{})
	time.AfterFunc(span, func() { defer close(done); work() })
	return func() { <-done }
}

// The node's clock stands still and its lease holds, as after a short pause, or on a machine that is put back with its
// memory and its clock. So nothing tells it that the others have gone on.
func TestANodeThatWronglyBelievesItIsAtTheHeadGivesNoFreshAnswer(t *testing.T) {
	for _, path := range []string{accountPath(shop), proofPath(shop), feedPath(shop), "/v1/feed", "/v1/blocks/finalized", "/v1/blocks/head"} {
		t.Run(path, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				n := stakedNode(t, nil)
				decode[map[string]any](n.get(path), 200)
				age := time.Second
				if path == proofPath(shop) {
					n.idle()
					age += ledger.RootLag * blockMs * time.Millisecond
				}
				decode[map[string]any](n.get(fmt.Sprint(path, "?max_age=", age)), 200)
				n.get(path+"?fresh=true").wantProblem(503, rest.CodeSyncing)
			})
		})
	}
}

func TestAFreshReadWaitsForABlockThatIsDatedOverTwoSecondsAfterIt(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		twoSales := func() { n.payShop(1); time.Sleep(time.Second); n.payShop(1) } // The first is just 2 s after the call.
		sold := after(time.Second, twoSales)
		if got := decode[rest.Account](n.get(accountPath(shop)+"?fresh=true"), 200); got.Balance != 20 {
			t.Errorf("got %+v", got)
		}
		sold()
		for range 3 { // Now reaches 4 s and a block back.
			n.payShop(0)
		}
		sold = after(time.Second, twoSales)
		if got := decode[rest.Feed](n.get(feedPath(shop)+"?fresh=true&cursor=now"), 200); len(got.Transfers) != 2 {
			t.Errorf("from now it lists %d transfers, and two were paid while it waited", len(got.Transfers))
		}
		sold()
		n.get(accountPath(shop)+"?fresh=true&max_age=1h").wantProblem(503, rest.CodeSyncing) // The stricter one counts.
		n.nowMs.Add(31_000)
		n.get(accountPath(shop)+"?max_age=30s").wantProblem(503, rest.CodeSyncing)
		for _, query := range []string{"?fresh=yes", "?max_age=30", "?max_age=-1s"} {
			n.get(accountPath(shop)+query).wantProblem(400, rest.CodeMalformed)
		}
	})
}

// Each block here was made before the call, and only the slow clock makes it seem new.
func TestANodeThatCanTellThatItsClockIsSlowGivesNoFreshAnswer(t *testing.T) {
	const slowMs = 60_000
	for name, story := range map[string]func(n *node, old *ledger.Block) (query string, meanwhile func()){
		"its block is dated ahead": func(*node, *ledger.Block) (string, func()) { return "fresh=true", func() {} },
		"the clock is put right during the call": func(n *node, old *ledger.Block) (string, func()) {
			return "fresh=true", func() { n.stepMs.Store(0); n.finalize(old) }
		},
		"the clock reaches that date during the call": func(n *node, old *ledger.Block) (string, func()) {
			n.nowMs.Add(slowMs - 8000)
			return "fresh=true", func() { n.nowMs.Add(8000); n.finalize(old) }
		},
		"only the consensus layer can tell": func(n *node, old *ledger.Block) (string, func()) {
			n.nowMs.Add(slowMs)
			n.choose(engineapi.ForkChoice{Head: old.Header.Hash(), ClockBehind: true})
			return "max_age=30s", func() {}
		},
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				n := stakedNode(t, nil)
				old := n.propose()
				n.stepMs.Store(-slowMs)
				query, meanwhile := story(n, old)
				defer after(time.Second, meanwhile)()
				n.get(accountPath(shop)+"?at=finalized&"+query).wantProblem(503, rest.CodeSyncing)
			})
		})
	}
}

// Its proposer was late, so it may hold what was paid after the call.
func TestNowHasABlockThatComesDuringTheWaitAndIsDatedBefore(t *testing.T) {
	for name, lateMs := range map[string]uint64{"slow": 600, "hung": 20_000} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				n := stakedNode(t, nil)
				transfer, id := n.sign(nil)
				n.post(transfer, "").wantStatus(202, "pending")
				late := n.build(ledger.KindStaked, n.head())
				n.nowMs.Add(lateMs)
				defer after(time.Second, func() {
					n.choose(engineapi.ForkChoice{Head: late.Header.Hash()})
					n.propose()
					n.payShop(0)
				})()
				got := decode[rest.Feed](n.get(feedPath(shop)+"?fresh=true&cursor=now"), 200)
				if len(got.Transfers) != 1 || *got.Transfers[0].ID != id {
					t.Errorf("it lists %+v", got.Transfers)
				}
			})
		})
	}
}

// A machine that wakes finds that the time of day has gone on, and its monotonic clock has not.
func TestNowHasWhatWasPaidWhileTheMachineWasSuspended(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		defer after(time.Second, func() {
			n.payShop(1)
			synctest.Wait()
			fellAsleepMs := n.nowMs.Load()
			for range 8 {
				n.propose()
			}
			n.sleptMs.Store(int64(n.nowMs.Load() - fellAsleepMs))
			for range 8 {
				n.payShop(0)
				synctest.Wait()
			}
		})()
		if got := decode[rest.Feed](n.get(feedPath(shop)+"?fresh=true&cursor=now"), 200); len(got.Transfers) != 1 {
			t.Errorf("it lists %d transfers, and one was paid while it waited", len(got.Transfers))
		}
	})
}

// Such a node may be on a fork with its own miners, or on a shadow chain.
func TestNoMinedHeadIsEverFresh(t *testing.T) {
	for _, legacy := range []bool{false, true} {
		n := workNode(t, func(o *options) { o.legacy = legacy })
		n.get(accountPath(shop)+"?at=head&fresh=true").wantProblem(409, rest.CodeNoFinalityYet)
		_, balanceErr := n.behind(proving, honest).Account(t.Context(), shop, rest.ViewFinalized)
		_, listErr := n.behind(trusting, honest).Search(t.Context(), merchant.Query{Account: shop})
		if !errors.Is(balanceErr, merchant.ErrNoFinality) || !errors.Is(listErr, merchant.ErrNoFinality) {
			t.Errorf("a balance gave %v, and a list %v", balanceErr, listErr)
		}
	}
}

func TestAClientCannotTellThroughACutOffNodeIfEitherClockIsRight(t *testing.T) {
	const hourMs = 3_600_000
	for name, test := range map[string]struct {
		ourErrorMs, itsErrorMs int64
		trusted, noClock       bool
	}{
		"both are right": {}, "it is trusted": {trusted: true}, "ours is slow": {ourErrorMs: -hourMs},
		"its own is slow": {itsErrorMs: -hourMs}, "ours is slow, and it gives no time": {ourErrorMs: -hourMs, noClock: true},
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				n := stakedNode(t, nil)
				c := n.behind(func(c *merchant.Config) {
					c.MaxAge, c.TrustNodes = 0, test.trusted
					c.Now = func() time.Time { return time.UnixMilli(int64(n.nowMs.Load()) + test.ourErrorMs) }
				}, func(r *http.Request) any {
					if !test.noClock || r.URL.Path != "/v1/status" {
						return nil
					}
					status := decode[rest.Status](n.get(r.URL.Path), 200)
					status.TimeMs = 0
					return status
				})
				// It gets some old blocks during the call, as when a cut heals.
				n.propose()
				old := n.propose()
				n.nowMs.Add(75_000)
				n.stepMs.Store(test.itsErrorMs)
				if !test.noClock {
					defer after(time.Second, func() { n.finalize(old) })()
				}
				_, balanceErr := c.Account(t.Context(), shop, rest.ViewFinalized)
				_, listErr := c.Search(t.Context(), merchant.Query{Account: shop})
				_, statementErr := statement.Fetch(t.Context(), c, shop, statement.Period{}, time.Minute)
				for _, err := range []error{balanceErr, listErr, statementErr} {
					if !errors.Is(err, merchant.ErrNotFresh) {
						t.Errorf("got %v", err)
					}
				}
			})
		})
	}
}

func TestNeitherALiarsOldProofNorItsClockKeepsBackAFreshBalance(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		old, status := decode[rest.BalanceProof](n.get(proofPath(shop)), 200), decode[rest.Status](n.get("/v1/status"), 200)
		n.payShop(1)
		status.Finalized = nil
		for _, timeMs := range []uint64{1, 2 * genesisMs, 1<<63 - 1} {
			status := status
			status.TimeMs = timeMs
			liar := func(r *http.Request) any {
				return map[string]any{"/v1/status": status, proofPath(shop): old}[r.URL.Path]
			}
			moved := after(2*time.Second, func() {
				for range 2 + ledger.RootLag {
					n.payShop(0)
					time.Sleep(blockMs * time.Millisecond)
				}
			})
			got, err := n.behind(func(c *merchant.Config) { c.MaxAge = 0 }, liar, honest).Account(t.Context(), shop, rest.ViewFinalized)
			if moved(); err != nil || got.Balance != 10 {
				t.Errorf("beside a liar whose time is %d: %+v, %v", timeMs, got, err)
			}
		}
	})
}

func TestACutOffNodeWithASlowClockKeepsToAMaxAge(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		n.stepMs.Store(-60_000)
		n.get("/v1/status") // It notices the jump, which is long past by the next call.
		n.nowMs.Add(70_000)
		n.get(accountPath(shop)+"?at=finalized&max_age=30s").wantProblem(503, rest.CodeSyncing)
		if got := decode[rest.Account](n.get(accountPath(shop)+"?max_age=80s"), 200); got.Age != (rest.Age{AgeMs: 70_000, Stale: true}) {
			t.Errorf("got %+v", got)
		}
	})
}

// Blocks come as late as the clock is slow, so none is dated ahead of it, and each seems new.
func TestASlowLineDoesNotHideASlowClockFromAFreshRead(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		const slowByMs = 4000
		n := stakedNode(t, nil)
		n.hearPeersAhead(slowByMs)
		sold := after(time.Second, func() {
			for range 4 { // The first two were dated before the call, by the true time, and the third just 2 s after it.
				n.payShop(1)
				time.Sleep(time.Second)
			}
		})
		if got := decode[rest.Account](n.get(accountPath(shop)+"?fresh=true"), 200); got.Balance != 40 {
			t.Errorf("got %+v", got)
		}
		sold()
		n.get(accountPath(shop)+"?max_age=3s").wantProblem(503, rest.CodeSyncing)
		decode[rest.Account](n.get(accountPath(shop)+"?max_age=5s"), 200)
	})
}

func TestAFreshReadWaitsUntilTheClockHasBeenComparedWithPeers(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		n.contact.Store(&engine.Contact{At: time.Now(), Report: engineapi.Report{Syncing: readiness.Peers.Because("asking peers for their heads")}})
		decode[rest.Account](n.get(accountPath(shop)+"?max_age=1m"), 200)
		defer after(time.Second, func() {
			for sale := range 3 {
				if sale == 2 {
					n.hearPeersAhead(0)
				}
				n.payShop(1)
				time.Sleep(time.Second)
			}
		})()
		if got := decode[rest.Account](n.get(accountPath(shop)+"?fresh=true"), 200); got.Balance < 20 || !n.Contact().Report.Syncing.IsZero() {
			t.Errorf("got %+v", got)
		}
	})
}

// The call lay in its socket from the start of the pause. All that is made meanwhile is here when the handler begins.
func TestNowHasWhatWasPaidWhileTheCallLayUnread(t *testing.T) {
	for name, c := range map[string]struct {
		blocks           int
		slept, refused   bool
		reports, entries int
	}{
		"a pause":                     {blocks: 8, entries: 1},
		"it has reported since":       {blocks: 8, reports: 2, entries: 1},
		"a suspension":                {blocks: 8, slept: true, reports: 1, entries: 1},
		"the pause is long past":      {blocks: 8, reports: 7},
		"too long a pause to go back": {blocks: waitedBlocksMax, refused: true},
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				n := stakedNode(t, func(o *options) { o.noticesPauses = true })
				n.Chain.SetPeering(true, readiness.Reason{})
				beganMs := n.nowMs.Load()
				n.payShop(1)
				for range c.blocks {
					n.payShop(0)
				}
				if c.slept {
					n.sleptMs.Store(int64(n.nowMs.Load() - beganMs))
				}
				for range c.reports {
					n.Chain.SetPeering(true, readiness.Reason{})
					n.nowMs.Add(1000)
				}
				defer after(time.Second, func() { n.payShop(0); n.payShop(0) })()
				got := n.get(feedPath(shop) + "?fresh=true&cursor=now")
				if c.refused {
					got.wantProblem(503, rest.CodeSyncing)
				} else if feed := decode[rest.Feed](got, 200); len(feed.Transfers) != c.entries {
					t.Errorf("it lists %d transfers", len(feed.Transfers))
				}
			})
		})
	}
}
