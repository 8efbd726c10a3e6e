package httpapi

import (
	"bytes"
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func byID(id wire.Hash) string { return "/v1/transfers/" + id.String() }

func TestAMinedTransferIsFinalOnlyWithTheFirstPayloadAndHasAReceipt(t *testing.T) {
	n := workNode(t, nil)
	paid, paidID := n.sign(nil)
	overdraft, overdraftID := n.sign(func(t *ledger.Transfer) { t.Amount = 2 * opening })
	n.get(byID(paidID)).wantProblem(404, rest.CodeUnknownTransfer)
	n.post(paid, "").wantStatus(202, "pending")
	n.post(overdraft, "").wantStatus(202, "pending")
	n.get(byID(paidID)).wantStatus(200, "pending")

	n.mine()
	n.post(paid, "").wantStatus(202, "included head")
	n.get(byID(overdraftID)).wantStatus(200, "included would_decline head")
	n.get(byID(paidID)+"/receipt").wantProblem(409, rest.CodeNoFinalityYet)

	n.handOff()
	n.post(paid, "").wantStatus(200, "finalized finalized")
	n.post(overdraft, "").wantStatus(200, "rejected insufficient_funds finalized")
	verifier, err := receipt.NewVerifier(receipt.Config{Network: n.file, Now: func() time.Time { return time.UnixMilli(0) }})
	n.check(err)
	for id, outcome := range map[wire.Hash]rest.Outcome{paidID: rest.Applied, overdraftID: rest.Declined} {
		proof := decode[rest.Receipt](n.get(byID(id)+"/receipt"), 200)
		if _, err := verifier.Verify(t.Context(), nil, &proof); err != nil || proof.ID != id || proof.Outcome != outcome {
			t.Errorf("the receipt of the %s transfer: %v", outcome, err)
		}
	}
}

// A block does not record whether it was for want of funds, or of a place in the queue.
func TestADeclinedDepositIsNotBlamedOnThePayersFunds(t *testing.T) {
	n := workNode(t, nil)
	deposit, id := n.sign(func(t *ledger.Transfer) {
		t.Payee, t.Amount = ledger.StakingAccount, 2*opening+ledger.DepositMin
		t.Memo = make([]byte, ledger.DepositMemoBytes)
	})
	n.post(deposit, "").wantStatus(202, "pending")
	n.mine()
	n.handOff()
	n.post(deposit, "").wantStatus(200, "rejected deposit_declined finalized")
	n.get(byID(id)).wantStatus(200, "rejected deposit_declined finalized")
}

func TestEachRefusalHasItsCodeAndTakesNothing(t *testing.T) {
	n := stakedNode(t, nil)
	good, _ := n.sign(nil)
	text, _ := json.Marshal(good)
	edited := func(old, replacement string) []byte { return bytes.Replace(text, []byte(old), []byte(replacement), 1) }
	signed := func(change func(*ledger.Transfer)) []byte {
		transfer, _ := n.sign(change)
		body, _ := json.Marshal(transfer)
		return body
	}
	foreign, unfunded := good, good
	foreign.Sign(wire.Hash{9}, payerKey)
	unfunded.Sign(n.Chain.ChainID(), strangerKey)
	n.post(foreign, "").wantProblem(422, rest.CodeBadSignature)
	n.post(unfunded, "").wantProblem(409, rest.CodeUnfunded)
	n.post(good, "?wait=soon").wantProblem(400, rest.CodeMalformed)
	n.nowMs.Add(1000)

	for _, c := range []struct {
		body   []byte
		status int
		code   rest.Code
	}{
		{nil, 400, rest.CodeMalformed},
		{text[:len(text)/2], 400, rest.CodeMalformed},
		{append(bytes.Clone(text), text...), 400, rest.CodeMalformed},
		{edited(`"fee":"1",`, ""), 400, rest.CodeMalformed},
		{edited(`"fee"`, `"tip":"1","fee"`), 400, rest.CodeMalformed},
		{edited(`"10"`, `10`), 400, rest.CodeMalformed},
		{signed(func(t *ledger.Transfer) { t.Memo = make([]byte, 161) }), 400, rest.CodeMalformed},
		{edited(`"fee"`, strings.Repeat(" ", transferBytesMax)+`"fee"`), 413, rest.CodeMalformed},
		{edited(shop.String()[:12], "larch1pppppp"), 422, rest.CodeBadAddress},
		{edited(payer.String(), ledger.StakingAccount.String()), 422, rest.CodeBadAddress},
		{edited(`"10"`, `"11"`), 422, rest.CodeBadSignature},
		{edited(`"10"`, `"-1"`), 422, rest.CodeBadAmount},
		{edited(`"10"`, `"18446744073709551616"`), 422, rest.CodeBadAmount},
		{signed(func(t *ledger.Transfer) { t.Amount = 0 }), 422, rest.CodeBadAmount},
		{signed(func(t *ledger.Transfer) { t.Amount = 1<<64 - 1 }), 422, rest.CodeBadAmount},
		{signed(func(t *ledger.Transfer) { t.Fee = 0 }), 409, rest.CodeFeeTooLow},
		{signed(func(t *ledger.Transfer) { t.ExpiresAtMs = n.nowMs.Load() + ledger.LifetimeMaxMs + 1 }), 409, rest.CodeExpiryTooFar},
		{signed(func(t *ledger.Transfer) { t.ExpiresAtMs = 1<<64 - 1 }), 409, rest.CodeExpiryTooFar},
		{signed(func(t *ledger.Transfer) { t.ExpiresAtMs = n.nowMs.Load() - 1 }), 409, rest.CodePastExpiry},
	} {
		n.do(http.MethodPost, "/v1/transfers", c.body, nil).wantProblem(c.status, c.code)
	}
	if n.Pool.Len() != 0 {
		t.Errorf("%d refused transfers are waiting", n.Pool.Len())
	}
}

func TestAForgedCopyOfAFinalTransferIsNotCalledFinal(t *testing.T) {
	n := stakedNode(t, nil)
	transfer, _ := n.sign(nil)
	n.post(transfer, "")
	n.finalize(n.propose())
	transfer.Signature[0]++
	n.post(transfer, "").wantProblem(422, rest.CodeBadSignature)
}

func TestOnlyFinalizedTimeExpiresATransfer(t *testing.T) {
	n := stakedNode(t, nil)
	soon := func(t *ledger.Transfer) { t.ExpiresAtMs = n.nowMs.Load() + blockMs/2 }
	taken, takenID := n.sign(soon)
	late, lateID := n.sign(soon)
	n.post(taken, "").wantStatus(202, "pending")
	waiting := make(chan reply)
	go func() { waiting <- n.get(byID(takenID) + "?wait=5m") }()
	n.eventually("the call waits", func() bool { return n.watches.len() == 1 })

	passed := n.propose()
	n.post(taken, "").wantStatus(202, "pending")
	n.post(late, "").wantProblem(409, rest.CodePastExpiry)

	n.finalize(passed)
	(<-waiting).wantStatus(200, "rejected expired")
	n.get(byID(lateID)).wantProblem(404, rest.CodeUnknownTransfer)
	n.post(late, "").wantStatus(200, "rejected expired")
	n.get(byID(lateID)).wantStatus(200, "rejected expired")
	n.get(byID(lateID)+"/receipt").wantProblem(409, rest.CodeNoReceipt)
	ancient, _ := n.sign(func(t *ledger.Transfer) { t.ExpiresAtMs = 0 })
	n.post(ancient, "").wantStatus(200, "rejected expired")
}

func TestANodeWithoutTheWindowGivesNoVerdictAndSaysWhatIsMissing(t *testing.T) {
	n := stakedNode(t, func(o *options) { o.retention = time.Hour })
	paid, _ := n.sign(nil)
	n.post(paid, "")
	included := n.propose()
	for range 256 { // History is pruned that many blocks at a time.
		n.propose()
	}
	n.nowMs.Add(3 * ledger.LifetimeMaxMs)
	n.finalize(n.propose())
	n.eventually("pruning", func() bool { return n.Chain.Status().HistoryFrom > included.Header.Height })

	// "Expired" would be false, and the payer would pay again.
	n.post(paid, "").wantProblem(409, rest.CodeHistoryUnavailable)
	n.get("/v1/blocks/2").wantProblem(409, rest.CodeHistoryUnavailable)
	if feed := decode[rest.Feed](n.get(feedPath(shop)), 200); feed.HistoryMissing == nil {
		t.Errorf("the feed hides its gap: %+v", feed)
	}
	gap := false
	for page := (rest.Feed{HasMore: true}); page.HasMore; gap = page.HistoryMissing != nil {
		page = decode[rest.Feed](n.get(feedPath(shop)+"?order=newest&cursor="+page.NextCursor), 200)
	}
	if !gap {
		t.Error("read newest first, the feed hides its gap")
	}
	if event := n.openStream(feedPath(shop), "").next(); event.name != rest.EventHistoryMissing {
		t.Errorf("the stream hides its gap: %+v", event)
	}
}

func TestFinalityWakesJustTheCallsThatItConcerns(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		const calls = 200
		n := stakedNode(t, nil)
		replies := make(chan reply, calls)
		for range calls {
			transfer, _ := n.sign(nil)
			go func() { replies <- n.post(transfer, "?wait=5m") }()
		}
		n.eventually("all calls wait", func() bool { return n.watches.len() == calls })
		block := n.propose()

		// Asking by id may begin before the transfer reaches this node.
		later, laterID := n.sign(nil)
		laterReply := make(chan reply)
		go func() { laterReply <- n.get(byID(laterID) + "?wait=5m") }()
		n.eventually("the early call waits", func() bool { return n.watches.len() == calls+1 })

		n.finalize(block)
		outcomes, whole := n.Chain.Outcomes(block.Header.Height-1, query.Outcomes{})
		concerned := n.concernedBy(outcomes, whole, &block.Header)
		if !concerned(&inquiry{id: block.Body.Transfers[0].ID(n.Chain.ChainID())}) || concerned(&inquiry{id: laterID}) {
			t.Error("want only the calls whose transfers are in the block to be woken")
		}

		for range calls {
			(<-replies).wantStatus(200, "finalized finalized")
		}
		n.post(later, "")
		n.finalize(n.propose())
		(<-laterReply).wantStatus(200, "finalized finalized")
	})
}

func TestAWaitThatEndsGivesTheStatusAsItStands(t *testing.T) {
	n := stakedNode(t, nil)
	transfer, id := n.sign(nil)
	n.get(byID(id)+"?wait=5ms").wantProblem(404, rest.CodeUnknownTransfer)
	n.post(transfer, "?wait=5ms").wantStatus(202, "pending")
	n.propose()
	n.get(byID(id)+"/receipt").wantProblem(409, rest.CodeNoReceipt)

	waiting := make(chan reply)
	go func() { waiting <- n.post(transfer, "?wait=5m") }()
	n.eventually("the call waits", func() bool { return n.watches.len() == 1 })
	n.stop()
	(<-waiting).wantStatus(202, "included head")
}

func TestInAStallTransfersAreTakenAndIncludedButNoHeadIsNamed(t *testing.T) {
	n := stakedNode(t, nil)
	stall := func() { n.choose(engineapi.ForkChoice{Head: n.head(), Stalled: true}) }
	transfer, id := n.sign(nil)
	stall()
	n.post(transfer, "").wantStatus(202, "pending")
	block := n.propose()
	stall()
	n.post(transfer, "").wantStatus(202, "pending")
	n.get(byID(id)).wantStatus(200, "pending")
	if tree := decode[rest.Tree](n.get("/v1/tree"), 200).Blocks; tree[len(tree)-1].View != rest.ViewUnsure {
		t.Errorf("the tree ends in %+v", tree[len(tree)-1])
	}
	if echoed := decode[rest.TransferStatus](n.get(byID(id)), 200).Transfer; echoed == nil {
		t.Error("the status lacks the transfer")
	}
	n.get("/v1/blocks/head").wantProblem(503, rest.CodeSyncing)
	decode[rest.Block](n.get("/v1/blocks/finalized"), 200)
	if len(block.Body.Transfers) != 1 || n.Pool.Len() != 0 {
		t.Errorf("the block has %d transfers, and %d are waiting", len(block.Body.Transfers), n.Pool.Len())
	}
	n.lapseLease()
	n.post(transfer, "").wantProblem(503, rest.CodeSyncing)
	n.finalize(block)
	n.get(byID(id)).wantStatus(200, "finalized finalized")
}

func TestBehindAProvedLeadTransfersAreTakenButNoHeadIsNamed(t *testing.T) {
	n := workNode(t, nil)
	n.get("/v1/status")
	n.Chain.SetPeering(true, readiness.Behind.Because("fetching"))
	transfer, _ := n.sign(nil)
	n.post(transfer, "").wantStatus(202, "pending")
	n.get("/v1/blocks/head").wantProblem(503, rest.CodeSyncing)
	n.Chain.SetPeering(false, readiness.Behind.Because("fetching"))
	n.post(transfer, "").wantProblem(503, rest.CodeSyncing)
}

func TestAnOrphanedTransferIsPendingAgain(t *testing.T) {
	n := stakedNode(t, nil)
	transfer, id := n.sign(nil)
	rival := n.build(ledger.KindStaked, n.head())
	n.post(transfer, "")
	orphan := n.propose()
	n.get(byID(id)).wantStatus(200, "included head")

	n.choose(engineapi.ForkChoice{Head: rival.Header.Hash()})
	n.get(byID(id)).wantStatus(200, "pending")
	if block := decode[rest.Block](n.get("/v1/blocks/"+orphan.Header.Hash().String()), 200); block.View != rest.ViewOrphaned {
		t.Errorf("the orphan is labelled %s", block.View)
	}
	n.finalize(n.propose())
	n.get(byID(id)).wantStatus(200, "finalized finalized")
}

func TestATransferThatExpiredAndWasDroppedIsPendingUntilItsVerdict(t *testing.T) {
	n := workNode(t, nil)
	transfer, id := n.sign(func(t *ledger.Transfer) { t.ExpiresAtMs = n.nowMs.Load() + blockMs/2 })
	n.mine()
	n.Pool.NoteExpired(id, transfer.ExpiresAtMs) // That is all that the mempool keeps of it.
	want := rest.TransferStatus{ID: id, Status: rest.Pending, PastExpiry: true}
	if read, sent := decode[rest.TransferStatus](n.get(byID(id)), 200), decode[rest.TransferStatus](n.post(transfer, ""), 202); read != want || sent != want {
		t.Errorf("reading it gave %+v, and sending it %+v", read, sent)
	}
	n.handOff()
	n.get(byID(id)).wantStatus(200, "rejected expired")
}
