package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const smallest = `name = "x"
run_until = "terminal+1m"
[network]
nodes = 4
validators = 4
validator_nodes = 4
miners = 1
state = "1.5GB"
merchants = 1
work_block_time = "1s"
handoff_after = "10s"
`

func TestEveryKeptScenarioParses(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.toml")
	found, _ := filepath.Glob("../../../scenarios/*/*.toml")
	if len(paths) == 0 {
		t.Fatal("no scenarios")
	}
	for _, path := range append(paths, found...) {
		if _, err := Read(path); err != nil {
			t.Error(err)
		}
	}
}

// A transfer may wait 120 s, however long a slot is. A block comes 3 turns after its parent, and 4 more for each proposer
// ahead of it that has just gone (rule 5, "Proposing"). With a quarter of the stake gone, one round in 65,536 draws eight of those.
func TestEveryKeptScenarioLeavesTimeForSevenAbsentProposers(t *testing.T) {
	const turns, turnsPerSlot, waitMax = 3 + 7*4, 8, 120 * time.Second
	paths, _ := filepath.Glob("../../../scenarios/*.toml")
	found, _ := filepath.Glob("../../../scenarios/*/*.toml")
	for _, path := range append(paths, found...) {
		if s, err := Read(path); err == nil && turns*s.Network.Slot.Duration/turnsPerSlot > waitMax {
			t.Errorf("%s can fail `live` by its draw of proposers, with slots of %v", path, s.Network.Slot)
		}
	}
}

func TestDefaultsAndTimes(t *testing.T) {
	s, err := Parse([]byte(smallest + "[[load]]\nrate = 3\n[[fault]]\nat = \"terminal-5s\"\nuntil = \"terminal\"\naction = \"kill\"\ntarget = { nodes = 1 }"))
	if err != nil {
		t.Fatal(err)
	}
	load, fault := s.Loads[0], s.Faults[0]
	if load.From != (Time{Anchor: Start}) || load.Until != (Time{Terminal, time.Minute}) || load.Lifetime.Duration != 2*time.Minute {
		t.Errorf("load %+v", load)
	}
	if fault.At != (Time{Forecast, -5 * time.Second}) || fault.Until != (Time{Anchor: Terminal}) || fault.Part != Both {
		t.Errorf("fault %+v", fault)
	}
	if s.Network.State.Bytes != 1_500_000_000 || s.Network.Slot.Duration != 2*time.Second {
		t.Errorf("network %+v", s.Network)
	}
}

func TestAFaultForNoTimeDoesNotLastTheWholeRun(t *testing.T) {
	const fault = "[[fault]]\nat = \"start\"\naction = \"kill\"\ntarget = { nodes = 1 }\n"
	s, err := Parse([]byte(smallest + fault + fault + `for = "0s"`))
	if err != nil || s.Faults[0].Timed() || !s.Faults[1].Timed() {
		t.Errorf("got %+v, %v", s, err)
	}
}

func TestNothingIsIgnored(t *testing.T) {
	const fault = "[[fault]]\nat = \"start\"\n"
	for addition, complaint := range map[string]string{
		"nodez = 3":                                                                             `unknown key "network.nodez"`,
		"slot = \"0s\"":                                                                         "slot must be",
		"[[load]]\nrate = 1\nlifetime = \"0s\"":                                                 "lifetime must be",
		"accounts = 5":                                                                          "either accounts or state",
		"[expect]\nwait_p50 = \"1s\"":                                                           "unknown key",
		"[[load]]\nrate = 1\nfrom = \"end\"":                                                    "is not a time",
		"[[load]]\nrate = 1\nvia_legacy_share = 0.5":                                            "needs a legacy node",
		fault + "action = \"melt\"\ntarget = { nodes = 1 }":                                     "unknown action",
		fault + "action = \"kill\"\ntarget = { racks = 1 }":                                     "unknown key",
		fault + "action = \"kill\"\ntarget = { nodes = 1, stake = 0.1 }":                        "exactly one",
		fault + "action = \"kill\"\ntarget = { nodes = 1 }\nfactor = 3":                         "factor belongs to slow_engine",
		fault + "action = \"kill\"\nburst = \"1s\"\ntarget = { nodes = 1 }":                     "burst belongs to loss",
		fault + "action = \"loss\"\ntarget = { nodes = 1 }":                                     "share must be",
		fault + "action = \"equivocate\"\ntarget = { nodes = 1 }\npart = \"engine\"":            "part must be",
		fault + "action = \"kill\"\ntarget = { nodes = 1 }\nfor = \"1s\"\nuntil = \"start+2s\"": "not both",
	} {
		if _, err := Parse([]byte(smallest + addition)); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("%q: got %v, want a complaint of %q", addition, err, complaint)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(smallest))
	if text, err := os.ReadFile("../../../scenarios/bad-disks.toml"); err == nil {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if s, err := Parse(text); err == nil && s.Network.ValidatorNodes+s.Network.LegacyNodes() > s.Network.Nodes {
			t.Errorf("accepted more roles than nodes: %+v", s.Network)
		}
	})
}
