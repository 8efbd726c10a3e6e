package catchup

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/catchup/planner"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/snapshot"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestTheLighterOfTwoDeepForksGivesWayAndOffersItsTransfers(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		light, heavy := network.Node(nil), network.Node(nil)
		lost := light.Extend(ledger.KindWork, light.GenesisBlock(), 90)
		won := heavy.Extend(ledger.KindWork, heavy.GenesisBlock(), 100)
		justMined(network, chaintest.Last(won))
		loser := start(t, light, start(t, heavy))
		loser.awaitHead(chaintest.Last(won))
		p2ptest.Await(t, "it serves", func() bool { return loser.Status().Syncing.IsZero() })
		loser.stop()
		if len(light.Dropped) != len(lost) {
			t.Fatalf("offered the transfers of %d blocks, want %d", len(light.Dropped), len(lost))
		}
	})
}

func TestANodeSaysSyncingFromItsStartUntilItHasTheHeavierChain(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		ahead := prepare(t, network.Node(nil), Config{})
		blocks := ahead.Extend(ledger.KindWork, ahead.GenesisBlock(), 100)
		justMined(network, chaintest.Last(blocks))
		release := make(chan struct{})
		tamper(ahead, "blocks/1", func(ctx context.Context, wanted *span) (*blockList, error) {
			if wanted.Count > 1 {
				<-release
			}
			return ahead.honest().blocks(ctx, wanted)
		})
		behind := start(t, network.Node(nil), ahead.start())
		p2ptest.Await(t, "it is fetching", func() bool {
			if behind.Status().Syncing.IsZero() {
				t.Error("served a stale head")
			}
			return strings.Contains(behind.syncer.Progress().String(), "0 of 100 blocks")
		})
		if !behind.syncer.Fetching() {
			t.Error("its line is not kept for blocks")
		}
		close(release)
		p2ptest.Await(t, "it serves", func() bool { return behind.Status().Syncing.IsZero() })
		behind.WantHead(chaintest.Last(blocks))
	})
}

func TestAnUnprovedClaimOfMoreWorkDoesNotStopANodeServing(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		network.NowMs.Store(chaintest.GenesisMs)
		victim := start(t, network.Node(nil), prepare(t, network.Node(nil), Config{}).startServing())
		p2ptest.Await(t, "it serves", func() bool { return victim.Status().Syncing.IsZero() })

		boaster := prepare(t, chaintest.NewNetwork(t).Node(nil), Config{}, victim)
		boaster.Extend(ledger.KindWork, boaster.GenesisBlock(), 40)
		var asked atomic.Int32
		tamper(boaster, "headers/1", func(context.Context, *span) (*headerList, error) {
			asked.Add(1)
			return new(headerList), nil
		})
		boaster.startServing()
		p2ptest.Await(t, "the claim has been looked into twice", func() bool {
			if reason := victim.Status().Syncing.Text; reason != "" {
				t.Fatalf("stopped serving: %s", reason)
			}
			return asked.Load() >= 2
		})
	})
}

func TestARangeOutlastsPeersThatLieOrStall(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(10)
		source := network.Node(settings)
		blocks := history(source, 10, 300)
		liar, staller := prepare(t, source, Config{}), prepare(t, source, Config{})
		tamper(liar, "blocks/1", func(ctx context.Context, wanted *span) (*blockList, error) {
			list, err := liar.honest().blocks(ctx, wanted)
			list.Blocks[0] = chaintest.Altered(list.Blocks[0], func(b *ledger.Block) { b.Body.Outcomes = append(b.Body.Outcomes, ledger.Applied) })
			return list, err
		})
		var stalled atomic.Bool
		tamper(staller, "blocks/1", func(ctx context.Context, _ *span) (*blockList, error) {
			stalled.Store(true)
			<-ctx.Done()
			return nil, ctx.Err()
		})
		honest := prepare(t, source, Config{})
		behind := start(t, replay(network.Node(settings), blocks[:10]), liar.startServing(), staller.startServing(), honest.startServing())
		behind.awaitPeers(3)
		behind.awaitFinal(chaintest.Last(blocks))
		if !behind.host.Banned(liar.host.ID()) || !stalled.Load() || behind.host.Banned(staller.host.ID()) {
			t.Fatalf("liar banned: %t; staller asked: %t, and banned: %t",
				behind.host.Banned(liar.host.ID()), stalled.Load(), behind.host.Banned(staller.host.ID()))
		}
	})
}

func TestAPeerThatGossipsABlockWithoutItsWorkIsBanned(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		victim, maker := start(t, network.Node(nil)), network.Node(nil)
		forger := start(t, network.Node(nil), victim)
		p2ptest.Await(t, "the forger is banned", func() bool {
			cheap := chaintest.Altered(maker.Mine(maker.GenesisBlock()), func(b *ledger.Block) { b.Header.Difficulty = 1 })
			return forger.peers.Publish(t.Context(), cheap) == nil && victim.host.Banned(forger.host.ID())
		})
		victim.WantHead(victim.GenesisBlock())
	})
}

// Blocks are passed on before they are executed, so one invalid block must not set honest nodes against each other.
func TestOnlyAStatusVouchesForABlock(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		f := newFollower(prepare(t, chaintest.NewNetwork(t).Node(nil), Config{}).syncer)
		block := ledger.Ref{Height: 1, Hash: f.chain.ChainID()}
		leads := f.leads([]peers.Peer{{Orphan: block}, {Status: peers.Status{LastWork: block, Work: 1 << 40}}}, nil)
		if len(leads) != 2 || !leads[0].Relayed || leads[1].Relayed {
			t.Errorf("the leads are %+v", leads)
		}
	})
}

func TestATerminalBlockThatOnlyALegacyPeerHoldsIsFetchedByHash(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(30)
		legacy, node := network.Node(nil), network.Node(settings)
		node.Extend(ledger.KindWork, node.GenesisBlock(), 30)
		rival := legacy.Extend(ledger.KindWork, legacy.GenesisBlock(), 35)[29]
		start(t, node, start(t, legacy))
		p2ptest.Await(t, "the rival is validated", func() bool { return node.Judge(rival) == nil })
	})
}

func TestFinalityOnAChainWithAnInvalidBlockStopsTheNode(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(2)
		source := prepare(t, network.Node(settings), Config{})
		blocks := history(source.Node, 2, 2)
		bad := chaintest.Altered(blocks[2], func(b *ledger.Block) { b.Header.StateRoot[0]++ })
		final := chaintest.Altered(blocks[3], func(b *ledger.Block) { b.Header.Parent = bad.Header.Hash() })
		source.invent(final, bad)
		node := replay(network.Node(settings), blocks[:2])
		_ = node.Follow(final, final)
		start(t, node, source.startServing())
		p2ptest.Await(t, "it has stopped serving", func() bool { return node.Status().Halted != "" })
	})
}

func FuzzServe(f *testing.F) {
	network := chaintest.NewNetwork(f)
	node := network.Node(chaintest.ThresholdAt(2), snapshotsEvery(4))
	hash := history(node, 2, 4)[3].Header.Hash()
	f.Add(wire.MustMarshal(&span{Newest: hash, Count: 1 << 31}))
	f.Add(wire.MustMarshal(&pivotRequest{Block: hash}))
	f.Add(wire.MustMarshal(&chunkRequest{Block: hash}))
	s := newServer(node.Chain)
	f.Fuzz(func(t *testing.T, request []byte) {
		_, _ = handler(s.headers)(t.Context(), "", request)
		_, _ = handler(s.pivot)(t.Context(), "", request)
		_, _ = handler(s.chunk)(t.Context(), "", request)
		if response, _ := handler(s.blocks)(t.Context(), "", request); len(response) > blocksBytesMax {
			t.Fatalf("answered with %d bytes", len(response))
		}
	})
}

func FuzzResponses(f *testing.F) {
	network := chaintest.NewNetwork(f)
	node := network.Node(chaintest.ThresholdAt(2), snapshotsEvery(4))
	blocks := history(node, 2, 4)
	wanted := span{Newest: blocks[3].Header.Hash(), Count: 2}
	pivot, err := node.Pivot(wanted.Newest)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(wire.MustMarshal(pivot))
	f.Add(wire.MustMarshal(&blockList{Blocks: []*ledger.Block{blocks[3], blocks[2]}}))
	f.Add(wire.MustMarshal(&headerList{Headers: []ledger.Header{blocks[3].Header}}))
	f.Fuzz(func(t *testing.T, response []byte) {
		if list, err := decode[blockList](response); err == nil && checkBlocks(wanted, 2, list.Blocks) == nil {
			if list.Blocks[1].Header != blocks[2].Header || list.Blocks[1].Body.Hash() != blocks[2].Body.Hash() {
				t.Fatal("accepted another block")
			}
		}
		if list, err := decode[headerList](response); err == nil {
			_ = checkLinks(wanted, len(list.Headers), func(i int) *ledger.Header { return &list.Headers[i] })
		}
		if got, err := decode[snapshot.Pivot](response); err == nil && node.CheckPivot(got, wanted.Newest) == nil && got.Terminal != pivot.Terminal {
			t.Fatal("accepted another terminal block")
		}
	})
}

func TestPayloadsComeFromPeersOnlyUnderAFinalizedBlockAndAreSparedTheirSignatureChecks(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(2)
		source := network.Node(settings)
		blocks := history(source, 2, 1)
		blocks = append(blocks, source.Extend(ledger.KindStaked, blocks[2], 40)...)
		last := chaintest.Last(blocks)
		source.MustFollow(last, nil)
		var checked atomic.Int64
		node := prepare(t, replay(network.Node(settings, func(c *chain.Config) {
			c.Verified = chaintest.Verifying(func(*ledger.Signature) bool { checked.Add(1); return false })
		}), blocks[:3]), Config{}, start(t, source)).start()
		checked.Store(0)
		node.awaitPeers(1)

		// A hostile proposer can name any hash as its terminal block.
		err := node.syncer.pursue(t.Context(), planner.Lead{Ref: ledger.Ref{Hash: last.Header.Hash()}})
		if stored := node.Has(blocks[3].Header.Hash()); !errors.Is(err, planner.ErrUnsigned) || stored {
			t.Fatalf("without finality: error %v, and stored: %t", err, stored)
		}
		node.awaitFinal(last)
		if checked.Load() != 0 {
			t.Errorf("it checked %d signatures", checked.Load())
		}
	})
}
