package rehearse

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/plan"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

func TestRunsOnOneMachineNeverSharePorts(t *testing.T) {
	taken := map[int]bool{}
	for range 8 {
		l, err := oneHostLayout(24)
		if err != nil {
			t.Fatal(err)
		}
		defer l.release()
		for _, first := range l.firstPort {
			if taken[first] {
				t.Fatalf("port %d was given out twice", first)
			}
			taken[first] = true
		}
	}
}

func TestDelaysAddUpAcrossRestartsAndLeaveOutWhatCameBeforeStart(t *testing.T) {
	reading := func(first, second, all string) []uint64 {
		return parseDelays([]byte("other 3\n" + delayMetric + `0.05"} ` + first + "\n" + delayMetric + `0.1"} ` + second + "\n" + delayMetric + `+Inf"} ` + all + "\n"))
	}
	reader := delayReader{life: 1, last: reading("9", "9", "9")}
	total := reader.add(nil, 1, reading("10", "12", "12"))
	total = reader.add(total, 1, nil)
	total = reader.add(total, 2, reading("0", "1", "5"))
	if want := []uint64{1, 3, 4}; !slices.Equal(total, want) {
		t.Errorf("got %v, want %v", total, want)
	}
}

func TestPeerTrafficIsWhatCountersGainedAcrossRestarts(t *testing.T) {
	reader := peerReader{layer: "engine"}
	read := func(life int, bytes, messages string) record.PeerTraffic {
		sample := record.PeerTraffic{KB: map[string]record.Flow{}}
		reader.add(&sample, life, fmt.Appendf(nil, `larchmont_p2p_bytes_total{direction="sent",protocol="/larchmont/blocks"} %s
larchmont_p2p_messages_total{fate="dropped",name="blocks"} 99
larchmont_p2p_messages_total{fate="received",name="blocks"} %s
`, bytes, messages))
		return sample
	}
	read(1, "5900", "3")
	got := []record.PeerTraffic{read(1, "1.0061e+06", "10"), read(2, "2000", "1")}
	want := []record.PeerTraffic{
		{KB: map[string]record.Flow{"engine/blocks": {Out: 1001}}, Messages: record.Flow{In: 7}},
		{KB: map[string]record.Flow{"engine/blocks": {Out: 2}}, Messages: record.Flow{In: 1}},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestOnlyBlocksLongFinalAreLeftToOtherHosts(t *testing.T) {
	ended := time.UnixMilli(100_000)
	r := &run{nodes: []*node{{seen: record.Node{FinalizedCount: 2, Chain: []record.Link{{Hash: "old"}, {Hash: "new"}, {Hash: "head"}}}}}}
	blocks := []record.Block{{Hash: "old"}, {Hash: "orphan"}, {Height: 1, Hash: "new", TimeMs: 90_000}, {Height: 2, Hash: "head"}}
	r.thin(blocks, ended)
	for _, b := range blocks {
		if b.Partial != (b.Hash == "old") {
			t.Errorf("block %q: partial is %t", b.Hash, b.Partial)
		}
	}
}

func TestAnEarlyTerminalBlockMovesOnlyTheSpansThatItWouldCancel(t *testing.T) {
	before := scenario.Time{Anchor: scenario.Forecast, Offset: -5 * time.Second}
	for after, want := range map[time.Duration]time.Duration{2 * time.Second: 20 * time.Second, time.Minute: 35 * time.Second} {
		race.Bubble(t, func(t *testing.T) {
			start := time.Now()
			line := timeline{start: start, forecast: start.Add(40 * time.Second), terminal: newEvent()}
			time.AfterFunc(20*time.Second, func() { line.terminal.mark(time.Now()) })
			line.awaitSpan(context.Background(), before, scenario.Time{Anchor: scenario.Terminal, Offset: after})
			if got := time.Since(start); got != want {
				t.Errorf("a span until terminal+%v began at start+%v, not %v", after, got, want)
			}
		})
	}
}

func TestARunGivesUpOnAChainThatCrawlsForEver(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		start := time.Now()
		line := timeline{start: start, forecast: start, terminal: newEvent()}
		ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
		defer cancel()
		if line.awaitTerminal(ctx, time.Minute, func() uint64 { return uint64(time.Since(start)) }) || ctx.Err() != nil {
			t.Errorf("it waited for %v", time.Since(start))
		}
	})
}

func TestARunWaitsForTheTerminalBlockAsLongAsWorkIsDone(t *testing.T) {
	for minedFor, want := range map[time.Duration]bool{time.Hour: true, 10 * time.Minute: false} {
		race.Bubble(t, func(t *testing.T) {
			start := time.Now()
			line := timeline{start: start, forecast: start.Add(time.Minute), terminal: newEvent()}
			defer time.AfterFunc(time.Hour, func() { line.terminal.mark(time.Now()) }).Stop()
			work := func() uint64 { return uint64(min(time.Since(start), minedFor) / time.Minute) }
			if got := line.awaitTerminal(t.Context(), 5*time.Minute, work); got != want {
				t.Errorf("with mining for %v it saw the terminal block: %t, after %v", minedFor, got, time.Since(start))
			}
		})
	}
}

func TestAPlotOnTheTerminalBlockBeginsBeforeItEvenIfItComesEarly(t *testing.T) {
	for action, want := range map[scenario.Action]time.Duration{scenario.RivalTerminals: 0, scenario.Kill: 55 * time.Second} {
		race.Bubble(t, func(t *testing.T) {
			start := time.Now()
			r := &run{
				plan:     &plan.Plan{Mining: plan.Mining{Difficulty: 10}},
				file:     &network.File{Handoff: &network.Handoff{Threshold: 100}},
				nodes:    []*node{{}},
				timeline: timeline{start: start, forecast: start.Add(time.Minute), terminal: newEvent(), runUntil: scenario.Time{Anchor: scenario.Terminal, Offset: time.Hour}},
			}
			r.nodes[0].latest.TotalWork = 75
			f := fault{run: r, Fault: &scenario.Fault{Action: action, At: scenario.Time{Anchor: scenario.Forecast, Offset: -5 * time.Second}}}
			if began := f.awaitBeginning(t.Context()); !began || time.Since(start) != want {
				t.Errorf("%s began (%t) after %v, want %v", action, began, time.Since(start), want)
			}
		})
	}
}

func TestWhereEveryBlockTakesOneHopSingleLinksSpanTheWholeDelay(t *testing.T) {
	r := &run{plan: &plan.Plan{Scenario: &scenario.Scenario{Network: scenario.Network{ValidatorNodes: 16}}, Nodes: make([]plan.Node, 24)}}
	if links := link.Calibrate(r.mesh(), link.Range{Min: 300 * time.Millisecond, Max: 800 * time.Millisecond}); links.Max < 750*time.Millisecond {
		t.Errorf("links take %v to %v", links.Min, links.Max)
	}
}
