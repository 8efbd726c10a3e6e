package cli

import (
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestStatusWarnsOfRulesThatTheProgramDoesNotKnow(t *testing.T) {
	notice := new(uint64(1))
	for _, c := range []struct {
		consensus rest.Consensus
		says      string
		warns     bool
	}{
		{rest.Consensus{TotalStake: 1, Versions: rest.Versions{InForce: 1, Known: 2, ChangeAtMs: notice}}, "takes effect", false},
		{rest.Consensus{TotalStake: 1, Versions: rest.Versions{InForce: 2, Known: 2, ChangeAtMs: notice}}, "will stop", true},
		{rest.Consensus{TotalStake: 1, Versions: rest.Versions{InForce: 3, Known: 2}}, "has stopped", true},
	} {
		text := describeStatus(rest.Status{}, rest.Handoff{Consensus: &c.consensus})
		if !strings.Contains(text, c.says) || strings.Contains(text, "WARNING") != c.warns {
			t.Errorf("want %q, and a warning: %t, in:\n%s", c.says, c.warns, text)
		}
	}
}
