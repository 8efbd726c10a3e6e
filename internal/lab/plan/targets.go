package plan

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// slack keeps a share that is exact in decimal, such as 0.2 of 15, exact in floating point.
const slack = 1e-9

func (p *Plan) drawTargets() error {
	p.Targets = make([][]int, len(p.Faults))
	strikes := make([]int, len(p.Nodes))
	for i, f := range p.Faults {
		if f.Target.Live() {
			continue
		}
		p.Targets[i] = p.draw(p.Random("target", i), f.Target)
		if f.Action == scenario.WithholdTerminal && f.Target.Miners > 0 {
			p.Targets[i] = p.minersWhoPropose(p.Random("target", i))[:len(p.Targets[i])]
		}
		if f.Action == scenario.Restart && f.Target.Nodes > 0 { // A rolling restart comes to each node once.
			nodes := shuffled(p.Random("target", i), p.Select(func(*Node) bool { return true }))
			slices.SortStableFunc(nodes, func(a, b int) int { return strikes[a] - strikes[b] })
			p.Targets[i] = nodes[:len(p.Targets[i])]
		}
		if len(p.Targets[i]) == 0 {
			return fmt.Errorf("fault %d (%s) would strike nothing: every node holds more than %v of the stake; raise the share or validator_nodes",
				i+1, f.Action, f.Target.Stake)
		}
		for _, node := range p.Targets[i] {
			strikes[node]++
		}
	}
	for _, targets := range p.Targets {
		slices.SortStableFunc(targets, func(a, b int) int { return strikes[a] - strikes[b] })
	}
	return nil
}

func (p *Plan) draw(random *rand.Rand, t scenario.Target) []int {
	switch {
	case t.Fault > 0:
		return slices.Clone(p.Targets[t.Fault-1])
	case t.Stake > 0:
		return p.nearestStake(random, t.Stake)
	case t.Miners > 0:
		return Share(random, p.miners(), t.Miners)
	case t.Legacy > 0:
		return Share(random, p.Legacy(), t.Legacy)
	default:
		return Share(random, p.Select(func(*Node) bool { return true }), t.Nodes)
	}
}

func (p *Plan) miners() []int {
	return p.Select(func(n *Node) bool { return !n.Legacy && n.HashesPerSecond > 0 })
}

// minersWhoPropose shuffles the miners, but those with validators come first: a withheld block
// tests little unless proposers name it.
func (p *Plan) minersWhoPropose(random *rand.Rand) []int {
	miners := shuffled(random, p.miners())
	slices.SortStableFunc(miners, func(a, b int) int { return cmp.Compare(min(p.Nodes[b].Stake, 1), min(p.Nodes[a].Stake, 1)) })
	return miners
}

// Share draws a share of the nodes, rounded up. It shuffles them.
func Share(random *rand.Rand, nodes []int, share float64) []int {
	count := max(1, int(math.Ceil(share*float64(len(nodes))-slack)))
	return shuffled(random, nodes)[:min(count, len(nodes))]
}

// TotalStake is that of all validators at genesis.
func (p *Plan) TotalStake() (total ledger.Amount) {
	for _, stake := range p.Stakes {
		total += stake
	}
	return total
}

// nearestStake is a subset sum. It fills the allowance in many random orders, which
// finds the best subset of a few nodes, and comes very near among many.
func (p *Plan) nearestStake(random *rand.Rand, share float64) (best []int) {
	const steps = 1 << 16
	staked := p.Select(func(n *Node) bool { return n.Stake > 0 })
	allowance := ledger.Amount((share + slack) * float64(p.TotalStake()))
	equal := slices.IndexFunc(staked, func(i int) bool { return p.Nodes[i].Stake != p.Nodes[staked[0]].Stake }) < 0
	var bestSum ledger.Amount
	var chosen []int
	for try := 0; try == 0 || !equal && try < steps/len(staked); try++ {
		var sum ledger.Amount
		chosen = chosen[:0]
		for _, i := range shuffled(random, staked) {
			if stake := p.Nodes[i].Stake; sum+stake <= allowance {
				chosen, sum = append(chosen, i), sum+stake
			}
		}
		if sum > bestSum {
			best, bestSum = slices.Clone(chosen), sum
		}
	}
	return best
}

// MayStrike reports whether a fault can strike the node. One aimed at duties can
// strike any node with validators.
func (p *Plan) MayStrike(fault, node int) bool {
	if p.Faults[fault].Target.Live() {
		return p.Nodes[node].Stake > 0
	}
	return slices.Contains(p.Targets[fault], node)
}
