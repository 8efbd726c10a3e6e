package httpapi

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/engine"
	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// wantOnlyStaleAnswers requires that all which rests on the head is marked, or not said. The head's chain holds that transfer.
func (n *node) wantOnlyStaleAnswers(included wire.Hash) {
	n.t.Helper()
	for _, path := range []string{
		"/v1/blocks/head", fmt.Sprint("/v1/blocks/", n.Chain.Head().Height), accountPath(shop) + "?at=head",
		"/v1/blocks/finalized", accountPath(shop), feedPath(shop), "/v1/status",
	} {
		if got := decode[rest.Age](n.get(path), 200); !got.Stale {
			n.t.Errorf("%s has %+v", path, got)
		}
	}
	for _, block := range decode[rest.Tree](n.get("/v1/tree"), 200).Blocks {
		if block.View == rest.ViewHead {
			n.t.Errorf("the tree has %+v", block)
		}
	}
	n.get(byID(included)).wantStatus(200, "pending")
	n.get(byID(wire.Hash{1})).wantProblem(503, rest.CodeSyncing)
	n.get(byID(wire.Hash{1})+"/receipt").wantProblem(503, rest.CodeSyncing)
	unfunded, _ := n.sign(nil)
	unfunded.Sign(n.Chain.ChainID(), strangerKey)
	n.post(unfunded, "").wantProblem(503, rest.CodeSyncing)
}

func (n *node) includeOne() wire.Hash {
	transfer, id := n.sign(nil)
	n.post(transfer, "")
	n.propose()
	return id
}

// follow makes a head that is dated so long after the last, and comes so long after its date by the node's clock.
func (n *node) follow(gapMs, lagMs int64) {
	madeMs := int64(n.Chain.Head().TimeMs) + gapMs
	n.choose(engineapi.ForkChoice{Head: n.buildAt(uint64(madeMs), uint64(madeMs+lagMs)).Header.Hash()})
}

func (n *node) hearPeersAhead(byMs int64) {
	n.contact.Store(&engine.Contact{At: time.Now(), Report: engineapi.Report{ClockOffsetMs: -byMs}})
}

// A node that has just started has yet to learn how late blocks usually seem on its clock.
func TestANodeThatStartsOnASlowClockRefusesAnOldHead(t *testing.T) {
	for slowByMs, trueAgeMs := range map[int64]int64{3000: 3700, 1900: 3000, 3_600_000: 3_600_500} {
		t.Run(fmt.Sprint(slowByMs), func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				n := stakedNode(t, nil)
				id := n.includeOne()
				n.hearPeersAhead(slowByMs)
				n.follow(blockMs, trueAgeMs-slowByMs)
				for _, path := range []string{"/v1/blocks/head", accountPath(shop) + "?at=head", "/v1/blocks/finalized", byID(id), byID(wire.Hash{1})} {
					n.get(path).wantProblem(503, rest.CodeSyncing)
				}
			})
		})
	}
}

// handOffAfter mines blocks that each come so long after their dates, and then takes the first payload after another such lag.
func (n *node) handOffAfter(minedLagMs, payloadLagMs int64) {
	for n.Chain.Status().Terminal == nil {
		madeMs := n.Chain.Head().TimeMs + blockMs
		block, err := n.Chain.Build(builder.Request{Kind: ledger.KindWork, Parent: n.head(), TimeMs: madeMs, FeeAccount: maker})
		n.check(err)
		work.Search(&block.Header, 1<<32)
		n.nowMs.Store(uint64(int64(madeMs) + minedLagMs))
		n.check(n.Chain.Import(block))
		n.choose(engineapi.ForkChoice{})
	}
	n.follow(blockMs, payloadLagMs)
}

// Blocks that miners date ahead look just as they do on a slow clock. Only peers' times tell the two apart.
func TestMinedBlocksThatAreDatedAheadShortenNoPayloadsLifeUnlessTheClockIsSlow(t *testing.T) {
	for slowByMs, want := range map[int64]int{0: 200, 1500: 503} {
		t.Run(fmt.Sprint(slowByMs), func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				n := workNode(t, nil)
				n.hearPeersAhead(slowByMs)
				n.handOffAfter(-1500, 1400)
				if got := n.get("/v1/blocks/head"); got.status != want {
					t.Errorf("got %s", got.body)
				}
			})
		})
	}
}

// A lease can come up to a second before the report that has the peers' times.
func TestAHeadIsMarkedStaleUntilTheClockHasBeenComparedWithPeers(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		id := n.includeOne()
		n.contact.Store(&engine.Contact{At: time.Now(), Report: engineapi.Report{Syncing: readiness.Peers.Because("asking peers for their heads")}})
		n.wantOnlyStaleAnswers(id)
		n.hearPeersAhead(0)
		n.get(byID(id)).wantStatus(200, "included head")
	})
}

func TestASlowClockMarksNoHeadThatComesPromptly(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		const slowByMs, tripMs = 1500, 400
		n := stakedNode(t, nil)
		n.hearPeersAhead(slowByMs)
		n.follow(blockMs, tripMs-slowByMs)
		for range 40 {
			n.follow(500, tripMs-slowByMs)
			n.nowMs.Add(499)
			if got := decode[rest.Age](n.get("/v1/blocks/head"), 200); got.Stale {
				t.Fatalf("got %+v", got)
			}
		}
	})
}

// The node cannot know that the others have gone on at the usual pace, and finalized a child within 2 s.
func TestAHeadThatStandsOnlyForASlowSpellIsMarkedStale(t *testing.T) {
	for _, ageMs := range []uint64{4500, 8500} {
		t.Run(fmt.Sprint(ageMs), func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				n := stakedNode(t, nil)
				id := n.includeOne()
				for range 60 {
					n.follow(2500, 4500)
				}
				head := n.Chain.Head()
				n.nowMs.Store(head.TimeMs + ageMs)
				n.choose(engineapi.ForkChoice{Head: head.Hash()})
				n.wantOnlyStaleAnswers(id)
			})
		})
	}
}

// lagBehindFinality has a node execute each block so long after its date. Its consensus layer hears that the child
// is final 1,100 ms after that date.
func (n *node) lagBehindFinality(blocks int, lagMs uint64) {
	for range blocks {
		madeMs := n.Chain.Head().TimeMs + 500
		choice := engineapi.ForkChoice{Head: n.buildAt(madeMs, madeMs+lagMs).Header.Hash()}
		if lagMs > 1100 {
			choice.SupersededMs = madeMs + 1100
		}
		n.choose(choice)
		n.hear(madeMs + lagMs - 500)
	}
}

// Such a node soon takes its lag for the usual one, and by that alone would serve each head until it is 4 s old.
func TestAnEngineThatAlwaysLagsServesNoHeadThatItsNodeKnowsToBeStale(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		id := n.includeOne()
		n.lagBehindFinality(60, 1500)
		decode[rest.Block](n.get("/v1/blocks/head"), 200)
		n.nowMs.Add(101)
		n.get("/v1/blocks/head").wantProblem(503, rest.CodeSyncing)

		n.lagBehindFinality(30, 2000)
		decode[rest.Ready](n.get("/readyz"), 200)
		for _, path := range []string{"/v1/blocks/head", accountPath(shop) + "?at=head", byID(wire.Hash{1}), byID(wire.Hash{1}) + "/receipt"} {
			n.get(path).wantProblem(503, rest.CodeSyncing)
		}
		n.get(byID(id)).wantStatus(200, "pending")
		if got := decode[rest.Status](n.get("/v1/status"), 200); !got.Syncing || !got.Stale {
			t.Errorf("got %+v", got)
		}

		n.lagBehindFinality(4, 2000)
		if n.get("/readyz").wantProblem(503, rest.CodeSyncing); n.Handoff().Sync.Cause != string(readiness.Behind) {
			t.Errorf("after 16 s of that it says %+v", n.Handoff().Sync)
		}
		n.propose()
		n.get(byID(id)).wantStatus(200, "included head")
		decode[rest.Ready](n.get("/readyz"), 200)
	})
}

// Every block takes 4.3 s to be notarized. A node that has just started, or passed the handoff, has yet to learn that.
func TestOnVerySlowLinksEveryHeadFromTheEighthLastsUntilTheNext(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		for i := range int64(20) {
			n.follow(2250, 4100+i%3*200)
			if n.nowMs.Add(2250); i >= 7 && !n.recency().Doubt.IsZero() {
				t.Fatalf("head %d has ended: %+v", i+1, n.recency())
			}
		}
	})
}

func TestTheBacklogOfASlowChainTeachesNoLag(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		for lagMs := int64(40_000); lagMs >= 4000; lagMs -= 2000 {
			n.follow(2000, lagMs)
			n.get("/v1/blocks/head").wantProblem(503, rest.CodeSyncing)
		}
	})
}

// The consensus layer sends one choice at a time, so behind this one it can tell the engine nothing.
func TestAHeadEndsSoonerWhileAForkChoiceIsKeptWaiting(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		gaveUp, cancel := context.WithCancel(t.Context())
		cancel()
		if n.Chain.Choose(gaveUp, engineapi.ForkChoice{Head: n.head()}) == nil {
			t.Fatal("the choice was taken")
		}
		n.nowMs.Add(1000)
		decode[rest.Block](n.get("/v1/blocks/head"), 200)
		n.nowMs.Add(1)
		n.get("/v1/blocks/head").wantProblem(503, rest.CodeSyncing)
		n.choose(engineapi.ForkChoice{Head: n.head()})
		decode[rest.Block](n.get("/v1/blocks/head"), 200)
	})
}

func TestANodeWhoseClockIsTooSlowForAnyHeadNamesItsClock(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		n.hearPeersAhead(5000)
		n.follow(blockMs, 0)
		if sync := n.Handoff().Sync; sync.Cause != string(readiness.Clock) {
			t.Errorf("got %+v", sync)
		}
	})
}
