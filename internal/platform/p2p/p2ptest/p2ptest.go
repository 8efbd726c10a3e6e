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
func Await(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
