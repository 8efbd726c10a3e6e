//go:build e2e

package merchant

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func (w *world) requestedSteps(t *testing.T) {
	guest, hotel, tax := w.person(t, "guest"), w.person(t, "hotel"), ledger.Address{0x5d}
	ask := func(flags ...string) string {
		flags = append(flags, "--to", hotel.address.String(), "--amount=500", "--wallet=https://pay.example/")
		return strings.TrimSpace(string(w.run(t, 0, append([]string{"request", "new"}, flags...)...)))
	}
	split, hold := ask("--split", tax.String()+"=40"), ask("--hold=72h")
	if !strings.HasPrefix(split, "https://pay.example/#larchmont:") {
		t.Fatalf("the link is %s", split)
	}
	guest.does(t, 1, "pay", "--request", split)
	guest.does(t, 1, "pay", "--request", hold)
	for _, link := range []string{split, hold, split, hold} {
		guest.does(t, 0, "pay", "--request", link, "--accept")
	}
	w.run(t, 0, "request", "wait", split)
	opening := field(t, w.run(t, 0, "request", "wait", hold), "id")
	var listed []rest.HoldStatus
	must(0, json.Unmarshal(w.run(t, 0, "hold", "list", hotel.address.String(), "--json"), &listed))(t)
	must(0, os.WriteFile(w.path("listed.json"), must(json.Marshal(listed[0]))(t), 0o600))(t)
	w.run(t, 0, "hold", "show", listed[0].Hold.ID.String(), "--account", guest.address.String())
	for _, name := range []string{listed[0].Hold.ID.String(), listed[0].Hold.ID.String(), w.path("listed.json"), opening} { // All name one capture.
		hotel.does(t, 0, "hold", "capture", name, "--amount=300")
	}
	w.requireBalance(t, tax, 40)
	w.requireBalance(t, guest.address, 5000-540-3-300-2-3*4) // Each of the three marks costs 4.
}

func (w *world) proposedFee(t *testing.T) {
	proposer, approver, file := w.person(t, "proposer"), w.person(t, "approver"), w.path("dear.json")
	thief := w.key(1)
	proposal := ledger.Transfer{
		Payer: approver.address, Fee: 301, ExpiresAtMs: uint64(time.Now().Add(50 * time.Minute).UnixMilli()), Reference: ledger.Reference{1},
		Bundle: &ledger.Bundle{Steps: []ledger.Step{{Kind: ledger.StepPay, From: thief.Address(), To: proposer.address, Amount: 1}}},
	}
	must(0, proposal.AddSignature(proposal.Payer, ledger.Absent))(t)
	proposal = must(client.Cosign(t.Context(), w.nodes.ChainID(), thief, proposal))(t)
	must(0, os.WriteFile(file, must(json.Marshal(proposal))(t), 0o600))(t)
	approver.approves(t, 1, file) // Its weight is 3, so the limit is 300.
	id := proposal.ID(w.nodes.ChainID()).String()
	approver.does(t, 1, "approve", file, "--id", id, "--fee-limit=300")
	approver.does(t, 0, "approve", file, "--id", id, "--fee-limit=301")
}
