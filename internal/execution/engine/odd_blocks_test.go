//go:build slow

package engine_test

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/engine"
	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// One engine makes a tree of odd but valid blocks, on both sides of the handoff. A second takes them in another order,
// with its tip elsewhere and with restarts, and a third takes one chain as finalized runs. All must give the same
// verdicts, on these and on altered copies, and never an error.
func TestAVerdictDoesNotDependOnThePath(t *testing.T) {
	verdicts := map[ledger.Verdict]int{}
	for seed := 1; seed <= 4; seed++ {
		t.Run(strconv.Itoa(seed), func(t *testing.T) { playOddTree(t, rand.New(rand.NewPCG(uint64(seed), 3)), verdicts) })
	}
	t.Logf("altered payloads: %v", verdicts)
}

// neighbours are addresses whose places in the state share 22 bits, so that paying them splits a bucket.
var neighbours = sync.OnceValue(func() (found []ledger.Address) {
	for i := uint64(0); len(found) < 200; i++ {
		var address ledger.Address
		binary.LittleEndian.PutUint64(address[8:], i)
		if key := sha256.Sum256(append([]byte("larchmont/state/key/v1"), address[:]...)); key[1] == 0 && key[2] < 4 {
			found = append(found, address)
		}
	}
	return found
})

func oneOf[T any](r *rand.Rand, of ...T) T { return of[r.IntN(len(of))] }

func collectLeaves(v reflect.Value, r *rand.Rand, into *[]reflect.Value) {
	switch v.Kind() {
	case reflect.Struct:
		for _, field := range v.Fields() {
			collectLeaves(field, r, into)
		}
	case reflect.Slice:
		if *into = append(*into, v); v.Len() > 0 {
			collectLeaves(v.Index(r.IntN(v.Len())), r, into)
		}
	default:
		*into = append(*into, v)
	}
}

func playOddTree(t *testing.T, r *rand.Rand, verdicts map[ledger.Verdict]int) {
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(uint64(3+r.IntN(20)))
	net.NowMs.Add(300 * ledger.LifetimeMaxMs)
	smallLog := func(c *chain.Config) { c.StateLogBytes = 8 << 10 }
	author, reader := net.Node(settings), net.Node(settings, smallLog)
	address := func() ledger.Address {
		return oneOf(r, ledger.Address{}, ledger.StakingAccount, ledger.BurnAccount, net.Address(r.IntN(chaintest.Payers)),
			oneOf(r, neighbours()...), oneOf(r, neighbours()...))
	}
	offer := func(node *chaintest.Node, block *ledger.Block) ledger.Verdict {
		none := func(uint64) iter.Seq2[wire.Hash, *ledger.Transfer] { return nil }
		statuses, err := engine.New(node.Chain, none, nil).NewPayloads(t.Context(), []*ledger.Block{block})
		if err != nil {
			t.Fatalf("no verdict on %s: %v", block.Header.Ref(), err)
		}
		return statuses[0].Verdict
	}
	alter := func(valid *ledger.Block) *ledger.Block {
		block := new(ledger.Block)
		if err := wire.Unmarshal(wire.MustMarshal(valid), block); err != nil {
			t.Fatal(err)
		}
		var leaves []reflect.Value
		collectLeaves(reflect.ValueOf(block).Elem(), r, &leaves)
		switch v := oneOf(r, leaves...); v.Kind() {
		case reflect.Array:
			v.Index(r.IntN(v.Len())).SetUint(uint64(r.IntN(2)))
		case reflect.Slice:
			size := oneOf(r, 0, 1, max(v.Len()-1, 0), v.Len()%64+1)
			resized := reflect.MakeSlice(v.Type(), size, size)
			for i := 0; i < size && v.Len() > 0; i++ {
				resized.Index(i).Set(v.Index(i % v.Len()))
			}
			v.Set(resized)
		case reflect.Pointer:
			step := ledger.Step{Kind: ledger.StepPay, From: address(), To: address(), Amount: 1}
			v.Set(reflect.ValueOf(&ledger.Bundle{Steps: []ledger.Step{step}}))
		default:
			most := uint64(math.MaxUint64) >> (64 - v.Type().Bits())
			v.SetUint(most & oneOf(r, 0, 1, v.Uint()+1, v.Uint()-1, most, most/2+1))
		}
		if body := &block.Body; body.Hash() != valid.Header.BodyHash {
			for i := range min(len(body.Transfers), len(valid.Body.Transfers)) {
				if t := &body.Transfers[i]; t.ID(net.ChainID) != valid.Body.Transfers[i].ID(net.ChainID) {
					*t = net.Sign(r.IntN(chaintest.Payers), *t)
				}
			}
			body.Outcomes = append(body.Outcomes, make([]ledger.Outcome, len(body.Transfers))...)[:len(body.Transfers)]
			block.CommitBody(body.IDs(net.ChainID))
		}
		if block.Header.BodyHash = block.Body.Hash(); block.Header.Kind == ledger.KindWork {
			work.Search(&block.Header, 1<<12)
		}
		return block
	}

	blocks, byHash := []*ledger.Block{author.GenesisBlock()}, map[wire.Hash]*ledger.Block{}
	var past []ledger.Transfer
	for len(blocks) < 90 {
		parent := blocks[max(len(blocks)-1-oneOf(r, 0, 0, 0, 0, 0, 1, 2, r.IntN(40)), 0)]
		request := builder.Request{Parent: parent.Header.Hash(), FeeAccount: address()}
		request.TimeMs = parent.Header.TimeMs + oneOf[uint64](r, 1, 1, 250, 1000, 1000, 1000, 9000, ledger.LifetimeMaxMs, 1<<22, 2<<22)
		if parent.Header.Kind == ledger.KindStaked || author.Rule().Terminal(&parent.Header) {
			request.Kind, request.Version = ledger.KindStaked, max(parent.Header.Version, ledger.NewestVersion-1+ledger.Version(r.IntN(20)/19))
			for range oneOf(r, 0, 0, 0, 1, 3, ledger.WithdrawalsMax) {
				request.Withdrawals = append(request.Withdrawals, ledger.Withdrawal{Payee: address(), Amount: ledger.Amount(r.IntN(3))})
			}
		}
		for range oneOf(r, 0, 1, 3, 10, 65, 130, 260) {
			transfer := ledger.Transfer{
				Payee: address(), Amount: oneOf[ledger.Amount](r, 1, ledger.DepositMin, chaintest.Funds/900, math.MaxUint64-1),
				Fee:         oneOf[ledger.Amount](r, 1, 1, 1, 1<<20),
				ExpiresAtMs: request.TimeMs + oneOf[uint64](r, 0, 1, 2, 250, 1000, ledger.LifetimeMaxMs),
			}
			if transfer = net.Sign(r.IntN(chaintest.Payers), transfer); len(past) > 0 && r.IntN(4) == 0 {
				transfer = past[max(len(past)-1-r.IntN(400), 0)]
			}
			request.Candidates, past = append(request.Candidates, transfer), append(past, transfer)
		}
		block, err := author.Build(request)
		if blocktree.IsRefusal(err) {
			continue // The staking account may not cover the withdrawals.
		} else if err != nil {
			t.Fatal(err)
		}
		if byHash[chaintest.Seal(block).Header.Hash()] == nil {
			author.Take(block)
			blocks, byHash[block.Header.Hash()] = append(blocks, block), block
		}
	}

	var taken []*ledger.Block
	for left := slices.Clone(blocks[1:]); len(left) > 0; {
		i := r.IntN(len(left))
		block := left[i]
		if !reader.Has(block.Header.Parent) {
			continue
		}
		left = slices.Delete(left, i, i+1)
		if r.IntN(12) == 0 {
			reader = reader.Restart(settings, smallLog)
		}
		if len(taken) > 0 && r.IntN(3) == 0 {
			reader.MustFollow(oneOf(r, taken...), nil)
		}
		for range 4 {
			altered := alter(block)
			if altered.Header.Kind == ledger.KindWork {
				_ = reader.Import(altered) // It may be stored unexecuted, so only a crash shows.
				continue
			}
			known := reader.Has(altered.Header.Parent)
			theirs, ours := offer(author, altered), offer(reader, altered)
			if verdicts[ours]++; known && (theirs != ours || ours == ledger.Syncing && altered.Header.TimeMs < net.NowMs.Load()) {
				t.Fatalf("%s is %s at one engine, and %s at another", altered.Header.Ref(), theirs, ours)
			}
		}
		if err := reader.Import(block); err != nil {
			t.Fatalf("valid block %s: %v", block.Header.Ref(), err)
		}
		if block.Header.Kind == ledger.KindStaked {
			taken = append(taken, block)
		}
	}
	if len(taken) == 0 {
		return
	}
	last := oneOf(r, taken...)
	var line []*ledger.Block
	for block := last; block != nil; block = byHash[block.Header.Parent] {
		line = slices.Insert(line, 0, block)
	}
	late := net.Node(settings)
	for run := range slices.Chunk(line, 2+r.IntN(30)) {
		if count, err := late.ImportFinal(t.Context(), run); count != len(run) {
			t.Fatalf("a finalized run stopped at %s: %v", run[count].Header.Ref(), err)
		}
	}
	for _, node := range []*chaintest.Node{author, reader, late} {
		node.MustFollow(last, last)
		node.Restart(settings).WantHead(last)
	}
}
