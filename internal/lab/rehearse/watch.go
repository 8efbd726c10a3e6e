package rehearse

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/observe"
	"github.com/larchmont-pay/larchmont/internal/lab/plan"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

const (
	statusInterval = 200 * time.Millisecond
	costInterval   = 2 * time.Second
	// sparserOnManyHosts stretches both intervals, to keep each host's record small.
	sparserOnManyHosts = 4
	delayMetric        = `larchmont_beacon_block_delay_seconds_bucket{le="`
	delayBucketsMax    = 200
)

// node is one of this host's nodes.
type node struct {
	*plan.Node
	home              home.Home
	engine, consensus *process
	// disk is held while a fault changes or copies the chain data.
	disk sync.Mutex

	mu     sync.Mutex
	latest observe.Status
	// seen is written by the watchers, and read once they have stopped.
	seen record.Node
}

func (n *node) status() observe.Status {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.latest
}

func (r *run) interval(onOneHost time.Duration) time.Duration {
	if r.manyHosts() {
		return sparserOnManyHosts * onOneHost
	}
	return onOneHost
}

func (r *run) watchStatus(ctx, fetching context.Context, n *node) {
	// Nodes are asked out of step, so that together they notice an event sooner.
	for pause := rand.N(r.interval(statusInterval)); observe.Sleep(ctx, pause); pause = r.interval(statusInterval) {
		s := r.client.Status(fetching, n.Index)
		if fetching.Err() != nil {
			return
		}
		n.mu.Lock()
		n.latest = s
		n.mu.Unlock()
		if last := len(n.seen.Statuses) - 1; last >= 0 && n.seen.Statuses[last].View == s.View {
			n.seen.Statuses[last].LastAskedMs = s.AskedMs
			continue
		}
		n.seen.Statuses = append(n.seen.Statuses, record.Status{FromMs: s.AtMs, LastAskedMs: s.AskedMs, View: s.View})
		r.noteEvents(ctx, n.Index, s)
		r.archive.Want(fetching, n.Index, s.Terminal.Hash)
		if r.hasClients() || s.Legacy && s.TotalWork >= r.threshold() {
			r.archive.Want(fetching, n.Index, s.Head.Hash)
			r.archive.Want(fetching, n.Index, s.Finalized.Hash)
		}
	}
}

// watchOthers asks nodes of any host until finality has begun, since all of this
// host's own may be down or cut off until a time that counts from the terminal block.
func (r *run) watchOthers(ctx context.Context) {
	for observe.Sleep(ctx, r.interval(statusInterval)) {
		if _, final := r.timeline.finality.time(); final {
			return
		}
		other := rand.IntN(len(r.plan.Nodes))
		r.noteEvents(ctx, other, r.client.Status(ctx, other))
	}
}

func (r *run) noteEvents(ctx context.Context, node int, s observe.Status) {
	at := time.UnixMilli(s.AtMs)
	if _, seen := r.timeline.terminal.time(); !seen && (s.Terminal.Settled || r.late && s.Terminal.Hash != "") {
		// This host has come late, so the block's own time is the best there is.
		if block, _, err := r.client.Block(ctx, node, s.Terminal.Hash); err == nil {
			r.timeline.terminal.mark(time.UnixMilli(block.TimeMs))
		}
	}
	// A late host's own nodes pass the terminal block as they catch up, long after it appeared.
	if !r.late && (s.Terminal.Hash != "" || s.TotalWork >= r.threshold()) {
		r.timeline.terminal.mark(at)
	}
	if s.Finalized.Hash != "" {
		r.timeline.finality.mark(at)
	}
}

func (r *run) watchCost(ctx context.Context, n *node) {
	// What was counted before start is left out: the mesh was still forming.
	delays := delayReader{life: n.consensus.lifeNumber(), last: r.readDelays(ctx, n)}
	for running := true; ; running = observe.Sleep(ctx, r.interval(costInterval)) {
		engineCPU, engineRSS := n.engine.usage()
		consensusCPU, consensusRSS := n.consensus.usage()
		n.seen.Costs = append(n.seen.Costs, record.Cost{
			AtMs: time.Now().UnixMilli(), CPUMs: (engineCPU + consensusCPU).Milliseconds(), RSSMB: (engineRSS + consensusRSS) / 1e6,
		})
		if !running {
			return
		}
		if len(n.seen.Costs)%3 == 0 {
			n.seen.BlockDelays = delays.add(n.seen.BlockDelays, n.consensus.lifeNumber(), r.readDelays(ctx, n))
		}
	}
}

func (r *run) readDelays(ctx context.Context, n *node) []uint64 {
	text, err := r.admin.Text(ctx, n.Index, "/metrics")
	if err != nil {
		return nil
	}
	return parseDelays(text)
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

func (r *run) showProgress(ctx context.Context) {
	const interval = 5 * time.Second
	for observe.Sleep(ctx, interval) {
		var head, finalized uint64
		var down, syncing int
		for _, n := range r.nodes {
			switch s := n.status(); {
			case s.Down:
				down++
			case s.Syncing:
				syncing++
			case !s.Legacy:
				head, finalized = max(head, s.Head.Height), max(finalized, s.Finalized.Height)
			}
		}
		line := fmt.Sprintf("head %d, finalized %d; of %d nodes %d down, %d syncing", head, finalized, len(r.nodes), down, syncing)
		if r.merchants != nil {
			sent, open, wait := r.merchants.Progress()
			line += fmt.Sprintf("; %d sent, %d open, latest wait %.1fs", sent, open, wait.Seconds())
		}
		r.say("%s", line)
	}
}
