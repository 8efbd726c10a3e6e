package consensus

import (
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// These stories of [PlayYears] lose stake for good. Their later versions of the rules differ from the newest only in number.

// exodus loses 14% at once, which under version 3 would freeze the rules, while the attacker censors signs of life. The rules must
// change once those have been silent for 30 days, and the first two must leave a month apart. The control loses 22%.
func (s *saga) exodus() {
	s.censors = func(n, author *node) bool { return n.attacking() && !author.attacking() }
	lost := s.honestKeys()[:14]
	if s.Control {
		lost = s.honestKeys()[:22]
	}
	for _, key := range lost {
		s.vanished[key] = true
	}
	s.upgradeAllTo(ledger.NewestVersion + 1)
	s.pass(30, s.wantLive)
	s.wantVersion(ledger.NewestVersion)
	s.pass(20, s.wantLive)
	s.wantVersion(ledger.NewestVersion + 1)
	for size, days := range []uint64{65, 30, 30} {
		s.pass(days, s.wantLive)
		s.wantSeats(100-size, 100-size)
	}
	s.wantAllFinalizing()
}

// decade loses 5% of the first set in each of ten years, with no newcomers, and changes the rules in the fourth and the ninth.
// The control begins under version 3, where the stake that is lost by then forbids the first change.
func (s *saga) decade() {
	const lostPerYear, daysPerLoss = 5, 73
	version := s.final().State.Current().Version
	for lost, key := range s.honestKeys()[:10*lostPerYear] {
		s.vanished[key] = true
		if lost == 3*lostPerYear || lost == 8*lostPerYear {
			version++
			s.upgradeAllTo(version)
		}
		s.pass(daysPerLoss, s.wantLive)
		s.wantVersion(version)
		if s.final().State.Current().Version.RetiresSilentValidators() {
			s.wantSeats(100-lost, 100-lost+1) // All but the last two or so have gone.
		}
	}
	s.wantAllFinalizing()
}

// wantSeats also requires that nobody has been retired who is there.
func (s *saga) wantSeats(least, most int) {
	state := s.final().State
	if size := state.Current().Size(); size < least || size > most {
		s.audit.fail("retired", "on day %.1f the set has %d members, not %d to %d", s.outcome.Days, size, least, most)
	}
	for _, v := range s.cast.validators {
		if !s.vanished[v.Key] && !isActive(state, v.Key) {
			s.audit.fail("retired", "by day %.1f %s has lost its seat, though it is there", s.outcome.Days, v.Key)
		}
	}
}

func isActive(state *registry.State, key bls.PublicKey) bool {
	v, registered := state.Validator(key)
	return registered && v.Stage == registry.Active
}
