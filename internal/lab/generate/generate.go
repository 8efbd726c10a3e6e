// Package generate draws scenarios from seeds, to find the mixes of faults that
// nobody thought to write down.
//
// Every scenario stays within the promises' assumption: the stake that cheats, has a
// wrong clock or loses its disk is together below a third. Any amount may be down or
// cut off. So a generated scenario that fails has found a bug.
package generate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/plan"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	faultsMin, faultsMax = 3, 6
	drawsMax             = 200
)

// Scenario returns the text of the scenario for a seed.
func Scenario(seed uint64) []byte {
	d := dice{Rand: rand.New(rand.NewPCG(seed, 0))}
	return []byte(d.addFaults(d.preamble(seed)) + d.till(20))
}

// Small is [Scenario] on a network so small and quiet that one core can play it several times faster
// than real time. It has a few more kinds of fault, and its crowds are thinner.
func Small(seed uint64) []byte {
	d := dice{Rand: rand.New(rand.NewPCG(seed, 1)), small: true}
	return []byte(d.addFaults(d.smallPreamble(seed)) + d.till(1))
}

func (d dice) addFaults(text string) string {
	wanted := d.between(faultsMin, faultsMax)
	if d.small {
		wanted += 2
	}
	for try := 0; try < drawsMax && wanted > 0; try++ {
		if longer := text + "\n[[fault]]\n" + d.fault(); fair([]byte(longer)) {
			text = longer
			wanted--
		}
	}
	return text
}

type dice struct {
	*rand.Rand
	small bool
}

func (d dice) between(least, most int) int { return least + d.IntN(most-least+1) }

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d dice) preamble(seed uint64) string {
	nodes := d.between(12, 18)
	return fmt.Sprintf(`# Drawn by "larchmont-lab generate --seed %[1]d".
name = "generated-%[1]d"
seed = %[1]d
run_until = "terminal+80s"

[network]
nodes = %d
validators = %d
validator_nodes = %d
stake_skew = %.1f
miners = %d
legacy_share = 0.12
legacy_work_share = %.2f
accounts = 50000
merchants = 10000
gossip_delay = ["300ms", "800ms"]
work_block_time = %q
handoff_after = "30s"

[[load]]
rate = %d
payer_skew = 0.8
payee_skew = 1.1
lifetime = "2m"
retry_share = 0.05
conflict_share = 0.02
invalid_share = 0.01
via_legacy_share = %.2f
reads_per_transfer = 1

[[load]]
rate = 5
lifetime = "15s"
retry_share = 0.5
`, seed%(1<<63), nodes, pick(d, 60, 300, 1500), nodes-d.between(2, 4), pick(d, 0, 0, 0.5), d.between(4, 8),
		pick(d, 0.08, 0.3, 0.55), pick(d, "700ms", "1s", "2s"), pick(d, 30, 104), pick(d, 0, 0.05))
}

func (d dice) smallPreamble(seed uint64) string {
	nodes := d.between(6, 9)
	return fmt.Sprintf(`# Drawn by "larchmont-lab generate --small --seed %[1]d".
name = "small-%[1]d"
seed = %[1]d
run_until = %q

[network]
nodes = %d
validators = %d
validator_nodes = %d
stake_skew = %.1f
miners = %d
legacy_share = 0.15
legacy_work_share = %.2f
accounts = 2000
merchants = 200
link_delay = %s
work_block_time = %q
deposit_block = %d
handoff_after = "30s"

[[load]]
rate = 3
payer_skew = 0.8
payee_skew = 1.1
retry_share = 0.2
conflict_share = 0.1
invalid_share = 0.03
via_legacy_share = %.2f
reads_per_transfer = 2

[[load]]
rate = 1
lifetime = "15s"
retry_share = 0.5
`, seed%(1<<63), pick(d, "terminal+80s", "terminal+80s", "terminal+160s"), // Time for an era or two.
		nodes, pick(d, 10, 30), nodes-d.between(1, 2), pick(d, 0, 0, 0.5), d.between(2, 5),
		pick(d, 0.08, 0.3, 0.55), pick(d, `["5ms", "50ms"]`, `["20ms", "300ms"]`, `["300ms", "800ms"]`),
		pick(d, "700ms", "1s", "2s"), pick(d, 0, 0, 3), pick(d, 0, 0.05))
}

// till draws a load of merchants who may send in batches, keep their nodes, or pay more than they must.
func (d dice) till(rate int) string {
	return fmt.Sprintf("\n[[load]]\nrate = %d\nconflict_share = 0.02\n", rate) +
		pick(d, "", "batch = 2\n", "batch = 100\n") +
		pick(d, "", "nodes_per_merchant = 1\n", "nodes_per_merchant = 3\n") +
		pick(d, "", "fee = 2\n", "fee = 50\n")
}

// span draws when a fault begins, mostly within seconds of the terminal block, and how long it lasts.
func (d dice) span() string {
	offset := min(max(int(2+8*d.NormFloat64()), -20), 40)
	lasts := d.between(3, 30)
	if d.small && d.IntN(3) == 0 {
		lasts = d.between(30, 70) // Longer than most of a node's timeouts.
	}
	return fmt.Sprintf("at = \"terminal%+ds\"\nfor = \"%ds\"\n", offset, lasts)
}

func (d dice) anyTarget() string {
	return d.orTheFirst(pick(d, "stake = 0.15", "stake = 0.33", "stake = 0.5", "nodes = 0.2", "nodes = 0.5",
		"miners = 0.5", "proposers = 2", "aggregators = 0.3"))
}

// orTheFirst sometimes aims at the nodes of the first fault instead. Many defects need two mishaps on one node.
func (d dice) orTheFirst(target string) string {
	if d.small && d.IntN(3) == 0 {
		return "fault = 1"
	}
	return target
}

// clockError draws seconds, hours or years, either way.
func (d dice) clockError() string {
	return fmt.Sprintf("by = %q", pick(d, "-", "")+pick(d, "1s", "3s", "30s", "1h", "24h", "8760h", "438000h"))
}

func (d dice) fault() string {
	block := func(when string, action scenario.Action, target string, settings ...string) string {
		text := fmt.Sprintf("%saction = %q\ntarget = { %s }\n", when, action, target)
		for _, setting := range settings {
			text += setting + "\n"
		}
		return text
	}
	const early = "at = \"start+0s\"\n"
	part := fmt.Sprintf("part = %q", pick(d, scenario.Both, scenario.Both, scenario.Engine, scenario.Consensus))
	minority := d.orTheFirst(pick(d, "stake = 0.13", "stake = 0.2"))
	if d.small && minority == "stake = 0.13" {
		minority = "stake = 0.3" // No node of a small network holds so little.
	}
	choices := []string{
		block(d.span(), scenario.Kill, d.anyTarget(), part),
		block(d.span(), scenario.Pause, d.anyTarget(), part),
		block(d.span(), scenario.PowerLoss, pick(d, d.anyTarget(), "nodes = 1.0"), part),
		block(d.span(), scenario.Wipe, minority, part),
		block(d.span(), scenario.Restore, minority, part, fmt.Sprintf("age = \"%ds\"", d.between(5, 30))),
		block(d.span(), scenario.Corrupt, minority, part),
		block(d.span(), scenario.Partition, d.anyTarget(), fmt.Sprintf("one_way = %v", d.IntN(3) == 0)),
		block(d.span(), scenario.Loss, d.anyTarget(), fmt.Sprintf("share = %v", pick(d, 0.02, 0.05, 0.1))),
		block(d.span(), scenario.ClockSkew, minority, d.clockError()),
		block("at = \"terminal+10s\"\nfor = \"25s\"\n", scenario.ClockSkew, minority, d.clockError()) + "\n[[fault]]\n" +
			block("at = \"terminal+11s\"\nfor = \"4s\"\n", scenario.Kill, "nodes = 1.0"), // So that they boot with it.
		block(d.span(), scenario.DiskFull, pick(d, minority, "nodes = 0.3")),
		block(d.span(), scenario.SlowEngine, d.anyTarget(), fmt.Sprintf("factor = %d", pick(d, 5, 20, 50))),
		block(d.span(), scenario.StopMining, pick(d, "miners = 0.5", "miners = 1.0")),
		block(d.span(), scenario.Upgrade, "legacy = 0.5"),
		block(d.span(), scenario.Flood, pick(d, "legacy = 0.5", minority)),
		block(early, scenario.RivalTerminals, "miners = 1.0", fmt.Sprintf("count = %d", d.between(2, 6))),
		block(early+"until = \"terminal+20s\"\n", scenario.WithholdTerminal, "miners = 0.3"),
		block(pick(d, early, d.span()), scenario.Strangers, pick(d, "nodes = 1.0", d.anyTarget()), d.strangers()),
		block(pick(d, early, d.span()), scenario.Dust, pick(d, "nodes = 1.0", d.anyTarget()), d.dustRate()),
		block(early, scenario.Equivocate, minority),
		block(early, scenario.InvalidPayload, "stake = 0.26"),
	}
	if d.small {
		// The first seven stop or cut nodes, and so are the likeliest to be drawn in vain. They go in twice.
		choices = append(choices, choices[:7]...)
		choices = append(choices,
			block(early, scenario.Strangers, "nodes = 1.0", d.strangers()),
			block(early+fmt.Sprintf("until = \"terminal+%ds\"\n", d.between(0, 60)), scenario.Postpone, minority, `by = "12s"`),
			block(early, scenario.Churn, "nodes = 1.0", "rate = 0.2"))
	}
	return pick(d, choices...)
}

// strangers has a small network's play one tactic, and none that works only by using up a node's CPU or memory.
func (d dice) strangers() string {
	if !d.small {
		return fmt.Sprintf("count = %d", pick(d, 4, 16))
	}
	return fmt.Sprintf("count = %d\ntactic = %q", pick(d, 2, 6), pick(d, "squat", "disagree", "garbage", "free_work",
		"warp_time", "drip_headers", "false_payloads", "false_snapshot", "pad_blocks", "force_checkpoint"))
}

func (d dice) dustRate() string {
	if d.small {
		return "rate = 10"
	}
	return fmt.Sprintf("rate = %d", pick(d, 50, 200))
}

// fair reports whether a scenario is within the assumptions, and each of its faults is sure to bite.
func fair(text []byte) bool {
	s, err := scenario.Parse(text)
	if err != nil {
		return false
	}
	p, err := plan.New(s, 1)
	if err != nil {
		return false
	}
	var unsound ledger.Amount
	for _, node := range p.Nodes {
		for i, f := range p.Faults {
			if makesUnsound(f.Action) && p.MayStrike(i, node.Index) {
				unsound += node.Stake
				break
			}
		}
	}
	for i, f := range p.Faults {
		hasNoStake := func(node int) bool { return p.Nodes[node].Stake == 0 }
		if masked(p, i) || f.Target.Fault > 0 && slices.ContainsFunc(p.Targets[i], hasNoStake) {
			return false
		}
	}
	return 3*unsound < p.TotalStake()
}

func makesUnsound(a scenario.Action) bool {
	return slices.Contains([]scenario.Action{
		scenario.Wipe, scenario.Restore, scenario.Corrupt, scenario.ClockSkew,
		scenario.Equivocate, scenario.InvalidPayload, scenario.WithholdTerminal, scenario.Flood, scenario.Postpone,
	}, a)
}

// masked reports whether other faults might keep all of one's targets from running when it comes.
func masked(p *plan.Plan, fault int) bool {
	stops := []scenario.Action{
		scenario.Kill, scenario.Pause, scenario.PowerLoss, scenario.Wipe, scenario.Restore, scenario.Corrupt,
		scenario.DiskFull, scenario.Upgrade,
	}
	// A node that has lost its peers has nobody to flood. One that is cut off with half of the network has some left.
	isolates := func(i int) bool {
		return p.Faults[fault].Action == scenario.Flood && p.Faults[i].Action == scenario.Partition &&
			2*len(p.Targets[i]) < len(p.Nodes)
	}
	for i, other := range p.Faults {
		if i != fault && other.Action == p.Faults[fault].Action && other.Action != scenario.Kill && other.Action != scenario.PowerLoss {
			return true // Only crashes are worth having twice.
		}
	}
	stopped := func(node int) bool {
		for i, other := range p.Faults {
			if i != fault && (slices.Contains(stops, other.Action) || isolates(i)) && p.MayStrike(i, node) &&
				mayOverlap(other, p.Faults[fault]) && !skewOutlasts(p.Faults[fault], other) {
				return true
			}
		}
		return false
	}
	targets := p.Select(func(n *plan.Node) bool { return p.MayStrike(fault, n.Index) })
	if p.Faults[fault].Target.Live() {
		return slices.ContainsFunc(targets, stopped)
	}
	return !slices.ContainsFunc(targets, func(node int) bool { return !stopped(node) })
}

const restartTakes = 8 * time.Second

// skewOutlasts reports whether a wrong clock is still there to be read when a stopped node is back.
func skewOutlasts(skew, stop scenario.Fault) bool {
	return skew.Action == scenario.ClockSkew && skew.At.Anchor == stop.At.Anchor && stop.Timed() &&
		stop.At.Offset+stop.For.Duration+restartTakes < skew.At.Offset+skew.For.Duration
}

// mayOverlap is true of any two faults that count from different events, since the terminal block keeps no appointment.
func mayOverlap(a, b scenario.Fault) bool {
	return a.At.Anchor != b.At.Anchor ||
		a.At.Offset < b.At.Offset+b.For.Duration && b.At.Offset < a.At.Offset+a.For.Duration+restartTakes
}
