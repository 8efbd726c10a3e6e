package p2p

import (
	"testing"
	"testing/synctest"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
)

type openConn struct {
	network.Conn

	peer PeerID
}

func (c *openConn) RemotePeer() PeerID { return c.peer }
func (c *openConn) IsClosed() bool     { return false }

func TestACopyOfAHostGossipsOnlyOnceTheOriginalHasGone(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		var s speakers
		original := &openConn{peer: "a"}
		leaveFirst, _ := s.enter(t.Context(), original)
		leaveSecond, _ := s.enter(t.Context(), original)
		s.enter(t.Context(), &openConn{peer: "b"})
		copyEntered := make(chan bool, 1)
		go func() {
			_, entered := s.enter(t.Context(), &openConn{peer: "a"})
			copyEntered <- entered
		}()
		leaveFirst()
		if synctest.Wait(); len(copyEntered) > 0 {
			t.Fatal("the copy displaced the original")
		}
		if leaveSecond(); !<-copyEntered {
			t.Error("the copy never had its turn")
		}
	})
}
