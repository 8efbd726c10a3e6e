package p2p_test

import (
	"context"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

// listenerOf returns the host:port in a host's address.
func listenerOf(h *p2p.Host) string {
	parts := strings.Split(h.Address(), "/")
	return net.JoinHostPort(parts[2], parts[4])
}

func TestAHostsDatagramsGoThroughItsProxyAndProtectALinkThatLoses(t *testing.T) {
	socks, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	called := p2ptest.New(t, p2ptest.Config())
	network := link.NewNetwork(1, link.Range{}, func(address string) (int, bool) { return 1, address == listenerOf(called) })
	p2ptest.Start(t, func(ctx context.Context) error { return network.Serve(ctx, socks, 0, link.Engine) })
	config := p2ptest.Config(called)
	config.Proxy = socks.Addr().String()
	caller := p2ptest.New(t, config)
	var heard atomic.Int64
	words := p2p.StreamConfig{Name: "words/1", MessageBytesMax: 5000, Handle: func(p2p.PeerID, []byte) error { heard.Add(1); return nil }}
	stream := caller.Stream(words)
	called.Stream(words)
	p2ptest.Start(t, called.Run)
	p2ptest.Start(t, caller.Run)
	talkUntil := func(what string, done func() bool) {
		p2ptest.Await(t, what, func() bool { stream.Send(called.ID(), make([]byte, 3000)); return done() })
	}
	talkUntil("datagrams reach both", func() bool { return caller.Datagrams().Reached > 0 && called.Datagrams().Reached > 0 })

	network.Impose(&link.Rule{Targets: map[int]bool{0: true}, Layers: link.Engine, Loss: 0.1})
	talkUntil("the link is protected", func() bool { return caller.Datagrams().Protected > 0 })
	before := heard.Load()
	talkUntil("messages arrive", func() bool { return heard.Load() > before+20 })

	network.Impose(&link.Rule{Targets: map[int]bool{0: true}, Layers: link.Engine})
	talkUntil("a cut at the proxy stops the datagrams too", func() bool { return caller.Datagrams().Reached == 0 })
}

func TestAHostWhoseUDPPortIsTakenWorksOnTCP(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		first := p2ptest.New(t, p2ptest.Config())
		config := p2ptest.Config(first)
		taken, err := config.Sockets.(*link.Plug).ListenUDP(t.Context(), netip.AddrPort{})
		if err != nil {
			t.Fatal(err)
		}
		defer taken.Close()
		config.Listen = taken.LocalAddr().String()
		second, third := p2ptest.New(t, config), p2ptest.New(t, p2ptest.Config(first))
		for _, h := range []*p2p.Host{first, second, third} {
			p2ptest.Start(t, h.Run)
		}
		p2ptest.Await(t, "all are peers, and two use datagrams", func() bool { return len(second.Peers()) == 2 && third.Datagrams().Reached > 0 })
		if census := second.Datagrams(); census.Links == 0 || census.Reached > 0 {
			t.Errorf("the host without a port has %+v", census)
		}
	})
}
