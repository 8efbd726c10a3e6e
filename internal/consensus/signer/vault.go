package signer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/custody"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
	"github.com/larchmont-pay/larchmont/internal/consensus/twin"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// sequenceLeadMax is 35,000 years. A host record's number is a time, or one more than the last, which may have had a fast clock.
const sequenceLeadMax = 1 << 50

// A vault is the keys behind their record, for one run. The record is the one that a node keeps, in the same files.
type vault struct {
	keyring  *custody.Keyring
	keeper   *signing.Keeper
	log      *signing.Log
	follower *follower
	run      directory.Run
	home     home.Home
	imported core.Imported
	slots    beacon.Clock
	// votedSlot is the newest that the keys are known to have voted for.
	votedSlot beacon.Slot
	refusals  refusals
}

// refusal is an error that leaves the vault in order. Any other ends the run.
type refusal struct{ error }

func openVault(config *Config, nowMs uint64) (v *vault, err error) {
	v = &vault{
		home:    config.Home,
		keyring: config.Keyring, slots: config.Slots, follower: newFollower(config, nowMs), run: directory.Run{ID: rand.Uint64() | 1, SinceMs: nowMs},
	}
	if v.log, err = signing.OpenLog(config.Home.SignatureLog()); err != nil {
		return nil, err
	}
	if v.keeper, err = signing.OpenKeeper(config.Home, config.BeaconID, v.keyring.Keys(), core.Safety{}); err != nil {
		return nil, errors.Join(err, v.log.Close())
	}
	v.keeper.KeysReadAfter(config.Marks)
	record, _ := v.keeper.Kept()
	for _, own := range record.Notarized {
		v.votedSlot = max(v.votedSlot, own.Slot)
	}
	for _, certificate := range record.Highest {
		v.votedSlot = max(v.votedSlot, certificate.Statement.Slot)
	}
	return v, nil
}

func (v *vault) close() error { return errors.Join(v.keeper.Close(), v.log.Close()) }

// sign is rule 8, "The disk comes first".
func (v *vault) sign(ctx context.Context, nowMs uint64, r *request) (signature bls.Signature, err error) {
	message, err := decode(r.Kind, r.Body)
	if err != nil {
		return signature, refusal{err}
	}
	keys := picked(v.keyring.Keys(), r.Keys)
	if len(keys) == 0 {
		return signature, refusal{errors.New("the request names no key")}
	}
	switch message := message.(type) {
	case *vote:
		if err = v.recordVote(nowMs, message, keys); err != nil {
			v.refusals.note(v.slots.SlotAt(nowMs), err)
		} else if message.Statement.Kind != beacon.Here {
			v.refusals = refusals{}
		}
	case *beacon.Header:
		err = v.recordBlock(nowMs, message)
	case *directory.Claim:
		// One in another run's name would pass for a twin's, and none could follow one with the highest number.
		if message.Run != v.run && message.Run != v.run.YetToVote() || message.Sequence > nowMs+sequenceLeadMax {
			err = refusal{errors.New("the host record is not of this run")}
		}
	}
	if err != nil {
		return signature, err
	}
	return v.keyring.Sign(ctx, message, keys...)
}

func (v *vault) recordVote(nowMs uint64, asked *vote, keys []bls.PublicKey) (err error) {
	// After a restart, a vote for a slot that was yet to come would pass for a twin's.
	if slot := asked.Statement.Slot; slot > v.slots.SlotAt(nowMs+startup.ClockToleranceMs) {
		return refusal{fmt.Errorf("slot %d is ahead of the signer's clock, which is at slot %d; check both clocks", slot, v.slots.SlotAt(nowMs))}
	}
	if v.follower.mayWaive(asked.Statement) {
		return v.recordWaiver(asked, keys)
	}
	var certificate *beacon.Vote
	if asked.Statement.Kind != beacon.Here {
		if certificate, err = v.follower.admit(asked); err != nil {
			return refusal{err}
		}
	}
	record, unrecorded := v.keeper.Kept()
	record, err = record.WithVote(asked.Statement, certificate, v.imported)
	if err != nil {
		return refusal{err}
	}
	if asked.Statement.Kind == beacon.Here {
		return nil
	}
	// The record now covers each key that the node's core has found to be past all that it may have signed.
	sittingOut := picked(v.keyring.Keys(), asked.Unrecorded)
	unrecorded = bls.Among(unrecorded, sittingOut)
	if err := v.keeper.Keep(record, unrecorded...); err != nil {
		return err
	}
	v.votedSlot = max(v.votedSlot, asked.Statement.Slot)
	return v.log.Vote(nowMs, asked.Statement)
}

// recordWaiver sees to it that the keys never finalize that round, whichever node asks. Only keys with a record can
// promise that they have not done so already.
func (v *vault) recordWaiver(asked *vote, keys []bls.PublicKey) error {
	record, unrecorded := v.keeper.Kept()
	if len(bls.Among(keys, unrecorded)) > 0 {
		return refusal{fmt.Errorf("%s is a waiver, and a key has no signing record", asked.Statement)}
	}
	certificate, err := v.follower.admit(asked)
	if err == nil {
		record, err = record.WithWaiver(asked.Statement, certificate, v.imported)
	}
	if err != nil {
		return refusal{err}
	}
	return v.keeper.Keep(record, unrecorded...)
}

// recordBlock takes only turns that began after the start, and none from the future. So no two runs share one, whatever
// becomes of the record.
func (v *vault) recordBlock(nowMs uint64, header *beacon.Header) error {
	turn := header.Turn()
	fresh := v.run.SinceMs+startup.ClockToleranceMs < v.slots.GenesisMs || turn > v.slots.TurnAt(v.run.SinceMs+startup.ClockToleranceMs)
	if !fresh || turn > v.slots.TurnAt(nowMs+startup.ClockToleranceMs) || turn.Slot() != header.Slot {
		return refusal{fmt.Errorf("slot %d is not between the signer's start and its clock, which is at slot %d; check both clocks",
			header.Slot, v.slots.SlotAt(nowMs))}
	}
	record, unrecorded := v.keeper.Kept()
	record, err := record.WithBlock(turn, v.imported)
	if err != nil {
		return refusal{err}
	}
	if err := v.keeper.Keep(record, unrecorded...); err != nil {
		return err
	}
	return v.log.Block(nowMs, header)
}

// judge returns a [twin.Error] if a node shows a signature of the keys that this signer cannot have made.
// It returns a [refusal] if that is false.
func (v *vault) judge(heard *twinned) error {
	f := v.follower
	if record := heard.Record; record != nil {
		if _, err := wire.Marshal(record); err != nil { // It came as JSON, which keeps to no limits.
			return refusal{err}
		}
		found := twin.ByRecord(v.keyring.Keys(), record)
		run := v.run
		if len(signing.OnProbation(v.home, found.Keys)) == len(found.Keys) {
			run = run.YetToVote()
		}
		if len(found.Keys) == 0 || !record.Claim.Ousts(run) {
			return nil
		}
		if err := record.Verify(f.checker, f.set); err != nil {
			return refusal{err}
		}
		return found
	}
	vote := heard.Vote
	// It may be this signer's own: cast for another node, or by an earlier run whose record is lost.
	if vote == nil || vote.Statement.Kind == beacon.Here || vote.Statement.Slot <= max(v.votedSlot, v.slots.SlotAt(v.run.SinceMs)) {
		return nil
	}
	set, err := f.committee(vote.Statement.Position.Era)
	if err == nil {
		err = f.checker.Vote(set, vote)
	}
	if err != nil {
		return refusal{err}
	}
	keys := slices.DeleteFunc(slices.Clone(v.keyring.Keys()), func(key bls.PublicKey) bool {
		place, member := set.Index(key)
		return !member || !vote.Signers.Has(place)
	})
	if len(keys) == 0 {
		return nil
	}
	return v.keeper.Twin(core.FoundTwin{Keys: keys, Vote: *vote})
}
