package peers

import (
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

const (
	// unreachable is the number of hops that stands for no path, as in RIP.
	unreachable = 16
	// From doubtHops on an engine repeats itself, and for repeatFor after, since a lost message could then mislead.
	doubtHops, repeatFor = 4, time.Minute
)

// Route finds whether a chain of peers leads to an engine that builds blocks, by distance vector. Each engine tells its peers
// how many hops away the nearest is. Engines that have only each other count up, until they reach [unreachable].
//
// A peer that has said nothing, as none of the second release does, counts as a builder. So one honest peer with a path is enough.
type Route struct {
	host   *p2p.Host
	stream *p2p.Stream

	mu                    sync.Mutex // Guards the fields below.
	heard, told           map[p2p.PeerID]uint8
	doubtedAt, repeatedAt time.Time
}

func newRoute(host *p2p.Host) *Route {
	r := &Route{host: host, heard: map[p2p.PeerID]uint8{}, told: map[p2p.PeerID]uint8{}}
	r.stream = host.Stream(p2p.StreamConfig{Name: "hops/1", MessageBytesMax: 1, QueueBytesMax: 1, PerSecond: 2, Burst: 10, Handle: r.receive})
	host.WatchPeers(func(id p2p.PeerID, joined bool) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if delete(r.told, id); !joined {
			delete(r.heard, id)
		}
	})
	return r
}

func (r *Route) receive(from p2p.PeerID, message []byte) error {
	if len(message) != 1 || message[0] > unreachable {
		return fmt.Errorf("%w: %x is no number of hops", p2p.ErrMisbehaved, message)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heard[from] = message[0]
	return nil
}

// Update is called every second, with whether this engine counts as a builder. It reports whether there is a path to one.
func (r *Route) Update(isBuilder bool) bool {
	peers, hops := r.host.Peers(), uint8(unreachable)
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.heard, func(id p2p.PeerID, _ uint8) bool { return !r.host.Connected(id) })
	for _, id := range peers {
		hops = min(hops, r.heard[id]+1)
	}
	if isBuilder {
		hops = 0
	} else if hops >= doubtHops {
		r.doubtedAt = time.Now()
	}
	repeat := time.Since(r.doubtedAt) < repeatFor && time.Since(r.repeatedAt) >= repeatEvery
	if repeat {
		r.repeatedAt = time.Now()
	}
	for _, id := range peers {
		if (repeat || r.told[id] != hops) && r.stream.ListedBy(id) {
			r.told[id] = hops
			r.stream.Send(id, []byte{hops})
		}
	}
	return hops < unreachable
}
