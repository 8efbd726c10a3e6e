package votes

import (
	"errors"
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/route"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// Design is a way of collecting votes.
type Design string

// The designs. All fall back to the exchange of shares when votes go unanswered.
const (
	AsBuilt   Design = "as-built"   // Depth follows from the number of hosts.
	OneLevel  Design = "one-level"  // Host, final aggregators, gossip.
	TwoLevels Design = "two-levels" // Host, group aggregators, final aggregators, gossip.
	Gossiped  Design = "gossiped"   // Host, group aggregators, and gossip of group aggregates that every node adds up.
)

// Conduct is what the hosts do that are not honest and online.
type Conduct string

// The conducts.
const (
	// Dead hosts refuse connections.
	Dead Conduct = "dead"
	// Lying hosts accept connections and pass nothing on. Half of them also send forged shares.
	Lying Conduct = "lying"
	// Captured is Lying, by an attacker who takes over the chosen and spare aggregators first.
	Captured Conduct = "captured"
	// Jammed is Dead, and besides no share reaches any aggregator, as if an attacker flooded each in turn.
	Jammed Conduct = "jammed"
)

// Config describes one run.
type Config struct {
	Seed                     uint64
	Nodes, Hosts, Validators int
	// Online is the validators, of equal stake, that are honest and online. Whole
	// hosts are taken out while at least this many remain.
	Online int
	Rest   Conduct
	Design Design
	// Policy is the routers' sizes, before the design overrides their depth.
	Policy           route.Policy
	Slots            int
	LinkMin, LinkMax time.Duration // One way.
	// WarmRounds are left out of the times, since the first votes show who is online and whom to send blocks to.
	WarmRounds int
	// BlockBytes, unless zero, has blocks of that size travel from node to node.
	BlockBytes int
	// UplinkMbit, unless zero, limits what each node sends in a second.
	UplinkMbit int
	// StarvedPercent of the nodes wait for the processor whenever they wake, for StarvedWait on average.
	StarvedPercent int
	StarvedWait    time.Duration
}

// DefaultConfig returns a network with the proportions of the real one: 1,500
// validators, on 1,500 of every 3,200 nodes, 92% of them online.
func DefaultConfig(nodes int) Config {
	return Config{
		Seed: 1, Nodes: nodes, Hosts: min(max(nodes*1500/3200, 1), 1500), Validators: 1500, Online: 1380,
		Rest: Dead, Design: AsBuilt, Policy: route.DefaultPolicy(), Slots: 30,
		LinkMin: 100 * time.Millisecond, LinkMax: 400 * time.Millisecond, StarvedWait: 100 * time.Millisecond,
	}
}

func (c Config) check() error {
	switch {
	case c.Hosts < 1 || c.Hosts > min(c.Nodes, c.Validators) || c.Validators > beacon.MembersMax:
		return fmt.Errorf("there must be a host, no more hosts than nodes or validators, and at most %d validators", beacon.MembersMax)
	case c.Online < 1 || c.Online > c.Validators:
		return fmt.Errorf("between 1 and %d validators can be online", c.Validators)
	case c.Rest != Dead && c.Rest != Lying && c.Rest != Captured && c.Rest != Jammed:
		return fmt.Errorf("the rest can be %s, %s, %s or %s, not %q", Dead, Lying, Captured, Jammed, c.Rest)
	case c.Design != AsBuilt && c.Design != OneLevel && c.Design != TwoLevels && c.Design != Gossiped:
		return fmt.Errorf("the designs are %s, %s, %s and %s, not %q", AsBuilt, OneLevel, TwoLevels, Gossiped, c.Design)
	case c.Policy.Rows < 0 || c.Policy.Tellers < 0:
		return errors.New("the numbers of rows and tellers cannot be negative")
	case c.BlockBytes < 0 || c.UplinkMbit < 0:
		return errors.New("a block's size and an uplink's rate cannot be negative")
	case c.StarvedPercent < 0 || c.StarvedPercent > 100 || c.StarvedWait < 0:
		return errors.New("between 0 and 100% of nodes may be starved, and their wait cannot be negative")
	case c.Slots < 1 || c.LinkMin < 0 || c.LinkMax < c.LinkMin:
		return errors.New("a run needs a slot, and a range of link delays from low to high")
	}
	return nil
}

func (c Config) policy() route.Policy {
	policy := c.Policy
	switch c.Design {
	case OneLevel:
		policy.EveryoneHostsMax, policy.OneLevelHostsMax = 0, c.Validators
	case TwoLevels, Gossiped:
		policy.EveryoneHostsMax, policy.OneLevelHostsMax = 0, 0
	case AsBuilt:
	}
	if c.Design == Gossiped {
		policy.Rows = 0
	}
	return policy
}
