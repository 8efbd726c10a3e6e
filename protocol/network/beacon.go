package network

import (
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Beacon is the beacon chain's genesis.
//
// Validators and Refunds follow from the deposits up to DepositBlock, and each node that has that
// history derives them again. They are listed because a light client has no history.
type Beacon struct {
	// TimeMs is when slot 0 begins.
	TimeMs uint64 `json:"time_ms"`
	Rules
	// DepositBlock is a deeply buried work block, which upgraded engines never reorganise past.
	// The zero value names the genesis block.
	DepositBlock ledger.Ref          `json:"deposit_block,omitzero"`
	Validators   []Validator         `json:"validators" ssz-max:"65536"`
	Refunds      []ledger.Withdrawal `json:"refunds,omitempty" ssz-max:"4194304"`
}

// Rules are the beacon chain's constants.
type Rules struct {
	SlotMs     uint64 `json:"slot_ms"`
	EpochSlots uint64 `json:"epoch_slots"`
	// MinStake is the smallest deposit that makes a validator.
	MinStake ledger.Amount `json:"min_stake"`
	// WithdrawalDelaySlots keeps a leaver's stake slashable. A trusted checkpoint must be newer than this.
	WithdrawalDelaySlots uint64 `json:"withdrawal_delay_slots"`
	// SuspensionSlots is how long a validator may show no life before it is left out of the set. That keeps finality going
	// while stake vanishes: in the simulator it outlasted 30 days of losing 2% a day, and without it ended on day 14
	// (journal/suspension.md). Zero, the default, turns it off, since after a cut of two weeks it let 24% of the stake
	// finalize two chains (journal/bugs/known-K2-suspension-finalizes-two-chains.md). Turn it on only for a network that
	// fears a halt by abandoned stake more than such a fork. It cannot be changed after the genesis.
	SuspensionSlots uint64 `json:"suspension_slots"`
	// NoticeSlots is how long the validators must have been ready for a change of the rules before it
	// takes effect. Zero keeps the first rules for ever.
	NoticeSlots uint64 `json:"notice_slots"`
}

// DefaultRules are those of the real network: 2 s slots, three weeks before stake leaves, and a week's
// notice of new rules. Suspension is off, since it lets under a third of the stake finalize two chains.
func DefaultRules() Rules {
	const daySlots = 24 * 1800
	return Rules{
		SlotMs: 2000, EpochSlots: 16, MinStake: ledger.DepositMin,
		WithdrawalDelaySlots: 21 * daySlots, NoticeSlots: 7 * daySlots,
	}
}

// Validator is a member of the first set.
type Validator struct {
	Key   bls.PublicKey  `json:"key"`
	Owner ledger.Address `json:"owner"` // Paid the deposit, and receives the withdrawal.
	Stake ledger.Amount  `json:"stake"`
}

// Hash identifies the beacon genesis.
func (b *Beacon) Hash() wire.Hash {
	return wire.Sum("larchmont/beacon-genesis/v1", wire.MustMarshal(b))
}

func (b *Beacon) check() error {
	const (
		validatorsMax = 65536
		spanSlotsMax  = 1 << 35 // Far from overflowing when it is added to a slot.
		// suspensionEpochsMin gives a validator eight of the shortest eras in which to be heard.
		suspensionEpochsMin = 16
	)
	switch {
	case b.SlotMs == 0 || b.EpochSlots == 0 || b.MinStake == 0:
		return errors.New("slot_ms, epoch_slots and min_stake must be at least 1")
	case max(b.SuspensionSlots, b.NoticeSlots) > spanSlotsMax:
		return fmt.Errorf("suspension_slots and notice_slots must be at most %d; 0 turns either off",
			uint64(spanSlotsMax))
	case b.SuspensionSlots != 0 && b.SuspensionSlots/suspensionEpochsMin < b.EpochSlots:
		return fmt.Errorf("suspension_slots must be at least %d epochs, or 0 to turn suspension off", suspensionEpochsMin)
	case len(b.Validators) == 0 || len(b.Validators) > validatorsMax:
		return fmt.Errorf("it needs 1 to %d validators; run `larchmont network beacon-genesis` once the deposits are buried", validatorsMax)
	case len(b.Refunds) > listedMax:
		return fmt.Errorf("at most %d refunds can be listed", listedMax)
	case (b.DepositBlock.Height == 0) != b.DepositBlock.Hash.IsZero():
		return errors.New("deposit_block needs both a height above 0 and a hash; leave it out to name the genesis block")
	}
	var total ledger.Amount
	seen := make(map[bls.PublicKey]bool, len(b.Validators))
	for _, v := range b.Validators {
		var fits bool
		if total, fits = total.Add(v.Stake); !fits || v.Stake < b.MinStake || seen[v.Key] {
			return fmt.Errorf("validator %s must be listed once, with at least min_stake", v.Key)
		}
		seen[v.Key] = true
	}
	return nil
}
