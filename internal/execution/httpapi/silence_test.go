package httpapi

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestANodeThatHearsOfNoFinalityLetsItsCallersGo(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		alone, id := n.sign(nil)
		batched, _ := n.sign(nil)
		began, replies := time.Now(), make(chan reply, 2)
		go func() { replies <- n.post(alone, "?wait=5m") }()
		go func() { replies <- n.get(byID(id) + "?wait=5m") }()
		events, expect := n.streamBatch("5m", batched)
		expect(0, "pending")
		n.eventually("the calls wait", func() bool { return n.watches.len() == 3 })
		if n.nowMs.Add(uint64(silenceMin.Milliseconds())); len(replies) > 0 {
			t.Fatal("a call was let go before the silence")
		}
		for range 2 {
			if r := <-replies; r.status >= http.StatusMultipleChoices || decode[rest.TransferStatus](r, r.status).Status != rest.Pending {
				t.Errorf("%s: %s", r.call, r.body)
			}
		}
		if last := events.next(); last.name != rest.EventProblem || !strings.Contains(last.data, `"syncing"`) {
			t.Errorf("the stream ends with %+v", last)
		}
		if took := time.Since(began); took < silentHoldMin || took > time.Minute {
			t.Errorf("the calls were held for %s", took)
		}

		// One that comes straight back is held again, and one that waits once finality is back gets its outcome.
		began = time.Now()
		if n.post(alone, "?wait=5m").wantStatus(http.StatusAccepted, "pending"); time.Since(began) < silentHoldMin {
			t.Errorf("in a silence a call was held for only %s", time.Since(began))
		}
		block := n.propose()
		go func() { replies <- n.post(alone, "?wait=5m") }()
		n.finalize(block)
		(<-replies).wantStatus(http.StatusOK, "finalized finalized")
	})
}

func TestSlowBlocksAreNoSilence(t *testing.T) {
	const slot = 2 * time.Second
	for _, c := range []struct {
		gapsS    []int
		slot     time.Duration
		strained bool
		want     time.Duration
	}{
		{[]int{1, 1, 2}, slot, false, silenceMin},
		{[]int{1, 4, 1}, slot, false, 6 * time.Second},
		{[]int{60, 1}, slot, false, silenceMax},
		{[]int{60, 1, 1, 1, 1}, slot, false, silenceMin},
		{[]int{1}, slot, true, silenceMax},
		{nil, 30 * time.Second, false, 45 * time.Second},
	} {
		var heard cadence
		heard.advance(time.Unix(1, 0))
		for _, gap := range c.gapsS {
			heard.advance(heard.last.Add(time.Duration(gap) * time.Second))
		}
		if got := heard.allowed(c.slot, c.strained); got != c.want {
			t.Errorf("%+v: %s", c, got)
		}
	}
}

// Such a node gives no status that is not final, but the stream must still say why it has ended.
func TestAStreamThatIsLetGoByASyncingNodeEndsWithAProblem(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		transfer, _ := n.sign(nil)
		events, expect := n.streamBatch("5m", transfer)
		expect(0, "pending")
		n.lapseLease()
		if last := events.next(); last.name != rest.EventProblem {
			t.Errorf("the stream ends with %+v", last)
		}
	})
}

func TestAStreamedBatchEndsWithAProblemWhenItsNodeStops(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		transfer, _ := n.sign(nil)
		events, expect := n.streamBatch("5m", transfer)
		expect(0, "pending")
		n.stop()
		if last := events.next(); last.name != rest.EventProblem {
			t.Errorf("the stream ends with %+v", last)
		}
	})
}
