//go:build e2e

package consensus

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/lab/faulty"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
	"github.com/larchmont-pay/larchmont/test/e2e/harness"
)

const year = 365 * 24 * time.Hour

// to1970 is the error of a clock that nothing has set.
func to1970() time.Duration { return time.Until(time.Unix(60, 0)) }

func newClockCluster(t *testing.T, validators ...int) *cluster {
	t.Parallel()
	harness.Lab()
	rules := network.DefaultRules()
	rules.SlotMs, rules.WithdrawalDelaySlots = 250, rules.WithdrawalDelaySlots*rules.SlotMs/250 // The delay stays three weeks.
	return newCluster(t, rules, validators...)
}

// bootWithClock starts nodes whose clocks are wrong by some amount, and returns what changes that amount.
func (c *cluster) bootWithClock(wrongBy time.Duration, nodes ...*node) (setClock func(wrongBy time.Duration)) {
	var inputs []*json.Encoder
	for _, n := range nodes {
		for _, part := range home.Parts() {
			inputs = append(inputs, json.NewEncoder(c.startFaulty(part, n)))
		}
	}
	setClock = func(wrongBy time.Duration) {
		for _, input := range inputs {
			c.must(input.Encode([]faulty.Order{{Action: scenario.ClockSkew, By: wrongBy}}))
		}
	}
	setClock(wrongBy)
	return setClock
}

func (c *cluster) switchOff(nodes ...*node) {
	for _, part := range home.Parts() {
		c.kill(part, nodes...)
	}
}

func (c *cluster) signalBoth(signal os.Signal, n *node) {
	for _, part := range home.Parts() {
		c.signal(part, signal, n)
	}
}

func (c *cluster) signatures(n *node, kind string) int {
	log, _ := os.ReadFile(n.home.SignatureLog()) // There is none before the first start.
	return strings.Count(string(log), `"`+kind+`"`)
}

// refusesHeadFor requires a node to serve no head for a while.
func (c *cluster) refusesHeadFor(span time.Duration, n *node) {
	c.Helper()
	for began := time.Now(); time.Since(began) < span; time.Sleep(50 * time.Millisecond) {
		if head, err := n.Block(c.Context(), "head"); err == nil {
			c.Fatalf("it served block %d as the head", head.Height)
		}
	}
}

func TestAQuorumReturnsAfterPartOfItBootedWithAFastClock(t *testing.T) {
	c := newClockCluster(t, 3, 2)
	struck := c.nodes[1]
	c.startAll()
	c.arm()
	sent := []wire.Hash{c.pay(struck)}
	c.requirePaidOnce(sent, struck)
	c.pauseBetweenRounds(struck)
	c.switchOff(struck)

	// It has over a third of the stake, so while its time server is wrong too it confirms its own clock and proposes an hour ahead.
	c.passed.Store(int64(time.Hour))
	c.signalBoth(syscall.SIGSTOP, c.nodes[0])
	aheadFrom := c.slots.SlotAt(uint64(time.Now().Add(time.Hour).UnixMilli()))
	setClock := c.bootWithClock(time.Hour, struck)
	c.await("it has proposed ahead of time", func(n *node) bool { return c.newestSigned("block", n).Slot >= aheadFrom }, struck)
	c.passed.Store(0)
	c.signalBoth(syscall.SIGCONT, c.nodes[0])
	c.await("it warns of its clock", func(n *node) bool { return c.consensusLogHas(n, "ahead of its peers") }, struck)
	setClock(0)
	c.requirePaidOnce(append(sent, c.pay(c.nodes[0])), c.nodes...)
	before := c.signatures(struck, "block")
	c.await("it proposes again", func(n *node) bool { return c.signatures(n, "block") > before }, struck)
}

// pauseBetweenRounds stops a consensus process while it holds the notarization of its newest block.
// No block may follow one that lacks its notarization, so only from there can the node propose alone.
func (c *cluster) pauseBetweenRounds(n *node) {
	c.await("it is between two rounds", func(n *node) bool {
		if c.newestSigned("finalize", n).Block != c.newestSigned("block", c.nodes...).Block {
			return false
		}
		c.signal(home.ConsensusPart, syscall.SIGSTOP, n)
		_, err := syscall.Wait4(n.running[home.ConsensusPart].Process.Pid, nil, syscall.WUNTRACED, nil)
		if c.must(err); c.storeEndsNotarized(n) {
			return true
		}
		c.signal(home.ConsensusPart, syscall.SIGCONT, n)
		return false
	}, n)
}

// storeEndsNotarized reads a copy of a paused process's store, which may have a block that no log lists yet.
func (c *cluster) storeEndsNotarized(n *node) bool {
	dir := c.TempDir()
	c.must(os.CopyFS(dir, os.DirFS(n.home.DataDir(home.ConsensusPart))))
	copied, err := store.Open(disk.Config{Dir: dir}, c.file.Beacon().Hash())
	c.must(err)
	defer func() { c.must(errors.Join(copied.Close(), os.RemoveAll(dir))) }()
	notarized := copied.Block(copied.Safety().Highest[0].Statement.Block)
	for range copied.From(notarized.Header.Height + 1) {
		return false
	}
	return true
}

// newestSigned returns the signature of a kind with the latest turn in the nodes' logs, and among equals the last.
func (c *cluster) newestSigned(kind string, nodes ...*node) (newest signature) {
	for _, n := range nodes {
		log, err := os.ReadFile(n.home.SignatureLog())
		c.must(err)
		for line := range strings.Lines(string(log)) {
			var s signature
			// The last line may be half written.
			if json.Unmarshal([]byte(line), &s) == nil && s.Kind == kind && s.turn() >= newest.turn() {
				newest = s
			}
		}
	}
	return newest
}

func TestAValidatorThatBootsIn1970OnAnOldDiskServesAndSignsNothingUntilItHearsOthers(t *testing.T) {
	c := newClockCluster(t, 3, 1)
	other, struck := c.nodes[0], c.nodes[1]
	c.startAll()
	c.arm()
	sent := []wire.Hash{c.pay(struck)}
	c.requirePaidOnce(sent, struck)
	backup, data := c.TempDir(), struck.home.DataDir(home.ConsensusPart)
	c.signalBoth(syscall.SIGSTOP, struck)
	c.must(os.CopyFS(backup, os.DirFS(data)))
	c.signalBoth(syscall.SIGCONT, struck)
	time.Sleep(5 * time.Second)
	c.switchOff(struck)
	c.must(errors.Join(os.RemoveAll(data), os.CopyFS(data, os.DirFS(backup))))

	slashable := func() int {
		return c.signatures(struck, "block") + c.signatures(struck, "notarize") + c.signatures(struck, "finalize")
	}
	c.signalBoth(syscall.SIGSTOP, other)
	before, setClock := slashable(), c.bootWithClock(to1970(), struck)
	c.await("it says what is wrong", func(n *node) bool { return c.consensusLogHas(n, "the clock is behind") }, struck)
	c.refusesHeadFor(5*time.Second, struck)
	setClock(0)
	c.refusesHeadFor(10*time.Second, struck)
	if signed := slashable() - before; signed > 0 {
		t.Errorf("it signed %d blocks and votes with nobody to hear from", signed)
	}
	c.signalBoth(syscall.SIGCONT, other)
	c.await("it signs again", func(*node) bool { return slashable() > before }, struck)
	c.requirePaidOnce(append(sent, c.pay(other)), c.nodes...)
}

func TestOneFastTimeSourceForEveryValidatorFinalizesNothingAheadOfTime(t *testing.T) {
	c := newClockCluster(t, 1, 1, 1)
	setClock := c.bootWithClock(0, c.nodes...)
	c.arm()
	sent := []wire.Hash{c.pay(c.nodes[0])}
	c.requirePaidOnce(sent, c.nodes...)
	setClock(4 * time.Hour)
	c.await("it says what is wrong", func(n *node) bool { return c.consensusLogHas(n, "ahead of the network's time") }, c.nodes...)
	c.refusesHeadFor(10*time.Second, c.nodes[0])
	setClock(0)
	c.awaitFinality(c.nodes...)
	if final, now := c.finalizedSlot(c.nodes[0]), c.slot(); final > now {
		t.Fatalf("slot %d is final in slot %d", final, now)
	}
	c.requirePaidOnce(append(sent, c.pay(c.nodes[0])), c.nodes...)
}

func TestValidatorsThatAllRestartOnOneFastClockFinalizeNothingAheadOfTime(t *testing.T) {
	c := newClockCluster(t, 1, 1, 1)
	for _, n := range c.nodes {
		c.must(os.WriteFile(filepath.Join(string(n.home), faulty.BootFile), []byte("one boot"), 0o644))
	}
	c.bootWithClock(0, c.nodes...)
	c.arm()
	sent := []wire.Hash{c.pay(c.nodes[0])}
	c.requirePaidOnce(sent, c.nodes...)
	c.switchOff(c.nodes...)
	setClock := c.bootWithClock(time.Minute, c.nodes...)
	c.await("it says what is wrong", func(n *node) bool { return c.consensusLogHas(n, "ahead of the network's time") }, c.nodes...)
	c.refusesHeadFor(10*time.Second, c.nodes[0])
	setClock(0)
	c.awaitFinality(c.nodes...)
	if final, now := c.finalizedSlot(c.nodes[0]), c.slot(); final > now {
		t.Fatalf("slot %d is final in slot %d", final, now)
	}
	c.requirePaidOnce(append(sent, c.pay(c.nodes[0])), c.nodes...)
}

func TestValidatorsThatAllRebootOnOneFastClockHeedTheirTimeServer(t *testing.T) {
	c := newClockCluster(t, 1, 1, 1)
	c.bootWithClock(0, c.nodes...)
	c.arm()
	sent := []wire.Hash{c.pay(c.nodes[0])}
	c.requirePaidOnce(sent, c.nodes...)
	c.switchOff(c.nodes...)
	setClock := c.bootWithClock(time.Minute, c.nodes...)
	c.await("it says what is wrong", func(n *node) bool { return c.consensusLogHas(n, "by its time servers") }, c.nodes...)
	c.refusesHeadFor(10*time.Second, c.nodes[0])
	setClock(0)
	c.awaitFinality(c.nodes...)
	if final, now := c.finalizedSlot(c.nodes[0]), c.slot(); final > now {
		t.Fatalf("slot %d is final in slot %d", final, now)
	}
	c.requirePaidOnce(append(sent, c.pay(c.nodes[0])), c.nodes...)
}

func TestAConnectedValidatorOutlivesStepsOfItsClock(t *testing.T) {
	c := newClockCluster(t, 3, 1)
	struck := c.nodes[1]
	c.bootWithClock(0, c.nodes[0])
	setClock := c.bootWithClock(0, struck)
	c.arm()
	var sent []wire.Hash
	for _, wrongBy := range []time.Duration{-5 * time.Second, -time.Hour, 24 * time.Hour, to1970(), 10 * year} {
		sent = append(sent, c.pay(struck))
		setClock(wrongBy)
		c.await("it has noticed", func(n *node) bool { _, err := n.Block(c.Context(), "head"); return err != nil }, struck)
		c.refusesHeadFor(2*time.Second, struck)
		setClock(0)
		before := c.signatures(struck, "block")
		c.await("it proposes again", func(n *node) bool { return c.signatures(n, "block") > before }, struck)
	}
	c.requirePaidOnce(append(sent, c.pay(struck)), c.nodes...)
}

func TestANetworkThatWasOffForTenDaysStarts(t *testing.T) {
	const away = 240 * time.Hour
	c := newClockCluster(t, 1, 1, 1)
	c.startAll()
	c.arm()
	c.requirePaidOnce([]wire.Hash{c.pay(c.nodes[0])}, c.nodes...)
	c.switchOff(c.nodes...)
	backMs := uint64(time.Now().Add(away).UnixMilli())
	c.passed.Store(int64(away))
	c.bootWithClock(away, c.nodes[:2]...)
	c.await("a new payload is final", func(n *node) bool {
		final, err := n.Block(c.Context(), "finalized")
		return err == nil && final.TimeMs > backMs
	}, c.nodes[:2]...)
}
