package httpapi

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestHeadersArePagedDownToGenesisAndLabelledLikeBlocks(t *testing.T) {
	n := stakedNode(t, nil)
	for range headersPerPage {
		n.payShop(0)
	}
	n.payShop(2)
	head := n.propose().Header.Height

	newest := decode[rest.Headers](n.get("/v1/headers"), 200).Blocks
	if len(newest) != headersPerPage || newest[0].Height != head || newest[0].View != rest.ViewHead ||
		newest[1].View != rest.ViewFinalized || newest[1].Transfers != 2 {
		t.Fatalf("%+v", newest)
	}
	older := decode[rest.Headers](n.get(fmt.Sprint("/v1/headers?from=", head-headersPerPage)), 200).Blocks
	if older[0].Hash != newest[headersPerPage-1].ParentHash || older[len(older)-1].Height != 0 {
		t.Errorf("%+v", older)
	}

	n.lapseLease()
	n.get("/v1/headers").wantProblem(503, rest.CodeSyncing)
	n.choose(engineapi.ForkChoice{Head: n.head(), Stalled: true})
	for _, path := range []string{"/v1/headers", fmt.Sprint("/v1/headers?from=", head)} {
		if first := decode[rest.Headers](n.get(path), 200).Blocks[0]; first.Hash != newest[1].Hash || first.View != rest.ViewFinalized {
			t.Errorf("%s: in a stall a node begins at %+v, and not at its finalized block", path, first)
		}
	}
	if final := decode[rest.Headers](n.get("/v1/headers?from=1"), 200).Blocks; len(final) != 2 {
		t.Errorf("a node that has lost the head lists %+v as final", final)
	}
	startNode(t, nil).get("/v1/headers").wantProblem(503, rest.CodeSyncing)
}

func TestASampleCountsNewTransfersAndTimesFinalityButNotCatchingUp(t *testing.T) {
	n := stakedNode(t, nil)
	n.eventually("the handoff has been seen", func() bool { final, _ := n.watches.latest(); return final > 0 })
	n.payShop(4)
	before := n.Chain.Status()
	n.payShop(3)
	n.payShop(2)
	now := n.Chain.Status()
	n.eventually("the finalization is noted", func() bool {
		n.payShop(0) // The recorder leaves out the first that it sees, and on a busy machine that may be any of these.
		return n.activity.FinalizedAtMs(n.Chain.Status().Finalized.Height-1) != nil
	})
	if sample := n.measure(&before, &now, 2*time.Second); sample.PerSecond == nil || *sample.PerSecond != 2.5 {
		t.Errorf("five transfers in two seconds: %+v", sample)
	}
	if sample := n.measure(&before, new(n.Chain.Status()), time.Second); sample.FinalityMs == nil {
		t.Errorf("no finality was timed: %+v", sample)
	}

	for range sampledBlocksMax {
		n.propose()
	}
	if sample := n.measure(&now, new(n.Chain.Status()), time.Second); sample.PerSecond != nil {
		t.Errorf("a leap is given a rate of %v", *sample.PerSecond)
	}
}

func TestTheNetworkFileIsServedWithoutItsOpeningBalances(t *testing.T) {
	n := stakedNode(t, nil)
	served, err := network.ParseRevision(n.get("/v1/network").body)
	n.check(err)
	if served.Name() != n.file.Revision().Name() || served.ChainID() != n.Chain.ChainID() {
		t.Errorf("it is %s", served.Name())
	}
}

func TestAPageOfHeadersIsFullWhileTheHeadIsLeftOut(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		for range headersPerPage {
			n.payShop(0)
		}
		head := n.propose()
		n.nowMs.Add(2000)
		n.hear(head.Header.TimeMs + 1000) // The validators have been heard since, so the chain has paused.
		page := decode[rest.Headers](n.get("/v1/headers"), 200).Blocks
		if len(page) != headersPerPage || page[0].Hash != head.Header.Parent {
			t.Errorf("%d blocks, from %+v", len(page), page[0])
		}
	})
}
