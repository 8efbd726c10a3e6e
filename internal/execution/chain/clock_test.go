package chain_test

import (
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestNoStepOfTheClockProlongsALease(t *testing.T) {
	net := chaintest.NewNetwork(t)
	maker := net.Node(chaintest.ThresholdAt(1))
	terminal := mined(maker, 1)[1]
	payload := maker.Extend(ledger.KindStaked, terminal, 1)[0]
	fake := clock.NewFake(time.UnixMilli(int64(net.NowMs.Load())))
	node := net.Node(maker.Settings(), func(c *chain.Config) { c.Clock = fake.Read })
	node.Take(terminal, payload)
	lease := func(untilMs uint64) {
		check(t, node.Choose(t.Context(), engineapi.ForkChoice{Head: payload.Header.Hash(), LeaseUntilMs: untilMs}))
	}
	for _, step := range []time.Duration{-1900 * time.Millisecond, -time.Hour, 24 * time.Hour} {
		untilMs := fake.Read().WallMs() + 4000
		if lease(untilMs); !node.Vouched() {
			t.Fatalf("with a new lease it says %q", node.Status().Syncing)
		}
		if fake.Step(step); step.Abs() <= clock.Tolerance {
			fake.Advance(4 * time.Second)
		} else {
			lease(untilMs) // This call was on its way at the jump.
		}
		if node.Vouched() {
			t.Errorf("after a step of %v it serves the head on an old lease", step)
		}
		fake.Advance(clock.Tolerance) // The consensus layer takes longer to trust its clock again.
	}
}

// The consensus process is paused with a choice on its way, and the clock is put back by the length of the pause.
func TestALeaseFromBeforeAPauseDoesNotCountAgainWhenTheClockIsPutBack(t *testing.T) {
	net := chaintest.NewNetwork(t)
	maker := net.Node(chaintest.ThresholdAt(1))
	terminal := mined(maker, 1)[1]
	payload := maker.Extend(ledger.KindStaked, terminal, 1)[0]
	fake := clock.NewFake(time.UnixMilli(int64(net.NowMs.Load())))
	node := net.Node(maker.Settings(), func(c *chain.Config) { c.Clock = fake.Read })
	node.Take(terminal, payload)
	serves := func() bool {
		check(t, node.Choose(t.Context(), engineapi.ForkChoice{Head: payload.Header.Hash(), LeaseUntilMs: fake.Read().WallMs() + 4000}))
		return node.Vouched()
	}
	if !serves() {
		t.Fatal("it does not serve before the pause")
	}
	fake.Step(-10 * time.Second)
	node.Status() // A client notices the jump long before the pause ends.
	if fake.Advance(10 * time.Second); serves() {
		t.Error("it serves the head from before the pause")
	}
	if fake.Advance(clock.Tolerance); !serves() {
		t.Error("it takes no later lease")
	}
}

func TestWhileBlocksAreMinedAProvablySlowClockStopsTheHeadBeingServed(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node := net.Node(nil)
	check(t, node.Choose(t.Context(), engineapi.ForkChoice{ClockBehind: true}))
	if reason := node.Status().Syncing.Text; !strings.Contains(reason, "the clock is behind") {
		t.Errorf("it says %q", reason)
	}
	if net.NowMs.Add(5000); !node.Status().Syncing.IsZero() {
		t.Errorf("the consensus layer has gone, and it still says %q", node.Status().Syncing)
	}
}

func TestWhileBlocksAreMinedAJumpStopsTheHeadBeingServedForAMoment(t *testing.T) {
	net := chaintest.NewNetwork(t)
	fake := clock.NewFake(time.UnixMilli(int64(net.NowMs.Load())))
	node := net.Node(nil, func(c *chain.Config) { c.Clock = fake.Read })
	before := node.Status()
	fake.Step(8 * time.Hour) // The machine wakes up.
	if status := node.Status(); !before.Syncing.IsZero() || !strings.Contains(status.Syncing.Text, "jumped by 8h") || status.ClockJumps != 1 {
		t.Fatalf("it said %q, and after the jump %q", before.Syncing, status.Syncing)
	}
	if fake.Advance(13 * time.Second); node.Status().Syncing.IsZero() {
		t.Error("it served its head before silent connections could have been closed")
	}
	if fake.Advance(time.Second); !node.Status().Syncing.IsZero() {
		t.Errorf("it still says %q", node.Status().Syncing)
	}
}
