//go:build e2e

package consensus

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

func TestOf1500Validators1000FinalizeAnd999DoNotUntilTheRestReturn(t *testing.T) {
	rules := network.DefaultRules()
	slot := time.Duration(rules.SlotMs) * time.Millisecond
	threeEpochs := 3 * time.Duration(rules.EpochSlots) * slot
	c := newCluster(t, rules, slices.Repeat([]int{100}, 15)...)
	staying, last, leaving := c.nodes[:10], c.nodes[9], c.nodes[10:]
	c.startAll() // A consensus process takes its settings from its engine.
	c.awaitFinality(c.nodes...)
	for range 3 {
		t.Logf("1,500 online: the next block was final everywhere after %v", c.awaitFinality(c.nodes...))
	}

	c.kill(home.ConsensusPart, leaving...)
	for range 3 {
		took := c.awaitFinality(staying...)
		if t.Logf("1,000 online: after %v", took); took > threeEpochs {
			t.Errorf("that is over 3 epochs")
		}
	}

	c.kill(home.ConsensusPart, last)
	lostAt := c.slot()
	c.giveKeys(last, last.keys[1:])
	c.start(home.ConsensusPart, last)
	time.Sleep(time.Duration(rules.EpochSlots) * slot)
	stalledWith := c.blocksProposed()
	time.Sleep(time.Duration(rules.EpochSlots) * slot / 2)
	for _, n := range staying {
		if finalized := c.finalizedSlot(n); finalized > lostAt || finalized == 0 {
			t.Fatalf("with 999 online since slot %d, %s has finalized slot %d", lostAt, n.home, finalized)
		}
	}
	if count := c.blocksProposed() - stalledWith; count > 0 {
		t.Errorf("%d blocks were proposed after 16 slots of a stall", count)
	}

	c.start(home.ConsensusPart, leaving...)
	took := c.awaitFinality(c.nodes...)
	if t.Logf("the rest returned: finality after %v", took); took > threeEpochs {
		t.Errorf("that is over 3 epochs")
	}
}

func (c *cluster) blocksProposed() (count int) {
	for _, n := range c.nodes {
		text, err := os.ReadFile(n.home.SignatureLog())
		c.must(err)
		count += strings.Count(string(text), `"kind":"block"`)
	}
	return count
}
