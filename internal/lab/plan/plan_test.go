package plan

import (
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func planned(t *testing.T, name string, hosts int, edit func(*scenario.Scenario)) *Plan {
	t.Helper()
	s, err := scenario.Read("../../../scenarios/" + name + ".toml")
	if err != nil {
		t.Fatal(err)
	}
	if edit != nil {
		edit(s)
	}
	p, err := New(s, hosts)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func (p *Plan) stakeOf(nodes []int) (stake ledger.Amount) {
	for _, i := range nodes {
		stake += p.Nodes[i].Stake
	}
	return stake
}

func TestEveryHostWorksOutTheSamePlanAndChain(t *testing.T) {
	if a, b := planned(t, "full-scale", 800, nil), planned(t, "full-scale", 800, nil); !reflect.DeepEqual(a, b) {
		t.Error("two plans of one scenario differ")
	}
	few := func(s *scenario.Scenario) { s.Network.Validators = 15 }
	a, b, start := planned(t, "split", 3, few), planned(t, "split", 3, few), time.UnixMilli(1e12)
	file := a.NetworkFile(a.Accounts(), start)
	if err := file.Check(); err != nil || file.ChainID() != b.NetworkFile(b.Accounts(), start).ChainID() {
		t.Errorf("the hosts would not agree on a valid genesis: %v", err)
	}
	if accounts := file.Genesis.Filler.Count + uint64(len(file.Genesis.Accounts)); accounts != a.Network.Accounts {
		t.Errorf("%d accounts", accounts)
	}
}

func TestRolesFollowTheScenario(t *testing.T) {
	p := planned(t, "full-scale", 800, nil)
	var legacyRate, rate float64
	for _, n := range p.Nodes {
		rate += float64(n.HashesPerSecond)
		if n.Legacy {
			legacyRate += float64(n.HashesPerSecond)
		}
		if n.Legacy && n.Stake > 0 {
			t.Errorf("legacy node %d has validators", n.Index)
		}
	}
	staked := p.Select(func(n *Node) bool { return len(n.Validators) == 1 })
	if len(p.Legacy()) != 256 || len(staked) != 1500 || len(p.Targets[0]) != 160 || len(p.Targets[1]) != 400 || len(p.Targets[2]) != 150 {
		t.Errorf("%d legacy, %d staked, targets of %d, %d, %d", len(p.Legacy()), len(staked), len(p.Targets[0]), len(p.Targets[1]), len(p.Targets[2]))
	}
	if math.Abs(legacyRate/rate-0.08) > 0.002 || math.Abs(float64(p.Mining.Difficulty)/rate-0.7) > 0.001 {
		t.Errorf("legacy miners have %v of %v hashes a second, at difficulty %d", legacyRate, rate, p.Mining.Difficulty)
	}
}

func TestStakeTargetsComeAsNearAsTheyCanWithoutPassing(t *testing.T) {
	if p := planned(t, "two-thirds", 1, nil); 3*p.stakeOf(p.Targets[0]) != p.TotalStake() {
		t.Errorf("0.334 should take exactly a third, and took %d of %d", p.stakeOf(p.Targets[0]), p.TotalStake())
	}
	if p := planned(t, "attackers", 1, nil); len(p.Targets[0]) != 3 {
		t.Errorf("0.2 of 15 equal nodes took %d", len(p.Targets[0]))
	}
	p := planned(t, "split", 1, func(s *scenario.Scenario) { s.Network.StakeSkew, s.Network.ValidatorNodes = 1, 10 })
	staked := p.Select(func(n *Node) bool { return n.Stake > 0 })
	var best ledger.Amount
	for subset := range 1 << len(staked) {
		var sum ledger.Amount
		for bit, node := range staked {
			sum += p.Nodes[node].Stake * ledger.Amount(subset>>bit&1)
		}
		if 2*sum <= p.TotalStake() {
			best = max(best, sum)
		}
	}
	if got := p.stakeOf(p.Targets[0]); got != best {
		t.Errorf("took %d, where %d was possible", got, best)
	}
}

func TestOrphansLengthenTheChainsInterval(t *testing.T) {
	slow := planned(t, "lagging-engines", 1, nil).Mining.Interval
	instant := planned(t, "lagging-engines", 1, func(s *scenario.Scenario) { s.Network.GossipDelay = nil }).Mining.Interval
	if instant < 680*time.Millisecond || instant > 760*time.Millisecond || slow < 1100*time.Millisecond || slow > 1300*time.Millisecond {
		t.Errorf("blocks found every 700ms gave intervals of %v without delay and %v with it", instant, slow)
	}
}
