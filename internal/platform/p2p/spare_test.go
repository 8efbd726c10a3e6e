package p2p_test

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
)

// A bloated uplink has one queue of any length for all connections, as a cheap modem has. On the lab's own they take turns.
type bloated struct {
	sockets.Network
	net.Listener

	bitsPerSecond int
	mu            sync.Mutex
	freeAt        time.Time
}

func (b *bloated) Listen(ctx context.Context, kind, address string) (_ net.Listener, err error) {
	b.Listener, err = b.Network.Listen(ctx, kind, address)
	return b, err
}

func (b *bloated) Accept() (net.Conn, error) { return b.wrap(b.Listener.Accept()) }

func (b *bloated) DialContext(ctx context.Context, kind, address string) (net.Conn, error) {
	return b.wrap(b.Network.DialContext(ctx, kind, address))
}

func (b *bloated) wrap(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &queued{Conn: conn, line: b}, nil
}

type queued struct {
	net.Conn

	line *bloated
	last chan struct{} // Closed once the last write has left.
}

func (q *queued) Write(p []byte) (int, error) {
	q.line.mu.Lock()
	defer q.line.mu.Unlock()
	wait := max(time.Until(q.line.freeAt), 0) + time.Duration(8*len(p))*time.Second/time.Duration(q.line.bitsPerSecond)
	before, left, bytes := q.last, make(chan struct{}), slices.Clone(p)
	q.line.freeAt, q.last = time.Now().Add(wait), left
	time.AfterFunc(wait, func() {
		if before != nil {
			<-before
		}
		_, _ = q.Conn.Write(bytes)
		close(left)
	})
	return len(p), nil
}

// drawFromUplink has a caller ask without a pause for half a minute. It returns the Mbit/s that the caller got, and the uplink's queues, in order.
func drawFromUplink(t *testing.T, lineMbitS int) (mbitS float64, queues []time.Duration) {
	const sure, most, lasts = 5e6 / 8, 40e6 / 8, 30 * time.Second
	memory, answer := link.NewMemory(link.Layout{}), make([]byte, 1<<20)
	service := p2p.ServiceConfig{Name: "large/1", ResponseBytesMax: len(answer),
		Handle: func(context.Context, p2p.PeerID, []byte) ([]byte, error) { return answer, nil }}
	configOf := func(i byte) p2p.Config {
		config, address := p2ptest.Config(), netip.AddrFrom4([4]byte{60, i, 0, 1})
		config.Listen, config.Sockets = netip.AddrPortFrom(address, 0).String(), memory.Plug(link.Owner{Address: address, Delay: 100 * time.Millisecond})
		return config
	}
	config := configOf(0)
	line := &bloated{Network: config.Sockets, bitsPerSecond: lineMbitS * 1e6}
	config.Sockets, config.BulkBytesPerSecond = line, sure
	for i := range byte(4) {
		peer := p2ptest.New(t, configOf(1+i))
		p2ptest.Start(t, peer.Run)
		config.BootNodes = append(config.BootNodes, peer.Address())
	}
	server, caller := p2ptest.New(t, config), p2ptest.New(t, configOf(5))
	server.Serve(service)
	asker := caller.Serve(service)
	p2ptest.Start(t, server.Run)
	if _, err := caller.Learn(server.Address()); err != nil {
		t.Fatal(err)
	}
	time.Sleep(3 * time.Second)

	ctx, cancel := context.WithTimeout(t.Context(), lasts)
	defer cancel()
	var running sync.WaitGroup
	var arrived p2p.Arrival
	running.Go(func() { server.UseSpareUplink(ctx, most) })
	for range 6 {
		running.Go(func() {
			for ctx.Err() == nil {
				_, _ = asker.RequestCounting(ctx, server.ID(), nil, &arrived)
			}
		})
	}
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		line.mu.Lock()
		queues = append(queues, max(time.Until(line.freeAt), 0))
		line.mu.Unlock()
	}
	running.Wait()
	slices.Sort(queues)
	return float64(arrived.Bytes.Load()) * 8 / 1e6 / lasts.Seconds(), queues
}

func TestAnswersTakeWhatTheUplinkHasToSpareAndLeaveItsQueueShort(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	for name, c := range map[string]struct {
		lineMbitS   int
		least, most float64
	}{"narrow": {8, 5, 8}, "ordinary": {20, 13, 20}, "wide": {1000, 28, 40}} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				mbitS, queues := drawFromUplink(t, c.lineMbitS)
				median, longest := queues[len(queues)/2], queues[len(queues)-1]
				t.Logf("%.1f Mbit/s; the median queue was %v, and the longest %v", mbitS, median, longest)
				if mbitS < c.least || mbitS > c.most || median > 20*time.Millisecond || longest > 500*time.Millisecond {
					t.Errorf("want %v to %v Mbit/s, and queues of 20 and 500 ms at most", c.least, c.most)
				}
			})
		})
	}
}
