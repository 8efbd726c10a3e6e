package p2p

import (
	"context"
	"net"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
)

// security is Noise over this package's own sockets. It is the one place at which libp2p shows both a dialled
// connection and an accepted one before it is encrypted.
type security struct {
	*noise.Transport

	host *Host
}

func (h *Host) newSecurity(id protocol.ID, key crypto.PrivKey, muxers []upgrader.StreamMuxer) (*security, error) {
	transport, err := noise.New(id, key, muxers)
	return &security{Transport: transport, host: h}, err
}

func (s *security) SecureInbound(ctx context.Context, conn net.Conn, id PeerID) (sec.SecureConn, error) {
	return s.Transport.SecureInbound(ctx, s.adopt(conn), id)
}

func (s *security) SecureOutbound(ctx context.Context, conn net.Conn, id PeerID) (sec.SecureConn, error) {
	return s.Transport.SecureOutbound(ctx, s.adopt(conn), id)
}

func (s *security) adopt(conn net.Conn) net.Conn {
	s.host.congestion.Store(askForBBR(conn))
	return newSocket(conn, &s.host.holder)
}

// Congestion names TCP's congestion control on the host's newest connection. It is empty until there is one, and outside Linux.
func (h *Host) Congestion() string {
	name, _ := h.congestion.Load().(string)
	return name
}
