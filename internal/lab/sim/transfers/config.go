package transfers

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/txgossip/plumtree"
)

// A Fault is what some nodes do from the moment that measuring starts.
type Fault string

// The faults.
const (
	// Dead nodes fall silent, and their peers do not notice.
	Dead Fault = "dead"
	// Withholding nodes announce all that they hear of, at once, and deliver nothing.
	Withholding Fault = "withholding"
	// Mislabelling nodes pass transfers on as low-hop ones of other origins.
	Mislabelling Fault = "mislabelling"
)

// Config describes a run.
type Config struct {
	Seed  uint64
	Nodes int
	// Origins is how many nodes have clients. With fewer, routes are learned in a shorter run.
	Origins   int
	PerSecond int
	// StandsFor is a higher rate, which would take too much memory to play. Uploads and their budgets are scaled to it.
	StandsFor int
	// Each link's delay, one way, is drawn between these.
	LinkMin, LinkMax time.Duration
	Warm, Measure    time.Duration
	// BlockEveryMs is the time between proposals.
	BlockEveryMs uint64

	Policy plumtree.Policy
	// Sources is how many hosts that are not its peers a coming proposer asks.
	Sources int
	// Hubs is how many nodes are sent the others' own transfers, and asked by every proposer. They replace up to half of the sources.
	Hubs int
	// A node sends to HubsPerGroup of them. If HubsCarry, it subscribes to one.
	HubsPerGroup int
	HubsCarry    bool

	Fault         Fault
	FaultyPercent int
	// StarvedPercent of the nodes wait for the processor before each beat, for StarvedWait on average.
	StarvedPercent int
	StarvedWait    time.Duration
	// Lacking are the numbers of a block's transfers for which [Result.Filled] is wanted.
	Lacking []int
}

// DefaultConfig is the network as built, with links that give gossip of about 300 to 800 ms.
func DefaultConfig(nodes int) Config {
	c := Config{
		Seed: 1, Nodes: nodes, Origins: min(nodes, 400), PerSecond: 1000, Warm: 10 * time.Second, Measure: 6 * time.Second,
		Policy: plumtree.DefaultPolicy(), Sources: plumtree.SourcesMax, Fault: Dead, BlockEveryMs: slotMs,
		StarvedWait: 200 * time.Millisecond, HubsPerGroup: 3, HubsCarry: true,
	}
	switch {
	case nodes < 100:
		c.LinkMin, c.LinkMax = 316*time.Millisecond, 791*time.Millisecond
	case nodes < 1000:
		c.LinkMin, c.LinkMax = 140*time.Millisecond, 280*time.Millisecond
	default:
		c.LinkMin, c.LinkMax = 100*time.Millisecond, 220*time.Millisecond
	}
	return c
}

// WithDesign sets the policy to that of a named design.
func (c Config) WithDesign(name string) (Config, error) {
	switch name {
	case "as-built":
	case "flood": // Every upstream peer pushes, and a proposer asks around only if it can ask everyone.
		c.Policy.EagerPeers, c.Policy.LowHopPercent, c.Policy.UploadTenths = c.Nodes, 0, 10*c.Nodes
		if c.Nodes > 64 {
			c.Sources = 0
		}
	case "by-hops": // No routes: low-hop transfers are pushed, and the rest announced and pulled.
		c.Policy.EagerPeers, c.Policy.LowHopPercent = 0, 35
	default:
		return c, fmt.Errorf("unknown design %q; choose as-built, flood or by-hops", name)
	}
	return c, nil
}

func (c Config) check() error {
	switch {
	case c.Nodes < 2 || c.Origins < 1 || c.Origins > c.Nodes:
		return errors.New("there must be two nodes or more, and between one and that many origins")
	case c.LinkMin < time.Millisecond || c.LinkMax < c.LinkMin:
		return errors.New("links must take a millisecond or more, and the longest no less than the shortest")
	case c.PerSecond < 1 || c.Warm < 0 || c.Measure < slotMs*time.Millisecond:
		return errors.New("there must be some transfers, measured for a slot or more")
	case c.Hubs < 0 || c.Hubs > c.Nodes || c.HubsPerGroup < 1:
		return errors.New("there cannot be more hubs than nodes, or fewer than none, and a group has one or more")
	case c.BlockEveryMs == 0:
		return errors.New("blocks must be a millisecond or more apart")
	case c.FaultyPercent < 0 || c.FaultyPercent > 90:
		return errors.New("between 0 and 90% of nodes may be faulty")
	case c.StarvedPercent < 0 || c.StarvedPercent > 100 || c.StarvedWait < 0 || slices.ContainsFunc(c.Lacking, func(n int) bool { return n < 0 }):
		return errors.New("between 0 and 100% of nodes may be starved, and no wait or count can be negative")
	case c.Fault != Dead && c.Fault != Withholding && c.Fault != Mislabelling:
		return fmt.Errorf("unknown fault %q; choose dead, withholding or mislabelling", c.Fault)
	}
	return nil
}
