package query_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Each node has finalized block 3, and no validator gives it a lease.
func TestOnlyAHomeThatHasExportedServesItsHistoryWithNoValidators(t *testing.T) {
	for name, c := range map[string]struct {
		exported, calledFinal uint64
		serves                bool
	}{
		"it has exported":                        {3, 3, true},
		"it has not":                             {0, 3, false},
		"its disk is older than its export":      {4, 0, false},
		"its disk is older than its own answers": {2, 4, false},
	} {
		t.Run(name, func(t *testing.T) {
			net, path := chaintest.NewNetwork(t), filepath.Join(t.TempDir(), "finalized")
			if err := os.WriteFile(path, query.WatermarkText(c.calledFinal, net.ChainID), 0o600); err != nil {
				t.Fatal(err)
			}
			mark, err := query.OpenWatermark(path, net.ChainID)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = mark.Close() })
			mark.Exported = c.exported
			maker, node := net.Node(chaintest.ThresholdAt(1)), net.Node(chaintest.ThresholdAt(1), func(c *chain.Config) { c.Watermark = mark })
			terminal := maker.Extend(ledger.KindWork, maker.GenesisBlock(), 1)[0]
			payloads := maker.Extend(ledger.KindStaked, terminal, 2)
			node.Take(terminal, payloads[0], payloads[1])
			hash := payloads[1].Header.Hash()
			proof := wire.MustMarshal(&beacon.FinalityProof{Certified: beacon.Header{Payload: hash}})
			if err := node.Choose(t.Context(), engineapi.ForkChoice{Head: hash, Finality: &ledger.Finality{Header: payloads[1].Header, Proof: proof}}); err != nil {
				t.Fatal(err)
			}

			_, _, blockErr := node.BlockAt(3)
			last, runErr := node.FinalUpTo(1, 1000)
			if (blockErr == nil) != c.serves || (runErr == nil && last == 3) != c.serves {
				t.Errorf("its last block gave %v, and a run to block %d and %v", blockErr, last, runErr)
			}
			_, newestErr := node.Latest(query.ViewFinalized)
			if _, unknownErr := node.TransferStatus(wire.Hash{1}, 0); newestErr == nil || unknownErr == nil || node.TakesTransfers() {
				t.Error("it says more than what cannot change")
			}
		})
	}
}
