package p2p

import (
	"context"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/transport"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
)

// TransportOver has libp2p speak TCP over sockets that are not the system's, which its own transport
// cannot do. Encryption, streams, bans and every limit lie above a transport, and so stay as they are.
func TransportOver(given sockets.Network, upgrader transport.Upgrader, limits network.ResourceManager) transport.Transport {
	return &socketsTransport{given, upgrader, limits}
}

type socketsTransport struct {
	sockets  sockets.Network
	upgrader transport.Upgrader
	limits   network.ResourceManager
}

func (*socketsTransport) Protocols() []int { return []int{ma.P_TCP} }
func (*socketsTransport) Proxy() bool      { return false }

func (*socketsTransport) CanDial(location ma.Multiaddr) bool {
	_, err := location.ValueForProtocol(ma.P_TCP)
	return err == nil
}

func (t *socketsTransport) Listen(location ma.Multiaddr) (transport.Listener, error) {
	address, err := manet.ToNetAddr(location)
	if err != nil {
		return nil, err
	}
	plain, err := t.sockets.Listen(context.Background(), "tcp", address.String())
	if err != nil {
		return nil, err
	}
	listener, err := manet.WrapNetListener(plain)
	if err != nil {
		return nil, err
	}
	return t.upgrader.UpgradeGatedMaListener(t, t.upgrader.GateMaListener(listener)), nil
}

func (t *socketsTransport) Dial(ctx context.Context, to ma.Multiaddr, id peer.ID) (transport.CapableConn, error) {
	scope, err := t.limits.OpenConnection(network.DirOutbound, true, to)
	if err != nil {
		return nil, err
	}
	conn, err := t.connect(ctx, to)
	if err != nil {
		scope.Done()
		return nil, err
	}
	return t.upgrader.Upgrade(ctx, t, conn, network.DirOutbound, id, scope) // It ends the scope if it fails.
}

func (t *socketsTransport) connect(ctx context.Context, to ma.Multiaddr) (manet.Conn, error) {
	address, err := manet.ToNetAddr(to)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	plain, err := t.sockets.DialContext(ctx, "tcp", address.String())
	if err != nil {
		return nil, err
	}
	return manet.WrapNetConn(plain)
}
