package consensus_test

import (
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
)

// withFaultyRelease has some of five validators make and accept payloads that the rest refuse, once the handoff has settled.
func withFaultyRelease(t *testing.T, count int) (c *cluster, faulty, sound []*node) {
	c = newCluster(t, 5)
	c.start(c.nodes...)
	c.awaitSettling(c.nodes...)
	for _, n := range c.nodes[:count] {
		n.Change(func(s *engineState) { s.TakesBad = true })
	}
	for _, n := range c.nodes[:count] {
		n.Change(func(s *engineState) { s.BuildsBad = true })
	}
	return c, c.nodes[:count], c.nodes[count:]
}

func TestWhenReleasesSplitTheStakeEveryNodeSaysHowAndCallsNobodyLate(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c, _, sound := withFaultyRelease(t, 2)
		c.await("the split is reported", func(s engineState) bool {
			d := s.Report.Dispute
			return d != nil && d.Split && d.Serious && len(d.Votes) > 1 && d.Votes[0].Stake == 3 && d.Votes[1].Stake == 2 &&
				s.Report.Latency.Late.Validators == 0
		}, c.nodes...)
		for _, n := range sound {
			if d := n.State().Report.Dispute; d.Refused == nil || d.Refused.Error != "bad nonce" || d.Refused.Block != d.Votes[1].Block {
				t.Errorf("a sound node reports %s", d.Describe(5))
			}
		}
	})
}

func TestANodeThatAnotherReleaseOutvotesGivesTheErrorAndBlamesNoNetworkFile(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c, _, sound := withFaultyRelease(t, 4)
		c.await("the sound node halts", func(s engineState) bool {
			return s.Choice.Halt != "" && s.Report.Dispute != nil && s.Report.Dispute.Serious
		}, sound...)
		if why := sound[0].State().Choice.Halt; !strings.HasPrefix(why, readiness.RefusesFinal) || !strings.Contains(why, "bad nonce") {
			t.Errorf("it says: %s", why)
		}
	})
}
