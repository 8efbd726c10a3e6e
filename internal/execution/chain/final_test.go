package chain_test

import (
	"encoding/hex"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// backlog is a chain through the handoff whose payloads do all that a payload can: decline, stake,
// withdraw, empty an account, leave a balance where it was, pay their maker, and nothing at all.
type backlog struct {
	net    *chaintest.Network
	maker  *chaintest.Node
	blocks []*ledger.Block // By height.
}

const backlogTerminal = 2

func newBacklog(t *testing.T, payloads int) *backlog {
	b := &backlog{net: chaintest.NewNetwork(t)}
	b.maker = b.node()
	b.blocks = mined(b.maker, backlogTerminal)
	random := rand.New(rand.NewPCG(uint64(payloads), 1))
	for i := range payloads {
		parent := &chaintest.Last(b.blocks).Header
		request := builder.Request{
			Kind: ledger.KindStaked, Version: ledger.NewestVersion, Parent: parent.Hash(), TimeMs: parent.TimeMs + chaintest.SlotMs, FeeAccount: b.net.Address(i % 3),
		}
		if i%6 == 2 {
			request.Candidates = []ledger.Transfer{b.net.Pay(2, request.FeeAccount, 1)}
		}
		for range random.IntN(8) {
			payees := []ledger.Address{b.net.Address(random.IntN(chaintest.Payers)), {byte(random.IntN(40))}, ledger.StakingAccount}
			amounts := []ledger.Amount{1, ledger.DepositMin, 700 * ledger.DepositMin, 5 * chaintest.Funds}
			request.Candidates = append(request.Candidates, b.net.Pay(random.IntN(3), payees[random.IntN(3)], amounts[random.IntN(4)]))
		}
		if balance := b.maker.TipBalance(b.net.Address(3)); balance > 1 {
			request.Candidates = append(request.Candidates, b.net.Pay(3, ledger.StakingAccount, balance-1))
		}
		if i%5 == 4 {
			request.Withdrawals = []ledger.Withdrawal{{Payee: b.net.Address(3), Amount: 50 * ledger.DepositMin}}
		}
		block, err := b.maker.Build(request)
		check(t, err)
		b.maker.Take(block)
		b.maker.MustFollow(block, nil)
		b.blocks = append(b.blocks, block)
	}
	b.maker.MustFollow(b.tip(), b.tip())
	return b
}

func (b *backlog) node(options ...func(*chain.Config)) *chaintest.Node {
	return b.net.Node(chaintest.ThresholdAt(backlogTerminal), options...)
}

func (b *backlog) tip() *ledger.Block { return chaintest.Last(b.blocks) }

func takeFinal(t *testing.T, node *chaintest.Node, blocks []*ledger.Block) {
	t.Helper()
	if taken, err := node.ImportFinal(t.Context(), blocks); err != nil || taken != len(blocks) {
		t.Fatalf("it took %d of %d finalized blocks: %v", taken, len(blocks), err)
	}
}

// wantAsMade compares every row of history, from which all receipts, feeds and old balances are read.
func (b *backlog) wantAsMade(t *testing.T, node *chaintest.Node) {
	t.Helper()
	node.MustFollow(b.tip(), b.tip())
	node.WantHead(b.tip())
	got, want := historyRows(t, node), historyRows(t, b.maker)
	if !maps.Equal(got, want) {
		maps.DeleteFunc(want, func(key, value string) bool { found, held := got[key]; return held && found == value })
		t.Fatalf("its history has %d rows, and differs from that of a node which executed each block in %v", len(got), want)
	}
}

func historyRows(t *testing.T, node *chaintest.Node) map[string]string {
	// Table R only lists files that are made from the rest.
	rows := map[string]string{}
	iter, err := node.DB.NewIter(&pebble.IterOptions{LowerBound: []byte("A"), UpperBound: []byte("Z\xff")})
	check(t, err)
	for iter.First(); iter.Valid(); iter.Next() {
		if iter.Key()[0] != 'R' {
			rows[hex.EncodeToString(iter.Key())] = hex.EncodeToString(iter.Value())
		}
	}
	check(t, iter.Close())
	return rows
}

func TestRunsOfFinalizedBlocksLeaveTheSameHistoryAsSingleBlocks(t *testing.T) {
	b := newBacklog(t, 150)
	for size, wantCommits := range map[int]int{2: 77, 7: 25, 1000: 6} {
		var commits int
		var signatures atomic.Int64
		node := b.node(snapshotsEvery(4), func(c *chain.Config) {
			c.OnHeadChange = func(chain.HeadChange) { commits++ }
			c.Verified = chaintest.Verifying(func(*ledger.Signature) bool { signatures.Add(1); return false })
		})
		for part := range slices.Chunk(b.blocks[1:], size) {
			takeFinal(t, node, part)
		}
		takeFinal(t, node, b.blocks[100:])
		b.wantAsMade(t, node)
		if commits != wantCommits || signatures.Load() > 20 {
			t.Errorf("in calls of %d it made %d commits, want %d, and checked %d signatures", size, commits, wantCommits, signatures.Load())
		}
		for _, header := range node.Snapshots.Offered() {
			if snapshot, err := node.Snapshots.Accounts(header.Hash()); err != nil || snapshot.Root() != node.RootAfter(&header) {
				t.Errorf("the snapshot offered at %s is not of that block (%v)", header.Ref(), err)
			}
		}
	}
}

func TestAFinalizedBlockThatBreaksARuleGetsTheVerdictThatItWouldHaveAlone(t *testing.T) {
	b := newBacklog(t, 12)
	good, last := b.blocks[1:len(b.blocks)-1], b.tip()
	recommitted := func(change func(*ledger.Body)) func(*ledger.Block) {
		return func(block *ledger.Block) {
			change(&block.Body)
			block.CommitBody(block.Body.IDs(b.net.ChainID))
		}
	}
	adding := func(transfer ledger.Transfer, outcome ledger.Outcome) func(*ledger.Block) {
		return recommitted(func(body *ledger.Body) {
			body.Transfers, body.Outcomes = append(body.Transfers, transfer), append(body.Outcomes, outcome)
		})
	}
	// In each of these the last block's maker pays itself, so the root cannot give the fault away.
	const maker = 2
	beforeRun, inRun := b.blocks[5].Body.Transfers[0], b.blocks[11].Body.Transfers[0]
	harmless := b.net.Pay(maker, b.net.Address(maker), 1)
	expired := b.net.Sign(maker, ledger.Transfer{Payee: harmless.Payee, Amount: 1, Fee: 1, ExpiresAtMs: chaintest.GenesisMs})
	for reason, change := range map[string]func(*ledger.Block){
		"the state root is":       func(block *ledger.Block) { block.Header.StateRoot[0]++ },
		"ancestors root":          func(block *ledger.Block) { block.Header.AncestorsRoot[0]++ },
		"outcomes root":           func(block *ledger.Block) { block.Header.OutcomesRoot[0]++ },
		"is not after its parent": func(block *ledger.Block) { block.Header.TimeMs -= chaintest.SlotMs },
		"misstates the queue":     func(block *ledger.Block) { block.Body.Queue.Waiting++; block.Header.BodyHash = block.Body.Hash() },
		"the queue of deposits":   func(block *ledger.Block) { block.Body.Queue.Root[0]++; block.Header.BodyHash = block.Body.Hash() },
		"must hand over":          func(block *ledger.Block) { block.Header.StakeCursor.Index++ },
		"says otherwise":          adding(harmless, ledger.Declined),
		"expired":                 adding(expired, ledger.Applied),
		"already in its chain":    adding(inRun, ledger.Applied),
		"is already in":           adding(beforeRun, ledger.Applied),
	} {
		node, bad := b.node(), chaintest.Altered(last, change)
		takeFinal(t, node, good[:6])
		taken, err := node.ImportFinal(t.Context(), append(slices.Clone(good), bad))
		wantError(t, err, blocktree.ErrInvalid)
		if taken != len(good) || !strings.Contains(err.Error(), reason) || node.Has(bad.Header.Hash()) {
			t.Errorf("for %q it took %d of %d good blocks, and said %v", reason, taken, len(good), err)
		}
		wantError(t, node.Follow(bad, bad), blocktree.ErrInvalid)
		if halted := node.Status().Halted; !strings.Contains(halted, reason) {
			t.Errorf("for %q the reason for stopping is %q", reason, halted)
		}
	}
}

func TestFinalityDoesNotExcuseABlockThatWasRefusedOrLiesOffTheChain(t *testing.T) {
	b := newBacklog(t, 6)
	forged := b.net.Pay(0, b.net.Address(1), 1)
	forged.Signature[0]++
	bad, err := b.maker.Build(builder.Request{
		Kind: ledger.KindStaked, Version: ledger.NewestVersion, Parent: b.tip().Header.Hash(), TimeMs: b.tip().Header.TimeMs + 1, Candidates: []ledger.Transfer{forged},
	})
	check(t, err)
	node := b.node()
	node.Take(b.blocks[:5]...)
	wantError(t, node.Import(bad), ledger.ErrBadSignature)

	_, err = node.ImportFinal(t.Context(), []*ledger.Block{b.blocks[5], b.blocks[7]})
	wantError(t, err, chain.ErrNotAChain)
	_, err = node.ImportFinal(t.Context(), append(slices.Clone(b.blocks[5:]), bad))
	wantError(t, err, ledger.ErrBadSignature)

	emptied := chaintest.Altered(b.tip(), func(block *ledger.Block) { block.Body.Withdrawals = make([]ledger.Withdrawal, 1) })
	_, err = b.node().ImportFinal(t.Context(), append(slices.Clone(b.blocks[1:len(b.blocks)-1]), emptied))
	wantError(t, err, ledger.ErrWrongBody)
}

func TestARunLeavesADeadForkAndIsNotUndoneForAnOlderChoice(t *testing.T) {
	b := newBacklog(t, 30)
	node := b.node()
	node.Take(b.blocks[:6]...)
	dead := node.Extend(ledger.KindStaked, b.blocks[5], 3)
	node.MustFollow(chaintest.Last(dead), nil)

	takeFinal(t, node, b.blocks[6:])
	if len(node.Dropped) != len(dead) {
		t.Errorf("%d blocks went back to the pool, want %d", len(node.Dropped), len(dead))
	}
	node.MustFollow(nil, nil)
	wantError(t, node.Follow(chaintest.Last(dead), nil), blocktree.ErrStale)
	node.MustFollow(b.blocks[10], b.blocks[9])
	node.WantHead(b.tip())
	if node.Status().Syncing.IsZero() {
		t.Error("it serves a head that it has no lease for")
	}

	// The finalized block is inside the run, so its balances come from the index.
	node.MustFollow(b.tip(), b.blocks[20])
	b.maker.MustFollow(b.tip(), nil)
	for payer := range chaintest.Payers {
		got, _, err := node.Balance(query.ViewFinalized, b.net.Address(payer))
		check(t, err)
		want, _, err := b.maker.BalanceAt(20, b.net.Address(payer))
		if check(t, err); got != want {
			t.Errorf("payer %d has a finalized balance of %d, want %d", payer, got, want)
		}
	}
}

func TestACrashAtAnyWriteOfARunChangesNoOutcome(t *testing.T) {
	b, settings := newBacklog(t, 12), chaintest.ThresholdAt(backlogTerminal)
	disk := &crashes{memory: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(1, 2)), seen: map[crashKey]bool{}}
	node, err := b.net.Open(disk.fs(), settings, flushingOften, func(c *chain.Config) { c.OnHeadChange = func(chain.HeadChange) { check(t, c.DB.Sync()) } })
	check(t, err)
	for part := range slices.Chunk(b.blocks[1:], 5) {
		takeFinal(t, node, part)
	}
	b.wantAsMade(t, node)
	node.Close()

	// A run's blocks are stored before they are canonical, and the log can end between any two.
	for stored := 5; stored < 9; stored++ {
		halfway := b.node()
		takeFinal(t, halfway, b.blocks[1:5])
		halfway.Take(b.blocks[5 : stored+1]...)
		halfway = halfway.Restart(settings)
		takeFinal(t, halfway, b.blocks[1:])
		b.wantAsMade(t, halfway)
	}
	heights := map[uint64]bool{}
	for _, crash := range disk.all {
		node, err := b.net.Open(crash.disk, settings)
		check(t, err)
		tip := node.Status().Tip
		if heights[tip.Height] = true; node.CheckState() != nil {
			t.Fatalf("a crash left block %s with other accounts", tip.Ref())
		}
		takeFinal(t, node, b.blocks[1:])
		b.wantAsMade(t, node)
		node.Close()
	}
	if !heights[5] || !heights[10] || !heights[14] || heights[7] {
		t.Errorf("crashes left the tip at %v, want the end of each run and nothing within one", heights)
	}
}

// The consensus layer and the engine's own peers can bring the same blocks at the same time.
func TestTwoBringersOfOneRunLeaveNoVerdictAgainstIt(t *testing.T) {
	b := newBacklog(t, 40)
	for range 10 {
		node := b.node()
		node.Take(b.blocks[:5]...)
		var bringers sync.WaitGroup
		for range 4 {
			bringers.Go(func() {
				if _, err := node.ImportFinal(t.Context(), b.blocks[5:]); err != nil {
					t.Error(err)
				}
			})
		}
		bringers.Wait()
		node.MustFollow(b.tip(), b.blocks[5])
		b.wantAsMade(t, node)
	}
}

func TestABlockThatWasValidatedBeforeARestartAndChosenAfterItIsListed(t *testing.T) {
	net := chaintest.NewNetwork(t)
	others, node := net.Node(chaintest.ThresholdAt(1)), net.Node(chaintest.ThresholdAt(1))
	blocks := mined(others, 1)
	payloads := others.Extend(ledger.KindStaked, blocks[1], 3)
	node.Take(blocks[1], payloads[0])
	node.MustFollow(payloads[0], nil)
	node.Take(payloads[1])
	node = node.Restart(chaintest.ThresholdAt(1))
	node.Take(payloads[2])
	node.MustFollow(payloads[2], nil)

	var heights []uint64
	for _, tag := range node.Recent() {
		heights = append(heights, tag.Header.Height)
	}
	if !slices.Equal(heights, []uint64{0, 1, 2, 3, 4}) {
		t.Errorf("the heights listed are %v", heights)
	}
}

func TestABlockThatWasValidatedAndThenComesInARunIsListedOnce(t *testing.T) {
	net := chaintest.NewNetwork(t)
	others, node := net.Node(chaintest.ThresholdAt(1)), net.Node(chaintest.ThresholdAt(1))
	blocks := mined(others, 1)
	payloads := others.Extend(ledger.KindStaked, blocks[1], 4)
	node.Take(blocks[1], payloads[0])
	node.MustFollow(payloads[0], nil)
	node.Take(payloads[1])
	if taken, err := node.ImportFinal(t.Context(), payloads[1:]); taken != 3 || err != nil {
		t.Fatal(taken, err)
	}
	recent := node.Recent()
	for i := 1; i < len(recent); i++ {
		if recent[i].Hash == recent[i-1].Hash {
			t.Errorf("block %s is listed twice", recent[i].Header.Ref())
		}
	}
}

func TestAMinedBlockUnderAFinalizedOneIsCheckedInAllButItsSignatures(t *testing.T) {
	b := newBacklog(t, 3)
	node := b.node(func(c *chain.Config) {
		c.Verified = func(ids []wire.Hash, _ []ledger.Transfer) []bool {
			t.Error("it looked at the signatures")
			return make([]bool, len(ids))
		}
	})
	take := func(block *ledger.Block) error {
		checked, err := node.CheckFinal(block)
		if err != nil {
			return err
		}
		return node.ImportChecked(checked)
	}
	first := b.blocks[1]
	padded := *first
	padded.Body.Transfers = append(slices.Clone(first.Body.Transfers), b.net.Pay(0, b.net.Address(1), 1))
	wantError(t, take(&padded), ledger.ErrWrongBody)
	wantError(t, take(chaintest.Altered(first, func(block *ledger.Block) { block.Header.OutcomesRoot[0]++ })), blocktree.ErrInvalid)
	wantError(t, take(chaintest.Altered(first, func(block *ledger.Block) { block.Header.StateRoot[0]++ })), blocktree.ErrInvalid)
	check(t, take(first))
	node.WantHead(first)
}

// newMinedBacklog is a chain of mined blocks that pay, deposit and let transfers expire, with one payload on top.
func newMinedBacklog(t *testing.T, terminal uint64) (b *backlog, settings *network.Handoff) {
	b, settings = &backlog{net: chaintest.NewNetwork(t)}, chaintest.ThresholdAt(terminal)
	b.maker = b.net.Node(settings)
	b.blocks = []*ledger.Block{b.maker.GenesisBlock()}
	for i := range int(terminal) {
		brief := b.net.Pay(2, ledger.Address{byte(i)}, 1)
		brief.ExpiresAtMs = b.tip().Header.TimeMs + 3*chaintest.BlockTimeMs
		block := b.maker.Mine(b.tip(), b.net.Pay(0, b.net.Address(1), 1), b.net.Pay(1, ledger.StakingAccount, ledger.DepositMin), b.net.Sign(2, brief))
		if b.maker.Take(block); len(block.Body.Transfers) != 3 {
			t.Fatalf("block %d has %d transfers", block.Header.Height, len(block.Body.Transfers))
		}
		b.blocks = append(b.blocks, block)
	}
	b.blocks = append(b.blocks, b.maker.Propose(b.tip()))
	b.maker.Take(b.tip())
	b.maker.MustFollow(b.tip(), b.tip())
	return b, settings
}

func TestMinedBlocksUnderAFinalizedOneShareCommitsAndLeaveTheSameHistory(t *testing.T) {
	const terminal = 41
	b, settings := newMinedBacklog(t, terminal)
	var commits int
	node := b.net.Node(settings, func(c *chain.Config) { c.OnHeadChange = func(chain.HeadChange) { commits++ } })
	for part := range slices.Chunk(b.blocks[1:], 15) {
		takeFinal(t, node, part)
	}
	if at := node.Status(); commits != 4 || at.Terminal == nil || at.Terminal.Height != terminal {
		t.Errorf("it made %d commits, want three runs and the terminal block, and names %v", commits, at.Terminal)
	}
	b.wantAsMade(t, node)

	t.Run("a wrong last root", func(t *testing.T) {
		node, wrong := b.net.Node(settings), chaintest.Altered(b.blocks[5], func(block *ledger.Block) { block.Header.StateRoot[0]++ })
		_, err := node.ImportFinal(t.Context(), append(slices.Clone(b.blocks[1:5]), wrong))
		wantError(t, err, blocktree.ErrInvalid)
		node.WantHead(b.blocks[4])
	})
	t.Run("a restart, and a fork from within a run", func(t *testing.T) {
		node, rival := b.net.Node(settings), b.net.Node(settings)
		takeFinal(t, node, b.blocks[1:11])
		node = node.Restart(settings)
		rival.Take(b.blocks[1:6]...)
		fork := rival.Extend(ledger.KindWork, b.blocks[5], 9)
		node.Take(fork...)
		node.WantHead(chaintest.Last(fork))
		takeFinal(t, node, b.blocks[11:])
		node.MustFollow(b.tip(), b.tip())
		node.WantHead(b.tip())
		check(t, node.CheckState())
	})
}

// Each run proves and hashes the busy accounts again.
func TestFullMinedBlocksUnderAFinalizedOneShareACommitAndCanBeUndone(t *testing.T) {
	const full = 3
	net, settings, commits := chaintest.NewNetwork(t), chaintest.ThresholdAt(100), 0
	unsigned := func(c *chain.Config) { c.Verified = chain.Unchecked }
	maker, rival := net.Node(settings, unsigned), net.Node(settings)
	blocks := []*ledger.Block{maker.GenesisBlock()}
	for height := range full {
		transfers := make([]ledger.Transfer, ledger.TransfersMax)
		for i := range transfers {
			transfers[i] = ledger.Transfer{
				Payer: net.Address(0), Payee: net.Address(1), Amount: 1, Fee: 1,
				Reference: ledger.Reference{byte(i), byte(i >> 8), byte(height)}, ExpiresAtMs: chaintest.GenesisMs + ledger.LifetimeMaxMs,
			}
		}
		block := maker.Mine(chaintest.Last(blocks), transfers...)
		if maker.Take(block); len(block.Body.Transfers) != len(transfers) {
			t.Fatalf("block %d has %d transfers", block.Header.Height, len(block.Body.Transfers))
		}
		blocks = append(blocks, block)
	}
	node := net.Node(settings, func(c *chain.Config) { c.OnHeadChange = func(chain.HeadChange) { commits++ } })
	if takeFinal(t, node, blocks[1:]); commits != 1 {
		t.Errorf("it made %d commits, want one", commits)
	}
	if !maps.Equal(historyRows(t, node), historyRows(t, maker)) {
		t.Error("its history differs from that of a node which executed each block")
	}
	fork := rival.Extend(ledger.KindWork, blocks[0], 2*full)
	node.Take(fork...)
	node.WantHead(chaintest.Last(fork))
	check(t, node.CheckState())
}
