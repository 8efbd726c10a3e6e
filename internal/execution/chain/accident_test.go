package chain_test

import (
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// wantServed requires that a balance is given at the head if reason is empty, and otherwise refused for that reason.
func wantServed(t *testing.T, node *chaintest.Node, story, reason string) {
	t.Helper()
	_, _, err := node.Balance(query.ViewHead, node.Network.Address(0))
	if (err == nil) != (reason == "") || err != nil && !strings.Contains(err.Error(), reason) {
		t.Errorf("%s: asking for a balance at the head gave the error %v, want %q", story, err, reason)
	}
}

func TestAnEngineThatWasPausedDoesNotServeItsOldMinedHead(t *testing.T) {
	net := chaintest.NewNetwork(t)
	fake := clock.NewFake(time.UnixMilli(int64(net.NowMs.Load())))
	node := net.Node(nil, func(c *chain.Config) { c.Clock, c.PeeringRenewed = fake.Read, true })
	report := func(seconds int) {
		for range seconds {
			fake.Advance(time.Second)
			node.SetPeering(true, readiness.Reason{})
		}
	}
	report(60)
	wantServed(t, node, "running", "")

	fake.Advance(10 * time.Minute) // Both clocks go on while a process is stopped, so there is no jump.
	wantServed(t, node, "a request that was waiting", "paused")
	report(10)
	wantServed(t, node, "its peers' last words may be old", "paused")
	report(5)
	wantServed(t, node, "it has had time to hear from them", "")
}

func TestANodeThatWasToldItHasMissedAPlanDoesNotForgetThatAtARestart(t *testing.T) {
	net := chaintest.NewNetwork(t)
	unarmed := &network.Handoff{}
	node := net.Node(unarmed)
	mined(node, 3)
	node = node.Restart(unarmed)
	wantServed(t, node, "never told", "")

	check(t, node.Choose(t.Context(), engineapi.ForkChoice{Halt: "the network finalized a payload"}))
	check(t, node.Choose(t.Context(), engineapi.ForkChoice{}))
	wantServed(t, node, "the consensus process has restarted", "larchmont network install")
	node = node.Restart(unarmed)
	wantServed(t, node, "the engine has restarted", "larchmont network install")

	node.MustFollow(nil, nil)
	wantServed(t, node, "the consensus process vouches for the head again", "")
	net.NowMs.Add(10 * chaintest.SlotMs)
	check(t, node.SetSettings(chaintest.ThresholdAt(1_000_000)))
	wantServed(t, node, "it has another file", "")

	node.Halt("the network finalized a block that this node refuses")
	wantServed(t, node.Restart(node.Settings()), "the engine found out by itself", "larchmont network install")
}

func TestATerminalBlockThatWasMinedUnderAFastClockIsNotServedAsTheHead(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node := net.Node(chaintest.ThresholdAt(3))
	terminal := mined(node, 3)[3]
	node.MustFollow(nil, nil)
	wantServed(t, node, "the block is due", "")
	net.NowMs.Store(terminal.Header.TimeMs - uint64(time.Hour.Milliseconds()))
	node.MustFollow(nil, nil)
	wantServed(t, node, "the clock has been put right", "dated ahead")
}

func TestAnEmptyDiskWithAClockIn1970DoesNotServeTheGenesisBalances(t *testing.T) {
	net := chaintest.NewNetwork(t)
	net.NowMs.Store(chaintest.GenesisMs - 60_000)
	wantServed(t, net.Node(nil), "a network that is about to begin", "")
	net.NowMs.Store(60_000)
	wantServed(t, net.Node(nil), "1970", "dated ahead")
}
