package strangers

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
)

const holdWaitsConnections = 3000

// holdWaits holds long polls for transfers that do not exist. If the room for waits goes to whoever
// came first, merchants lose theirs, and maybe the transfers that they send with them.
func holdWaits(ctx context.Context, s *stranger) {
	s.besiege(ctx, holdWaitsConnections, func(conn net.Conn) bool {
		var id [32]byte
		_, _ = rand.Read(id[:]) // Documented never to fail.
		read := get(conn, fmt.Sprintf("/v1/transfers/%x?wait=10s", id), "") && answered(conn)
		sleep(ctx, beat)
		return read
	})
}
