package planner_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/engineclient/planner"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
)

// It is testdata/engine_restarts.txt, which is its control, but with the old engine's last answer taken after the failure.
func TestKnownIssueAnEngineThatRestartsAtOnceCanBeLeasedItsOldHead(t *testing.T) {
	const story = `grow final=8 more=1
compared
execute block=1
work-block
judged verdict=valid
delivered
choice head=1 lease=10
chosen verdict=valid head=1
choice head=3 final=3 lease=20
judged fails
chosen verdict=valid head=1
wait ms=1000
compared`
	s := &stage{Chain: consensustest.NewNetwork(t, 0).NewChain(t, consensustest.NewStore(t))}
	s.planner = planner.New(s.Store, s.Settings)
	var actions []planner.Action
	for line := range strings.SplitSeq(story, "\n") {
		command, args, err := datadriven.ParseLine(line)
		if err != nil {
			t.Fatal(err)
		}
		events := s.events(t, &datadriven.TestData{Cmd: command, CmdArgs: args})
		actions, _ = s.planner.Step(s.nowMs, events...)
	}
	var symptom error
	for _, action := range actions {
		if choose, is := action.(planner.Choose); is && s.height(choose.Head) == 1 && choose.LeaseUntilMs > 0 {
			symptom = errors.New("block 3 is final, and the new engine is told: " + s.describe(action))
		}
	}
	knownissue.Shows(t, symptom)
}
