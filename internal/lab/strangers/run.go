package strangers

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// tactics are all that the lab knows, by the names that a scenario gives them.
func tactics() map[string]func(context.Context, *stranger) {
	return map[string]func(context.Context, *stranger){
		// On both layers.
		"squat": squat, "fill_streams": fillStreams, "drain": drain, "disagree": disagree, "garbage": garbage,
		"false_datagrams": falseDatagrams,
		// On the engine.
		"free_work": freeWork, "false_payloads": falsePayloads, "drip_headers": dripHeaders,
		"false_snapshot": falseSnapshot,
		// On the consensus layer.
		"pad_blocks": padBlocks, "force_checkpoint": forceCheckpoint, "wrong_topic": wrongTopic,
		// On the HTTP API.
		"hold_body": holdBody, "byte_ranges": byteRanges, "hold_waits": holdWaits, "costly_reads": costlyReads,
		"never_read": neverRead,
		// With hash rate.
		"warp_time": warpTime,
	}
}

// Tactics lists the tactics' names.
func Tactics() []string { return slices.Sorted(maps.Keys(tactics())) }

const (
	// lifetime is long enough to be chosen as a peer, and to outlast every timeout of a node's.
	lifetime = 45 * time.Second
	// lifetimeShared applies when there are too few strangers to play all tactics at once.
	lifetimeShared = 8 * time.Second
	// returnAfter is the least time between two identities of one stranger.
	returnAfter = 2 * time.Second
	reportEvery = time.Second
)

// Config describes one fault's strangers.
type Config struct {
	ChainID             wire.Hash
	Slot, WorkBlockTime time.Duration
	Targets             []Target
	// Account is one that is paid often, so that its feed is long.
	Account string
	// Tactic is the only one to play, or empty for all.
	Tactic string
	// Seats has one entry for each stranger. SeatsInAll counts those of other faults too.
	Seats      []Seat
	SeatsInAll int
	// SocketsOf, unless nil, gives a seat other sockets than the system's, at its [Address].
	SocketsOf func(seat int) sockets.Network `json:"-"`
}

// A Target is a node under attack.
type Target struct {
	Node int
	// Engine and Consensus are peer addresses. API is a host:port on loopback, or empty if it is elsewhere.
	Engine, Consensus, API string
}

// A Seat is where one stranger listens, whatever its identity.
type Seat struct {
	Number            int
	Engine, Consensus Listener
}

// A Listener is a host:port to bind, and the one that others are told to dial.
type Listener struct{ Bind, Advertise string }

// A Deed is something that a target has been seen to do for a stranger, and how often since the last report.
type Deed struct {
	Node  int
	What  string
	Count int64
}

// Run attacks until ctx ends. It calls report from one goroutine.
func Run(ctx context.Context, config Config, report func(Deed)) error {
	// Mining is not free, so the tactic that needs it is played only when it is asked for.
	names := slices.DeleteFunc(Tactics(), func(name string) bool { return name == "warp_time" })
	if config.Tactic != "" {
		if names = []string{config.Tactic}; tactics()[config.Tactic] == nil {
			return fmt.Errorf("unknown tactic %q; choose from %v", config.Tactic, Tactics())
		}
	}
	lasts := lifetime
	if len(config.Seats) < len(names) {
		lasts = lifetimeShared
	}
	deeds := &deeds{counts: map[Deed]int64{}}
	var seats sync.WaitGroup
	for i, seat := range config.Seats {
		seats.Go(func() {
			for life := 0; ctx.Err() == nil; life++ {
				// Both steps keep the seats on different tactics and identities, and move each through all tactics.
				name := names[(i+life*step(len(config.Seats), len(names)))%len(names)]
				number := seat.Number + life*config.SeatsInAll
				s := &stranger{Config: config, seat: seat, number: number, tactic: name, deeds: deeds}
				if config.SocketsOf != nil {
					s.sockets = config.SocketsOf(seat.Number)
				}
				s.live(ctx, lasts, tactics()[name])
			}
		})
	}
	for sleep(ctx, reportEvery) {
		deeds.flush(report)
	}
	seats.Wait()
	deeds.flush(report)
	return nil
}

// step is how many tactics further a stranger goes with each life.
func step(seats, tactics int) int {
	if seats < tactics {
		return seats
	}
	return 1
}

type deeds struct {
	mu     sync.Mutex
	counts map[Deed]int64 // The keys have no Count.
	// claimed holds each message that a stranger has taken it on itself to deal with.
	claimed sync.Map
}

// claim reports whether the caller is the first stranger to hear a message.
func (d *deeds) claim(message wire.Hash) (first bool) {
	_, taken := d.claimed.LoadOrStore(message, true)
	return !taken
}

func (d *deeds) add(node int, what string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.counts[Deed{Node: node, What: what}]++
}

func (d *deeds) flush(report func(Deed)) {
	d.mu.Lock()
	counts := d.counts
	d.counts = map[Deed]int64{}
	d.mu.Unlock()
	for deed, count := range counts {
		deed.Count = count
		report(deed)
	}
}

// sleep reports false if ctx ended first.
func sleep(ctx context.Context, span time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(span):
		return true
	}
}
