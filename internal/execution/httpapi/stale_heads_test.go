package httpapi

import (
	"fmt"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

// A node that has just started has yet to learn how late blocks usually seem on its clock.
func TestKnownIssueANodeThatStartsOnASlowClockServesAStaleHead(t *testing.T) {
	const slowByMs, trueAgeMs = 3000, 3700
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		madeMs := n.nowMs.Load() + blockMs
		n.choose(engineapi.ForkChoice{Head: n.buildAt(madeMs, madeMs+trueAgeMs-slowByMs).Header.Hash()})
		var symptom error
		if got := n.get("/v1/blocks/head"); got.status == 200 {
			symptom = fmt.Errorf("a head that was %d ms old was served: %s", trueAgeMs, got.body)
		}
		knownissue.Shows(t, symptom)
	})
}

// The node cannot know that the others have gone on at the usual pace, and finalized a child within 2 s.
func TestKnownIssueACutAsASlowSpellEndsLeavesAStaleHead(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		for range 60 {
			madeMs := n.Chain.Head().TimeMs + 2500
			n.choose(engineapi.ForkChoice{Head: n.buildAt(madeMs, madeMs+4500).Header.Hash()})
		}
		head := n.Chain.Head()
		n.nowMs.Store(head.TimeMs + 8500)
		n.choose(engineapi.ForkChoice{Head: head.Hash()})
		var symptom error
		if got := n.get("/v1/blocks/head"); got.status == 200 {
			symptom = fmt.Errorf("a head that was 8.5 s old was served: %s", got.body)
		}
		knownissue.Shows(t, symptom)
	})
}
