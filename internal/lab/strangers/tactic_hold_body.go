package strangers

import (
	"context"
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
		_ = conn.SetReadDeadline(time.Now().Add(holdBodyPatience))
		return send(conn, "GET", s.feedPath(), headers) && answered(conn)
	})
}
