package consensus_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func (c *cluster) awaitReady(nodes ...*node) {
	c.Helper()
	c.await("it is ready", func(s engineState) bool {
		return s.Report.ActiveKeys > 0 && s.Report.Syncing.IsZero() && s.Report.NotFinalizing == ""
	}, nodes...)
}

func (c *cluster) notarizesCast(n *node) int {
	log, err := os.ReadFile(n.config.Home.SignatureLog())
	c.must(err)
	return strings.Count(string(log), "notarize")
}

func TestARestartedValidatorIsReadyOnlyOnceItVotesAgain(t *testing.T) {
	for name, handsOff := range map[string]bool{"before the handoff": false, "after it": true} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				c := newCluster(t, 3)
				if !handsOff {
					c.configure(c.withThreshold(0), c.nodes...)
				}
				c.start(c.nodes...)
				c.awaitReady(c.nodes...)
				for _, restarted := range [][]*node{c.nodes[:1], c.nodes[1:2], c.nodes[2:], c.nodes} {
					c.cutPower(restarted...)
					before := c.notarizesCast(restarted[0])
					c.start(restarted...)
					if c.awaitReady(restarted...); c.notarizesCast(restarted[0]) == before {
						t.Errorf("%d restarted, and were ready before they had voted", len(restarted))
					}
				}
			})
		})
	}
}

func TestANodeIsNotReadyWhileItCannotReachItsKeys(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 2)
		wantUnready := func(n *node, fault, detail string) {
			t.Helper()
			c.await("it reports the fault", hasFault(fault, detail), n)
			if n.State().Report.NotFinalizing == "" {
				t.Errorf("it is ready, with a key that is %s", fault)
			}
		}
		other, config := c.nodes[0], c.nodes[1].config
		c.start(other)
		front := c.front(&config)
		wantUnready(front, rest.KeyOffline, "not connected")
		stop := c.startSigner(config)
		c.awaitReady(other, front)
		stop()
		wantUnready(front, rest.KeyOffline, "not connected")
		c.must(os.WriteFile(filepath.Join(other.config.Home.ValidatorDir(), "damaged.json"), []byte("{"), 0o600))
		wantUnready(other, rest.KeyUnreadable, "damaged.json")
	})
}

func TestANodeMissesItsSignerBeforeThereIsABeaconGenesis(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 1)
		config := c.nodes[0].config
		c.file.Handoff = &network.Handoff{}
		c.configure(*c.file.Handoff, c.nodes...)
		front, missed := c.front(&config), hasFault(rest.KeyOffline, "not connected")
		c.await("it misses its signer", missed, front)
		stop := c.startSigner(config)
		c.await("all is well", func(s engineState) bool { return len(s.Report.KeyFaults) == 0 }, front)
		stop()
		c.await("it misses it again", missed, front)
	})
}
