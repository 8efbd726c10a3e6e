package p2p

import (
	"context"
	"net"

	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
)

// security is Noise over this package's own sockets. It is the one place at which libp2p shows both a dialled
// connection and an accepted one before it is encrypted.
type security struct {
	*noise.Transport

	host *Host
}

func (s *security) SecureInbound(ctx context.Context, conn net.Conn, id PeerID) (sec.SecureConn, error) {
	return s.secure(ctx, conn, id, s.Transport.SecureInbound)
}

func (s *security) SecureOutbound(ctx context.Context, conn net.Conn, id PeerID) (sec.SecureConn, error) {
	return s.secure(ctx, conn, id, s.Transport.SecureOutbound)
}

// A securedConn remembers the socket beneath it.
type securedConn struct {
	sec.SecureConn

	socket net.Conn
}

func (s *security) secure(
	ctx context.Context, conn net.Conn, id PeerID, shakeHands func(context.Context, net.Conn, PeerID) (sec.SecureConn, error),
) (sec.SecureConn, error) {
	socket := newSocket(conn, &s.host.holder)
	if kernel, is := socket.(interface{ CongestionInLoss() string }); is && s.host.Congestion() != "bbr" {
		s.host.congestion.Store(kernel.CongestionInLoss())
	}
	secured, err := shakeHands(ctx, socket, id)
	if err != nil {
		return nil, err
	}
	if held, is := socket.(interface{ leadsTo(far PeerID) }); is {
		held.leadsTo(secured.RemotePeer())
	}
	return &securedConn{SecureConn: secured, socket: socket}, nil
}

// Congestion names the congestion control that TCP has while it loses packets. It is empty until there is a connection, and outside Linux.
func (h *Host) Congestion() string {
	name, _ := h.congestion.Load().(string)
	return name
}
