package p2p

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	ma "github.com/multiformats/go-multiaddr"
)

func newTestHost(t *testing.T, countAs func(PeerID) netip.Addr) *Host {
	h, err := New(Config{
		Layer: "test", Identity: NewIdentity(), Listen: "127.0.0.1:0", TestNetwork: true, CountAs: countAs,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(h.Close)
	return h
}

// The victim is not running, so it reads nothing, and all that the attacker can write sits in its windows.
func TestOneSubnetCanMakeAHostHoldOnlyItsQuotaUnread(t *testing.T) {
	t.Parallel()
	victim := newTestHost(t, func(PeerID) netip.Addr { return netip.MustParseAddr("203.0.113.9") })
	victim.Serve(ServiceConfig{Name: "slow/1"})
	var held atomic.Int64
	var writers sync.WaitGroup
	junk := make([]byte, 1<<20)
	var streams []*outbound
	var written []*atomic.Int64
	for range 5 {
		attacker := newTestHost(t, nil)
		attacker.remember(victim.self)
		for range 60 {
			stream, err := attacker.open(t.Context(), victim.ID(), attacker.protocol("slow/1"))
			if err != nil {
				break
			}
			count := new(atomic.Int64)
			streams, written = append(streams, stream), append(written, count)
			writers.Go(func() {
				_ = stream.SetWriteDeadline(time.Now().Add(time.Second))
				n, _ := stream.Write(junk)
				count.Store(int64(n))
			})
		}
	}
	writers.Wait()
	for i, stream := range streams {
		if !stream.Conn().IsClosed() {
			held.Add(written[i].Load())
		}
	}
	if held.Load() == 0 || held.Load() > subnetWindowBytesMax {
		t.Errorf("the victim holds %d MiB", held.Load()>>20)
	}
}

// libp2p looks for a transport for each of a host's addresses, and on one path does so twice and trusts
// the second look. The many addresses here widen the moment in which closing can fall between the two.
func TestClosingAHostWhileItDialsDoesNotPanic(t *testing.T) {
	t.Parallel()
	var locations []ma.Multiaddr
	for n := range 400 {
		locations = append(locations, ma.StringCast(fmt.Sprintf("/ip4/127.0.%d.%d/tcp/1", n/200, 1+n%200)))
	}
	for range 10 {
		h := newTestHost(t, nil)
		ctx, stop := context.WithCancel(t.Context())
		var dials sync.WaitGroup
		for range 8 {
			gone := NewIdentity().PeerID()
			h.libp2p.Peerstore().AddAddrs(gone, locations, time.Hour)
			dials.Go(func() {
				for ctx.Err() == nil {
					if _, err := h.dial(ctx, gone); err == nil {
						t.Error("reached a host that does not exist")
					}
				}
			})
		}
		time.Sleep(rand.N(time.Millisecond))
		h.Close()
		stop()
		dials.Wait()
	}
}
