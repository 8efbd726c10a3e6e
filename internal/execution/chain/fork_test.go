package chain_test

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// modelBlock is a block with everything about its chain worked out the slow way.
type modelBlock struct {
	*ledger.Block
	parent   *modelBlock
	balances map[ledger.Address]ledger.Amount
	heights  map[wire.Hash]uint64 // Of each id in its chain.
	queue    []ledger.StakeRequest
}

func (m *modelBlock) descendsFrom(ancestor *modelBlock) bool {
	for m != nil && m != ancestor {
		m = m.parent
	}
	return m == ancestor
}

// forks grows a random tree through the handoff. The maker builds each block, and the node imports it.
// The node restarts as often as it does anything else, and must match the model after every step.
// The maker never restarts, so that its memory fills, and must match at each finality and at the end.
type forks struct {
	net         *chaintest.Network
	maker, node *chaintest.Node
	transfers   []ledger.Transfer
	blocks      []*modelBlock
	head, final *modelBlock
}

const modelTerminalHeight = 24

// vouch spares the model the checking of signatures, all of which are good.
func vouch(c *chain.Config) { c.Verified = chain.Unchecked }

func (f *forks) live(t *rapid.T, fits func(*modelBlock) bool) *modelBlock {
	live := slices.DeleteFunc(slices.Clone(f.blocks), func(m *modelBlock) bool { return f.final != nil && !m.descendsFrom(f.final) || !fits(m) })
	if len(live) == 0 {
		t.Skip("no block fits")
	}
	slices.Reverse(live)
	return rapid.SampledFrom(live).Draw(t, "block")
}

func (f *forks) staking(m *modelBlock) bool {
	return m.Header.Kind == ledger.KindStaked || f.node.Rule().Terminal(&m.Header)
}

func (f *forks) Grow(t *rapid.T) {
	parent := f.live(t, func(*modelBlock) bool { return true })
	for range rapid.SampledFrom([]int{1, 1, 2, 5, 20}).Draw(t, "length") {
		offered := rapid.SliceOfN(rapid.SampledFrom(f.transfers), 0, 2).Draw(t, "transfers")
		parent = f.extend(t, parent, rapid.Uint64Range(500, 1500).Draw(t, "interval"), offered...)
	}
}

func (f *forks) extend(t chaintest.T, parent *modelBlock, intervalMs uint64, offered ...ledger.Transfer) *modelBlock {
	kind := ledger.KindWork
	if f.staking(parent) {
		kind = ledger.KindStaked
	}
	block := f.maker.Make(kind, parent.Block, intervalMs, offered...)
	f.node.Take(block)
	m := f.extendModel(t, parent, block, offered)
	f.blocks = append(f.blocks, m)
	if kind == ledger.KindWork && !f.staking(f.head) && (f.staking(m) || block.Header.TotalWork > f.head.Header.TotalWork) {
		f.head = m
	}
	return m
}

func (f *forks) extendModel(t chaintest.T, parent *modelBlock, block *ledger.Block, offered []ledger.Transfer) *modelBlock {
	m := &modelBlock{Block: block, parent: parent, balances: maps.Clone(parent.balances), heights: maps.Clone(parent.heights), queue: slices.Clone(parent.queue)}
	if block.Header.Kind == ledger.KindStaked {
		if !slices.EqualFunc(block.Body.Requests, m.queue, func(a, b ledger.StakeRequest) bool { return a.Amount == b.Amount }) {
			t.Fatalf("the payload hands over %v, want %v", block.Body.Requests, m.queue)
		}
		m.queue = nil
	}
	// A builder tries a transfer that its payer cannot cover after those of other payers, which may fund it.
	if len(offered) == 2 && offered[0].Payer != offered[1].Payer && m.balances[offered[0].Payer] < offered[0].Amount+offered[0].Fee {
		offered = []ledger.Transfer{offered[1], offered[0]}
	}
	for _, transfer := range offered {
		id := transfer.ID(f.net.ChainID)
		if _, replay := m.heights[id]; replay || m.balances[transfer.Payer] < transfer.Fee {
			continue
		}
		m.heights[id] = block.Header.Height
		m.balances[transfer.Payer] -= transfer.Fee
		m.balances[block.Header.FeeAccount] += transfer.Fee
		if m.balances[transfer.Payer] >= transfer.Amount {
			m.balances[transfer.Payer] -= transfer.Amount
			m.balances[transfer.Payee] += transfer.Amount
			if transfer.Payee == ledger.StakingAccount {
				m.queue = append(m.queue, ledger.StakeRequest{Amount: transfer.Amount})
			}
		}
	}
	if len(m.heights)-len(parent.heights) != len(block.Body.Transfers) {
		t.Fatalf("the block has %d transfers, want %d", len(block.Body.Transfers), len(m.heights)-len(parent.heights))
	}
	return m
}

func (f *forks) Choose(t *rapid.T) { f.head = f.live(t, f.staking) }

func (f *forks) Finalize(t *rapid.T) {
	f.final = f.live(t, func(m *modelBlock) bool { return m.Header.Kind == ledger.KindStaked })
	if !f.head.descendsFrom(f.final) {
		f.head = f.final
	}
	f.compare(t, f.maker)
}

func (f *forks) Restart(*rapid.T) { f.node = f.node.Restart(f.node.Settings(), vouch) }

func (f *forks) Check(t *rapid.T) { f.compare(t, f.node) }

func (f *forks) compare(t chaintest.T, node *chaintest.Node) {
	var head, final *ledger.Block
	if f.staking(f.head) {
		head = f.head.Block
	}
	if f.final != nil {
		final = f.final.Block
	}
	node.MustFollow(head, final)
	node.WantHead(f.head.Block)
	for view, m := range map[query.View]*modelBlock{query.ViewHead: f.head, query.ViewFinalized: f.final} {
		for payer := range chaintest.Payers {
			balance, at, err := node.Balance(view, f.net.Address(payer))
			if m == nil && errors.Is(err, blocktree.ErrNoFinality) {
				continue
			}
			if err != nil || balance != m.balances[f.net.Address(payer)] || at.Header != m.Header {
				t.Fatalf("%s balance %d at %s (%v), want %d", view, balance, at.Header.Ref(), err, m.balances[f.net.Address(payer)])
			}
		}
	}
	for _, transfer := range f.transfers {
		height, included := f.head.heights[transfer.ID(f.net.ChainID)]
		fate, err := node.TransferStatus(transfer.ID(f.net.ChainID), 0)
		final := included && final != nil && height <= final.Header.Height
		if err != nil || (fate.Block != nil) != included || fate.Final() != final || included && fate.Block.Header.Height != height {
			t.Fatalf("fate %+v (%v), want included %t at %d, final %t", fate, err, included, height, final)
		}
	}
}

func newForks(t chaintest.T) *forks {
	net := chaintest.NewNetwork(t)
	f := &forks{net: net, maker: net.Node(chaintest.ThresholdAt(modelTerminalHeight), vouch), node: net.Node(chaintest.ThresholdAt(modelTerminalHeight), vouch)}
	f.head = &modelBlock{Block: f.node.GenesisBlock(), balances: map[ledger.Address]ledger.Amount{}, heights: map[wire.Hash]uint64{}}
	f.blocks = append(f.blocks, f.head)
	payees := []ledger.Address{ledger.StakingAccount}
	for payer := range chaintest.Payers {
		f.head.balances[net.Address(payer)], payees = chaintest.Funds, append(payees, net.Address(payer))
	}
	for i := range 20 {
		f.transfers = append(f.transfers, net.Pay(i%chaintest.Payers, payees[i%len(payees)], ledger.DepositMin+ledger.Amount(i*chaintest.Funds/30)))
	}
	return f
}

func TestForksMatchAModelThroughTheHandoffAndRestarts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newForks(t)
		t.Repeat(rapid.StateMachineActions(f))
		f.compare(t, f.maker)
	})
}

// Random trees seldom offer one block a payment and then its funding. Payer 2 makes transfers 10, 6 and 14, and
// can afford the last only once it has received transfer 8.
func TestForksMatchTheModelWhenAPaymentIsOfferedBeforeItsFunding(t *testing.T) {
	f := newForks(t)
	f.extend(t, f.head, 1000, f.transfers[10], f.transfers[6])
	last := f.extend(t, f.head, 1000, f.transfers[14], f.transfers[8])
	f.compare(t, f.node)
	if last.Body.Transfers[0].Amount != f.transfers[8].Amount || last.balances[f.net.Address(2)] != 266_664_666_664 {
		t.Fatalf("the block has %v, and leaves %v", last.Body.Transfers, last.balances)
	}
}

func TestAHeavierChainOfAnyDepthWinsAndOrphansAreOffered(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node, rival := net.Node(nil, flushingOften), net.Node(nil)
	ours, theirs := node.Extend(ledger.KindWork, node.GenesisBlock(), 150), rival.Extend(ledger.KindWork, rival.GenesisBlock(), 151)
	node.Take(theirs[:150]...)
	node.WantHead(chaintest.Last(ours))
	if _, _, err := node.BlockByHash(theirs[149].Header.Hash()); len(node.Dropped) > 0 || !errors.Is(err, blocktree.ErrNotFound) {
		t.Fatalf("a tie dropped %d blocks, and an unexecuted block gave %v", len(node.Dropped), err)
	}
	node.Take(theirs[150])
	node.WantHead(theirs[150])
	slices.Reverse(node.Dropped)
	if !slices.EqualFunc(node.Dropped, ours, func(a, b *ledger.Block) bool { return a.Header == b.Header }) {
		t.Fatalf("%d blocks were offered back, want all %d", len(node.Dropped), len(ours))
	}
	if _, at, err := node.BlockByHash(ours[149].Header.Hash()); at.View != query.ViewOrphaned {
		t.Fatalf("the old head is %q (%v)", at.View, err)
	}
}

func TestAHeavierChainThatTurnsOutInvalidLeavesTheHeadAlone(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node, rival := net.Node(nil), net.Node(nil)
	head := chaintest.Last(node.Extend(ledger.KindWork, node.GenesisBlock(), 70))
	theirs := rival.Extend(ledger.KindWork, rival.GenesisBlock(), 71)
	theirs[60] = chaintest.Altered(theirs[60], func(b *ledger.Block) { b.Header.StateRoot[0]++ })
	for i := 61; i < len(theirs); i++ {
		theirs[i] = chaintest.Altered(theirs[i], func(b *ledger.Block) { b.Header.Parent = theirs[i-1].Header.Hash() })
	}
	node.Take(theirs[:70]...)
	for range 2 {
		var refusal *blocktree.Refusal
		if err := node.Import(theirs[70]); !errors.As(err, &refusal) || refusal.Block != theirs[60].Header.Ref() {
			t.Fatalf("import: %v", err)
		}
		node.WantHead(head)
	}
}

func TestAFutureWorkBlockIsHeldUntilItsTime(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node, maker := net.Node(nil), net.Node(nil)
	block := maker.Make(ledger.KindWork, maker.GenesisBlock(), 10_000)
	net.NowMs.Store(block.Header.TimeMs - 2001)
	if err := node.Import(block); !errors.Is(err, blocktree.ErrFuture) || node.Upkeep() != nil {
		t.Fatalf("import: %v", err)
	}
	node.WantHead(node.GenesisBlock())
	net.NowMs.Add(1)
	check(t, node.Upkeep())
	node.WantHead(block)
}

func TestTheReplayGuardCoversATransfersWholeLife(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node := net.Node(nil)
	head := node.GenesisBlock()
	// Some of these hours straddle two segments of the index.
	for range 8 {
		transfer := net.Sign(0, ledger.Transfer{Payee: net.Address(1), Amount: 1, Fee: 1, ExpiresAtMs: head.Header.TimeMs + 1 + ledger.LifetimeMaxMs})
		first := node.Make(ledger.KindWork, head, 1, transfer)
		head = node.Make(ledger.KindWork, node.Make(ledger.KindWork, first, ledger.LifetimeMaxMs-1), 1, transfer)
		if len(first.Body.Transfers) != 1 || len(head.Body.Transfers) != 0 || !transfer.LiveAt(head.Header.TimeMs) {
			t.Fatalf("included %d times and then %d", len(first.Body.Transfers), len(head.Body.Transfers))
		}
	}
}

func TestThePoolVouchesForASignatureNotForAnID(t *testing.T) {
	net := chaintest.NewNetwork(t)
	transfer := net.Pay(0, net.Address(1), 1)
	maker := net.Node(nil)
	good := maker.Mine(maker.GenesisBlock(), transfer)
	node := net.Node(nil, func(c *chain.Config) {
		c.Verified = chaintest.Verifying(func(signature *ledger.Signature) bool { return *signature == transfer.Signature })
	})
	forged := chaintest.Altered(good, func(b *ledger.Block) { b.Body.Transfers[0].Signature[40]++; b.Header.BodyHash = b.Body.Hash() })
	wantError(t, node.Import(forged), ledger.ErrBadSignature)
	node.Take(good)
}

func FuzzImport(f *testing.F) {
	net := chaintest.NewNetwork(f)
	maker, node := net.Node(chaintest.ThresholdAt(2)), net.Node(chaintest.ThresholdAt(2))
	blocks := maker.Extend(ledger.KindWork, maker.GenesisBlock(), 2)
	node.Take(blocks...)
	for _, block := range append(blocks, maker.Propose(blocks[1], net.Pay(0, ledger.StakingAccount, ledger.DepositMin))) {
		f.Add(wire.MustMarshal(block))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		block := new(ledger.Block)
		if wire.Unmarshal(data, block) != nil {
			return
		}
		// Without these the fuzzer would get no further than the first checks.
		block.Header.BodyHash = block.Body.Hash()
		if block.Header.Difficulty < 1000 && block.Header.Difficulty > 0 {
			chaintest.Seal(block)
		}
		_ = node.Import(block)
		if head := node.Head(); head != blocks[1].Header {
			t.Fatalf("the head left its terminal block for %s", head.Ref())
		}
	})
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}
