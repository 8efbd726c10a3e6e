package registry

import (
	"errors"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// One offence burns one stake. A key is forgotten once its withdrawal delay has passed, and may then
// be staked again, while the evidence against it stays valid for ever. Two rules keep that evidence
// from burning the second stake too:
//
//   - a stake answers only for eras and slots from its first set on;
//   - no block may carry evidence dated after itself, so whatever burned one stake is older than the next.

// answersFor reports whether this stake can be burned for an offence of its key.
// One that version 3 convicted and spared can still lose the rest for a fork.
func (v *Validator) answersFor(evidence *beacon.Evidence, version ledger.Version) bool {
	if spared := version.SlashesOnlyForks() && v.Burned < v.Stake; v.Slashed && !spared || !v.Joined {
		return false
	}
	if len(evidence.Headers) > 0 {
		return evidence.Headers[0].Header.Slot >= v.FirstSet.AnchorSlot
	}
	return evidence.Era() >= v.FirstSet.Era
}

// Slashing judges evidence against one state. Making it reads every validator, and each question
// after that costs only as much as its evidence is long.
type Slashing struct {
	at      *transition // To the child, which has changed nothing yet.
	version ledger.Version
	records map[bls.PublicKey]*Validator
}

// Slashing returns the judge of the evidence in a child of a block, which has this version and slot. Evidence is judged by
// the rules of the block that carries it, whenever it was signed.
func (r Rules) Slashing(parent *State, version ledger.Version, slot beacon.Slot) Slashing {
	validators := parent.tables.roll.list()
	records := make(map[bls.PublicKey]*Validator, len(validators))
	for i := range validators {
		records[validators[i].Key] = &validators[i]
	}
	return Slashing{at: &transition{Rules: r, State: *parent, slot: slot}, version: version, records: records}
}

// Liable returns those of the evidence's offenders who would lose a stake by it.
func (s Slashing) Liable(evidence *beacon.Evidence, offenders []bls.PublicKey) []bls.PublicKey {
	if s.version.SlashesOnlyForks() && !s.showsFork(evidence) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(offenders), func(key bls.PublicKey) bool {
		v := s.records[key]
		return v == nil || !v.answersFor(evidence, s.version)
	})
}

// Early reports whether evidence is dated after a child block in a slot, which may therefore not carry it.
func (s Slashing) Early(evidence *beacon.Evidence, slot beacon.Slot) bool {
	if len(evidence.Headers) > 0 {
		return evidence.Headers[0].Header.Slot > slot
	}
	return evidence.Era() > s.at.tables.current.Era
}

// Admits reports whether every key that evidence takes on trust has a deposit's proof behind it. It
// must be in this era's set or the last, or be registered and have been in an earlier one. That covers all
// who ever voted and have yet to be paid out. A certificate cannot be split, so leaving out even one of
// them, such as a validator that has left since, would shield all its other signers.
//
// Newcomers are left out so that a verifier can refuse made-up keys without the block's parent: every
// key admitted here is on the [State.Keyring] of any ancestor that knows this era's set and the last.
func (s Slashing) Admits(evidence *beacon.Evidence) bool {
	return !slices.ContainsFunc(evidence.Unproved(), func(key bls.PublicKey) bool {
		_, inPrevious := s.at.tables.previous.Index(key)
		_, inCurrent := s.at.tables.current.Index(key)
		v := s.records[key]
		inEarlier := v != nil && v.Joined && v.FirstSet.Era <= s.at.tables.current.Era
		return !inPrevious && !inCurrent && !inEarlier
	})
}

// convicts returns whom evidence in a child block convicts. It must cost somebody's stake, or every
// block could carry the same megabyte for nothing.
func (s Slashing) convicts(evidence *beacon.Evidence, slot beacon.Slot) ([]bls.PublicKey, error) {
	if s.Early(evidence, slot) {
		return nil, errors.New("its evidence is of a later slot or era than itself")
	}
	if !s.Admits(evidence) {
		return nil, errors.New("its evidence counts a signer who is not registered, or has never been in a set")
	}
	committee := s.at.tables.current
	if evidence.Era() != committee.Era {
		committee = s.at.tables.previous
	}
	liable := s.Liable(evidence, evidence.Offenders(committee))
	if len(liable) == 0 {
		return nil, errors.New("its evidence costs nothing: it is against validators who have no stake left to lose by it, or shows no fork")
	}
	return liable, nil
}

// slash convicts each offender, and starts it on its way out.
func (t *transition) slash(offenders []bls.PublicKey, version ledger.Version) {
	guilty := make(map[bls.PublicKey]bool, len(offenders))
	for _, key := range offenders {
		guilty[key] = true
	}
	for i := range t.read() {
		if guilty[t.validators[i].Key] && version.SlashesOnlyForks() {
			t.edit()[i].Burned = t.validators[i].weight()
		}
		if guilty[t.validators[i].Key] && !t.validators[i].Slashed {
			v := &t.edit()[i]
			v.Slashed, v.SlashedSlot = true, t.slot
			v.retire(t.slot)
		}
	}
	if !version.SlashesOnlyForks() {
		t.raiseForfeits()
	}
}

// Bars reports whether a validator may not propose a child of the block (rule 10, "Proposers"). An offender stays in
// the set for up to an era, and could otherwise spoil each of its rounds meanwhile at no further cost.
func (s *State) Bars(proposer bls.PublicKey) bool { return s.tables.barred[proposer] }

// barredAmong returns the convicted members of a set, unless they are so many that a quorum might have few others to propose.
func barredAmong(validators []Validator, set *beacon.Committee) map[bls.PublicKey]bool {
	barred, members := map[bls.PublicKey]bool{}, beacon.NewBitmap(set.Size())
	for i := range validators {
		if place, member := set.Index(validators[i].Key); validators[i].Slashed && member {
			barred[validators[i].Key] = true
			members.Add(place)
		}
	}
	if len(barred) == 0 || set.Blocks(members) {
		return nil
	}
	return barred
}
