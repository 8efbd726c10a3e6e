//go:build slow

package consensus_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// launchScene has two nodes whose keys have no record. The deposit block is an hour old, and the beacon genesis a minute off.
func launchScene(t *testing.T, play func(c *cluster, m *machine)) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		c, m := newCluster(t, 2), new(machine)
		deposits := consensustest.WorkBlock(2, 1, uint64(time.Now().Add(-time.Hour).UnixMilli()))
		c.file.Beacon().TimeMs, c.file.Beacon().DepositBlock = uint64(time.Now().Add(time.Minute).UnixMilli()), deposits.Ref()
		c.configure(*c.file.Handoff, c.nodes...)
		for _, n := range c.nodes {
			n.Change(func(s *engineState) { s.Work = append(s.Work, deposits) })
			c.must(os.RemoveAll(n.config.Home.SigningDir()))
		}
		m.host(c.nodes...)
		play(c, m)
	})
}

// runSlow runs the nodes for a moment on clocks that are behind, and ends two minutes later with the nodes off and the clocks right.
func (c *cluster) runSlow(m *machine, by time.Duration, corrected bool) {
	m.stepped.Store(-int64(by))
	c.start(c.nodes...)
	if time.Sleep(5 * time.Second); corrected {
		m.stepped.Store(0)
		time.Sleep(time.Second)
	}
	c.cutPower(c.nodes...)
	m.stepped.Store(0)
	m.boots.Add(1)
	time.Sleep(2 * time.Minute)
	for i, n := range c.nodes {
		if len(signing.Unrecorded(n.config.Home, []bls.PublicKey{c.file.Beacon().Validators[i].Key})) == 0 {
			c.Error("a key has a record on the word of a clock")
		}
	}
}

func (c *cluster) launches() bool {
	c.start(c.nodes...)
	for range 60 {
		if time.Sleep(time.Second); c.nodes[0].State().Finalized.Height > 0 {
			return true
		}
	}
	return false
}

func TestKeysWithNoRecordLaunchOnceOverAThirdIsAdopted(t *testing.T) {
	launchScene(t, func(c *cluster, _ *machine) {
		c.start(c.nodes[0])
		c.await("it says what to do ahead of time", func(s engineState) bool {
			return strings.Contains(s.Report.Syncing.Text, "validator adopt")
		}, c.nodes[0])
		c.cutPower(c.nodes[0])
		c.must(signing.Begin(c.nodes[0].config.Home, []bls.PublicKey{c.file.Beacon().Validators[0].Key}))
		if time.Sleep(50 * time.Second); !c.launches() {
			c.Error("nothing is final")
		}
	})
}

// The genesis has passed, so for all that the nodes know their keys have been far beyond it.
func TestARunOnASlowClockLetsNoKeySignAtTheGenesisBlockLater(t *testing.T) {
	for name, clock := range map[string]struct {
		slowBy    time.Duration
		corrected bool
	}{"before the deposit block": {24 * time.Hour, false}, "put right": {10 * time.Minute, true}, "never put right": {10 * time.Minute, false}} {
		t.Run(name, func(t *testing.T) {
			launchScene(t, func(c *cluster, m *machine) {
				time.Sleep(2 * time.Minute)
				if c.runSlow(m, clock.slowBy, clock.corrected); c.launches() {
					c.Error("its keys have signed")
				}
			})
		})
	}
}

func TestKeysWithNoRecordThatAreOffAtTheGenesisDoNotLaunch(t *testing.T) {
	launchScene(t, func(c *cluster, m *machine) {
		if c.runSlow(m, 0, false); c.launches() {
			t.Error("they launched a chain that they may have signed before")
		}
	})
}

// To the nodes this is a launch. Their keys may have signed at the true one, in homes that are lost.
func TestKeysWithNoRecordDoNotLaunchAgainOnASlowClockThatRunsThroughTheGenesis(t *testing.T) {
	launchScene(t, func(c *cluster, m *machine) {
		time.Sleep(10 * time.Minute)
		if m.stepped.Store(-int64(9*time.Minute + 10*time.Second)); c.launches() || c.notarizesCast(c.nodes[0]) > 0 {
			c.Error("they have voted from the genesis block, nine minutes after it")
		}
	})
}
