package chain_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestALateBuilderStopsButNotWithAnEmptyBlock(t *testing.T) {
	network := chaintest.NewNetwork(t)
	node := network.Node(nil)
	// Building trusts the pool for signatures, so one will do for all.
	backlog := slices.Repeat([]ledger.Transfer{network.Pay(0, network.Address(1), 1)}, ledger.TransfersMax+1)
	for i := range backlog {
		binary.BigEndian.PutUint64(backlog[i].Reference[8:], uint64(i))
	}
	expired := make([]ledger.Transfer, 4096)
	for name, c := range map[string]struct {
		candidates []ledger.Transfer
		until      time.Time
		atLeast    time.Duration
		want       uint32
	}{
		"in time":                         {backlog, time.Now().Add(time.Hour), 0, ledger.TransfersMax},
		"late":                            {backlog, time.Now(), 0, 512},
		"late, behind some it cannot use": {slices.Concat(expired, backlog), time.Now(), 0, 512},
		"late, but with time of its own":  {backlog, time.Now(), time.Hour, ledger.TransfersMax},
	} {
		block, err := node.Build(builder.Request{
			Kind: ledger.KindWork, Parent: node.HashAt(0), TimeMs: chaintest.GenesisMs + 1,
			FeeAccount: ledger.BurnAccount, Candidates: c.candidates, FillUntil: c.until, FillAtLeast: c.atLeast,
		})
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if block.Header.TransferCount != c.want {
			t.Errorf("%s: it holds %d transfers, want %d", name, block.Header.TransferCount, c.want)
		}
	}
}
