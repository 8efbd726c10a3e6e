package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

const (
	serverCores       = 0.25
	linkBitsPerSecond = 20e6
	linkDelay         = 100 * time.Millisecond
	// warmUpSlots let a start's own work end before any vote is timed.
	warmUpSlots = 2
)

// ServingResult is what serving a snapshot did to a node's votes. Its quiet slots are half before
// those in which it served and half after, so that a drift in the machine's speed cancels out. In
// them nodes at the head stand in for the takers, since any peer costs something.
type ServingResult struct {
	Takers int `json:"takers"`
	// MbitPerSecond of accounts reached the takers together, from it and its one peer.
	MbitPerSecond float64 `json:"mbit_per_s"`
	Quiet         Votes   `json:"quiet"`
	Serving       Votes   `json:"serving"`
}

// Votes are kept apart by whose block they are for, since the peer's has a link to cross first.
type Votes struct {
	Own   Timings `json:"own_blocks"`
	Peers Timings `json:"peers_blocks"`
	// Cores is what the server used.
	Cores float64 `json:"cores"`
}

// Timings run from the start of a block's slot.
type Timings struct {
	// Signed is when the server notarized.
	Signed Delays `json:"signed_ms"`
	// Counted is when its peer finalized, for which that vote had to cross the server's uplink.
	Counted Delays `json:"counted_ms"`
}

// Delays are in milliseconds.
type Delays struct {
	Count  int   `json:"count"`
	Median int64 `json:"median"`
	Max    int64 `json:"max"`
}

// layOutServing makes the subject a small validator without which there is no quorum. Every node is
// behind a narrow link, whose proxies run until ctx ends.
func (t *trial) layOutServing(ctx context.Context, dir string, proxies *sync.WaitGroup) error {
	var all []*node
	nodeAt := map[string]int{}
	links := link.NewNetwork(t.Seed, link.Range{Min: linkDelay, Max: linkDelay}, func(address string) (int, bool) {
		i, known := nodeAt[address]
		return i, known
	})
	links.Limit(2+2*t.Takers, linkBitsPerSecond)
	var serves []func()
	defer func() {
		for _, serve := range serves { // Only now is nodeAt complete.
			proxies.Go(serve)
		}
	}()
	for i := range 2 + 2*t.Takers {
		n, err := t.newNode(filepath.Join(dir, fmt.Sprint("node", i)), all[:min(i, 2)])
		if err != nil {
			return err
		}
		all = append(all, n)
		for part, layer := range map[home.Part]link.Layer{home.EnginePart: link.Engine, home.ConsensusPart: link.Consensus} {
			listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
			if err != nil {
				return err
			}
			n.p2p(part).Proxy, nodeAt[n.p2p(part).Listen] = listener.Addr().String(), i
			serves = append(serves, func() { _ = links.Serve(ctx, listener, i, layer) }) // Its node would never be served.
		}
		if t.Uncapped {
			n.settings.Engine.ServeMbitS = 0
		}
		if err := t.furnishServing(n, i); err != nil {
			return err
		}
	}
	t.peers, t.subject, t.takers, t.followers = all[:1], all[1], all[2:2+t.Takers], all[2+t.Takers:]
	t.subject.cores, t.result.Cores = serverCores, serverCores
	return nil
}

// furnishServing gives a taker an old engine and no beacon chain, so it has no payloads to replay.
func (t *trial) furnishServing(n *node, index int) error {
	keys, file := t.history.keys, t.history.file
	if index < 2 {
		return n.furnish(file, t.current, keys[index*len(keys)/2:(index+1)*len(keys)/2])
	}
	if index >= 2+t.Takers {
		return n.furnish(file, t.current, nil)
	}
	n.settings.Engine.SnapshotBeyond = 1
	return errors.Join(n.furnish(file, "", nil), disk.Clone(nil, t.old.DataDir(home.EnginePart), n.home.DataDir(home.EnginePart)))
}

// A spell is some slots, and the CPU that the subject used in them.
type spell struct {
	from, until time.Time
	cpu         time.Duration
}

func (t *trial) watchFor(ctx context.Context, slots int) spell {
	before, _ := t.subject.usage()
	from := time.Now()
	await.Sleep(ctx, time.Duration(slots)*blockTimeMs*time.Millisecond)
	after, _ := t.subject.usage()
	return spell{from, time.Now(), after - before}
}

// inCompany times some slots, once ready holds of nodes that run only meanwhile.
func (t *trial) inCompany(ctx context.Context, nodes []*node, slots int, ready func() bool, ended func() error) (spell, error) {
	for _, n := range nodes {
		if err := n.start(ctx); err != nil {
			return spell{}, err
		}
		defer n.kill()
	}
	for !ready() {
		if !await.Sleep(ctx, pollEvery) || slices.ContainsFunc(t.nodes(), (*node).hasEnded) {
			return spell{}, errors.Join(errors.New("a process has ended, or the nodes never got ready"), ctx.Err())
		}
	}
	timed := t.watchFor(ctx, slots)
	return timed, errors.Join(ended(), ctx.Err())
}

func (t *trial) quietSpell(ctx context.Context) (spell, error) {
	var atHeadSince time.Time
	return t.inCompany(ctx, t.followers, t.Slots/2, func() bool {
		for _, n := range t.followers {
			if status, err := n.Status(ctx); err != nil || status.Syncing || atHeadSince.IsZero() {
				atHeadSince = time.Now()
			}
		}
		return time.Since(atHeadSince) > warmUpSlots*blockTimeMs*time.Millisecond
	}, func() error { return nil })
}

func (t *trial) serving(ctx context.Context) error {
	if err := t.subject.start(ctx); err != nil {
		return err
	}
	if err := t.startPeers(ctx, 2); err != nil {
		return err
	}
	before, err := t.quietSpell(ctx)
	if err != nil {
		return err
	}
	var first, last float64
	during, err := t.inCompany(ctx, t.takers, t.Slots, func() bool {
		first, err = t.sharesTaken(ctx)
		return err == nil
	}, func() error {
		last, err = t.sharesTaken(ctx)
		return err
	})
	if err != nil {
		return fmt.Errorf("%w; if a taker has finished, ask for a larger state or fewer slots", err)
	}
	after, err := t.quietSpell(ctx)
	if err != nil {
		return err
	}
	t.watchFor(ctx, 1) // For the votes of the last slot.

	t.result.Seconds = during.until.Sub(during.from).Seconds()
	t.result.Serving = &ServingResult{
		Takers: t.Takers, MbitPerSecond: (last - first) * float64(t.StateBytes) * 8 / 1e6 / t.result.Seconds,
		Quiet: t.votesIn(before, after), Serving: t.votesIn(during),
	}
	cpu, peakBytes := t.subject.usage()
	t.result.CPUSeconds, t.result.ResidentBytes = cpu.Seconds(), peakBytes
	return ctx.Err()
}

func (n *node) hasEnded() bool { return n.ended.Load() }

// sharesTaken adds up how much of the snapshot each taker has. All must be fetching it.
func (t *trial) sharesTaken(ctx context.Context) (sum float64, err error) {
	for _, taker := range t.takers {
		report, err := taker.Handoff(ctx)
		if err != nil || report.Sync.SnapshotShare == 0 {
			return 0, errors.Join(fmt.Errorf("%s is not fetching a snapshot", taker.home), err)
		}
		sum += report.Sync.SnapshotShare
	}
	return sum, nil
}

func (t *trial) votesIn(spells ...spell) Votes {
	var cpu, wall time.Duration
	for _, s := range spells {
		cpu, wall = cpu+s.cpu, wall+s.until.Sub(s.from)
	}
	server, peer := t.signedIn(t.subject, spells), t.signedIn(t.peers[0], spells)
	timings := func(proposer signatures) Timings {
		return Timings{Signed: delays(server["notarize"], proposer["block"]), Counted: delays(peer["finalize"], proposer["block"])}
	}
	return Votes{Own: timings(server), Peers: timings(peer), Cores: cpu.Seconds() / wall.Seconds()}
}

// signatures holds, by kind and slot, how many milliseconds into that slot a node signed.
type signatures map[string]map[beacon.Slot]int64

// signedIn reads a node's log of what it signed, for the slots that began in the spells.
func (t *trial) signedIn(n *node, spells []spell) signatures {
	signed := signatures{}
	text, _ := os.ReadFile(n.home.SignatureLog())
	for line := range strings.Lines(string(text)) {
		var s struct {
			TimeMs int64 `json:"time_ms"`
			Kind   string
			Slot   beacon.Slot
		}
		if json.Unmarshal([]byte(line), &s) != nil {
			continue
		}
		if signed[s.Kind] == nil {
			signed[s.Kind] = map[beacon.Slot]int64{}
		}
		startMs := int64(t.history.slots.StartMs(s.Slot))
		if slices.ContainsFunc(spells, func(in spell) bool { return in.from.UnixMilli() <= startMs && startMs < in.until.UnixMilli() }) {
			signed[s.Kind][s.Slot] = s.TimeMs - startMs
		}
	}
	return signed
}

func delays(votes, proposals map[beacon.Slot]int64) Delays {
	var all []int64
	for slot := range proposals {
		if delay, voted := votes[slot]; voted {
			all = append(all, delay)
		}
	}
	if len(all) == 0 {
		return Delays{}
	}
	slices.Sort(all)
	return Delays{Count: len(all), Median: all[len(all)/2], Max: all[len(all)-1]}
}
