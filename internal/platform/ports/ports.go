// Package ports shares loopback ports among the devnets, rehearsals and tests on one machine.
//
// Finding a free port is not enough: it is free again before its process starts, and whenever that
// process is down. So ports come in bands, and a band belongs to whoever listens on its first port.
// The kernel settles who that is, and ends the claim when its holder dies.
package ports

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
)

const (
	bandPorts = 128
	// The usual first port that a system gives to outgoing connections, and the lowest that leaves room for bands.
	outgoingUsual, outgoingLeast = 32768, 8192
)

// span is where the bands lie: below the ports of outgoing connections, which would otherwise take
// a claimed port while its process is down. Some Linux machines begin those lower than usual.
func span() (from, below int) {
	below = outgoingUsual
	if text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		var first int
		if _, err := fmt.Sscan(string(text), &first); err == nil && first >= outgoingLeast {
			below = min(below, first/(2*bandPorts)*(2*bandPorts))
		}
	}
	return below / 2, below
}

// Claim holds ports that no other Claim, in any process, is given. The zero value holds none.
type Claim struct {
	mu          sync.Mutex
	bands       []net.Listener
	next, below int // What is left of the newest band.
}

// Take returns the first of count consecutive ports, which stay the caller's until Release.
func (c *Claim) Take(count int) (first int, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if count >= bandPorts {
		return 0, errors.New("more consecutive ports than a band holds")
	}
	if c.next+count > c.below && !c.addBand() {
		return 0, errors.New("too few loopback ports are free; run fewer nodes on this machine")
	}
	c.next += count
	return c.next - count, nil
}

// Release gives back every port.
func (c *Claim) Release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, band := range c.bands {
		_ = band.Close()
	}
	c.bands, c.next, c.below = nil, 0, 0
}

// Address is a loopback port as host:port.
func Address(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

func (c *Claim) addBand() bool {
	from, below := span()
	for _, band := range rand.Perm((below - from) / bandPorts) {
		first := from + band*bandPorts
		listener, err := net.Listen("tcp", Address(first))
		if err != nil {
			continue
		}
		if !free(first+1, first+bandPorts) { // A stranger, or the orphan of an earlier holder.
			_ = listener.Close()
			continue
		}
		c.bands, c.next, c.below = append(c.bands, listener), first+1, first+bandPorts
		return true
	}
	return false
}

func free(from, below int) bool {
	for port := from; port < below; port++ {
		listener, err := net.Listen("tcp", Address(port))
		if err != nil {
			return false
		}
		_ = listener.Close()
	}
	return true
}
