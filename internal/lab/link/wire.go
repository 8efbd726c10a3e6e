package link

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/netns"
)

const (
	// hostsPerThread keeps a thread within one core at the peak load.
	hostsPerThread = 8
	// packetTick is the grain of delivery for packets.
	packetTick = time.Millisecond
	// readsMax bounds one host's turn, so that a busy sender does not hold up deliveries.
	readsMax = 256
)

// A Host is a node in a network namespace of its own.
type Host struct {
	Namespace                 netns.Namespace
	Address                   netip.Addr
	EnginePort, ConsensusPort uint16
}

// wire carries packets between the devices of hosts.
type wire struct {
	devices []int
	// routes is what each thread starts from.
	routes packets
}

func openWire(n *Network, hosts []Host) (*wire, error) {
	w := &wire{routes: packets{Network: n, nodes: map[netip.Addr]int{}, ports: map[netip.AddrPort]port{}}}
	for node, h := range hosts {
		device, err := h.Namespace.OpenDevice()
		if err != nil {
			return nil, fmt.Errorf("open the device of node %d: %w", node, err)
		}
		w.devices, w.routes.nodes[h.Address] = append(w.devices, device), node
		w.routes.ports[netip.AddrPortFrom(h.Address, h.EnginePort)] = port{node, Engine}
		w.routes.ports[netip.AddrPortFrom(h.Address, h.ConsensusPort)] = port{node, Consensus}
	}
	return w, nil
}

// run returns when ctx ends, and says what became of the packets.
func (w *wire) run(ctx context.Context) {
	shares := make([]packets, threadsFor(len(w.devices)))
	var threads sync.WaitGroup
	for i := range shares {
		shares[i] = w.routes
		threads.Go(func() {
			w.carry(ctx, &shares[i], w.devices[i*hostsPerThread:min(len(w.devices), (i+1)*hostsPerThread)])
		})
	}
	threads.Wait()
	var sum tally
	for _, s := range shares {
		sum = tally{sum.carried + s.carried, sum.late + s.late, sum.lost + s.lost, sum.overflowed + s.overflowed}
	}
	for _, device := range w.devices {
		_ = syscall.Close(device)
	}
	if len(w.devices) > 0 {
		fmt.Fprintf(os.Stderr, "the links carried %d packets, %d of them over %v late; faults took %d, and full lines %d\n",
			sum.carried, sum.late, lateAfter, sum.lost, sum.overflowed)
	}
}

func threadsFor(hosts int) int { return (hosts + hostsPerThread - 1) / hostsPerThread }

// carry takes what some hosts send, and delivers it to any.
func (w *wire) carry(ctx context.Context, share *packets, senders []int) {
	buffer := make([]byte, netns.MTU)
	for ; ctx.Err() == nil; time.Sleep(packetTick) {
		for _, device := range senders {
			for range readsMax {
				size, _ := syscall.Read(device, buffer) // The usual error is that there is nothing to read.
				if size <= 0 {
					break
				}
				share.launch(time.Now(), bytes.Clone(buffer[:size]))
			}
		}
		share.land(time.Now(), func(p packet) {
			_, _ = syscall.Write(w.devices[p.to], p.data) // A packet that the kernel refuses is lost.
		})
	}
}
