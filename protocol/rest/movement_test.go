package rest

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var rewrite = flag.Bool("rewrite", false, "write testdata/movements.txt again")

type vector struct {
	ChainID  wire.Hash `json:"chain_id"`
	Transfer ledger.Transfer
}

// The SDK is held to the same text.
func TestEachPartysMovementsAddUpToWhatTheLedgerMoved(t *testing.T) {
	var vectors map[string]vector
	if data, err := os.ReadFile("../ledger/testdata/bundles.json"); err != nil || json.Unmarshal(data, &vectors) != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(vectors)) {
		v := vectors[name]
		parties := v.Transfer.AppendParties(nil)
		slices.SortFunc(parties, func(a, b ledger.Address) int { return strings.Compare(a.String(), b.String()) })
		for _, account := range slices.Compact(parties) {
			for _, outcome := range []ledger.Outcome{ledger.Applied, ledger.Declined} {
				entry, sum := TransferEntry(v.Transfer.ID(v.ChainID), v.Transfer, outcome), ledger.Amount(0)
				entry.Cursor = "5-1"
				for _, m := range Movements(v.ChainID, account, []FeedEntry{entry}, false) {
					sum = m.Amount.From(sum)
					fmt.Fprintf(&text, "%s, %s, for %.10s: %s %s %s%s", name, outcome, account, m.Key, m.Kind, m.Amount.Sign(), m.Amount.Size)
					if m.Counterparty != nil {
						fmt.Fprintf(&text, " with %.10s", m.Counterparty)
					}
					if m.Sale != nil {
						fmt.Fprintf(&text, " of %s %x", m.Sale.ID.String()[:8], []byte(m.Sale.Reference))
					}
					text.WriteString("\n")
				}
				if credit, debit := v.Transfer.Moved(account, outcome); sum != credit-debit {
					t.Errorf("%s, %s, for %s: they add up to %d, and not to %d - %d", name, outcome, account, sum, credit, debit)
				}
			}
		}
	}
	const path = "testdata/movements.txt"
	if *rewrite {
		_ = os.WriteFile(path, []byte(text.String()), 0o644)
	}
	if want, err := os.ReadFile(path); string(want) != text.String() {
		t.Errorf("%s is not what the code gives (%v). Importers know a row by its key, so only add to it, with -rewrite", path, err)
	}
}

func TestAMovementHasOneKeyInEitherOrderAndARefundNamesItsSale(t *testing.T) {
	chainID, shop := wire.Hash{1}, ledger.Address{2}
	sold := ledger.Transfer{Payer: ledger.Address{3}, Payee: shop, Amount: 1 << 63, Reference: ledger.Reference{7}}
	sale, _ := sold.SaleAt(0)
	refund := ledger.Transfer{Payer: ledger.Address{4}, Bundle: &ledger.Bundle{Steps: []ledger.Step{sale.Refund(1<<63, ledger.Reference{8})}}}
	for cursor, newestFirst := range map[string]bool{"5-10": false, "5-9": true} {
		entry := TransferEntry(wire.Hash{9}, refund, ledger.Applied)
		entry.Cursor = cursor
		var read []Movement
		text, _ := json.Marshal(Movements(chainID, shop, []FeedEntry{entry}, newestFirst))
		if err := json.Unmarshal(text, &read); err != nil || len(read) != 1 {
			t.Fatalf("%s: %v", text, err)
		}
		m := read[0]
		if m.Key != "L5-10-0" || m.Amount != (Change{1 << 63, true}) || m.Sale.ID != sold.ID(chainID) || ledger.Reference(m.Sale.Reference) != sold.Reference {
			t.Errorf("%s", text)
		}
	}
}
