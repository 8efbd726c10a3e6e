package chain_test

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/snapshot"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const minuteMs = 60_000

// finalize adds payloads a minute apart, each with one transfer, and finalizes each.
func finalize(node *chaintest.Node, blocks []*ledger.Block, count int) []*ledger.Block {
	net := node.Network
	for range count {
		parent := chaintest.Last(blocks)
		payment := ledger.Transfer{Payee: net.Address(1), Amount: 3, Fee: 1, ExpiresAtMs: parent.Header.TimeMs + 30*minuteMs}
		block := node.Make(ledger.KindStaked, parent, minuteMs, net.Sign(0, payment))
		node.MustFollow(block, block)
		blocks = append(blocks, block)
	}
	return blocks
}

func wantProof(t *testing.T, node *chaintest.Node, block *ledger.Block) {
	t.Helper()
	id := block.Body.Transfers[0].ID(node.ChainID())
	proof, err := node.Prove(id, nil)
	check(t, err)
	if proof.Block.Hash != block.Header.Hash() || receipt.CheckUnsigned(id, proof) != nil {
		t.Fatalf("the proof of a transfer in block %s does not hold", block.Header.Ref())
	}
}

func TestOneFinalizedHeaderProvesEveryTransferOfBothEras(t *testing.T) {
	node := chaintest.NewNetwork(t).Node(chaintest.ThresholdAt(9))
	orphans := mined(node, 7)
	blocks := finalize(node, mined(node, 9), 12)
	for _, block := range blocks[1:] {
		wantProof(t, node, block)
	}
	unfinalized := node.Propose(chaintest.Last(blocks), orphans[1].Body.Transfers...)
	node.MustFollow(unfinalized, nil)
	for _, orphan := range orphans[1:3] {
		_, err := node.Prove(orphan.Body.Transfers[0].ID(node.ChainID()), nil)
		wantError(t, err, blocktree.ErrNotFound)
	}
}

func TestExpiredNeedsFinalizedTimeAndTheWholeWindow(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node := net.Node(chaintest.ThresholdAt(1), func(c *chain.Config) { c.Retention = time.Minute })
	blocks := finalize(node, mined(node, 1), 2)
	final := chaintest.Last(blocks)
	node.MustFollow(node.Make(ledger.KindStaked, final, minuteMs), nil)
	for expiresAtMs, want := range map[uint64]bool{final.Header.TimeMs - 1: true, final.Header.TimeMs: false, final.Header.TimeMs + 1: false, 0: false} {
		if fate, err := node.TransferStatus(wire.Hash{1}, expiresAtMs); err != nil || fate.Expired != want {
			t.Fatalf("an expiry of %d, with finality at %d: %+v, %v", expiresAtMs, final.Header.TimeMs, fate, err)
		}
	}

	blocks = finalize(node, blocks, 400)
	check(t, node.Upkeep())
	node = node.Restart(node.Settings())
	node.MustFollow(chaintest.Last(blocks), nil)
	from := node.Status().HistoryFrom
	if from != 256 {
		t.Fatalf("history begins at %d, want one round of pruning", from)
	}
	for _, block := range blocks[1:] {
		paid := &block.Body.Transfers[0]
		fate, err := node.TransferStatus(paid.ID(net.ChainID), paid.ExpiresAtMs)
		if kept := block.Header.Height >= from; fate.Expired || kept != fate.Final() || kept == errors.Is(err, blocktree.ErrNoHistory) {
			t.Fatalf("a transfer paid at height %d: %+v, %v", block.Header.Height, fate, err)
		}
	}
	edgeMs := blocks[from].Header.TimeMs + ledger.LifetimeMaxMs
	_, err := node.TransferStatus(wire.Hash{1}, edgeMs-1)
	wantError(t, err, blocktree.ErrNoHistory)
	if fate, err := node.TransferStatus(wire.Hash{1}, edgeMs); !fate.Expired {
		t.Fatalf("with its whole window held: %+v, %v", fate, err)
	}
	_, _, err = node.BlockAt(from - 1)
	wantError(t, err, blocktree.ErrNoHistory)
	wantProof(t, node, blocks[from])
	if page, err := node.Feed(query.FeedQuery{Accounts: []ledger.Address{net.Address(1)}, CountMax: 1}); err != nil || page.MissingBelow != from || page.Entries[0].At.Height != from {
		t.Fatalf("feed: %+v, %v", page, err)
	}
}

func TestFeedsReconcileWithBalancesAtAnyPageSize(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node := net.Node(chaintest.ThresholdAt(3))
	shop, blocks := net.Address(1), mined(node, 3)
	busy, err := node.Build(builder.Request{
		Kind: ledger.KindStaked, Version: ledger.NewestVersion, Parent: blocks[3].Header.Hash(), TimeMs: blocks[3].Header.TimeMs + 1, FeeAccount: shop,
		Candidates:  []ledger.Transfer{net.Pay(0, ledger.StakingAccount, ledger.DepositMin), net.Pay(1, shop, 7), net.Pay(2, shop, 5*chaintest.Funds), net.Pay(3, shop, 11)},
		Withdrawals: []ledger.Withdrawal{{Payee: shop, Amount: 200}, {Payee: ledger.BurnAccount, Amount: 30}},
	})
	check(t, err)
	node.Take(busy)
	blocks = finalize(node, append(blocks, busy), 3)
	// The head runs so far ahead that the finalized state has to be read back from the index.
	node.MustFollow(chaintest.Last(node.Extend(ledger.KindStaked, chaintest.Last(blocks), 70)), nil)

	for _, address := range []ledger.Address{shop, net.Address(2), ledger.StakingAccount, ledger.BurnAccount} {
		for _, size := range []int{1, 2, 100} {
			balance, _, err := node.BalanceAt(0, address)
			check(t, err)
			for page := (query.Page{More: true}); page.More; {
				page, err = node.Feed(query.FeedQuery{Accounts: []ledger.Address{address}, From: page.Next, CountMax: size})
				check(t, err)
				for _, entry := range page.Entries {
					balance = afterEntry(balance, address, &entry)
				}
			}
			if closing, _, err := node.Balance(query.ViewFinalized, address); closing != balance {
				t.Errorf("%s in pages of %d comes to %d, and its balance is %d (%v)", address, size, balance, closing, err)
			}
		}
	}
}

func afterEntry(balance ledger.Amount, address ledger.Address, entry *query.Entry) ledger.Amount {
	moved := entry.Transfer.Amount
	if entry.Outcome == ledger.Declined {
		moved = 0
	}
	if entry.Transfer.Payer == address {
		balance -= moved + entry.Transfer.Fee
	}
	if entry.Transfer.Payee == address {
		balance += moved
	}
	return balance
}

// install gives node the newest snapshot of server, without its backfill.
func install(t *testing.T, node, server *chaintest.Node, changes ...func(*snapshot.Pivot)) ledger.Header {
	t.Helper()
	if len(server.Snapshots.Offered()) == 0 {
		t.Fatal("no snapshot is on offer")
	}
	pivot := server.Snapshots.Offered()[0]
	anchor, err := server.Pivot(pivot.Hash())
	check(t, err)
	for _, change := range changes {
		change(anchor)
	}
	snapshot, err := server.Snapshots.Accounts(pivot.Hash())
	check(t, err)
	accounts, err := node.State().Import(server.RootAfter(&pivot))
	check(t, err)
	for wanted := accounts.Wanted(); len(wanted) > 0; wanted = accounts.Wanted() {
		chunk, err := snapshot.Chunk(wanted[0])
		check(t, errors.Join(err, accounts.Add(chunk)))
	}
	check(t, node.Install(anchor, accounts))
	return pivot
}

func backfill(t *testing.T, node, server *chaintest.Node) {
	t.Helper()
	for next := node.Wanted().Backfill; !next.Hash.IsZero(); next = node.Wanted().Backfill {
		check(t, node.Backfill(server.Block(next.Hash)))
	}
}

func snapshotsEvery(blocks uint64) func(*chain.Config) {
	return func(c *chain.Config) { c.SnapshotEveryBlocks = blocks }
}

func TestASnapshotAndItsBackfilledHourMakeAWholeNode(t *testing.T) {
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(5)
	server, node := net.Node(settings, snapshotsEvery(50)), net.Node(settings)
	blocks := finalize(server, mined(server, 5), 100)
	node.Take(blocks[:9]...)
	node.MustFollow(blocks[8], blocks[7])

	pivot := install(t, node, server)
	wantError(t, node.Import(blocks[pivot.Height+1]), blocktree.ErrNoHistory)
	_, _, err := node.Balance(query.ViewFinalized, net.Address(0))
	wantError(t, err, readiness.ErrSyncing)
	if node.Backfill(blocks[pivot.Height-2]) == nil {
		t.Fatal("a block was backfilled out of turn")
	}
	node = node.Restart(settings, snapshotsEvery(50))
	backfill(t, node, server)
	node.Take(blocks[pivot.Height+1:]...)
	replay := node.Propose(chaintest.Last(blocks), blocks[pivot.Height-10].Body.Transfers...)
	node.MustFollow(replay, replay)
	node.WantHead(replay)
	if status := node.Status(); len(replay.Body.Transfers) > 0 || status.HistoryFrom != pivot.Height-60 || *status.Terminal != blocks[5].Header {
		t.Fatalf("%d transfers were replayed; %+v", len(replay.Body.Transfers), status)
	}
	wantProof(t, node, blocks[pivot.Height-60])

	// A node that began from a snapshot can serve one, terminal block and all.
	blocks = finalize(node, append(blocks, replay), 60)
	third := net.Node(settings)
	pivot = install(t, third, node)
	backfill(t, third, node)
	third.Take(blocks[pivot.Height+1:]...)
	third.MustFollow(chaintest.Last(blocks), chaintest.Last(blocks))
	wantProof(t, third, blocks[pivot.Height-1])
}

// Such a pivot is true, and would have the node wait for blocks that every honest peer has pruned.
func TestAPivotThatReachesTooFarBackMakesTheBackfillNoLonger(t *testing.T) {
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(5)
	server, node := net.Node(settings, snapshotsEvery(50)), net.Node(settings)
	blocks := finalize(server, mined(server, 5), 100)
	pivot := install(t, node, server, func(anchor *snapshot.Pivot) {
		anchor.Oldest, anchor.Ancestors, anchor.Hashes = blocks[0].Header, merkle.Accumulator{}, nil
		for _, block := range blocks[:anchor.Block.Header.Height] {
			anchor.Hashes = append(anchor.Hashes, block.Header.Hash())
		}
	})
	backfill(t, node, server)
	if from := node.Status().HistoryFrom; from != pivot.Height-60 {
		t.Fatalf("it wanted blocks down to height %d, and the hour begins at %d", from, pivot.Height-60)
	}
	node.Take(blocks[pivot.Height+1:]...)
	node.MustFollow(chaintest.Last(blocks), chaintest.Last(blocks))
	wantProof(t, node, blocks[pivot.Height-60])
}

func TestASnapshotAndItsHourAreKeptWhileAPeerReadsIt(t *testing.T) {
	net := chaintest.NewNetwork(t)
	server := net.Node(chaintest.ThresholdAt(5), snapshotsEvery(50), func(c *chain.Config) { c.Retention = 1 })
	blocks := finalize(server, mined(server, 5), 100)
	pivot := server.Snapshots.Offered()[0].Hash()
	for range 30 {
		_, err := server.Snapshots.Accounts(pivot)
		check(t, err)
		server.Snapshots.Lease(pivot, "reader")
		blocks = finalize(server, blocks, 10)
		check(t, server.Upkeep())
	}
	_, err := server.Pivot(pivot)
	check(t, err)

	net.NowMs.Add(ledger.LifetimeMaxMs)
	finalize(server, blocks, 1)
	check(t, server.Upkeep())
	_, err = server.Snapshots.Accounts(pivot)
	wantError(t, err, blocktree.ErrNotFound)
	if server.Status().HistoryFrom == 0 {
		t.Error("pruning did not go on once the reader had left")
	}
}

func TestAReaderThatAsksForBlocksKeepsTheHistorySinceItsSnapshotButCannotReviveALease(t *testing.T) {
	net := chaintest.NewNetwork(t)
	server := net.Node(chaintest.ThresholdAt(5), snapshotsEvery(50), func(c *chain.Config) { c.Retention = 1 })
	blocks := finalize(server, mined(server, 5), 100)
	server.Snapshots.Lease(server.Snapshots.Offered()[0].Hash(), "reader")
	for range 30 {
		net.NowMs.Add(60_000)
		server.Snapshots.Renew("reader")
		blocks = finalize(server, blocks, 10)
		check(t, server.Upkeep())
	}
	if from := server.Status().HistoryFrom; from != 0 {
		t.Fatalf("it pruned up to %d while the reader was still catching up", from)
	}
	net.NowMs.Add(ledger.LifetimeMaxMs)
	server.Snapshots.Renew("reader")
	check(t, server.Upkeep())
	if server.Status().HistoryFrom == 0 {
		t.Error("a loan that had run out still held the history")
	}
}

func TestReadersCannotHoldSnapshotsWithoutBound(t *testing.T) {
	net := chaintest.NewNetwork(t)
	server := net.Node(chaintest.ThresholdAt(1), snapshotsEvery(2))
	blocks := finalize(server, mined(server, 1), 1+ledger.RootLag)
	first := server.Snapshots.Offered()[0].Hash()
	readAll := func() {
		for _, header := range server.Snapshots.Offered() {
			_, err := server.Snapshots.Accounts(header.Hash())
			check(t, err)
			server.Snapshots.Lease(header.Hash(), header.Hash().String()) // Each has a reader of its own.
		}
	}
	for range 20 {
		readAll()
		blocks = finalize(server, blocks, 1)
	}
	if held := server.Snapshots.Offered(); len(held) != 6 || held[5].Hash() != first {
		t.Fatalf("it holds %d snapshots, want the two newest and the first four that were read", len(held))
	}
	readAll()
	dayLater := server.Make(ledger.KindStaked, chaintest.Last(blocks), 24*ledger.LifetimeMaxMs)
	server.MustFollow(dayLater, dayLater)
	if held := server.Snapshots.Offered(); len(held) != 2 {
		t.Fatalf("a day later it holds %d snapshots", len(held))
	}
}

func TestASnapshotAtABuriedWorkBlockLeadsThroughTheHandoff(t *testing.T) {
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(90)
	server, node := net.Node(settings, snapshotsEvery(50)), net.Node(settings)
	blocks := finalize(server, mined(server, 90), 1)
	pivot := install(t, node, server)
	backfill(t, node, server)
	node.Take(blocks[pivot.Height+1:]...)
	node.MustFollow(blocks[91], blocks[91])
	wantProof(t, node, blocks[1])
}

func TestAnAlteredPivotIsRefused(t *testing.T) {
	net := chaintest.NewNetwork(t)
	server := net.Node(chaintest.ThresholdAt(5))
	blocks := mined(server, 5)
	rival := server.Mine(blocks[4])
	blocks = finalize(server, blocks, 70)
	trusted := chaintest.Last(blocks).Header.Hash()
	for name, alter := range map[string]func(*snapshot.Pivot){
		"body":            func(a *snapshot.Pivot) { a.Block.Body.Outcomes = nil },
		"hash":            func(a *snapshot.Pivot) { a.Hashes[7][0]++ },
		"peak":            func(a *snapshot.Pivot) { a.Ancestors.Peaks[0][0]++ },
		"number of peaks": func(a *snapshot.Pivot) { a.Ancestors.Peaks = nil },
		"rival terminal":  func(a *snapshot.Pivot) { a.Terminal = rival.Header },
		"short window": func(a *snapshot.Pivot) {
			a.Ancestors, _ = a.Ancestors.Append(ledger.AncestorLeaf(a.Hashes[0]))
			a.Oldest, a.Hashes = blocks[a.Oldest.Height+1].Header, a.Hashes[1:]
		},
	} {
		anchor, err := server.Pivot(trusted)
		check(t, err)
		if alter(anchor); server.CheckPivot(anchor, trusted) == nil {
			t.Errorf("a pivot with an altered %s passed", name)
		}
	}
	anchor, err := server.Pivot(trusted)
	check(t, err)
	wantError(t, net.Node(chaintest.ThresholdAt(4)).CheckPivot(anchor, trusted), blocktree.ErrWrongSide)
}

func FuzzPivot(f *testing.F) {
	server := chaintest.NewNetwork(f).Node(chaintest.ThresholdAt(2))
	trusted := chaintest.Last(finalize(server, mined(server, 2), 3)).Header.Hash()
	genuine, err := server.Pivot(trusted)
	check(f, err)
	f.Add(wire.MustMarshal(genuine))
	f.Fuzz(func(t *testing.T, data []byte) {
		var anchor snapshot.Pivot
		if wire.Unmarshal(data, &anchor) == nil && server.CheckPivot(&anchor, trusted) == nil && !slices.Equal(data, wire.MustMarshal(genuine)) {
			t.Fatalf("another anchor passed: %+v", anchor)
		}
	})
}

func TestAReadMatchesItsLabelWhileForksChange(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node := net.Node(chaintest.ThresholdAt(1))
	first := chaintest.Last(finalize(node, mined(node, 1), 1))
	payee := ledger.Address{9}
	paid := map[wire.Hash]ledger.Amount{first.Header.Hash(): 0}
	var rivals []*ledger.Block
	for amount := range ledger.Amount(5) {
		rival := node.Propose(first, net.Pay(2, payee, amount+1))
		paid[rival.Header.Hash()], rivals = amount+1, append(rivals, rival)
	}
	node.MustFollow(first, nil) // The lease ran out while the rivals were made.
	var readers sync.WaitGroup
	for _, view := range []query.View{query.ViewHead, query.ViewFinalized} {
		readers.Go(func() {
			for range 3000 {
				if balance, at, err := node.Balance(view, payee); err != nil || balance != paid[at.Hash] {
					t.Errorf("%d at %s, %v", balance, at.Hash, err)
					return
				}
			}
		})
	}
	for i := range 300 {
		changed := node.Changed()
		node.MustFollow(rivals[i%len(rivals)], nil)
		<-changed
	}
	readers.Wait()
}

// After a long halt even the last few blocks are old enough to be pruned.
func TestAPrunedBlockIsNotCalledAnOrphan(t *testing.T) {
	node := chaintest.NewNetwork(t).Node(chaintest.ThresholdAt(1), vouch, snapshotsEvery(10), func(c *chain.Config) { c.Retention = 1 })
	last := chaintest.Last(finalize(node, mined(node, 1), 260))
	for range 25 {
		last = node.Make(ledger.KindStaked, last, 30*minuteMs)
		node.MustFollow(last, last)
	}
	check(t, node.Upkeep())
	recent := node.Recent()
	if from := node.Status().HistoryFrom; from != 256 || len(recent) == 0 {
		t.Fatalf("history begins at %d, and %d blocks are recent, so this shows nothing", from, len(recent))
	}
	for _, tag := range recent {
		if tag.View != query.ViewFinalized {
			t.Fatalf("block %d is called %v", tag.Header.Height, tag.View)
		}
	}
}
