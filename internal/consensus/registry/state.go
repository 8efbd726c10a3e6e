package registry

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// State is the registry after one block.
type State struct {
	mix     wire.Hash // Of every first rank's reveal so far.
	reveals revealAges
	seed    nextSeed
	// opener is zero but in a block of the retired rules that opened no round.
	opener     beacon.Ref
	past       Past // A boundary's lacks that block, into which it is hashed.
	owed       payouts
	attendance Attendance
	tables     *tables
}

// payouts are the withdrawals that are due, oldest first. Payloads drain them faster than they can fill.
type payouts struct {
	queue []ledger.Withdrawal
	root  wire.Hash
}

func newPayouts(queue []ledger.Withdrawal) payouts {
	encoded := wire.MustMarshal(&encodedSummary{Owed: queue})
	return payouts{queue: queue, root: wire.Sum("larchmont/payouts/v1", encoded)}
}

// tables are the large part of the state, which most blocks leave alone.
type tables struct {
	previous, current *beacon.Committee // The same in era 0.
	next              *beacon.Committee // Nil before the boundary.
	roll              *roll
	// countedSlots is the clock that notice goes by: the lengths of the eras so far, with stalls cut short.
	countedSlots beacon.Slot
	// changeAt is the count at which the notice of new rules runs out. It is zero if none has been given.
	changeAt beacon.Slot

	// These follow from the above; seal computes them.
	root             wire.Hash
	oldestChangeSlot beacon.Slot
	oldestLeftSlot   beacon.Slot
	readyStake       ledger.Amount
	barred           map[bls.PublicKey]bool
}

// never is far enough below the largest slot for delays to be added to it.
const never = beacon.Slot(math.MaxUint64 / 2)

// seal takes the validators, which it may keep, and works out what follows.
func (t *tables) seal(validators []Validator) *tables {
	if t.roll == nil {
		t.roll = wholeRoll(validators)
	} else {
		t.roll = t.roll.revised(validators)
	}
	t.oldestChangeSlot, t.oldestLeftSlot = never, never
	for _, v := range validators {
		switch v.Stage {
		case Queued, Exiting, Ejected:
			t.oldestChangeSlot = min(t.oldestChangeSlot, v.SinceSlot)
		case Left:
			t.oldestLeftSlot = min(t.oldestLeftSlot, v.HeldFrom())
		case Joining, Active, Leaving:
		}
	}
	t.readyStake, t.barred = readyStake(validators), barredAmong(validators, t.current)
	parts := [][]byte{wire.MustMarshal(t.encoded(validators))}
	for _, committee := range t.committees() {
		hash := committee.Hash()
		parts = append(parts, hash[:])
	}
	t.root = wire.Sum("larchmont/tables/v1", parts...)
	return t
}

// encoded leaves out the sets.
func (t *tables) encoded(validators []Validator) *encodedTables {
	return &encodedTables{
		Validators: validators, Closed: t.next != nil, CountedSlots: t.countedSlots, ChangeAt: t.changeAt,
	}
}

func (t *tables) newest() *beacon.Committee { return cmp.Or(t.next, t.current) }

func (t *tables) committees() []*beacon.Committee {
	committees := []*beacon.Committee{t.current}
	if t.current.Era > 0 {
		committees = []*beacon.Committee{t.previous, t.current}
	}
	if t.next != nil {
		committees = append(committees, t.next)
	}
	return committees
}

// Root is the header's StateRoot.
func (s *State) Root() wire.Hash {
	return wire.Sum("larchmont/registry/v1", s.SummaryWithoutPayouts(), s.owed.root[:], s.tables.root[:])
}

// Past commits to the boundaries that ended the first eras. A node that starts from a checkpoint has no other way to tell
// how those ended, since their validators may have been paid out, and can sign any ending.
type Past struct {
	Eras beacon.Era
	Hash wire.Hash
}

// Then adds the boundary of the next era.
func (p Past) Then(boundary wire.Hash) Past {
	return Past{Eras: p.Eras + 1, Hash: wire.Sum("larchmont/past/v1", p.Hash[:], boundary[:])}
}

// Past covers every boundary up to and including self, the block whose state this is.
func (s *State) Past(self beacon.Ref) Past {
	if s.past.Eras < s.tables.newest().Era {
		return s.past.Then(self.Hash)
	}
	return s.past
}

// Current returns the set of the block's era.
func (s *State) Current() *beacon.Committee { return s.tables.current }

// Next returns the next era's set, or nil before the boundary.
func (s *State) Next() *beacon.Committee { return s.tables.next }

// Committees returns the sets of the previous, the current and the next era, as far as they exist.
func (s *State) Committees() []*beacon.Committee { return s.tables.committees() }

// Proposer returns who has a duty among the block's children.
func (s *State) Proposer(rules Rules, duty beacon.Duty) bls.PublicKey {
	return rules.Proposer(s.tables.previous, s.tables.current, duty)
}

// Withdrawals returns those that the next payload must make. The caller must not change them.
func (s *State) Withdrawals() []ledger.Withdrawal {
	return slices.Clip(s.owed.queue[:min(len(s.owed.queue), ledger.WithdrawalsMax)])
}

// Staked returns what the staking account holds for the requests handed over so far.
func (s *State) Staked() (total ledger.Amount) {
	for _, v := range s.tables.roll.list() {
		total += v.Stake
	}
	for _, w := range s.owed.queue {
		total += w.Amount
	}
	return total
}

// Validator returns a validator's record, which lasts from its deposit until its payout falls due.
func (s *State) Validator(key bls.PublicKey) (v Validator, registered bool) {
	return s.tables.roll.get(key)
}

// Validators returns all the records.
func (s *State) Validators() []Validator { return s.tables.roll.list() }

// FirstSeeds returns, for each member of a set, the seed of the first set that it joined. That was
// drawn after the member's key was chosen and never changes, so it can salt a draw among keys.
func (s *State) FirstSeeds(committee *beacon.Committee) []wire.Hash {
	seeds := make([]wire.Hash, committee.Size())
	for _, v := range s.tables.roll.list() {
		if i, member := committee.Index(v.Key); member {
			seeds[i] = v.FirstSet.Seed
		}
	}
	return seeds
}

// Keyring returns a new keyring of all who are registered or in a set.
func (s *State) Keyring() beacon.Keyring {
	var keys []bls.PublicKey
	for _, v := range s.tables.roll.list() {
		keys = append(keys, v.Key)
	}
	for _, committee := range s.Committees() {
		for _, member := range committee.Members {
			keys = append(keys, member.Key)
		}
	}
	return beacon.NewKeyring(keys)
}

type encodedSummary struct {
	Mix        wire.Hash
	Reveals    revealAges
	Seed       nextSeed
	Opener     beacon.Ref
	Past       Past
	Attendance Attendance
	Owed       []ledger.Withdrawal `ssz-max:"8388608"`
}

type encodedTables struct {
	Sets       []beacon.Set `ssz-max:"3"`
	Validators []Validator  `ssz-max:"8192"`
	// Closed says that the last of Sets is the next era's.
	Closed                 bool
	CountedSlots, ChangeAt beacon.Slot
}

// Summary encodes the small part of the state, which every block changes, and the payouts.
func (s *State) Summary() []byte { return s.summary(s.owed.queue) }

func (s *State) summary(owed []ledger.Withdrawal) []byte {
	return wire.MustMarshal(&encodedSummary{
		Mix: s.mix, Reveals: s.reveals, Seed: s.seed, Opener: s.opener, Past: s.past, Attendance: s.attendance, Owed: owed,
	})
}

// SummaryWithoutPayouts is for a store, which keeps those apart. The refunds of a genesis can be megabytes, and wait for weeks.
func (s *State) SummaryWithoutPayouts() []byte { return s.summary(nil) }

// Payouts encodes what [State.SummaryWithoutPayouts] leaves out, as a summary with nothing else in it.
func (s *State) Payouts() []byte { return wire.MustMarshal(&encodedSummary{Owed: s.owed.queue}) }

// PayoutsRoot changes exactly when [State.Payouts] does.
func (s *State) PayoutsRoot() wire.Hash { return s.owed.root }

// DecodeApart is [Decode] for a summary whose payouts were kept apart.
func DecodeApart(summary, payouts, tables []byte) (*State, error) {
	var apart encodedSummary
	state, err := Decode(summary, tables)
	if err = errors.Join(err, wire.Unmarshal(payouts, &apart)); err != nil {
		return nil, err
	}
	state.owed = newPayouts(apart.Owed)
	return state, nil
}

// Tables encodes the rest, some 250 to 350 bytes for each validator.
func (s *State) Tables() []byte {
	encoded := s.tables.encoded(s.tables.roll.list())
	for _, committee := range s.Committees() {
		encoded.Sets = append(encoded.Sets, committee.Set)
	}
	return wire.MustMarshal(encoded)
}

// TablesRoot changes exactly when [State.Tables] does, so a store need not write them again.
func (s *State) TablesRoot() wire.Hash { return s.tables.root }

// Decode is the inverse of [State.Summary] and [State.Tables]. The bytes may be hostile: the state
// is to be trusted only if its root is that of a trusted header.
func Decode(summary, encoded []byte) (*State, error) {
	var small encodedSummary
	var large encodedTables
	if err := errors.Join(wire.Unmarshal(summary, &small), wire.Unmarshal(encoded, &large)); err != nil {
		return nil, err
	}
	t, err := decodeTables(large)
	if err != nil {
		return nil, fmt.Errorf("decode the validator registry: %w", err)
	}
	return &State{
		mix: small.Mix, reveals: small.Reveals, seed: small.Seed, opener: small.Opener, past: small.Past,
		owed: newPayouts(small.Owed), attendance: small.Attendance, tables: t,
	}, nil
}

func decodeTables(encoded encodedTables) (*tables, error) {
	committees := make([]*beacon.Committee, len(encoded.Sets))
	for i, set := range encoded.Sets {
		var err error
		if committees[i], err = beacon.NewCommittee(set); err != nil {
			return nil, err
		}
	}
	t := &tables{countedSlots: encoded.CountedSlots, changeAt: encoded.ChangeAt}
	if last := len(committees) - 1; encoded.Closed && last >= 0 {
		t.next, committees = committees[last], committees[:last]
	}
	switch {
	case len(committees) == 1 && committees[0].Era == 0:
		t.previous, t.current = committees[0], committees[0]
	case len(committees) == 2 && committees[1].Era > 0:
		t.previous, t.current = committees[0], committees[1]
	default:
		return nil, errors.New("it does not hold the sets of its era and the one before")
	}
	return t.seal(encoded.Validators), nil
}
