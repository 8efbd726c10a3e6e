package registry

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// attendanceDivisor gives the share of stake that must come or go for an era to end early.
const attendanceDivisor = 16

// attendance is who signed the certificates that this era's blocks carried. It reaches the
// schedule only through the next set, so that forks go on sharing one.
type attendance struct {
	ThisEpoch beacon.Bitmap `ssz-max:"1024"`
	LastEpoch beacon.Bitmap `ssz-max:"1024"` // Empty if that carried none, and then nobody is absent.
}

func (t *transition) attend(parentSlot beacon.Slot, certificate *beacon.Vote) {
	if t.slot/t.epochs(1) != parentSlot/t.epochs(1) {
		t.attendance = attendance{LastEpoch: t.attendance.ThisEpoch}
	}
	switch {
	case certificate == nil:
	case certificate.Statement.Kind == beacon.Finalize:
		t.attendance = attendance{} // The next set numbers its members afresh.
	default:
		t.attendance.ThisEpoch = t.attendance.ThisEpoch.Union(certificate.Signers)
	}
}

func (a attendance) absent(index int) bool {
	return len(a.LastEpoch) > 0 && !a.LastEpoch.Has(index) && !a.ThisEpoch.Has(index)
}

// attendanceChanged reports whether the current set passes over the wrong members.
func (t *transition) attendanceChanged() bool {
	current := t.tables.current
	var wrong ledger.Amount
	for i, member := range current.Members {
		if _, passed := slices.BinarySearch(current.PassedOver, uint16(i)); passed != t.attendance.absent(i) {
			wrong += member.Stake
		}
	}
	return len(t.attendance.LastEpoch) > 0 && wrong > current.Total()/attendanceDivisor
}

func (t *transition) absentAmong(members []beacon.Member) (absent []uint16) {
	for i, member := range members {
		if index, sitting := t.tables.current.Index(member.Key); sitting && t.attendance.absent(index) {
			absent = append(absent, uint16(i))
		}
	}
	return absent
}
