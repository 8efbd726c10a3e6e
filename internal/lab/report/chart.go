package report

import (
	"fmt"
	"math"
	"strings"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// The plotting area, in the units of the page's SVG view boxes.
const plotWidth, plotHeight = 900.0, 150.0

// timeline cuts the run into bins. Every chart shares its axis, which counts from the terminal block.
type timeline struct {
	*record.Record
	zeroMs, fromMs, untilMs, binMs int64
}

func newTimeline(rec *record.Record) timeline {
	t := timeline{Record: rec, zeroMs: rec.TerminalMs(), fromMs: rec.Setup.StartMs, untilMs: rec.Setup.StartMs + 1}
	for _, host := range rec.Hosts {
		t.untilMs = max(t.untilMs, host.EndMs)
	}
	if t.zeroMs == 0 {
		t.zeroMs = t.fromMs
	}
	t.binMs = max(2000, (t.untilMs-t.fromMs)/300)
	return t
}

func (t timeline) x(atMs int64) float64 {
	share := float64(atMs-t.fromMs) / float64(t.untilMs-t.fromMs)
	return math.Round(10*plotWidth*min(max(share, 0), 1)) / 10
}

func (t timeline) bin(atMs int64) int {
	return int((min(max(atMs, t.fromMs), t.untilMs) - t.fromMs) / t.binMs)
}

// bins holds the samples of each bin.
type bins [][]float64

func (t timeline) newBins() bins { return make(bins, t.bin(t.untilMs)+1) }

type series struct {
	name    string
	samples bins
	reduce  func([]float64) float64
}

type chart struct {
	Title          string
	Lines          []line
	XTicks, YTicks []tick
	Faults         []faultBand
}

type line struct{ Name, Points string }

type tick struct {
	At    float64
	Label string
}

func (t timeline) chart(title string, all ...series) chart {
	c := chart{Title: title, Faults: t.faults(), XTicks: t.ticks()}
	var top float64
	for _, s := range all {
		for _, samples := range s.samples {
			if len(samples) > 0 {
				top = max(top, s.reduce(samples))
			}
		}
	}
	step := roundStep(max(top, 0.01) / 4)
	steps := math.Ceil(max(top, 0.01) / step)
	for i := range int(steps) + 1 {
		c.YTicks = append(c.YTicks, tick{plotHeight * (1 - float64(i)/steps), fmt.Sprintf("%.4g", float64(i)*step)})
	}
	for _, s := range all {
		var points strings.Builder
		for i, samples := range s.samples {
			if len(samples) > 0 {
				fmt.Fprintf(&points, "%g,%.1f ", t.x(t.fromMs+int64(i)*t.binMs+t.binMs/2), plotHeight*(1-s.reduce(samples)/(steps*step)))
			}
		}
		c.Lines = append(c.Lines, line{s.name, points.String()})
	}
	return c
}

func (t timeline) ticks() (ticks []tick) {
	stepMs := max(int64(roundStep(float64(t.untilMs-t.fromMs)/12)), 1000)
	for offset := (t.fromMs - t.zeroMs) / stepMs * stepMs; t.zeroMs+offset <= t.untilMs; offset += stepMs {
		label := fmt.Sprintf("%+d s", offset/1000)
		if offset == 0 {
			label = "terminal"
		}
		ticks = append(ticks, tick{t.x(t.zeroMs + offset), label})
	}
	return ticks
}

// roundStep returns the least of 1, 2, 5, 10, 20… (or of their tenths) that is at least rough.
func roundStep(rough float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(rough)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= rough {
			return factor * power
		}
	}
	return 10 * power
}
