package httpapi

import (
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestAStreamThatResumesAtAStartingNodeIsToldSoInAnEvent(t *testing.T) {
	e := startNode(t, nil).openStream(feedPath(shop), "3-0").next()
	if e.name != rest.EventProblem || !strings.Contains(e.data, string(rest.CodeSyncing)) {
		t.Errorf("it opened with %+v", e)
	}
}
