package payroll

import (
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestARowFindsItsTransferWithOrWithoutASalt(t *testing.T) {
	for _, text := range []string{"", "007", "May", "May ~ABCDEFGHIJKL"} {
		for _, memo := range [][]byte{[]byte(text), ledger.Salted([]byte(text))} {
			var sent signed
			sent.Amount, sent.Reference, sent.Memo = 5, ledger.Reference{1}, memo
			rows := []Row{{Order: client.Order{Amount: 5, Reference: sent.Reference, Memo: []byte("June")}}, {}}
			rows[1].Order = client.Order{Amount: 5, Reference: sent.Reference, Memo: []byte(text)}
			if strays := match(rows, []*signed{&sent}); len(strays) > 0 || rows[1].signed != &sent {
				t.Errorf("the row %q did not find %q", text, memo)
			}
		}
	}
}

func TestAMemoWithNoRoomForItsSaltStopsThePayrollOnlyIfItsRowIsDue(t *testing.T) {
	m, long := newModel(), pays(bob, 200)
	long.Reference, long.Memo = ledger.Reference{1}, make([]byte, ledger.SaltedMemoBytesMax+1)
	p := newPayroll(t, m, pays(ann, 100), long)
	requireRefusal(t, p, m, "line 2: the memo has 147 bytes")

	record, err := openRecord(p.Dir, m.ChainID())
	if err != nil {
		t.Fatal(err)
	}
	unsalted, _ := m.Sign(t.Context(), employer, long.Order) // As an earlier release signed it.
	if _, err := record.save("", []ledger.Transfer{unsalted}); err != nil || record.close() != nil {
		t.Fatal(err)
	} else if report, err := p.Pay(t.Context()); err != nil || report.Finalized != 2 {
		t.Fatalf("%v, %v", report, err)
	}
}

func TestAPayrollBegunWithLongMemosIsFinishedOnceThoseThatAreDueAreShortened(t *testing.T) {
	m, begun, due := newModel(), pays(ann, 100), pays(bob, 200)
	begun.Reference, begun.Memo = ledger.Reference{1}, make([]byte, ledger.MemoBytesMax)
	due.Reference, due.Memo = ledger.Reference{2}, begun.Memo
	p := newPayroll(t, m, begun, due)
	record, err := openRecord(p.Dir, m.ChainID())
	if err != nil {
		t.Fatal(err)
	}
	unsalted, _ := m.Sign(t.Context(), employer, begun.Order)
	if _, err := record.save("", []ledger.Transfer{unsalted}); err != nil || record.close() != nil {
		t.Fatal(err)
	}
	requireRefusal(t, p, m, "corrected:\n  line 2: the memo has 160 bytes")
	p.Rows[1].Memo, m.declines = []byte("May"), 1
	if _, err := p.Pay(t.Context()); err == nil || !strings.Contains(err.Error(), "line 1: the memo has 160") || len(m.received) > 0 {
		t.Fatalf("once the open one is declined: %v; paid %v", err, m.received)
	}
	p.Rows[0].Memo = []byte("May")
	if report, err := p.Pay(t.Context()); err != nil || report.Finalized != 2 {
		t.Fatalf("%v, %v", report, err)
	}
}
