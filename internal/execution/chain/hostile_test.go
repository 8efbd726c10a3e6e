package chain_test

import (
	"slices"
	"strconv"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/snapshot"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestAFloodOfTerminalBlocksIsCutOffButOneThatAPayloadExtendsIsTaken(t *testing.T) {
	net := chaintest.NewNetwork(t)
	miner, node := net.Node(chaintest.ThresholdAt(3)), net.Node(chaintest.ThresholdAt(3))
	blocks := mined(miner, 2)
	node.Take(blocks[1:]...)
	taken, rival := 0, blocks[0]
	for range 100 {
		if rival = miner.Mine(blocks[2]); node.Contends(&rival.Header) {
			node.Take(rival)
			taken++
		}
	}
	if taken != 32 {
		t.Errorf("%d terminal blocks were taken unasked", taken)
	}
	wantError(t, node.Import(miner.Propose(rival)), blocktree.ErrUnknownParent)
	if !node.Contends(&rival.Header) {
		t.Error("the parent of a transition block is refused")
	}
}

// The consensus layer asks for the terminal block of every pending fork in each slot, and a proposer can make those up.
func TestMadeUpTerminalBlocksDoNotPushOutARealOne(t *testing.T) {
	const forksMax = 64
	for name, c := range map[string]struct {
		madeUp    int
		notarized bool
	}{
		"a few":                          {madeUp: 30},
		"one for each fork":              {madeUp: forksMax},
		"any number, if it is notarized": {madeUp: 1000, notarized: true},
	} {
		net := chaintest.NewNetwork(t)
		miner, node := net.Node(chaintest.ThresholdAt(3)), net.Node(chaintest.ThresholdAt(3))
		blocks := mined(miner, 2)
		node.Take(blocks[1:]...)
		for range 32 {
			node.Take(miner.Mine(blocks[2]))
		}
		terminal := miner.Mine(blocks[2])
		transition, hash := miner.Propose(terminal), terminal.Header.Hash()
		wantError(t, node.Import(transition), blocktree.ErrUnknownParent)
		if c.notarized {
			notarized(t, node, transition)
		}
		for i := range c.madeUp {
			_, err := node.WorkBlock(wire.Hash{1, byte(i), byte(i >> 8)})
			wantError(t, err, blocktree.ErrNotFound)
		}
		if !slices.Contains(node.Wanted().Blocks, hash) || !node.Contends(&terminal.Header) {
			t.Errorf("%s: the real terminal block is no longer looked for, or would be refused", name)
		}
		if node.Take(terminal); slices.Contains(node.Wanted().Blocks, hash) {
			t.Errorf("%s: it is still looked for after it has come", name)
		}
	}
}

func TestAForkThatHasLetItsDifficultyFallDoesNotContendUntilItIsTheHeavier(t *testing.T) {
	node := chaintest.NewNetwork(t).Node(nil)
	head := chaintest.Last(mined(node, 5)).Header
	for lead, want := range map[int]bool{-1: false, 1: true} {
		cheap := ledger.Header{Kind: ledger.KindWork, Difficulty: 1, TotalWork: ledger.Work(int(head.TotalWork) + lead)}
		if node.Contends(&cheap) != want {
			t.Errorf("with %+d of work it contends: %t", lead, !want)
		}
	}
}

func TestASnapshotGivesBackTheTransfersOfTheBlocksThatItOrphans(t *testing.T) {
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(5)
	server, node := net.Node(settings, snapshotsEvery(20)), net.Node(settings)
	blocks := finalize(server, mined(server, 5), 20)
	node.Take(blocks[1:9]...)
	orphans := node.Extend(ledger.KindStaked, blocks[8], 3)
	node.MustFollow(chaintest.Last(orphans), blocks[6])

	install(t, node, server)
	slices.Reverse(orphans)
	if !slices.EqualFunc(node.Dropped, orphans, func(a, b *ledger.Block) bool { return a.Header == b.Header }) {
		t.Errorf("%d blocks were given back, want the %d orphans", len(node.Dropped), len(orphans))
	}
}

func TestOneReaderWhoAsksForEverySnapshotDoesNotDisplaceAnothers(t *testing.T) {
	server := chaintest.NewNetwork(t).Node(chaintest.ThresholdAt(1), snapshotsEvery(2))
	blocks := mined(server, 1)
	var wanted ledger.Header
	for round := range 40 {
		blocks = finalize(server, blocks, 1)
		for _, header := range server.Snapshots.Offered() {
			server.Snapshots.Lease(header.Hash(), "hog")
		}
		if round == 20 {
			wanted = server.Snapshots.Offered()[0]
		}
		server.Snapshots.Lease(wanted.Hash(), "honest")
	}
	_, err := server.Snapshots.Accounts(wanted.Hash())
	check(t, err)
}

// Four subnets hold every place for an old snapshot. A reader that joins one of them keeps it when they all move on.
func TestAReaderKeepsALastingSnapshotWhateverItsOtherReadersDo(t *testing.T) {
	const hogs = 4
	server := chaintest.NewNetwork(t).Node(chaintest.ThresholdAt(1), snapshotsEvery(2))
	blocks := finalize(server, mined(server, 1), 1+ledger.RootLag)
	for hog := range hogs {
		server.Snapshots.Lease(server.Snapshots.Offered()[0].Hash(), strconv.Itoa(hog))
		blocks = finalize(server, blocks, 2)
	}
	blocks = finalize(server, blocks, 20)
	var offers []ledger.Ref
	for _, header := range server.Snapshots.Offered() {
		offers = append(offers, header.Ref())
	}
	wanted := snapshot.Lasting(offers)[0].Hash
	server.Snapshots.Lease(wanted, "honest")
	for round := range 40 {
		if round >= 10 {
			offered := server.Snapshots.Offered()
			server.Snapshots.Lease(offered[round%len(offered)].Hash(), strconv.Itoa(round%hogs))
		}
		blocks = finalize(server, blocks, 1)
	}
	_, err := server.Snapshots.Accounts(wanted)
	check(t, err)
}

func TestARivalTerminalBlockOnADeepForkIsExecutedOnlyOnceAProposerBuildsOnIt(t *testing.T) {
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(60)
	node, maker := net.Node(settings), net.Node(settings)
	own, fork := chaintest.Last(mined(node, 60)), mined(maker, 59)
	node.Take(fork[1:]...)
	rival := maker.Mine(fork[59])
	spoilt := chaintest.Altered(rival, func(b *ledger.Block) { b.Header.StateRoot[0]++ })
	if node.Take(rival, spoilt); len(node.Dropped) > 0 || len(node.Terminals()) > 1 {
		t.Fatalf("it undid %d blocks, and lists %d terminal blocks", len(node.Dropped), len(node.Terminals()))
	}
	wantError(t, node.Judge(spoilt), blocktree.ErrInvalid)
	check(t, node.Judge(rival))
	node.WantHead(own)
	node.Take(maker.Propose(rival))
}

func TestInvalidTerminalBlocksCountTowardsTheLimitButCannotShutOutTheFirstValidOne(t *testing.T) {
	net := chaintest.NewNetwork(t)
	maker, node := net.Node(chaintest.ThresholdAt(3)), net.Node(chaintest.ThresholdAt(3))
	blocks := mined(maker, 2)
	node.Take(blocks[1:]...)
	for range 32 {
		spoilt := chaintest.Altered(maker.Mine(blocks[2]), func(b *ledger.Block) { b.Header.StateRoot[0]++ })
		wantError(t, node.Import(spoilt), blocktree.ErrInvalid)
	}
	first := maker.Mine(blocks[2])
	if !node.Contends(&first.Header) {
		t.Fatal("the first valid terminal block is shut out")
	}
	if node.Take(first); node.Contends(&maker.Mine(blocks[2]).Header) {
		t.Error("invalid rivals were not counted")
	}
}

// A look-up by id searches the indexes up to the tip's time.
func TestAPayloadDatedAgesAheadIsNotTaken(t *testing.T) {
	node := chaintest.NewNetwork(t).Node(chaintest.ThresholdAt(2))
	terminal := chaintest.Last(mined(node, 2))
	payload, err := node.Build(builder.Request{Kind: ledger.KindStaked, Version: ledger.NewestVersion, Parent: terminal.Header.Hash(), TimeMs: 1 << 63})
	check(t, err)
	if wantError(t, node.Import(payload), readiness.ErrSyncing); node.Has(payload.Header.Hash()) {
		t.Error("it is stored")
	}
}

func TestATrueTerminalHeaderWithAnotherBodyDoesNotCondemnTheRealBlock(t *testing.T) {
	net := chaintest.NewNetwork(t)
	maker, node := net.Node(chaintest.ThresholdAt(1)), net.Node(chaintest.ThresholdAt(1))
	terminal := maker.Extend(ledger.KindWork, maker.GenesisBlock(), 1)[0]
	for _, spoil := range []func(*ledger.Block){
		func(b *ledger.Block) { b.Body.Transfers[0].Signature[0]++ },
		func(b *ledger.Block) { b.Body.Outcomes[0] = ledger.Declined },
		func(b *ledger.Block) { b.Body = ledger.Body{} },
	} {
		wantError(t, node.Import(chaintest.Altered(terminal, spoil)), ledger.ErrWrongBody)
	}
	node.Take(terminal)
	node.WantHead(terminal)
}

// A miner names any fee account that it likes, and a deep reorg must undo each block from its body alone.
func TestBlocksCanBeUndoneWhoeverTheirFeesWentTo(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node, maker := net.Node(nil), net.Node(nil)
	accounts := []ledger.Address{net.Address(0), net.Address(1), ledger.StakingAccount, ledger.BurnAccount, {}}
	parent := node.GenesisBlock()
	for i := range 60 {
		payer, payee := i%2, net.Address(i/2%2)
		all := max(node.TipBalance(net.Address(payer)), 3) - 1
		block, err := node.Build(builder.Request{
			Kind: ledger.KindWork, Parent: parent.Header.Hash(), TimeMs: parent.Header.TimeMs + chaintest.BlockTimeMs,
			FeeAccount: accounts[i%len(accounts)],
			Candidates: []ledger.Transfer{net.Pay(payer, payee, all/2), net.Pay(payer, payee, all), net.Pay(2, payee, 5)},
		})
		check(t, err)
		parent = chaintest.Seal(block)
		node.Take(parent)
	}
	rival := mined(maker, 61)
	node.Take(rival[1:]...)
	node.WantHead(chaintest.Last(rival))
}

// While the beacon chain is awaited, time passes and the head gains no work. That lets a fork bring its
// difficulty down and stay near the head, so its blocks, whatever their size, cost a fraction of a real one.
func TestWhileTheHeadIsTerminalOnlySoManyBlocksBelowTheThresholdAreTaken(t *testing.T) {
	for height, want := range map[uint64]int{6: 128, 60: 150} {
		net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(height)
		maker, node := net.Node(settings), net.Node(settings)
		blocks := mined(node, 6)
		maker.Take(blocks[1])
		fork := blocks[1]
		for range 6 {
			fork = maker.Make(ledger.KindWork, fork, 8*chaintest.BlockTimeMs)
			node.Take(fork)
		}
		taken := 6
		for cheap := maker.Mine(fork); taken < 150; taken++ {
			cheap = chaintest.Altered(cheap, func(b *ledger.Block) { b.Header.Signal[0]++ })
			if !node.Contends(&cheap.Header) {
				break
			}
			node.Take(cheap)
		}
		if taken != want {
			t.Errorf("with the threshold at height %d, %d blocks were taken, of difficulty %d where the head's is %d",
				height, taken, fork.Header.Difficulty, node.Head().Difficulty)
		}
	}
}
