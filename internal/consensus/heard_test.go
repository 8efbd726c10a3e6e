package consensus

import (
	"errors"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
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
	last := lastRoll{founders: genesis.Validators, votedMs: make([]uint64, 4)}
	for _, step := range []struct {
		hour         uint64
		voting, want []int
	}{
		{9, nil, []int{votes, stops, neverVotes}},
		{10, []int{votes, stops}, []int{votes, stops, neverVotes}},
		{33, []int{votes}, []int{votes, stops}},
		{34, []int{votes}, []int{votes}},
		{99, nil, []int{votes}}, // Too few are left for any vote to be counted.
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

// fiveFounders have all signed a host record at startMs. It returns who is heard in an hour from then, if those are voting.
func fiveFounders(t *testing.T) (hosts directory.Roll, heardIn func(hour uint64, voting ...int) []int) {
	const hourMs, startMs = 3_600_000, 1_000_000_000
	genesis := &network.Beacon{}
	for i := range byte(5) {
		genesis.Validators = append(genesis.Validators, network.Validator{Key: bls.PublicKey{i}, Stake: 1})
	}
	committee, err := beacon.NewCommittee(beacon.GenesisSet(genesis))
	if err != nil {
		t.Fatal(err)
	}
	hosts = directory.Roll{Committee: committee, Answers: slices.Repeat([]directory.Answer{{DatedMs: startMs}}, 5)}
	last := &lastRoll{founders: genesis.Validators, votedMs: make([]uint64, 5)}
	return hosts, func(hour uint64, voting ...int) []int {
		answers := make([]rollcall.Answer, 5)
		for _, i := range voting {
			answers[i].Voting = true
		}
		return slices.Collect(last.heardLately(rollcall.Take(startMs+hour*hourMs, 0, answers), hosts, answers).All())
	}
}

// Votes stop under the old genesis as the others install the new one. A node that is late must still take that file.
func TestFoundersWhoHadGoneAreNotHeardAgainWhenTheVotesStop(t *testing.T) {
	hosts, heardIn := fiveFounders(t)
	stayed := []int{0, 1, 2}
	if heard := heardIn(99); len(heard) != 5 {
		t.Fatalf("before any vote is counted, only %v are heard", heard)
	}
	if heard := heardIn(100, stayed...); !slices.Equal(heard, stayed) {
		t.Fatalf("while votes are counted, %v are heard", heard)
	}
	if heard := heardIn(150); !slices.Equal(heard, stayed) {
		t.Errorf("once they have stopped, %v are heard", heard)
	}
	hosts.Answers[3].DatedMs += 151 * 3_600_000
	if heard := heardIn(200); !slices.Equal(heard, []int{0, 1, 2, 3}) {
		t.Errorf("after one has started again, %v are heard", heard)
	}
}

func TestKnownIssueFoundersWhoLeaveAtOnceAreHeardForAsLongAsTheStallLasts(t *testing.T) {
	_, control := fiveFounders(t)
	if control(1, 0, 1, 2, 3, 4); !slices.Equal(control(1000, 0, 1), []int{0, 1}) {
		t.Fatal("those who left are heard even while the votes of the rest are counted")
	}
	_, heardIn := fiveFounders(t)
	heardIn(1, 0, 1, 2, 3, 4)
	var symptom error
	if heard := heardIn(1000); len(heard) == 5 {
		symptom = errors.New("41 days after four of five have left, a genesis that is drawn again would keep them all")
	}
	knownissue.Shows(t, symptom)
}
