// Command crowd takes all that a node's HTTP API lets clients take, from many loopback addresses, and
// keeps it. Point it at one node of a rehearsal, and read that node's memory in the report.
//
//	go run -C experiments/crowd . -node 127.0.0.1:8420 -for 2m
package main

import (
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"
)

var (
	node     = flag.String("node", "127.0.0.1:8420", "the node's API, on loopback")
	duration = flag.Duration("for", time.Minute, "how long to go on")
)

// A role is a number of clients who each send a request, and then never read more than they must.
type role struct {
	clients, perAddress int
	request             func() string
	reads               bool
}

func main() {
	flag.Parse()
	var headers strings.Builder
	for i := range 120 {
		fmt.Fprintf(&headers, "h%d: %s\r\n", i, strings.Repeat("x", 88))
	}
	roles := []role{
		{clients: 14_500, perAddress: 16, reads: true, request: func() string {
			id := make([]byte, 32)
			rand.Read(id)
			return fmt.Sprintf("GET /v1/transfers/%x?wait=5m HTTP/1.1\r\nHost: node\r\n\r\n", id)
		}},
		// The largest request, never finished.
		{clients: 900, perAddress: 1, reads: true, request: func() string {
			return "POST /v1/transfers HTTP/1.1\r\nHost: node\r\nContent-Length: 4096\r\n" + headers.String() + "\r\n" + strings.Repeat(" ", 4000)
		}},
		// More blocks than the kernel will buffer, never read.
		{clients: 100, perAddress: 1, request: func() string {
			return strings.Repeat("GET /v1/blocks/finalized HTTP/1.1\r\nHost: node\r\n\r\n", 8)
		}},
	}
	until, address := time.Now().Add(*duration), 0
	var crowd sync.WaitGroup
	for _, r := range roles {
		for i := range r.clients {
			if i%r.perAddress == 0 {
				address++
			}
			from := net.IPv4(127, 9, byte(address>>8), byte(address))
			crowd.Go(func() { r.play(from, until) })
			time.Sleep(500 * time.Microsecond)
		}
	}
	crowd.Wait()
}

func (r role) play(from net.IP, until time.Time) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from}, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(socket uintptr) { syscall.SetsockoptInt(int(socket), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096) })
	}}
	for ; time.Now().Before(until); time.Sleep(time.Second) {
		conn, err := dialer.Dial("tcp", *node)
		if err != nil {
			continue
		}
		conn.SetDeadline(until)
		io.WriteString(conn, r.request())
		if r.reads {
			conn.Read(make([]byte, 1))
		} else {
			time.Sleep(min(10*time.Second, time.Until(until)))
		}
		conn.Close()
	}
}
