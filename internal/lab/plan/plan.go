package plan

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	stakeMax  = 1e14
	bootNodes = 4
	// callsPerClientHost is the HTTP traffic that a small machine can make beside its nodes.
	callsPerClientHost = 150
	clientHostsMax     = 16
)

// Plan is a scenario made definite.
type Plan struct {
	*scenario.Scenario
	Nodes []Node
	// Stakes holds each validator's.
	Stakes []ledger.Amount
	// Targets holds the nodes that each fault strikes, or nil if that depends on
	// duties. Nodes that no other fault strikes come first.
	Targets [][]int
	Mining  Mining
	// Hosts share the nodes. The first ClientHosts of them also share the load.
	Hosts, ClientHosts int
}

// Node is one node's role.
type Node struct {
	Index, Host     int
	Legacy          bool
	HashesPerSecond uint64
	// Validators index Plan.Stakes, and Stake is their sum.
	Validators []int
	Stake      ledger.Amount
}

// New plans a scenario for a number of hosts.
func New(s *scenario.Scenario, hosts int) (*Plan, error) {
	if hosts < 1 || hosts > s.Network.Nodes {
		return nil, fmt.Errorf("%d nodes need from 1 to %[1]d hosts, not %d", s.Network.Nodes, hosts)
	}
	p := &Plan{Scenario: s, Nodes: make([]Node, s.Network.Nodes), Hosts: hosts}
	for i := range p.Nodes {
		p.Nodes[i] = Node{Index: i, Host: i % hosts}
	}
	for _, i := range p.Random("legacy", 0).Perm(len(p.Nodes))[:s.Network.LegacyNodes()] {
		p.Nodes[i].Legacy = true
	}
	p.placeValidators()
	p.placeMiners()

	var calls float64
	for _, l := range s.Loads {
		calls += l.Rate * (1 + *l.ReadsPerTransfer)
	}
	p.ClientHosts = min(max(1, int(math.Ceil(calls/callsPerClientHost))), clientHostsMax, hosts)
	return p, p.drawTargets()
}

// Select lists the nodes for which keep is true, in order.
func (p *Plan) Select(keep func(*Node) bool) []int {
	var kept []int
	for i := range p.Nodes {
		if keep(&p.Nodes[i]) {
			kept = append(kept, i)
		}
	}
	return kept
}

// Upgraded lists the nodes that start on the new rules.
func (p *Plan) Upgraded() []int { return p.Select(func(n *Node) bool { return !n.Legacy }) }

// Legacy lists the nodes that start on the old rules.
func (p *Plan) Legacy() []int { return p.Select(func(n *Node) bool { return n.Legacy }) }

func (p *Plan) placeValidators() {
	n := &p.Network
	hosts := shuffled(p.Random("validator nodes", 0), p.Upgraded())[:n.ValidatorNodes]
	least := float64(network.DefaultRules().MinStake)
	if slices.ContainsFunc(p.Faults, func(f scenario.Fault) bool { return f.Action == scenario.Churn }) {
		least *= 1000 // So that the keys which come and go, and never vote, hold almost nothing.
	}
	top := min(least*math.Pow(float64(n.Validators), n.StakeSkew), stakeMax)
	for v := range n.Validators {
		// Rounding coarsely hides the last bits of Pow, which differ between processors.
		stake := ledger.Amount(max(least, 1000*math.Round(top/math.Pow(float64(v+1), n.StakeSkew)/1000)))
		p.Stakes = append(p.Stakes, stake)
		host := &p.Nodes[hosts[v%len(hosts)]]
		host.Validators = append(host.Validators, v)
		host.Stake += stake
	}
}

// BootNodes are the few upgraded nodes that a node knows at first; it discovers the
// rest. The first is the next in a ring, so that the network cannot start in pieces.
func (p *Plan) BootNodes(node int) []int {
	others := slices.DeleteFunc(p.Upgraded(), func(i int) bool { return i == node })
	if len(others) == 0 {
		return nil
	}
	next, _ := slices.BinarySearch(others, node)
	next %= len(others)
	others[0], others[next] = others[next], others[0]
	shuffled(p.Random("boot", node), others[1:])
	return others[:min(bootNodes, len(others))]
}

// Secret derives 32 bytes from the seed, for the index-th thing of a purpose.
func (p *Plan) Secret(purpose string, index int) [32]byte {
	numbers := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, p.Seed), uint64(index))
	return wire.Sum("larchmont/lab/v1", numbers, []byte(purpose))
}

// Random returns a generator of its own for a purpose, so that no draw disturbs another.
func (p *Plan) Random(purpose string, index int) *rand.Rand {
	return rand.New(rand.NewChaCha8(p.Secret(purpose, index)))
}

func (p *Plan) accountKey(purpose string, index int) ed25519.PrivateKey {
	seed := p.Secret(purpose, index)
	return ed25519.NewKeyFromSeed(seed[:])
}

// ValidatorKey is the secret key of validator v.
func (p *Plan) ValidatorKey(v int) *bls.SecretKey { return bls.KeyFromSeed(p.Secret("validator", v)) }

// FeeAccount is where a node's fees go. It also owns the node's validators.
func (p *Plan) FeeAccount(node int) ledger.Address {
	return ledger.AddressOf(p.accountKey("operator", node))
}

// shuffled shuffles items in place, and returns them.
func shuffled(random *rand.Rand, items []int) []int {
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}
