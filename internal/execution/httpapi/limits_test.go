package httpapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/dashboard"
	"github.com/larchmont-pay/larchmont/internal/execution/httpapi/admission"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestAClientOverItsRateIsBusyButHealthChecksAnswer(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, func(o *options) { o.limits.RequestsPerSecond = 1 })
		var last reply
		n.eventually("a refusal", func() bool {
			n.client.CloseIdleConnections() // Connecting again must not start a new allowance.
			last = n.get(accountPath(shop))
			return last.status != http.StatusOK
		})
		last.wantProblem(429, rest.CodeBusy)
		decode[rest.Status](n.get("/v1/status"), 200)
	})
}

// fillWithLongPolls opens them for one client, until one is answered at once.
func (n *node) fillWithLongPolls(client string) (held int) {
	for ; ; held++ {
		before, answered := n.watches.len(), make(chan struct{})
		s := n.dial().send(requestText("GET", byID(wire.Hash{7})+"?wait=5m", "X-Forwarded-For: "+client+"\r\n"))
		go func() { _, _ = s.reader.Peek(1); close(answered) }()
		for n.watches.len() == before {
			select {
			case <-answered:
				return held
			case <-time.After(100 * time.Microsecond):
			}
		}
	}
}

func TestNoLimitOnWaitingRefusesATransferAndEachClientBehindAProxyHasItsShare(t *testing.T) {
	n := stakedNode(t, func(o *options) { o.limits.MemoryMB, o.limits.TrustedProxies = 1, []string{"127.0.0.1"} })
	held := n.fillWithLongPolls("192.0.2.1")
	send := func(client string) reply {
		transfer, _ := n.sign(nil)
		body, _ := json.Marshal(transfer)
		return n.do(http.MethodPost, "/v1/transfers?wait=5m", body, http.Header{"X-Forwarded-For": {client}})
	}
	send("192.0.2.1").wantStatus(202, "pending")
	n.do(http.MethodGet, feedPath(shop), nil, http.Header{"Accept": {eventStream}, "X-Forwarded-For": {"192.0.2.1"}}).
		wantProblem(429, rest.CodeBusy)

	waiting := make(chan reply)
	go func() { waiting <- send("192.0.2.2") }()
	n.eventually("another client's call waits", func() bool { return n.watches.len() == held+1 })
	n.finalize(n.propose())
	(<-waiting).wantStatus(200, "finalized finalized")
}

func TestANodeThatOneClientHasFilledStillGivesItsStatus(t *testing.T) {
	const hog, other = "X-Forwarded-For: 192.0.2.1\r\n", "X-Forwarded-For: 192.0.2.2\r\n"
	n := stakedNode(t, func(o *options) { o.limits.MemoryMB, o.limits.TrustedProxies = 1, []string{"127.0.0.1"} })
	held := n.fillWithLongPolls("192.0.2.1")
	for _, client := range []string{hog, other} {
		n.dial().send(requestText("GET", "/v1/status", client)).want("GET", 200, false)
	}

	// Calls whose bodies never come take the rest.
	withheld := requestText("POST", "/v1/transfers", hog+"Expect: 100-continue\r\nContent-Length: 100\r\n")
	for range 2 * held {
		_, _ = n.dial().send(withheld).reader.ReadString('\n') // The node asks for the body, or hangs up.
	}
	if open := n.gate.Usage().Connections; open < held || open >= 3*held {
		t.Fatalf("it has kept %d of %d connections, so it is not full", open, 3*held)
	}
	n.dial().send(requestText("GET", "/v1/status", other)).want("GET", 200, false)
}

func TestThePagesFilesAreSentWholeWhateverRangeIsAskedFor(t *testing.T) {
	n := stakedNode(t, func(o *options) { o.dashboard = dashboard.Handler() })
	whole := n.get("/dashboard/main.js")
	ranged := n.do(http.MethodGet, "/dashboard/main.js", nil, http.Header{"Range": {"bytes=" + strings.Repeat("0-0,", 500) + "0-0"}})
	if whole.status != http.StatusOK || ranged.status != http.StatusOK || !bytes.Equal(whole.body, ranged.body) {
		t.Errorf("%d with %d bytes, and %d with %d", whole.status, len(whole.body), ranged.status, len(ranged.body))
	}
	if page := n.get("/?nodes=a,b"); page.status != http.StatusOK {
		t.Errorf("the page with its own query: %s", page.body)
	}
}

func TestAParameterThatWouldBeIgnoredIsMalformed(t *testing.T) {
	n := stakedNode(t, nil)
	for _, query := range []string{"?att=head", "?at=head&at=finalized", "?at=head;x", "?at=%zz", "?At=head"} {
		n.get(accountPath(shop)+query).wantProblem(400, rest.CodeMalformed)
	}
	transfer, id := n.sign(nil)
	n.post(transfer, "?wiat=1s").wantProblem(400, rest.CodeMalformed)
	n.get(byID(id)).wantProblem(404, rest.CodeUnknownTransfer)
}

func TestAFullPoolIsBusy(t *testing.T) {
	n := stakedNode(t, func(o *options) { o.poolMax = 1 })
	first, _ := n.sign(nil)
	second, _ := n.sign(nil)
	n.post(first, "").wantStatus(202, "pending")
	n.post(second, "").wantProblem(429, rest.CodeBusy)
}

func TestNothingPrivateIsReachable(t *testing.T) {
	n := stakedNode(t, nil)
	for _, path := range []string{"/debug/pprof/", "/engine/v1/new_payloads", "/keys/password", "/v1/../keys", "//v1/status", "/v1/status/"} {
		n.get(path).wantProblem(404, rest.CodeNotFound)
	}
	n.do(http.MethodDelete, "/v1/status", nil, nil).wantProblem(405, rest.CodeMethodNotAllowed)
}

func TestBrowsersMayCallFromAnyPage(t *testing.T) {
	n := stakedNode(t, nil)
	preflight := n.do(http.MethodOptions, "/v1/transfers", nil, nil)
	if preflight.status != http.StatusNoContent || preflight.header.Get("Access-Control-Allow-Methods") != http.MethodPost {
		t.Errorf("%+v", preflight)
	}
	if allowed := preflight.header.Get("Access-Control-Allow-Headers"); !strings.Contains(allowed, "Authorization") {
		t.Errorf("a page cannot pass a proxy that asks who is calling: it may send only %s", allowed)
	}
	for _, r := range []reply{preflight, n.get("/v1/status"), n.get("/v1/blocks/99")} {
		if r.header.Get("Access-Control-Allow-Origin") != "*" {
			t.Errorf("%s: %v", r.call, r.header)
		}
	}
}

func TestOnlyAFinalizedBlockThatIsNamedByItsHashMayBeCached(t *testing.T) {
	n := stakedNode(t, nil)
	final := n.propose()
	n.finalize(final)
	head := n.propose()
	for name, cached := range map[string]bool{
		final.Header.Hash().String(): true, head.Header.Hash().String(): false,
		fmt.Sprint(final.Header.Height): false, "finalized": false, "head": false,
	} {
		r := n.get("/v1/blocks/" + name)
		if said := r.header.Get("Cache-Control"); r.status != http.StatusOK || (said != "no-store") != cached {
			t.Errorf("%s: %d, %q", r.call, r.status, said)
		}
	}
}

func TestAnOldExpiryWaitsForItsHistoryToBeCheckedWithoutHoldingATurn(t *testing.T) {
	const hourMs = 3_600_000
	// The dashboard stands in for another client's check of an hour that was full.
	var gate atomic.Pointer[admission.Gate]
	begun, finish := make(chan struct{}), make(chan struct{})
	slow := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := gate.Load().Begin(w, r)
		_ = c.Chore(r.Context(), func() { close(begun); <-finish })
	})
	n := stakedNode(t, func(o *options) { o.dashboard = slow })
	gate.Store(n.gate)
	n.nowMs.Add(10 * hourMs)
	n.finalize(n.propose())
	old, _ := n.sign(func(t *ledger.Transfer) { t.ExpiresAtMs -= 5 * hourMs })
	live, _ := n.sign(nil)

	n.dial().send(requestText("GET", "/", ""))
	<-begun
	refused, taken := n.post(old, ""), n.post(live, "")
	close(finish)
	refused.wantProblem(429, rest.CodeBusy)
	taken.wantStatus(202, "pending")
	n.post(old, "").wantStatus(200, "rejected expired")
}

// HAProxy probes with OPTIONS unless it is told otherwise.
func TestAProbeWithOptionsFailsOnANodeThatIsNotReady(t *testing.T) {
	n := startNode(t, func(o *options) { o.legacy = true })
	probe := func(header http.Header, want int) {
		t.Helper()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodOptions, n.url+"/readyz", nil)
		n.check(err)
		request.Header = header
		response, err := n.client.Do(request)
		n.check(err)
		if n.check(response.Body.Close()); response.StatusCode != want {
			t.Errorf("want %d, got %d", want, response.StatusCode)
		}
	}
	probe(nil, 503)
	probe(http.Header{"Access-Control-Request-Method": {"GET"}}, 204)
	n.Chain.SetPeering(true, readiness.Reason{})
	probe(nil, 200)
}
