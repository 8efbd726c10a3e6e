package p2p

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// It also pins that libp2p shows the security layer a connection whose descriptor can be had.
func TestHeldMessagesWaitUntilTheyAreReadOrTheHoldLapses(t *testing.T) {
	for _, dials := range []bool{false, true} {
		sender, receiver := newTestHost(t, nil), newTestHost(t, nil)
		var heard atomic.Int64
		config := StreamConfig{Name: "held/1", MessageBytesMax: 8 << 20, Handle: func(PeerID, []byte) error { heard.Add(1); return nil }}
		stream := sender.Stream(config)
		receiver.Stream(config)
		close(receiver.handlers.opened)
		sender.remember(receiver.self)
		if receiver.remember(sender.self); dials {
			made(receiver.dial(t.Context(), sender.ID()))
		}
		isHeld := func() bool {
			receiver.holder.mu.Lock()
			defer receiver.holder.mu.Unlock()
			return receiver.holder.hold != nil && receiver.holder.hold.readers > 0
		}
		sent := int64(0)
		send := func(size int) { sent++; stream.Send(receiver.ID(), make([]byte, size)) }
		allHeard := func() bool { return heard.Load() == sent }
		send(1)
		eventually(t, "the stream is open", allHeard)

		receiver.HoldReads(time.Hour)
		eventually(t, "the connection is held", func() bool { send(1); return isHeld() })
		send(1)
		if time.Sleep(50 * time.Millisecond); allHeard() {
			t.Fatal("a message was read while it was held")
		}
		eventually(t, "it is read on request", func() bool { receiver.ReadHeld(); return allHeard() })

		eventually(t, "the connection is held again", func() bool { send(1); return isHeld() })
		receiver.ReadPromptly(sender.ID(), time.Hour)
		eventually(t, "it is spared", func() bool { receiver.ReadHeld(); return !isHeld() })
		for range 3 {
			send(1)
			eventually(t, "a host that is spared is read at once", allHeard)
		}

		receiver.ReadPromptly(sender.ID(), 0)
		receiver.ReadPromptly(receiver.ID(), time.Hour)
		eventually(t, "it is held while another is spared", func() bool { send(1); return isHeld() })
		receiver.HoldReads(time.Millisecond)
		send(8 << 20)
		send(1)
		eventually(t, "all is read once the hold has lapsed", allHeard)
	}
}

// Each message is the last that comes until it has been read, so a wake-up that is lost is not made up for by the next.
func TestASocketMissesNoMessageAndNoEndHoweverItIsHeld(t *testing.T) {
	for name, c := range map[string]struct {
		end  func(*net.TCPConn) error
		want error
	}{
		"half closed": {(*net.TCPConn).CloseWrite, nil},
		"closed":      {(*net.TCPConn).Close, nil},
		"reset":       {func(c *net.TCPConn) error { return errors.Join(c.SetLinger(0), c.Close()) }, syscall.ECONNRESET},
	} {
		t.Run(name, func(t *testing.T) {
			host, listener := newTestHost(t, nil), made(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
			defer listener.Close()
			far := made(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)))
			defer far.Close()
			near := newSocket(made(listener.Accept()), &host.holder)
			defer near.Close()
			_ = near.SetReadDeadline(time.Now().Add(2 * time.Minute))
			for range 300 {
				message := make([]byte, 1+rand.IntN(1<<rand.IntN(17)))
				if rand.IntN(3) > 0 {
					host.HoldReads(rand.N(200 * time.Microsecond))
				}
				time.AfterFunc(rand.N(200*time.Microsecond), host.ReadHeld)
				time.AfterFunc(rand.N(200*time.Microsecond), func() { _, _ = far.Write(message) })
				made(io.ReadFull(near, make([]byte, len(message))))
			}
			host.HoldReads(20 * time.Millisecond)
			time.AfterFunc(10*time.Millisecond, func() { _ = c.end(far) })
			if rest, err := io.ReadAll(near); len(rest) > 0 || !errors.Is(err, c.want) {
				t.Errorf("it ended with %d more bytes, and %v", len(rest), err)
			}
		})
	}
}
