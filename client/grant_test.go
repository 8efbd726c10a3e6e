package client

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func officers(count int) (keys []Key, addresses []ledger.Address) {
	for i := range count {
		keys = append(keys, KeyFromSeed([32]byte{0x0f, byte(i)}))
		addresses = append(addresses, keys[i].Address())
	}
	return keys, addresses
}

func monthlyRequest(t *testing.T, start time.Time) Order {
	t.Helper()
	_, people := officers(2)
	order, err := Order{Payee: people[0], Amount: 999, Reference: ledger.Reference{7}}.Subscription(
		Allowance{Keys: people[1:], Start: start, Period: Month, Periods: 11})
	if err != nil {
		t.Fatal(err)
	}
	return order
}

func TestASubscriptionCoversEachLaterMonthOnceAndNotTheFirst(t *testing.T) {
	for start := time.Date(2027, 1, 1, 15, 0, 0, 0, time.UTC); start.Year() < 2029; start = start.AddDate(0, 0, 1) {
		grant := monthlyRequest(t, start).Grant
		for month := range 13 {
			due := time.Date(start.Year(), start.Month()+time.Month(month), min(start.Day(), 28), 15, 0, 0, 0, time.UTC)
			if month == 0 {
				due = start
			}
			if period, within := grant.PeriodAt(uint64(due.UnixMilli())); within != (month >= 1 && month <= 11) || within && int(period) != month-1 {
				t.Fatalf("from %s, bill %d is in period %d: %t", start, month, period, within)
			}
		}
	}
}

func TestARequestForASubscriptionIsSignedOnlyWithConsent(t *testing.T) {
	keys, people := officers(3)
	file, asked := &network.File{Genesis: network.Genesis{MinFee: 1}}, monthlyRequest(t, time.Now())
	read, err := ParseRequest(asked.Request(file.ChainID()), file.ChainID())
	if err != nil || !reflect.DeepEqual(read.Grant, asked.Grant) {
		t.Fatalf("%+v, %v", read, err)
	}
	if _, err := SignOffline(t.Context(), file, keys[2], read); err == nil {
		t.Error("a wallet that knows nothing of subscriptions signed one")
	}
	agreed, err := read.Accept(people[2])
	consent, unsigned := SignOffline(t.Context(), file, keys[2], agreed)
	if err = errors.Join(err, unsigned); err != nil || len(Awaited(&consent)) > 0 {
		t.Fatal(err)
	}
	till, bare := sale{order: asked}, consent
	bare.Bundle = &ledger.Bundle{Steps: consent.Steps()[:1]}
	for transfer, want := range map[*ledger.Transfer]ledger.Amount{&consent: 999, &bare: 0} {
		if entry := rest.TransferEntry(transfer.ID(file.ChainID()), *transfer, ledger.Applied); till.received(&entry) != want {
			t.Errorf("%d steps pay %s of the request", len(transfer.Steps()), till.received(&entry))
		}
	}
}

func TestARequestMayAskForNoWiderGrant(t *testing.T) {
	_, people := officers(3)
	for want, widen := range map[string]func(*ledger.Grant){
		"the whole account":   func(g *ledger.Grant) { *g = ledger.Grant{Keys: g.Keys, Threshold: 1} },
		"more than pay":       func(g *ledger.Grant) { g.Kinds |= ledger.KindsOf(ledger.StepHold) },
		"pay its payee":       func(g *ledger.Grant) { g.Party = ledger.Address{} },
		"than pay its":        func(g *ledger.Grant) { g.Party = people[2] },
		"under a day":         func(g *ledger.Grant) { g.PeriodMs = 1 },
		"anyone can sign for": func(g *ledger.Grant) { g.Keys[0] = ledger.Address{1} },
	} {
		order := monthlyRequest(t, time.Now())
		widen(order.Grant)
		_, unread := ParseRequest(order.Request([32]byte{}), [32]byte{})
		_, unsigned := order.Accept(people[2])
		for _, err := range []error{unread, unsigned} {
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
		}
	}
}

func TestNobodySignsAGrantThatStrandsOrExposesTheMoney(t *testing.T) {
	keys, people := officers(2)
	board, _ := FullGrant(1, people[0])
	next, _ := FullGrant(1, people[1])
	owner, file := board.Account(), &network.File{}
	suicide, exposed := board.Revoke(owner), (&ledger.Grant{Keys: []ledger.Address{{}}, Threshold: 1}).Open(people[0])
	suicide.Under = board
	for _, step := range []ledger.Step{suicide, exposed} {
		if _, err := SignOffline(t.Context(), file, keys[0], Order{Steps: []ledger.Step{step}}); err == nil || step.Check() != nil {
			t.Errorf("a %s was signed, or is malformed: %v", step.Kind, step.Check())
		}
	}
	replaced, err := SignOffline(t.Context(), file, keys[0], Order{Steps: Replace(owner, board, next)})
	if err != nil || !slices.Equal(Awaited(&replaced), people[1:]) {
		t.Errorf("a replacement waits for %v: %v", Awaited(&replaced), err)
	}
	for _, threshold := range []int{-1, 0, 3, 257} {
		if _, err := FullGrant(threshold, people...); err == nil {
			t.Errorf("%d of 2 is a grant", threshold)
		}
	}
}

func TestFiftyTillsGrantsAreCutIntoBundlesThatFit(t *testing.T) {
	keys, people := officers(53)
	board, _ := FullGrant(2, people[:3]...)
	var steps []ledger.Step
	for _, till := range people[3:] {
		g, err := Allowance{Keys: []ledger.Address{till}, Kinds: []ledger.StepKind{ledger.StepRefund}, Limit: 5, Start: time.Now(), Period: time.Hour, Periods: 1}.Grant()
		opening, outside := Under(board, time.Now(), g.Open(board.Account()))
		if steps = append(steps, opening...); errors.Join(err, outside) != nil {
			t.Fatal(err, outside)
		}
	}
	runs := InBundles(people[0], steps)
	for _, run := range runs {
		if _, err := SignOffline(t.Context(), &network.File{}, keys[0], Order{Steps: run, Memo: make([]byte, ledger.MemoBytesMax)}); err != nil {
			t.Error(err)
		}
	}
	if len(runs) != 6 || !reflect.DeepEqual(slices.Concat(runs...), steps) {
		t.Errorf("they make %d bundles", len(runs))
	}
}
