package apply_test

import (
	"context"
	"errors"
	"maps"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/internal/execution/apply"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

var (
	alice, bob, maker = ledger.Address{1}, ledger.Address{2}, ledger.Address{3}
	terms             = apply.Terms{TimeMs: 5000, FeeAccount: maker, MinFee: 1}
)

type balances = map[ledger.Address]ledger.Amount

func opening() balances { return balances{alice: 100, ledger.StakingAccount: 50} }

type tester interface {
	Helper()
	Fatalf(format string, args ...any)
}

func must(t tester, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

func genesisView(t *testing.T) *state.View {
	return viewOf(t, &network.Genesis{
		Accounts: []network.Account{{Address: alice, Balance: 100}},
		Deposits: []ledger.StakeRequest{{Amount: 50}},
	})
}

func viewOf(t *testing.T, genesis *network.Genesis) *state.View {
	db, err := disk.Open(disk.Config{Dir: "store", FS: vfs.NewMem()})
	must(t, err)
	t.Cleanup(func() { must(t, db.Close()) })
	store, err := state.Open(db)
	must(t, err)
	built, err := store.BuildGenesis(t.Context(), genesis)
	must(t, err)
	view, err := built.Finish(db.NewBatch())
	must(t, err)
	return view
}

var everyone = []ledger.Address{alice, bob, maker, ledger.StakingAccount, ledger.BurnAccount}

func requireBalances(t tester, view *state.View, want balances) {
	t.Helper()
	for i, address := range everyone {
		if found, err := view.Balance(address); err != nil || found != want[address] {
			t.Fatalf("account %d holds %s (%v), want %s", i, found, err, want[address])
		}
	}
	if audit, err := view.Audit(context.Background()); err != nil || audit.Supply != 150 {
		t.Fatalf("audit %+v, %v", audit, err)
	}
}

func pay(payer, payee ledger.Address, amount, fee ledger.Amount) ledger.Transfer {
	return ledger.Transfer{Payer: payer, Payee: payee, Amount: amount, Fee: fee, ExpiresAtMs: terms.TimeMs}
}

func expiring(atMs uint64) ledger.Transfer {
	transfer := pay(alice, bob, 1, 1)
	transfer.ExpiresAtMs = atMs
	return transfer
}

func TestOneTransfer(t *testing.T) {
	parent := genesisView(t)
	for name, test := range map[string]struct {
		transfer ledger.Transfer
		outcome  ledger.Outcome
		refusal  error
		changed  balances
	}{
		"the whole balance":  {transfer: pay(alice, bob, 98, 2), changed: balances{alice: 0, bob: 98, maker: 2}},
		"one over":           {transfer: pay(alice, bob, 99, 2), outcome: ledger.Declined, changed: balances{alice: 98, maker: 2}},
		"only the fee":       {transfer: pay(alice, bob, 1, 100), outcome: ledger.Declined, changed: balances{alice: 0, maker: 100}},
		"not even the fee":   {transfer: pay(alice, bob, 1, 101), refusal: apply.ErrUnfunded},
		"to oneself":         {transfer: pay(alice, alice, 99, 1), changed: balances{alice: 99, maker: 1}},
		"too much to self":   {transfer: pay(alice, alice, 100, 1), outcome: ledger.Declined, changed: balances{alice: 99, maker: 1}},
		"dust to stake":      {transfer: pay(alice, ledger.StakingAccount, 9, 1), refusal: ledger.ErrBadAmount},
		"no fee":             {transfer: pay(alice, bob, 1, 0), refusal: apply.ErrFeeTooLow},
		"no amount":          {transfer: pay(alice, bob, 0, 1), refusal: ledger.ErrBadAmount},
		"overflow":           {transfer: pay(alice, bob, math.MaxUint64, 1), refusal: ledger.ErrBadAmount},
		"from stake":         {transfer: pay(ledger.StakingAccount, bob, 1, 1), refusal: ledger.ErrBadAddress},
		"from the burnt":     {transfer: pay(ledger.BurnAccount, bob, 1, 1), refusal: ledger.ErrBadAddress},
		"expired":            {transfer: expiring(4999), refusal: apply.ErrNotLive},
		"an hour to live":    {transfer: expiring(3_605_000), changed: balances{alice: 98, bob: 1, maker: 1}},
		"over an hour ahead": {transfer: expiring(3_605_001), refusal: apply.ErrNotLive},
	} {
		t.Run(name, func(t *testing.T) {
			executor := apply.New(parent, terms)
			outcome, err := executor.Transfer(&test.transfer)
			if outcome != test.outcome || !errors.Is(err, test.refusal) || errors.Is(err, apply.ErrInvalid) != (err != nil) {
				t.Fatalf("got %s, %v", outcome, err)
			}
			view, err := executor.Seal()
			must(t, err)
			want := opening()
			maps.Copy(want, test.changed)
			requireBalances(t, view, want)
		})
	}
}

func TestABlockThatLiesIsInvalid(t *testing.T) {
	parent := genesisView(t)
	honest, err := parent.With([]state.Change{
		{Address: alice, After: 89}, {Address: bob, After: 60}, {Address: maker, After: 1}, {Address: ledger.StakingAccount},
	})
	must(t, err)
	for name, lie := range map[string]func(*ledger.Block){
		"outcome":         func(b *ledger.Block) { b.Body.Outcomes[0] = ledger.Declined },
		"unknown outcome": func(b *ledger.Block) { b.Body.Outcomes[0] = 7 },
		"no outcome":      func(b *ledger.Block) { b.Body.Outcomes = nil },
		"root":            func(b *ledger.Block) { b.Header.StateRoot[0]++ },
		"fee account":     func(b *ledger.Block) { b.Header.FeeAccount = bob },
		"time":            func(b *ledger.Block) { b.Header.TimeMs++ },
		"overdrawn stake": func(b *ledger.Block) { b.Body.Withdrawals[0].Amount++ },
		"mined payout":    func(b *ledger.Block) { b.Header.Kind = ledger.KindWork },
	} {
		block := &ledger.Block{
			Header: ledger.Header{Kind: ledger.KindStaked, Version: ledger.Version3, TimeMs: terms.TimeMs, FeeAccount: maker, StateRoot: honest.Root()},
			Body: ledger.Body{
				Transfers: []ledger.Transfer{pay(alice, bob, 10, 1)}, Outcomes: []ledger.Outcome{ledger.Applied},
				Withdrawals: []ledger.Withdrawal{{Payee: bob, Amount: 50}},
			},
		}
		_, err := apply.Block(parent, block, 1)
		must(t, err)
		lie(block)
		if _, err := apply.Block(parent, block, 1); !errors.Is(err, apply.ErrInvalid) {
			t.Errorf("%s: got %v", name, err)
		}
		// A root that trails is the caller's to check, and says nothing of where this block's fees went.
		block.Header.Version = ledger.Version4
		if _, err := apply.Block(parent, block, 1); errors.Is(err, apply.ErrInvalid) == (name == "root" || name == "fee account") {
			t.Errorf("%s, under version 4: got %v", name, err)
		}
	}
}

// build makes a random block, and does to want what docs/ledger.md says that it should.
func build(t *rapid.T, parent *state.View, want balances) *ledger.Block {
	anyone, money := rapid.SampledFrom(everyone), rapid.Uint64Range(1, 60)
	block := &ledger.Block{Header: ledger.Header{Kind: ledger.KindStaked, Version: ledger.NewestVersion, TimeMs: terms.TimeMs, FeeAccount: maker}}
	executor, body := apply.New(parent, terms), &block.Body
	for range rapid.IntRange(0, 12).Draw(t, "transfers") {
		x := pay(anyone.Draw(t, "payer"), anyone.Draw(t, "payee"), ledger.Amount(money.Draw(t, "amount")), ledger.Amount(money.Draw(t, "fee")))
		outcome, err := executor.Transfer(&x)
		refused, covered := x.Payer.Reserved() || x.Payee == ledger.StakingAccount || want[x.Payer] < x.Fee, want[x.Payer] >= x.Fee+x.Amount
		if refused != (err != nil) || (!refused && covered != (outcome == ledger.Applied)) {
			t.Fatalf("got %s, %v from a balance of %s", outcome, err, want[x.Payer])
		}
		if refused {
			continue
		}
		want[x.Payer] -= x.Fee
		want[maker] += x.Fee
		if covered {
			want[x.Payer] -= x.Amount
			want[x.Payee] += x.Amount
		}
		body.Transfers, body.Outcomes = append(body.Transfers, x), append(body.Outcomes, outcome)
	}
	w := ledger.Withdrawal{Payee: anyone.Draw(t, "withdrawer"), Amount: ledger.Amount(money.Draw(t, "withdrawn"))}
	if err := executor.Withdraw(w); (err == nil) != (w.Amount <= want[ledger.StakingAccount]) {
		t.Fatalf("withdrawing %s of %s: %v", w.Amount, want[ledger.StakingAccount], err)
	} else if err == nil {
		want[ledger.StakingAccount] -= w.Amount
		want[w.Payee] += w.Amount
		body.Withdrawals = append(body.Withdrawals, w)
	}
	view, err := executor.Seal()
	must(t, err)
	block.Header.StateRoot = view.Root()
	return block
}

func TestBuiltBlocksImportAndRevertToAnyDepth(t *testing.T) {
	genesis := genesisView(t)
	rapid.Check(t, func(t *rapid.T) {
		view, history := genesis, []balances{opening()}
		var blocks []*ledger.Block
		for i := range rapid.IntRange(1, 8).Draw(t, "blocks") {
			want := maps.Clone(history[i])
			block := build(t, view, want)
			var err error
			view, err = apply.Block(view, block, terms.MinFee)
			must(t, err)
			requireBalances(t, view, want)
			blocks, history = append(blocks, block), append(history, want)
		}
		for i := len(blocks) - 1; i >= 0; i-- {
			var err error
			view, err = apply.Revert(view, blocks[i])
			must(t, err)
			requireBalances(t, view, history[i])
		}
		if view.Root() != genesis.Root() {
			t.Fatalf("reverted to %s, not to genesis", view.Root())
		}
	})
}

func TestABlockIsHeldToTheMinimumFeeOfItsOwnVersion(t *testing.T) {
	genesis, transfer := genesisView(t), pay(alice, bob, 1, 1)
	e := apply.New(genesis, terms)
	outcome, err := e.Transfer(&transfer)
	must(t, err)
	after, err := e.Seal()
	must(t, err)
	block := &ledger.Block{
		Header: ledger.Header{TimeMs: terms.TimeMs, FeeAccount: maker, StateRoot: after.Root()},
		Body:   ledger.Body{Transfers: []ledger.Transfer{transfer}, Outcomes: []ledger.Outcome{outcome}},
	}
	for version, want := range map[ledger.Version]error{ledger.Version1: apply.ErrFeeTooLow, ledger.Version2: nil} {
		block.Header.Version = version
		_, alone := apply.Block(genesis, block, 10)
		_, _, inRun := apply.Run(genesis, []*ledger.Block{block}, 10)
		if !errors.Is(alone, want) || !errors.Is(inRun, want) {
			t.Errorf("under %s: %v, and in a run: %v", version, alone, inRun)
		}
	}
}

// A block's maker gets each fee back at once, so its fees can sum to far more than the supply. Feeds state that sum.
func TestTheFeesOfABlockSumToAnAmount(t *testing.T) {
	const half = 1 << 63
	parent := viewOf(t, &network.Genesis{Accounts: []network.Account{{Address: maker, Balance: half + 1}}})
	blockOf := func(fees ...ledger.Amount) *ledger.Block {
		block := &ledger.Block{Header: ledger.Header{TimeMs: terms.TimeMs, FeeAccount: maker, StateRoot: parent.Root()}}
		for _, fee := range fees {
			block.Body.Transfers = append(block.Body.Transfers, pay(maker, maker, 1, fee))
			block.Body.Outcomes = append(block.Body.Outcomes, ledger.Applied)
		}
		return block
	}
	most := blockOf(half, half-1)
	_, err := apply.Block(parent, most, 1)
	must(t, err)
	_, _, err = apply.Run(parent, []*ledger.Block{most, most}, 1)
	must(t, err)
	if _, err := apply.Block(parent, blockOf(half, half), 1); !errors.Is(err, apply.ErrInvalid) {
		t.Errorf("a block with fees of 2^64 gave %v", err)
	}

	builder := apply.New(parent, terms)
	for i, transfer := range blockOf(half, half, half-1).Body.Transfers {
		if _, err := builder.Transfer(&transfer); errors.Is(err, apply.ErrInvalid) != (i == 1) {
			t.Errorf("a builder's transfer %d gave %v", i, err)
		}
	}
}

func TestExecutingAPlainTransferAllocatesNothing(t *testing.T) {
	executor, transfer := apply.New(genesisView(t), terms), pay(alice, bob, 1, 1)
	must(t, executor.Prefetch([]ledger.Transfer{transfer}))
	allocations := testing.AllocsPerRun(40, func() {
		covered, _ := executor.Covers(&transfer)
		if outcome, err := executor.Transfer(&transfer); !covered || outcome != ledger.Applied || err != nil {
			t.Fatalf("got %s, %v", outcome, err)
		}
	})
	if allocations > 0 {
		t.Errorf("each takes %v allocations", allocations)
	}
}
