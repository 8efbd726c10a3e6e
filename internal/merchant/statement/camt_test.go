package statement

import (
	"encoding/xml"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// refunded is a sale with a long and hostile memo, and a refund of part of it.
func refunded() (*Statement, ledger.Transfer) {
	chainID := wire.Hash{1}
	sold := ledger.Transfer{Payer: other, Payee: shop, Amount: 4000, Reference: ledger.Reference{0xab}, Memo: []byte("</Ustrd>&\x00ü" + strings.Repeat("x", 140))}
	sale, _ := sold.SaleAt(0)
	refund := ledger.Transfer{Payer: shop, Fee: 3, Reference: ledger.Reference{7}, Bundle: &ledger.Bundle{Steps: []ledger.Step{sale.Refund(700, ledger.Reference{7})}}}
	s := &Statement{Opening: rest.Account{Address: shop, Balance: 5}, Closing: rest.Account{Address: shop, Block: rest.BlockRef{TimeMs: 9000}}, chainID: chainID}
	for i, transfer := range []ledger.Transfer{sold, refund} {
		entry := rest.TransferEntry(transfer.ID(chainID), transfer, ledger.Applied)
		entry.Cursor, entry.Block.TimeMs = []string{"5-1", "5-2"}[i], 5000
		s.Rows = append(s.Rows, rowOf(shop, entry))
	}
	s.Closing.Balance = addUp(s.Opening.Balance, s.Rows)
	return s, sold
}

// ISO's schema may not be copied here. After a change, check the new file with `xmllint --schema camt.053.001.08.xsd`.
func TestACamtStatementIsTheOneThatPassedTheSchema(t *testing.T) {
	s, _ := refunded()
	var text strings.Builder
	want, _ := os.ReadFile("testdata/camt.053.xml")
	if err := s.WriteCamt(&text, newYork); err != nil || text.String() != string(want) || xml.Unmarshal(want, new(camtDocument)) != nil {
		t.Errorf("%v\n%s", err, &text)
	}
}

func TestACamtStatementOpensWhenItsPeriodDoes(t *testing.T) {
	s, err := fetch(t, Period{From: time.UnixMilli(1500), Until: time.Unix(3, 0)}, 0, node{})
	var text strings.Builder
	if err != nil || s.WriteCamt(&text, newYork) != nil || strings.Count(text.String(), "19:00:01.500-05:00") != 2 {
		t.Errorf("%v\n%s", err, &text)
	}
}

func TestNoLineOfALongMemoBeginsLikeAFormula(t *testing.T) {
	for tail, want := range map[string]string{"=1+1": "'=1+1", " @a;-b": " '@a;'-b", "a=b": "a=b"} {
		head := strings.Repeat("x", camtLineMax-1) + "ü"
		entry := (&camtWriter{Locale: newYork}).entry(&rest.Movement{Memo: []byte(head + tail)})
		if got := entry.Details.Remittance.Lines; !slices.Equal(got, []string{head, want}) {
			t.Errorf("a memo that ends in %q has the lines %q", tail, got)
		}
	}
}

func TestCamtRefusesWhatItWouldHaveToRound(t *testing.T) {
	s, _ := refunded()
	for _, currency := range []*network.Currency{nil, {Unit: "COIN"}, {Unit: "LAR", Decimals: 6}} {
		var text strings.Builder
		if err := s.WriteCamt(&text, Locale{currency, newYork.Zone}); err == nil || text.Len() > 0 {
			t.Errorf("in %+v it wrote %s", currency, &text)
		}
	}
}

func TestInEveryFormatARefundNamesItsSaleAndItsOrder(t *testing.T) {
	s, sold := refunded()
	s.Rows = s.Rows[1:]
	for name, write := range map[string]func(io.Writer, Locale) error{"ledger": s.WriteCSV, "books": s.WriteBooks, "ofx": s.WriteOFX, "camt": s.WriteCamt} {
		var text strings.Builder
		err := write(&text, newYork)
		hasOrder := strings.Contains(strings.ReplaceAll(text.String(), "-", ""), "ab"+strings.Repeat("0", 30))
		if err != nil || strings.Count(text.String(), sold.ID(s.chainID).String()) != 1 || !hasOrder && name != "ledger" {
			t.Errorf("%s: %v\n%s", name, err, &text)
		}
	}
}
