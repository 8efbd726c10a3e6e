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
	// SuspensionSlots is how long a validator could be silent before the retired rules left it out of the set. Only a genesis
	// from before FirstVersion may have it. An eighth of it is still the most that an era lasts.
	SuspensionSlots uint64 `json:"suspension_slots"`
	// NoticeSlots is how long the validators must have been ready for a change of the rules before it
	// takes effect. Zero keeps the first rules for ever.
	NoticeSlots uint64 `json:"notice_slots"`

	// FirstVersion is the [ledger.Version.Number] of the rules of era 0. It is zero in a genesis from before this
	// field, which has none of the fields from here on; see [Beacon.Hash].
	FirstVersion uint32 `json:"version,omitempty" ssz-type:"-"`
	// EraSlots is how long an era lasts if nothing changes. Zero, the default, means [EraEpochsMax] epochs. Shorter eras
	// let a test or a devnet see many in a minute. They give light clients more to follow and attackers more seeds
	// to choose from, so set it only where the money is worthless (journal/version-3.md).
	EraSlots uint64 `json:"era_slots,omitempty" ssz-type:"-"`
}

// An era lasts from EraEpochsMin to EraEpochsMax epochs (rule 9, "Eras").
const (
	EraEpochsMin = 2
	EraEpochsMax = 256
)

// Version returns that of the rules of era 0.
func (r Rules) Version() ledger.Version { return ledger.Version(max(r.FirstVersion, 1) - 1) }

// DefaultRules are those of the real network: 2 s slots, three weeks before stake leaves, and a week's
// notice of new rules. The first rules are the newest.
func DefaultRules() Rules {
	const daySlots = 24 * 1800
	return Rules{
		SlotMs: 2000, EpochSlots: 16, MinStake: ledger.DepositMin,
		WithdrawalDelaySlots: 21 * daySlots, NoticeSlots: 7 * daySlots, FirstVersion: ledger.NewestVersion.Number(),
	}
}

// Validator is a member of the first set.
type Validator struct {
	Key   bls.PublicKey  `json:"key"`
	Owner ledger.Address `json:"owner"` // Paid the deposit, and receives the withdrawal.
	Stake ledger.Amount  `json:"stake"`
}

// Hash identifies the beacon genesis. One that names no version keeps the hash that it has always had.
func (b *Beacon) Hash() wire.Hash {
	if b.FirstVersion == 0 {
		return wire.Sum("larchmont/beacon-genesis/v1", wire.MustMarshal(b))
	}
	added := struct{ Version, EraSlots uint64 }{uint64(b.FirstVersion), b.EraSlots}
	return wire.Sum("larchmont/beacon-genesis/v2", wire.MustMarshal(&added), wire.MustMarshal(b))
}

func (r Rules) check() error {
	const (
		spanSlotsMax = 1 << 35 // Far from overflowing when it is added to a slot.
		// suspensionEpochsMin gives a validator eight of the shortest eras in which to be heard.
		suspensionEpochsMin = 16
	)
	switch {
	case r.Version() > ledger.NewestVersion:
		return fmt.Errorf("its rules are %s, and this program knows only %s; install a newer release",
			r.Version(), ledger.NewestVersion)
	case r.SlotMs == 0 || r.EpochSlots == 0 || r.MinStake == 0:
		return errors.New("slot_ms, epoch_slots and min_stake must be at least 1")
	case max(r.SuspensionSlots, r.NoticeSlots) > spanSlotsMax:
		return fmt.Errorf("suspension_slots and notice_slots must be at most %d; 0 turns either off",
			uint64(spanSlotsMax))
	case r.SuspensionSlots != 0 && r.FirstVersion != 0:
		return errors.New("suspension_slots must be 0 in a genesis that names a version, since suspension " +
			"can finalize two chains; for short eras, set era_slots")
	case r.SuspensionSlots != 0 && r.SuspensionSlots/suspensionEpochsMin < r.EpochSlots:
		return fmt.Errorf("suspension_slots must be at least %d epochs, or 0 to turn suspension off", suspensionEpochsMin)
	case r.EraSlots != 0 && r.FirstVersion == 0:
		return errors.New("era_slots needs a genesis that names a version")
	case r.EraSlots != 0 && (r.EraSlots/EraEpochsMin < r.EpochSlots || (r.EraSlots-1)/EraEpochsMax >= r.EpochSlots):
		return fmt.Errorf("era_slots must be from %d to %d epochs", EraEpochsMin, EraEpochsMax)
	}
	return nil
}

func (b *Beacon) check() error {
	const validatorsMax = 65536
	switch err := b.Rules.check(); {
	case err != nil:
		return err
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
