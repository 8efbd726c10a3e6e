package payroll

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const dayMs = 24 * 60 * 60 * 1000

func renamed(p *Payroll, name string) *Payroll {
	other := *p
	other.Dir, other.Rows = filepath.Join(filepath.Dir(p.Dir), name), slices.Clone(p.Rows)
	return &other
}

func requirePaid(t *testing.T, p *Payroll, m *model, annHolds ledger.Amount) {
	t.Helper()
	if report, err := p.Pay(t.Context()); err != nil || report.Finalized != len(p.Rows) || m.received[ann] != annHolds {
		t.Fatalf("%v, %v; Ann holds %d, want %d", report, err, m.received[ann], annHolds)
	}
}

func TestAMistypedNamePaysNobodyTwiceWhereverTheFirstRunWasKilled(t *testing.T) {
	for steps := 1; steps <= 14; steps++ {
		m := newModel()
		p := newPayroll(t, m, slices.Repeat([]Row{pays(ann, 100), pays(bob, 200)}, 3)...)
		m.steps = steps
		_, _ = p.Pay(t.Context())
		m.steps, m.nowMs = 1e6, m.nowMs+14*dayMs
		typo := renamed(p, "wgaes")
		typo.Rows = append(typo.Rows[1:], pays(bob, 7))
		requireRefusal(t, typo, m, "give --name wages.")
		requirePaid(t, p, m, 300)
		requireRefusal(t, typo, m, "the payroll wages has paid, or may have paid, 5 of these rows")
	}
}

func TestAPayrollThatRepeatsNoRecentPaymentNeedsNoFlag(t *testing.T) {
	for name, differ := range map[string]func(*Payroll, *model){
		"an early next month": func(p *Payroll, m *model) { p.Rows[0].Memo, m.nowMs = []byte("June"), m.nowMs+21*dayMs },
		"another payer":       func(p *Payroll, _ *model) { p.Signer = client.KeyFromSeed([32]byte{2}) },
		"another reference":   func(p *Payroll, _ *model) { p.Rows[0].Reference[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel()
			p := newPayroll(t, m, pays(ann, 100))
			requirePaid(t, p, m, 100)
			p = renamed(p, "next")
			differ(p, m)
			requirePaid(t, p, m, 200)
		})
	}
}

func TestAgainPaysOnceMoreAndOutlastsAKillButNotACheck(t *testing.T) {
	m := newModel()
	first := newPayroll(t, m, pays(ann, 100))
	requirePaid(t, first, m, 100)
	plain, again := renamed(first, "week-2"), renamed(first, "week-2")
	again.Again = true
	if _, err := again.Check(t.Context()); err != nil {
		t.Fatal(err)
	}
	requireRefusal(t, plain, m, "--again")
	m.steps = 0
	_, _ = again.Pay(t.Context())
	m.steps = 1e6
	requirePaid(t, plain, m, 200)
	requirePaid(t, again, m, 200)
}

func TestARejectedRowIsPaidUnderOnlyOneOfTwoNames(t *testing.T) {
	m := newModel()
	p := newPayroll(t, m, pays(ann, 100))
	m.declines = 1
	_, _ = p.Pay(t.Context())
	requirePaid(t, renamed(p, "wgaes"), m, 100)
	requireRefusal(t, p, m, "the payroll wgaes has paid")
}

func TestAPayrollThatIsRunningOrDamagedIsNotPassedOver(t *testing.T) {
	m, tried := newModel(), false
	p := newPayroll(t, m, pays(ann, 100))
	typo := renamed(p, "wgaes")
	p.Progress = func(string, int, int) {
		tried = true
		requireRefusal(t, typo, m, "another run is paying from this account")
	}
	requirePaid(t, p, m, 100)
	if err := os.Truncate(filepath.Join(p.Dir, fmt.Sprintf(partName, 1)), 9); err != nil || !tried {
		t.Fatal(err, tried)
	}
	requireRefusal(t, typo, m, "wages is damaged")
}

func TestAMistypedNameIsRefusedHoweverLateItComes(t *testing.T) {
	for _, steps := range []int{2, 1e6} {
		m := newModel()
		p := newPayroll(t, m, pays(ann, 100), pays(bob, 200))
		for _, name := range []string{"april", "year-end"} {
			earlier := renamed(p, name)
			earlier.Again = true
			requirePaid(t, earlier, m, m.received[ann]+100)
		}
		m.steps, p.Again = steps, true
		_, _ = p.Pay(t.Context())
		m.steps, p.Again = 1e6, false
		for _, days := range []uint64{21, 4000} {
			m.nowMs += days * dayMs
			requireRefusal(t, renamed(p, "wgaes"), m, "give --name wages.")
		}
		requirePaid(t, p, m, 300)
	}
}

func TestANewMemoDoesNotExcuseARecentRow(t *testing.T) {
	m := newModel()
	p := newPayroll(t, m, pays(ann, 100))
	requirePaid(t, p, m, 100)
	typo := renamed(p, "wgaes")
	typo.Rows[0].Memo, m.nowMs = []byte("corrected"), m.nowMs+19*dayMs
	requireRefusal(t, typo, m, "give --name wages.")
}
