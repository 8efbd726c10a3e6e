package httpapi

import (
	"encoding/json"
	"errors"
	"net/url"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func (n *node) verifier() *receipt.Verifier {
	now := func() time.Time { return time.UnixMilli(int64(n.file.Beacon().TimeMs)) }
	verifier, err := receipt.NewVerifier(receipt.Config{Network: n.file, Now: now})
	n.check(err)
	return verifier
}

// wantProved checks a receipt with no node at hand, so it cost the caller no other call.
func (n *node) wantProved(given *rest.Receipt, transfer ledger.Transfer, want rest.Outcome) {
	n.t.Helper()
	if given == nil {
		n.t.Fatalf("the status of the %s transfer has no receipt", want)
	}
	if proved, err := n.verifier().Prove(n.t.Context(), nil, &transfer, given); err != nil || proved.Outcome != want {
		n.t.Fatalf("the receipt of the %s transfer: %+v, %v", want, proved, err)
	}
}

func TestAFinalStatusCarriesItsReceiptOnRequest(t *testing.T) {
	n := stakedNode(t, nil)
	paid, id := n.sign(nil)
	n.post(paid, "?receipt=yes").wantProblem(400, rest.CodeMalformed)
	if pending := decode[rest.TransferStatus](n.post(paid, "?receipt=true"), 202); pending.Receipt != nil {
		t.Error("a pending transfer has a receipt")
	}
	waited := make(chan reply)
	go func() { waited <- n.post(paid, "?wait=30s&receipt=true") }()
	n.eventually("the call is held", func() bool { return n.watches.len() == 1 })
	n.finalize(n.propose())
	for _, r := range []reply{<-waited, n.post(paid, "?receipt=true"), n.get(byID(id) + "?receipt=true")} {
		n.wantProved(decode[rest.TransferStatus](r, 200).Receipt, paid, rest.Applied)
	}
	if plain := decode[rest.TransferStatus](n.get(byID(id)), 200); plain.Receipt != nil {
		t.Error("a receipt came unasked")
	}
}

func TestAnExpiryIsProvedToACallerWhoHasTheTransfer(t *testing.T) {
	n := stakedNode(t, nil)
	lost, id := n.sign(func(t *ledger.Transfer) { t.ExpiresAtMs = n.nowMs.Load() })
	giving := func(transfer ledger.Transfer) reply {
		text, _ := json.Marshal(transfer)
		return n.get(byID(id) + "/receipt?transfer=" + url.QueryEscape(string(text)))
	}
	giving(lost).wantProblem(409, rest.CodeNoReceipt)
	n.finalize(n.propose())
	n.wantProved(decode[rest.TransferStatus](n.post(lost, "?receipt=true"), 200).Receipt, lost, rest.Expired)
	n.wantProved(new(decode[rest.Receipt](giving(lost), 200)), lost, rest.Expired)
	n.get(byID(id)+"/receipt").wantProblem(409, rest.CodeNoReceipt)
	lost.ExpiresAtMs--
	giving(lost).wantProblem(400, rest.CodeMalformed)
}

func TestAVerifierFollowsMoreErasThanOneAnswerHolds(t *testing.T) {
	const eras = 2*eraChangesMax + 1
	n := stakedNode(t, nil)
	set, beaconID := beacon.GenesisSet(n.file.Beacon()), beacon.NewID(n.Chain.ChainID(), n.file.Beacon())
	for era := range beacon.Era(eras) {
		set.Era, set.AnchorSlot = era+1, set.AnchorSlot+32
		set.Members[0].Stake++
		next, err := beacon.NewCommittee(set)
		n.check(err)
		header := beacon.Header{Position: beacon.Position{Era: era}, Boundary: beacon.Boundary{NextSet: next.Hash()}}
		vote := beacon.Vote{Statement: header.Statement(beacon.Finalize), Signers: beacon.NewBitmap(1, 0)}
		root := vote.Statement.Root(beaconID)
		vote.Signature = validatorKey.Sign(root[:])
		closing := beacon.FinalityProof{Finalization: vote, Certified: header}
		if err := n.Chain.AddEra(uint64(era), wire.MustMarshal(&beacon.EraProof{Closing: closing, Next: set}), wire.Hash{}); err != nil {
			panic(err)
		}
	}
	if page := decode[rest.Eras](n.get("/v1/eras?from=1"), 200); len(page.Changes) != eraChangesMax || page.Current != eras {
		t.Errorf("%d changes, and era %d is in force", len(page.Changes), page.Current)
	}
	// The node's newest finalization is still of era 0, which the verifier has left behind by the end.
	store := client.CheckpointFile(t.TempDir() + "/checkpoint.json")
	now := func() time.Time { return time.UnixMilli(int64(n.file.Beacon().TimeMs)) }
	verifier, err := receipt.NewVerifier(receipt.Config{Network: n.file, Store: store, Now: now})
	n.check(err)
	if err := verifier.CatchUp(t.Context(), client.Node{URL: n.url}); !errors.Is(err, receipt.ErrOtherEra) {
		t.Errorf("a finalization by retired keys: %v", err)
	}
	var saved struct{ Slot beacon.Slot }
	text, err := store.Load()
	if n.check(errors.Join(err, json.Unmarshal(text, &saved))); saved.Slot != set.AnchorSlot {
		t.Errorf("it followed to slot %d of %d", saved.Slot, set.AnchorSlot)
	}
}

func TestATransferThatWasDroppedBeforeItsExpiryIsFinalHasNoReceiptYet(t *testing.T) {
	n := stakedNode(t, nil)
	dropped, id := n.sign(func(t *ledger.Transfer) { t.ExpiresAtMs = n.nowMs.Load() })
	n.nowMs.Add(1)
	n.Pool.NoteExpired(id, dropped.ExpiresAtMs)
	text, _ := json.Marshal(dropped)
	n.get(byID(id)+"/receipt?transfer="+url.QueryEscape(string(text))).wantProblem(409, rest.CodeNoReceipt)
}
