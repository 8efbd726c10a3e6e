package rehearse

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"math"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/observe"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

const (
	// metricsInterval is sparse because serving its metrics adds to the cost of the node being measured.
	metricsInterval = 6 * time.Second
	delayMetric     = `larchmont_beacon_block_delay_seconds_bucket{le="`
	delayBucketsMax = 200
)

var (
	bytesMetric    = regexp.MustCompile(`(?m)^larchmont_p2p_bytes_total\{direction="(sent|received)",protocol="(.*)"\} (\S+)$`)
	messagesMetric = regexp.MustCompile(`(?m)^larchmont_p2p_messages_total\{fate="(sent|received)",name=".*"\} (\S+)$`)
)

func (r *run) watchCost(ctx context.Context, n *node) {
	var delays delayReader
	engine, consensus := peerReader{layer: "engine"}, peerReader{layer: "consensus"}
	var metricsDue time.Time
	for running := true; ; running = await.Sleep(ctx, r.interval(costInterval)) {
		now := time.Now()
		engineCPU, engineRSS := n.engine.usage()
		consensusCPU, consensusRSS := n.consensus.usage()
		n.seen.Costs = append(n.seen.Costs, record.Cost{
			AtMs: now.UnixMilli(), CPUMs: (engineCPU + consensusCPU).Milliseconds(), RSSMB: (engineRSS + consensusRSS) / 1e6,
			EngineCPUMs: engineCPU.Milliseconds(), EngineRSSMB: engineRSS / 1e6,
		})
		if !running {
			return
		}
		if now.Before(metricsDue) {
			continue
		}
		engineLife, consensusLife := n.engine.lifeNumber(), n.consensus.lifeNumber()
		engineText, consensusText := readMetrics(ctx, r.engineAdmin, n), readMetrics(ctx, r.admin, n)
		if ctx.Err() != nil {
			continue
		}
		sample := record.PeerTraffic{AtMs: now.UnixMilli(), KB: map[string]record.Flow{}}
		engine.add(&sample, engineLife, engineText)
		consensus.add(&sample, consensusLife, consensusText)
		n.seen.PeerTraffic = append(n.seen.PeerTraffic, sample)
		n.seen.BlockDelays = delays.add(n.seen.BlockDelays, consensusLife, parseDelays(consensusText))
		if metricsDue.IsZero() {
			n.seen.BlockDelays = nil // Those before start are left out: the mesh was still forming.
		}
		metricsDue = now.Add(metricsInterval)
	}
}

// timeOverhead returns a function that tells what the lab itself has cost since this call.
func (r *run) timeOverhead() func() string {
	used := func() (lab, links time.Duration) {
		lab, _ = observe.Usage(os.Getpid())
		for _, pid := range r.links.PIDs() {
			cpu, _ := observe.Usage(pid)
			links += cpu
		}
		return lab, links
	}
	began := time.Now()
	labBefore, linksBefore := used()
	return func() string {
		lab, links := used()
		seconds := time.Since(began).Seconds()
		return fmt.Sprintf("the lab took %.2f cores for merchants and watching, and %.2f for links",
			(lab-labBefore).Seconds()/seconds, (links-linksBefore).Seconds()/seconds)
	}
}

// readMetrics returns nil if the process gave no answer.
func readMetrics(ctx context.Context, admin *observe.Client, n *node) []byte {
	text, err := admin.Text(ctx, n.Index, "/metrics")
	if err != nil {
		return nil
	}
	return text
}

// peerReader finds what one process's counters have gained. They start again with each of its lives.
type peerReader struct {
	layer    string
	life     int
	bytes    map[string]record.Flow
	messages record.Flow
}

func (p *peerReader) add(sample *record.PeerTraffic, life int, text []byte) {
	if text == nil {
		return
	}
	now := peerReader{layer: p.layer, life: life, bytes: map[string]record.Flow{}}
	for _, m := range bytesMetric.FindAllSubmatch(text, -1) {
		name := p.layer + "/" + shortProtocol(string(m[2]))
		now.bytes[name] = now.bytes[name].Plus(flowOf(m[1], m[3]))
	}
	for _, m := range messagesMetric.FindAllSubmatch(text, -1) {
		now.messages = now.messages.Plus(flowOf(m[1], m[2]))
	}
	if life != p.life {
		*p = peerReader{}
	}
	for name, total := range now.bytes {
		// Rounding the totals, and not the gains, loses nothing over time.
		last := p.bytes[name]
		if gain := (record.Flow{In: total.In/1000 - last.In/1000, Out: total.Out/1000 - last.Out/1000}); gain != (record.Flow{}) {
			sample.KB[name] = gain
		}
	}
	sample.Messages = sample.Messages.Plus(record.Flow{In: now.messages.In - p.messages.In, Out: now.messages.Out - p.messages.Out})
	*p = now
}

func flowOf(direction, count []byte) record.Flow {
	value, _ := strconv.ParseFloat(string(count), 64)
	if string(direction) == "sent" {
		return record.Flow{Out: int64(value)}
	}
	return record.Flow{In: int64(value)}
}

func shortProtocol(id string) string {
	if id == "" {
		return "unnamed" // A stream has no protocol until its first bytes have named one.
	}
	return strings.TrimPrefix(strings.TrimPrefix(id, "/"), "larchmont/")
}

// parseDelays turns the cumulative buckets of the Prometheus text into record.Node.BlockDelays.
func parseDelays(text []byte) (counts []uint64) {
	var below uint64
	for lines := bufio.NewScanner(bytes.NewReader(text)); lines.Scan(); {
		rest, isBucket := strings.CutPrefix(lines.Text(), delayMetric)
		bound, count, _ := strings.Cut(rest, `"} `)
		seconds, boundErr := strconv.ParseFloat(bound, 64)
		cumulative, countErr := strconv.ParseFloat(count, 64)
		if !isBucket || boundErr != nil || countErr != nil {
			continue
		}
		bucket := len(counts)
		if !math.IsInf(seconds, 1) {
			bucket = min(max(0, int(math.Round(seconds*1000/record.DelayBucketMs))-1), delayBucketsMax)
		}
		counts = append(counts, make([]uint64, max(0, bucket+1-len(counts)))...)
		counts[bucket] += uint64(cumulative) - below
		below = uint64(cumulative)
	}
	return counts
}

// delayReader sums a histogram that starts again from nothing with each life of its process.
type delayReader struct {
	life int
	last []uint64
}

func (d *delayReader) add(total []uint64, life int, reading []uint64) []uint64 {
	if reading == nil {
		return total
	}
	total = append(total, make([]uint64, max(0, len(reading)-len(total)))...)
	for i, count := range reading {
		if life == d.life && i < len(d.last) {
			count -= min(count, d.last[i])
		}
		total[i] += count
	}
	d.life, d.last = life, reading
	return total
}
