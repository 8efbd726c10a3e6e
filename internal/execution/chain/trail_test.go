package chain_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/rowstore"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var till = ledger.Address{0x77}

// trailing is a chain whose last seven blocks have roots that trail. Each block pays the till 1, so its balance is the height.
type trailing struct {
	net      *chaintest.Network
	settings *network.Handoff
	maker    *chaintest.Node
	blocks   []*ledger.Block // By height.
	roots    []wire.Hash     // Of the accounts on disk after each.
	terminal int
	first    int // The height of the first block of version 4.
}

// eachBeginning runs a test on chains that are born on version 4, and on those that adopt it.
func eachBeginning(t *testing.T, test func(*testing.T, *trailing)) {
	for _, c := range []struct{ terminal, older int }{{1, 0}, {3, 0}, {2, 1}, {1, 3}} {
		t.Run(fmt.Sprintf("%d mined and %d of version 3", c.terminal, c.older), func(t *testing.T) {
			t.Parallel()
			test(t, newTrailing(t, c.terminal, c.older))
		})
	}
}

func newTrailing(t *testing.T, terminal, older int) *trailing {
	c := &trailing{net: chaintest.NewNetwork(t), settings: chaintest.ThresholdAt(uint64(terminal)), terminal: terminal, first: terminal + older + 1}
	c.maker = c.net.Node(c.settings)
	c.blocks, c.roots = []*ledger.Block{c.maker.GenesisBlock()}, []wire.Hash{c.maker.State().Committed().Root()}
	for height := 1; height < c.first+7; height++ {
		block, err := c.maker.Build(c.request(height, c.net.Pay(0, till, 1)))
		check(t, err)
		c.blocks = append(c.blocks, chaintest.Seal(block))
		c.advance(c.maker, height)
		c.roots = append(c.roots, c.maker.State().Committed().Root())
	}
	return c
}

func (c *trailing) request(height int, transfers ...ledger.Transfer) builder.Request {
	parent := &c.blocks[height-1].Header
	request := builder.Request{Parent: parent.Hash(), TimeMs: parent.TimeMs + chaintest.BlockTimeMs, Candidates: transfers}
	if height >= c.first {
		request.Kind, request.Version = ledger.KindStaked, ledger.Version4
	} else if height > c.terminal {
		request.Kind, request.Version = ledger.KindStaked, ledger.Version3
	}
	return request
}

// advance imports a block, and finalizes it if it is a payload.
func (c *trailing) advance(node *chaintest.Node, height int) {
	if node.Take(c.blocks[height]); height > c.terminal {
		node.MustFollow(c.blocks[height], c.blocks[height])
	}
}

// wantProved checks the proof of the till's balance, at a node that has finalized that height.
func (c *trailing) wantProved(t *testing.T, node *chaintest.Node, final int) {
	t.Helper()
	want := final
	if final >= c.first {
		want = max(final-2, c.first-1)
	}
	proof, err := node.ProveRow(till.Row())
	check(t, err)
	leaf, at, err := receipt.OpenRow(till.Row(), proof)
	if check(t, err); at.Hash != c.blocks[want].Header.Hash() || leaf.Held(till.Row()) != ledger.Amount(want) || node.ProvedHeight() != uint64(want) {
		t.Errorf("with block %d final it proves %d at block %d, want block %d", final, leaf.Held(till.Row()), at.Height, want)
	}
	if held, at, err := node.ReadRow(till.Row()); err != nil || held != ledger.Amount(final) || at.Height != uint64(final) {
		t.Errorf("with block %d final it reads %d at block %d: %v", final, held, at.Height, err)
	}
}

// wantGoesOn has a node build the chain's next block by itself, and take all the rest.
func (c *trailing) wantGoesOn(t *testing.T, node *chaintest.Node) {
	t.Helper()
	for height := int(node.Status().Tip.Height) + 1; height < len(c.blocks); height++ {
		if height > c.terminal && height%2 == 0 {
			built, err := node.Build(c.request(height, c.blocks[height].Body.Transfers...))
			if check(t, err); built.Header != c.blocks[height].Header {
				t.Fatalf("it built another block %d", height)
			}
		}
		c.advance(node, height)
	}
	node.MustFollow(chaintest.Last(c.blocks), chaintest.Last(c.blocks))
	node.WantHead(chaintest.Last(c.blocks))
	c.wantProved(t, node, len(c.blocks)-1)
}

func TestFromVersion4AHeaderHasItsGrandparentsRootAndNoOther(t *testing.T) {
	eachBeginning(t, func(t *testing.T, c *trailing) {
		node := c.net.Node(c.settings)
		for height := 1; height < len(c.blocks); height++ {
			covered := height
			if height >= c.first {
				covered = height - 2
			}
			if header := &c.blocks[height].Header; header.StateRoot != c.roots[covered] || header.StateHeight() != uint64(covered) {
				t.Fatalf("block %d lacks the root after block %d", height, covered)
			}
			for other := max(height-3, 0); other <= height && height > c.terminal; other++ {
				if other != covered {
					wantError(t, node.Import(chaintest.Altered(c.blocks[height], func(b *ledger.Block) { b.Header.StateRoot = c.roots[other] })), blocktree.ErrInvalid)
				}
			}
			if c.advance(node, height); height > c.terminal {
				c.wantProved(t, node, height)
			}
		}
	})
}

func TestAfterARestartANodeFindsTheRootsThatNoHeaderHasYet(t *testing.T) {
	eachBeginning(t, func(t *testing.T, c *trailing) {
		for final := c.terminal + 1; final < len(c.blocks)-2; final++ {
			for tip := final; tip <= final+2; tip++ {
				node := c.net.Node(c.settings)
				node.Take(c.blocks[1 : tip+1]...)
				node.MustFollow(c.blocks[tip], c.blocks[final])
				node = node.Restart(c.settings)
				if node.MustFollow(c.blocks[tip], c.blocks[final]); tip == final || final >= c.first {
					c.wantProved(t, node, final)
				}
				c.wantGoesOn(t, node)
				node.Close()
			}
		}
	})
}

func TestARunOfAnyLengthEndsOnARootThatWasComputedHere(t *testing.T) {
	eachBeginning(t, func(t *testing.T, c *trailing) {
		for from := c.terminal + 2; from < c.first+3; from++ {
			for last := from + 1; last < from+5; last++ {
				node := c.net.Node(c.settings)
				node.Take(c.blocks[1:from]...)
				spoilt := chaintest.Altered(c.blocks[last], func(b *ledger.Block) { b.Header.StateRoot[0]++ })
				if _, err := node.ImportFinal(t.Context(), append(c.blocks[from:last:last], spoilt)); !errors.Is(err, blocktree.ErrInvalid) {
					t.Errorf("blocks %d to %d, with a false root: %v", from, last, err)
				}
				node.Close()

				node = c.net.Node(c.settings)
				node.Take(c.blocks[1:from]...)
				takeFinal(t, node, c.blocks[from:last+1])
				if node.Status().Tip.Height != uint64(last) { // Blocks that are taken one by one do not move it.
					t.Fatalf("blocks %d to %d were not taken as a run", from, last)
				}
				node.MustFollow(c.blocks[last], c.blocks[last])
				c.wantProved(t, node, last)
				c.wantGoesOn(t, node)
				node.Close()
			}
		}
	})
}

func TestASnapshotIsOfferedOnceItsRootIsFinalAndANodeGoesOnFromIt(t *testing.T) {
	eachBeginning(t, func(t *testing.T, c *trailing) {
		server := c.net.Node(c.settings, snapshotsEvery(1))
		for final := 1; final < len(c.blocks); final++ {
			if c.advance(server, final); server.ProvedHeight() <= uint64(c.terminal) {
				continue
			}
			node := c.net.Node(c.settings)
			if pivot := install(t, node, server); pivot.Height != server.ProvedHeight() {
				t.Fatalf("with block %d final it offers block %d", final, pivot.Height)
			}
			node = node.Restart(c.settings) // It lacks the bodies by which to check its state.
			backfill(t, node, server)
			c.wantGoesOn(t, node)
			node.Close()
		}
	})
}

// stopsAsDamaged reports whether some work ends the node because of its disk.
func stopsAsDamaged(work func()) (stopped bool) {
	defer func() {
		err, _ := recover().(error)
		stopped = errors.Is(err, disk.ErrCorrupt)
	}()
	work()
	return false
}

func TestANodeWithAnotherBlocksAccountsStopsAndRefusesNoChild(t *testing.T) {
	c := newTrailing(t, 1, 0)
	server, node := c.net.Node(c.settings, snapshotsEvery(1)), c.net.Node(c.settings)
	for height := 1; height <= 7; height++ {
		c.advance(server, height)
	}
	pivot, err := server.Pivot(c.blocks[4].Header.Hash())
	check(t, err)
	later, err := server.Snapshots.Accounts(c.blocks[5].Header.Hash())
	check(t, err)
	accounts, err := node.State().Import(later.Root())
	check(t, err)
	for wanted := accounts.Wanted(); len(wanted) > 0; wanted = accounts.Wanted() {
		chunk, err := later.Chunk(wanted[0])
		check(t, errors.Join(err, accounts.Add(chunk)))
	}
	check(t, node.Install(pivot, accounts))
	backfill(t, node, server)
	if !stopsAsDamaged(func() { t.Errorf("it said %v", node.Import(c.blocks[5])) }) {
		t.Error("it did not stop")
	}
	node.Close()
	if _, err := c.net.Open(node.FS, c.settings); !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("it started again: %v", err)
	}
}

// withWrongBalance restarts a node with a false row, under a sound checksum.
func (c *trailing) withWrongBalance(t *testing.T, node *chaintest.Node, address ledger.Address, balance ledger.Amount) *chaintest.Node {
	kinds := []rowstore.Layout{{KeyBytes: 32, RowBytes: 40}, {KeyBytes: 3, RowBytes: 43}, {KeyBytes: 35, RowBytes: 75}}
	node.Close()
	config := chain.StoreConfig("engine")
	config.FS = node.FS
	db, err := disk.Open(config)
	check(t, err)
	rows, err := rowstore.Open(db, rowstore.Config{Prefix: state.FirstTable + 2, Kinds: kinds, LogBytes: 1 << 20})
	check(t, err)
	key := address.Row()
	check(t, rows.Commit(db.NewBatch(), [][]byte{binary.LittleEndian.AppendUint64(key[:], uint64(balance)), nil, nil}))
	check(t, errors.Join(db.Sync(), db.Close()))
	return node.Restart(c.settings)
}

func TestAWrongBalanceStopsANodeBeforeItsBlockIsSealedServedOrFinal(t *testing.T) {
	c := newTrailing(t, 1, 0)
	last, payer := chaintest.Last(c.blocks), c.net.Address(2)
	block := c.maker.Propose(last, c.net.Pay(2, till, 1000))
	child, hash := c.maker.Propose(block), block.Header.Hash()
	for name, next := range map[string]func(*chaintest.Node) error{
		"the seal":        func(n *chaintest.Node) error { return n.Seal(hash) },
		"a child":         func(n *chaintest.Node) error { return n.Import(child) },
		"the head":        func(n *chaintest.Node) error { return n.Follow(block, nil) },
		"finality":        func(n *chaintest.Node) error { return n.Follow(block, block) },
		"after a restart": func(n *chaintest.Node) error { return n.Restart(c.settings).Follow(block, block) },
	} {
		node := c.net.Node(c.settings)
		c.wantGoesOn(t, node)
		node = c.withWrongBalance(t, node, payer, 5000) // The outcome is the same.
		if node.Take(block); node.IsSealed(hash) {
			t.Errorf("%s: the block was sealed as it came", name)
		}
		if !stopsAsDamaged(func() { t.Errorf("%s gave %v", name, next(node)) }) {
			t.Errorf("%s did not stop the node", name)
		}
		if status := node.Status(); status.Head != last.Header || *status.Finalized != last.Header {
			t.Errorf("after %s its head is %s", name, status.Head.Ref())
		}
	}

	node := c.net.Node(c.settings)
	c.wantGoesOn(t, node)
	node = c.withWrongBalance(t, node, payer, 500) // The transfer would be declined.
	if !stopsAsDamaged(func() { t.Errorf("it said %v", node.Import(block)) }) {
		t.Error("a block that seemed invalid did not stop the node")
	}
}

func TestAChildIsBuiltBeforeItsParentIsSealedAndIsValidOnlyAfter(t *testing.T) {
	c := newTrailing(t, 1, 0)
	node := c.net.Node(c.settings)
	node.Take(c.blocks[1:6]...)
	parent, child := c.blocks[5].Header.Hash(), c.blocks[6].Header.Hash()
	_, err := node.Build(c.request(6, c.blocks[6].Body.Transfers...))
	if check(t, err); node.IsSealed(parent) {
		t.Error("building waited for the parent's seal")
	}
	if node.Take(c.blocks[6]); !node.IsSealed(parent) || node.IsSealed(child) {
		t.Errorf("once the child is valid, the parent is sealed: %t, and the child: %t", node.IsSealed(parent), node.IsSealed(child))
	}
	node = node.Restart(c.settings)
	node.Take(c.blocks[6])
	wantError(t, node.Seal(child), blocktree.ErrNotFound) // It is stored as valid, and nothing has proved it.
	node.MustFollow(c.blocks[6], nil)
	check(t, node.Seal(child))
}

// The head runs ahead of finality, and a rival replaces it now and then.
func TestAPowerCutAtAnyWriteLeavesATrailingChainThatGoesOn(t *testing.T) {
	c := newTrailing(t, 2, 1)
	cuts := &crashes{memory: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(1, 1)), seen: map[crashKey]bool{}}
	node, err := c.net.Open(cuts.fs(), c.settings, flushingOften)
	check(t, err)
	finalAt := map[int]uint64{} // By the number of cuts so far.
	for height := 1; height < len(c.blocks); height++ {
		if height > c.first && height%2 == 0 {
			rival := node.Propose(c.blocks[height-1], c.net.Pay(1, till, 100))
			node.MustFollow(rival, nil)
			node.Sync()
		}
		node.Take(c.blocks[height])
		node.Sync()
		if height > c.terminal+1 {
			check(t, node.Seal(c.blocks[height].Header.Hash()))
			node.MustFollow(c.blocks[height], c.blocks[height-1])
			cuts.mu.Lock() // A flush may be writing.
			finalAt[len(cuts.all)] = uint64(height - 1)
			cuts.mu.Unlock()
		}
	}
	node.Close()
	var promised uint64
	for i, cut := range cuts.all {
		promised = max(promised, finalAt[i])
		node, err := c.net.Open(cut.disk, c.settings)
		check(t, errors.Join(err, node.CheckState()))
		if final := node.Status().Finalized; promised > 0 && (final == nil || final.Height < promised) {
			t.Fatalf("cut %d lost block %d, which was final", i, promised)
		}
		node.Take(c.blocks[1:]...)
		node.MustFollow(chaintest.Last(c.blocks), chaintest.Last(c.blocks))
		c.wantGoesOn(t, node)
		if balance, _, err := node.Balance(query.ViewFinalized, till); err != nil || balance != ledger.Amount(len(c.blocks)-1) {
			t.Fatalf("after cut %d the till holds %d: %v", i, balance, err)
		}
		node.Close()
	}
	t.Log(len(cuts.all), "cuts")
}
