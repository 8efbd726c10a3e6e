package generate

import (
	"bytes"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
)

func TestSeedsGiveValidScenariosThatUseEveryAction(t *testing.T) {
	const actions = 20
	used := map[scenario.Action]bool{}
	for seed := range uint64(30) {
		s, err := scenario.Parse(Scenario(seed))
		if err != nil || len(s.Faults) < faultsMin {
			t.Fatalf("seed %d: %v\n%s", seed, err, Scenario(seed))
		}
		for _, f := range s.Faults {
			used[f.Action] = true
		}
	}
	if len(used) != actions {
		t.Errorf("only these actions were drawn: %v", used)
	}
	if first, second := Scenario(7), Scenario(7); !bytes.Equal(first, second) {
		t.Error("one seed gave two scenarios")
	}
}

func TestAThirdOfStakeCannotLoseItsDisk(t *testing.T) {
	wiping := func(share string) []byte {
		return []byte(`name = "x"
run_until = "terminal+1m"
[network]
nodes = 12
validators = 12
validator_nodes = 12
miners = 1
accounts = 10
merchants = 1
work_block_time = "1s"
handoff_after = "10s"
[[fault]]
at = "start"
action = "wipe"
target = { stake = ` + share + " }")
	}
	if !fair(wiping("0.3")) || fair(wiping("0.34")) {
		t.Error("three nodes of twelve should be fair, and four not")
	}
}
