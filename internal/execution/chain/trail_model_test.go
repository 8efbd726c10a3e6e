package chain_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var trailWalks = flag.Int("trail-walks", 2, "how many random walks to take over a chain whose roots trail")

// trailWalk knows the till's balance after each block of every fork, by adding up what it has paid.
type trailWalk struct {
	*trailing
	t        *testing.T
	random   *rand.Rand
	node     *chaintest.Node
	head     []*ledger.Block // The head's chain, by height.
	final    int
	balances map[wire.Hash]ledger.Amount
}

// grow replaces the blocks above a height with new ones, which the node has yet to see.
func (w *trailWalk) grow(height, count int, paying bool) []*ledger.Block {
	w.head = slices.Clone(w.head[:height+1])
	for range count {
		parent, amount := &chaintest.Last(w.head).Header, ledger.Amount(0)
		request := builder.Request{Kind: ledger.KindStaked, Version: ledger.Version3, Parent: parent.Hash(), TimeMs: parent.TimeMs + 1 + w.random.Uint64N(100)}
		if len(w.head) >= w.first {
			request.Version = ledger.Version4
		}
		if paying && w.random.IntN(4) > 0 {
			amount = ledger.Amount(1 + w.random.IntN(9))
			request.Candidates = []ledger.Transfer{w.net.Pay(w.random.IntN(chaintest.Payers), till, amount)}
		}
		block, err := w.maker.Build(request)
		check(w.t, err)
		w.maker.Take(block)
		w.head, w.balances[block.Header.Hash()] = append(w.head, block), w.balances[parent.Hash()]+amount
	}
	return w.head[height+1:]
}

func (w *trailWalk) step() {
	tip := len(w.head) - 1
	switch count, paying := []int{1, 1, 2, 3, 5, 20, 52}[w.random.IntN(7)], w.random.IntN(3) > 0; w.random.IntN(6) {
	case 0:
		w.node = w.node.Restart(w.settings)
	case 1:
		w.node.Take(w.grow(tip, count, paying)...)
	case 2:
		w.node.Take(w.grow(w.final+w.random.IntN(tip-w.final+1), count, paying)...)
	case 3:
		takeFinal(w.t, w.node, w.grow(w.final+w.random.IntN(tip-w.final+1), count, paying))
		w.final = len(w.head) - 1
	default:
		w.final = min(w.final+count, tip)
	}
	w.node.MustFollow(chaintest.Last(w.head), w.head[w.final])
	w.node.WantHead(chaintest.Last(w.head))
}

// judge lets the node say syncing only while finality is over two blocks behind, or has never moved under version 4.
func (w *trailWalk) judge() {
	final := &w.head[w.final].Header
	excused := func(err error) bool {
		return errors.Is(err, readiness.ErrSyncing) && w.final < len(w.head)-1 && (w.final < w.first || w.final+ledger.RootLag < len(w.head)-1)
	}
	if balance, _, err := w.node.Balance(query.ViewFinalized, till); err != nil || balance != w.balances[final.Hash()] {
		w.t.Fatalf("at block %d the till holds %d: %v", w.final, balance, err)
	}
	if held, _, err := w.node.ReadRow(till.Row()); !excused(err) && (err != nil || held != w.balances[final.Hash()]) {
		w.t.Fatalf("at block %d of %d the till's row holds %d: %v", w.final, len(w.head)-1, held, err)
	}
	proof, err := w.node.ProveRow(till.Row())
	if excused(err) {
		return
	}
	check(w.t, err)
	want := w.head[max(final.StateHeight(), uint64(min(w.final, w.first-1)))].Header.Hash()
	if leaf, at, err := receipt.OpenRow(till.Row(), proof); err != nil || at.Hash != want || leaf.Held(till.Row()) != w.balances[want] {
		w.t.Fatalf("with block %d final it proves %d at block %d: %v", w.final, leaf.Held(till.Row()), at.Height, err)
	}
}

func TestThroughForksStallsRunsAndRestartsEveryProofIsOfItsOwnBlock(t *testing.T) {
	for seed := range uint64(*trailWalks) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := newTrailing(t, 2, 1+int(seed%4))
			w := &trailWalk{trailing: c, t: t, random: rand.New(rand.NewPCG(seed, 1)), head: c.blocks[:4], final: 3}
			w.balances = map[wire.Hash]ledger.Amount{c.blocks[3].Header.Hash(): 3}
			w.maker, w.node = c.net.Node(c.settings), c.net.Node(c.settings)
			for _, node := range []*chaintest.Node{w.maker, w.node} {
				node.Take(w.head[1:]...)
				node.MustFollow(w.head[3], w.head[3])
			}
			for range 30 {
				w.step()
				w.judge()
			}
		})
	}
}

func TestANodeThatStartsWithoutOneOfItsLastTwoBodiesGoesOnOnceThatIsFetched(t *testing.T) {
	c := newTrailing(t, 1, 0)
	const tip = 6
	for _, lost := range c.blocks[tip-1 : tip+1] {
		node := c.net.Node(c.settings)
		for height := 1; height <= tip; height++ {
			c.advance(node, height)
		}
		hash := lost.Header.Hash()
		check(t, node.DB.Set(append([]byte{'B', 0, 0, 0, 0, 0, 0, 0, byte(lost.Header.Height)}, hash[:]...), []byte("damage"), nil))
		node = node.Restart(c.settings)
		node.MustFollow(c.blocks[tip], c.blocks[tip])
		wantError(t, node.Import(c.blocks[tip+1]), blocktree.ErrNoHistory)
		_, err := node.ProveRow(till.Row())
		wantError(t, err, readiness.ErrSyncing)
		if !slices.Contains(node.Damaged(), lost.Header) {
			t.Fatalf("it does not ask for block %d", lost.Header.Height)
		}
		check(t, errors.Join(node.Repair(lost), node.Upkeep()))
		c.wantProved(t, node, tip)
		c.wantGoesOn(t, node)
	}
}
