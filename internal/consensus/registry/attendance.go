package registry

import (
	"errors"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Each era takes attendance. Its blocks carry signs of life, which only set bits in the small part of
// the state. Its boundary copies those bits into the validators' records, from which suspension.go and
// version.go then decide.

// signsPerPeriod is how many times in a suspension period a validator is due to show life. The first
// try therefore has three quarters of the period in which to succeed.
const signsPerPeriod = 4

// Attendance is who has shown life in one era. Its bitmaps are never changed in place.
type Attendance struct {
	Set, Suspended Answers
}

// Answers are those of one list of validators. A validator's first sign in an era is the one that counts.
type Answers struct {
	Heard beacon.Bitmap `ssz-max:"1024"`
	Ready beacon.Bitmap `ssz-max:"1024"`
}

func (a *Attendance) of(suspended bool) *Answers {
	if suspended {
		return &a.Suspended
	}
	return &a.Set
}

// Lacks reports whether a sign of the era has a signer who has not been heard.
func (a Attendance) Lacks(sign *beacon.SignOfLife) bool {
	return !a.of(sign.Suspended).Heard.Covers(sign.Signers)
}

// Unheard returns those signers.
func (a Attendance) Unheard(sign *beacon.SignOfLife) beacon.Bitmap {
	return sign.Signers.Without(a.of(sign.Suspended).Heard)
}

// With returns the attendance after a sign of the era.
func (a Attendance) With(sign *beacon.SignOfLife) Attendance {
	answers := a.of(sign.Suspended)
	if sign.Ready {
		answers.Ready = answers.Ready.Union(a.Unheard(sign))
	}
	answers.Heard = answers.Heard.Union(sign.Signers)
	return a
}

// Attendance returns who has shown life in the newest era, which is the next from a boundary on.
func (s *State) Attendance() Attendance { return s.attendance }

// List returns the validators whom the signs of the newest era pick from: its set, or its suspended.
// It returns nil if none is suspended.
func (s *State) List(suspended bool) *beacon.Committee {
	if suspended {
		return s.tables.suspended
	}
	return s.tables.newest()
}

// hear takes a block's sign of life. A sign must be news, or every block could make every node check four.
func (t *transition) hear(sign *beacon.SignOfLife) error {
	if t.tables.next != nil {
		return errors.New("it has a sign of life, though its era's boundary is past")
	}
	if err := sign.Check(t.List(sign.Suspended)); err != nil {
		return err
	}
	if !t.attendance.Lacks(sign) {
		return errors.New("its sign of life is from validators who have all been heard in this era")
	}
	t.attendance = t.attendance.With(sign)
	return nil
}

// closeAttendance ends an era's count, and returns how many slots the era counts for.
//
// It counts for its length, but never for more than an era lasts when all is well. When a long stall
// ends, the signs on the losing fork are lost, and their signers must not all be overdue at once.
func (t *transition) closeAttendance(validators []Validator) (counted beacon.Slot) {
	counted = min(t.slot-t.tables.current.AnchorSlot, t.eraSlotsMax())
	t.tables.countedSlots += counted
	for i := range validators {
		v := &validators[i]
		if place, listed := t.place(v); listed && t.attendance.of(v.Suspended).Heard.Has(place) {
			v.HeardAt, v.Saved = t.tables.countedSlots, 0
			v.Ready = t.attendance.of(v.Suspended).Ready.Has(place)
		}
	}
	t.attendance = Attendance{}
	return counted
}

// place returns a validator's place in the list that it signs from in the newest era.
func (s *State) place(v *Validator) (place int, listed bool) {
	if list := s.List(v.Suspended); list != nil {
		return list.Index(v.Key)
	}
	return 0, false
}

// LastHeard returns, for each member of a [State.List], a number that is lower the longer it has been silent.
func (s *State) LastHeard(suspended bool) []beacon.Slot {
	list := s.List(suspended)
	if list == nil {
		return nil
	}
	heardAt := make([]beacon.Slot, list.Size())
	for _, v := range s.tables.roll.list() {
		if place, listed := list.Index(v.Key); listed {
			heardAt[place] = v.HeardAt
		}
	}
	return heardAt
}

// SignsDue returns the signs of life, unsigned, that a host with these keys and a program that knows
// this version should send in the newest era. There is at most one for each list.
func (r Rules) SignsDue(s *State, keys []bls.PublicKey, known ledger.Version) (signs []beacon.SignOfLife) {
	set := s.tables.newest()
	ready := r.NoticeSlots > 0 && known > set.Version
	validators := s.tables.roll.list()
	for _, suspended := range []bool{false, true} {
		list := s.List(suspended)
		if list == nil {
			continue
		}
		hosted, heard := list.Pick(keys), s.attendance.of(suspended).Heard
		due := slices.ContainsFunc(validators, func(v Validator) bool {
			place, listed := list.Index(v.Key)
			return listed && hosted.Has(place) && !heard.Has(place) && (v.Ready != ready || r.owesSign(s, &v))
		})
		if due {
			signs = append(signs, beacon.SignOfLife{Era: set.Era, Suspended: suspended, Ready: ready, Signers: hosted})
		}
	}
	return signs
}

func (r Rules) owesSign(s *State, v *Validator) bool {
	silence := s.tables.countedSlots - v.HeardAt
	return r.SuspensionSlots > 0 && s.tables.newest().Version.Suspends() &&
		(silence >= beacon.Slot(r.SuspensionSlots/signsPerPeriod) || v.Suspended && v.MarkedSlot == 0)
}

// RetrySlots is how often a host should look whether a sign is due: 34 minutes on the real network.
func (r Rules) RetrySlots() beacon.Slot { return max(r.eraSlotsMax()/4, 1) }
