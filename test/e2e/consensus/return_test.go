//go:build e2e

package consensus

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
	"github.com/larchmont-pay/larchmont/test/e2e/harness"
)

// Very short slots make a chain, in a few minutes, that is longer than the consensus layer keeps.
func TestEitherLayerReturnsFromAnOldOrEmptyDisk(t *testing.T) {
	rules := network.DefaultRules()
	rules.SlotMs, rules.EpochSlots = 60, 2
	c := newCluster(t, rules, 1500, 0, 0)
	validator, returning := c.nodes[0], c.nodes[2]
	c.startAll()
	c.arm()
	sent := []wire.Hash{c.pay(validator)}
	c.requirePaidOnce(sent, c.nodes...)

	height := func(n *node) uint64 {
		block, _ := n.Block(t.Context(), "finalized")
		return block.Height
	}
	absence := func(what string, blocks uint64, wipe bool, parts ...home.Part) {
		for _, part := range parts {
			if c.kill(part, returning); wipe {
				c.must(returning.home.RemoveChain(part))
			}
		}
		sent = append(sent, c.pay(validator))
		for until := height(validator) + blocks; height(validator) < until; time.Sleep(time.Second) {
			c.awaitFinality(validator)
		}
		goal := height(validator)
		for _, part := range parts {
			c.start(part, returning)
		}
		took := c.await("it serves the head", func(n *node) bool {
			head, err := n.Block(t.Context(), "head")
			return err == nil && head.Height >= goal && height(n) >= goal
		}, returning)
		t.Logf("%s: at the head, above height %d, after %v", what, goal, took)
		sent = append(sent, c.pay(returning))
		c.requirePaidOnce(sent, returning)
	}
	absence("both 500 blocks behind", 500, false, home.Parts()...)
	absence("the engine 200 behind", 200, false, home.EnginePart)
	absence("consensus wiped, near genesis", 20, true, home.ConsensusPart)
	absence("consensus 1,100 behind", 1100, false, home.ConsensusPart)
	absence("the engine wiped, beyond replay", store.BlocksKept/4, true, home.EnginePart)
	absence("both wiped", 20, true, home.Parts()...)

	if log, _ := os.ReadFile(returning.home.LogFile(home.ConsensusPart)); strings.Count(string(log), "from a checkpoint") < 2 {
		t.Error("the long absences did not take the road of a checkpoint")
	}
}

// The other layer keeps its newer disk, and there is no quorum until the node votes again.
func TestAValidatorWhoseOneDiskIsPutBackToAnOlderCopyCatchesUpAndVotesAgain(t *testing.T) {
	for _, part := range home.Parts() {
		t.Run(string(part), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, quickRules(), 1, 1)
			other, victim := c.nodes[0], c.nodes[1]
			backUp := func() (backup home.Home) {
				backup = home.Home(t.TempDir())
				c.kill(part, victim)
				c.must(harness.CopyChain(victim.home, backup, part))
				c.start(part, victim)
				return backup
			}
			var sent []wire.Hash
			settle := func() {
				sent = append(sent, c.pay(victim))
				c.requirePaidOnce(sent, c.nodes...)
			}
			c.startAll()
			c.awaitFinality(c.nodes...)
			beforeTheHandoff := backUp()
			c.arm()
			settle()
			afterIt := backUp()

			for _, backup := range []home.Home{afterIt, beforeTheHandoff} {
				settle()
				final, err := victim.Block(t.Context(), "finalized")
				c.must(err)
				for _, part := range home.Parts() {
					c.kill(part, victim)
				}
				c.must(harness.CopyChain(backup, victim.home, part))
				for _, part := range home.Parts() {
					c.start(part, victim)
				}
				c.await("it serves the head", func(n *node) bool {
					head, err := n.Block(t.Context(), "head")
					if err == nil && head.Height < final.Height {
						t.Fatalf("it served height %d as the head, having finalized %d", head.Height, final.Height)
					}
					return err == nil
				}, victim)
				c.awaitFinality(other)
			}
			settle()
		})
	}
}
