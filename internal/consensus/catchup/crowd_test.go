//go:build slow

package catchup_test

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// A comeback is some nodes with empty disks, and honest servers that answer at the default serve_mbit_s.
type comeback struct {
	servers, returners int
	// The chain has so many empty blocks, then heavy ones of so many transfers, and then empty ones again.
	before, heavy, transfers, after int
	// unfinalized blocks follow those.
	unfinalized int
	// hogs are peers, each in a subnet of its own, that keep asking the first server for its checkpoint.
	hogs int
	// bitsPerSecond limits each node's line, unless it is zero.
	bitsPerSecond uint64
	within        time.Duration
}

func (c comeback) play(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		// Real slots, since what counts as a flowing answer is set against them and the real pace.
		w.Core.Clock = beacon.Clock{GenesisMs: uint64(time.Now().Add(-6 * time.Hour).UnixMilli()), SlotMs: 2000}
		chain := w.chain().GrowFinal(c.before)
		chain.Alter = func(payload *ledger.Block) {
			payload.Body.Transfers = make([]ledger.Transfer, c.transfers)
			payload.Header.BodyHash = payload.Body.Hash()
		}
		chain.GrowFinal(c.heavy).Alter = nil
		chain.GrowFinal(c.after).Grow(c.unfinalized)

		hosts := c.hosts()
		for _, config := range hosts[:c.servers] {
			// With a proxy, which it never dials, the server does not take its callers to be on its own machine.
			config.Proxy, config.BulkBytesPerSecond = "127.0.0.1:1", capFor(home.DefaultSettings().Engine.ServeMbitS*1e6/8)
			w.serve(&server{Chain: chain, host: p2ptest.New(t, config)})
		}
		for _, config := range hosts[c.servers+c.returners:] {
			config.BootNodes = p2ptest.Config(w.boot[0]).BootNodes
			w.hogCheckpoints(config)
		}
		var behind []*client
		for _, config := range hosts[c.servers : c.servers+c.returners] {
			config.BootNodes = p2ptest.Config(w.boot...).BootNodes
			behind = append(behind, w.joinAs(config, consensustest.NewStore(t), nil))
			time.Sleep(time.Second)
		}
		began, want := time.Now(), chain.Tip().Header.Height
		for heights := make([]uint64, len(behind)); slices.Min(heights) < want; time.Sleep(time.Second) {
			if time.Since(began) > c.within {
				t.Fatalf("after %v they are at heights %v of %d", c.within, heights, want)
			}
			for i, node := range behind {
				heights[i] = node.View().TopHeight
			}
		}
		t.Logf("all had caught up after %v", time.Since(began))
	})
}

func (c comeback) hosts() (configs []p2p.Config) {
	layout := link.Layout{Nodes: map[string]int{}, BitsPerSecond: c.bitsPerSecond}
	for node := range c.servers + c.returners + c.hogs {
		config := p2ptest.Config()
		config.Listen = fmt.Sprintf("127.0.0.1:%d", 1000+node)
		layout.Nodes[config.Listen], configs = node, append(configs, config)
	}
	memory := link.NewMemory(layout)
	for node := range configs {
		configs[node].Sockets = memory.Plug(link.Owner{
			Address: netip.MustParseAddr("127.0.0.1"), Node: node, Layer: link.Consensus, Delay: 100 * time.Microsecond,
		})
	}
	return configs
}

func (w *world) hogCheckpoints(config p2p.Config) {
	host, server := p2ptest.New(w, config), w.boot[0]
	checkpoints := host.Serve(p2p.ServiceConfig{Name: "beacon-checkpoint/1", RequestBytesMax: 8, ResponseBytesMax: 8 << 20})
	p2ptest.Start(w, host.Run)
	p2ptest.Await(w, "it is a peer", func() bool { return server.Remote(host.ID()).IsPeer })
	p2ptest.Start(w, func(ctx context.Context) error {
		for await.Sleep(ctx, 10*time.Millisecond) {
			_, _ = checkpoints.Request(ctx, server.ID(), make([]byte, 8))
		}
		return nil
	})
}

func TestANodeGetsACheckpointThoughManySubnetsKeepAskingForIt(t *testing.T) {
	for name, transfers := range map[string]int{"its block is ordinary": 1000, "its block is full": ledger.TransfersMax} {
		t.Run(name, comeback{servers: 1, returners: 1, hogs: 12, before: 1100, heavy: 1, transfers: transfers, within: 10 * time.Minute}.play)
	}
}

func TestANodeCatchesUpThroughMoreLargeBlocksThanCanComeAtOnce(t *testing.T) {
	for name, servers := range map[string]int{"one server": 1, "eight servers": 8} {
		t.Run(name, comeback{
			servers: servers, returners: 1, heavy: 24, transfers: ledger.TransfersMax / 2, after: 100, within: 10 * time.Minute,
		}.play)
	}
}

func TestANodeOnALineOfTwoMegabitsCatchesUpThroughFullBlocks(t *testing.T) {
	for name, c := range map[string]comeback{
		"from one server":                {servers: 1, before: 10, heavy: 8, after: 20},
		"from eight":                     {servers: 8, before: 10, heavy: 8, after: 20},
		"when the newest are full":       {servers: 8, before: 10, heavy: 8},
		"when its checkpoint's block is": {servers: 8, before: 1100, heavy: 1},
	} {
		c.returners, c.transfers, c.bitsPerSecond, c.within = 1, ledger.TransfersMax, 2e6, 10*time.Minute
		t.Run(name, c.play)
	}
}

func TestEightNodesCatchUpThroughFullBlocksFromOneServer(t *testing.T) {
	comeback{servers: 1, returners: 8, before: 10, heavy: 6, transfers: ledger.TransfersMax, within: 20 * time.Minute}.play(t)
}

// A node asks for up to twelve ranges at once, and a peer serves eight.
func TestAPeerThatIsBusyWithOurOwnRangesIsEnoughAfterALongTimeWithoutFinality(t *testing.T) {
	for name, servers := range map[string]int{"one peer": 1, "three peers": 3} {
		t.Run(name, comeback{servers: servers, returners: 1, before: 10, unfinalized: 10_000, within: 96 * time.Second}.play)
	}
}
