package catchup

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Each side of a cut has mined its own terminal block. This is a tenth of a cut of 36 hours, at a tenth of the default pace.
func TestKnownIssueTheForkOfALongCutTakesOverThreeEpochsToFetch(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		const depth, bytesPerSecond, threeEpochs = 6500, 500_000 / 8, 96 * time.Second
		net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(depth)
		node, other := net.Node(settings), net.Node(settings)
		node.Extend(ledger.KindWork, node.Mine(node.GenesisBlock(), net.Pay(0, net.Address(1), 10)), depth-1)
		rival := chaintest.Last(other.Extend(ledger.KindWork, other.GenesisBlock(), depth)).Header.Hash()
		config := p2ptest.Config()
		config.BulkBytesPerSecond, config.Proxy = bytesPerSecond, "127.0.0.1:1" // Without a proxy, loopback is not paced.
		prepare(t, node, Config{}, prepareOn(t, config, other, Config{}).startServing()).start()
		healed := time.Now()
		for ; !node.Has(rival); time.Sleep(time.Second) {
			if _, _ = node.WorkBlock(rival); time.Since(healed) > time.Hour {
				t.Fatal("the fork never came")
			}
		}
		var symptom error
		if took := time.Since(healed); took > threeEpochs {
			symptom = fmt.Errorf("the other side's fork took %s to fetch", took)
		}
		knownissue.Shows(t, symptom)
	})
}
