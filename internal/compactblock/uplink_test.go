package compactblock

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Each identity may ask for twice the block, so only a limit on their subnet protects the proposer's uplink.
func TestASubnetThatAsksForABlockUnderManyNamesIsPaced(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		const bytesPerSecond, burstBytes, askers = 20_000, 8 << 20, 4
		crowd := map[p2p.PeerID]bool{}
		var hosts []*p2p.Host
		for range askers + 1 {
			hosts = append(hosts, p2ptest.New(t, p2ptest.Config()))
			crowd[hosts[len(hosts)-1].ID()] = len(hosts) <= askers
		}
		config := p2ptest.Config()
		// With a proxy, which it never dials, the server does not take its callers to be on its own machine.
		config.Proxy, config.BulkBytesPerSecond = "127.0.0.1:1", bytesPerSecond
		config.CountAs = func(id p2p.PeerID) (address netip.Addr) {
			if crowd[id] {
				return netip.MustParseAddr("203.0.113.1")
			}
			return address
		}
		server, block := p2ptest.New(t, config), blockOf(ledger.TransfersMax)
		New(Config{Host: server, ChainID: chainID, Timeout: unhurried}).Offer(block)
		p2ptest.Start(t, server.Run)

		request := wire.MustMarshal(&question{Block: block.Header.Hash(), Places: make([]uint16, batchMax)})
		// draw asks again after each answer, as often as it is told to.
		draw := func(host *p2p.Host, times int64, drawn *atomic.Int64) {
			var answers atomic.Int64
			questions := New(Config{Host: host}).questions
			host.Stream(p2p.StreamConfig{Name: ResponseStream, MessageBytesMax: 1 << 20,
				Handle: func(from p2p.PeerID, message []byte) error {
					if drawn.Add(int64(len(message))); answers.Add(1) < times {
						questions.Send(from, request)
					}
					return nil
				}})
			if _, err := host.Learn(server.Address()); err != nil {
				t.Fatal(err)
			}
			p2ptest.Start(t, host.Run)
			questions.Send(server.ID(), request)
		}
		var byCrowd, byOther atomic.Int64
		began := time.Now()
		for _, host := range hosts[:askers] {
			draw(host, 2*ledger.TransfersMax/batchMax, &byCrowd)
		}
		p2ptest.Await(t, "the subnet has had most of its burst", func() bool { return byCrowd.Load() > burstBytes*9/10 })
		// At the shared pace these would take over two minutes.
		draw(hosts[askers], ledger.TransfersMax/batchMax, &byOther)
		p2ptest.Await(t, "another subnet has the block", func() bool { return byOther.Load() > 170*ledger.TransfersMax })
		time.Sleep(3 * time.Second)
		if got := byCrowd.Load(); float64(got) > burstBytes+2*bytesPerSecond*(time.Since(began).Seconds()+1) {
			t.Errorf("one subnet drew %d bytes in %v", got, time.Since(began))
		}
	})
}
