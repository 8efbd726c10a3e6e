package rollcall

import (
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const hourMs = 3_600_000

func hundredFounders() *network.Handoff {
	first := &network.Handoff{Beacon: new(network.Beacon)}
	for i := range byte(100) {
		first.Beacon.Validators = append(first.Beacon.Validators, network.Validator{Key: bls.PublicKey{i}, Stake: 10})
	}
	return first
}

// drawn keeps the first few.
func drawn(old *network.Handoff, kept int) *network.Handoff {
	genesis := &network.Beacon{TimeMs: old.Beacon.TimeMs + 1, Validators: slices.Clone(old.Beacon.Validators[:kept])}
	return &network.Handoff{Beacon: genesis, Replaces: new(old.AsRedrawn())}
}

// rollOf has heard the first few.
func rollOf(section *network.Handoff, heard int, hour uint64) *Roll {
	bits := beacon.NewBitmap(len(section.Beacon.Validators))
	for i := range heard {
		bits.Add(i)
	}
	return &Roll{TakenAtMs: hour * hourMs, Heard: rest.Heard{Genesis: section.Beacon.Hash(), Validators: wire.Bytes(bits)}}
}

func TestTwoDrawingsInADayLeaveOutNoMoreThanOneCould(t *testing.T) {
	first := hundredFounders()
	if new(Witness).CheckRedraw(rollOf(first, 100, 1), first, drawn(first, 10)) == nil {
		t.Fatal("one drawing kept only the signers' friends")
	}
	second := drawn(first, 96)
	for name, c := range map[string]struct {
		roll  *Roll
		kept  int
		taken bool
	}{
		"only the friends have been heard on the new chain": {rollOf(second, 10, 2), 10, false},
		"each leaves out under a twentieth":                 {rollOf(second, 96, 2), 92, false},
		"both together do":                                  {rollOf(second, 10, 2), 95, true},
		"the rest have not come in a day":                   {rollOf(second, 10, 25), 10, true},
		"the consensus process is still on the first":       {rollOf(first, 100, 2), 96, false},
		"the consensus process is between the two":          {nil, 96, false},
	} {
		var w Witness
		if err := w.CheckRedraw(rollOf(first, 100, 1), first, second); err != nil {
			t.Fatal(err)
		}
		if err := w.CheckRedraw(c.roll, second, drawn(second, c.kept)); (err == nil) != c.taken {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The first 70 are kept. All but ten of them installed the file days ago, and then some of the rest came back.
func TestALateNodeTakesAFileThatTheOthersLeftTheOldChainFor(t *testing.T) {
	first := hundredFounders()
	for _, c := range []struct {
		returners         int
		votesHeard, taken bool
	}{{3, false, true}, {4, false, false}, {3, true, false}} {
		roll := rollOf(first, 10, 100)
		for i := range c.returners {
			beacon.Bitmap(roll.Heard.Validators).Add(70 + i)
		}
		roll.VotesHeard = c.votesHeard
		if err := new(Witness).CheckRedraw(roll, first, drawn(first, 70)); (err == nil) != c.taken {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

// A lower least stake admits an earlier deposit for a key, which was too small, and so refunds the one that was seated.
func TestAKeyThatIsSeatedWithAnotherDepositCountsAsLeftOut(t *testing.T) {
	first := hundredFounders()
	for stake, taken := range map[uint64]bool{10: true, 1: false} {
		next := drawn(first, 100)
		for i := range 50 {
			next.Beacon.Validators[i].Stake = ledger.Amount(stake)
		}
		if err := new(Witness).CheckRedraw(rollOf(first, 100, 1), first, next); (err == nil) != taken {
			t.Errorf("with stakes of %d: %v", stake, err)
		}
	}
}

// The last quarter of the founders were away when the rest drew the genesis again.
func TestANodeThatComesBackToAChainWhichTheOthersHaveLeftDoesNotCountItself(t *testing.T) {
	first := hundredFounders()
	second, quarter, tenth := drawn(first, 75), beacon.NewBitmap(100), beacon.NewBitmap(100)
	second.Beacon.TimeMs = 2 * hourMs
	for i := range 25 {
		quarter.Add(75 + i)
		tenth.Add(75 + i%10)
	}
	for name, c := range map[string]struct {
		roll  Roll
		taken bool
	}{
		"it hears only itself":          {Roll{TakenAtMs: 3 * hourMs, Own: wire.Bytes(quarter)}, true},
		"it hears others too":           {Roll{TakenAtMs: 3 * hourMs, Own: wire.Bytes(tenth)}, false},
		"the old chain has votes":       {Roll{TakenAtMs: 3 * hourMs, Own: wire.Bytes(quarter), VotesHeard: true}, false},
		"the new chain is yet to begin": {Roll{TakenAtMs: hourMs, Own: wire.Bytes(quarter)}, false},
	} {
		c.roll.Heard = rest.Heard{Genesis: first.Beacon.Hash(), Validators: wire.Bytes(quarter)}
		if err := new(Witness).CheckRedraw(&c.roll, first, second); (err == nil) != c.taken || err != nil && !strings.Contains(err.Error(), "stop the node") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
