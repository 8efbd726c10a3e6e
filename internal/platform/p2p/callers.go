package p2p

import (
	"errors"
	"net/netip"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/x/rate"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
)

// A host that has lost us calls once a second, and during a one-way cut each call arrives and fails. These rates leave
// an allowance over for the call that follows the cut.
const (
	addressCallsPerSecond, addressCallsBurst = 2, 2 * addressConnectionsMax
	subnetCallsPerSecond, subnetCallsBurst   = subnetConnectionsMax, 4 * subnetConnectionsMax
)

var errCallsTooOften = errors.New("the address calls too often")

// pacedCallers limits the handshakes that others can make us begin. libp2p's own limit also counts our dials, so that
// redialling a lost peer would use up the allowance for that peer's calls.
type pacedCallers struct {
	network.ResourceManager

	calls *rate.Limiter
}

func paceCallers(resources network.ResourceManager) pacedCallers {
	limits := func(addressBits, subnetBits int) []rate.SubnetLimit {
		return []rate.SubnetLimit{
			{PrefixLength: addressBits, Limit: rate.Limit{RPS: addressCallsPerSecond, Burst: addressCallsBurst}},
			{PrefixLength: subnetBits, Limit: rate.Limit{RPS: subnetCallsPerSecond, Burst: subnetCallsBurst}},
		}
	}
	return pacedCallers{resources, &rate.Limiter{SubnetRateLimiter: rate.SubnetLimiter{
		IPv4SubnetLimits: limits(32, 24), IPv6SubnetLimits: limits(56, 48), GracePeriod: time.Minute,
	}}}
}

func (p pacedCallers) OpenConnection(direction network.Direction, usesFile bool, far ma.Multiaddr) (network.ConnManagementScope, error) {
	ip, _ := manet.ToIP(far)
	address, known := netip.AddrFromSlice(ip)
	if direction == network.DirInbound && known && !address.IsLoopback() && !p.calls.Allow(address.Unmap()) {
		return nil, errCallsTooOften
	}
	return p.ResourceManager.OpenConnection(direction, usesFile, far)
}
