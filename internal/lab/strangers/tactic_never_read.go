package strangers

import (
	"context"
	"math/rand/v2"
	"net"
)

const (
	neverReadConnections = 64
	neverReadPipelined   = 30
)

// neverRead asks for long answers and streams, and reads only their first byte. Whatever a node holds
// for an answer until it has been written, a turn or memory, it then holds for as long as we like.
func neverRead(ctx context.Context, s *stranger) {
	s.besiege(ctx, neverReadConnections, func(conn net.Conn) bool {
		if socket, isTCP := conn.(*net.TCPConn); isTCP {
			_ = socket.SetReadBuffer(1)
		}
		path, headers := "/v1/blocks/head", ""
		if rand.N(2) == 0 {
			path, headers = s.feedPath(), "Accept: text/event-stream\r\n"
		}
		for range neverReadPipelined {
			get(conn, path, headers)
		}
		read := answered(conn)
		for sleep(ctx, beat) && get(conn, path, headers) { // Until either end closes the connection.
		}
		return read
	})
}
