package strangers

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// siegeLasts is how long a stranger keeps at one node's API before it draws another.
	siegeLasts  = 15 * time.Second
	redialAfter = 200 * time.Millisecond
	// dialGap spreads a siege's first connections, so that it is the node that is tested and not the kernel's backlog.
	dialGap = time.Millisecond
)

// besiege keeps some connections open to one target's API at a time, and runs use on each. use
// reports whether the node was seen to read what it sent.
func (s *stranger) besiege(ctx context.Context, connections int, use func(conn net.Conn) (read bool)) {
	targets := slices.DeleteFunc(slices.Clone(s.Targets), func(t Target) bool { return t.API == "" })
	dial := (&net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(sourceAddress(s.number), 0))}).DialContext
	if s.sockets != nil {
		dial = s.sockets.DialContext
	}
	for len(targets) > 0 && ctx.Err() == nil {
		target := targets[rand.N(len(targets))]
		siege, lift := context.WithTimeout(ctx, siegeLasts)
		var callers sync.WaitGroup
		for i := 0; i < connections && sleep(siege, dialGap); i++ {
			callers.Go(func() {
				for ok := true; ok; ok = sleep(siege, redialAfter) {
					conn, err := dial(siege, "tcp", target.API)
					if err != nil {
						continue
					}
					if socket, isTCP := conn.(*net.TCPConn); isTCP {
						_ = socket.SetLinger(0) // Or the machine would run out of ports.
					}
					stop := context.AfterFunc(siege, func() { _ = conn.Close() })
					if use(conn) {
						s.note(target.Node, "connections answered")
					}
					stop()
					_ = conn.Close()
				}
			})
		}
		callers.Wait()
		lift()
	}
}

// get writes a request with no body. Each header must end with CRLF.
func get(conn net.Conn, path, headers string) bool {
	_, err := conn.Write([]byte("GET " + path + " HTTP/1.1\r\nHost: node\r\n" + headers + "\r\n"))
	return err == nil
}

// answered waits for the first byte of an answer.
func answered(conn net.Conn) bool {
	n, _ := conn.Read(make([]byte, 1))
	return n > 0
}

func (s *stranger) feedPath() string { return "/v1/accounts/" + s.Account + "/transfers?limit=1000" }
