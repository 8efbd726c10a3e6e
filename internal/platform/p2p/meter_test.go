package p2p

import (
	"encoding/binary"
	"errors"
	"sync/atomic"
	"testing"
)

// rawConn is a caller's connection with no yamux above it.
type rawConn struct {
	*testing.T
	*meteredConn
}

func newRawConn(t *testing.T) rawConn {
	return rawConn{t, &meteredConn{
		first: &firstWindow{widening: new(widening)}, account: new(budget).open(t.Context(), Subnet{}, nil),
		discarded: new(atomic.Int64), meters: map[uint32]*meter{}, nextID: 2,
	}}
}

func (c rawConn) frame(kind byte, flags uint16, id, length uint32) error {
	header := binary.BigEndian.AppendUint16([]byte{0, kind}, flags)
	bytes, err := c.follow(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(header, id), length))
	c.account.add(bytes)
	return err
}

func (c rawConn) wantHeld(bytes int) {
	c.Helper()
	if c.account.bytes != bytes {
		c.Errorf("%d bytes are charged, want %d", c.account.bytes, bytes)
	}
}

func TestAResetStreamIsChargedUntilItsHandlerEndsThoughItsIdIsUsedAgain(t *testing.T) {
	c := newRawConn(t)
	var handled []*meter
	for range 3 {
		if err := errors.Join(c.frame(yamuxData, yamuxSYN, 1, 1), c.frame(yamuxWindowUpdate, yamuxRST, 1, 0)); err != nil {
			t.Fatal(err)
		}
		handled = append(handled, c.accepted(1))
	}
	for i, m := range handled {
		c.wantHeld((3 - i) * (resetStreamBytes + bufferBytes(1)))
		c.forget(m)
	}
	c.wantHeld(0)
}

// Yamux must accept no stream that has no meter.
func TestAConnectionEndsAtAStreamThatCannotBeFollowed(t *testing.T) {
	for name, c := range map[string]struct{ opened, next uint32 }{
		"an id of ours": {0, 2}, "an id that waits already": {1, 1}, "too many": {unacceptedMax, 2*unacceptedMax + 1},
	} {
		conn := newRawConn(t)
		for i := range c.opened {
			if err := conn.frame(yamuxWindowUpdate, yamuxSYN, 2*i+1, 0); err != nil {
				t.Fatal(err)
			}
		}
		if conn.frame(yamuxWindowUpdate, yamuxSYN, c.next, 0) == nil {
			t.Errorf("%s: the connection goes on", name)
		}
	}
}

// Until we have opened a stream, yamux discards its frames, so no window limits their length.
func TestAFrameThatYamuxDiscardsEarnsNoCredit(t *testing.T) {
	const length = 2*windowBytesMax + 1
	c := newRawConn(t)
	c.opening()
	if err := c.frame(yamuxData, 0, 2, length); err != nil {
		t.Fatal(err)
	}
	c.consumed(c.opened(2), length)
	c.wantHeld(0)
}
