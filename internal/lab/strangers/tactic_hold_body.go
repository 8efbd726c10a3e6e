package strangers

import (
	"context"
	"math/rand/v2"
	"net"
	"strings"
	"time"
)

const (
	holdBodyConnections = 200
	holdBodyPatience    = 20 * time.Millisecond
)

// holdBody asks for a costly page, announces a body that never comes, and hangs up. Go's server does
// not notice a hang-up while a body is unread, so a call that waits for its turn may wait for ever.
func holdBody(ctx context.Context, s *stranger) {
	headers := "Content-Length: 1\r\n" + strings.Repeat("X-Padding: "+strings.Repeat("x", 60)+"\r\n", 100)
	s.besiege(ctx, holdBodyConnections, func(conn net.Conn) bool {
		if rand.N(holdBodyConnections) == 0 { // Now and then it asks properly, to see that the node is reading.
			return get(conn, s.feedPath(), "") && answered(conn)
		}
		_ = conn.SetReadDeadline(time.Now().Add(holdBodyPatience))
		return get(conn, s.feedPath(), headers) && answered(conn)
	})
}
