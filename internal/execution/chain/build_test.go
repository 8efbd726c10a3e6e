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
		"with room to spare":              {backlog[:1000], time.Now().Add(time.Hour), 0, 1000},
		"late, with none left":            {backlog[:512], time.Now(), 0, 512},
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
		if full := len(c.candidates) > int(c.want); block.Header.IsFull() != full || !block.Header.Signals(node.Digest()) {
			t.Errorf("%s: its signal is %s", name, block.Header.Signal)
		}
	}
}

// A refund of a bad deposit is a withdrawal. It pays no fee, and so must not compete with transfers.
func TestNoFloodLeavesARefundOutOfABlock(t *testing.T) {
	network := chaintest.NewNetwork(t)
	node := network.Node(chaintest.ThresholdAt(1))
	terminal := node.Mine(node.GenesisBlock(), deposits(network, 1)...)
	flood := slices.Repeat([]ledger.Transfer{network.Pay(1, network.Address(2), 1)}, 2048)
	for i := range flood {
		binary.BigEndian.PutUint64(flood[i].Reference[8:], uint64(i))
		flood[i].Fee *= 2
	}
	refund := []ledger.Withdrawal{{Payee: network.Address(0), Amount: ledger.DepositMin}}
	for name, request := range map[string]builder.Request{"full": {TransfersMax: 512}, "late": {FillUntil: time.Now()}} {
		request.Kind, request.Parent, request.TimeMs = ledger.KindStaked, terminal.Header.Hash(), terminal.Header.TimeMs+1
		request.Candidates, request.Withdrawals = flood, refund
		block, err := node.Build(request)
		if err != nil || block.Header.TransferCount != 512 || !slices.Equal(block.Body.Withdrawals, refund) {
			t.Errorf("a block that is %s: %v", name, err)
		}
	}
}
