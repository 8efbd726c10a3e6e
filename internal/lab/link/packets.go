package link

import (
	"cmp"
	"container/heap"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"time"
)

// lateAfter is when a packet counts as held up by the machine, and not by its link.
const lateAfter = 20 * time.Millisecond

// A port is where one process of a node listens.
type port struct {
	node  int
	layer Layer
}

// packets does to IP packets what a network does, and leaves the rest to the kernels at the ends. Unlike a stream, a packet
// that is lost, cut off or met by a full line is simply gone. It has no clock, and is for one goroutine.
type packets struct {
	*Network
	nodes  map[netip.Addr]int
	ports  map[netip.AddrPort]port
	flying byDue
	sent   uint64
	// lastDue is when the last packet that jitter held up will have crossed each path.
	lastDue map[path]time.Time
	tally
}

// tally counts packets by their fate.
type tally struct{ carried, late, lost, overflowed int64 }

type packet struct {
	due  time.Time
	to   int
	data []byte
	// passed is true once it has its place on the receiver's line, or needs none.
	passed bool
	order  uint64
	// A datagram has no headers in its data, and has an address for its [mailbox]'s reader.
	headerBytes int
	address     netip.AddrPort
}

// launch takes a packet that has left a node. One that is no part of a connection between peers goes nowhere.
func (w *packets) launch(now time.Time, data []byte) {
	if p, known := w.pathOf(data); known {
		w.send(now, p, w.delay(p), packet{data: data})
	}
}

func (w *packets) send(now time.Time, p path, delay time.Duration, sent packet) {
	w.sent++
	if p.layer != 0 && w.keepsLineOf(p.from) {
		var fits bool
		if now, fits = w.queue(&w.lines[p.from].up, now, &sent); !fits {
			return
		}
	}
	if w.cut(p) != nil || w.loses(p, now) {
		w.lost++
		return
	}
	sent.due, sent.order, sent.to, sent.passed = w.jitter(p, now.Add(delay), delay), w.sent, p.to, p.layer == 0 || !w.keepsLineOf(p.to)
	heap.Push(&w.flying, sent)
}

// jitter returns when a packet will really have crossed its path.
func (w *packets) jitter(p path, due time.Time, delay time.Duration) time.Time {
	for _, r := range w.inForce.Load().rules {
		if r.Jitter == 0 || !r.touches(p) {
			continue
		}
		r.bites.Add(1)
		if due = due.Add(time.Duration(rand.Float64() * r.Jitter * float64(delay))); r.Reorder {
			continue
		}
		if w.lastDue == nil {
			w.lastDue = map[path]time.Time{}
		}
		if last := w.lastDue[p]; last.After(due) {
			due = last
		}
		w.lastDue[p] = due
	}
	return due
}

// land delivers the packets that are due.
func (w *packets) land(now time.Time, deliver func(packet)) {
	for len(w.flying) > 0 && !w.flying[0].due.After(now) {
		p := heap.Pop(&w.flying).(packet)
		if !p.passed {
			if p.due, p.passed = w.queue(&w.lines[p.to].down, p.due, &p); p.passed {
				heap.Push(&w.flying, p)
			}
			continue
		}
		if w.carried++; now.Sub(p.due) > lateAfter {
			w.late++
		}
		deliver(p)
	}
}

// queue returns when a packet will have passed a line, unless the line's buffer is full.
func (w *packets) queue(l *line, now time.Time, p *packet) (passed time.Time, fits bool) {
	if l.freeAtNs.Load() > now.Add(queueMax).UnixNano() {
		w.overflowed++
		return now, false
	}
	return l.bookOnWire(now, p.headerBytes+len(p.data), w.bitsPerSecond), true
}

// pathOf reads the addresses and ports of TCP or UDP over IPv4, without options.
func (w *packets) pathOf(data []byte) (_ path, known bool) {
	const ipv4, protocolAt, sourceAt, destinationAt, portsAt, tcp, udp = 0x45, 9, 12, 16, 20, 6, 17
	if len(data) < portsAt+4 || data[0] != ipv4 || data[protocolAt] != tcp && data[protocolAt] != udp {
		return path{}, false
	}
	source := netip.AddrPortFrom(netip.AddrFrom4([4]byte(data[sourceAt:])), binary.BigEndian.Uint16(data[portsAt:]))
	destination := netip.AddrPortFrom(netip.AddrFrom4([4]byte(data[destinationAt:])), binary.BigEndian.Uint16(data[portsAt+2:]))
	if called, found := w.ports[destination]; found {
		from, known := w.nodes[source.Addr()]
		return path{from, called.node, called.layer}, known
	}
	called, found := w.ports[source]
	to, known := w.nodes[destination.Addr()]
	return path{called.node, to, called.layer}, found && known
}

func (w *packets) loses(p path, now time.Time) bool {
	for _, r := range w.inForce.Load().rules {
		if r.Loss > 0 && r.touches(p) && w.draw(r, p, now) < r.Loss {
			r.bites.Add(1)
			return true
		}
	}
	return false
}

// draw is new for each packet, or with bursts for each stretch of time on a target's line. A burst then takes all that the
// node is sent, by whichever peer, so that a second route does not hide it.
func (w *packets) draw(r *Rule, p path, now time.Time) float64 {
	if r.Burst == 0 {
		return rand.Float64()
	}
	target := p.to
	if !r.Targets[target] {
		target = p.from
	}
	stretch := uint64(now.UnixNano() / int64(r.Burst))
	return rand.New(rand.NewPCG(w.seed+uint64(target)*goldenRatio, stretch*goldenRatio)).Float64()
}

// byDue is a heap.
type byDue []packet

func (h byDue) Len() int { return len(h) }
func (h byDue) Less(i, j int) bool {
	return cmp.Or(h[i].due.Compare(h[j].due), cmp.Compare(h[i].order, h[j].order)) < 0
}
func (h byDue) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *byDue) Push(p any)   { *h = append(*h, p.(packet)) }

func (h *byDue) Pop() any {
	last := len(*h) - 1
	p := (*h)[last]
	(*h)[last], *h = packet{}, (*h)[:last]
	return p
}
