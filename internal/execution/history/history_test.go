package history

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"golang.org/x/time/rate"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/execution/sparecopy"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	terminalHeight = 5
	minuteMs       = 60_000
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mined(node *chaintest.Node, height int) []*ledger.Block {
	return append([]*ledger.Block{node.GenesisBlock()}, node.Extend(ledger.KindWork, node.GenesisBlock(), height)...)
}

// grow finalizes payloads a minute apart, each with one transfer.
func grow(node *chaintest.Node, blocks []*ledger.Block, count int) []*ledger.Block {
	for range count {
		parent := chaintest.Last(blocks)
		paid := ledger.Transfer{
			Payee: node.Network.Address(1), Amount: 3, Fee: 1, ExpiresAtMs: parent.Header.TimeMs + 30*minuteMs,
		}
		block := node.Make(ledger.KindStaked, parent, minuteMs, node.Network.Sign(0, paid))
		node.MustFollow(block, block)
		blocks = append(blocks, block)
	}
	return blocks
}

// newArchive returns a node that holds a whole chain, through the handoff, and offers a snapshot.
func newArchive(t *testing.T, payloads int) (*chaintest.Node, []*ledger.Block) {
	node := chaintest.NewNetwork(t).Node(chaintest.ThresholdAt(terminalHeight),
		func(c *chain.Config) { c.SnapshotEveryBlocks = 50 })
	return node, grow(node, mined(node, terminalHeight), payloads)
}

// fromSnapshot returns a node at the head that holds only the hour before the archive's newest snapshot.
func fromSnapshot(t *testing.T, archive *chaintest.Node, blocks []*ledger.Block) *chaintest.Node {
	node, at := archive.Network.Node(archive.Settings()), archive.Snapshots.Offered()[0]
	pivot, err := archive.Pivot(at.Hash())
	must(t, err)
	snapshot, err := archive.Snapshots.Accounts(at.Hash())
	must(t, err)
	accounts, err := node.State().Import(archive.RootAfter(&at))
	must(t, err)
	for wanted := accounts.Wanted(); len(wanted) > 0; wanted = accounts.Wanted() {
		chunk, err := snapshot.Chunk(wanted[0])
		must(t, errors.Join(err, accounts.Add(chunk)))
	}
	must(t, node.Install(pivot, accounts))
	for next := node.Wanted().Backfill; !next.Hash.IsZero(); next = node.Wanted().Backfill {
		must(t, node.Backfill(blocks[next.Height]))
	}
	node.Take(blocks[at.Height+1:]...)
	node.MustFollow(chaintest.Last(blocks), chaintest.Last(blocks))
	return node
}

// join gives a node an exchange whose peers are those hosts, in that order. Each claims to hold everything.
func join(t *testing.T, node *chaintest.Node, hosts ...*p2p.Host) *Exchange {
	config := p2ptest.Config(hosts...)
	config.PeersTarget = max(home.PeersDefault, 4*len(hosts)) // So that it dials them all.
	host := p2ptest.New(t, config)
	all := ledger.Ref{Height: 1 << 30}
	exchange := New(Config{Host: host, Chain: node.Chain, Peers: func() (claims []peers.Peer) {
		for i, other := range hosts {
			claims = append(claims, peers.Peer{
				Remote: p2p.Remote{ID: other.ID(), Chosen: i == 0}, Status: peers.Status{Head: all, Finalized: all},
			})
		}
		return claims
	}})
	p2ptest.Start(t, host.Run)
	p2ptest.Await(t, "it is connected", func() bool {
		return !slices.ContainsFunc(hosts, func(other *p2p.Host) bool { return !host.Connected(other.ID()) })
	})
	return exchange
}

// liar gives the same answer to every request of a service.
func liar(t *testing.T, service string, answer any) *p2p.Host {
	host := p2ptest.New(t, p2ptest.Config())
	host.Serve(p2p.ServiceConfig{
		Name: service, RequestBytesMax: requestBytesMax, ResponseBytesMax: answerBytesMax,
		Handle: func(context.Context, p2p.PeerID, []byte) ([]byte, error) { return wire.Marshal(answer) },
	})
	p2ptest.Start(t, host.Run)
	return host
}

func wantEveryReceipt(t *testing.T, node *chaintest.Node, blocks []*ledger.Block) {
	t.Helper()
	for _, block := range blocks[1:] {
		id := block.Body.Transfers[0].ID(node.ChainID())
		proof, err := node.Prove(id, nil)
		if err != nil || proof.Block.Hash != block.Header.Hash() || receipt.CheckUnsigned(id, proof) != nil {
			t.Fatalf("no true receipt for the transfer in block %s: %v", block.Header.Ref(), err)
		}
	}
}

func TestAnArchiveRebuildsBackToGenesisAndBansThoseWhoSendOtherBlocks(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		source, blocks := newArchive(t, 400)
		node := fromSnapshot(t, source, blocks)
		wanted, _ := node.OlderBlock()
		wrongBody := *blocks[wanted.Height]
		wrongBody.Body = blocks[wanted.Height-1].Body
		for name, answer := range map[string][]*ledger.Block{
			"another block": {blocks[wanted.Height-1]},
			"another body":  {&wrongBody},
			"a gap":         {blocks[wanted.Height], blocks[wanted.Height-2]},
		} {
			host := liar(t, "old-blocks/1", &blockList{Blocks: answer})
			exchange := join(t, node, host)
			exchange.round(t.Context(), wanted.Height, nil)
			if now, _ := node.OlderBlock(); now != wanted || !exchange.Host.Banned(host.ID()) {
				t.Fatalf("after %s it wants %s, or has not banned the sender", name, now)
			}
		}

		exchange := join(t, node, liar(t, "old-blocks/1", &blockList{}), join(t, source).Host)
		stop := p2ptest.Start(t, func(ctx context.Context) error { exchange.Rebuild(ctx); return nil })
		p2ptest.Await(t, "it holds genesis", func() bool { return node.Status().HistoryFrom == 0 })
		stop()
		node = node.Restart(node.Settings())
		blocks = grow(node, blocks, 130) // New subtrees of ancestors now stand on the rebuilt ones.
		wantEveryReceipt(t, node, blocks)
		never := node.Network.Pay(2, node.Network.Address(3), 1)
		if proof, err := node.Prove(never.ID(node.ChainID()), &never); err != nil || proof.Outcome != "expired" {
			t.Fatalf("no proof that a transfer of the first hour expired: %v", err)
		}
		page, err := node.Feed(query.FeedQuery{Accounts: []ledger.Address{node.Network.Address(0)}, CountMax: 1})
		if err != nil || page.MissingBelow != 0 || page.Entries[0].At.Height > terminalHeight {
			t.Fatalf("the feed from the beginning: %+v, %v", page, err)
		}
	})
}

func TestAnArchiveThatHasLostItsStoreRebuildsFromItsOwnSpareCopies(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		source, blocks := newArchive(t, 400)
		spare := sparecopy.Open(vfs.NewMem(), "spare", source.ChainID(), nil)
		for _, block := range blocks[1:] {
			spare.Put(block.Header.Hash(), block)
		}
		node := fromSnapshot(t, source, blocks).Restart(source.Settings(), func(c *chain.Config) { c.Spare = spare })
		wanted, _ := node.OlderBlock()
		if join(t, node).round(t.Context(), wanted.Height, nil); node.Status().HistoryFrom != 1 {
			t.Fatalf("its history began at %d, and now begins at %d", wanted.Height+1, node.Status().HistoryFrom)
		}
	})
}

func TestAPrunedNodeThatBecomesAnArchiveNeverGivesAWrongAnswerOnTheWay(t *testing.T) {
	t.Parallel()
	net := chaintest.NewNetwork(t)
	node := net.Node(chaintest.ThresholdAt(1), func(c *chain.Config) { c.Retention = 1 })
	blocks := grow(node, mined(node, 1), 340)
	must(t, node.Upkeep())
	prunedTo := node.Status().HistoryFrom
	if prunedTo == 0 {
		t.Fatal("nothing was pruned")
	}
	for wanted, lacks := node.OlderBlock(); lacks; wanted, lacks = node.OlderBlock() {
		leg := slices.Clone(blocks[wanted.Height-min(wanted.Height, 90) : wanted.Height+1])
		slices.Reverse(leg)
		older, err := node.CheckOlder(wanted, leg)
		must(t, errors.Join(err, node.AddOlder(older)))
		if node.AddOlder(older) == nil {
			t.Fatal("the same blocks were added twice")
		}
		node = node.Restart(node.Settings())
		node.MustFollow(chaintest.Last(blocks), nil)
		for _, block := range blocks[1:] {
			paid, held := &block.Body.Transfers[0], block.Header.Height >= node.Status().HistoryFrom
			fate, err := node.TransferStatus(paid.ID(net.ChainID), paid.ExpiresAtMs)
			if fate.Expired || held != fate.Final() || held == errors.Is(err, blocktree.ErrNoHistory) {
				t.Fatalf("a transfer paid at height %d: %+v, %v", block.Header.Height, fate, err)
			}
		}
	}
	wantEveryReceipt(t, node, blocks)
	// Blocks that were not executed do not say what the balances were.
	if balance, _, err := node.BalanceAt(prunedTo-10, net.Address(1)); !errors.Is(err, blocktree.ErrNoHistory) {
		t.Fatalf("a balance from before its own history: %d, %v", balance, err)
	}
}

func TestANodeRenewsAReceiptFromBeforeItsSnapshotAndBelievesNoFalsePath(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		source, blocks := newArchive(t, 150)
		node := fromSnapshot(t, source, blocks)
		source.MustFollow(chaintest.Last(blocks), nil) // Its lease has run out meanwhile.
		const height = 2
		if _, _, err := node.ProveAncestry(height); !errors.Is(err, blocktree.ErrNoHistory) {
			t.Fatalf("it needs no help: %v", err)
		}
		_, genuine, err := source.ProveAncestry(height)
		must(t, err)
		forger := liar(t, "ancestor-path/1", &ancestorPath{Leaf: ledger.AncestorLeaf(wire.Hash{1}), Path: genuine.Path})
		if _, _, err := join(t, node, forger).BorrowAncestry(t.Context(), height); !errors.Is(err, blocktree.ErrNoHistory) {
			t.Fatalf("with only a forger to ask: %v", err)
		}
		leaf, ancestry, err := join(t, node, forger, join(t, source).Host).BorrowAncestry(t.Context(), height)
		must(t, err)
		if final := &ancestry.Final; leaf != ledger.AncestorLeaf(blocks[height].Header.Hash()) ||
			!merkle.Verify(final.AncestorsRoot, leaf, height, final.Height, ancestry.Path) {
			t.Fatal("the borrowed proof does not hold")
		}
	})
}

func TestANodeThatIsAskedForManyRenewalsNeverSaysThatItsPeersLackThem(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		source, blocks := newArchive(t, 150)
		node := fromSnapshot(t, source, blocks)
		source.MustFollow(chaintest.Last(blocks), nil)
		exchange := join(t, node, join(t, source).Host)
		_, _, err := exchange.BorrowAncestry(t.Context(), 2)
		must(t, err)
		exchange.borrowings = rate.NewLimiter(0, 0)
		if _, _, err := exchange.BorrowAncestry(t.Context(), 2); err == nil || errors.Is(err, blocktree.ErrNoHistory) {
			t.Errorf("over its limit: %v", err)
		}
	})
}

func TestARenewalIsRefusedOnlyOnceEveryPeerHasSaidNo(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		source, blocks := newArchive(t, 150)
		node := fromSnapshot(t, source, blocks)
		source.MustFollow(chaintest.Last(blocks), nil)
		var useless []*p2p.Host
		for range 2 * lendersAtOnce {
			useless = append(useless, liar(t, "ancestor-path/1", &ancestorPath{}))
		}
		exchange := join(t, node, append(useless, join(t, source).Host)...)
		for range 10 { // They are asked in random order.
			_, _, err := exchange.BorrowAncestry(t.Context(), 2)
			must(t, err)
		}
	})
}

func TestAPeerThatIsSyncingHasNotSaidThatItLacksAPath(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		source, blocks := newArchive(t, 150)
		node := fromSnapshot(t, source, blocks)
		source.Halt("it serves nothing, as after a restart")
		if _, _, err := source.ProveAncestry(2); !errors.Is(err, readiness.ErrSyncing) {
			t.Fatalf("it is not syncing: %v", err)
		}
		if _, _, err := join(t, node, join(t, source).Host).BorrowAncestry(t.Context(), 2); !errors.Is(err, blocktree.ErrBusy) {
			t.Error(err)
		}
	})
}

func TestAPeerThatIsBehindOrGoneHasNotSaidThatItLacksAPath(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		source, blocks := newArchive(t, 150)
		node := fromSnapshot(t, source, blocks)
		source.MustFollow(chaintest.Last(blocks), nil)
		lender := join(t, source).Host
		exchange := join(t, node, lender)
		_, _, err := exchange.BorrowAncestry(t.Context(), 2)
		must(t, err)
		grow(node, blocks, 3)
		if _, _, err := exchange.BorrowAncestry(t.Context(), 2); !errors.Is(err, blocktree.ErrBusy) {
			t.Errorf("with a peer that is behind: %v", err)
		}
		exchange.Host.Ban(lender.ID(), errors.New("so that the request fails on its way"))
		if _, _, err := exchange.BorrowAncestry(t.Context(), 2); !errors.Is(err, blocktree.ErrBusy) {
			t.Errorf("with a peer that is gone: %v", err)
		}
	})
}

func TestHistoryOverItsBudgetIsCutShortButNeverBelowWhatVerdictsNeed(t *testing.T) {
	t.Parallel()
	net := chaintest.NewNetwork(t)
	budget := func(bytes uint64) func(*chain.Config) {
		return func(c *chain.Config) { c.Retention, c.RetentionBytes = 7*day, bytes }
	}
	node := net.Node(chaintest.ThresholdAt(1), budget(1<<30))
	blocks := grow(node, mined(node, 1), 800)
	must(t, node.DB.Flush())
	node = node.Restart(node.Settings(), budget(1<<30))
	whole := node.Footprint().HistoryBytes
	// The third round of pruning, to height 768, would leave only half an hour.
	for _, step := range []struct{ budget, wantFrom uint64 }{{whole * 11 / 10, 0}, {whole * 9 / 10, 256}, {1, 512}} {
		node = node.Restart(node.Settings(), budget(step.budget))
		for range 3 {
			must(t, node.Upkeep())
		}
		if from := node.Status().HistoryFrom; from != step.wantFrom {
			t.Fatalf("with a budget of %d of %d bytes, history begins at %d; want %d",
				step.budget, whole, from, step.wantFrom)
		}
	}
	node.MustFollow(chaintest.Last(blocks), nil)
	wantEveryReceipt(t, node, blocks[511:])
}

// However old a mined block is, no merchant could hear of it or get a receipt before the handoff.
func TestMinedHistoryIsKeptForAWeekAfterTheHandoff(t *testing.T) {
	t.Parallel()
	const minedBlocks, dayMs = 300, 24 * 60 * minuteMs
	keeping := func(span time.Duration, bytes uint64) func(*chain.Config) {
		return func(c *chain.Config) { c.Retention, c.RetentionBytes = span, bytes }
	}
	for name, c := range map[string]struct {
		keeps     time.Duration
		budget    func(whole uint64) uint64
		daysAfter int
		pruned    bool
	}{
		"on the sixth day":                  {7 * day, func(uint64) uint64 { return 60e9 }, 6, false},
		"though it is over the budget":      {7 * day, func(whole uint64) uint64 { return whole * 9 / 10 }, 6, false},
		"but not on the eighth day":         {7 * day, func(uint64) uint64 { return 60e9 }, 8, true},
		"or if staked blocks use that up":   {7 * day, func(uint64) uint64 { return 1 }, 6, true},
		"or by a node that is to keep less": {2 * day, func(uint64) uint64 { return 60e9 }, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			node := chaintest.NewNetwork(t).Node(chaintest.ThresholdAt(minedBlocks))
			node.Network.NowMs.Add(70 * dayMs)
			blocks := mined(node, minedBlocks)
			// The first staked block comes 60 days after the mined ones, and then one comes each day.
			for _, days := range append([]uint64{60}, slices.Repeat([]uint64{1}, c.daysAfter)...) {
				blocks = append(blocks, node.Make(ledger.KindStaked, chaintest.Last(blocks), days*dayMs))
				node.MustFollow(chaintest.Last(blocks), chaintest.Last(blocks))
			}
			must(t, node.DB.Flush())
			node = node.Restart(node.Settings())
			node = node.Restart(node.Settings(), keeping(c.keeps, c.budget(node.Footprint().HistoryBytes)))
			must(t, node.Upkeep())
			if from := node.Status().HistoryFrom; (from > 0) != c.pruned {
				t.Fatalf("history begins at %d", from)
			}
			if !c.pruned {
				node.MustFollow(chaintest.Last(blocks), nil)
				wantEveryReceipt(t, node, blocks[:2])
			}
		})
	}
}

// No merchant can hear of a block before it is final, however long that takes.
func TestBlocksThatBecomeFinalAfterAStallOfOverAWeekAreKeptForAWeek(t *testing.T) {
	t.Parallel()
	const dayMs = 24 * 60 * minuteMs
	for name, c := range map[string]struct {
		atHandoff           bool
		stallDays, thenDays int
		pruned              bool
	}{
		"a short stall at the handoff": {true, 1, 0, false},
		"a long stall at the handoff":  {true, 8, 6, false},
		"and no longer":                {true, 8, 8, true},
		"a long stall later":           {false, 8, 6, false},
		"and no longer then":           {false, 8, 8, true},
	} {
		t.Run(name, func(t *testing.T) {
			minedBlocks := 2
			if c.atHandoff {
				minedBlocks = 300
			}
			week := func(c *chain.Config) { c.Retention = 7 * day }
			node := chaintest.NewNetwork(t).Node(chaintest.ThresholdAt(uint64(minedBlocks)), week)
			node.Network.NowMs.Add(20 * dayMs)
			blocks := mined(node, minedBlocks)
			grow := func(count int, apartMs uint64, final bool) {
				for range count {
					blocks = append(blocks, node.Make(ledger.KindStaked, chaintest.Last(blocks), apartMs))
					if node.MustFollow(chaintest.Last(blocks), nil); final {
						node.MustFollow(chaintest.Last(blocks), chaintest.Last(blocks))
					}
				}
			}
			grow(1, 1000, !c.atHandoff)
			grow(300-minedBlocks, 1000, false)
			grow(c.stallDays, dayMs, false)
			grow(1, 1000, true)
			grow(c.thenDays, dayMs, true)
			node = node.Restart(node.Settings(), week)
			must(t, node.Upkeep())
			if from := node.Status().HistoryFrom; (from > 0) != c.pruned {
				t.Errorf("history begins at %d", from)
			}
		})
	}
}

func TestTheForecastOfDisk(t *testing.T) {
	const gb = 1_000_000_000
	for name, c := range map[string]struct {
		held   chain.Footprint
		wantGB uint64
	}{
		"a new node assumes ordinary load": {chain.Footprint{
			StateBytes: 60 * gb, Retention: 7 * day, RetentionBytes: 60 * gb,
		}, 161},
		"the budget caps a busy week": {chain.Footprint{
			StateBytes: 60 * gb, HistoryBytes: 15 * gb, HistorySpan: 12 * time.Hour,
			Retention: 7 * day, RetentionBytes: 60 * gb,
		}, 188},
		"an archive grows all year": {chain.Footprint{
			StateBytes: 60 * gb, HistoryBytes: 30 * gb, HistorySpan: 10 * day, RetentionBytes: 60 * gb,
		}, 1310},
	} {
		if got := Forecast(c.held).NeededBytes / gb; got != c.wantGB {
			t.Errorf("%s: %d GB, want %d", name, got, c.wantGB)
		}
	}
}

func TestAStoreOfTheFirstReleaseOpensByItself(t *testing.T) {
	fs, store := vfs.NewMem(), chain.StoreConfig("engine")
	store.FS, store.Format, store.Migrations = fs, "engine/10", nil
	db, err := disk.Open(store)
	must(t, errors.Join(err, db.Close()))
	_, err = chaintest.NewNetwork(t).Open(fs, nil)
	must(t, err)
}

func TestAPeerOnAnotherForkHasNotSaidThatItLacksAPath(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		source, blocks := newArchive(t, 150)
		node := fromSnapshot(t, source, blocks)
		rival := chaintest.Last(blocks)
		for range 2 {
			rival = source.Make(ledger.KindStaked, rival, 1234)
			source.MustFollow(rival, nil)
		}
		won := grow(node, blocks, 2)[len(blocks):]
		final := chaintest.Last(won)
		exchange := join(t, node, join(t, source).Host)
		if _, _, err := exchange.BorrowAncestry(t.Context(), 2); !errors.Is(err, blocktree.ErrBusy) {
			t.Errorf("with a peer on another fork: %v", err)
		}

		source.Take(won...)
		source.MustFollow(final, nil)
		var finalizing sync.WaitGroup
		defer finalizing.Wait()
		finalizing.Go(func() {
			time.Sleep(300 * time.Millisecond)
			if err := source.Follow(final, final); err != nil {
				t.Error(err)
			}
		})
		if _, _, err := exchange.BorrowAncestry(t.Context(), 2); err != nil {
			t.Errorf("with a peer that hears of finality a moment later: %v", err)
		}
	})
}
