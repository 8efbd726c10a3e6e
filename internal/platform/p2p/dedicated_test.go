package p2p_test

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

// A teller has more transient hosts than are kept, and they are all idle whenever finality stalls.
func TestAnIdleConnectionIsKeptIfItIsDedicated(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		config := p2p.StreamConfig{Name: "sums/1", MessageBytesMax: 8, Handle: func(p2p.PeerID, []byte) error { return nil }}
		teller, kept, other := p2ptest.New(t, p2ptest.Config()), p2ptest.New(t, p2ptest.Config()), p2ptest.New(t, p2ptest.Config())
		stream := teller.Stream(config)
		teller.Dedicate([]p2p.PeerID{kept.ID()})
		for _, host := range []*p2p.Host{kept, other} {
			host.Stream(config)
			if _, err := teller.Learn(host.Address()); err != nil {
				t.Fatal(err)
			}
			stream.Send(host.ID(), []byte("sum"))
			p2ptest.Await(t, "it is dialled", func() bool { return teller.Connected(host.ID()) })
		}
		time.Sleep(time.Minute)
		if teller.CloseIdleTransients(); !teller.Connected(kept.ID()) || teller.Connected(other.ID()) {
			t.Errorf("the dedicated host is connected: %v, and the other: %v", teller.Connected(kept.ID()), teller.Connected(other.ID()))
		}
	})
}
