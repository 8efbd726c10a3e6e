package rollcall

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// joined is [drawn] with newcomers, each of a founder's stake.
func joined(old *network.Handoff, kept, newcomers int) *network.Handoff {
	next := drawn(old, kept)
	for i := range newcomers {
		next.Beacon.Validators = append(next.Beacon.Validators, network.Validator{Key: bls.PublicKey{byte(i), 1}, Stake: 10})
	}
	return next
}

func TestANodeThatLeavesAQuorumBehindTakesAPlanOnlyIfThatCanNoLongerHandOff(t *testing.T) {
	first := hundredFounders()
	for name, c := range map[string]struct {
		kept, newcomers int
		quorum          bool // On the old chain, as the node left it.
		own, moved      int  // The first few founders.
		taken           bool
	}{
		"each new quorum has over a third of the old": {100, 95, true, 0, 0, true},
		"newcomers and a third would be one":          {100, 101, true, 0, 0, false},
		"a third has moved":                           {100, 200, true, 0, 33, false},
		"over a third has moved":                      {100, 200, true, 0, 34, true},
		"the node holds over a third itself":          {100, 200, true, 34, 0, true},
		"the old chain had stalled":                   {10, 200, false, 0, 0, true},
	} {
		var w Witness
		second, roll := joined(first, c.kept, c.newcomers), rollOf(first, 100, 1)
		roll.Own = rollOf(first, c.own, 1).Heard.Validators
		move := Move{From: first, To: second, Roll: roll, HearsQuorum: c.quorum}
		if err := w.CheckConsent(move); (err == nil) != (c.taken && c.moved == 0) {
			t.Errorf("%s, with the plan in the same file: %v", name, err)
		}
		w.NoteMove(move)
		if w.CheckConsent(Move{From: second, To: second, Roll: roll}) == nil && !c.taken {
			t.Errorf("%s: the old chain's roll passed for consent", name)
		}
		if err := w.CheckConsent(Move{From: second, To: second, Roll: rollOf(second, c.moved, 2)}); (err == nil) != c.taken {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAQuorumThatIsWaitingForItsFirstVoteMustConsentToo(t *testing.T) {
	first := hundredFounders()
	for heard, taken := range map[int]bool{100: false, 67: false, 66: true} {
		roll := rollOf(first, heard, 1)
		roll.TakenAtMs = first.Beacon.TimeMs
		if err := new(Witness).CheckConsent(Move{From: first, To: joined(first, 100, 200), Roll: roll}); (err == nil) != taken {
			t.Errorf("with %d heard: %v", heard, err)
		}
	}
}

// The second genesis keeps everyone, and only a third is given it. A day later the rest are unheard there, and are left out.
func TestSignersCannotBeRidOfAQuorumInTwoDrawings(t *testing.T) {
	var w Witness
	first := hundredFounders()
	second := drawn(first, 100)
	third := drawn(second, 33)
	for _, move := range []Move{{first, second, rollOf(first, 100, 1), true}, {second, third, rollOf(second, 33, 26), false}} {
		move.Roll.Own = wire.Bytes(beacon.NewBitmap(100, 0))
		if err := w.CheckRedraw(move.Roll, move.From, move.To); err != nil {
			t.Fatal(err)
		}
		w.NoteMove(move)
	}
	if w.CheckConsent(Move{From: third, To: third, Roll: rollOf(third, 33, 27), HearsQuorum: true}) == nil {
		t.Error("a third of the founders would hand off, while the rest can too")
	}
}
