package strangers

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
)

const (
	costlyReadsConnections = 32
	costlyReadsHeights     = 64
)

// costlyReads asks for long pages, whole blocks and old balances. They may take the turns that
// receipts need, or a lock that the next block needs.
func costlyReads(ctx context.Context, s *stranger) {
	s.besiege(ctx, costlyReadsConnections, func(conn net.Conn) bool {
		return keepAsking(ctx, conn, func() bool {
			height := rand.N(costlyReadsHeights)
			paths := []string{
				s.feedPath(), fmt.Sprint("/v1/blocks/", height), fmt.Sprint("/v1/accounts/", s.Account, "?at=", height),
			}
			return get(conn, paths[rand.N(len(paths))], "")
		})
	})
}
