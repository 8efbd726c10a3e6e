package httpapi

import (
	"net/http"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/execution/mempool"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func (n *node) poolAfterAPowerCut() *mempool.Pool {
	after, err := mempool.Open(mempool.Config{ChainID: n.Chain.ChainID(), FS: n.disk.CrashClone(vfs.CrashCloneCfg{}), Dir: "pool"}, nil)
	n.check(err)
	n.t.Cleanup(func() { n.check(after.Close()) })
	return after
}

// Otherwise the status of its id would go back to unknown.
func TestAnAnswerOfExpiredOutlivesAPowerCut(t *testing.T) {
	for name, ask := range map[string]func(*node, ledger.Transfer){
		"a call":  func(n *node, t ledger.Transfer) { n.post(t, "").wantStatus(http.StatusOK, "rejected expired") },
		"a batch": func(n *node, t ledger.Transfer) { n.do(http.MethodPost, batchPath, batchOf(t), nil) },
		"a stream": func(n *node, t ledger.Transfer) {
			_, expect := n.streamBatch("20s", t)
			expect(0, "rejected expired")
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := stakedNode(t, nil)
			late, id := n.sign(func(t *ledger.Transfer) { t.ExpiresAtMs = n.nowMs.Load() - 1 })
			ask(n, late)
			if expiresAtMs, _ := n.poolAfterAPowerCut().Expiry(id); expiresAtMs != late.ExpiresAtMs {
				t.Errorf("its expiry is %d, and was %d", expiresAtMs, late.ExpiresAtMs)
			}
		})
	}
}

// The mempool's upkeep is not running, so only the answer can have caused a sync.
func TestEveryAnswerOfPendingOutlivesAPowerCut(t *testing.T) {
	for name, ask := range map[string]func(*node, ledger.Transfer, wire.Hash){
		"a call": func(n *node, t ledger.Transfer, _ wire.Hash) {
			n.post(t, "").wantStatus(http.StatusAccepted, "pending")
		},
		"a held call": func(n *node, t ledger.Transfer, _ wire.Hash) { n.post(t, "?wait=10ms") },
		"a batch":     func(n *node, t ledger.Transfer, _ wire.Hash) { n.do(http.MethodPost, batchPath, batchOf(t), nil) },
		"a stream": func(n *node, t ledger.Transfer, _ wire.Hash) {
			_, expect := n.streamBatch("20s", t)
			expect(0, "pending")
		},
		"by its id, when only a peer has sent it": func(n *node, t ledger.Transfer, id wire.Hash) {
			n.check(n.Pool.AddRemote([]ledger.Transfer{t})[0])
			n.get(byID(id)).wantStatus(http.StatusOK, "pending")
		},
		"by its id, beside a held call": func(n *node, t ledger.Transfer, id wire.Hash) {
			answered := make(chan reply, 1)
			go func() { answered <- n.post(t, "?wait=20s") }()
			n.t.Cleanup(func() { <-answered })
			n.eventually("the call waits", func() bool { return n.watches.len() == 1 })
			n.get(byID(id)).wantStatus(http.StatusOK, "pending")
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := stakedNode(t, nil)
			transfer, id := n.sign(nil)
			ask(n, transfer, id)
			if _, kept := n.poolAfterAPowerCut().Get(id); !kept {
				t.Error("it is lost")
			}
		})
	}
}
