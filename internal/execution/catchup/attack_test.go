package catchup

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/catchup/planner"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// freeHeaders makes a chain of difficulty one on a header, which takes no hashing. It is oldest first.
func freeHeaders(parent ledger.Header, count int) []ledger.Header {
	line := make([]ledger.Header, count)
	for i := range line {
		parent.Parent, parent.Height, parent.TimeMs = parent.Hash(), parent.Height+1, parent.TimeMs+1000
		parent.Difficulty, parent.TotalWork = 1, parent.TotalWork+1
		line[i] = parent
	}
	return line
}

// cheapen spends timestamps on bringing the difficulty down to one, which costs 2.3 blocks' work.
func cheapen(node *chaintest.Node, parent *ledger.Block) *ledger.Block {
	for parent.Header.Difficulty > 1 {
		parent = node.Make(ledger.KindWork, parent, 8*chaintest.BlockTimeMs)
	}
	return parent
}

// clockAt gives a node a clock of its own.
func clockAt(nowMs *atomic.Uint64) func(*chain.Config) {
	return func(c *chain.Config) {
		c.Clock = clock.Steady(func() time.Time { return time.UnixMilli(int64(nowMs.Load())) })
	}
}

func (e *engine) pursueOnce(block *ledger.Block, claimant *engine) error {
	return e.syncer.pursue(e.t.Context(), planner.Lead{Ref: block.Header.Ref(), Claimant: string(claimant.host.ID())})
}

func TestStrangersWithEndlessHeadersNeitherKeepANodeStaleNorMakeItServe(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		ahead, victim := network.Node(nil), start(t, network.Node(nil))
		best := chaintest.Last(history(ahead, headersMax+200, 0))
		const walkers, firstWalkStep = 4, 64
		var asked atomic.Int32
		for i := range uint64(walkers) {
			line := freeHeaders(ledger.Header{Height: 1 << 40, TimeMs: i, TotalWork: 1 << 50}, firstWalkStep)
			tip := line[len(line)-1]
			stranger(t, victim, peers.Status{Work: tip.TotalWork, LastWork: tip.Ref()}, func(e *engine) {
				tamper(e, "headers/1", func(ctx context.Context, wanted *span) (*headerList, error) {
					list := new(headerList)
					if wanted.Newest != tip.Hash() {
						<-ctx.Done()
					}
					for i := range line {
						list.Headers = append(list.Headers, line[len(line)-1-i])
					}
					asked.Add(1)
					return list, ctx.Err()
				})
			})
		}
		stranger(t, victim, peers.Status{}, func(*engine) {})
		p2ptest.Await(t, "the bait is taken", func() bool { return asked.Load() >= walkers })
		honest := prepare(t, ahead, Config{}, victim).startServing()
		p2ptest.Await(t, "it has the real chain", func() bool {
			at := victim.Status()
			if at.Syncing.IsZero() && at.Head != best.Header {
				t.Fatalf("it served height %d as the head", at.Head.Height)
			}
			return at.Head == best.Header
		})
		if victim.host.Banned(honest.host.ID()) {
			t.Error("it banned the honest peer")
		}
	})
}

func TestTwoStaleNodesServeOnlyOnceBlocksAreMinedAgain(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		miner := start(t, network.Node(nil))
		last := chaintest.Last(miner.Extend(ledger.KindWork, miner.GenesisBlock(), 5))
		other := start(t, network.Node(nil), miner)
		other.awaitHead(last)
		other.awaitSyncing("too few blocks have been mined lately")

		last = miner.Make(ledger.KindWork, last, network.NowMs.Load()-last.Header.TimeMs)
		last = chaintest.Last(miner.Extend(ledger.KindWork, last, freshRunBlocks-1))
		justMined(network, last)
		other.awaitServing()
		miner.awaitServing() // It has only a caller.
		other.WantHead(last)
	})
}

func TestANodeWithASlowClockSaysSoAndRecoversOnceItIsRight(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		ahead := start(t, network.Node(nil))
		var nowMs atomic.Uint64
		nowMs.Store(chaintest.GenesisMs)
		slow := start(t, network.Node(nil, clockAt(&nowMs)), ahead)
		slow.awaitServing()
		last := chaintest.Last(ahead.Extend(ledger.KindWork, ahead.GenesisBlock(), 20))
		slow.awaitSyncing("clock may be slow")
		nowMs.Store(last.Header.TimeMs)
		slow.awaitHead(last)
		slow.awaitServing()

		// Its peer is on the blocks that are now dated ahead, so it keeps them.
		nowMs.Store(chaintest.GenesisMs)
		slow.awaitSyncing("dated ahead of this machine's clock")
		f := newFollower(slow.syncer)
		f.forsakenSince = time.Now().Add(-forsakenAfter)
		if err := f.mendHead(slow.peers.All()); err != nil {
			t.Fatal(err)
		}
		slow.WantHead(last)
	})
}

// A slow node takes each block as it falls due, so its head always looks fresh. Only its witnesses show otherwise.
func TestOneProofThatAChainIsDatedAheadCountsForEveryPeerThatNamesIt(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		miner := network.Node(nil)
		blocks := miner.Extend(ledger.KindWork, miner.GenesisBlock(), 20)
		var ahead []*engine
		for range 3 {
			ahead = append(ahead, prepare(t, replay(network.Node(nil), blocks), Config{}).startServing())
		}
		var nowMs atomic.Uint64
		nowMs.Store(chaintest.GenesisMs)
		slow := prepare(t, network.Node(nil, clockAt(&nowMs)), Config{}, ahead...).startServing()
		slow.awaitPeers(len(ahead))

		f, all := newFollower(slow.syncer), slow.peers.All()
		defer f.stop()
		for f.follow(t.Context(), f.leads(all, nil)); len(f.early) == 0; {
			f.follow(t.Context(), <-f.done)
		}
		if doubt := f.doubt(all); !strings.Contains(doubt, "clock may be slow") {
			t.Fatalf("all of its peers are on a block from its future, and it says %q", doubt)
		}
	})
}

func TestAMinerWhoseClockWasFastGivesUpTheBlocksThatNobodyTook(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		var nowMs atomic.Uint64
		nowMs.Store(network.NowMs.Load() + 240*ledger.LifetimeMaxMs)
		miner := start(t, network.Node(nil, clockAt(&nowMs)))
		shared := chaintest.Last(miner.Extend(ledger.KindWork, miner.GenesisBlock(), 5))
		early := miner.Mine(miner.Make(ledger.KindWork, shared, 48*ledger.LifetimeMaxMs))
		start(t, network.Node(nil), miner).awaitHead(shared)

		nowMs.Store(network.NowMs.Load())
		miner.awaitHead(shared)
		miner.stop()
		restarted := miner.Restart(nil, clockAt(&nowMs))
		restarted.WantHead(restarted.Mine(shared))

		// Nothing was deleted on the clock's word.
		nowMs.Store(early.Header.TimeMs)
		if err := restarted.Reconsider(early.Header.Hash()); err != nil {
			t.Fatal(err)
		}
		restarted.WantHead(early)
	})
}

func TestWorkThatIsDatedAheadCountsForNothingAndBringsNoForkIn(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		attacker := prepare(t, network.Node(nil), Config{})
		blocks := attacker.Extend(ledger.KindWork, attacker.GenesisBlock(), 20)
		cheap := attacker.Mine(cheapen(attacker.Node, blocks[15]))
		early := attacker.Make(ledger.KindWork, cheap, ledger.LifetimeMaxMs)
		for early.Header.TotalWork <= blocks[19].Header.TotalWork {
			early = attacker.Mine(early)
		}
		var nowMs atomic.Uint64
		nowMs.Store(cheap.Header.TimeMs)
		victim := prepare(t, replay(network.Node(nil, clockAt(&nowMs)), blocks), Config{}, attacker.startServing()).startServing()
		victim.awaitPeers(1)
		var ahead *planner.DatedAheadError
		if err := victim.pursueOnce(early, attacker); !errors.As(err, &ahead) || victim.Has(cheap.Header.Hash()) {
			t.Fatalf("error %v, and the fork is stored: %t", err, victim.Has(cheap.Header.Hash()))
		}
	})
}

func TestALightForkThatIsDrippedDoesNotKeepANodeFromTheRealChain(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		honest, attacker := network.Node(nil), prepare(t, network.Node(nil), Config{})
		best := chaintest.Last(history(honest, 100, 0))
		cheap := cheapen(attacker.Node, attacker.Mine(attacker.GenesisBlock()))
		for range 2 * blocksMax {
			cheap = attacker.Mine(cheap)
		}
		tamper(attacker, "blocks/1", func(ctx context.Context, wanted *span) (*blockList, error) {
			if attacker.Has(wanted.Newest) {
				<-ctx.Done()
			}
			return new(blockList), nil
		})
		victim := start(t, network.Node(nil), attacker.startServing())
		p2ptest.Await(t, "it is fetching", func() bool { return victim.syncer.Progress().Doing != "" })
		prepare(t, honest, Config{}, victim).startServing()
		victim.awaitHead(best)
		p2ptest.Await(t, "it has given up the light fork", func() bool { return victim.syncer.Progress().Doing == "" })
	})
}

func TestARivalOnALongForkIsFetchedOnlyOnceAProposerBuildsOnIt(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		const height = headersMax + 2
		network, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(height)
		maker, node := prepare(t, network.Node(settings), Config{}), prepare(t, network.Node(settings), Config{})
		rival := chaintest.Last(history(maker.Node, height, 0))
		own := node.Make(ledger.KindWork, node.GenesisBlock(), 1)
		for node.Status().Terminal == nil {
			own = node.Make(ledger.KindWork, own, 1) // Its difficulty climbs, so it needs few blocks.
		}
		victim := prepare(t, node.Node, Config{}, maker.startServing()).startServing()
		victim.awaitPeers(1)
		if err := victim.pursueOnce(rival, maker); !errors.Is(err, planner.ErrDearRival) || victim.Has(maker.HashAt(1)) {
			t.Fatalf("unasked: %v", err)
		}
		if err := victim.syncer.pursue(t.Context(), planner.Lead{Ref: ledger.Ref{Hash: rival.Header.Hash()}}); err != nil {
			t.Fatal(err)
		}
		if err := victim.Judge(rival); err != nil {
			t.Fatal(err)
		}
		victim.WantHead(own)
	})
}

func TestAPeerThatNamesAWorkBlockOnAPayloadIsBannedAndNothingIsFetched(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(2)
		liar := prepare(t, network.Node(settings), Config{})
		blocks := history(liar.Node, 2, 1)
		free := &ledger.Block{Header: freeHeaders(blocks[2].Header, 1)[0]}
		free.Header.Kind, free.Header.StakeCursor = ledger.KindWork, ledger.StakeCursor{}
		liar.invent(free)
		victim := prepare(t, replay(network.Node(settings), blocks[:2]), Config{}, liar.startServing()).startServing()
		victim.awaitPeers(1)
		err := victim.pursueOnce(free, liar)
		if !errors.Is(err, headers.ErrInvalid) || victim.Has(blocks[2].Header.Hash()) {
			t.Fatal(err)
		}
		if !victim.host.Banned(liar.host.ID()) {
			t.Error("it is not banned")
		}
	})
}

func TestStrangersWhoOfferASnapshotThatNobodyHasDoNotHideARealOne(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(4)
		full := network.Node(settings, snapshotsEvery(16))
		blocks := history(full, 4, 20)
		victim := prepare(t, network.Node(settings, snapshotsEvery(1)), Config{}).startServing() // It heeds any height.
		prepare(t, full, Config{}, victim).startServing()
		const liars = 5
		for range liars {
			stranger(t, victim, peers.Status{Snapshots: []ledger.Ref{blocks[22].Header.Ref()}}, func(*engine) {})
		}
		victim.awaitPeers(1 + liars)
		var err error
		for range 10 {
			if err = victim.syncer.takeSnapshot(t.Context(), &chaintest.Last(blocks).Header, false, never); err == nil {
				return
			}
		}
		t.Fatal(err)
	})
}

// A terminal block's ancestors are stored for its sake, so it must be due, and is counted even if it never comes.
func TestTerminalBlocksThatAreDatedAheadOrWithheldBringInNoMoreThanTheLimit(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		attacker := prepare(t, network.Node(nil), Config{})
		blocks := attacker.Extend(ledger.KindWork, attacker.GenesisBlock(), 20)
		cheap := cheapen(attacker.Node, blocks[16])
		settings := chaintest.ThresholdAt(20)
		settings.Threshold = cheap.Header.TotalWork + 2
		tamper(attacker, "blocks/1", func(context.Context, *span) (*blockList, error) { return new(blockList), nil })
		victim := prepare(t, network.Node(settings), Config{}, attacker.startServing())
		for i := 0; victim.Status().Terminal == nil; i++ {
			victim.Take(blocks[i])
		}
		victim.startServing().awaitPeers(1)

		var nowMs atomic.Uint64
		nowMs.Store(1 << 50)
		maker := replay(network.Node(nil, clockAt(&nowMs)), blocks[:17])
		early := maker.Make(ledger.KindWork, maker.Mine(cheapen(maker, blocks[16])), 365*24*ledger.LifetimeMaxMs)
		server := prepare(t, maker, Config{}, victim).startServing()
		victim.awaitPeers(2)
		var ahead *planner.DatedAheadError
		if err := victim.pursueOnce(early, server); !errors.As(err, &ahead) || victim.Has(early.Header.Parent) {
			t.Errorf("a terminal block that is a year ahead: %v", err)
		}
		asked := 0
		for range 34 {
			if err := victim.pursueOnce(attacker.Mine(attacker.Mine(cheap)), attacker); errors.Is(err, errUnavailable) {
				asked++
			}
		}
		if asked != 31 {
			t.Errorf("it asked for the blocks of %d rivals", asked)
		}
	})
}

// The miner did the work once, on a chain that hangs from nothing. It names each of its blocks in turn, shows the
// first headers, and then sits on the request for the rest.
func TestAMinerThatShowsOldWorkAgainAndAgainDoesNotKeepANodeFromCatchingUp(t *testing.T) {
	for name, attacked := range map[string]bool{"alone": false, "attacked": true} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				network := chaintest.NewNetwork(t)
				ahead, victim := network.Node(nil), start(t, network.Node(nil))
				best := chaintest.Last(history(ahead, headersMax+200, 0))
				if attacked {
					for i := range uint64(3) {
						showOldWork(t, victim, i)
						time.Sleep(900 * time.Millisecond)
					}
				}
				honest := prepare(t, ahead, Config{}, victim)
				tamper(honest, "headers/1", func(ctx context.Context, wanted *span) (*headerList, error) {
					time.Sleep(200 * time.Millisecond)
					return honest.honest().headers(ctx, wanted)
				})
				honest.startServing()
				for end := time.Now().Add(5 * time.Minute); victim.Head() != best.Header && time.Now().Before(end); {
					time.Sleep(time.Second)
				}
				victim.WantHead(best)
			})
		})
	}
}

func showOldWork(t *testing.T, victim *engine, timeMs uint64) {
	const tips, shown, difficulty = 4, 64, 16 * chaintest.Difficulty
	line := []ledger.Header{{Height: 1 << 40, TimeMs: timeMs, TotalWork: 1 << 50}}
	for len(line) <= shown+tips {
		h := line[len(line)-1]
		h.Parent, h.Height, h.TimeMs = h.Hash(), h.Height+1, h.TimeMs+chaintest.BlockTimeMs
		h.Difficulty, h.TotalWork = difficulty, h.TotalWork+difficulty
		work.Search(&h, 1<<32)
		line = append(line, h)
	}
	slices.Reverse(line)
	e := &engine{t: t, host: p2ptest.New(t, p2ptest.Config(victim.host))}
	statuses := e.host.Stream(p2p.StreamConfig{
		Name: "status/1", MessageBytesMax: 4096, Handle: func(p2p.PeerID, []byte) error { return nil },
	})
	tamper(e, "headers/1", func(ctx context.Context, wanted *span) (*headerList, error) {
		if i := slices.IndexFunc(line[:tips], func(h ledger.Header) bool { return h.Hash() == wanted.Newest }); i >= 0 {
			return &headerList{Headers: line[i : i+shown]}, nil
		}
		await.Sleep(ctx, 2*time.Second)
		return new(headerList), nil
	})
	e.run(e.host.Run, func(ctx context.Context) error {
		for i := 0; await.Sleep(ctx, 200*time.Millisecond); i++ {
			tip := &line[i%tips]
			statuses.Send(victim.host.ID(), wire.MustMarshal(&peers.Status{Work: tip.TotalWork, LastWork: tip.Ref()}))
		}
		return nil
	})
}
