package httpapi

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/engine"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func accountPath(address ledger.Address) string { return "/v1/accounts/" + address.String() }
func feedPath(address ledger.Address) string    { return accountPath(address) + "/transfers" }

func TestAfterAStartANodeAnswersOnlySyncing(t *testing.T) {
	n := startNode(t, nil)
	transfer, id := n.sign(nil)
	n.post(transfer, "?wait=5m").wantProblem(503, rest.CodeSyncing)
	for _, path := range []string{
		byID(id), byID(id) + "/receipt", accountPath(payer), accountPath(payer) + "?at=head", feedPath(payer),
		"/v1/blocks/0", "/v1/blocks/head", "/v1/blocks/finalized", "/v1/eras/0", "/v1/tree", "/readyz",
	} {
		n.get(path).wantProblem(503, rest.CodeSyncing)
	}
	status := decode[map[string]any](n.get("/v1/status"), 200)
	for _, field := range []string{"head", "finalized", "terminal", "total_work"} {
		if value, present := status[field]; !present || value != nil || status["syncing"] != true {
			t.Errorf("%s must be null while syncing: %v", field, status)
		}
	}
	if report := decode[rest.Handoff](n.get("/v1/handoff"), 200); report.Sync.Reason == "" {
		t.Error("the operator is not told why")
	}
}

func TestANodeThatLosesTheHeadStillServesWhatIsFinal(t *testing.T) {
	n := stakedNode(t, nil)
	settled, settledID := n.sign(nil)
	n.post(settled, "")
	final := n.propose()
	n.finalize(final)
	unsettled, unsettledID := n.sign(nil)
	n.post(unsettled, "")
	head := n.propose()

	for query, want := range map[string]string{"": "10 finalized 5", "?at=finalized": "10 finalized 5", "?at=head": "20 head 6", "?at=4": "0 finalized 4"} {
		account := decode[rest.Account](n.get(accountPath(shop)+query), 200)
		if got := fmt.Sprint(account.Balance, " ", account.Block.View, " ", account.Block.Height); got != want {
			t.Errorf("balance%s is %s, want %s", query, got, want)
		}
	}
	n.get("/v1/blocks/7").wantProblem(404, rest.CodeUnknownBlock)

	n.lapseLease()
	fresh, _ := n.sign(nil)
	n.post(fresh, "").wantProblem(503, rest.CodeSyncing)
	for _, path := range []string{
		byID(unsettledID), accountPath(shop) + "?at=head", "/v1/blocks/head", "/v1/blocks/6", "/v1/blocks/" + head.Header.Hash().String(), "/v1/tree", "/readyz",
		accountPath(shop), "/v1/blocks/finalized",
	} {
		n.get(path).wantProblem(503, rest.CodeSyncing)
	}
	n.post(settled, "").wantStatus(200, "finalized finalized")
	decode[rest.Receipt](n.get(byID(settledID)+"/receipt"), 200)
	decode[rest.Account](n.get(accountPath(shop)+"?at=5"), 200)
	for _, name := range []string{"finalized?max_age=1m", "5", final.Header.Hash().String()} {
		block := decode[rest.Block](n.get("/v1/blocks/"+name), 200)
		if block.View != rest.ViewFinalized || block.Kind != rest.KindStaked || len(block.Transfers) != 1 || block.Transfers[0].ID != settledID {
			t.Errorf("block %s: %+v", name, block)
		}
	}
	status := decode[rest.Status](n.get("/v1/status"), 200)
	if !status.Syncing || status.Head != nil || status.Finalized != nil || *status.Terminal != (rest.Terminal{Height: 3, Hash: n.Chain.HashAt(3), Settled: true}) {
		t.Errorf("%+v", status)
	}
}

func TestALegacyNodeNeverCallsAnythingFinal(t *testing.T) {
	n := workNode(t, func(o *options) { o.legacy = true })
	transfer, id := n.sign(nil)
	n.post(transfer, "")
	for range 10 {
		n.mine()
	}
	n.get(byID(id)).wantStatus(200, "included head")
	for _, path := range []string{accountPath(shop), feedPath(shop), "/v1/blocks/finalized", byID(id) + "/receipt"} {
		n.get(path).wantProblem(409, rest.CodeNoFinalityYet)
	}
	if status := decode[rest.Status](n.get("/v1/status"), 200); status.Rules != rest.RulesLegacy || status.Threshold != nil || status.Phase != rest.PhaseWork {
		t.Errorf("%+v", status)
	}
	decode[rest.Ready](n.get("/readyz"), 200)
}

func TestReadinessNeedsBothParts(t *testing.T) {
	n := stakedNode(t, nil)
	for _, contact := range []*engine.Contact{
		nil,
		{At: time.Now().Add(-time.Minute)},
		{At: time.Now().Add(time.Hour), Report: engineapi.Report{Syncing: readiness.Behind.Because("behind")}},
		{At: time.Now().Add(time.Hour), Report: engineapi.Report{NotFinalizing: "it has just started"}},
		{At: time.Now().Add(time.Hour), Mismatch: engineapi.ErrRefused},
	} {
		n.contact.Store(contact)
		n.get("/readyz").wantProblem(503, rest.CodeSyncing)
	}
	n.contact.Store(&engine.Contact{At: time.Now().Add(time.Hour)})
	decode[rest.Ready](n.get("/readyz"), 200)
}

func TestANodeIsReadyWhileItAwaitsTheBeaconGenesis(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := workNode(t, nil)
		report := engineapi.Report{Syncing: readiness.Starting.Because("it has no head")}
		n.contact.Store(&engine.Contact{At: time.Now(), Report: report})
		n.get("/readyz").wantProblem(503, rest.CodeSyncing)
		report.AwaitsGenesis = true
		n.contact.Store(&engine.Contact{At: time.Now(), Report: report})
		decode[rest.Ready](n.get("/readyz"), 200)
		n.contact.Store(&engine.Contact{At: time.Now(), Report: report, Mismatch: engineapi.ErrRefused})
		n.get("/readyz").wantProblem(503, rest.CodeSyncing)
	})
}

func TestTheCauseOfSyncingReachesClientsFromBothLayers(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := workNode(t, nil)
		n.Chain.SetPeering(false, readiness.Reason{})
		n.contact.Store(&engine.Contact{At: time.Now(), Report: engineapi.Report{Syncing: readiness.ClockBehind()}})
		report := decode[rest.Handoff](n.get("/v1/handoff"), 200)
		if report.Sync.Cause != "peers" || report.Sync.Reason != "no peers" || report.Consensus.SyncingCause != "clock" {
			t.Errorf("the engine says %+v, and the consensus layer %q", report.Sync, report.Consensus.SyncingCause)
		}
	})
}

// A legacy node keeps offering such a transfer. One that it has refused has passed no check, and costs its sender nothing.
func TestATransferThatIsSentOnceABlockHasItIsKeptAndOneThatIsRefusedIsNot(t *testing.T) {
	n := workNode(t, nil)
	included, id := n.sign(nil)
	n.check(n.Pool.AddRemote([]ledger.Transfer{included})[0])
	n.mine()
	_, before := n.Pool.Expiry(id)
	n.post(included, "")
	if _, kept := n.Pool.Get(id); before || !kept { // It has no place, so that reads what has been synced.
		t.Fatalf("it is kept before a client sends it: %t, and afterwards: %t", before, kept)
	}
	n.Chain.SetPeering(false, readiness.Reason{})
	refused, id := n.sign(func(t *ledger.Transfer) { t.Amount++ })
	n.post(refused, "").wantProblem(503, rest.CodeSyncing)
	if _, kept := n.Pool.Expiry(id); kept {
		t.Error("a refused transfer is kept")
	}
}

func TestOperatorsSeeTheHandoffComing(t *testing.T) {
	n := workNode(t, nil)
	n.mine()
	work := decode[rest.Handoff](n.get("/v1/handoff"), 200).Work
	if work.PerSecond != 1000*difficulty/blockMs || work.AgreeingBlocks != 1 || *work.ExpectedAtMs != n.nowMs.Load()+blockMs/difficulty {
		t.Errorf("%+v", work)
	}
	parent := n.head()
	n.mine()
	n.build(ledger.KindWork, parent)
	n.choose(engineapi.ForkChoice{})
	terminals := 0
	for _, block := range decode[rest.Tree](n.get("/v1/tree"), 200).Blocks {
		if block.Terminal {
			terminals++
		}
	}
	status := decode[rest.Status](n.get("/v1/status"), 200)
	if terminals != 2 || status.Phase != rest.PhaseHandoff || status.Terminal.Settled {
		t.Errorf("%d terminal blocks; %+v", terminals, status)
	}
}

func (n *node) payShop(transfers int, withdrawals ...ledger.Withdrawal) (ids []wire.Hash) {
	for range transfers {
		transfer, id := n.sign(nil)
		n.post(transfer, "").wantStatus(202, "pending")
		ids = append(ids, id)
	}
	n.finalize(n.propose(withdrawals...))
	return ids
}

func TestPagesOfAnySizeGiveTheSameFeedAndItExplainsTheBalance(t *testing.T) {
	n := stakedNode(t, nil)
	n.payShop(3)
	n.payShop(0)
	n.payShop(2, ledger.Withdrawal{Payee: shop, Amount: 7})
	unfinalized, _ := n.sign(nil)
	n.post(unfinalized, "")
	n.propose()

	for _, address := range []ledger.Address{shop, maker} {
		whole := decode[rest.Feed](n.get(feedPath(address)), 200).Transfers
		var sum ledger.Amount
		for i, entry := range whole {
			sum += entry.Amount
			if after := decode[rest.Feed](n.get(feedPath(address)+"?cursor="+entry.Cursor), 200); !reflect.DeepEqual(after.Transfers, whole[i+1:]) {
				t.Errorf("after entry %d came %+v", i, after.Transfers)
			}
		}
		if balance := decode[rest.Account](n.get(accountPath(address)), 200).Balance; sum != balance || sum == 0 {
			t.Errorf("the feed sums to %d, and the balance is %d", sum, balance)
		}
		for limit := 1; limit <= len(whole); limit++ {
			var paged []rest.FeedEntry
			for page := (rest.Feed{HasMore: true}); page.HasMore; paged = append(paged, page.Transfers...) {
				page = decode[rest.Feed](n.get(fmt.Sprintf("%s?limit=%d&cursor=%s", feedPath(address), limit, page.NextCursor)), 200)
			}
			if !reflect.DeepEqual(paged, whole) {
				t.Errorf("pages of %d gave %+v", limit, paged)
			}
		}
	}
}

type event struct{ name, id, data string }

type stream struct {
	t     *testing.T
	lines *bufio.Scanner
}

func (n *node) openStream(path, lastEventID string) stream {
	request, err := http.NewRequestWithContext(n.t.Context(), http.MethodGet, n.url+path, nil)
	n.check(err)
	request.Header = http.Header{"Accept": {eventStream}, "Last-Event-Id": {lastEventID}}
	response, err := n.client.Do(request) //nolint:bodyclose // Closed when the test ends.
	n.check(err)
	n.t.Cleanup(func() { _ = response.Body.Close() })
	return stream{t: n.t, lines: bufio.NewScanner(response.Body)}
}

func (s stream) next() (e event) {
	for s.lines.Scan() {
		field, value, _ := strings.Cut(s.lines.Text(), ": ")
		if target := map[string]*string{"event": &e.name, "id": &e.id, "data": &e.data}[field]; target != nil {
			*target = value
		} else if e.data != "" {
			return e
		}
	}
	s.t.Fatal("the stream ended")
	return e
}

func (s stream) wantTransfers(ids ...wire.Hash) (cursor string) {
	s.t.Helper()
	for _, id := range ids {
		var entry rest.FeedEntry
		e := s.next()
		if err := json.Unmarshal([]byte(e.data), &entry); err != nil || e.name != "" || e.id != entry.Cursor || *entry.ID != id {
			s.t.Fatalf("want transfer %s, got %+v", id.Short(), e)
		}
		cursor = e.id
	}
	return cursor
}

func TestAStreamResumedOnAnotherNodeMissesAndRepeatsNothing(t *testing.T) {
	first, second := stakedNode(t, nil), stakedNode(t, nil)
	ids := first.payShop(3)
	second.payShop(3) // The same history, since both follow one script.
	cursor := first.openStream(feedPath(shop), "").wantTransfers(ids[:2]...)

	resumed, fromNow := second.openStream(feedPath(shop)+"?cursor=0-0", cursor), second.openStream(feedPath(shop)+"?cursor=now", "")
	resumed.wantTransfers(ids[2])
	ids = second.payShop(2)
	resumed.wantTransfers(ids...)
	start := fromNow.next() // A client that heeds only the ids of events that have data resumes from this one.
	if start.name != rest.EventStart {
		t.Fatalf("a stream from now opened with %+v", start)
	}
	fromNow.wantTransfers(ids...)
	second.openStream(feedPath(shop)+"?cursor=now", start.id).wantTransfers(ids...)

	second.stop()
	if last := resumed.next(); last.name != rest.EventProblem {
		t.Errorf("a stopping node ended its stream with %+v", last)
	}
}
