package statement

import (
	"encoding/xml"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

var newYork = Locale{Currency: &network.Currency{Unit: "LAR", Decimals: 2}, Zone: time.FixedZone("", -5*3600)}

func TestTheBooksHaveEachChangeOfTheBalanceInUnitsAndOnItsLocalDay(t *testing.T) {
	s, err := fetch(t, Period{From: time.Unix(1, 0)}, 0, node{})
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	if err := s.WriteBooks(&text, newYork); err != nil {
		t.Fatal(err)
	}
	lines := strings.Split(strings.ReplaceAll(strings.TrimSpace(text.String()), other.String(), "other"), "\n")[1:]
	want := []string{
		"01.000-05:00,transfer,1.00,1.07,LAR,other,'=A1,00000000-0000-",
		"02.000-05:00,fee,-0.02,1.05,LAR,,",
		`02.000-05:00,transfer,-0.30,0.75,LAR,other,"seeds, für Mai"`,
		"03.000-05:00,fee,-0.03,0.72,",
		"05.000-05:00,fee,-0.04,0.68,",
		"06.000-05:00,fees,0.05,0.73,",
		"07.000-05:00,withdrawal,0.50,1.23,",
	}
	for i, begins := range want {
		if len(lines) != len(want) || !strings.HasPrefix(lines[i], "1969-12-31,1969-12-31T19:00:"+begins) {
			t.Fatalf("want %s in\n%s", begins, &text)
		}
	}
}

func TestAMemoStaysTextInOFX(t *testing.T) {
	s, err := fetch(t, seconds(1, 3), 0, node{})
	if err != nil {
		t.Fatal(err)
	}
	s.Rows[1].Memo = []byte("</MEMO>&\x00")
	var text strings.Builder
	var read ofxFile
	if err := s.WriteOFX(&text, newYork); err != nil || xml.Unmarshal([]byte(text.String()), &read) != nil {
		t.Fatalf("%v\n%s", err, &text)
	}
	want := "0.75[{CREDIT 19691231190001.000[-5] 1.00 L1-1-0 ORDER other '=A1} {FEE 19691231190002.000[-5] -0.02 L2-1-0 ORDER  </MEMO>& } " +
		"{DEBIT 19691231190002.000[-5] -0.30 L2-1-1 ORDER other </MEMO>& }]"
	want = strings.ReplaceAll(want, "ORDER", strings.Repeat("0", 32))
	if got := strings.ReplaceAll(fmt.Sprint(read.Statement.Balance, read.Statement.Postings), other.String()[:ofxNameMax], "other"); got != want {
		t.Error(got)
	}
}

func TestAMemoWithAnyKindOfSpaceIsShown(t *testing.T) {
	const memo = "10\u00a0kg 東京\u3000店 👩\u200d🍳"
	if got := plainText([]byte(memo)); got != memo {
		t.Errorf("got %q", got)
	}
}

func TestTheBooksShowAStepsDepositsAsAFeeOfWhoeverPaidThem(t *testing.T) {
	sponsor := ledger.Address{3}
	refund := ledger.Step{Kind: ledger.StepRefund, From: shop, To: other, Amount: 300}
	for _, c := range []struct {
		account, payer ledger.Address
		step           ledger.Step
		want           string
	}{
		{shop, shop, refund, "fee -0.07 9.93; refund -3.00 6.93; fee -0.02 6.91"},
		{shop, sponsor, refund, "refund -3.00 7.00"},
		{sponsor, sponsor, refund, "fee -0.07 9.93; fee -0.02 9.91"},
		{other, other, refund, "fee -0.07 9.93; refund 3.00 12.93; fee -0.02 12.91"},
		{shop, shop, ledger.Step{Kind: ledger.StepCount, From: shop, To: shop}, "fee -0.07 9.93; fee -0.01 9.92"},
	} {
		row := rowOf(c.account, rest.FeedEntry{Kind: rest.EntryTransfer, Payer: &c.payer, Fee: 7, Steps: []ledger.Step{c.step}})
		row.Balance = 1000 + row.Credit - row.Debit
		var got []string
		for m, after := range (&Statement{Opening: rest.Account{Address: c.account}, Rows: []Row{row}}).Movements() {
			balance, _ := newYork.money(after)
			got = append(got, m.Kind+" "+newYork.signed(m.Amount)+" "+balance)
		}
		if strings.Join(got, "; ") != c.want {
			t.Errorf("got %q, want %s", got, c.want)
		}
	}
}

func TestADepositsLineShiftsNoOtherEntrysName(t *testing.T) {
	refund := ledger.Step{Kind: ledger.StepRefund, From: shop, To: other, Amount: 300}
	row := rowOf(shop, rest.FeedEntry{Cursor: "5-1", Kind: rest.EntryTransfer, Payer: &shop, Fee: 7, Steps: []ledger.Step{refund, refund}})
	var got []string
	for m := range (&Statement{Opening: rest.Account{Address: shop}, Rows: []Row{row}}).Movements() {
		got = append(got, m.Key+" "+m.Kind)
	}
	if want := "L5-1-0 fee; L5-1-1 refund; L5-1-1d fee; L5-1-2 refund; L5-1-2d fee"; strings.Join(got, "; ") != want {
		t.Errorf("got %q, want %s", got, want)
	}
}
