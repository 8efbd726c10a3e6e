//go:build e2e

package consensus

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/snapshot"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
	"github.com/larchmont-pay/larchmont/test/e2e/harness"
)

// steadyLoad pays through one node, 50 times a second. Its result stops it, and lists what was taken.
func (c *cluster) steadyLoad(n *node) (stop func() []wire.Hash) {
	ctx, cancel := context.WithCancel(c.Context())
	var sent []wire.Hash
	var paying sync.WaitGroup
	paying.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			sent = append(sent, c.pay(n))
		}
	})
	stop = func() []wire.Hash { cancel(); paying.Wait(); return sent }
	c.Cleanup(func() { stop() })
	return stop
}

func (c *cluster) oldestHeight(n *node) uint64 {
	var own rest.Handoff
	c.await("it serves", func(n *node) bool {
		var err error
		own, err = n.Handoff(c.Context())
		return err == nil && !own.Sync.Syncing && own.Phase == rest.PhaseStaked
	}, n)
	return own.Sync.OldestHeight
}

func TestUnderLoadAWipedArchiveComesToServeAReceiptFromBeforeTheHandoff(t *testing.T) {
	t.Parallel()
	c := newCluster(t, quickRules(), 3, 0, 0)
	source, archive, ordinary := c.nodes[0], c.nodes[1], c.nodes[2]
	c.file.Genesis.TimeMs -= 6 * ledger.LifetimeMaxMs
	c.publish()
	early, _ := c.minePast(source, snapshot.DefaultEveryBlocks-20)
	id := early.ID(c.file.ChainID())
	archive.settings.History.Duration = 0
	c.must(archive.home.WriteSettings(archive.settings))
	c.startAll()
	var trusted rest.Block
	c.await("it has mined past a snapshot", func(n *node) bool {
		var err error
		trusted, err = n.Block(t.Context(), snapshot.DefaultEveryBlocks+1)
		return err == nil
	}, c.nodes...)
	c.arm()
	stop := c.steadyLoad(source)
	c.oldestHeight(archive)
	c.awaitFinality(c.nodes...)
	kept, err := archive.Receipt(t.Context(), id, nil)
	c.must(err)

	for _, part := range home.Parts() {
		c.kill(part, archive, ordinary)
		c.must(errors.Join(archive.home.RemoveChain(part), ordinary.home.RemoveChain(part)))
	}
	// So short a chain would be replayed, unless the nodes were told to start from a snapshot.
	for _, n := range []*node{archive, ordinary} {
		n.settings.Engine.TrustedBlock, n.settings.Engine.SnapshotBeyond = trusted.Hash, 100
		c.must(n.home.WriteSettings(n.settings))
	}
	for _, part := range home.Parts() {
		c.start(part, archive, ordinary)
	}
	c.await("it has rebuilt its history", func(n *node) bool { return c.oldestHeight(n) == 0 }, archive)
	if log := c.log(archive); !strings.Contains(log, "installed a snapshot") || c.oldestHeight(ordinary) <= 1 {
		t.Fatal("the nodes replayed the chain, so this shows nothing")
	}

	// The library is given the node that lacks the block first.
	payments, err := client.New(client.Config{URLs: []string{ordinary.URL, archive.URL}, Network: c.file})
	c.must(err)
	var proved *receipt.Proved
	c.await("the library gets the receipt", func(*node) bool {
		proved, err = payments.Receipt(t.Context(), id, payments.Verifier())
		return err == nil
	}, archive)
	if proved.Outcome != rest.Applied || proved.Block != kept.Block || proved.Block.Height != 1 {
		t.Errorf("the receipt says %s in %+v", proved.Outcome, proved.Block)
	}
	c.await("a node without the block ties it to a new finalization", func(n *node) bool {
		renewal, err := n.Finality(t.Context(), &kept.Block.Height)
		return err == nil && renewal.Leaf == ledger.AncestorLeaf(kept.Block.Hash)
	}, ordinary)
	c.requirePaidOnce(append(stop(), id), source, archive)
}

// The validator under test has a quarter of the stake. Its log of signatures is checked as every test ends.
func TestUnderLoadAValidatorIsBackedUpAndRestoredBothInPlaceAndBesideItself(t *testing.T) {
	t.Parallel()
	c := newCluster(t, quickRules(), 3, 1)
	other, validator := c.nodes[0], c.nodes[1]
	c.fillState()
	c.startAll()
	c.arm()
	stop := c.steadyLoad(other)
	run := func(args ...string) {
		if output, err := exec.CommandContext(t.Context(), harness.Program(), args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v: %s", args, err, output)
		}
	}
	c.awaitFinality(c.nodes...)
	c.oldestHeight(validator)
	file := filepath.Join(t.TempDir(), "node.tar")
	run("node", "backup", file, "--home", string(validator.home))

	// A copy runs beside the original, as after a failover that was a mistake.
	twin := c.newNode(filepath.Join(t.TempDir(), "twin"))
	run("node", "restore", file, "--home", string(twin.home))
	c.start(home.EnginePart, twin)
	c.start(home.ConsensusPart, twin)
	c.oldestHeight(twin)
	c.awaitFinality(c.nodes...)
	if signed, _ := os.ReadFile(twin.home.SignatureLog()); len(signed) > 0 {
		t.Fatalf("the restored copy signed %s", signed)
	}

	c.kill(home.EnginePart, validator)
	c.must(validator.home.RemoveChain(home.EnginePart))
	run("node", "restore", file, "--home", string(validator.home))
	c.start(home.EnginePart, validator)
	c.oldestHeight(validator)
	before, err := os.Stat(validator.home.SignatureLog())
	c.must(err)
	c.await("it votes again", func(n *node) bool {
		now, err := os.Stat(n.home.SignatureLog())
		return err == nil && now.Size() > before.Size()
	}, validator)
	for _, n := range []*node{twin, validator} {
		if strings.Count(c.log(n), "building the genesis state") > len(n.keys) {
			t.Errorf("%s did not start from the backup", n.home)
		}
	}
	c.requirePaidOnce(stop(), c.nodes...)
}
