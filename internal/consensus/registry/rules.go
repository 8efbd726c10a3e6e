package registry

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The spans of rule 9 ("Eras"), in epochs, so that they are 48, 32 and 4,096 slots on the real network.
const (
	changeAgeEpochs = 3
	eraEpochsMin    = network.EraEpochsMin
	eraEpochsMax    = network.EraEpochsMax
)

// SeedsPerDelay keeps the wait for a change of the set small beside the withdrawal delay. A network whose delay is
// this many epochs, or fewer, takes a seed in every epoch's worth of rounds, and so changes its set within a few epochs.
const SeedsPerDelay = 200

// churnDivisor limits the stake that joins, and the stake that exits, at one boundary to this
// fraction of the set's. The first validator of each always passes, however large.
const churnDivisor = 32

// Rules are one network's constants.
type Rules struct {
	network.Rules

	ChainID wire.Hash
	// DaySlots is zero but in the simulator, whose stories say how long their days are.
	DaySlots uint64
	// ParseDeposit returns the key that a memo proves, as [bls.ParseDepositMemo] does.
	ParseDeposit func(memo []byte, chainID, payer [32]byte) (bls.PublicKey, error)
}

// NewRules returns rules that check real proofs of possession.
func NewRules(chainID wire.Hash, rules network.Rules) Rules {
	return Rules{Rules: rules, ChainID: chainID, ParseDeposit: bls.ParseDepositMemo}
}

func (r Rules) epochs(count uint64) beacon.Slot { return beacon.Slot(count * r.EpochSlots) }

// eraSlotsMax is how long an era lasts if nothing changes. A genesis of the first release could
// shorten that only by its suspension period, which has no other effect now.
func (r Rules) eraSlotsMax() beacon.Slot {
	const erasPerPeriodMin = 8
	if r.SuspensionSlots == 0 {
		return cmp.Or(beacon.Slot(r.EraSlots), r.epochs(eraEpochsMax))
	}
	return min(r.epochs(eraEpochsMax), beacon.Slot(r.SuspensionSlots/erasPerPeriodMin))
}

// seedRounds is how many rounds lie between the places at which a seed is taken. An attacker chooses among the places
// that it can foresee, so an era has only two or three. A change of the set waits for one, so a network on which stake comes
// back soon, as in tests, has more; see [SeedsPerDelay].
func (r Rules) seedRounds() uint64 {
	return max(r.EpochSlots, min(uint64(r.eraSlotsMax()), r.WithdrawalDelaySlots/SeedsPerDelay))
}

// takesSeedAfter reports whether so many rounds into an era are such a place. On quick links an era has three times
// the rounds, so its later places lie further apart: the real network's are after 4,096, 8,192 and 16,384.
func (r Rules) takesSeedAfter(rounds uint64) bool {
	const laterSpacing = 4
	if rounds > 2*max(uint64(r.eraSlotsMax()), r.seedRounds()) {
		return rounds%(laterSpacing*r.seedRounds()) == 0
	}
	return rounds%r.seedRounds() == 0
}

// Proposer returns who has a duty on a parent of the current era (rule 10, "Proposers"). The previous
// era's schedule runs on for a while, so forks on both sides of the change share one, known well ahead.
// In era 0 the two sets are the same.
func (r Rules) Proposer(previous, current *beacon.Committee, duty beacon.Duty) bls.PublicKey {
	if duty.Slot < current.AnchorSlot+r.epochs(eraEpochsMin) {
		return previous.Draw(duty).Key
	}
	return current.Draw(duty).Key
}

// Deposits returns the requests of a payload, which may be nil, whose proofs [Rules.Apply] may check.
func (r Rules) Deposits(payload *ledger.Block) (deposits []ledger.StakeRequest) {
	if payload == nil {
		return nil
	}
	for _, request := range payload.Body.Requests {
		if request.Amount >= r.MinStake {
			deposits = append(deposits, request)
		}
	}
	return deposits
}

// newcomer returns the key that a request registers, if it is a deposit that can be taken.
func (r Rules) newcomer(request ledger.StakeRequest, validators []Validator) (key bls.PublicKey, taken bool) {
	rule := handoff.DepositRule{ChainID: r.ChainID, MinStake: r.MinStake, Parse: r.ParseDeposit}
	return rule.Admit(request, len(validators), func(key bls.PublicKey) bool { return find(validators, key) >= 0 })
}

// Genesis returns the state of the beacon chain's first block.
func Genesis(genesis *network.Beacon) (*State, error) {
	return GenesisWithSet(genesis, beacon.GenesisSet(genesis))
}

// GenesisWithSet is [Genesis] for the simulator, which chooses the first set's seed itself.
func GenesisWithSet(genesis *network.Beacon, set beacon.Set) (*State, error) {
	var validators []Validator
	for _, v := range genesis.Validators {
		validators = append(validators, Validator{Key: v.Key, Owner: v.Owner, Stake: v.Stake, Stage: Active, Joined: true})
	}
	committee, err := beacon.NewCommittee(set)
	if err != nil {
		return nil, fmt.Errorf("beacon genesis: %w", err)
	}
	t := &tables{previous: committee, current: committee}
	return &State{
		mix: set.Seed, seed: nextSeed{Mix: set.Seed}, owed: newPayouts(slices.Clone(genesis.Refunds)),
		tables: t.seal(validators),
	}, nil
}
