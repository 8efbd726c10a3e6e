package report

import (
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// A large run samples its nodes seldom and all at once, and a node that was killed may be sampled in between.
func TestMemoryIsPlottedForEveryRunningNodeAtEveryMoment(t *testing.T) {
	running := record.Node{Costs: []record.Cost{{AtMs: 0, RSSMB: 200}, {AtMs: 8000, RSSMB: 200}, {AtMs: 16000, RSSMB: 200}}}
	killed := record.Node{Costs: []record.Cost{{AtMs: 0, RSSMB: 200}, {AtMs: 11000}}}
	run := timeline{Record: &record.Record{Nodes: []record.Node{running, killed}}, untilMs: 16000, binMs: 2000}
	for _, line := range run.memory().Lines {
		if points := strings.Fields(line.Points); len(points) != 8 || strings.Count(line.Points, ",0.0 ") != 8 {
			t.Errorf("%s is not level at the top of the chart: %s", line.Name, line.Points)
		}
	}
}
