//go:build !race

// These waits last minutes, so they need the virtual clock. All sockets are in memory.

package p2p_test

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

func TestOnlyAHostThatNobodyCanDialSaysSo(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		join := func(advertise string, boot ...*p2p.Host) *p2p.Host {
			config := p2ptest.Config(boot...)
			config.Advertise = advertise
			host := p2ptest.New(t, config)
			host.WatchPeers(func(_ p2p.PeerID, joined bool) {
				if !joined && t.Context().Err() == nil {
					t.Error("a host lost a peer")
				}
			})
			p2ptest.Start(t, host.Run)
			return host
		}
		// Each has dialled the only other host of its network, so nobody has a reason to call it.
		uncalled, hidden, alone := join("", join("")), join("127.0.0.1:1", join("")), join("")
		for range 40 {
			time.Sleep(90 * time.Second)
			if uncalled.Unreachable() || alone.Unreachable() || !hidden.Unreachable() {
				t.Fatalf("unreachable: uncalled %t, alone %t, hidden %t", uncalled.Unreachable(), alone.Unreachable(), hidden.Unreachable())
			}
		}
	})
}
