package chain_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func expiring(net *chaintest.Network, atMs uint64) ledger.Transfer {
	return net.Sign(0, ledger.Transfer{Payee: net.Address(1), Amount: 1, Fee: 1, ExpiresAtMs: atMs})
}

func wantOutcome(t *testing.T, node *chaintest.Node, transfer ledger.Transfer, want rest.Outcome) *rest.Receipt {
	t.Helper()
	id := transfer.ID(node.ChainID())
	proof, err := node.Prove(id, &transfer)
	check(t, err)
	check(t, receipt.CheckUnsigned(id, proof))
	if proof.Outcome != want {
		t.Fatalf("it proves that the transfer was %s, and not %s", proof.Outcome, want)
	}
	return proof
}

// wantExpiries works out a chain's last commitment from its blocks alone.
func wantExpiries(t *testing.T, net *chaintest.Network, blocks []*ledger.Block) {
	t.Helper()
	header, cursor := chaintest.Last(blocks).Header, blocks[len(blocks)-2].Header.Expiries.Cursor
	gaps := ledger.Gaps{cursor, {AtMs: header.TimeMs}}
	for _, block := range blocks {
		for i, id := range block.Body.IDs(net.ChainID) {
			if key := ledger.ExpiryKeyOf(block.Body.Transfers[i].ExpiresAtMs, id); gaps.At(0).Holds(key) {
				gaps = append(gaps, key)
			}
		}
	}
	slices.SortFunc(gaps, ledger.ExpiryKey.Compare)
	if want := gaps[:min(len(gaps), header.Version.GapsMax()+1)].Commit(); header.Expiries != want {
		t.Fatalf("block %s commits to %+v, and its chain gives %+v", header.Ref(), header.Expiries, want)
	}
}

func TestEachHeaderCommitsToTheExpiriesOfItsOwnFork(t *testing.T) {
	net, random := chaintest.NewNetwork(t), rand.New(rand.NewPCG(1, 2))
	node, follower := net.Node(nil), net.Node(nil)
	forks := [][]*ledger.Block{{node.GenesisBlock()}}
	var signed []ledger.Transfer
	for range 150 {
		fork := slices.Clone(forks[max(0, len(forks)-1-random.IntN(6))])
		parent := chaintest.Last(fork)
		for range 3 { // Each may expire at the very time of a block, and be included on several forks.
			signed = append(signed, expiring(net, parent.Header.TimeMs+chaintest.BlockTimeMs*random.Uint64N(5)))
		}
		block := node.Mine(parent, signed[max(0, len(signed)-9):]...)
		forks = append(forks, append(fork, block))
		wantExpiries(t, net, forks[len(forks)-1])
		follower.Take(block)
	}
	follower.WantHead(node.Block(new(node.Head()).Hash()))
}

func TestABlockThatHidesAnIncludedTransferInAGapIsRefused(t *testing.T) {
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(3)
	maker := net.Node(settings)
	blocks := []*ledger.Block{maker.GenesisBlock()}
	for height := 1; height <= 6; height++ {
		parent, kind := chaintest.Last(blocks), ledger.KindWork
		if height > 3 {
			kind = ledger.KindStaked
		}
		payment := expiring(net, parent.Header.TimeMs+chaintest.BlockTimeMs)
		blocks = append(blocks, maker.Make(kind, parent, chaintest.BlockTimeMs, payment))
	}
	hiding := func(height int) *ledger.Block {
		return chaintest.Altered(blocks[height], func(b *ledger.Block) {
			b.Header.Expiries = ledger.NextGaps(b.Header.Version, blocks[height-1].Header.Expiries.Cursor, nil, b.Header.TimeMs).Commit()
		})
	}
	node := net.Node(settings)
	node.Take(blocks[1])
	wantError(t, node.Import(hiding(2)), blocktree.ErrInvalid)
	node.Take(blocks[2:5]...)
	// In a run, the hidden transfer is in a block that is not on disk yet.
	_, err := node.ImportFinal(t.Context(), []*ledger.Block{blocks[5], hiding(6)})
	wantError(t, err, blocktree.ErrInvalid)
}

func TestAnExpiryIsProvedOnceFinalizedTimeHasPassedIt(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node := net.Node(chaintest.ThresholdAt(5))
	blocks := finalize(node, mined(node, 5), 1)
	atMs := chaintest.Last(blocks).Header.TimeMs + minuteMs
	paid, lost := expiring(net, atMs), expiring(net, atMs)
	last := node.Make(ledger.KindStaked, chaintest.Last(blocks), minuteMs, paid)
	node.MustFollow(last, last)
	_, err := node.Prove(lost.ID(net.ChainID), &lost)
	wantError(t, err, blocktree.ErrNotFound)

	blocks = finalize(node, append(blocks, last), 1)
	wantOutcome(t, node, paid, rest.Applied)
	wantOutcome(t, node, lost, rest.Expired)
	_, err = node.ProveRecent(lost.ID(net.ChainID), &lost)
	check(t, err)
	if early := wantOutcome(t, node, expiring(net, blocks[2].Header.TimeMs), rest.Expired); early.Block.Height != 3 {
		t.Errorf("what expired before the handoff is proved by block %d", early.Block.Height)
	}

	finalize(node, blocks, 9)
	wantOutcome(t, node, lost, rest.Expired)
	for _, old := range []ledger.Transfer{paid, lost} {
		_, err = node.ProveRecent(old.ID(net.ChainID), &old)
		wantError(t, err, blocktree.ErrNotFound)
	}
}

// Payers aim more transfers at one millisecond than a header may cover, and then the chain stops for two hours.
func TestABacklogOfExpiriesDrainsAndASnapshotBringsWhatItNeeds(t *testing.T) {
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(5)
	trusting := func(c *chain.Config) { c.Verified = chain.Unchecked }
	server, node := net.Node(settings, snapshotsEvery(10), trusting), net.Node(settings, trusting)
	blocks := finalize(server, mined(server, 5), 1)
	extend := func(intervalMs uint64, transfers ...ledger.Transfer) *ledger.Header {
		block := server.Make(ledger.KindStaked, chaintest.Last(blocks), intervalMs, transfers...)
		server.MustFollow(block, block)
		blocks = append(blocks, block)
		return &block.Header
	}
	model := expiring(net, chaintest.Last(blocks).Header.TimeMs+minuteMs)
	full := ledger.NewestVersion.TransfersMax()
	for round, count := range []int{full, full, 2000} {
		transfers := slices.Repeat([]ledger.Transfer{model}, count)
		for i := range transfers {
			transfers[i].Reference = ledger.Reference{15: byte(round), 14: byte(i), 13: byte(i >> 8)}
		}
		extend(chaintest.SlotMs, transfers...)
	}
	behind := extend(2 * ledger.LifetimeMaxMs)
	wantExpiries(t, net, blocks)
	if int(behind.Expiries.GapCount) != 2*full || behind.Expiries.Cursor.AtMs != model.ExpiresAtMs {
		t.Fatalf("the header after the stop commits to %+v", behind.Expiries)
	}
	late := model
	for ledger.ExpiryKeyOf(late.ExpiresAtMs, late.ID(net.ChainID)).Compare(behind.Expiries.Cursor) < 0 {
		late = expiring(net, model.ExpiresAtMs)
	}
	_, err := server.Prove(late.ID(net.ChainID), &late)
	wantError(t, err, blocktree.ErrNotFound)

	if drained := extend(chaintest.SlotMs); drained.Expiries.Cursor != (ledger.ExpiryKey{AtMs: drained.TimeMs}) {
		t.Fatalf("the next commits to %+v", drained.Expiries)
	}
	extend(chaintest.SlotMs) // It has the snapshot's root.
	wantExpiries(t, net, blocks)
	if pivot := install(t, node, server); pivot != *behind {
		t.Fatalf("the snapshot is at height %d", pivot.Height)
	}
	backfill(t, node, server)
	node.Take(blocks[behind.Height+1:]...)
	node.MustFollow(chaintest.Last(blocks), chaintest.Last(blocks))
	wantOutcome(t, node, late, rest.Expired)
}

func TestAPrunedNodeStillTiesAnOldBlockToItsNewestFinalization(t *testing.T) {
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(5)
	pruned := net.Node(settings, snapshotsEvery(50), func(c *chain.Config) { c.Retention = 1 })
	blocks := finalize(pruned, mined(pruned, 5), 400)
	check(t, pruned.Upkeep())
	from := pruned.Status().HistoryFrom
	if from == 0 {
		t.Fatal("nothing was pruned")
	}
	for _, height := range []uint64{0, 3, from - 1, 404} {
		leaf, ancestry, err := pruned.ProveAncestry(height)
		check(t, err)
		final := chaintest.Last(blocks).Header
		if leaf != ledger.AncestorLeaf(blocks[height].Header.Hash()) || ancestry.Final != final ||
			!merkle.Verify(final.AncestorsRoot, leaf, height, final.Height, ancestry.Path) {
			t.Errorf("the path from block %d does not hold", height)
		}
	}
	gone := expiring(net, blocks[from].Header.TimeMs-1)
	_, err := pruned.Prove(gone.ID(net.ChainID), &gone)
	wantError(t, err, blocktree.ErrNoHistory)
	wantOutcome(t, pruned, expiring(net, blocks[from+60].Header.TimeMs), rest.Expired)

	// A node that began from a snapshot never had the older hashes, and must say so.
	late := net.Node(settings)
	pivot := install(t, late, pruned)
	backfill(t, late, pruned)
	late.Take(blocks[pivot.Height+1:]...)
	late.MustFollow(chaintest.Last(blocks), chaintest.Last(blocks))
	_, _, err = late.ProveAncestry(100)
	wantError(t, err, blocktree.ErrNoHistory)
}
