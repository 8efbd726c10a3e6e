//go:build slow

package catchup

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const longRoundTrip = 420 * time.Millisecond

// distant sockets imitate TCP's slow start in what they accept, which the lab's links do not. They accept nothing before opensAt.
type distant struct {
	sockets.Network
	net.Listener

	opensAt time.Time
}

func (d distant) Listen(ctx context.Context, kind, address string) (_ net.Listener, err error) {
	d.Listener, err = d.Network.Listen(ctx, kind, address)
	return d, err
}

func (d distant) Accept() (net.Conn, error) {
	const firstWindowBytes = 10 * 1460
	conn, err := d.Listener.Accept()
	time.Sleep(time.Until(d.opensAt))
	return &slowStart{Conn: conn, windowBytes: firstWindowBytes}, err
}

// A slowStart sends one window in a round trip, and doubles each window that it has filled.
type slowStart struct {
	net.Conn

	windowBytes, sentBytes int
	roundEnds              time.Time
}

func (s *slowStart) Write(p []byte) (written int, _ error) {
	for segment := range slices.Chunk(p, 4*1460) {
		if s.sentBytes >= s.windowBytes {
			time.Sleep(time.Until(s.roundEnds))
			s.windowBytes *= 2
		}
		if now := time.Now(); !now.Before(s.roundEnds) {
			s.sentBytes, s.roundEnds = 0, now.Add(longRoundTrip)
		}
		n, err := s.Conn.Write(segment)
		if s.sentBytes, written = s.sentBytes+n, written+n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// The gap is that of an engine in switch-day-400: 75 ordinary blocks, and 62 of the peak. One peer answers well before the others.
func TestAnEngineFarFromItsPeersFetchesFromAllOfThemAtOnce(t *testing.T) {
	c := crowd{servers: 8, returners: 1, memoBytes: 20}
	c.run(t, func(t *testing.T, network *chaintest.Network) {
		source, random := network.Node(nil, unchecked), rand.New(rand.NewPCG(1, 1))
		head, transfers := source.GenesisBlock(), 0
		for height := range 137 {
			mean := float64(ordinaryTransfers)
			if height >= 75 {
				mean = 2300
			}
			count := min(int(mean*random.ExpFloat64()), ledger.TransfersMax)
			head, transfers = source.Mine(head, c.transfers(network, head, count)...), transfers+count
		}
		justMined(network, head)

		memory, began := link.NewMemory(link.Layout{}), time.Now()
		join := func(i int, node *chaintest.Node, boot []string) *engine {
			address := netip.AddrFrom4([4]byte{60, byte(i), 0, 1})
			return prepareOn(t, p2p.Config{
				Layer: "test", Identity: p2p.NewIdentity(), Listen: netip.AddrPortFrom(address, uint16(9000+i)).String(), BootNodes: boot,
				Sockets: distant{
					Network: memory.Plug(link.Owner{Address: address, Delay: longRoundTrip / 2}),
					opensAt: began.Add(time.Duration(min(i, 1)) * 3 * longRoundTrip),
				},
				BulkBytesPerSecond: home.DefaultSettings().Engine.ServeMbitS * 1e6 / 8,
			}, node, Config{SpareBytesPerSecond: home.ServeMbitSMaxDefault * 1e6 / 8}).start()
		}
		var boot []string
		for i := range c.servers {
			boot = append(boot, join(i, source, nil).host.Address())
		}
		returner := join(c.servers, network.Node(nil, unchecked), boot)
		reach := func(height uint64) time.Duration {
			for returner.Status().Tip.Height < height && time.Since(began) < time.Minute {
				time.Sleep(10 * time.Millisecond)
			}
			return time.Since(began)
		}
		first, all := reach(1), reach(head.Header.Height)
		t.Logf("of %d transfers, the first came after %v, and all after %v", transfers, first, all)
		if first > 5*time.Second || all > 12*time.Second {
			t.Error("want 5 and 12 s at most")
		}
	})
}
