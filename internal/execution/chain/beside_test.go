package chain_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func payloadOn(parent *ledger.Block, candidates []ledger.Transfer) builder.Request {
	return builder.Request{
		Kind: ledger.KindStaked, Parent: parent.Header.Hash(), TimeMs: parent.Header.TimeMs + 1000,
		Version: parent.Header.Version, Candidates: candidates,
	}
}

func TestAProposerBuildsWhileItsParentIsStuckOnTheWayToTheDisk(t *testing.T) {
	node, disk, final := stalling(t)
	first, second := node.Network.Pay(0, ledger.Address{1}, 7), node.Network.Pay(0, ledger.Address{1}, 8)
	parent := node.Propose(final, first)
	check(t, node.DB.Sync())
	var child *ledger.Block
	var err error
	disk.during(t, errorfs.OpFileWrite, func() { node.MustFollow(parent, parent) }, func() {
		child, err = node.Build(payloadOn(parent, []ledger.Transfer{first, second}))
	})
	if check(t, err); len(child.Body.Transfers) != 1 || child.Body.Transfers[0].Amount != second.Amount {
		t.Fatalf("it took %+v", child.Body.Transfers)
	}
	// A restart forgets that the block was built here, so it is executed.
	node = node.Restart(chaintest.ThresholdAt(1))
	node.Take(child)
	node.MustFollow(child, child)
	node.WantHead(child)
}

// Each round builds and imports a block while its parent, or a rival, is being committed, and then the power is cut.
func TestBlocksMadeBesideCommitsPayNothingTwiceAndSurviveAnyCrash(t *testing.T) {
	t.Parallel()
	net, settings, fs, random := chaintest.NewNetwork(t), chaintest.ThresholdAt(1), vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	node, err := net.Open(fs, settings, vouch)
	check(t, err)
	judge := net.Node(settings, vouch) // It does one thing at a time.
	terminal := node.Mine(node.GenesisBlock())
	blocks := []*ledger.Block{terminal, node.Propose(terminal)}
	judge.Take(blocks...)
	var offered []ledger.Transfer
	for round := range 60 {
		parent, final := blocks[len(blocks)-1], blocks[max(1, len(blocks)-2)]
		// Every transfer so far is offered again. Half of them expire soon, and so are in the next headers' gaps.
		for i := range 10 {
			lifeMs := []uint64{3000, 600_000}[i%2]
			payment := ledger.Transfer{Payee: ledger.Address{byte(i), 1}, Amount: 1, Fee: 1, ExpiresAtMs: parent.Header.TimeMs + lifeMs}
			offered = append(offered, net.Sign(i%chaintest.Payers, payment))
		}
		heads := []*ledger.Block{parent}
		if round > 0 && round%3 == 0 {
			heads = []*ledger.Block{parent, node.Propose(final, offered...), parent}
		}
		made, err := judge.Build(payloadOn(parent, offered))
		check(t, err)
		var work sync.WaitGroup
		var built *ledger.Block
		var errs [3]error
		work.Go(func() {
			for _, head := range heads {
				errs[0] = errors.Join(errs[0], node.Follow(head, final))
			}
		})
		work.Go(func() { built, errs[1] = node.Build(payloadOn(parent, offered)) })
		work.Go(func() { errs[2] = node.Import(made) })
		crashed, promised := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random}), max(1, len(blocks)-3)
		work.Wait()
		if check(t, errors.Join(errs[:]...)); built.Header != made.Header || len(made.Body.Transfers) != 10 {
			t.Fatalf("round %d: it built %s, and a node that waits built %s of %d", round, built.Header.Ref(), made.Header.Ref(), len(made.Body.Transfers))
		}
		judge.Take(made)
		judge.MustFollow(made, parent)
		if blocks = append(blocks, made); round > 0 {
			wantRecovery(t, net, crashed, blocks, promised)
		}
	}
}

func wantRecovery(t *testing.T, net *chaintest.Network, crashed vfs.FS, blocks []*ledger.Block, promised int) {
	t.Helper()
	node, err := net.Open(crashed, chaintest.ThresholdAt(1), vouch)
	check(t, err)
	defer node.Close()
	if final := node.Status().Finalized; final == nil || final.Height < blocks[promised].Header.Height {
		t.Fatalf("block %s was final, and now %v is", blocks[promised].Header.Ref(), final)
	}
	last := chaintest.Last(blocks)
	node.Take(blocks[promised:]...)
	node.MustFollow(last, last)
	node.WantHead(last)
}

func TestAPayloadThatRepeatsOneOfItsUncommittedParentsTransfersIsRefused(t *testing.T) {
	node, _, final := stalling(t)
	payment := node.Network.Pay(0, ledger.Address{1}, 7)
	parent := node.Propose(final, payment)
	child, err := node.Build(payloadOn(parent, []ledger.Transfer{node.Network.Pay(0, ledger.Address{1}, 7)}))
	check(t, err)
	// The two payments move the same money, so only the guard can tell.
	repeat := chaintest.Altered(child, func(b *ledger.Block) {
		b.Body.Transfers[0] = payment
		b.CommitBody(b.Body.IDs(node.ChainID()))
	})
	if err := node.Import(repeat); !errors.Is(err, blocktree.ErrInvalid) {
		t.Fatalf("got %v", err)
	}
}

func TestTheNewestRulesHaveBlocksOf65536AndVersion2Of16384(t *testing.T) {
	t.Parallel()
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(1)
	maker, taker := net.Node(settings, vouch), net.Node(settings, vouch)
	terminal := maker.Mine(maker.GenesisBlock())
	transfers := slices.Repeat([]ledger.Transfer{net.Pay(0, ledger.Address{1}, 1)}, 2*ledger.TransfersMaxEver)
	for i := range transfers {
		transfers[i].Amount = ledger.Amount(i + 1)
	}
	blocks := []*ledger.Block{terminal}
	for _, version := range []ledger.Version{ledger.Version2, ledger.NewestVersion} {
		request := payloadOn(chaintest.Last(blocks), transfers)
		request.Version = version
		block, err := maker.Build(request)
		if check(t, err); len(block.Body.Transfers) != version.TransfersMax() || !block.Header.IsFull() {
			t.Fatalf("a block of version %d took %d", version, len(block.Body.Transfers))
		}
		maker.Take(block)
		blocks = append(blocks, block)
	}
	large := chaintest.Last(blocks)
	taker.Take(blocks[:2]...)
	if err := taker.Import(chaintest.Altered(large, func(b *ledger.Block) { b.Header.Version = ledger.Version2 })); !errors.Is(err, ledger.ErrWrongBody) {
		t.Fatalf("as version 2, the large block gives %v", err)
	}
	taker.Take(large)
	taker.MustFollow(large, large)
	taker = taker.Restart(settings, vouch)
	taker.MustFollow(large, large)
	taker.WantHead(large)
	last := &large.Body.Transfers[ledger.TransfersMaxEver-1]
	status, err := taker.TransferStatus(last.ID(net.ChainID), last.ExpiresAtMs)
	check(t, err)
	found, err := taker.TransferAt(last.ID(net.ChainID), status)
	if check(t, err); status.Index != ledger.TransfersMaxEver-1 || found == nil {
		t.Fatalf("the last transfer is %+v", status)
	}
}
