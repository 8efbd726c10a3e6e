package consensus_test

import (
	"os"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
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
