package check

import (
	"encoding/hex"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/check/receipts"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// Each story is a row of bundles, and says of each whether it is applied or declined. Any other outcome must be noticed.
func TestTheReplayDecidesEachKindOfStep(t *testing.T) {
	terms := []byte{1, 7}
	first := hex.EncodeToString(receipts.IDOf(nil, terms))
	pay := record.Step{Kind: "pay", From: "buyer", To: "shop", Amount: 100}
	hold := record.Step{Kind: "hold", From: "buyer", To: "shop", Amount: 100, DeadlineMs: 2}
	end := func(kind string, held uint64) record.Step {
		return record.Step{Kind: kind, From: "buyer", To: "shop", Amount: 60, DeadlineMs: 2, Hold: receipts.HoldID(terms, 0), Held: held}
	}
	refund := func(amount uint64, reference string) record.Step {
		return record.Step{Kind: "refund", From: "shop", To: "buyer", Amount: amount, Reference: reference, Sale: hex.EncodeToString(terms)}
	}
	count := record.Step{Kind: "count", From: "shop", To: "shop"}
	allowance := &record.Grant{Keys: []string{"biller"}, Threshold: 1, Kinds: []string{"pay"}, Party: "shop", Limit: 70, PeriodMs: 3, Periods: 2}
	grant, revoke := record.Step{Kind: "grant", From: "buyer", Grant: allowance}, record.Step{Kind: "revoke", From: "buyer", Grant: allowance}
	bill := func(to string, amount uint64, period uint32) []record.Step {
		return []record.Step{{Kind: "pay", From: "buyer", To: to, Amount: amount, Under: allowance, Period: period}}
	}
	for name, story := range map[string]struct {
		bundles     [][]record.Step // The block of each is dated by its place.
		outcomes    string
		buyer, shop uint64
	}{
		"all or none":        {[][]record.Step{{pay, pay}, {pay}}, "da", 50, 600},
		"captured once":      {[][]record.Step{{hold}, {end("capture", 100)}, {end("release", 100)}}, "aad", 90, 560},
		"misstated":          {[][]record.Step{{hold}, {end("capture", 70)}, {end("release", 100)}}, "ada", 150, 500},
		"by its deadline":    {[][]record.Step{{hold}, {end("return", 100)}, {end("return", 100)}, {end("capture", 100)}, {end("return", 100)}, {hold}}, "adddad", 150, 500},
		"within its sale":    {[][]record.Step{{pay}, {refund(60, "")}, {refund(41, "01")}, {refund(40, "01")}}, "aada", 150, 500},
		"once by reference":  {[][]record.Step{{pay}, {refund(1, "")}, {refund(1, "")}}, "aad", 51, 599},
		"counted from once":  {[][]record.Step{{count}, {count}}, "ad", 150, 500},
		"while it is open":   {[][]record.Step{bill("shop", 1, 0), {grant}, bill("shop", 1, 0), {revoke}, bill("shop", 1, 1), {grant}, {revoke}}, "daaaddd", 149, 501},
		"within its limit":   {[][]record.Step{{grant}, bill("shop", 70, 0), bill("shop", 1, 0), bill("shop", 1, 0), bill("shop", 70, 1)}, "aadda", 10, 640},
		"within its terms":   {[][]record.Step{{grant}, bill("maker", 1, 0), bill("shop", 1, 1)}, "add", 150, 500},
		"of an unknown kind": {[][]record.Step{{{Kind: "lock"}}}, "d", 150, 500},
	} {
		for doctored := -1; doctored < len(story.bundles); doctored++ {
			setup := &record.Setup{Genesis: record.Genesis{Supply: 700}}
			r := replay{
				run:     &run{Record: &record.Record{Setup: setup}, bundles: map[string]sentBundle{first: {terms, story.bundles[0]}}},
				promise: new(Promise), balances: map[string]uint64{"buyer": 150, "shop": 500, "sponsor": 50},
			}
			for i, steps := range story.bundles {
				in := record.Included{ID: first, Payer: "sponsor", Fee: 2, Outcome: "declined", Steps: steps}
				if (story.outcomes[i] == 'a') != (i == doctored) {
					in.Outcome = "applied"
				}
				r.apply(&record.Block{TimeMs: int64(i), FeeAccount: "maker", Transfers: []record.Included{in}})
			}
			if r.checkSupply(); (len(r.promise.Violations) > 0) != (doctored >= 0) || r.balances["buyer"] != story.buyer || r.balances["shop"] != story.shop {
				t.Errorf("%s, with outcome %d doctored: %v, leaving %v", name, doctored, r.promise.Violations, r.balances)
			}
		}
	}
}
