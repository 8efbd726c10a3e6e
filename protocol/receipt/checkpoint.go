package receipt

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const remedy = "take a new one with `larchmont receipt checkpoint --network FILE --node URL`, from a node that you trust"

// Store keeps a verifier's checkpoint between runs. Whoever can write to it can make the verifier
// believe anything. Several verifiers of one network may share it.
type Store interface {
	// Load returns what was last saved, or nothing and no error.
	Load() ([]byte, error)
	// Save replaces it, at once and durably.
	Save([]byte) error
}

// checkpoint is all that a verifier believes. It is immutable.
type checkpoint struct {
	validators *beacon.Committee
	// opening is the finalization that put the validators in office. It is nil in era 0.
	opening *beacon.FinalityProof
	// slot is the last at which they are known to have been in office. None of them can have
	// withdrawn its stake until the withdrawal delay has passed since.
	slot beacon.Slot
}

// savedCheckpoint is the text in a [Store]. The TypeScript SDK reads and writes the same.
type savedCheckpoint struct {
	BeaconID wire.Hash   `json:"beacon_id"`
	Slot     beacon.Slot `json:"slot"`
	Proof    wire.Bytes  `json:"proof"` // A beacon.EraProof, or empty in era 0.
	// HandedOff says that a payload has been proved final, and so that the genesis's version of the rules is in force.
	HandedOff bool `json:"handed_off,omitempty"`
}

func (c *checkpoint) after(other *checkpoint) bool {
	return c.validators.Era > other.validators.Era || c.validators.Era == other.validators.Era && c.slot > other.slot
}

// openedBy returns the checkpoint at the start of the era that a trusted proof leads to, or of era 0 given none.
func (v *Verifier) openedBy(encoded []byte) (*checkpoint, error) {
	if len(encoded) == 0 {
		validators, err := beacon.NewCommittee(beacon.GenesisSet(v.genesis))
		return &checkpoint{validators: validators}, err
	}
	proof, err := decode[beacon.EraProof](encoded)
	if err != nil {
		return nil, err
	}
	validators, err := beacon.NewCommittee(proof.Next)
	if err != nil || validators.Hash() != proof.Closing.Certified.Boundary.NextSet {
		return nil, errors.New("its validators are not those that its finalization names")
	}
	return &checkpoint{validators: validators, opening: &proof.Closing, slot: validators.AnchorSlot}, nil
}

// load takes the stored checkpoint if that is the newer.
func (v *Verifier) load() error {
	if v.config.Store == nil {
		return nil
	}
	text, err := v.config.Store.Load()
	if err != nil || len(text) == 0 {
		return err
	}
	var saved savedCheckpoint
	var stored *checkpoint
	// A key may be in any case, but not there twice, which the SDK refuses too.
	if err = jsonv2.Unmarshal(text, &saved, jsonv1.DefaultOptionsV1(), jsontext.AllowDuplicateNames(false)); err == nil {
		stored, err = v.openedBy(saved.Proof)
	}
	if err == nil && beacon.ID(saved.BeaconID) != v.checker.BeaconID {
		err = errors.New("it is for another network")
	}
	if err != nil {
		return fmt.Errorf("the saved checkpoint is of no use: %w; %s", err, remedy)
	}
	if stored.slot = max(stored.slot, saved.Slot); stored.after(v.at) {
		v.at, v.saved = stored, stored
	}
	v.handedOff, v.handedOffSaved = v.handedOff || saved.HandedOff, saved.HandedOff
	return nil
}

func (v *Verifier) store() error {
	saved := savedCheckpoint{BeaconID: wire.Hash(v.checker.BeaconID), Slot: v.at.slot, HandedOff: v.handedOff}
	if v.at.opening != nil {
		saved.Proof = wire.MustMarshal(&beacon.EraProof{Closing: *v.at.opening, Next: v.at.validators.Set})
	}
	text, err := json.Marshal(saved)
	if err == nil {
		err = v.config.Store.Save(append(text, '\n'))
	}
	if err == nil {
		v.saved, v.handedOffSaved = v.at, v.handedOff
	}
	return err
}

// save writes the checkpoint if it has come far enough to be worth a write. A failure spoils no
// proof, so it is only logged, and the next step tries again.
func (v *Verifier) save() {
	const savesPerLifetime = 64
	moved := v.timeOf(v.at.slot).Sub(v.timeOf(v.saved.slot))
	learned := v.at.validators != v.saved.validators || v.handedOff != v.handedOffSaved
	if v.config.Store == nil || !learned && moved <= v.lifetime/savesPerLifetime {
		return
	}
	// Another process may have come further, and must not be set back.
	err := v.load()
	if err == nil && (v.at != v.saved || v.handedOff != v.handedOffSaved) {
		err = v.store()
	}
	if err != nil {
		v.config.Logger.Warn("the checkpoint was not saved, so the next run will start from an older one", "error", err)
	}
}

func (v *Verifier) timeOf(slot beacon.Slot) time.Time {
	return time.UnixMilli(int64(beacon.Clock{GenesisMs: v.genesis.TimeMs, SlotMs: v.genesis.SlotMs}.StartMs(slot)))
}

// checkAge also refuses a checkpoint that is far ahead of the clock: a clock that is so slow would
// call any checkpoint recent.
func (v *Verifier) checkAge() error {
	dated := v.timeOf(v.at.slot)
	switch age := v.config.Now().Sub(dated); {
	case age.Abs() <= v.lifetime:
		return nil
	case age < 0 && v.at.slot == 0:
		return fmt.Errorf("%w: by this clock they begin only at %s", ErrNoValidators, dated.UTC().Format(time.RFC3339))
	}
	return fmt.Errorf("%w: it is dated %s, and may be trusted for %s; if this machine's clock is right, %s",
		ErrStale, dated.UTC().Format(time.RFC3339), v.lifetime, remedy)
}

// TakeCheckpoint believes what a node says the validators are now, and saves that in config.Store,
// in place of whatever is there. It returns the era, and until when the checkpoint may be trusted.
//
// This is the one call that trusts a node. A lie told here makes every later proof worthless.
func TakeCheckpoint(ctx context.Context, config Config, trusted Source) (era uint64, until time.Time, err error) {
	store := config.Store
	config.Store = nil
	v, err := NewVerifier(config)
	if err != nil {
		return 0, until, err
	} else if v.genesis == nil {
		return 0, until, errNoBeacon
	}
	now, err := trusted.Eras(ctx, math.MaxUint64)
	if err != nil {
		return 0, until, err
	} else if beacon.ID(now.BeaconID) != v.checker.BeaconID {
		return 0, until, errors.New("that node is not on the network that the file describes")
	}
	if now.Current > 0 {
		last, err := trusted.Era(ctx, now.Current-1)
		if err == nil {
			v.at, err = v.openedBy(last.Proof)
		}
		if err != nil {
			return 0, until, fmt.Errorf("fetch the proof that closes era %d: %w", now.Current-1, err)
		}
	}
	// The node is trusted to say who is in office, so the age of their era's start does not matter.
	lifetime := v.lifetime
	v.lifetime = math.MaxInt64
	if err := v.CatchUp(ctx, trusted); err != nil {
		return 0, until, err
	}
	v.lifetime, v.config.Store = lifetime, store
	if v.checkAge() != nil {
		return 0, until, fmt.Errorf("that node knows of nothing finalized since %s; check this machine's clock, or ask another",
			v.timeOf(v.at.slot).UTC().Format(time.RFC3339))
	}
	return uint64(v.at.validators.Era), v.timeOf(v.at.slot).Add(lifetime), v.store()
}
