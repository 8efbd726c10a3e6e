package p2p

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"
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
	victim := newTestHost(t, func(PeerID) netip.Addr { return netip.MustParseAddr("203.0.113.9") })
	victim.Serve(ServiceConfig{Name: "slow/1"})
	var held, sent atomic.Int64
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
	for i := range streams {
		sent.Add(written[i].Load())
	}
	if sent.Load() == 0 {
		t.Fatal("nothing was sent")
	}
	// A write returns once it is queued, so the victim may have yet to see what makes it hang up.
	eventually(t, "the victim holds no more than its budget", func() bool {
		held.Store(0)
		for i, stream := range streams {
			if !stream.Conn().IsClosed() {
				held.Add(written[i].Load())
			}
		}
		return held.Load() <= heldBytesMax
	})
}

// libp2p looks twice for the transport of an address when a dial is forced, and trusts the second
// look. It asks the gater in between, which is where this test has the host close.
func TestClosingAHostWhileItDialsDoesNotPanic(t *testing.T) {
	h, other := newTestHost(t, nil), newTestHost(t, nil)
	h.remember(other.self)
	h.bans.onDial = func() { _ = h.libp2p.Network().Close() }
	if _, err := h.dial(t.Context(), other.ID()); err == nil {
		t.Error("a closed host made a connection")
	}
}
