package cli

import (
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

func TestAPlanIsShownAsEarlierOnlyOnceItIsReplaced(t *testing.T) {
	first := &network.File{Handoff: &network.Handoff{Threshold: 1000}}
	plan, next := handoff.RuleOf(first.Handoff).String(), first.Next()
	if text := describeNetwork(next); strings.Contains(text, "an earlier end") || !strings.Contains(text, "mining ends at "+plan) {
		t.Errorf("with the same plan:\n%s", text)
	}
	for _, replacement := range []network.Handoff{{Threshold: 2000}, {}} {
		next.Handoff = &replacement
		if text := describeNetwork(next); !strings.Contains(text, "validators notarize it: "+plan) {
			t.Errorf("with another plan:\n%s", text)
		}
	}
}
