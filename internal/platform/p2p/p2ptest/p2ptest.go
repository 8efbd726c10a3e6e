// Package p2ptest makes hosts for tests: on loopback, or in memory and on a virtual clock.
package p2ptest

import (
	"context"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

// patience is far beyond what any test needs, so that a busy machine fails none.
const patience = 45 * time.Second

// Config returns the configuration of a new host that boots from the given ones.
func Config(bootNodes ...*p2p.Host) p2p.Config {
	config := p2p.Config{Layer: "test", Identity: p2p.NewIdentity(), Listen: "127.0.0.1:0", TestNetwork: true}
	config.Sockets = Sockets()
	for _, boot := range bootNodes {
		config.BootNodes = append(config.BootNodes, boot.Address())
	}
	return config
}

// New returns a host that is closed when the test ends.
func New(t testing.TB, config p2p.Config) *p2p.Host {
	t.Helper()
	host, err := p2p.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(host.Close)
	return host
}

// RefusePeers has a host turn down all who ask to be its peer. Hosts that are connected would otherwise soon find each other.
func RefusePeers(host *p2p.Host) {
	host.Serve(p2p.ServiceConfig{
		Name: "hello/1", RequestBytesMax: 64 << 10,
		Handle: func(context.Context, p2p.PeerID, []byte) ([]byte, error) { return nil, p2p.ErrBusy },
	})
}

// Start calls run, such as a host's Run, until the test ends or stop is called.
func Start(t testing.TB, run func(context.Context) error) (stop func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := run(ctx); err != nil && ctx.Err() == nil {
			t.Errorf("stopped early: %v", err)
		}
	}()
	stop = func() {
		cancel()
		<-done
	}
	t.Cleanup(stop)
	return stop
}

// Await fails the test unless holds comes to be true.
//
// It looks a nanosecond later than any timer that was set for a round time. A bubble's clock moves only once all its
// goroutines wait, so the test then goes on with nothing half done around it.
func Await(t testing.TB, what string, holds func() bool) {
	t.Helper()
	time.Sleep(time.Nanosecond)
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(10*time.Millisecond + time.Nanosecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
