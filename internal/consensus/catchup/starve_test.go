//go:build slow

package catchup_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const threeEpochs = 96 * time.Second

// healBusyCut has four nodes meet the one node of the other side of a cut, which serves at the default pace. It has made
// a large block in three slots of five, none of them final, and goes on doing so. The result is how long it took until one of the four was
// level with it, or five minutes.
func healBusyCut(t *testing.T, cut time.Duration, gossip bool) (took time.Duration) {
	const slot, patience, takers = 2 * time.Second, 5 * time.Minute, 4
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		w.Core.Clock = beacon.Clock{GenesisMs: uint64(time.Now().Add(-cut - 10*slot).UnixMilli()), SlotMs: 2000}
		healedIn := beacon.Slot(10 + cut/slot)
		theirs := w.chain().GrowFinal(10)
		for theirs.Alter = fillWithMemos; theirs.Slot <= healedIn+beacon.Slot(patience/slot); {
			theirs.Slot += 2
			theirs.Grow(3)
		}
		next := slices.IndexFunc(theirs.Blocks, func(block *beacon.Block) bool { return block.Header.Slot > healedIn })
		var head atomic.Pointer[beacon.Block]
		head.Store(theirs.Blocks[next-1])

		hosts := comeback{servers: 1, returners: takers}.hosts()
		// With a proxy, which it never dials, the server does not take its callers to be on its own machine.
		hosts[0].Proxy, hosts[0].BulkBytesPerSecond = "127.0.0.1:1", home.DefaultSettings().Engine.ServeMbitS*1e6/8
		source := w.serve(&server{Chain: theirs, host: p2ptest.New(t, hosts[0]), claim: func(status *core.Status) {
			status.Head = head.Load().Header
		}})
		var nodes []*client
		for _, config := range hosts[1:] {
			config.BootNodes = p2ptest.Config(w.boot...).BootNodes
			nodes = append(nodes, w.joinAs(config, w.chain().GrowFinal(10).Store, nil))
		}
		level := func(c *client) bool { return c.store.Link(head.Load().Header.Parent) != nil }
		for ; took < patience && !slices.ContainsFunc(nodes, level); took += slot {
			time.Sleep(slot)
			if block := theirs.Blocks[next]; block.Header.Slot <= healedIn+beacon.Slot(took/slot)+1 {
				head.Store(block)
				next++
				for _, c := range nodes {
					if gossip {
						_, _ = c.syncer.Gossiped(t.Context(), source.host.ID(), block)
					}
				}
			}
		}
	})
	t.Logf("it took %v", took)
	return took
}

// Each gossiped block of the other side is an orphan, whose ancestors are fetched by hash beside the ranges.
func TestFetchesByHashDoNotStarveTheCatchUpAfterABusyCut(t *testing.T) {
	if healBusyCut(t, 300*time.Second, true) > threeEpochs {
		t.Error("no node had the other side's chain in three epochs")
	}
}

// No block is gossiped, so none is fetched by hash. At the server's cap alone, four even shares would take two minutes.
func TestRangesAloneCloseTheGapOfABusyCut(t *testing.T) {
	if healBusyCut(t, 300*time.Second, false) > threeEpochs {
		t.Error("no node had the other side's chain in three epochs")
	}
}

func TestTheBlocksOfABusyCutOfTwentyMinutesAreFetchedInTheEnd(t *testing.T) {
	if healBusyCut(t, 20*time.Minute, true) > 2*threeEpochs {
		t.Error("no node had the other side's chain in six epochs")
	}
}

// timeToFetch serves a chain of 7 MB, which takes 12 s at the default cap.
func timeToFetch(t *testing.T, final bool, claim func(*core.Status)) (took time.Duration) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		w.Core.Clock = beacon.Clock{GenesisMs: uint64(time.Now().Add(-time.Hour).UnixMilli()), SlotMs: 2000}
		theirs := w.chain().GrowFinal(10)
		if theirs.Alter = fillWithMemos; final {
			theirs.GrowFinal(48)
		} else {
			theirs.Grow(48)
		}
		config := p2ptest.Config()
		config.Proxy, config.BulkBytesPerSecond = "127.0.0.1:1", capFor(home.DefaultSettings().Engine.ServeMbitS*1e6/8)
		w.serve(&server{Chain: theirs, host: p2ptest.New(t, config), claim: claim})
		c, began := w.join(w.chain().GrowFinal(10).Store, nil), time.Now()
		p2ptest.Await(t, "it has the chain", func() bool { return c.View().TopHeight >= theirs.Tip().Header.Height })
		took = time.Since(began)
	})
	return took
}

func TestOnlyRangesThatAreNotYetFinalPassTheServersCap(t *testing.T) {
	t.Run("notarized blocks", func(t *testing.T) {
		if took := timeToFetch(t, false, func(status *core.Status) { status.Highest = nil }); took > 3*time.Second {
			t.Errorf("it took %v", took)
		}
	})
	t.Run("final blocks", func(t *testing.T) {
		if took := timeToFetch(t, true, nil); took < 5*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

// The notarization in the server's status has blocks fetched by hash beside the ranges, from the same allowance.
func TestBlocksThatAreNotarizedAndNotFinalAreFetchedOnce(t *testing.T) {
	if took := timeToFetch(t, false, nil); took > 3*time.Second {
		t.Errorf("it took %v", took)
	}
}

// The chain has gained one block a slot, and so does the cap allow. Six are asked for.
func TestAServerAddsTheChainsGrowthToItsCapAndLiftsItInAStall(t *testing.T) {
	const slot, blocks = 2 * time.Second, 6
	for name, c := range map[string]struct{ age, want time.Duration }{
		"a live chain": {20 * slot, blocks * slot / 2},
		"a stall":      {time.Hour, blocks * slot / p2p.StallPaces},
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				w := newWorld(t)
				w.Core.Clock = beacon.Clock{GenesisMs: uint64(time.Now().Add(-c.age).UnixMilli()), SlotMs: 2000}
				chain, config := w.chain(), p2ptest.Config()
				chain.Alter = fillWithMemos
				config.Proxy, config.BulkBytesPerSecond = "127.0.0.1:1", wire.MustSize(chain.GrowFinal(20).Tip())/2
				s, host := w.serve(&server{Chain: chain, host: p2ptest.New(t, config)}), p2ptest.New(t, p2ptest.Config())
				if _, err := host.Learn(s.host.Address()); err != nil {
					t.Fatal(err)
				}
				began := time.Now()
				run, err := peers.New(peers.Config{Host: host}).Range(t.Context(), s.host.ID(), 1, blocks, new(p2p.Arrival))
				if took := time.Since(began); len(run.Blocks) != blocks || (took-c.want).Abs() > c.want/5 {
					t.Errorf("%d blocks took %v, want %v (%v)", len(run.Blocks), took, c.want, err)
				}
			})
		})
	}
}
