//go:build slow

package httpapi

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestAStreamEndsOnANodeThatHasLostTheHeadWhateverItsClockSays(t *testing.T) {
	for _, step := range []time.Duration{0, -40 * time.Second, -time.Hour} {
		p2ptest.SoleBubble(t, func(t *testing.T) {
			n := stakedNode(t, nil)
			feed := n.openStream(feedPath(shop)+"?cursor=now", "")
			n.stepMs.Store(step.Milliseconds())
			n.lapseLease()
			for heartbeats := 0; heartbeats < 3 && feed.lines.Scan(); {
				if line := feed.lines.Text(); line == "event: problem" {
					return
				} else if strings.HasPrefix(line, "id: ") {
					heartbeats++
					n.nowMs.Add(uint64(heartbeatInterval.Milliseconds()))
				}
			}
			t.Errorf("with its clock stepped by %s, the node goes on as if nobody were paying", step)
		})
	}
}

// holdAndOutbid sends a transfer with ?wait=, and then one that pays twice as much. It calls each2s until the first is answered.
func (n *node) holdAndOutbid(each2s func()) reply {
	first, _ := n.sign(func(t *ledger.Transfer) { t.ExpiresAtMs += 240_000 })
	dearer, _ := n.sign(func(t *ledger.Transfer) { t.Fee = 2 })
	answered := make(chan reply, 1)
	go func() { answered <- n.post(first, "?wait=60s") }()
	n.eventually("the call waits", func() bool { return n.watches.len() == 1 })
	n.post(dearer, "").wantStatus(http.StatusAccepted, "pending")
	for {
		select {
		case answer := <-answered:
			return answer
		case <-time.After(blockMs * time.Millisecond):
			each2s()
		}
	}
}

func TestATransferThatLostItsPlaceGetsAnother(t *testing.T) {
	for _, places := range []int{1, 2} {
		p2ptest.SoleBubble(t, func(t *testing.T) {
			n := stakedNode(t, func(o *options) { o.poolMax = places })
			p2ptest.Start(t, n.Pool.Run)
			n.holdAndOutbid(func() { n.finalize(n.propose()) }).wantStatus(http.StatusOK, "finalized finalized")
		})
	}
}

func TestAHeldCallSaysPendingOnlyOfATransferThatTheNodeStillHas(t *testing.T) {
	for _, places := range []int{1, 2} {
		p2ptest.SoleBubble(t, func(t *testing.T) {
			n := stakedNode(t, func(o *options) { o.poolMax = places })
			status := decode[rest.TransferStatus](n.holdAndOutbid(func() {}), http.StatusAccepted)
			if decode[rest.TransferStatus](n.get(byID(status.ID)), http.StatusOK).Transfer == nil || status.Status != rest.Pending {
				t.Errorf("with %d places it is %s, or is gone", places, status.Status)
			}
		})
	}
}

func TestABatchsStreamEndsOnPendingOnlyOfATransferThatTheNodeStillHas(t *testing.T) {
	for _, places := range []int{1, 2} {
		p2ptest.SoleBubble(t, func(t *testing.T) {
			n := stakedNode(t, func(o *options) { o.poolMax = places })
			first, id := n.sign(nil)
			dearer, _ := n.sign(func(t *ledger.Transfer) { t.Fee = 2 })
			events, expect := n.streamBatch("20s", first)
			expect(0, "pending")
			n.post(dearer, "").wantStatus(http.StatusAccepted, "pending")
			n.get(byID(id)).wantStatus(http.StatusOK, "pending")
			for events.lines.Scan() {
				if line := events.lines.Text(); line != "" && line != ":" {
					t.Errorf("with %d places the stream goes on: %s", places, line)
				}
			}
		})
	}
}

func TestALoneClientIsServedFiftyTimesASecondBesideASlowBlock(t *testing.T) {
	p2ptest.SoleBubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		over := make(chan struct{})
		var block sync.WaitGroup
		defer block.Wait()
		defer close(over)
		slow := n.Prefer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-over }))
		block.Go(func() { slow.ServeHTTP(httptest.NewRecorder(), nil) })
		time.Sleep(200 * time.Millisecond)

		began := time.Now()
		for range 100 {
			decode[rest.Account](n.get(accountPath(payer)), http.StatusOK)
		}
		if took := time.Since(began); took < 1900*time.Millisecond || took > 2500*time.Millisecond {
			t.Errorf("100 calls took %s of virtual time", took)
		}
	})
}

func TestACorrectTransferThatUploadsSlowlyMayBeSentAgain(t *testing.T) {
	for pause, want := range map[time.Duration]int{time.Second: http.StatusAccepted, 12 * time.Second: http.StatusTooManyRequests} {
		p2ptest.SoleBubble(t, func(t *testing.T) {
			n := stakedNode(t, nil)
			transfer, _ := n.sign(nil)
			body, _ := json.Marshal(transfer)
			conn, err := sockets.OrSystem(p2ptest.Sockets()).DialContext(t.Context(), "tcp", strings.TrimPrefix(n.url, "http://"))
			n.check(err)
			defer conn.Close()
			fmt.Fprintf(conn, "POST /v1/transfers HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s", len(body), body[:100])
			defer time.AfterFunc(pause, func() { _, _ = conn.Write(body[100:]) }).Stop()
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			n.check(err)
			defer response.Body.Close()
			if text, _ := io.ReadAll(response.Body); response.StatusCode != want {
				t.Errorf("after a pause of %s the answer is %s", pause, text)
			}
		})
	}
}
