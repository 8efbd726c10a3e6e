package handoff

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// DepositRule says which deposits make validators, before the beacon chain starts and after.
type DepositRule struct {
	ChainID  wire.Hash
	MinStake ledger.Amount
	// Parse returns the key that a memo proves, as [bls.ParseDepositMemo] does.
	Parse func(memo []byte, chainID, payer [32]byte) (bls.PublicKey, error)
}

// Admit returns the key that a deposit registers, given how many validators there are and which keys
// they use. A deposit that is not admitted is refunded.
func (r DepositRule) Admit(
	deposit ledger.StakeRequest, validators int, used func(bls.PublicKey) bool,
) (key bls.PublicKey, admitted bool) {
	if deposit.Amount < r.MinStake || validators >= beacon.MembersMax {
		return key, false
	}
	key, err := r.Parse(deposit.Memo, r.ChainID, deposit.Payer)
	return key, err == nil && !used(key)
}

// Derive returns the first validators and the refunds that follow from all deposits up to the
// deposit block, which begin with those listed in the file's genesis. Those of a genesis that the file replaces are refunded.
//
// If the file draws a genesis again, its own validators say which of the old deposits stay; see [DeriveKeeping].
//
// If the seats are too few, the listed deposits have theirs, and then the largest, so that coming first gains nothing.
func Derive(
	file *network.File, rules network.Rules, deposits []ledger.StakeRequest,
) (validators []network.Validator, refunds []ledger.Withdrawal) {
	return derive(file, DepositRule{MinStake: rules.MinStake, Parse: bls.ParseDepositMemo}, deposits)
}

// DeriveKeeping is [Derive] for a draft, which has no beacon genesis yet. If it draws one again, these are the old validators who stay.
func DeriveKeeping(
	draft *network.File, rules network.Rules, deposits []ledger.StakeRequest, kept []network.Validator,
) (validators []network.Validator, refunds []ledger.Withdrawal) {
	section := &network.Handoff{Beacon: &network.Beacon{Validators: kept}, Replaces: draft.Handoff.Replaces}
	return Derive(&network.File{Genesis: draft.Genesis, Handoff: section}, rules, deposits)
}

func derive(
	file *network.File, rule DepositRule, deposits []ledger.StakeRequest,
) (validators []network.Validator, refunds []ledger.Withdrawal) {
	keys, refundOf := seat(file, rule, deposits), map[ledger.Address]int{}
	for n, deposit := range deposits {
		if key, seated := keys[n]; seated {
			validators = append(validators, network.Validator{Key: key, Owner: deposit.Payer, Stake: deposit.Amount})
		} else if i, listed := refundOf[deposit.Payer]; listed {
			refunds[i].Amount += deposit.Amount
		} else if deposit.Amount > 0 {
			refundOf[deposit.Payer] = len(refunds)
			refunds = append(refunds, ledger.Withdrawal{Payee: deposit.Payer, Amount: deposit.Amount})
		}
	}
	return validators, refunds
}

// seat returns the keys of the first validators, by the places of their deposits.
func seat(file *network.File, rule DepositRule, deposits []ledger.StakeRequest) map[int]bls.PublicKey {
	keys, used := map[int]bls.PublicKey{}, map[bls.PublicKey]bool{}
	var listed int
	var mined []int
	deserted, redrawn, kept := file.Handoff.Replaced().Deposited, file.Handoff.Replaced().Redrawn, map[bls.PublicKey]bool{}
	if redrawn > 0 {
		for _, v := range file.Beacon().Validators {
			kept[v.Key] = true
		}
	}
	for n, deposit := range deposits {
		// The listed deposits are hashed into the chain id, so their proofs sign the zero id instead.
		if n == len(file.Genesis.Deposits) {
			rule.ChainID = file.ChainID()
		}
		mayBeLeftOut := redrawn > 0
		if redrawn -= min(redrawn, deposit.Amount); deserted > 0 {
			deserted -= min(deserted, deposit.Amount)
			continue
		}
		key, admitted := rule.Admit(deposit, listed, func(k bls.PublicKey) bool { return used[k] })
		if !admitted {
			continue
		}
		// A later deposit for the key is refunded too, or the genesis would not show which of the two it had kept.
		if used[key] = true; mayBeLeftOut && !kept[key] {
			continue
		}
		if keys[n] = key; n < len(file.Genesis.Deposits) {
			listed++
		} else {
			mined = append(mined, n)
		}
	}
	slices.SortStableFunc(mined, func(a, b int) int { return cmp.Compare(deposits[b].Amount, deposits[a].Amount) })
	for _, n := range mined[min(len(mined), beacon.MembersMax-listed):] {
		delete(keys, n)
	}
	return keys
}

// ErrWrongGenesis means that a network file's beacon genesis is not the one that the chain gives.
var ErrWrongGenesis = errors.New("the network file's beacon genesis does not follow from the deposits; " +
	"get the file from a source that you trust, and if the node has run on this one, " +
	"follow \"On another beacon genesis\" in docs/troubleshooting.md")

// CheckGenesis compares a file's beacon genesis with the deposits up to its deposit block.
// A signature for each can take minutes, so it ends with the error of stopping, once that has one.
func CheckGenesis(file *network.File, deposits []ledger.StakeRequest, stopping func() error) error {
	genesis := file.Beacon()
	parse := func(memo []byte, chainID, payer [32]byte) (key bls.PublicKey, err error) {
		if err := stopping(); err != nil {
			return key, err
		}
		return bls.ParseDepositMemo(memo, chainID, payer)
	}
	validators, refunds := derive(file, DepositRule{MinStake: genesis.MinStake, Parse: parse}, deposits)
	if err := stopping(); err != nil {
		return err
	}
	if !slices.Equal(validators, genesis.Validators) || !slices.Equal(refunds, genesis.Refunds) {
		return fmt.Errorf("%w (it lists %d validators and %d refunds; the chain gives %d and %d)",
			ErrWrongGenesis, len(genesis.Validators), len(genesis.Refunds), len(validators), len(refunds))
	}
	return nil
}
