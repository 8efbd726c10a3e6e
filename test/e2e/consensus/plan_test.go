//go:build e2e

package consensus

import (
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// give writes a file with these settings into one node's home.
func (c *cluster) give(n *node, settings *network.Handoff) {
	c.must(home.WriteNetwork(n.home.NetworkFile(), &network.File{Genesis: c.file.Genesis, Handoff: settings}))
}

// installCurrent does what the node's messages tell its operator to do.
func (c *cluster) installCurrent(n *node) {
	if taken, err := operator.Install(c.Context(), n.home, c.file); err != nil || !taken {
		c.Fatalf("the current file was not taken: %v", err)
	}
}

func (c *cluster) awaitSaying(n *node, text string) {
	c.await("it says "+text, func(n *node) bool {
		own, err := n.Handoff(c.Context())
		return err == nil && strings.Contains(own.Sync.Reason+own.Warning, text)
	}, n)
}

// Its one validator in five proposes payloads on its own terminal block, which the others refuse.
func TestANodeThatMissedAPostponementStopsServingAndRecoversWithTheFile(t *testing.T) {
	t.Parallel()
	c := newCluster(t, quickRules(), 4, 0, 1)
	other, victim := c.nodes[0], c.nodes[2]
	c.give(victim, &network.Handoff{Beacon: c.file.Beacon(), Threshold: 16 * c.file.Genesis.Difficulty})
	c.startAll()
	c.awaitSaying(victim, "they have another plan")
	c.awaitFinality(victim)
	for range 3 {
		c.requireNoHead(victim, "with the network mining past its terminal block")
	}
	sent := []wire.Hash{c.pay(other)}
	c.installCurrent(victim)
	c.await("it serves the head", func(n *node) bool { _, err := n.Block(t.Context(), "head"); return err == nil }, victim)
	c.arm()
	c.requirePaidOnce(sent, c.nodes...)
}

func TestNodesThatMissedTheDaySaySoAndRecoverWithTheFile(t *testing.T) {
	t.Parallel()
	c := newCluster(t, quickRules(), 4, 0, 0, 0, 0)
	all, source := c.nodes, c.nodes[0]
	later, unarmed, bare := all[2], all[3], all[4]
	c.give(later, &network.Handoff{Beacon: c.file.Beacon(), Threshold: 1_000_000 * c.file.Genesis.Difficulty})
	c.give(bare, &network.Handoff{})
	c.startAll()
	c.nodes = all[:2]
	c.arm()
	c.nodes = all
	sent := []wire.Hash{c.pay(source)}
	c.requirePaidOnce(sent, source)

	for _, n := range []*node{later, unarmed} {
		c.awaitSaying(n, "stopped serving")
	}
	c.awaitSaying(bare, "the network has switched")
	for _, n := range all[2:] {
		c.installCurrent(n)
	}
	c.requirePaidOnce(sent, all...)
}

func TestAFileThatTheEngineRefusesReachesNeitherLayerThroughRestarts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, quickRules(), 3, 0)
	victim := c.nodes[1]
	c.startAll()
	c.awaitFinality(victim)
	other := *c.file.Beacon()
	other.TimeMs++
	_, err := operator.Install(t.Context(), victim.home, &network.File{Genesis: c.file.Genesis, Handoff: &network.Handoff{Beacon: &other}})
	left, readErr := home.ReadNetwork(victim.home.NetworkFile())
	if c.must(readErr); err == nil || !strings.Contains(err.Error(), "beacon genesis") || left.Handoff.Digest() != c.file.Handoff.Digest() {
		t.Fatalf("installing another beacon genesis gave %v, and left settings %s", err, left.Handoff.Digest().Short())
	}
	c.arm()
	sent := []wire.Hash{c.pay(victim)}
	c.requirePaidOnce(sent, victim)

	earlier := &network.Handoff{Beacon: c.file.Beacon(), Threshold: 2 * c.file.Handoff.Threshold}
	c.give(victim, earlier)
	c.kill(home.ConsensusPart, victim)
	c.start(home.ConsensusPart, victim)
	c.awaitFinality(victim)
	sent = append(sent, c.pay(c.nodes[0]))
	c.requirePaidOnce(sent, victim)

	for _, part := range home.Parts() {
		c.kill(part, victim)
	}
	for _, part := range home.Parts() {
		c.start(part, victim)
	}
	if code := c.awaitEnd(home.EnginePart, victim); code != 1 {
		t.Fatalf("the engine ended with code %d", code)
	}
	if taken, err := operator.Install(t.Context(), victim.home, c.file); err != nil || taken {
		t.Fatalf("with no engine, install gave %t and %v", taken, err)
	}
	c.start(home.EnginePart, victim)
	c.await("it serves the head", func(n *node) bool {
		_, err := n.Account(t.Context(), payee, rest.ViewHead)
		return err == nil
	}, victim)
}
