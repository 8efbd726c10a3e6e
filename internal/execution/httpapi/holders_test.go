package httpapi

import (
	"encoding/json"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// amongOthers returns a node whose peers hold only what the test says.
func amongOthers(t *testing.T) *node {
	n := stakedNode(t, nil)
	n.HasOtherNodes = func() bool { return true }
	return n
}

func (n *node) sought() []wire.Hash {
	ids, _ := n.Pool.TakeSought()
	return ids
}

// waysToAsk each want a status or a problem's code for one transfer.
var waysToAsk = map[string]func(n *node, t ledger.Transfer, id wire.Hash, want string){
	"a call":      func(n *node, t ledger.Transfer, _ wire.Hash, want string) { n.post(t, "").wantEither(want) },
	"a held call": func(n *node, t ledger.Transfer, _ wire.Hash, want string) { n.post(t, "?wait=5s").wantEither(want) },
	"a held call, when a peer has sent it first": func(n *node, t ledger.Transfer, _ wire.Hash, want string) {
		n.check(n.Pool.AddRemote([]ledger.Transfer{t})[0])
		n.post(t, "?wait=5s").wantEither(want)
	},
	"a batch": func(n *node, t ledger.Transfer, _ wire.Hash, want string) {
		var answer rest.BatchResults
		n.check(json.Unmarshal(n.do(http.MethodPost, batchPath, batchOf(t), nil).body, &answer))
		if got := summary(answer.Results[0].Status, answer.Results[0].Problem); got != want {
			n.t.Errorf("want %s, got %s", want, got)
		}
	},
	"a stream": func(n *node, t ledger.Transfer, _ wire.Hash, want string) {
		_, expect := n.streamBatch("5s", t)
		expect(0, want)
	},
	"a stream with no wait": func(n *node, t ledger.Transfer, _ wire.Hash, want string) {
		_, expect := n.streamBatch("0s", t)
		expect(0, want)
	},
	"by its id": func(n *node, t ledger.Transfer, id wire.Hash, want string) {
		n.check(n.Pool.AddRemote([]ledger.Transfer{t})[0])
		n.get(byID(id)).wantEither(want)
	},
}

func (r reply) wantEither(want string) {
	r.t.Helper()
	var answer struct{ Status, Code any }
	if err := json.Unmarshal(r.body, &answer); err != nil || answer.Status != want && answer.Code != want {
		r.t.Errorf("%s: want %s, got %s", r.call, want, r.body)
	}
}

func TestATransferThatNoPeerHoldsIsKeptButNotCalledPending(t *testing.T) {
	for name, ask := range waysToAsk {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				n := amongOthers(t)
				transfer, id := n.sign(nil)
				ask(n, transfer, id, "syncing")
				if _, kept := n.poolAfterAPowerCut().Get(id); !kept {
					t.Error("it is not on disk")
				}
				n.Pool.NoteHeld([]wire.Hash{id})
				n.get(byID(id)).wantStatus(http.StatusOK, "pending")
			})
		})
	}
}

func TestATransferIsCalledPendingOnceAPeerHoldsIt(t *testing.T) {
	for name, ask := range waysToAsk {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				n := amongOthers(t)
				transfer, id := n.sign(nil)
				time.AfterFunc(time.Second, func() { n.Pool.NoteHeld(n.sought()) })
				ask(n, transfer, id, "pending")
				if _, kept := n.poolAfterAPowerCut().Get(id); !kept {
					t.Error("it is not on disk")
				}
			})
		})
	}
}

func TestTheWaitForAHolderDelaysNoReceipt(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := amongOthers(t)
		single, _ := n.sign(nil)
		streamed, _ := n.sign(nil)
		unheld, unheldID := n.sign(func(t *ledger.Transfer) { t.ExpiresAtMs += 60_000 })
		began, answered := time.Now(), make(chan reply)
		go func() { answered <- n.post(single, "") }()
		_, expect := n.streamBatch("20s", streamed)
		synctest.Wait()
		block := n.propose()
		_, expectOfOther := n.streamBatch("20s", unheld, streamed)
		expectOfOther(1, "included")
		n.finalize(block)
		(<-answered).wantStatus(http.StatusOK, "finalized finalized")
		expect(0, "finalized")
		if expectOfOther(1, "finalized"); time.Since(began) >= pulseInterval {
			t.Errorf("the receipts took %v", time.Since(began))
		}
		n.Pool.NoteHeld([]wire.Hash{unheldID})
		expectOfOther(0, "pending")
	})
}

func TestAClientWhoWaitsHasPeersAskedAgain(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := amongOthers(t)
		transfer, _ := n.sign(nil)
		time.AfterFunc(time.Second, func() {
			n.Pool.StopSeeking(n.sought())
			time.Sleep(time.Millisecond)
			n.Pool.NoteHeld(n.sought())
		})
		n.post(transfer, "").wantStatus(http.StatusAccepted, "pending")
	})
}

func TestATransferThatNoPeerWouldTakeSoNearItsExpiryNeedsNoHolder(t *testing.T) {
	n := amongOthers(t)
	transfer, _ := n.sign(func(t *ledger.Transfer) { t.ExpiresAtMs = n.nowMs.Load() + 4000 })
	n.post(transfer, "").wantStatus(http.StatusAccepted, "pending")
}

func TestCallsThatWaitForHoldersLeaveRoomForTheirCallersOthers(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, func(o *options) { o.limits.MemoryMB = 4 })
		n.HasOtherNodes = func() bool { return true }
		var calls sync.WaitGroup
		defer calls.Wait()
		for i := range 300 {
			transfer, _ := n.sign(nil)
			calls.Go(func() { n.post(transfer, "") })
			time.Sleep(holderWait / 400)
			if synctest.Wait(); n.get("/v1/status").status != http.StatusOK {
				t.Fatalf("beside %d calls that wait, the status is refused", i+1)
			}
		}
	})
}

func TestASecondAnswerAboutATransferWakesNoCall(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := amongOthers(t)
		transfer, id := n.sign(nil)
		n.post(transfer, "").wantEither("syncing")
		for _, isNews := range []bool{true, false} {
			_, changed := n.Pool.OnlyHere(nil)
			n.Pool.NoteHeld([]wire.Hash{id})
			woken := false
			select {
			case <-changed:
				woken = true
			default:
			}
			if woken != isNews {
				t.Errorf("the answer was news: %t, and it woke the calls: %t", isNews, woken)
			}
		}
	})
}

// It may end early, as when the node stops or a stall releases it, and must then have a holder already.
func TestALongPollSeeksAHolderAtOnce(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n, answered := amongOthers(t), make(chan reply)
		transfer, _ := n.sign(nil)
		go func() { answered <- n.post(transfer, "?wait=30s") }()
		if time.Sleep(time.Millisecond); len(n.sought()) != 1 {
			t.Error("no peer is asked about the transfer")
		}
		n.finalize(n.propose())
		(<-answered).wantStatus(http.StatusOK, "finalized finalized")
	})
}
