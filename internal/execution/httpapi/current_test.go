package httpapi

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/engine"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// finalizedReads all say that no later block is final.
func finalizedReads() []string {
	return []string{
		accountPath(shop), proofPath(shop), feedPath(shop), feedPath(shop) + "?cursor=now", feedPath(shop) + "?order=newest", "/v1/feed",
		"/v1/blocks/finalized", "/v1/ledger?from=finalized", "/v1/finality?", "/v1/headers?", accountPath(shop) + "/extract",
	}
}

// hear is the consensus process's report that over a third of the stake last voted at the node's position then.
func (n *node) hear(atMs uint64) {
	n.contact.Store(&engine.Contact{At: time.Now(), Report: engineapi.Report{ConfirmedMs: atMs}})
}

func TestUnderItsLeaseACutOffNodeSaysNothingOfNowAndYetTakesTransfers(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		transfer, id := n.sign(nil)
		n.post(transfer, "")
		head := n.propose()
		n.nowMs.Add(1500)
		n.get(byID(id)).wantStatus(200, "included head")
		if got := decode[rest.Account](n.get(accountPath(shop)), 200); got.Age != (rest.Age{AgeMs: blockMs + 1500}) {
			t.Errorf("got %+v", got)
		}

		n.nowMs.Add(1)
		n.hear(head.Header.TimeMs)
		for _, path := range append(finalizedReads(),
			accountPath(shop)+"?at=head", accountPath(shop)+"?at=head&max_age=1h", accountPath(shop)+"?min_height=4", accountPath(shop)+"?at=5",
			"/v1/blocks/head", "/v1/blocks/5", "/v1/blocks/6", "/v1/blocks/"+head.Header.Hash().String(),
			byID(id), byID(wire.Hash{1}), byID(wire.Hash{1})+"/receipt",
		) {
			n.get(path).wantProblem(503, rest.CodeSyncing)
		}
		if status := decode[rest.Status](n.get("/v1/status"), 200); !status.Syncing || status.Head != nil || status.Finalized != nil {
			t.Errorf("got %+v", status)
		}
		for _, block := range decode[rest.Tree](n.get("/v1/tree"), 200).Blocks {
			if block.View == rest.ViewHead {
				t.Errorf("the tree has %+v", block)
			}
		}
		unfunded, _ := n.sign(nil)
		unfunded.Sign(n.Chain.ChainID(), strangerKey)
		n.post(unfunded, "").wantProblem(503, rest.CodeSyncing)

		another, _ := n.sign(nil)
		n.post(another, "").wantStatus(202, "pending")
		n.post(transfer, "").wantStatus(202, "pending")
		n.hear(head.Header.TimeMs) // The last report has grown old.
		decode[rest.Ready](n.get("/readyz"), 200)
	})
}

func TestACutOffNodeServesWhatIsFinalToOneWhoNamesAHeightOrAcceptsAnAge(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		const dayMs = 24 * 3600 * 1000
		n := stakedNode(t, nil)
		n.nowMs.Add(dayMs)
		for _, path := range finalizedReads() {
			n.get(path).wantProblem(503, rest.CodeSyncing)
		}
		stale := rest.Age{AgeMs: dayMs, Stale: true}
		for path, want := range map[string]rest.Age{
			accountPath(shop) + "?max_age=25h": stale, "/v1/blocks/finalized?max_age=25h": stale,
			proofPath(shop) + "?max_age=25h": {AgeMs: dayMs + blockMs, Stale: true}, // It is of the terminal block.
			feedPath(shop) + "?cursor=1-0":   stale, accountPath(shop) + "?at=4": {}, "/v1/blocks/4": {},
		} {
			if got := decode[rest.Age](n.get(path), 200); got != want {
				t.Errorf("%s has %+v", path, got)
			}
		}
		for _, path := range []string{"/v1/ledger?from=4", "/v1/ledger?max_age=25h", "/v1/finality?height=4", "/v1/headers?from=4", accountPath(shop) + "/extract?from=4"} {
			if got := n.get(path); got.status != 200 {
				t.Errorf("%s gives %s", path, got.body)
			}
		}
	})
}

func TestAReadWaitsForALateBlock(t *testing.T) {
	for _, query := range []string{"", "?at=head", "?at=5", "?min_height=5"} {
		t.Run(query, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				n := stakedNode(t, nil)
				if query == "" || query == "?at=head" {
					n.nowMs.Add(1600)
				}
				defer after(2500*time.Millisecond, func() { n.payShop(1) })()
				if got := decode[rest.Account](n.get(accountPath(shop)+query), 200); got.Block.Height != 5 && query != "" || got.Stale {
					t.Errorf("%q gave %+v", query, got)
				}
			})
		})
	}
}

func TestAWaitByIDIsNotFollowedByAWaitForTheHead(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		_, id := n.sign(nil)
		n.nowMs.Add(1600)
		began := time.Now()
		n.get(byID(id)+"?wait=3s").wantProblem(503, rest.CodeSyncing)
		if took := time.Since(began); took > 3500*time.Millisecond {
			t.Errorf("a wait of 3 s took %v of virtual time", took)
		}
	})
}

func TestANodeThatDoesNotReachAHeightSaysSo(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		n.propose()
		decode[rest.Account](n.get(accountPath(shop)+"?at=head&min_height=5"), 200)
		for _, query := range []string{"?min_height=5", "?at=head&min_height=6", "?min_height=1000"} {
			n.get(accountPath(shop)+query).wantProblem(503, rest.CodeSyncing)
		}
		n.get(accountPath(shop)+"?at=5").wantProblem(404, rest.CodeUnknownBlock)
		n.get(accountPath(shop)+"?min_height=soon").wantProblem(400, rest.CodeMalformed)
	})
}

func TestInAStallANodeThatIsInTouchAnswersAndSaysStale(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		for _, ms := range []uint64{5000, 60_000} { // Before the consensus layer calls it a stall, and after.
			n.nowMs.Add(ms)
			n.choose(engineapi.ForkChoice{Head: n.head(), Stalled: ms > 16_000})
			n.hear(n.nowMs.Load())
			want := rest.Age{AgeMs: n.nowMs.Load() - n.Chain.Head().TimeMs, Stale: true}
			for _, path := range []string{accountPath(shop), proofPath(shop), feedPath(shop), "/v1/blocks/finalized", "/v1/status"} {
				want := want
				if path == proofPath(shop) {
					want.AgeMs += blockMs // It is of the terminal block.
				}
				if got := decode[rest.Age](n.get(path), 200); got != want {
					t.Errorf("%s has %+v", path, got)
				}
			}
			n.get(accountPath(shop)+"?at=head").wantProblem(503, rest.CodeSyncing)
			n.get(byID(wire.Hash{1})).wantProblem(404, rest.CodeUnknownTransfer)
		}
		n.nowMs.Add(8000) // Then it is cut off, and its lease goes on for a while.
		n.choose(engineapi.ForkChoice{Head: n.head(), Stalled: true})
		n.get(accountPath(shop)).wantProblem(503, rest.CodeSyncing)
	})
}

func TestANodeThatIsInTouchAndNamesNoMinedHeadStillSaysPending(t *testing.T) {
	n := workNode(t, func(o *options) { o.legacy = true })
	transfer, id := n.sign(nil)
	n.post(transfer, "")
	n.mine()
	n.Chain.SetSaidHandedOff(true)
	n.get("/v1/blocks/head").wantProblem(503, rest.CodeSyncing)
	n.get(byID(id)).wantStatus(200, "pending")
}

func TestAnAnswerHasTheAgeOfItsOwnBlockThoughANewerOneHasComeSince(t *testing.T) {
	n := stakedNode(t, nil)
	readAtMs := n.Chain.Head().TimeMs
	n.nowMs.Add(60_000)
	n.finalize(n.propose())
	if got := n.ageOf(query.ViewFinalized, readAtMs); got != (rest.Age{AgeMs: 60_000 + blockMs, Stale: true}) {
		t.Errorf("got %+v", got)
	}
}

// A cut has healed, and its backlog comes oldest first. The consensus layer vouches for every head on the way.
func TestNoHeadOfABacklogIsServedHoweverOftenTheNodeIsCutOff(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		for range 5 {
			for _, lagMs := range []uint64{9000, 3900, 2400, 1000} {
				madeMs := n.nowMs.Load() + blockMs
				block := n.buildAt(madeMs, madeMs+lagMs)
				n.choose(engineapi.ForkChoice{Head: block.Header.Hash()})
				if got := n.get("/v1/blocks/head"); (got.status == 200) != (lagMs < 2000) {
					t.Fatalf("a head that came %d ms late gave %s", lagMs, got.body)
				}
			}
			for range 2 {
				n.propose()
			}
		}
	})
}

// To such a node every block is late, and it must not stop for good. It could not tell a longer lag from a backlog.
func TestANodeOnASlowLineOrAFastClockServesItsHeadUnlessThatIsFourSecondsOld(t *testing.T) {
	for lagMs, want := range map[uint64]int{2500: 200, 4100: 503} {
		t.Run(fmt.Sprint(lagMs), func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				n := stakedNode(t, nil)
				for range 40 {
					madeMs := n.Chain.Head().TimeMs + 500
					n.choose(engineapi.ForkChoice{Head: n.buildAt(madeMs, madeMs+lagMs).Header.Hash()})
				}
				if got := n.get("/v1/blocks/head"); got.status != want {
					t.Errorf("got %s", got.body)
				}
			})
		})
	}
}

// On very slow links every node gets every block late. One slow payload in two is only an absent proposer.
func TestAHeadLivesLongerOnlyWhileTheWholeChainIsSlow(t *testing.T) {
	for name, c := range map[string]struct {
		gapsMs        []uint64
		lagMs, idleMs uint64
		want          int
	}{
		"slow links":                    {[]uint64{2000}, 4500, 2500, 200},
		"few blocks, and then a cut":    {[]uint64{2000}, 500, 1600, 503},
		"slow links, and then a cut":    {[]uint64{2000}, 4500, 4100, 503},
		"absent proposers, and a cut":   {[]uint64{2000, 750}, 2000, 1600, 503},
		"a crawl, and then a cut":       {[]uint64{6000}, 3500, 4600, 503},
		"a crawl, with a block to come": {[]uint64{6000}, 3500, 4400, 200},
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				n := stakedNode(t, nil)
				for i := range 60 {
					madeMs := n.Chain.Head().TimeMs + c.gapsMs[i%len(c.gapsMs)]
					n.choose(engineapi.ForkChoice{Head: n.buildAt(madeMs, madeMs+c.lagMs).Header.Hash()})
				}
				n.nowMs.Add(c.idleMs)
				head := n.Chain.Head()
				n.choose(engineapi.ForkChoice{Head: head.Hash()}) // It renews the lease.
				if got := n.get("/v1/blocks/head"); got.status != c.want {
					t.Errorf("got %s", got.body)
				}
				n.hear(head.TimeMs)
				if got := n.get("/readyz"); got.status != 200 {
					t.Errorf("/readyz gives %s", got.body)
				}
			})
		})
	}
}

// The chain has become quick again, and a node that lags follows it several blocks at a time.
func TestALongerLifeEndsWithTheSlowSpellThoughTheHeadMovesInLeaps(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		const lagMs = 4500
		for range 60 {
			madeMs := n.Chain.Head().TimeMs + 2000
			n.choose(engineapi.ForkChoice{Head: n.buildAt(madeMs, madeMs+lagMs).Header.Hash()})
		}
		tip := n.Chain.Head()
		for range 3 {
			block, err := n.Chain.Build(builder.Request{Kind: ledger.KindStaked, Parent: tip.Hash(), TimeMs: tip.TimeMs + 500, FeeAccount: maker, Version: n.version})
			n.check(err)
			n.check(n.Chain.Import(block))
			tip = block.Header
		}
		n.nowMs.Store(tip.TimeMs + lagMs)
		n.choose(engineapi.ForkChoice{Head: tip.Hash()})
		n.get("/v1/blocks/head").wantProblem(503, rest.CodeSyncing)
	})
}

// Such a node refuses every read about now, so a load balancer must not be told to send it any.
func TestANodeToWhichEveryBlockComesTooLateIsNotReadyAndNamesItsClock(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		follow := func(blocks int, lagMs uint64, ready bool) {
			t.Helper()
			for range blocks {
				madeMs := max(n.Chain.Head().TimeMs, n.nowMs.Load()-lagMs) + 500
				n.choose(engineapi.ForkChoice{Head: n.buildAt(madeMs, madeMs+lagMs).Header.Hash()})
			}
			n.hear(n.Chain.Head().TimeMs)
			if got, cause := n.get("/readyz"), n.Handoff().Sync.Cause; (got.status == 200) != ready || (cause != "clock") != ready {
				t.Fatalf("after %d blocks that were %d ms late the cause is %q, and /readyz gives %s", blocks, lagMs, cause, got.body)
			}
		}
		follow(40, 3500, true)
		follow(32, 4100, true)
		follow(1, 4100, false)
		follow(1, 3500, true)
		follow(1, 60_000, true)
	})
}

// After a cut or a pause, blocks can be executed well before their finalizations are.
func TestAFinalizedBlockThatTrailsARecentHeadIsStale(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		want := func(stale bool) {
			t.Helper()
			for _, path := range []string{accountPath(shop), proofPath(shop), feedPath(shop), "/v1/blocks/finalized", "/v1/status"} {
				if got := decode[rest.Age](n.get(path), 200); got.Stale != stale {
					t.Errorf("%s has %+v", path, got)
				}
			}
		}
		extend := func(afterMs uint64) *ledger.Block {
			madeMs := n.nowMs.Load() + afterMs
			block := n.buildAt(madeMs, madeMs)
			n.choose(engineapi.ForkChoice{Head: block.Header.Hash()})
			return block
		}
		extend(4000) // A proposer has missed its turn, and nothing newer can be final yet.
		want(false)
		extend(1500)
		want(false)
		head := extend(100)
		want(true)
		n.finalize(head)
		want(false)
	})
}

// buildAt makes a payload of one date, and leaves the clock at another.
func (n *node) buildAt(madeMs, arrivesMs uint64) *ledger.Block {
	block, err := n.Chain.Build(builder.Request{Kind: ledger.KindStaked, Parent: n.head(), TimeMs: madeMs, FeeAccount: maker, Version: n.version})
	n.check(err)
	n.nowMs.Store(arrivesMs)
	n.check(n.Chain.Import(block))
	return block
}

func TestANodeThatCanPassNoTransferOnIsNotReadyAndStillServesReads(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		n.hear(n.nowMs.Load())
		decode[rest.Ready](n.get("/readyz"), 200)
		n.WhyStranded = func() readiness.Reason { return readiness.Peers.Because("no peers") }
		transfer, _ := n.sign(nil)
		n.post(transfer, "").wantProblem(503, rest.CodeSyncing)
		n.get("/readyz").wantProblem(503, rest.CodeSyncing)
		decode[rest.Account](n.get(accountPath(shop)+"?at=head"), 200)
	})
}

// Its miners may have reached the caller's height on a chain that the network has left.
func TestAMinedHeadThatIsInDoubtDeniesNothingAndMeetsNoHeight(t *testing.T) {
	for name, doubt := range map[string]func(*node){
		"left behind":          func(n *node) { n.Chain.SetSaidHandedOff(true) },
		"the miners have quit": func(n *node) { n.Chain.SetPeering(true, readiness.Mining.Because("too few blocks")) },
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				n := workNode(t, func(o *options) { o.legacy = true })
				transfer, id := n.sign(nil)
				unfunded, _ := n.sign(nil)
				unfunded.Sign(n.Chain.ChainID(), strangerKey)
				n.get(byID(id)+"?min_height=1").wantProblem(404, rest.CodeUnknownTransfer)
				n.post(unfunded, "").wantProblem(409, rest.CodeUnfunded)

				doubt(n)
				n.get(byID(id)).wantProblem(503, rest.CodeSyncing)
				n.post(unfunded, "").wantProblem(503, rest.CodeSyncing)
				n.post(transfer, "").wantStatus(202, "pending")
				n.get(byID(id)).wantStatus(200, "pending")
				n.get(byID(id)+"?min_height=1").wantProblem(503, rest.CodeSyncing)
			})
		})
	}
}
