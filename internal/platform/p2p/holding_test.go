package p2p

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/protocol"
)

// heldSlackBytes allows for what the attackers themselves hold, and for connections and goroutines.
const heldSlackBytes = 16 << 20

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// A siege is a victim that takes one message of "slow/1" a minute from each subnet, and an honest caller.
type siege struct {
	*testing.T

	victim, honest *Host
	subnets        sync.Map // The last byte but one of each attacker's address.
	heard          chan []byte
}

func newSiege(t *testing.T) *siege {
	s := &siege{T: t, honest: newTestHost(t, nil), heard: make(chan []byte, 1)}
	s.victim = newTestHost(t, func(id PeerID) (address netip.Addr) {
		if subnet, hostile := s.subnets.Load(id); hostile {
			address = netip.AddrFrom4([4]byte{203, 0, subnet.(byte), 9})
		}
		return address
	})
	s.victim.Stream(StreamConfig{Name: "slow/1", MessageBytesMax: 4 << 20, PerSecond: 1.0 / 60, Burst: 1,
		Handle: func(PeerID, []byte) error { return nil }})
	s.victim.Stream(StreamConfig{Name: "quick/1", MessageBytesMax: 4 << 20,
		Handle: func(_ PeerID, message []byte) error { s.heard <- message; return nil }})
	close(s.victim.handlers.opened)
	s.honest.remember(s.victim.self)
	return s
}

func (s *siege) attacker(subnet int) *Host {
	h := newTestHost(s.T, nil)
	h.end() // Or its own gossip would replace the test's stream.
	s.subnets.Store(h.ID(), byte(subnet))
	h.remember(s.victim.self)
	return h
}

// send writes in frames of one size, until the victim has taken all or has hung up.
func (s *siege) send(from *Host, name protocol.ID, all []byte, frameBytes int) {
	stream, err := from.open(s.Context(), s.victim.ID(), name)
	for ; err == nil && len(all) > 0; all = all[min(frameBytes, len(all)):] {
		_, err = stream.Write(all[:min(frameBytes, len(all))])
	}
	// Frames are read in order, so once another stream has been refused they have all arrived.
	if err == nil {
		if probe, err := stream.Conn().NewStream(s.Context()); err == nil {
			_, _ = probe.Read(make([]byte, 1))
			_ = probe.Reset()
		}
	}
}

// withstands runs an attack from some hosts of each of four subnets. It must not cost the honest caller its connection.
func (s *siege) withstands(hostsEach int, attack func(from *Host)) {
	lane, err := s.honest.open(s.Context(), s.victim.ID(), s.honest.protocol("quick/1"))
	if err != nil {
		s.Fatal(err)
	}
	isHeard := func() {
		if _, err := lane.Write(appendFrame(nil, make([]byte, 1<<20))); err != nil {
			s.Fatal(err)
		}
		s.await("the honest caller is heard", func() bool { return len(s.heard) > 0 })
		<-s.heard
	}
	isHeard()
	var attackers []*Host
	for i := range 4 * hostsEach {
		attackers = append(attackers, s.attacker(i%4))
	}
	before := liveHeap()
	var attacks sync.WaitGroup
	for _, attacker := range attackers {
		attacks.Go(func() { attack(attacker) })
	}
	attacks.Wait()
	s.await("the victim holds no more than its budget", func() bool {
		grown := liveHeap() - before
		s.Logf("the heap has grown by %d MiB", grown>>20)
		return grown < heldBytesMax+heldSlackBytes
	})
	isHeard()
}

func (s *siege) await(what string, holds func() bool) {
	s.Helper()
	for deadline, pause := time.Now().Add(30*time.Second), time.Millisecond; !holds(); pause = min(2*pause, 4*time.Second) {
		if time.Now().After(deadline) {
			s.Fatalf("gave up waiting until %s", what)
		}
		time.Sleep(pause)
	}
}

// These measure the heap, so they do not run in parallel.
func TestUnreadBytesStayWithinTheBudgetWhateverFramesBringThem(t *testing.T) {
	emptyMessages := make([]byte, 240<<10)
	for name, frameBytes := range map[string]int{"large frames": 16 << 10, "one-byte frames": 1} {
		t.Run(name, func(t *testing.T) {
			s := newSiege(t)
			s.withstands(2, func(from *Host) { s.send(from, from.protocol("slow/1"), emptyMessages, frameBytes) })
		})
	}
}

func TestMessagesThatNeverEndStayWithinTheBudget(t *testing.T) {
	const size = 4 << 20
	for name, head := range map[protocol.ID][]byte{
		"/larchmont/quick/1":   binary.LittleEndian.AppendUint32(nil, size),
		pubsub.GossipSubID_v13: binary.AppendUvarint(nil, size),
	} {
		t.Run(string(name), func(t *testing.T) {
			s, unfinished := newSiege(t), bytes.Join([][]byte{head, make([]byte, size-1)}, nil)
			s.withstands(3, func(from *Host) {
				s.victim.mu.Lock()
				s.victim.protected[from.ID()]++ // Its gossip is heeded, as a peer's is.
				s.victim.mu.Unlock()
				s.send(from, name, unfinished, 64<<10)
			})
		})
	}
}

// Subnets fill the budget evenly, so an honest caller that has more unread than any of them is the one to go.
func TestAnHonestCallerThatIsShedAmongManySubnetsIsHeardAgainAtOnce(t *testing.T) {
	const subnets, eachBytes, honestBytes = 22, 1 << 20, 4 << 20
	s := newSiege(t)
	quick := s.honest.protocol("quick/1")
	unfinished := func(size int) []byte { return appendFrame(nil, make([]byte, size))[:size] }
	for subnet := range subnets {
		s.send(s.attacker(subnet), quick, unfinished(eachBytes), 64<<10)
	}
	shed, err := s.honest.dial(t.Context(), s.victim.ID()) // It may have another by the time that we look.
	if err != nil {
		t.Fatal(err)
	}
	s.send(s.honest, quick, unfinished(honestBytes), 64<<10)
	s.await("it has lost its connection", shed.IsClosed)

	s.send(s.honest, quick, appendFrame(nil, make([]byte, eachBytes/4)), 64<<10)
	s.await("it is heard again", func() bool { return len(s.heard) > 0 })
}

// A subnet may connect anew each second, so what a closed connection leaves behind would add up without end.
func TestAClosedConnectionLeavesNoHandlerWaitingForItsTurn(t *testing.T) {
	s := newSiege(t)
	waiting := func() int {
		stacks := make([]byte, 8<<20)
		return bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("rate.(*Limiter).wait("))
	}
	attacker := s.attacker(0)
	s.send(attacker, attacker.protocol("slow/1"), make([]byte, 240<<10), 16<<10)
	s.await("a handler waits", func() bool { return waiting() > 0 })
	attacker.Close()
	s.await("it has ended", func() bool { return waiting() == 0 })
}

func TestWhatHasBeenReadOrClosedIsNoLongerCharged(t *testing.T) {
	s := newSiege(t)
	var heard atomic.Int64
	s.victim.Stream(StreamConfig{Name: "many/1", MessageBytesMax: 1 << 20, PerSecond: 1e6,
		Handle: func(PeerID, []byte) error { heard.Add(1); return nil }})
	lane, err := s.honest.open(t.Context(), s.victim.ID(), s.honest.protocol("many/1"))
	const messages = 2000 // Together they are over twice the budget.
	for i := 0; i < messages && err == nil; i++ {
		_, err = lane.Write(appendFrame(nil, make([]byte, i*37)))
	}
	if err != nil {
		t.Fatal(err)
	}
	s.await("all are heard", func() bool { return heard.Load() == messages })
	conn := s.victim.libp2p.Network().ConnsToPeer(s.honest.ID())[0]
	_ = lane.Close()
	s.await("nothing is held", func() bool { return accountOf(conn).budget.bytes.Load() == 0 })
	if conn.IsClosed() {
		t.Error("the connection was closed")
	}
}
