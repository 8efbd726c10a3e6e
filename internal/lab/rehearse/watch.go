package rehearse

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/observe"
	"github.com/larchmont-pay/larchmont/internal/lab/plan"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

const (
	statusInterval = 200 * time.Millisecond
	costInterval   = 2 * time.Second
	// sparserOnManyHosts stretches both intervals, to keep each host's record small.
	sparserOnManyHosts = 4
	usualSlot          = 2 * time.Second
)

// node is one of this host's nodes.
type node struct {
	*plan.Node
	home              home.Home
	engine, consensus *process
	programs          atomic.Pointer[programs]
	cores             cores
	timeServer        string // Its name.
	// disk is full while a fault changes or copies the chain data. It is not a mutex because its holder
	// sleeps, and a wait for a mutex stops a virtual clock.
	disk chan struct{}

	mu     sync.Mutex
	latest observe.Status
	// seen is written by the watchers, and read once they have stopped.
	seen record.Node
}

func (n *node) holdDisk()    { n.disk <- struct{}{} }
func (n *node) releaseDisk() { <-n.disk }

func (n *node) status() observe.Status {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.latest
}

func (r *run) interval(onOneHost time.Duration) time.Duration {
	if r.manyHosts() {
		return sparserOnManyHosts * onOneHost
	}
	// A scenario that spans days has long slots, and nothing happens much faster than those.
	return onOneHost * max(1, r.plan.Network.Slot.Duration/usualSlot)
}

func (r *run) watchStatus(ctx, fetching context.Context, n *node) {
	const treeBlockTimes = 4
	var syncs syncWatch
	var treeAt time.Time
	defer func() { syncs.see(n, observe.Status{AtMs: time.Now().UnixMilli()}) }()
	// Nodes are asked out of step, so that together they notice an event sooner.
	for pause := rand.N(r.interval(statusInterval)); await.Sleep(ctx, pause); pause = r.interval(statusInterval) {
		s := r.client.Status(fetching, n.Index)
		if fetching.Err() != nil {
			return
		}
		n.mu.Lock()
		n.latest = s
		n.mu.Unlock()
		syncs.see(n, s)
		if s.Legacy && s.Syncing && time.Since(treeAt) >= treeBlockTimes*r.plan.Network.WorkBlockTime.Duration {
			r.archive.ReadTree(fetching, n.Index)
			treeAt = time.Now()
		}
		// In a stall a node names no head, and so no terminal block.
		if _, seen := r.timeline.terminal.time(); !seen && !r.late && s.Syncing && r.client.MostWork(fetching, n.Index) >= r.threshold() {
			r.timeline.terminal.mark(time.Now())
		}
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
	for await.Sleep(ctx, r.interval(statusInterval)) {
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
	// And a node that has missed a postponement has a terminal block of its own.
	if !r.late && (s.Terminal.Hash != "" && !r.postponed || s.TotalWork >= r.threshold()) {
		r.timeline.terminal.mark(at)
	}
	if s.Finalized.Hash != "" {
		r.timeline.finality.mark(at)
	}
}

func (r *run) showProgress(ctx context.Context) {
	const interval = 5 * time.Second
	for await.Sleep(ctx, max(interval, 5*r.plan.Network.Slot.Duration/2)) {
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
