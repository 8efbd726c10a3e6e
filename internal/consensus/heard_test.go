package consensus

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/internal/rollcall"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

func TestAFounderIsHeardForADayAfterItsLastVoteOrHostRecord(t *testing.T) {
	const hourMs, startMs = 3_600_000, 1_000_000_000
	const votes, stops, neverVotes, neverComes = 0, 1, 2, 3
	genesis := &network.Beacon{}
	for i := range byte(4) {
		genesis.Validators = append(genesis.Validators, network.Validator{Key: bls.PublicKey{i}, Stake: 1})
	}
	committee, err := beacon.NewCommittee(beacon.GenesisSet(genesis))
	if err != nil {
		t.Fatal(err)
	}
	hosts := directory.Roll{Committee: committee, Answers: []directory.Answer{{DatedMs: startMs}, {DatedMs: startMs}, {DatedMs: startMs}, neverComes: {}}}
	last := lastRoll{founders: genesis.Validators, signs: make([]signOfLife, 4)}
	for _, step := range []struct {
		hour         uint64
		voting, want []int
	}{
		{9, nil, []int{votes, stops, neverVotes}},
		{10, []int{votes, stops}, []int{votes, stops, neverVotes}},
		{33, []int{votes}, []int{votes, stops}},
		{34, []int{votes}, []int{votes}},
		{57, nil, []int{votes}}, // Too few are left for any vote to be counted.
		{58, nil, nil},
	} {
		answers := make([]rollcall.Answer, 4)
		for _, i := range step.voting {
			answers[i].Voting = true
		}
		heard := last.heardLately(rollcall.Take(startMs+step.hour*hourMs, 0, answers), hosts, answers)
		if got := slices.Collect(heard.All()); !slices.Equal(got, step.want) {
			t.Errorf("in hour %d, %v are heard, want %v", step.hour, got, step.want)
		}
	}
}

// fiveFounders each have a host, and have all signed a host record in hour 0. Each host calls its own roll.
type fiveFounders struct {
	hosts directory.Roll
	rolls [5]lastRoll
	hour  uint64
}

const foundersStartMs = 1_000_000_000

func newFiveFounders(t *testing.T) *fiveFounders {
	genesis := &network.Beacon{}
	for i := range byte(5) {
		genesis.Validators = append(genesis.Validators, network.Validator{Key: bls.PublicKey{i}, Stake: 1})
	}
	committee, err := beacon.NewCommittee(beacon.GenesisSet(genesis))
	if err != nil {
		t.Fatal(err)
	}
	f := &fiveFounders{hosts: directory.Roll{Committee: committee, Answers: slices.Repeat([]directory.Answer{{DatedMs: foundersStartMs}}, 5)}}
	for i := range f.rolls {
		f.rolls[i].founders, f.rolls[i].signs = genesis.Validators, make([]signOfLife, 5)
	}
	return f
}

func (f *fiveFounders) nowMs() uint64 { return foundersStartMs + f.hour*3_600_000 }

// play lets hours pass in which some hosts run, and the votes of some are counted. It returns whom the first has heard by then.
func (f *fiveFounders) play(hours int, running []int, counted ...int) (heard []int) {
	answers := make([]rollcall.Answer, 5)
	for _, i := range counted {
		answers[i].Voting = true
	}
	for range hours {
		f.hour++
		for _, i := range slices.Backward(running) {
			last, roll := &f.rolls[i], rollcall.Take(f.nowMs(), 0, answers)
			lately := last.heardLately(roll, f.hosts, answers)
			if own := &f.hosts.Answers[i]; own.DatedMs < last.renewsBeforeMs(roll, lately, []bls.PublicKey{last.founders[i].Key}) {
				own.DatedMs = f.nowMs()
			}
			heard = slices.Collect(lately.All())
		}
	}
	return heard
}

// Votes stop under the old genesis as the others install the new one. A node that is late must still take that file.
func TestFoundersWhoHadGoneAreNotHeardAgainWhenTheVotesStop(t *testing.T) {
	f, stayed := newFiveFounders(t), []int{0, 1, 2}
	running := []int{0, 1, 2, 4} // The last never votes.
	f.hour = 98
	if heard := f.play(1, running); len(heard) != 5 {
		t.Fatalf("before any vote is counted, only %v are heard", heard)
	}
	if heard := f.play(1, running, stayed...); !slices.Equal(heard, stayed) {
		t.Fatalf("while votes are counted, %v are heard", heard)
	}
	if heard := f.play(50, running); !slices.Equal(heard, stayed) {
		t.Errorf("once they have stopped, %v are heard", heard)
	}
	f.hosts.Answers[3].DatedMs = f.nowMs()
	if heard := f.play(50, []int{0, 1, 2, 3, 4}); !slices.Equal(heard, []int{0, 1, 2, 3}) {
		t.Errorf("after one has started again, %v are heard", heard)
	}
}

func TestFoundersWhoseLeavingCausesAStallAreHeardForOnlyADay(t *testing.T) {
	f, all, stayed := newFiveFounders(t), []int{0, 1, 2, 3, 4}, []int{0, 1}
	if f.play(100, all, all...); f.hosts.Answers[0].DatedMs != foundersStartMs {
		t.Error("a host signed its record again while votes were counted")
	}
	if heard := f.play(23, stayed); !slices.Equal(heard, all) {
		t.Errorf("within a day only %v are heard", heard)
	}
	for range 1000 {
		if heard := f.play(1, stayed); !slices.Equal(heard, stayed) {
			t.Fatalf("in hour %d, %v are heard", f.hour, heard)
		}
	}
}

func TestFoundersWhoAreTooFewForAnyVoteToBeCountedStayHeard(t *testing.T) {
	if heard := newFiveFounders(t).play(1000, []int{0}); !slices.Equal(heard, []int{0}) {
		t.Errorf("%v are heard", heard)
	}
}

// A host numbers its records by its clock, and never goes back. So one start on a fast clock dates all its later ones ahead.
func TestARecordThatIsDatedAheadShowsOnlyThatItsHostWasThereWhenItCame(t *testing.T) {
	const yearMs = 365 * 24 * 3_600_000
	f, all, stayed := newFiveFounders(t), []int{0, 1, 2, 3, 4}, []int{0, 1, 2, 3}
	f.hosts.Answers[4].DatedMs += yearMs
	f.play(1, all, all...)
	if heard := f.play(25, stayed, stayed...); !slices.Equal(heard, stayed) {
		t.Errorf("a day after one has gone, %v are heard", heard)
	}
	f.hosts.Answers[4].DatedMs++
	if heard := f.play(23, stayed); !slices.Equal(heard, all) {
		t.Errorf("after it has signed another record, %v are heard", heard)
	}
	if heard := f.play(2, stayed); !slices.Equal(heard, stayed) {
		t.Errorf("a day after that, %v are heard", heard)
	}
}

func TestVotesThatANodeCountedOnAFastClockAreHeardForOnlyADay(t *testing.T) {
	f, all, stayed := newFiveFounders(t), []int{0, 1, 2, 3, 4}, []int{0, 1, 2, 3}
	f.hour = 10_000
	f.play(1, all, all...)
	f.hour = 1
	if heard := f.play(26, stayed, stayed...); !slices.Equal(heard, stayed) {
		t.Errorf("a day after one has gone, %v are heard", heard)
	}
}
