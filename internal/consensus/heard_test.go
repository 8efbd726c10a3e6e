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
	last := lastRoll{founders: genesis.Validators, votedMs: make([]uint64, 4)}
	for _, step := range []struct {
		hour         uint64
		voting, want []int
	}{
		{10, []int{votes, stops}, []int{votes, stops, neverVotes}},
		{33, []int{votes}, []int{votes, stops}},
		{34, []int{votes}, []int{votes}},
		{99, nil, []int{votes, stops, neverVotes}}, // Too few are left for any vote to be counted.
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
