package registry

import (
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A boundary fixes the next era's set, and the seed that draws proposers from it (rule 9, "Eras").
// Whoever proposes the last few blocks before it knows that seed in advance. If it could still change
// the set, even by one unit of stake, each change would give it another schedule, and it could try
// millions until one had only its own validators for minutes on end.
//
// So a set depends on no deposit, exit or slashing until 64 reveals have been added to the seed since.
// One honest reveal among them makes the seed a surprise to everyone who had a say in the set. Time
// alone would not do, since a proposer can make its round last for many slots; but a change also waits
// changeAgeEpochs. journal/steering-the-draw.md says why the spans are this long. The longest wait is for the next [nextSeed].

// changeAgeBatches is the age in reveals, in batches of as many as an epoch has slots.
const changeAgeBatches = 4

// revealAges tells which slots are changeAgeBatches whole batches of reveals old.
type revealAges struct {
	InBatch uint64 // The reveals of the batch under way.
	// Ends has the slots in which the last few batches ended, oldest first.
	Ends [changeAgeBatches + 1]beacon.Slot
}

func (a *revealAges) count(slot beacon.Slot, batch uint64) {
	if a.InBatch++; a.InBatch >= batch {
		copy(a.Ends[:], a.Ends[1:])
		a.InBatch, a.Ends[changeAgeBatches] = 0, slot
	}
}

// nextSeed is what a boundary takes as the next era's seed: the mix as it stood at the last of a few fixed places
// in an era (see [Rules.takesSeedAfter]).
//
// A first rank may withhold its reveal, so whoever has the last k rounds before the seed is taken picks among
// 2^k seeds. Anyone can time a boundary with a deposit. If the boundary took the mix as it is, an attacker
// would put it at the end of its longest run of rounds, wherever that lay.
type nextSeed struct {
	Rounds uint64 // Those opened in this era.
	Mix    wire.Hash
	// ChangesBefore is the slot before which a change was old enough, in reveals, when Mix was taken.
	ChangesBefore beacon.Slot
}

func (t *transition) countRound(opensEra bool) {
	if opensEra {
		t.seed.Rounds = 0 // Or the length of one era would choose the rounds that count in the next.
	}
	if t.seed.Rounds++; !t.takesSeedAfter(t.seed.Rounds) {
		return
	}
	t.seed.Mix, t.seed.ChangesBefore = t.mix, t.reveals.Ends[0]
}

// oldEnough reports whether something that happened in a slot may have a say in a set fixed now.
func (t *transition) oldEnough(slot beacon.Slot) bool {
	return t.slot >= slot+t.epochs(changeAgeEpochs) && slot < t.seed.ChangesBefore
}

// atBoundary reports whether this block ends its era.
func (t *transition) atBoundary() bool {
	anchor := t.tables.current.AnchorSlot
	if t.tables.next != nil || t.slot < anchor+t.epochs(eraEpochsMin) {
		return false
	}
	due := t.oldEnough(t.tables.oldestChangeSlot)
	if t.seed.Mix != t.tables.current.Seed || t.seedRounds() == t.EpochSlots {
		return due || t.slot >= anchor+t.eraSlotsMax()
	}
	// The count of rounds begins again in each era, so eras without a seed of their own keep every later change out.
	// One may end only to go on with what the churn limit held back. The last validators' exits would be due for ever.
	return due && !slices.Equal(t.tables.current.Members, t.tables.previous.Members)
}

// fixNextSet ends an era. It can fail only on a chain whose requests are made up, which no engine need have
// judged yet.
func (t *transition) fixNextSet() (err error) {
	before, current := t.edit(), t.tables.current
	began := t.tables.countedSlots
	t.closeAttendance(before)
	if current.Version.RetiresSilentValidators() {
		t.retireSilent(before, began)
	}
	set := beacon.Set{Era: current.Era + 1, AnchorSlot: t.slot, Seed: t.seed.Mix, Version: t.nextVersion(before)}
	validators := slices.Clone(before)
	if set.Members = t.seat(set, validators); len(set.Members) == 0 {
		// The last validators stay until others come, or nobody could let those in. Whoever is in no set may go.
		set.Members = current.Members
		for i := range before {
			if before[i].seated() {
				validators[i] = before[i]
			} else if validators[i].Stage == Ejected { // Or it would wait for ever behind those who stay.
				validators[i].become(Leaving, t.slot)
			}
		}
	}
	if t.tables.next, err = beacon.NewCommittee(set); err != nil {
		return fmt.Errorf("its chain's deposits make no validator set: %w", err)
	}
	t.validators = validators
	return nil
}

// seat lets in and out, in order of deposit and within the churn limit, the changes that are old enough.
// It returns the members of the next set.
func (t *transition) seat(set beacon.Set, validators []Validator) (members []beacon.Member) {
	joins := churn{limit: t.tables.current.Total() / churnDivisor}
	exits := joins
	for i := range validators {
		v := &validators[i]
		exiting := v.Stage == Exiting
		switch {
		case v.Stage == Queued && v.WaitedUntil != 0 && t.oldEnough(v.WaitedUntil):
			v.become(Left, t.slot)
		case v.Stage == Queued && t.oldEnough(v.SinceSlot) && joins.admit(v.weight()):
			v.join(set, t.tables.countedSlots)
		case exiting && v.Slashed && t.oldEnough(v.SlashedSlot):
			v.become(Leaving, t.slot)
			// A conviction may cost nothing, so it must not be a way past the limit on exits.
			if !exits.admit(v.weight()) {
				v.Stage = Ejected
			}
		case exiting && t.oldEnough(v.SinceSlot) && exits.admit(v.weight()),
			v.Stage == Ejected && exits.admit(v.weight()):
			v.become(Leaving, t.slot)
		case v.seated() && !t.tables.current.Version.RetiresSilentValidators():
			v.KeptAt, v.Saved = 0, 0 // If version 3 began with no change of the set, they may be left over.
		}
		if v.seated() {
			members = append(members, beacon.Member{Key: v.Key, Stake: v.weight()})
		}
	}
	return members
}

// churn is one boundary's allowance of stake. It closes at the first validator who does not fit,
// so that small ones cannot keep passing a large one.
type churn struct {
	limit, used ledger.Amount
	closed      bool
}

func (c *churn) admit(stake ledger.Amount) bool {
	c.closed = c.closed || c.used > 0 && c.used+stake > c.limit
	c.used += stake
	return !c.closed
}
