package operator

import (
	"slices"
	"strings"
	"testing"
)

func TestPeersOnTheOldRulesAreNotBlamedOnThePort(t *testing.T) {
	for _, c := range []struct {
		total, oldRules int
		port            bool
	}{{0, 0, true}, {1, 0, true}, {1, 1, false}, {8, 7, false}, {8, 8, false}} {
		node := healthy()
		node.Peers.Total, node.Peers.OldRules = c.total, c.oldRules
		checks := Assess(node, nil).Checks
		check := checks[slices.IndexFunc(checks, func(c Check) bool { return c.Name == "engine peers" })]
		if check.OK || strings.Contains(check.Remedy, "port") != c.port || !strings.Contains(check.Remedy, "engine.p2p.boot") {
			t.Errorf("%+v: %+v", c, check)
		}
	}
}
