package p2p_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

// At this pace a large answer would outlast its request, so each that arrives was not paced.
func TestAllButTinyAnswersShareOnePaceUnlessTheyStayOnThisMachine(t *testing.T) {
	const bytesPerSecond, large = 20_000, 1 << 20
	connect := func(proxy string) (ask func(context.Context, byte, *p2p.Arrival) error) {
		config := p2ptest.Config()
		config.Proxy, config.BulkBytesPerSecond = proxy, bytesPerSecond
		server, caller := p2ptest.New(t, config), p2ptest.New(t, p2ptest.Config())
		service := p2p.ServiceConfig{Name: "sized/1", RequestBytesMax: 1, ResponseBytesMax: large,
			Handle: func(_ context.Context, _ p2p.PeerID, halvings []byte) ([]byte, error) {
				return make([]byte, large>>halvings[0]), nil
			}}
		server.Serve(service)
		asker := caller.Serve(service)
		p2ptest.Start(t, server.Run)
		if _, err := caller.Learn(server.Address()); err != nil {
			t.Fatal(err)
		}
		return func(ctx context.Context, halvings byte, arrived *p2p.Arrival) error {
			_, err := asker.RequestCounting(ctx, server.ID(), []byte{halvings}, arrived)
			return err
		}
	}
	var arrived p2p.Arrival
	if err := connect("")(t.Context(), 0, &arrived); err != nil || arrived.Bytes.Load() < large {
		t.Fatalf("on this machine %d bytes arrived (%v)", arrived.Bytes.Load(), err)
	}

	ask, began := connect(startProxy(t, new(atomic.Int32))), time.Now()
	arrived.Bytes.Store(0)
	var asking sync.WaitGroup
	t.Cleanup(asking.Wait)
	for range 3 {
		asking.Go(func() { _ = ask(t.Context(), 3, &arrived) })
	}
	p2ptest.Await(t, "they are arriving", func() bool { return arrived.Bytes.Load() > 2*bytesPerSecond })
	if err := ask(t.Context(), 11, new(p2p.Arrival)); err != nil {
		t.Errorf("a tiny answer did not pass them: %v", err)
	}
	if got := arrived.Bytes.Load(); float64(got) > bytesPerSecond*(time.Since(began).Seconds()+1) {
		t.Errorf("%d bytes arrived in %v", got, time.Since(began))
	}
}

func TestACallerThatHangsUpOnLargeAnswersSoonHasNoMoreMade(t *testing.T) {
	config := p2ptest.Config()
	config.Proxy, config.BulkBytesPerSecond = startProxy(t, new(atomic.Int32)), 100_000
	server, caller := p2ptest.New(t, config), p2ptest.New(t, p2ptest.Config())
	made := make(chan struct{}, 1)
	service := p2p.ServiceConfig{Name: "large/1", ResponseBytesMax: 4 << 20, PerSecond: 1000,
		Handle: func(context.Context, p2p.PeerID, []byte) ([]byte, error) {
			made <- struct{}{}
			return make([]byte, 4<<20), nil
		}}
	server.Serve(service)
	asker := caller.Serve(service)
	p2ptest.Start(t, server.Run)
	if _, err := caller.Learn(server.Address()); err != nil {
		t.Fatal(err)
	}
	for answers := range 30 {
		ctx, hangUp := context.WithCancel(t.Context())
		ended := make(chan error, 1)
		go func() {
			_, err := asker.Request(ctx, server.ID(), nil)
			ended <- err
		}()
		select {
		case <-made:
			hangUp()
			<-ended                           //nolint:errcheck // It has been hung up on.
			time.Sleep(50 * time.Millisecond) // The server learns of it at its next slice.
		case err := <-ended:
			if hangUp(); !errors.Is(err, p2p.ErrBusy) || answers < 4 {
				t.Fatalf("after %d answers: %v", answers, err)
			}
			return
		}
	}
	t.Error("120 MB of answers were made, and none was read")
}
