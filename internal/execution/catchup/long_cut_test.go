package catchup

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// fetchRivalFork has each side of a cut mine its own terminal block. The cut is of 3.6 hours, and stands for one that is so
// many times as long, since the server's caps are that part of the defaults.
func fetchRivalFork(t *testing.T, scale, mbitSMax int) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		const depth, threeEpochs = 6500, 96 * time.Second
		net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(depth)
		node, other := net.Node(settings), net.Node(settings)
		node.Extend(ledger.KindWork, node.Mine(node.GenesisBlock(), net.Pay(0, net.Address(1), 10)), depth-1)
		rival := chaintest.Last(other.Extend(ledger.KindWork, other.GenesisBlock(), depth)).Header.Hash()
		config := p2ptest.Config()
		config.BulkBytesPerSecond, config.Proxy = 5_000_000/8/scale, "127.0.0.1:1" // Without a proxy, loopback is not paced.
		spare := Config{SpareBytesPerSecond: mbitSMax * 1e6 / 8 / scale}
		prepare(t, node, Config{}, prepareOn(t, config, other, spare).start()).start()
		healed := time.Now()
		for ; !node.Has(rival); time.Sleep(time.Second) {
			if _, _ = node.WorkBlock(rival); time.Since(healed) > time.Hour {
				t.Fatal("the fork never came")
			}
		}
		t.Logf("it came after %v", time.Since(healed))
		if took := time.Since(healed); took > threeEpochs {
			t.Errorf("the other side's fork took %s to fetch", took)
		}
	})
}

// Its server has no uplink to spare.
func TestTheForkOfACutOf36HoursComesWithinThreeEpochs(t *testing.T) { fetchRivalFork(t, 10, 0) }

func TestTheForkOfACutOf108HoursComesWithinThreeEpochs(t *testing.T) {
	fetchRivalFork(t, 30, home.ServeMbitSMaxDefault)
}
