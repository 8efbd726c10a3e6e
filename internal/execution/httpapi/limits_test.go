package httpapi

import (
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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
	n.eventually("the call waits", func() bool { return n.held.len() == 1 })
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
	n.turns.patience = time.Hour
	transfer, id := n.sign(nil)
	var calls sync.WaitGroup
	var working atomic.Int64
	finish := make(chan struct{})
	for range n.turns.queuedMax {
		calls.Go(func() { _ = n.turns.take(t.Context(), func() error { working.Add(1); <-finish; return nil }) })
	}
	n.eventually("all have a turn or wait for one", func() bool {
		return n.turns.queued.Load() == n.turns.queuedMax && working.Load() == int64(cap(n.turns.working))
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

func TestACallThatWaitsTooLongForItsTurnIsBusy(t *testing.T) {
	line := newTurns(new(rightOfWay), 1, 10, time.Millisecond)
	err := line.take(t.Context(), func() error {
		return line.take(t.Context(), func() error { return nil })
	})
	if !hasCode(err, rest.CodeBusy) || line.queued.Load() != 0 || len(line.working) != 0 {
		t.Errorf("%v, with %d left in line", err, line.queued.Load())
	}
}

func TestClientsGiveWayToALateBlock(t *testing.T) {
	n := stakedNode(t, nil)
	n.way.lateAfter, n.way.pauseMax, n.turns.patience = 0, time.Hour, time.Millisecond
	replies := make(chan reply, turnsMax)
	n.Prefer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		for range turnsMax {
			go func() { replies <- n.get(accountPath(shop)) }()
		}
		n.eventually("every turn is paused", func() bool { return len(n.turns.working) == turnsMax })
		n.get(accountPath(shop)).wantProblem(429, rest.CodeBusy)
		decode[rest.Status](n.get("/v1/status"), 200)
		if len(replies) > 0 {
			t.Error("a call went before the block")
		}
	})).ServeHTTP(nil, nil)
	for range turnsMax {
		decode[rest.Account](<-replies, 200)
	}
}

func TestTheAddressesOfOneSiteAreOneClient(t *testing.T) {
	cs := newClients(home.API{})
	connect := func(host string) *client { return cs.connect(clientAddress(&net.TCPAddr{IP: net.ParseIP(host)})) }
	site := connect("2001:db8::1")
	cs.disconnect(site)
	if connect("2001:db8::2") != site || connect("2001:db8:1::1") == site {
		t.Error("a site's addresses must share one client, across connections, and no others")
	}
}

func TestLongAnswersThatNobodyReadsAreBounded(t *testing.T) {
	const largestBlockBytes = 5 << 20
	var u unsent
	var releases []func()
	for {
		release, err := u.reserve(largestBlockBytes)
		if err != nil {
			break
		}
		releases = append(releases, release)
	}
	if _, err := u.reserve(64 << 10); err != nil || len(releases) != 3 {
		t.Fatalf("after %d blocks, a page: %v", len(releases), err)
	}

	n := stakedNode(t, nil)
	n.unsent.mu.Lock()
	n.unsent.bytes = unsentBytesMax
	n.unsent.mu.Unlock()
	for range 100 {
		transfer, _ := n.sign(nil)
		n.post(transfer, "")
	}
	n.finalize(n.propose())
	n.get("/v1/blocks/finalized").wantProblem(429, rest.CodeBusy)
	n.get(feedPath(shop)).wantProblem(429, rest.CodeBusy)
	decode[rest.Block](n.get("/v1/blocks/1"), 200)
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

func TestAFewSitesThatTakeAllTheWaitsTheyCanLeaveOthersSome(t *testing.T) {
	settings := home.DefaultSettings().API
	cs := newClients(settings)
	takeAll := func(site int) (taken int) {
		for c := cs.connect(netip.AddrFrom4([4]byte{10, 0, byte(site >> 8), byte(site)})); cs.openWait(c) == nil; {
			taken++
		}
		return taken
	}
	for site := range 200 {
		if takeAll(site) == 0 {
			t.Fatalf("%d addresses left no wait for anyone else", site)
		}
	}
	for site := range 1000 {
		takeAll(200 + site)
	}
	if open := cs.waits.Load(); open != int64(settings.WaitsMax+reserveWaits) {
		t.Errorf("%d waits are open", open)
	}
}
