package signer

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
)

// slowing delays all that is sent to one address by a tenth of the connection's age.
type slowing struct {
	sockets.Network

	address string
}

func (s slowing) DialContext(ctx context.Context, kind, address string) (net.Conn, error) {
	conn, err := s.Network.DialContext(ctx, kind, address)
	if err != nil || address != s.address {
		return conn, err
	}
	return &slowingConn{Conn: conn, openedAt: time.Now()}, nil
}

type slowingConn struct {
	net.Conn

	openedAt time.Time
	written  chan struct{} // Closed once the last write has gone out.
}

func (c *slowingConn) Write(data []byte) (int, error) {
	held, before, written := slices.Clone(data), c.written, make(chan struct{})
	c.written = written
	time.AfterFunc(time.Since(c.openedAt)/10, func() {
		defer close(written)
		if before != nil {
			<-before
		}
		_, _ = c.Conn.Write(held) // The reader learns of a broken link.
	})
	return len(data), nil
}

func TestASignerMovesFromALinkThatSlowsGradually(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		b := newBench(t, 2)
		b.config.Sockets = slowing{Network: sockets.OrSystem(b.config.Sockets), address: b.config.Nodes[0].Address}
		b.start()
		b.served(b.fronts[0])
		began := time.Now()
		b.served(b.fronts[1])
		if took := time.Since(began); took > 15*time.Second {
			t.Errorf("it stayed for %s", took)
		}
	})
}
