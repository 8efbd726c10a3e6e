package chain_test

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestAGrantIsListedOnceFinalAndOutlastsItsBlockAndUnreadBlocksAreOwnedUpTo(t *testing.T) {
	t.Run("every block is read", func(t *testing.T) { listAfterPruning(t, true) })
	t.Run("a revocation is pruned unread", func(t *testing.T) { listAfterPruning(t, false) })
}

// Nothing follows the chain here but a query.
func listAfterPruning(t *testing.T, readsAll bool) {
	net := chaintest.NewNetwork(t)
	node := net.Node(chaintest.ThresholdAt(1), func(c *chain.Config) { c.Retention = time.Minute })
	owner, blocks := net.Address(0), finalize(node, mined(node, 1), 2)
	kept, ended := &ledger.Grant{Keys: []ledger.Address{{1}}, Threshold: 1}, &ledger.Grant{Keys: []ledger.Address{{2}}, Threshold: 1}
	propose := func(steps ...ledger.Step) *ledger.Block {
		last := chaintest.Last(blocks)
		bundle := ledger.Transfer{Fee: 100, ExpiresAtMs: last.Header.TimeMs + 2*minuteMs, Bundle: &ledger.Bundle{Steps: steps}}
		return node.Make(ledger.KindStaked, last, minuteMs, net.Sign(0, bundle))
	}
	settle := func(block *ledger.Block) {
		node.MustFollow(block, block)
		blocks = finalize(node, append(blocks, block), 2)
	}
	want := func(when string, count int, whole bool) {
		t.Helper()
		if list, err := node.Grants(owner, ledger.Row{}); err != nil || len(list.Grants) != count || (list.HistoryMissing == nil) != whole {
			t.Fatalf("%s: %+v, %v", when, list, err)
		}
	}

	opening := propose(kept.Open(owner), ended.Open(owner))
	node.MustFollow(opening, nil)
	want("before their block is final", 0, true)
	settle(opening)
	want("once it is", 2, true)
	revocation := propose(ended.Revoke(owner))
	settle(revocation)
	if blocks = finalize(node, blocks, 400); readsAll {
		want("after a revocation", 1, true)
	}
	if check(t, node.Upkeep()); node.Status().HistoryFrom <= revocation.Header.Height {
		t.Fatal("their blocks are not pruned")
	}
	node = node.Restart(node.Settings())
	finalize(node, blocks, 1)
	want("after pruning and a restart", 1, readsAll)
}
