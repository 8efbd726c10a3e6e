package httpapi

import (
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestAClientOverItsRateIsBusyButHealthChecksAnswer(t *testing.T) {
	n := stakedNode(t, func(o *options) { o.limits.RequestsPerSecond = 1 })
	var last reply
	n.eventually("a refusal", func() bool {
		n.client.CloseIdleConnections() // Connecting again must not start a new allowance.
		last = n.get(accountPath(shop))
		return last.status != http.StatusOK
	})
	last.wantProblem(429, rest.CodeBusy)
	decode[rest.Status](n.get("/v1/status"), 200)
}

func TestOpenWaitsAndStreamsAreLimited(t *testing.T) {
	n := stakedNode(t, func(o *options) { o.limits.WaitsMax, o.limits.StreamsMax = 1, 1 })
	first, _ := n.sign(nil)
	second, _ := n.sign(nil)
	waiting := make(chan reply)
	go func() { waiting <- n.post(first, "?wait=5m") }()
	n.eventually("the call waits", func() bool { return n.waiters.len() == 1 })
	n.post(second, "?wait=5m").wantProblem(429, rest.CodeBusy)
	n.post(second, "").wantStatus(202, "pending")

	n.openStream(feedPath(shop), "")
	n.do(http.MethodGet, feedPath(shop), nil, http.Header{"Accept": {eventStream}}).wantProblem(429, rest.CodeBusy)

	n.finalize(n.propose())
	(<-waiting).wantStatus(200, "finalized finalized")
	n.eventually("the wait is given back", func() bool { return n.post(second, "?wait=5m").status == http.StatusOK })
}

func TestAFullPoolIsBusy(t *testing.T) {
	n := stakedNode(t, func(o *options) { o.poolMax = 1 })
	first, _ := n.sign(nil)
	second, _ := n.sign(nil)
	n.post(first, "").wantStatus(202, "pending")
	n.post(second, "").wantProblem(429, rest.CodeBusy)
}

func TestCallsTakeTurnsAndTooLongAQueueIsBusy(t *testing.T) {
	n := stakedNode(t, nil)
	transfer, id := n.sign(nil)
	var calls sync.WaitGroup
	var working atomic.Int64
	finish := make(chan struct{})
	for range queuedMax {
		calls.Go(func() { _ = n.turns.take(func() error { working.Add(1); <-finish; return nil }) })
	}
	n.eventually("all have a turn or wait for one", func() bool {
		return n.turns.queued.Load() == queuedMax && working.Load() == int64(cap(n.turns.working))
	})
	n.post(transfer, "").wantProblem(429, rest.CodeBusy)
	n.get(byID(id)+"?wait=5m").wantProblem(429, rest.CodeBusy)
	n.get(accountPath(shop)).wantProblem(429, rest.CodeBusy)
	n.finalize(n.propose())
	decode[rest.Status](n.get("/v1/status"), 200)
	close(finish)
	calls.Wait()
	n.post(transfer, "").wantStatus(202, "pending")
}

func TestOneSiteCannotTakeEveryConnection(t *testing.T) {
	cs := newClients(home.API{WaitsMax: 20_000})
	site := func(host string) netip.Addr { return clientAddress(&net.TCPAddr{IP: net.ParseIP(host)}) }
	hog := cs.connect(site("2001:db8::1"))
	for cs.connect(site("2001:db8::2")) != nil {
	}
	if cs.connect(site("2001:db8::3")) != nil || cs.connect(site("192.0.2.1")) == nil {
		t.Fatal("the site's addresses must share one limit, and leave room for others")
	}
	cs.disconnect(site("2001:db8::1"), hog)
	if cs.connect(site("2001:db8::1")) != hog {
		t.Error("a closed connection was not given back")
	}
}

func TestNothingPrivateIsReachable(t *testing.T) {
	n := stakedNode(t, nil)
	for _, path := range []string{"/debug/pprof/", "/engine/v1/new_payloads", "/keys/jwt.hex", "/v1/../keys", "//v1/status", "/v1/status/"} {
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
	for _, r := range []reply{preflight, n.get("/v1/status"), n.get("/v1/blocks/99")} {
		if r.header.Get("Access-Control-Allow-Origin") != "*" {
			t.Errorf("%s: %v", r.call, r.header)
		}
	}
}

func TestAFewSitesThatTakeAllTheyCanLeaveOthersAWayIn(t *testing.T) {
	cs := newClients(home.DefaultSettings().API)
	for site := range byte(100) {
		for cs.connect(netip.AddrFrom4([4]byte{192, 0, 2, site})) != nil {
		}
	}
	if cs.connect(netip.AddrFrom4([4]byte{198, 51, 100, 1})) == nil {
		t.Error("100 addresses shut everyone else out")
	}
}
