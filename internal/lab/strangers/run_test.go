package strangers

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

func attack(t *testing.T, tactic string, count int, target Target) (done func(what string) bool) {
	config := Config{Slot: time.Second, Tactic: tactic, Targets: []Target{target}, SeatsInAll: count}
	for number := range count {
		anywhere := Listener{Bind: "127.0.0.1:0"}
		config.Seats = append(config.Seats, Seat{Number: number, Engine: anywhere, Consensus: anywhere})
	}
	var deeds sync.Map
	p2ptest.Start(t, func(ctx context.Context) error {
		return Run(ctx, config, func(deed Deed) { deeds.Store(deed.What, true) })
	})
	return func(what string) bool { _, found := deeds.Load(tactic + ": " + what); return found }
}

func TestANodeCountsStrangersAsFourSubnetsAndGivesThemPlacesAccordingly(t *testing.T) {
	t.Parallel()
	config := p2ptest.Config()
	config.Layer, config.CountAs = "engine", CountAs()
	node := p2ptest.New(t, config)
	p2ptest.Start(t, node.Run)
	done := attack(t, "free_work", subnets+1, Target{Engine: node.Address()})
	p2ptest.Await(t, "all are peers, and say so", func() bool {
		return len(node.Remotes()) == subnets+1 && done("places taken among its engine peers")
	})
	seen, chosen := map[p2p.Subnet]bool{}, 0
	for _, remote := range node.Remotes() {
		if seen[remote.Subnet] = true; remote.Chosen {
			chosen++
		}
	}
	if len(seen) != subnets || chosen > subnets {
		t.Errorf("they are in %d subnets, and %d are chosen", len(seen), chosen)
	}
}

func TestStrangersCallTheAPIFromAddressesOfTheirOwn(t *testing.T) {
	t.Parallel()
	probe, err := new(net.ListenConfig).Listen(t.Context(), "tcp", netip.AddrPortFrom(sourceAddress(0), 0).String())
	if err != nil {
		t.Skip("this system has only one loopback address")
	}
	_ = probe.Close()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Connection", "close")
		if !strings.HasPrefix(r.RemoteAddr, sourceAddress(0).String()+":") {
			t.Errorf("a call came from %s", r.RemoteAddr)
		}
	}))
	t.Cleanup(server.Close)
	done := attack(t, "costly_reads", 1, Target{API: server.Listener.Addr().String()})
	p2ptest.Await(t, "its calls are answered", func() bool { return done("connections answered") })
}
