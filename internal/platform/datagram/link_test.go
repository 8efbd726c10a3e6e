package datagram_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/datagram"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
)

const (
	delay          = 300 * time.Millisecond
	bytesPerSecond = 1_250_000
	// onTime allows for a group's parity, and for the links' grain.
	onTime = delay + 70*time.Millisecond
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A world has one network for TCP and another for datagrams, so that each can be harmed alone.
type world struct {
	*testing.T

	tcp, udp *link.Memory
	hosts    int
}

func play(t *testing.T, test func(*world)) {
	t.Parallel()
	race.Bubble(t, func(t *testing.T) {
		layout := link.Layout{Delays: link.Range{Min: delay, Max: delay}, Nodes: map[string]int{}}
		for node := range 12 {
			layout.Nodes[addressOf(node).String()] = node
		}
		t.Cleanup(func() { time.Sleep(time.Minute) })
		test(&world{T: t, tcp: link.NewMemory(layout), udp: link.NewMemory(layout)})
	})
}

func addressOf(node int) netip.AddrPort {
	return netip.MustParseAddrPort(fmt.Sprintf("10.0.0.%d:%d", node+1, 7000+node))
}

func (w *world) loseOnTCP(share float64, h *host) (lift func()) {
	return w.tcp.Impose(&link.Rule{Targets: map[int]bool{h.node: true}, Layers: link.Engine, Loss: share})
}

// A harm does with an outgoing datagram what it likes.
type harm func(datagram []byte, send func([]byte))

func dropEvery(n int64) harm {
	var count atomic.Int64
	return func(datagram []byte, send func([]byte)) {
		if count.Add(1)%n != 0 {
			send(datagram)
		}
	}
}

type host struct {
	*datagram.Endpoint
	sockets.PacketConn

	node      int
	plug      *link.Plug
	listener  net.Listener
	metrics   *prometheus.Registry
	harm      atomic.Pointer[harm]
	sentBytes atomic.Int64
}

func (w *world) newHost() *host {
	h := &host{node: w.hosts, metrics: prometheus.NewRegistry()}
	w.hosts++
	owner := link.Owner{Address: addressOf(h.node).Addr(), Node: h.node, Layer: link.Engine, Delay: time.Millisecond}
	h.plug, h.PacketConn = w.tcp.Plug(owner), must(w.udp.Plug(owner).ListenUDP(w.Context(), addressOf(h.node)))
	h.listener = must(h.plug.Listen(w.Context(), "tcp", addressOf(h.node).String()))
	h.Endpoint = datagram.New(datagram.Config{BytesPerSecond: bytesPerSecond, Metrics: h.metrics})
	go h.Serve(w.Context(), h)
	return h
}

func (h *host) do(harm harm) { h.harm.Store(&harm) }

func (h *host) WriteToUDPAddrPort(datagram []byte, to netip.AddrPort) (int, error) {
	h.sentBytes.Add(int64(len(datagram)))
	harm := h.harm.Load()
	if harm == nil {
		return h.PacketConn.WriteToUDPAddrPort(datagram, to)
	}
	(*harm)(bytes.Clone(datagram), func(d []byte) { _, _ = h.PacketConn.WriteToUDPAddrPort(d, to) })
	return len(datagram), nil
}

// counted returns the counter that has a label's value, but for those of bytes.
func (h *host) counted(label string) int {
	for _, family := range must(h.metrics.Gather()) {
		for _, m := range family.GetMetric() {
			if family.GetName() != "larchmont_p2p_datagram_bytes_total" && len(m.GetLabel()) == 1 && m.GetLabel()[0].GetValue() == label {
				return int(m.GetCounter().GetValue())
			}
		}
	}
	panic("no counter is labelled " + label)
}

func linkOf(own, far *host) datagram.Link {
	return datagram.Link{Own: addressOf(own.node).String(), Far: addressOf(far.node).String(), Charge: func(int) {}}
}

func (w *world) connect(caller, called *host) (near, far *datagram.Conn) {
	conn := must(caller.plug.DialContext(context.Background(), "tcp", addressOf(called.node).String()))
	dialled := linkOf(caller, called)
	dialled.Dialled = addressOf(called.node)
	near, far = caller.Carry(conn, dialled), called.Carry(must(called.listener.Accept()), linkOf(called, caller))
	w.Cleanup(func() { _, _ = near.Close(), far.Close() })
	time.Sleep(5 * delay) // The tickets cross, and each end tests its path.
	return near, far
}

// talk sends a message every 50 ms, checks that each arrives whole and in order, and returns how long each took.
func (w *world) talk(from, to net.Conn, size int, lasts time.Duration) []time.Duration {
	const every = 50 * time.Millisecond
	took, began := make([]time.Duration, lasts/every), time.Now()
	go func() {
		source, message := rand.NewChaCha8([32]byte{}), make([]byte, size)
		for i := range len(took) {
			time.Sleep(time.Until(began.Add(time.Duration(i) * every)))
			_, _ = source.Read(message)
			_, _ = from.Write(message) // The reader shows a failure.
		}
	}()
	source, wanted, got := rand.NewChaCha8([32]byte{}), make([]byte, size), make([]byte, size)
	for i := range took {
		_, _ = source.Read(wanted)
		if _, err := io.ReadFull(to, got); err != nil || !bytes.Equal(got, wanted) {
			w.Errorf("message %d is not what was sent (%v)", i, err)
			break
		}
		took[i] = time.Since(began) - time.Duration(i)*every
	}
	return took
}

func TestALinkThatLosesNothingIsSentOnlyProbes(t *testing.T) {
	play(t, func(w *world) {
		a, b := w.newHost(), w.newHost()
		near, far := w.connect(a, b)
		if slowest := slices.Max(w.talk(near, far, 3000, 20*time.Second)); slowest > delay+5*time.Millisecond {
			w.Errorf("a message took %v", slowest)
		}
		if census, sent := a.Census(), a.counted("sent")+b.counted("sent"); census != (datagram.Census{Links: 1, Reached: 1}) || sent > 85 {
			w.Errorf("%d datagrams were sent, and the census is %+v", sent, census)
		}
	})
}

func TestLossDelaysNothingOnceItIsNoticedAndTheLinkReturnsToTCPAfterIt(t *testing.T) {
	play(t, func(w *world) {
		a, b := w.newHost(), w.newHost()
		near, far := w.connect(a, b)
		lift := w.loseOnTCP(0.3, b) // So that a stall is certain, and soon.
		a.do(dropEvery(20))
		took := w.talk(near, far, 3000, 30*time.Second)
		if first, later := slices.Max(took), slices.Max(took[80:]); first > 3*time.Second || later > onTime || b.counted("rebuilt") == 0 {
			w.Errorf("messages took up to %v, and %v after the first 4 s; %d shards were rebuilt", first, later, b.counted("rebuilt"))
		}
		lift()
		a.harm.Store(nil)
		for datagram.IsStalled(near, far) { // In one run of fifty, TCP is still waiting to repeat a packet of the first second.
			if slowest := slices.Max(w.talk(near, far, 3000, time.Second)); slowest > onTime {
				w.Fatalf("while TCP was still stalled a message took %v", slowest)
			}
		}
		if slowest := slices.Max(w.talk(near, far, 3000, 15*time.Second)); slowest > onTime || a.Census().Protected+b.Census().Protected > 0 {
			w.Errorf("afterwards a message took %v, and the ends have %+v and %+v", slowest, a.Census(), b.Census())
		}
	})
}

func TestASecondBurstOfLossIsRepairedARoundTripAfterTheFirst(t *testing.T) {
	play(t, func(w *world) {
		a, b := w.newHost(), w.newHost()
		near, far := w.connect(a, b)
		w.protect(a, b, near, far)
		time.AfterFunc(5*time.Second, w.loseOnTCP(1, b))
		began := time.Now()
		a.do(func(d []byte, send func([]byte)) {
			if stretch := time.Since(began) / (200 * time.Millisecond); stretch != 2 && stretch != 4 {
				send(d)
			}
		})
		const timeout = 2*delay + 430*time.Millisecond
		if slowest := slices.Max(w.talk(near, far, 3000, 4*time.Second)); slowest > timeout+2*delay {
			w.Errorf("a message took %v", slowest)
		}
	})
}

// protect has a link lose datagrams until both its ends use them.
func (w *world) protect(a, b *host, near, far net.Conn) {
	a.do(dropEvery(5))
	w.talk(near, far, 100, 5*time.Second)
	a.do(dropEvery(20))
	if time.Sleep(time.Second); a.Census().Protected == 0 || b.Census().Protected == 0 {
		w.Fatalf("the ends have %+v and %+v", a.Census(), b.Census())
	}
}

func TestTCPCarriesAllIfDatagramsAreBlockedFromTheStart(t *testing.T) {
	play(t, func(w *world) {
		a, b := w.newHost(), w.newHost()
		b.do(dropEvery(1))
		near, far := w.connect(a, b)
		slowest := max(slices.Max(w.talk(near, far, 3000, time.Minute)), slices.Max(w.talk(far, near, 3000, time.Minute)))
		if sent := a.counted("sent") + b.counted("sent"); slowest > delay+5*time.Millisecond || sent > 14 || a.Census().Reached+b.Census().Reached > 0 {
			w.Errorf("a message took %v, %d datagrams were sent, and the ends have %+v and %+v", slowest, sent, a.Census(), b.Census())
		}
	})
}

func TestTCPTakesOverFromDatagramsThatStopAndGivesWayWhenTheyReturn(t *testing.T) {
	play(t, func(w *world) {
		a, b := w.newHost(), w.newHost()
		near, far := w.connect(a, b)
		w.protect(a, b, near, far)
		a.do(dropEvery(1))
		took := w.talk(near, far, 3000, 10*time.Second)
		if first, later := slices.Max(took), slices.Max(took[25:]); first > 1500*time.Millisecond || later > onTime || a.Census().Reached > 0 {
			w.Errorf("messages took up to %v, and later %v; the census is %+v", first, later, a.Census())
		}
		a.harm.Store(nil)
		if w.talk(near, far, 100, 20*time.Second); a.Census().Reached == 0 {
			w.Error("the path was not found again")
		}
	})
}

func TestTheStreamIsExactWhateverBecomesOfDatagrams(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			play(t, func(w *world) {
				a, b := w.newHost(), w.newHost()
				near, far := w.connect(a, b)
				w.protect(a, b, near, far)
				w.loseOnTCP(0.02, a)
				a.do(chaos(seed))
				b.do(chaos(seed + 100))
				var back sync.WaitGroup
				back.Go(func() { w.talk(far, near, 700, 5*time.Second) })
				sent, random := make([]byte, 3<<20), rand.New(rand.NewPCG(seed, 1))
				_, _ = rand.NewChaCha8([32]byte{1}).Read(sent)
				go func() {
					for rest := sent; len(rest) > 0; time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond) {
						n, _ := near.Write(rest[:min(len(rest), 1+random.IntN(1<<random.IntN(18)))])
						rest = rest[n:]
					}
					back.Wait()
					_ = near.Close() // What datagrams have lost must still arrive.
				}()
				if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, sent) || b.counted("rebuilt") == 0 {
					w.Errorf("%d bytes came of %d (%v), and %d shards were rebuilt", len(got), len(sent), err, b.counted("rebuilt"))
				}
			})
		})
	}
}

// chaos drops, repeats, reorders and corrupts, more for a higher seed.
func chaos(seed uint64) harm {
	random := rand.New(rand.NewPCG(seed, 0))
	return func(datagram []byte, send func([]byte)) {
		switch random.IntN(40 - 6*int(seed%100)) {
		case 0:
		case 1:
			send(datagram)
			send(datagram)
		case 2:
			time.AfterFunc(time.Duration(random.IntN(400))*time.Millisecond, func() { send(datagram) })
		case 3:
			datagram[random.IntN(len(datagram))]++
			send(datagram)
		default:
			send(datagram)
		}
	}
}

func TestReplaysAndForgeriesAreRefusedAndDrawNoAnswer(t *testing.T) {
	play(t, func(w *world) {
		a, b, third := w.newHost(), w.newHost(), w.newHost()
		var seen [][]byte
		var mu sync.Mutex
		a.do(func(d []byte, send func([]byte)) { mu.Lock(); seen = append(seen, d); mu.Unlock(); send(d) })
		near, far := w.connect(a, b)
		w.talk(near, far, 100, time.Minute)
		time.Sleep(delay) // The last probe may come just behind the last message.
		mu.Lock()
		defer mu.Unlock()
		received, sent := b.counted("received"), b.counted("sent")
		for _, d := range seen {
			_, _ = third.WriteToUDPAddrPort(d, addressOf(b.node))
			d[13]++ // A number that is new.
			_, _ = third.WriteToUDPAddrPort(d, addressOf(b.node))
		}
		time.Sleep(5 * time.Second)
		if len(seen) <= 64 || b.counted("refused") != 2*len(seen) || b.counted("received") != received || b.counted("sent") != sent {
			w.Errorf("of %d, %d were refused, %d received and %d answered",
				2*len(seen), b.counted("refused"), b.counted("received")-received, b.counted("sent")-sent)
		}
	})
}

func TestAPeerThatForgesItsSourceCannotAimDatagramsAtAThirdParty(t *testing.T) {
	play(t, func(w *world) {
		a, b, victim := w.newHost(), w.newHost(), w.newHost()
		near, far := w.connect(a, b)
		w.protect(a, b, near, far)
		lossy := dropEvery(10)
		a.do(func(d []byte, _ func([]byte)) {
			lossy(d, func(d []byte) { _, _ = victim.WriteToUDPAddrPort(d, addressOf(b.node)) })
		})
		w.talk(far, near, 5000, 20*time.Second)
		if got, forged := victim.counted("refused"), b.counted("received"); got == 0 || got > 5 || b.sentBytes.Load() < 2e6 {
			w.Errorf("for %d datagrams the victim got %d, while %d bytes were sent", forged, got, b.sentBytes.Load())
		}
	})
}

func TestDatagramsKeepToThePaceAndTCPCarriesTheRest(t *testing.T) {
	play(t, func(w *world) {
		a := w.newHost()
		var nears, fars []net.Conn
		for range 5 {
			near, far := w.connect(a, w.newHost())
			nears, fars = append(nears, near), append(fars, far)
		}
		a.do(dropEvery(7))
		var talks sync.WaitGroup
		for i := range nears {
			talks.Go(func() {
				if slowest := slices.Max(w.talk(nears[i], fars[i], 25_000, 10*time.Second)); slowest > 2*time.Second {
					w.Errorf("a message took %v", slowest)
				}
			})
		}
		most := int64(0)
		for range 10 {
			before := a.sentBytes.Load()
			time.Sleep(time.Second)
			most = max(most, a.sentBytes.Load()-before)
		}
		if talks.Wait(); most < bytesPerSecond/2 || most > bytesPerSecond+64<<10 {
			w.Errorf("the most sent in a second was %d bytes", most)
		}
	})
}

func TestDatagramsGiveWayToAStandingQueueAndToBulk(t *testing.T) {
	play(t, func(w *world) {
		a, b := w.newHost(), w.newHost()
		near, far := w.connect(a, b)
		w.protect(a, b, near, far)
		if near.Rest(); a.Census().Protected > 0 {
			w.Error("a link that carries bulk is protected")
		}
		if w.talk(near, far, 3000, 5*time.Second); a.Census().Protected == 0 {
			w.Error("it is not protected again")
		}
		lossy := dropEvery(20)
		a.do(func(d []byte, send func([]byte)) { time.AfterFunc(100*time.Millisecond, func() { lossy(d, send) }) })
		if w.talk(near, far, 100, 4*time.Second); a.Census().Protected > 0 || a.counted("queue") == 0 {
			w.Errorf("in a queue of 100 ms the census is %+v", a.Census())
		}
	})
}

func TestDatagramsStayOffALineThatHasOverflowed(t *testing.T) {
	play(t, func(w *world) {
		a, b := w.newHost(), w.newHost()
		near, far := w.connect(a, b)
		w.protect(a, b, near, far)
		overflowing := dropEvery(3)
		a.do(func(d []byte, send func([]byte)) {
			time.AfterFunc(100*time.Millisecond, func() { overflowing(d, send) })
		})
		w.talk(near, far, 3000, time.Second)
		a.do(dropEvery(5))
		if w.talk(near, far, 3000, 20*time.Second); a.Census().Protected+b.Census().Protected > 0 {
			w.Errorf("20 s later the ends have %+v and %+v", a.Census(), b.Census())
		}
		if w.talk(near, far, 3000, 20*time.Second); a.Census().Protected == 0 {
			w.Error("the link is never protected again")
		}
	})
}

func TestCallersAloneCannotMakeAHostProtectItsOtherLinks(t *testing.T) {
	for _, dialled := range []bool{true, false} {
		t.Run(fmt.Sprint(dialled), func(t *testing.T) {
			play(t, func(w *world) {
				h, bystander := w.newHost(), w.newHost()
				w.connect(h, bystander)
				var talks []func()
				for range 2 {
					other := w.newHost()
					var own, theirs net.Conn
					if dialled {
						own, theirs = w.connect(h, other)
					} else {
						theirs, own = w.connect(other, h)
					}
					talks = append(talks, func() { other.do(dropEvery(3)); w.talk(theirs, own, 100, 3*time.Second) })
				}
				var all sync.WaitGroup
				for _, talk := range talks {
					all.Go(talk)
				}
				if all.Wait(); (bystander.Census().Protected == 1) != dialled || h.Census().Protected < 2 {
					w.Errorf("the host has %+v, and the bystander %+v", h.Census(), bystander.Census())
				}
			})
		})
	}
}

func TestAWriteToAHostThatNeverReadsEndsAtItsDeadline(t *testing.T) {
	play(t, func(w *world) {
		a, b := w.newHost(), w.newHost()
		near, far := w.connect(a, b)
		w.protect(a, b, near, far)
		_ = near.SetWriteDeadline(time.Now().Add(8 * time.Second))
		if n, err := near.Write(make([]byte, 16<<20)); !errors.Is(err, os.ErrDeadlineExceeded) || n > 3<<20 {
			w.Errorf("%d bytes were taken, and then came %v", n, err)
		}
	})
}

// After several losses of one packet, TCP waits many seconds before it tries again, though the line has recovered.
func TestALinkDoesNotReturnToATCPThatIsStillStalled(t *testing.T) {
	play(t, func(w *world) {
		a, b := w.newHost(), w.newHost()
		near, far := w.connect(a, b)
		time.AfterFunc(30*time.Second, w.tcp.Impose(&link.Rule{Targets: map[int]bool{b.node: true}, Layers: link.Engine}))
		if slowest := slices.Max(w.talk(near, far, 3000, 45*time.Second)[60:]); slowest > onTime || a.Census().Protected > 0 {
			w.Errorf("after the first 3 s a message took %v, and in the end the census is %+v", slowest, a.Census())
		}
	})
}
