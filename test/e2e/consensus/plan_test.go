//go:build e2e

package consensus

import (
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// giveFirstFile writes a file that is older than the cluster's into a home, and has it name one signer.
func (c *cluster) giveFirstFile(n *node, settings *network.Handoff, signer byte) {
	first := &network.File{Sequence: 1, Signers: networktest.Signers(1, signer), Genesis: c.file.Genesis, Handoff: settings}
	c.must(home.WriteNetwork(n.home.NetworkFile(), networktest.SignedBy(first, signer)))
}

// give leaves a node that has not started on other settings. It holds another key than the one that signs the
// cluster's files, so it does not even hear of them.
func (c *cluster) give(n *node, settings *network.Handoff) { c.giveFirstFile(n, settings, 1) }

// installCurrent does what the node's messages tell its operator to do.
func (c *cluster) installCurrent(n *node) { c.install(networktest.SignedBy(new(*c.file), 0, 1), n) }

func (c *cluster) install(file *network.File, nodes ...*node) {
	for _, n := range nodes {
		if taken, err := operator.Install(c.Context(), n.home, file); err != nil || !taken {
			c.Fatalf("file %d was not taken: %v", file.Sequence, err)
		}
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
	c.give(unarmed, &network.Handoff{Beacon: c.file.Beacon()}) // If it heard of the day, it would follow by itself.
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
	wrong := c.file.Next()
	wrong.Handoff.Beacon = &other
	_, err := operator.Install(t.Context(), victim.home, networktest.SignedBy(wrong, 0))
	c.file.Sequence++
	left, readErr := home.ReadNetwork(victim.home.NetworkFile())
	if c.must(readErr); err == nil || !strings.Contains(err.Error(), "beacon genesis") || left.Handoff.Digest() != c.file.Handoff.Digest() {
		t.Fatalf("installing another beacon genesis gave %v, and left settings %s", err, left.Handoff.Digest().Short())
	}
	c.arm()
	sent := []wire.Hash{c.pay(victim)}
	c.requirePaidOnce(sent, victim)

	earlier := &network.Handoff{Beacon: c.file.Beacon(), Threshold: 2 * c.file.Handoff.Threshold}
	c.giveFirstFile(victim, earlier, 0)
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
