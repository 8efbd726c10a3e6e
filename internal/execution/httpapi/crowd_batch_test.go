package httpapi

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/httpapi/admission"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestBatchesThatAskToWaitOutlastASlowBlockButNotAStuckOne(t *testing.T) {
	for _, c := range []struct {
		wait    string
		block   time.Duration
		refuses bool
	}{{"8s", 2500 * time.Millisecond, false}, {"0s", 2500 * time.Millisecond, true}, {"8s", 7 * time.Second, true}} {
		t.Run(c.wait+" beside "+c.block.String(), func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				n := stakedNode(t, nil)
				var calls sync.WaitGroup
				slow := n.Prefer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(c.block) }))
				calls.Go(func() { slow.ServeHTTP(httptest.NewRecorder(), nil) })
				time.Sleep(200 * time.Millisecond)

				replies := make([]reply, 250) // More than are let through beside a block.
				for i := range replies {
					transfer, _ := n.sign(nil)
					calls.Go(func() { replies[i] = n.do(http.MethodPost, batchPath+"?wait="+c.wait, batchOf(transfer), nil) })
				}
				calls.Wait()
				refused := 0
				for _, r := range replies {
					if r.status != http.StatusOK {
						r.wantProblem(http.StatusTooManyRequests, rest.CodeBusy)
						refused++
					}
				}
				if refused > 0 != c.refuses {
					t.Errorf("with wait=%s, beside a block of %s, %d batches were refused", c.wait, c.block, refused)
				}
			})
		})
	}
}

// besideSlowBlock makes so many calls a second while a block takes 2.5 s, and returns their replies.
func (n *node) besideSlowBlock(perSecond int, call func(i int) func() reply) []reply {
	const block = 2500 * time.Millisecond
	var calls sync.WaitGroup
	defer calls.Wait()
	slow := n.Prefer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(block) }))
	calls.Go(func() { slow.ServeHTTP(httptest.NewRecorder(), nil) })
	replies := make([]reply, perSecond*int(block/time.Millisecond)/1000)
	for i := range replies {
		ask := call(i)
		calls.Go(func() { replies[i] = ask() })
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	return replies
}

// Each that is refused comes back, and costs the node another call.
func TestACrowdOfTransfersBesideASlowBlockIsTakenWithOneCallEach(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n, refused := stakedNode(t, nil), 0
		for _, r := range n.besideSlowBlock(300, func(int) func() reply {
			transfer, _ := n.sign(nil)
			return func() reply { return n.post(transfer, "") }
		}) {
			if r.status != http.StatusAccepted {
				refused++
			}
		}
		if refused > 0 {
			t.Errorf("%d were refused", refused)
		}
	})
}

// Behind a proxy or a processor they all have one address, and so one line.
func TestABatchDoesNotLoseItsPlaceToItsClientsOtherCalls(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		const readsForEachBatch = 20
		n := stakedNode(t, nil)
		replies := n.besideSlowBlock(300, func(i int) func() reply {
			if i%readsForEachBatch != 0 {
				return func() reply { return n.get(accountPath(payer)) }
			}
			transfer, _ := n.sign(nil)
			return func() reply { return n.do(http.MethodPost, batchPath+"?wait=1400ms", batchOf(transfer), nil) }
		})
		for i := 0; i < len(replies); i += readsForEachBatch {
			if replies[i].status != http.StatusOK {
				t.Errorf("batch %d: %s", i/readsForEachBatch, replies[i].body)
			}
		}
	})
}

// It has seen no block, so it cannot know of an overload. Its clients come straight back, since every other node is slower.
func TestANodeThatHasJustStartedDelaysTheRefusalsOfACrowd(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := startNode(t, nil)
		transfer, _ := n.sign(nil)
		prompt := 0
		for began := time.Now(); time.Since(began) < pauseFor && prompt <= 3*promptSyncingPerSecond; prompt++ {
			n.post(transfer, "").wantProblem(http.StatusServiceUnavailable, rest.CodeSyncing)
		}
		if prompt < promptSyncingPerSecond || prompt > 3*promptSyncingPerSecond {
			t.Errorf("it refused %d in a second", prompt)
		}
	})
}

func TestATransferThatWaitsForRoomTakesNoTurnsUntilThereIsSomeOrItIsFinal(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, func(o *options) { o.poolMax = 1 })
		var offered atomic.Int32
		n.offers = admission.NewJoint(transfersPerTurn, func(some []*inquiry) { offered.Add(int32(len(some))); n.offer(some) })
		first, _ := n.sign(nil)
		second, _ := n.sign(nil)
		n.post(first, "").wantStatus(http.StatusAccepted, "pending")
		n.post(second, "?wait=10s").wantProblem(http.StatusTooManyRequests, rest.CodeBusy)
		if offered.Load() != 2 {
			t.Errorf("two transfers were offered %d times", offered.Load())
		}

		answered := make(chan reply)
		go func() { answered <- n.post(second, "?wait=10s") }()
		time.Sleep(singlePulseInterval / 2)
		// Between two pulses it gets room by way of a peer, becomes final, and leaves the mempool full again.
		n.finalize(n.propose())
		n.check(errors.Join(n.Pool.AddRemote([]ledger.Transfer{second})...))
		n.finalize(n.propose())
		third, _ := n.sign(nil)
		n.post(third, "").wantStatus(http.StatusAccepted, "pending")
		(<-answered).wantStatus(http.StatusOK, "finalized finalized")
	})
}

func TestACrowdIsLetGoOnlyAfterTheLongestSilence(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, func(o *options) { o.poolMax = 10 * crowdTransfersMin })
		const batches = crowdTransfersMin/rest.BatchTransfersMax + 1
		replies := make(chan reply, batches)
		for range batches {
			items := make([]any, rest.BatchTransfersMax)
			for i := range items {
				items[i], _ = n.sign(nil)
			}
			go func() { replies <- n.do(http.MethodPost, batchPath+"?wait=5m", batchOf(items...), nil) }()
		}
		n.eventually("the calls wait", func() bool { return n.watches.len() == batches })
		n.nowMs.Add(uint64(2 * silenceMin.Milliseconds()))
		if time.Sleep(2 * silenceMin); len(replies) > 0 {
			t.Fatal("the crowd was let go in a short silence")
		}
		n.nowMs.Add(uint64(silenceMax.Milliseconds()))
		if time.Sleep(silenceMax - 2*silenceMin + time.Second); len(replies) < batches {
			t.Errorf("after the longest silence only %d calls were let go", len(replies))
		}
	})
}
