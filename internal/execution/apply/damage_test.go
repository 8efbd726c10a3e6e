package apply_test

import (
	"encoding/binary"
	"errors"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/execution/apply"
	"github.com/larchmont-pay/larchmont/internal/execution/rowstore"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// damaged returns a state in which one account's row has a wrong balance, under a sound checksum.
func damaged(t *testing.T, genesis *network.Genesis, address ledger.Address, balance ledger.Amount) *state.View {
	db, err := disk.Open(disk.Config{Dir: "store", FS: vfs.NewMem(), Fatal: func(error) {}})
	must(t, err)
	t.Cleanup(func() { must(t, db.Close()) })
	store, err := state.Open(db)
	must(t, err)
	built, err := store.BuildGenesis(t.Context(), genesis)
	must(t, err)
	_, err = built.Finish(db.NewBatch())
	must(t, err)

	kinds := []rowstore.Layout{{KeyBytes: 32, RowBytes: 40}, {KeyBytes: 3, RowBytes: 43}, {KeyBytes: 35, RowBytes: 75}}
	rows, err := rowstore.Open(db, rowstore.Config{Prefix: state.FirstTable + 2, Kinds: kinds, LogBytes: 1 << 20})
	must(t, err)
	key := address.Row()
	must(t, rows.Commit(db.NewBatch(), [][]byte{binary.LittleEndian.AppendUint64(key[:], uint64(balance)), nil, nil}))
	store, err = state.Open(db)
	must(t, err)
	if read, err := store.Committed().UnprovedBalances([]ledger.Address{address}); err != nil || read[0] != balance {
		t.Fatalf("the damage reads as %v (%v)", read, err)
	}
	return store.Committed()
}

func TestAWrongBalanceOnTheDiskIsNeverAVerdictOnABlock(t *testing.T) {
	before := &network.Genesis{Accounts: []network.Account{{Address: alice, Balance: 100}}, Deposits: []ledger.StakeRequest{{Amount: 50}}}
	after := &network.Genesis{
		Accounts: []network.Account{{Address: alice, Balance: 38}, {Address: bob, Balance: 70}, {Address: maker, Balance: 2}},
		Deposits: []ledger.StakeRequest{{Amount: 40}},
	}
	block := &ledger.Block{
		Header: ledger.Header{Kind: ledger.KindStaked, Version: ledger.Version3, TimeMs: terms.TimeMs, FeeAccount: maker, StateRoot: viewOf(t, after).Root()},
		Body: ledger.Body{
			Transfers:   []ledger.Transfer{pay(alice, bob, 60, 1), pay(alice, bob, 60, 1)},
			Outcomes:    []ledger.Outcome{ledger.Applied, ledger.Declined},
			Withdrawals: []ledger.Withdrawal{{Payee: bob, Amount: 10}},
		},
	}
	_, err := apply.Block(viewOf(t, before), block, 1)
	must(t, err)
	trailing := *block
	trailing.Header.Version = ledger.Version4

	for _, address := range []ledger.Address{alice, bob, maker, ledger.StakingAccount} {
		// These make a transfer unfunded or declined, apply one that was declined, overflow, or change only the root.
		for _, balance := range []ledger.Amount{0, 5, 99, 1000, math.MaxUint64} {
			_, reverted := apply.Revert(damaged(t, after, address, balance), block)
			found := map[string]error{"Revert": reverted}
			if balance > 0 || address == alice || address == ledger.StakingAccount { // The others do begin empty.
				parent := damaged(t, before, address, balance)
				_, found["Block"] = apply.Block(parent, block, 1)
				_, _, found["Run"] = apply.Run(parent, []*ledger.Block{block}, 1)
				view, err := apply.Block(parent, &trailing, 1)
				if found["Block, and then the seal"] = err; err == nil {
					found["Block, and then the seal"] = view.Seal()
				}
				if address == ledger.StakingAccount && balance < 10 {
					found["Withdraw"] = apply.New(parent, terms).Withdraw(block.Body.Withdrawals[0])
				}
			}
			for call, err := range found {
				if !errors.Is(err, disk.ErrCorrupt) || errors.Is(err, apply.ErrInvalid) {
					t.Errorf("with %s in %s, %s gives %v", balance, address, call, err)
				}
			}
		}
	}
}

func TestABuilderThatPassesOverATransferOnAWrongBalanceSealsNothing(t *testing.T) {
	genesis := &network.Genesis{Accounts: []network.Account{{Address: alice, Balance: 100}}}
	executor := apply.New(damaged(t, genesis, alice, 0), terms)
	if _, err := executor.Transfer(new(pay(alice, bob, 1, 1))); !errors.Is(err, apply.ErrUnfunded) {
		t.Fatalf("got %v", err)
	}
	if _, err := executor.Seal(); !errors.Is(err, disk.ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}
