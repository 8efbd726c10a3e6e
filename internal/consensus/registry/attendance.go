package registry

import (
	"errors"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Each era takes attendance. Its blocks carry signs of life, which only set bits in the small part of
// the state. Its boundary copies those bits into the validators' records, from which version.go and silence.go decide.

// Attendance is who has shown life in one era. Its bitmaps are never changed in place.
type Attendance struct {
	Set Answers
	// Suspended is empty but under the retired rules.
	Suspended Answers
}

// Answers are those of one list of validators. A validator's first sign in an era is the one that counts.
type Answers struct {
	Heard beacon.Bitmap `ssz-max:"1024"`
	Ready beacon.Bitmap `ssz-max:"1024"`
}

// Lacks reports whether a sign of the era has a signer who has not been heard.
func (a Attendance) Lacks(sign *beacon.SignOfLife) bool {
	return !a.Set.Heard.Covers(sign.Signers)
}

// Unheard returns those signers.
func (a Attendance) Unheard(sign *beacon.SignOfLife) beacon.Bitmap {
	return sign.Signers.Without(a.Set.Heard)
}

// With returns the attendance after a sign of the era.
func (a Attendance) With(sign *beacon.SignOfLife) Attendance {
	answers := &a.Set
	if sign.Ready {
		answers.Ready = answers.Ready.Union(a.Unheard(sign))
	}
	answers.Heard = answers.Heard.Union(sign.Signers)
	return a
}

// Attendance returns who has shown life in the newest era, which is the next from a boundary on.
func (s *State) Attendance() Attendance { return s.attendance }

// hear takes a block's sign of life. A sign must be news, or every block could make every node check four.
func (t *transition) hear(sign *beacon.SignOfLife) error {
	if t.tables.next != nil {
		return errors.New("it has a sign of life, though its era's boundary is past")
	}
	if err := sign.Check(t.Newest()); err != nil {
		return err
	}
	if !t.attendance.Lacks(sign) {
		return errors.New("its sign of life is from validators who have all been heard in this era")
	}
	t.attendance = t.attendance.With(sign)
	return nil
}

// closeAttendance ends an era's count.
//
// It counts for its length, but never for more than an era lasts when all is well. Nodes warn of new rules only
// once their notice is final, so a stall must not use that up.
func (t *transition) closeAttendance(validators []Validator) {
	t.tables.countedSlots += min(t.slot-t.tables.current.AnchorSlot, t.eraSlotsMax())
	for i := range validators {
		v := &validators[i]
		if place, listed := t.Newest().Index(v.Key); listed && t.attendance.Set.Heard.Has(place) {
			v.HeardAt, v.Ready = t.tables.countedSlots, t.attendance.Set.Ready.Has(place)
			if tooLate := t.Newest().Version.RetiresSilentValidators() && v.RetiredForSilence(); !tooLate {
				v.Saved = 0
			}
		} else if !t.isHeard(t.tables, v) {
			v.Ready = false // It would not vote under the new rules either.
		}
	}
	t.attendance = Attendance{}
}

// Newest returns the set of the newest era, which is the next from a boundary on.
func (s *State) Newest() *beacon.Committee { return s.tables.newest() }

// LastHeard returns, for each member of the newest set, a number that is lower the longer it has been silent.
func (s *State) LastHeard() []beacon.Slot {
	heardAt := make([]beacon.Slot, s.Newest().Size())
	for _, v := range s.tables.roll.list() {
		if place, listed := s.Newest().Index(v.Key); listed {
			heardAt[place] = v.HeardAt
		}
	}
	return heardAt
}

// SignsDue returns the sign, unsigned, by which a host's keys should say that they are there, and whether their
// program knows the next version.
func (r Rules) SignsDue(s *State, keys []bls.PublicKey, known ledger.Version) []beacon.SignOfLife {
	set := s.Newest()
	ready, hosted := r.NoticeSlots > 0 && known > set.Version, set.Pick(keys)
	if !slices.ContainsFunc(s.tables.roll.list(), func(v Validator) bool {
		place, listed := set.Index(v.Key)
		return listed && hosted.Has(place) && !s.attendance.Set.Heard.Has(place) && (v.Ready != ready || r.owesSign(s.tables, &v))
	}) {
		return nil
	}
	return []beacon.SignOfLife{{Era: set.Era, Ready: ready, Signers: hosted}}
}

// RetrySlots is how often a host should look whether a sign is due: 34 minutes on the real network.
func (r Rules) RetrySlots() beacon.Slot { return max(r.eraSlotsMax()/4, 1) }
