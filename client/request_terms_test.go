package client

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestALinkForAHoldOrASplitIsSignedOnlyWithConsent(t *testing.T) {
	keys, people := officers(3)
	file := &network.File{Genesis: network.Genesis{MinFee: 1}}
	for _, asked := range []Order{{HoldUntil: time.UnixMilli(1 << 42)}, {Splits: []Split{{people[1], 7}}}} {
		asked.Payee, asked.Amount, asked.Reference, asked.Memo = people[0], 50, invoice, []byte("#1")
		link, err := RequestLink("https://pay.example/", "https://other.example/#"+asked.Request(file.ChainID()))
		read, unread := ParseRequest(link, file.ChainID())
		if err != nil || unread != nil || !reflect.DeepEqual(read, asked) || strings.Contains(link, "other") {
			t.Fatalf("%s is %+v: %v, %v", link, read, err, unread)
		}
		if _, err := SignOffline(t.Context(), file, keys[2], read); err == nil {
			t.Errorf("a wallet that shows only the amount signed %s", link)
		}
		agreed, _ := read.Accept(people[2])
		if transfer, err := SignOffline(t.Context(), file, keys[2], agreed); err != nil || asked.paidBy(transfer.Steps()) != 50 {
			t.Errorf("%+v does not pay %s: %v", transfer, link, err)
		}
	}
	for _, wallet := range []string{"http://pay.example/", "http://localhost.example", "https://pay.example/#", "https://a@b/", "pay.example", ""} {
		if link, err := RequestLink(wallet, "larchmont:"); err == nil {
			t.Errorf("%s is a link", link)
		}
	}
}

func TestOnlyStepsThatDoAllThatIsAskedPayARequest(t *testing.T) {
	_, people := officers(5)
	payee, customer, stranger, tax := people[0], people[2], people[3], people[4]
	pay := func(from, to ledger.Address, amount ledger.Amount) ledger.Step {
		return ledger.Step{Kind: ledger.StepPay, From: from, To: to, Amount: amount}
	}
	hold := func(amount ledger.Amount, deadlineMs uint64) ledger.Step {
		return ledger.Step{Kind: ledger.StepHold, From: customer, To: payee, Amount: amount, DeadlineMs: deadlineMs}
	}
	monthly, bill := monthlyRequest(t, time.Now()), pay(customer, payee, 999)
	grant, other := monthly.Grant, monthlyRequest(t, time.Now().AddDate(1, 0, 0)).Grant
	held, split := Order{Payee: payee, HoldUntil: time.UnixMilli(9)}, Order{Payee: payee, Splits: []Split{{tax, 7}}}
	for name, c := range map[string]struct {
		asked Order
		steps []ledger.Step
		want  ledger.Amount
	}{
		"the payer subscribes":       {monthly, []ledger.Step{bill, grant.Open(customer)}, 999},
		"another account subscribes": {monthly, []ledger.Step{bill, grant.Open(stranger)}, 0},
		"and pays a little":          {monthly, []ledger.Step{bill, pay(stranger, payee, 1), grant.Open(stranger)}, 1},
		"it is revoked at once":      {monthly, []ledger.Step{bill, grant.Open(customer), grant.Revoke(customer)}, 0},
		"it is only revoked":         {monthly, []ledger.Step{bill, grant.Revoke(customer)}, 0},
		"a decoy comes first":        {monthly, []ledger.Step{bill, other.Open(stranger), grant.Open(customer)}, 0},
		"two holds":                  {held, []ledger.Step{hold(5, 9), hold(4, 10)}, 5},
		"a hold that ends early":     {held, []ledger.Step{hold(5, 8)}, 0},
		"a payment for a hold":       {held, []ledger.Step{bill}, 0},
		"a split":                    {split, []ledger.Step{bill, pay(stranger, tax, 7)}, 999},
		"a short split":              {split, []ledger.Step{bill, pay(customer, tax, 6)}, 0},
	} {
		transfer := ledger.Transfer{Payer: customer, Reference: c.asked.Reference, Bundle: &ledger.Bundle{Steps: c.steps}}
		entry := rest.TransferEntry([32]byte{1}, transfer, ledger.Applied)
		if got := (sale{order: c.asked}).received(&entry); got != c.want {
			t.Errorf("%s: it pays %s, not %s", name, got, c.want)
		}
	}
}
