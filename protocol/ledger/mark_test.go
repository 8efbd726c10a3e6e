package ledger

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"
	"testing"
)

type markVector struct {
	FeePayer  Address   `json:"fee_payer"`
	Reference Reference `json:"reference"`
	Steps     []Step    `json:"steps"`
	Marked    []Step    `json:"marked"`
}

func manyPayees(count int, grant *Grant) (steps []Step) {
	for i := range count {
		steps = append(steps, Step{Kind: StepPay, From: person(2), To: Address{1, byte(i)}, Amount: 1, Under: grant})
	}
	return steps
}

// This file is never written again: with other bytes, every name that the ledger has marked could be paid once more.
func TestMarksAreFrozen(t *testing.T) {
	all, vectors := examples(), map[string]markVector{}
	all["one payee twice"] = signed(payment(2, 3, 1), payment(2, 3, 2), payment(2, 2, 3))
	all["more than its capture"] = signed(all["capture"].Bundle.Steps[0], payment(3, 4, 421))
	all["ten payees"] = signed(manyPayees(10, nil)...)
	all["a large board's payees"] = signed(manyPayees(6, &Grant{Keys: keysOf(1, 2, 3, 4, 5, 6, 7), Threshold: 4})...)
	for name, bundle := range all {
		if len(bundle.Names()) > 0 || name == "capture" {
			vectors[name] = markVector{bundle.Payer, bundle.Reference, bundle.Steps(), bundle.Marked(nil)}
		}
	}
	retry := Name{person(2), person(3), Reference{7}}.Mark(person(2), 1)
	got, _ := json.MarshalIndent(map[string]any{"bundles": vectors, "second_attempt": retry}, "", " ")
	if want, err := os.ReadFile("testdata/marks.json"); err != nil || !bytes.Equal(bytes.TrimSpace(want), got) {
		t.Errorf("marks have changed (%v):\n%s", err, got)
	}
}

func TestAMarkedBundleIsValidAndCanStillBeRefunded(t *testing.T) {
	board := &Grant{Keys: keysOf(1, 2, 3, 4, 5, 6, 7), Threshold: 4}
	for _, grant := range []*Grant{nil, board} {
		for count := 1; count <= 6; count++ {
			ordered := signed(manyPayees(count, grant)...)
			marked := signed(ordered.Marked(nil)...)
			sale, err := marked.SaleAt(len(marked.Steps()) - 1)
			refund := signed(under(board, 0, sale.Refund(1, Reference{1})))
			if err != nil || marked.Check() != nil || refund.Check() != nil {
				t.Errorf("with %d payees: %v, %v, %v", count, err, marked.Check(), refund.Check())
			} else if !marked.Steps()[0].IsMark() || len(Unmarked(marked.Steps())) != count || !slices.Equal(marked.Names(), ordered.Names()) {
				t.Errorf("with %d payees the steps are %+v", count, marked.Steps())
			}
		}
	}
}

// A biller makes the marks of all its subscribers, whose bills of one month may share a reference.
func TestABillersMarksDifferForEachSubscriber(t *testing.T) {
	monthly := &Grant{Keys: keysOf(1), Threshold: 1, Kinds: KindsOf(StepPay), Limit: 9, StartMs: 1, PeriodMs: dayMs, Periods: 1}
	first, second := signed(under(monthly, 0, payment(2, 4, 1))), signed(under(monthly, 0, payment(3, 4, 1)))
	if a, b := first.Marked(nil)[0], second.Marked(nil)[0]; a.From != person(1) || a.Under != nil || a.Reference == b.Reference {
		t.Errorf("the marks are %+v and %+v", a, b)
	}
}
