package httpapi

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	merchant "github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// hotel has no money, so the payer pays its fees.
var hotel = ledger.AddressOf(strangerKey)

func bundlingNode(t *testing.T) *node {
	n := workNode(t, nil)
	n.handOff()
	return n
}

func (n *node) bundle(steps ...ledger.Step) (ledger.Transfer, wire.Hash) {
	transfer, id := n.sign(func(t *ledger.Transfer) {
		t.Payee, t.Amount, t.Fee, t.Bundle = ledger.Address{}, 0, 100, &ledger.Bundle{Steps: steps}
	})
	_, _ = transfer.Cosign(n.Chain.ChainID(), strangerKey) // Not every bundle needs it.
	return transfer, id
}

// settle has some steps finalized, and checks the receipt, also as an editor might save it.
func (n *node) settle(want rest.Outcome, steps ...ledger.Step) ledger.Transfer {
	n.t.Helper()
	transfer, id := n.bundle(steps...)
	n.post(transfer, "").wantStatus(202, "pending")
	if held := decode[rest.TransferStatus](n.get(byID(id)), 200).Transfer; held == nil || !held.Verify(held.ID(n.Chain.ChainID())) {
		n.t.Fatalf("the waiting bundle is given as %+v", held)
	}
	n.finalize(n.propose())
	n.post(transfer, "").wantStatus(200, map[rest.Outcome]string{
		rest.Applied: "finalized finalized", rest.Declined: "rejected bundle_declined finalized",
	}[want])
	var saved bytes.Buffer
	n.check(json.Indent(&saved, n.get(byID(id)+"/receipt").body, "", "\t"))
	parsed, err := receipt.Parse(saved.Bytes())
	n.check(err)
	n.wantProved(parsed, transfer, want)
	if _, err := receipt.Parse(bytes.Replace(saved.Bytes(), []byte(`"kind"`), []byte(`"Amount": "1", "kind"`), 1)); err == nil {
		n.t.Error("a receipt was read with a second amount in a step")
	}
	return transfer
}

func payStep(amount ledger.Amount) ledger.Step {
	return ledger.Step{Kind: ledger.StepPay, From: payer, To: hotel, Amount: amount}
}

func TestABundleIsRefusedUntilVersion3AndThenPaid(t *testing.T) {
	n := workNode(t, nil)
	transfer, _ := n.bundle(payStep(5))
	n.post(transfer, "").wantProblem(409, rest.CodeNoBundlesYet)
	n.version = ledger.Version2
	n.handOff()
	n.post(transfer, "").wantProblem(409, rest.CodeNoBundlesYet)
	n.version = ledger.NewestVersion
	n.finalize(n.propose())
	n.post(transfer, "").wantStatus(202, "pending")
	n.finalize(n.propose())
	n.post(transfer, "").wantStatus(200, "finalized finalized")
}

func TestEachRefusalOfABundleHasItsCode(t *testing.T) {
	n := bundlingNode(t)
	good, _ := n.bundle(payStep(5), ledger.Step{Kind: ledger.StepPay, From: hotel, To: shop, Amount: 5})
	text, _ := json.Marshal(good)
	edited := func(old, replacement string) []byte { return bytes.Replace(text, []byte(old), []byte(replacement), 1) }
	resigned := func(change func(*ledger.Transfer)) []byte {
		transfer := good
		change(&transfer)
		transfer.Sign(n.Chain.ChainID(), payerKey)
		body, _ := json.Marshal(transfer)
		return body
	}
	cheap := resigned(func(t *ledger.Transfer) { t.Fee = 3; _, _ = t.Cosign(n.Chain.ChainID(), strangerKey) })
	for _, c := range []struct {
		body   []byte
		status int
		code   rest.Code
	}{
		{edited(`"pay"`, `"grant"`), 400, rest.CodeMalformed},
		{edited(`"kind"`, `"tip":"1","kind"`), 400, rest.CodeMalformed},
		{edited(`"kind"`, `"amount":"6","kind"`), 400, rest.CodeMalformed},
		{edited(`"kind"`, `"Amount":"6","kind"`), 400, rest.CodeMalformed},
		{edited(`"kind"`, `"held":"6","kind"`), 400, rest.CodeMalformed},
		{edited(`"steps":[`, `"steps":[`+strings.Repeat("{},", 4000)), 400, rest.CodeMalformed},
		{edited(`"amount":"0"`, `"amount":"5"`), 400, rest.CodeMalformed},
		{edited(shop.String()[:12], "larch1pppppp"), 422, rest.CodeBadAddress},
		{edited(`"5"`, `"-5"`), 422, rest.CodeBadAmount},
		{edited(`"5"`, `"6"`), 422, rest.CodeBadSignature},
		{resigned(func(t *ledger.Transfer) { t.Fee++ }), 422, rest.CodeBadSignature},
		{cheap, 409, rest.CodeFeeTooLow},
	} {
		n.do(http.MethodPost, "/v1/transfers", c.body, nil).wantProblem(c.status, c.code)
	}
	if n.Pool.Len() != 0 {
		t.Errorf("%d refused bundles are waiting", n.Pool.Len())
	}
	var short map[string]json.RawMessage
	n.check(json.Unmarshal(text, &short))
	for _, derived := range []string{"payee", "amount", "signature"} {
		delete(short, derived)
	}
	text, _ = json.Marshal(short)
	n.do(http.MethodPost, "/v1/transfers", text, nil).wantStatus(202, "pending")
}

func TestTheExpiryOfTheLargestBundleIsProved(t *testing.T) {
	n := bundlingNode(t)
	sold, _ := n.bundle(slices.Repeat([]ledger.Step{payStep(5)}, ledger.StepsMax)...)
	sale, err := sold.SaleAt(0)
	n.check(err)
	late, _ := n.bundle(append(slices.Repeat([]ledger.Step{payStep(5)}, 13), sale.Refund(1, ledger.Reference{1}), sale.Refund(1, ledger.Reference{2}))...)
	if late.Check() != nil || late.SizeSSZ() < ledger.BundleBytesMax-100 {
		t.Fatalf("it has %d bytes: %v", late.SizeSSZ(), late.Check())
	}
	n.nowMs.Add(120_000)
	n.finalize(n.propose())
	n.post(late, "").wantStatus(200, "rejected expired")
	if proved, err := n.verifier().Prove(t.Context(), merchant.Node{URL: n.url}, &late, nil); err != nil || proved.Outcome != rest.Expired {
		t.Fatalf("%+v, %v", proved, err)
	}
}

func TestAHotelsFeedExplainsItsBalanceAndItsCountProvesItWhole(t *testing.T) {
	n, ctx := bundlingNode(t), t.Context()
	library := n.merchantOf(n.url)
	n.settle(rest.Applied, ledger.Step{Kind: ledger.StepCount, From: hotel, To: hotel})
	opening := n.settle(rest.Applied, ledger.Step{Kind: ledger.StepHold, From: payer, To: hotel, Amount: 500, DeadlineMs: n.nowMs.Load() + 1e6})
	hold := opening.HoldAt(0)
	wantOpen := func(want bool) {
		t.Helper()
		said := decode[rest.HoldStatus](n.get(fmt.Sprintf("/v1/holds/%s?owner=%s&taker=%s&amount=500&deadline_ms=%d", hold.ID, payer, hotel, hold.DeadlineMs)), 200)
		n.idle()
		if proved, err := library.Hold(ctx, hold); err != nil || proved != said || said.Open != want {
			t.Fatalf("the node says %+v, and proves %+v, %v", said, proved, err)
		}
	}
	wantOpen(true)
	n.get("/v1/holds/"+hold.ID.String()).wantProblem(400, rest.CodeMalformed)
	captured := n.settle(rest.Applied, hold.Capture(420))
	wantOpen(false)
	n.settle(rest.Declined, payStep(1), hold.Capture(80))
	sale, err := captured.SaleAt(0)
	n.check(err)
	n.settle(rest.Applied, sale.Refund(20, ledger.Reference{1}), sale.Refund(30, ledger.Reference{2}))
	n.settle(rest.Declined, sale.Refund(20, ledger.Reference{1}))
	n.payShop(2)
	n.idle()
	if refunded, _, err := library.Refunded(ctx, sale); refunded != 50 || err != nil {
		t.Errorf("%s has been refunded: %v", refunded, err)
	}

	entries := n.wantExplained(hotel, 0)
	n.wantExplained(payer, 1_000_000)
	if count, _, err := library.FeedCount(ctx, hotel); count != 6 || len(entries) != 6 || err != nil {
		t.Errorf("the count is %d, of %d entries: %v", count, len(entries), err)
	}
	if !slices.Equal(entries[1].Holds, []ledger.Hold{hold}) {
		t.Errorf("the entry gives the holds %+v", entries[1].Holds)
	}
	entries[1].Holds[0].Amount++
	if _, err := n.verifier().ProveEntry(ctx, merchant.Node{URL: n.url}, &entries[1], nil); err == nil {
		t.Error("an entry with a false hold was proved")
	}
}

// wantExplained holds an account's feed to its balance, to its receipts, and to what a library reads from the blocks.
func (n *node) wantExplained(account ledger.Address, balance ledger.Amount) []rest.FeedEntry {
	n.t.Helper()
	entries := decode[rest.Feed](n.get(feedPath(account)), 200).Transfers
	var read []rest.FeedEntry
	for height := range n.Chain.Head().Height {
		block, _, err := n.Chain.BlockAt(height + 1)
		n.check(err)
		decode[rest.Block](n.get(fmt.Sprint("/v1/blocks/", height+1)), 200)
		for _, entry := range merchant.Entries(n.Chain.ChainID(), block, merchant.Cursor{}, func(a ledger.Address) bool { return a == account }) {
			read = append(read, entry.FeedEntry)
		}
	}
	for _, entry := range entries {
		credit, debit := entry.Moved(account)
		balance += credit - debit
		_, err := n.verifier().ProveEntry(n.t.Context(), merchant.Node{URL: n.url}, &entry, nil)
		n.check(err)
	}
	if got := decode[rest.Account](n.get(accountPath(account)), 200).Balance; got != balance || !reflect.DeepEqual(read, entries) {
		n.t.Errorf("the feed leads to %s, and the balance is %s; it has\n%+v\nand the blocks have\n%+v", balance, got, entries, read)
	}
	return entries
}

func TestTheLibrarySignsABundleAtTheFeeForItsWeightAndSendsNoneThatLacksASignature(t *testing.T) {
	n, ctx := bundlingNode(t), t.Context()
	library := n.merchantOf(n.url)
	order := merchant.Order{Steps: []ledger.Step{payStep(5), {Kind: ledger.StepPay, From: hotel, To: shop, Amount: 5}}}
	transfer, err := library.Sign(ctx, merchant.Key(payerKey), order)
	if err != nil || transfer.Fee != 4 || !order.Describes(&transfer) {
		t.Fatalf("%+v, %v", transfer, err)
	}
	if _, err := library.Settle(ctx, transfer); err == nil || !strings.Contains(err.Error(), hotel.String()) {
		t.Errorf("with a signature missing: %v", err)
	}
	if _, err := merchant.Cosign(ctx, n.Chain.ChainID(), merchant.Key(ed25519.NewKeyFromSeed(make([]byte, 32))), transfer); err == nil {
		t.Error("a stranger signed")
	}
	transfer, err = merchant.Cosign(ctx, n.Chain.ChainID(), merchant.Key(strangerKey), transfer)
	if err != nil || transfer.Check() != nil || !transfer.Verify(transfer.ID(n.Chain.ChainID())) {
		t.Errorf("%+v, %v", transfer, err)
	}
}
