package handoff

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const stake = 1000

func owner(i int) ledger.Address { return ledger.Address{byte(i)} }

func TestGenesisFollowsFromRealDeposits(t *testing.T) {
	listed, mined := bls.KeyFromSeed([32]byte{1}), bls.KeyFromSeed([32]byte{2})
	request := func(secret *bls.SecretKey, chainID wire.Hash, provedFor, payer int) ledger.StakeRequest {
		return ledger.StakeRequest{Payer: owner(payer), Amount: stake, Memo: bls.DepositMemo(secret, chainID, owner(provedFor))}
	}
	file := &network.File{Genesis: network.Genesis{Deposits: []ledger.StakeRequest{request(listed, wire.Hash{}, 1, 1)}}}
	requests := append(slices.Clone(file.Genesis.Deposits),
		request(mined, file.ChainID(), 2, 3), // A copied memo.
		request(mined, wire.Hash{}, 3, 3),    // Only listed deposits may sign the zero chain id.
		request(mined, file.ChainID(), 2, 2),
		request(mined, file.ChainID(), 3, 3), // The key is taken.
	)
	genesis := &network.Beacon{Rules: network.Rules{MinStake: stake}}
	genesis.Validators, genesis.Refunds = Derive(file, genesis.Rules, requests)
	want := []network.Validator{{Key: listed.PublicKey(), Owner: owner(1), Stake: stake}, {Key: mined.PublicKey(), Owner: owner(2), Stake: stake}}
	if !slices.Equal(genesis.Validators, want) || !slices.Equal(genesis.Refunds, []ledger.Withdrawal{{Payee: owner(3), Amount: 3 * stake}}) {
		t.Fatalf("got %v and refunds %v", genesis.Validators, genesis.Refunds)
	}

	file.Handoff = &network.Handoff{Beacon: genesis}
	if err := CheckGenesis(file, requests, t.Context().Err); err != nil {
		t.Error(err)
	}
	genesis.Validators[1].Stake++
	if err := CheckGenesis(file, requests, t.Context().Err); !errors.Is(err, ErrWrongGenesis) {
		t.Errorf("an inflated stake: got %v", err)
	}
}

// The attacker comes first, and takes every seat with the least stake. A deposit in the file's genesis is as small.
func TestWhenSeatsAreShortTheListedAndTheLargestDepositsHaveThem(t *testing.T) {
	const listed, attacker, latecomer = 1, 2, 3
	var deposits []ledger.StakeRequest
	add := func(payer int, amount ledger.Amount, count int) {
		for range count {
			memo := binary.BigEndian.AppendUint32(make([]byte, bls.PublicKeySize-4), uint32(len(deposits)))
			deposits = append(deposits, ledger.StakeRequest{Payer: owner(payer), Amount: amount, Memo: memo})
		}
	}
	add(listed, stake, 1)
	add(attacker, stake+1, beacon.MembersMax)
	add(latecomer, 9*stake, beacon.MembersMax-2)
	file := &network.File{Genesis: network.Genesis{Deposits: deposits[:1]}}
	unchecked := func(memo []byte, _, _ [32]byte) (bls.PublicKey, error) { return bls.PublicKey(memo), nil }
	validators, refunds := derive(file, DepositRule{MinStake: stake, Parse: unchecked}, deposits)

	var want []network.Validator
	for _, d := range slices.Concat(deposits[:2], deposits[1+beacon.MembersMax:]) {
		want = append(want, network.Validator{Key: bls.PublicKey(d.Memo), Owner: d.Payer, Stake: d.Amount})
	}
	if !slices.Equal(validators, want) {
		t.Errorf("the %d validators are not the listed one, the attacker's first and all the latecomers, in that order", len(validators))
	}
	if want := []ledger.Withdrawal{{Payee: owner(attacker), Amount: (beacon.MembersMax - 1) * (stake + 1)}}; !slices.Equal(refunds, want) {
		t.Errorf("the refunds are %v, want %v", refunds, want)
	}
}

func TestAGenesisThatIsDrawnAgainChoosesOnlyAmongTheOldDepositsAndRefundsTheRest(t *testing.T) {
	const deserter, stays, gone, newcomer = 1, 2, 3, 4
	file := &network.File{}
	var deposits []ledger.StakeRequest
	var all []network.Validator
	for _, n := range []byte{deserter, stays, gone, newcomer, gone} {
		secret := bls.KeyFromSeed([32]byte{n})
		deposits = append(deposits, ledger.StakeRequest{Payer: owner(int(n)), Amount: stake, Memo: bls.DepositMemo(secret, file.ChainID(), owner(int(n)))})
		all = append(all, network.Validator{Key: secret.PublicKey(), Owner: owner(int(n)), Stake: stake})
	}
	genesis := &network.Beacon{Rules: network.Rules{MinStake: stake}}
	file.Handoff = &network.Handoff{Beacon: genesis, Replaces: &network.Replaced{Deposited: stake, Redrawn: 3 * stake}}
	genesis.Validators, genesis.Refunds = DeriveKeeping(file, genesis.Rules, deposits, all[:2])
	refunds := []ledger.Withdrawal{{Payee: owner(deserter), Amount: stake}, {Payee: owner(gone), Amount: 2 * stake}}
	if !slices.Equal(genesis.Validators, []network.Validator{all[1], all[3]}) || !slices.Equal(genesis.Refunds, refunds) {
		t.Fatalf("got %v and refunds %v", genesis.Validators, genesis.Refunds)
	}
	if err := CheckGenesis(file, deposits, t.Context().Err); err != nil {
		t.Error(err)
	}
	for name, wrong := range map[string]network.Beacon{
		"a newcomer is left out": {Validators: all[1:2], Refunds: append(slices.Clone(refunds), ledger.Withdrawal{Payee: owner(newcomer), Amount: stake})},
		"a refund is left out":   {Validators: genesis.Validators, Refunds: refunds[:1]},
		"one is seated and paid": {Validators: all[1:4], Refunds: refunds},
	} {
		wrong.Rules, file.Handoff.Beacon = genesis.Rules, &wrong
		if err := CheckGenesis(file, deposits, t.Context().Err); !errors.Is(err, ErrWrongGenesis) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
