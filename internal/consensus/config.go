package consensus

import (
	"log/slog"
	"net/netip"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/driver"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
	"github.com/larchmont-pay/larchmont/internal/platform/timeserver"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Config is what a consensus process is started with. A real node sets the first four fields; the
// rest are seams for tests and rehearsals, and zero leaves each as it is on a real node.
type Config struct {
	Home     home.Home
	Settings home.Settings
	Logger   *slog.Logger
	// Uptime goes with Clock. If it is nil, every start counts as a reboot.
	Uptime clock.Uptime
	// Scale is [tuning.Scale] in a real process. Zero means the smallest machine.
	Scale int

	Clock clock.Clock
	// TimeSource stands for the time servers where time is virtual.
	TimeSource timeserver.Source
	// FS carries all the I/O of chain data.
	FS vfs.FS
	// Sockets carry all that the process says and hears.
	Sockets sockets.Network
	// WrapEngine stands between this process and its client of the engine API.
	WrapEngine func(engineapi.Engine) engineapi.Engine
	// WrapOutbox stands between the driver and the network. The outbox that it is given sends
	// whatever it is handed, unchecked.
	WrapOutbox func(Outbox) Outbox
	// CountAs says at which address a peer is to count as being; see [p2p.Config].
	CountAs func(p2p.PeerID) netip.Addr
	// VersionsBehind makes the process know that many fewer versions of the rules, as an older release would.
	VersionsBehind uint32
	// OnNetwork is given the peer-to-peer host once that has started. It must not block.
	OnNetwork func(*p2p.Host)
}

// Outbox is the way out for what the node's validators sign.
type Outbox = driver.Outbox

func (c *Config) knownVersion() ledger.Version {
	return ledger.NewestVersion - min(ledger.Version(c.VersionsBehind), ledger.NewestVersion)
}
