package execution

import (
	"context"
	"log/slog"
	"net/netip"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/miner"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
)

// Config is what an engine is started with. The first three fields are required; the rest are
// seams for tests and rehearsals, and nil leaves each as it is on a real node.
type Config struct {
	Home     home.Home
	Settings home.Settings
	Logger   *slog.Logger
	// Scale is [tuning.Scale] in a real process. Zero means the smallest machine, so that no test depends on where it runs.
	Scale int

	Clock clock.Clock
	// FS carries all the I/O of chain data.
	FS vfs.FS
	// Sockets carry all that the process says and hears.
	Sockets sockets.Network
	// WrapEngine stands between the engine API's server and the engine.
	WrapEngine func(engineapi.Engine) engineapi.Engine
	// Mine runs in place of [miner.Run]. The engine goes on when it returns.
	Mine func(ctx context.Context, chain miner.Chain)
	// CountAs says at which address a peer is to count as being; see [p2p.Config].
	CountAs func(p2p.PeerID) netip.Addr
	// OnNetwork is given the peer-to-peer host once that has started. It must not block.
	OnNetwork func(*p2p.Host)
}
