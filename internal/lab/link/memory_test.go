package link

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
)

const (
	farEnd = "40.1.0.1:80"
	oneWay = 100 * time.Millisecond
)

// inMemory connects node 0 to node 1.
func inMemory(t *testing.T, bitsPerSecond uint64) (m *Memory, server *Plug, near, far net.Conn) {
	t.Helper()
	m = NewMemory(Layout{
		Delays: Range{oneWay, oneWay}, Nodes: map[string]int{"40.0.0.1:81": 0, farEnd: 1}, BitsPerSecond: bitsPerSecond,
	})
	server = m.Plug(Owner{Address: netip.MustParseAddr("40.1.0.1"), Node: 1, Layer: Engine})
	listener, err := server.Listen(t.Context(), "tcp", farEnd)
	if err == nil {
		near, err = m.Plug(Owner{Address: netip.MustParseAddr("40.0.0.1"), Layer: Engine}).DialContext(t.Context(), "tcp", farEnd)
	}
	if err == nil {
		far, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	return m, server, near, far
}

// timeToCarry sends so many bytes, and returns how long they took to arrive.
func timeToCarry(t *testing.T, from, to net.Conn, size int) time.Duration {
	t.Helper()
	began := time.Now()
	go func() { _, _ = from.Write(make([]byte, size)) }()
	if _, err := io.ReadFull(to, make([]byte, size)); err != nil {
		t.Fatal(err)
	}
	return time.Since(began)
}

func TestInMemoryBytesTakeTheirDelayAndWaitOutACutOrAFreeze(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		m, server, near, far := inMemory(t, 0)
		if took := timeToCarry(t, near, far, 10); took != oneWay {
			t.Errorf("they took %v", took)
		}
		time.AfterFunc(time.Minute, m.Impose(&Rule{Targets: map[int]bool{1: true}, Layers: Engine, OneWay: true}))
		if took := timeToCarry(t, far, near, 10); took != oneWay {
			t.Errorf("against a one-way cut they took %v", took)
		}
		if took := timeToCarry(t, near, far, 10); took != time.Minute-oneWay {
			t.Errorf("across a cut they took %v", took)
		}
		server.Freeze()
		time.AfterFunc(time.Hour, server.Thaw)
		if took := timeToCarry(t, far, near, 10); took != time.Hour {
			t.Errorf("from a frozen process they took %v", took)
		}
	})
}

func TestInMemoryALineCarriesItsBandwidthAndAnUnreadPipeStopsItsWriter(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		_, _, near, far := inMemory(t, 1e6)
		if took := timeToCarry(t, near, far, 1e6); took < 8*time.Second || took > 9*time.Second {
			t.Errorf("8 Mbit took %v at 1 Mbit/s", took)
		}
		_ = near.SetWriteDeadline(time.Now().Add(time.Hour))
		if size, err := near.Write(make([]byte, 1e6)); size > 1e5 || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%d bytes were written that nobody read, and then: %v", size, err)
		}
	})
}

func TestInMemoryAnUnpluggedProcessIsGoneButWhatItSentArrives(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		m, server, near, far := inMemory(t, 0)
		_, _ = far.Write([]byte("last words"))
		server.Unplug()
		if _, err := far.Write([]byte("more")); err == nil {
			t.Error("it can still write")
		}
		if heard, err := io.ReadAll(near); string(heard) != "last words" || err != nil {
			t.Errorf("its peer heard %q, and then: %v", heard, err)
		}
		_, _ = server.Listen(t.Context(), "tcp", farEnd)
		if _, err := m.Plug(Owner{}).DialContext(t.Context(), "tcp", farEnd); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a caller got: %v", err)
		}
	})
}
