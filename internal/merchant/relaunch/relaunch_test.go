package relaunch

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestOnlyEveryBlockUpToTheExportedOneGivesAVerdict(t *testing.T) {
	transfers := make([]ledger.Transfer, 4)
	for i := range transfers { // They can apply from block 3 on.
		transfers[i] = ledger.Transfer{Payer: ledger.Address{1}, Amount: ledger.Amount(i), ExpiresAtMs: ledger.LifetimeMaxMs + 30}
	}
	blocks := make([]ledger.Block, 7)
	blocks[3].Body = ledger.Body{Transfers: transfers[:1], Outcomes: []ledger.Outcome{ledger.Applied}}
	blocks[5].Body = ledger.Body{Transfers: transfers[1:2], Outcomes: []ledger.Outcome{ledger.Declined}}
	blocks[6].Body = ledger.Body{Transfers: transfers[2:3], Outcomes: []ledger.Outcome{ledger.Applied}}
	for height := 1; height < len(blocks); height++ {
		blocks[height].Header = ledger.Header{Height: uint64(height), TimeMs: uint64(10 * height), Parent: blocks[height-1].Header.Hash()}
	}
	read := func(given ...[]ledger.Block) (said []string, _ error) {
		r := newReading(network.Predecessor{ChainID: wire.Hash{1}, Block: blocks[5].Header.Ref()}, transfers)
		for _, block := range slices.Concat(given...) {
			if !r.take(&block) {
				break
			}
		}
		statuses, err := r.result()
		for _, status := range statuses {
			said = append(said, string(status.Status)+" "+status.Reason)
		}
		return said, err
	}
	want := []string{"finalized ", "rejected " + rest.ReasonInsufficientFunds, "rejected left_out", "rejected left_out"}
	for _, first := range []int{1, 2} {
		if said, err := read(blocks[first:6]); err != nil || !slices.Equal(said, want) {
			t.Errorf("from block %d: %q, %v", first, said, err)
		}
	}
	forged := ledger.Block{Header: blocks[3].Header}
	forged.Header.BodyHash[0]++
	for lie, given := range map[string][][]ledger.Block{
		"begins late": {blocks[4:6]}, "ends early": {blocks[2:5]}, "goes past the export": {blocks[2:]},
		"skips a block": {blocks[2:3], blocks[4:6]}, "forges a block": {blocks[2:3], {forged}, blocks[4:6]}, "gives nothing": nil,
	} {
		if said, err := read(given...); err == nil {
			t.Errorf("a node that %s is believed: %q", lie, said)
		}
	}
}
