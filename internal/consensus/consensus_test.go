package consensus_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus"
	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// transitions counts the blocks with a payload that a node publishes.
type transitions struct {
	consensus.Outbox
	count *atomic.Int32
}

func (o transitions) PublishBlock(block *beacon.Block) {
	if block.Payload() != nil {
		o.count.Add(1)
	}
	o.Outbox.PublishBlock(block)
}

func countPayloads(n *node) *atomic.Int32 {
	count := new(atomic.Int32)
	n.config.WrapOutbox = func(inner consensus.Outbox) consensus.Outbox { return transitions{inner, count} }
	return count
}

func beaconFinalizes(s engineState) bool { return s.Report.FinalizedSlot > 0 }

func TestCase13TheNetworkGoesOnWithoutAnInvalidTransitionOrOneOnAnUnknownParent(t *testing.T) {
	for name, misbehave := range map[string]func(*engineState){
		"invalid": func(s *engineState) { s.Work, s.BuildsBad = []ledger.Header{terminal}, true },
		"unknown": func(s *engineState) { s.Work = []ledger.Header{consensustest.WorkBlock(2, consensustest.Threshold, 1)} },
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				c := newCluster(t, 3)
				honest, faulty := c.nodes[:2], c.nodes[2]
				for _, n := range honest {
					n.Change(func(s *engineState) { s.Work = nil })
				}
				faulty.Change(misbehave)
				published := countPayloads(faulty)
				c.start(c.nodes...)
				c.await("its transition block has been offered", func(s engineState) bool { return published.Load() > 0 && s.Offered > 0 }, honest...)
				slot := honest[0].State().Report.Slot
				c.await("the beacon chain finalizes past it", func(s engineState) bool { return s.Report.FinalizedSlot > slot }, honest...)

				for _, n := range honest {
					n.Change(func(s *engineState) { s.Work = []ledger.Header{terminal} })
				}
				c.awaitSettling(honest...)
				if first := honest[0].transition(); first.Parent != terminal.Hash() || first.Nonce == consensustest.BadNonce {
					t.Errorf("the handoff settled on %+v", first)
				}
			})
		})
	}
}

func TestCase14AThresholdCrossedBeforeTheBeaconChainExistsIsFollowedOnceItDoes(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 1)
		n := c.nodes[0]
		c.configure(network.Handoff{Threshold: consensustest.Threshold}, n)
		c.launch(n)
		c.await("the idle process has reported", func(s engineState) bool { return s.Report.Keys == 1 }, n)
		if s := n.State(); s.Choice.LeaseUntilMs != 0 || n.host.Load() != nil {
			t.Fatal("it is running with no beacon genesis")
		}
		c.configure(*c.file.Handoff, n)
		c.awaitSettling(n)
	})
}

func TestCase15ATerminalBlockFromTheFutureIsTakenByTheFirstSlotAfterIt(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 1)
		n, slots := c.nodes[0], beacon.Clock{GenesisMs: c.file.Beacon().TimeMs, SlotMs: slotMs}
		late := consensustest.WorkBlock(1, consensustest.Threshold, slots.StartMs(8))
		n.Change(func(s *engineState) { s.Work = []ledger.Header{late} })
		c.start(n)
		c.awaitSettling(n)
		if first := n.transition(); first.Parent != late.Hash() || first.TimeMs <= late.TimeMs {
			t.Errorf("a terminal block of time %d was extended at %d", late.TimeMs, first.TimeMs)
		}
	})
}

func TestCase16ANodeWithAnotherThresholdHaltsSaysWhyAndJoinsOnceMended(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 3)
		right, wrong := c.nodes[:2], c.nodes[2]
		c.configure(c.withThreshold(2*consensustest.Threshold), wrong)
		c.start(c.nodes...)
		c.awaitSettling(right...)
		c.await("it has halted", func(s engineState) bool { return strings.Contains(s.Choice.Halt, "threshold 2000") }, wrong)
		c.awaitSettling(right...)
		if s := wrong.State(); s.Choice.LeaseUntilMs != 0 || s.Finalized.Height != 0 || s.Head.Height != 0 {
			t.Fatalf("it follows: %+v", s)
		}
		c.configure(*c.file.Handoff, wrong)
		c.awaitSettling(c.nodes...)
	})
}

func TestCase17WhenEveryBranchIsInvalidAValidOneIsTakenAsSoonAsItComes(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 2)
		for _, n := range c.nodes {
			n.Change(func(s *engineState) { s.BuildsBad = true })
		}
		c.start(c.nodes...)
		c.await("several branches have been judged", func(s engineState) bool { return s.Offered >= 3 }, c.nodes...)
		if s := c.nodes[0].State(); s.Head.Height != 0 || s.Finalized.Height != 0 {
			t.Fatalf("an invalid branch was followed: %+v", s)
		}
		c.nodes[0].Change(func(s *engineState) { s.BuildsBad = false })
		c.awaitSettling(c.nodes...)
	})
}

func TestAThresholdArmedOnRunningNodesHandsOffAndThenCannotChange(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 2)
		c.configure(c.withThreshold(0), c.nodes...)
		c.start(c.nodes...)
		c.await("the beacon chain finalizes", beaconFinalizes, c.nodes...)
		if s := c.nodes[0].State(); s.Offered > 0 {
			t.Fatal("there was a payload before the threshold was armed")
		}
		c.configure(*c.file.Handoff, c.nodes...)
		c.awaitSettling(c.nodes...)

		changed := c.file
		changed.Handoff = &network.Handoff{Beacon: c.file.Beacon(), Threshold: 2 * consensustest.Threshold}
		c.must(home.WriteNetwork(c.nodes[0].config.Home.NetworkFile(), &changed))
		for range 4 { // Longer than it takes to notice the file. Taking it would stop this node, and with it the quorum.
			c.awaitSettling(c.nodes...)
		}
	})
}

func TestFinalityOutlivesAPowerCutEverywhereAndLostDisks(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		settled := c.nodes[0].transition()

		c.cutPower(c.nodes...)
		c.nodes[1].Wipe()
		c.nodes[2].disk = vfs.NewCrashableMem()
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		for i, n := range c.nodes {
			if n.transition() != settled {
				t.Errorf("node %d has another transition block", i)
			}
		}
	})
}

func TestTheEngineIsToldWhenItsLeaseRestsOnAStalledNetwork(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 4)
		leased := func(stalled bool) func(engineState) bool {
			return func(s engineState) bool { return s.Choice.LeaseUntilMs != 0 && s.Choice.Stalled == stalled }
		}
		c.start(c.nodes[:2]...)
		c.await("half of the stake gives it a lease in a stall", leased(true), c.nodes[0])
		c.start(c.nodes[2])
		c.await("a quorum ends the stall", leased(false), c.nodes[0])
	})
}

func TestANodeThatLosesItsPeersLosesItsLease(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 2)
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		c.cutPower(c.nodes[1])
		c.await("the lease has ended", func(s engineState) bool { return s.Choice.LeaseUntilMs == 0 && !s.Report.Syncing.IsZero() }, c.nodes[0])
	})
}

func TestPeersThatSendGarbageOrForgeriesAreDroppedAndFinalityGoesOn(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 1)
		n := c.nodes[0]
		c.start(n)
		forged := func(slot beacon.Slot, i int) []byte {
			return wire.MustMarshal(&beacon.CompactBlock{Block: beacon.Block{Header: beacon.Header{Slot: slot, Height: uint64(i), Proposer: c.file.Beacon().Validators[0].Key}}})
		}
		for name, message := range map[string]func(int) []byte{
			"garbage": func(i int) []byte { return []byte{byte(i), byte(i >> 8)} },
			"forged":  func(i int) []byte { return forged(1, i) },
			"future":  func(i int) []byte { return forged(1<<40, i) },
		} {
			config := p2ptest.Config(n.host.Load())
			config.ChainID, config.Layer = c.file.ChainID(), string(home.ConsensusPart)
			attacker := p2ptest.New(t, config)
			topic, err := attacker.Join(p2p.TopicConfig{Name: peers.BlocksTopic, Handle: func(context.Context, p2p.PeerID, []byte) p2p.Verdict { return p2p.Ignore }})
			c.must(err)
			stop, sent := p2ptest.Start(t, attacker.Run), 0
			p2ptest.Await(t, "the sender of "+name+" blocks is banned", func() bool {
				for range 20 {
					sent++
					_ = topic.Publish(t.Context(), message(sent))
				}
				return n.host.Load().Banned(attacker.ID())
			})
			stop()
		}
		c.awaitSettling(n)
	})
}

func TestTheSettingsAreTheEnginesWhateverTheFileSays(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 1)
		n := c.nodes[0]
		for _, refused := range []*network.Handoff{nil, {Beacon: c.file.Beacon(), Threshold: 2 * consensustest.Threshold}} {
			c.must(home.WriteNetwork(n.config.Home.NetworkFile(), &network.File{Genesis: c.file.Genesis, Handoff: refused}))
			c.start(n)
			c.awaitSettling(n)
			c.cutPower(n)
		}
	})
}

func TestANodeThatFinalizedPayloadsStillFollowsItsEngineToOtherSettingsAndBack(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 1)
		n := c.nodes[0]
		c.start(n)
		c.awaitSettling(n)
		c.cutPower(n)
		c.configure(c.withThreshold(2*consensustest.Threshold), n)
		c.start(n)
		c.await("it runs", func(s engineState) bool { return s.Report.TotalStake > 0 }, n)
		c.configure(*c.file.Handoff, n)
		c.awaitSettling(n)
		c.awaitSettling(n)
	})
}

func TestASecondProcessCannotStartOnTheSameHome(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.start(c.nodes...)
		if err := consensus.Run(t.Context(), c.nodes[0].config); err == nil || !strings.Contains(err.Error(), "in use") {
			t.Fatalf("got %v", err)
		}
	})
}
