package datagram_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/platform/datagram"
)

// holdUp makes one datagram in so many late, by enough to look like a queue.
func holdUp(oneIn int64) harm {
	var count atomic.Int64
	return func(d []byte, send func([]byte)) {
		if count.Add(1)%oneIn != 0 {
			send(d)
			return
		}
		time.AfterFunc(80*time.Millisecond, func() { send(d) })
	}
}

func TestNoLinksJitterKeepsTheHostsOtherLinksUnprotectedForLong(t *testing.T) {
	for name, c := range map[string]struct {
		callers, dialled int   // How many of five each have jitter.
		oneIn            int64 // One in five is too rare to become usual.
	}{
		"none": {0, 0, 2}, "a caller": {1, 0, 2}, "all callers": {5, 0, 2}, "a dialled peer": {0, 1, 2}, "two": {0, 2, 2}, "all": {5, 5, 2},
		"all callers, rarely": {5, 0, 5}, "two, rarely": {0, 2, 5},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				a, h := w.newHost(), w.newHost()
				near, far := w.connect(a, h)
				var others []func()
				for i := range 10 {
					other := w.newHost()
					var own, theirs net.Conn
					if i < 5 {
						theirs, own = w.connect(other, h)
					} else {
						own, theirs = w.connect(h, other)
					}
					if i < c.callers || i >= 5 && i-5 < c.dialled {
						other.do(holdUp(c.oneIn))
					}
					others = append(others, func() { w.talk(theirs, own, 100, 72*time.Second) })
				}
				var talks sync.WaitGroup
				defer talks.Wait()
				for _, talk := range others {
					talks.Go(talk)
				}
				time.Sleep(40 * time.Second)
				w.loseOnTCP(0.05, a)
				a.do(dropEvery(20))
				slowest := slices.Max(w.talk(near, far, 3000, 30*time.Second)[200:])
				if a.Census().Protected == 0 || slowest > onTime {
					w.Errorf("after 10 s of loss a message took %v, and the census is %+v", slowest, a.Census())
				}
			})
		})
	}
}

func TestALossyLinkWithJitterOfItsOwnIsProtectedAndStaysSo(t *testing.T) {
	const jitter = 80 * time.Millisecond
	for _, reorder := range []bool{false, true} {
		t.Run(fmt.Sprint(reorder), func(t *testing.T) {
			play(t, func(w *world) {
				a, b := w.newHost(), w.newHost()
				w.udp.Impose(&link.Rule{Targets: map[int]bool{b.node: true}, Layers: link.Engine, Jitter: float64(jitter) / float64(delay), Reorder: reorder})
				near, far := w.connect(a, b)
				w.talk(near, far, 3000, 20*time.Second)
				w.loseOnTCP(0.3, b)
				a.do(dropEvery(20))
				slowest := slices.Max(w.talk(near, far, 3000, time.Minute)[200:])
				if slowest > onTime+jitter || a.counted("queue")+b.counted("queue") > 0 {
					w.Errorf("after 10 s of loss a message took %v, and the census is %+v", slowest, a.Census())
				}
			})
		})
	}
}

// Each spike is far beyond the link's mean delay, and so passes for a queue that may have dropped the packets.
func TestKnownIssueALossyLinkWhoseDelayHasSpikesStaysOnTCP(t *testing.T) {
	play(t, func(w *world) {
		a, b := w.newHost(), w.newHost()
		near, far := w.connect(a, b)
		spikes, loses := holdUp(5), dropEvery(20)
		a.do(spikes)
		w.talk(near, far, 3000, 20*time.Second)
		w.loseOnTCP(0.3, b)
		a.do(func(d []byte, send func([]byte)) { loses(d, func(d []byte) { spikes(d, send) }) })
		var symptom error
		if slowest := slices.Max(w.talk(near, far, 3000, time.Minute)[200:]); slowest > time.Second {
			symptom = fmt.Errorf("after 10 s of loss a message took %v", slowest)
		}
		knownissue.Shows(w, symptom)
	})
}

func TestALossJustAfterAQueueOnAnotherLinkProtectsNothing(t *testing.T) {
	for _, queued := range []bool{false, true} {
		t.Run(fmt.Sprint(queued), func(t *testing.T) {
			play(t, func(w *world) {
				a, other, h := w.newHost(), w.newHost(), w.newHost()
				near, far := w.connect(a, h)
				theirs, own := w.connect(other, h)
				if queued {
					other.do(holdUp(2))
				}
				w.talk(theirs, own, 100, 2*time.Second)
				a.do(dropEvery(2))
				if w.talk(near, far, 3000, 1500*time.Millisecond); (h.Census().Protected == 0) != queued {
					w.Errorf("the census is %+v", h.Census())
				}
			})
		})
	}
}

func TestAStallThatOutlastsTheQueueWhichCausedItProtectsNothing(t *testing.T) {
	for _, queued := range []bool{false, true} {
		t.Run(fmt.Sprint(queued), func(t *testing.T) {
			play(t, func(w *world) {
				a, b := w.newHost(), w.newHost()
				near, far := w.connect(a, b)
				if queued {
					a.do(holdUp(1))
				}
				w.talk(near, far, 3000, time.Second)
				a.harm.Store(nil)
				time.AfterFunc(6*time.Second, w.loseOnTCP(1, b))
				if w.talk(near, far, 3000, 7*time.Second); (b.counted("stall") > 0 && b.counted("received") < 50) != queued {
					w.Errorf("after %d stalls, %d datagrams came", b.counted("stall"), b.counted("received"))
				}
			})
		})
	}
}

func TestALinkThatLosesOnlyDatagramsIsNoSlowerThanTCP(t *testing.T) {
	small := func(d []byte, send func([]byte)) {
		if len(d) < 1000 {
			send(d)
		}
	}
	for name, harm := range map[string]harm{"all": dropEvery(1), "half": dropEvery(2), "the large": small} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				a, b := w.newHost(), w.newHost()
				near, far := w.connect(a, b)
				w.protect(a, b, near, far)
				a.do(harm)
				took := w.talk(near, far, 8000, time.Minute)[60:]
				if slices.Sort(took); slices.Max(took) > onTime {
					w.Errorf("after the first 3 s, half of the messages took %v, and the slowest %v", took[len(took)/2], slices.Max(took))
				}
			})
		})
	}
}

// Each host takes the go-between for its peer, and gets the other's ticket from it.
func TestAPeerCannotTurnOneHostsDatagramsOnAnotherByPassingTicketsOn(t *testing.T) {
	for _, crossed := range []bool{false, true} {
		t.Run(fmt.Sprint(crossed), func(t *testing.T) {
			play(t, func(w *world) {
				h, third, between := w.newHost(), w.newHost(), w.newHost()
				call := func(called *host) (raw net.Conn, theirs *datagram.Conn, ticket []byte) {
					raw = must(between.plug.DialContext(context.Background(), "tcp", addressOf(called.node).String()))
					theirs = called.Carry(must(called.listener.Accept()), linkOf(called, between))
					w.Cleanup(func() { _, _ = raw.Close(), theirs.Close() })
					ticket = make([]byte, datagram.TicketBytes)
					must(io.ReadFull(raw, ticket))
					go func() { _, _ = io.Copy(io.Discard, raw) }()
					go func() { _, _ = io.Copy(io.Discard, theirs) }()
					return raw, theirs, ticket
				}
				toHost, answers, hostsTicket := call(h)
				toThird, _, thirdsTicket := call(third)
				if !crossed {
					thirdsTicket = make([]byte, datagram.TicketBytes)
				}
				must(toHost.Write(thirdsTicket))
				must(toThird.Write(hostsTicket))
				time.Sleep(time.Second)
				// The go-between forges the source of two datagrams.
				feign := datagram.Feigner(hostsTicket, linkOf(between, h))
				_, _ = third.WriteToUDPAddrPort(feign(), addressOf(h.node))
				time.Sleep(5 * time.Second)
				_, _ = third.WriteToUDPAddrPort(feign(), addressOf(h.node))
				for range 200 {
					time.Sleep(50 * time.Millisecond)
					must(answers.Write(make([]byte, 10_000)))
				}
				if sent := h.sentBytes.Load(); sent > 500 {
					w.Errorf("for two datagrams, the third host was sent %d bytes", sent)
				}
			})
		})
	}
}
