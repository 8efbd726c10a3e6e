package execution

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// wired is an engine whose parts are joined as in production, and none of them running. Its pool holds one transfer.
type wired struct {
	*node

	t        *testing.T
	transfer ledger.Transfer
}

func newWired(t *testing.T) wired {
	w := openWired(t, testConfig(t, earlierNetwork()))
	w.submit()
	return w
}

// openWired leaves the pool as it finds it.
func openWired(t *testing.T, config Config) wired {
	w := wired{node: newNode(config), t: t}
	t.Cleanup(func() { w.must(w.close()) })
	for _, step := range []func(context.Context) error{w.enterHome, w.listen, w.openChain, w.assemble} {
		w.must(step(t.Context()))
	}
	w.transfer = ledger.Transfer{Payee: ledger.Address{1}, Amount: 5, Fee: 1, ExpiresAtMs: uint64(time.Now().Add(30 * time.Minute).UnixMilli())}
	w.transfer.Sign(w.chain.ChainID(), payerKey)
	return w
}

func (w wired) submit() {
	checked, errs := w.pool.CheckAll([]*ledger.Transfer{&w.transfer})
	w.must(errs[0])
	w.must(w.pool.SubmitAll(0, checked)[0])
	w.must(w.pool.Sync(checked[0].ID()))
}

func (w wired) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w wired) block(parent ledger.Header, transfers ...ledger.Transfer) *ledger.Block {
	block, err := w.chain.Build(builder.Request{
		Kind: ledger.KindWork, Parent: parent.Hash(), TimeMs: parent.TimeMs + 100, Candidates: transfers,
	})
	w.must(err)
	return chaintest.Seal(block)
}

func TestAPooledTransferDoesNotVouchForACopyWithAForgedSignature(t *testing.T) {
	w := newWired(t)
	forged := w.transfer
	forged.Signature[0]++
	if err := w.chain.Import(w.block(w.chain.Head(), forged)); !errors.Is(err, ledger.ErrBadSignature) {
		t.Fatalf("a block with the copy gave %v", err)
	}
}

func TestATransferOfABlockThatLosesAReorgReturnsToThePool(t *testing.T) {
	w := newWired(t)
	genesis := w.chain.Head()
	w.must(w.chain.Import(w.block(genesis, w.transfer)))
	if w.pool.Len() != 0 {
		t.Fatal("the transfer is mined, and still waits")
	}
	rival := w.block(genesis)
	w.must(w.chain.Import(rival))
	w.must(w.chain.Import(w.block(rival.Header)))
	if w.pool.Len() != 1 {
		t.Fatal("the transfer is in neither the chain nor the pool")
	}
}

func TestAMinerMovesToABlockThatAwaitsTheEngineAndComesBackIfItIsInvalid(t *testing.T) {
	w := newWired(t)
	m, genesis := mining{w.node}, w.chain.Head()
	valid := w.block(genesis, w.transfer)
	invalid := chaintest.Altered(valid, func(b *ledger.Block) { b.Header.StateRoot[0]++ })
	for _, parent := range []*ledger.Block{invalid, valid} {
		execute := w.peers.Hold(parent)
		if tip := m.Tip(); tip.Header != parent.Header || !tip.Unexecuted || !tip.Minable {
			t.Fatalf("while a block awaits the engine, the tip is %+v", tip)
		}
		child, err := m.Stopgap(parent.Header.Hash(), nil)
		w.must(err)
		executeChild := w.peers.Hold(chaintest.Seal(child))
		want, refused := child.Header, errors.Join(execute(t.Context()), executeChild(t.Context())) != nil
		if parent == invalid {
			want = genesis
		}
		if tip := m.Tip(); tip.Header != want || tip.Unexecuted || refused != (parent == invalid) {
			t.Errorf("refused %t, and the tip is %+v", refused, tip)
		}
	}
}

// The threshold is three blocks away, and the node has heard nobody for minutes, in which the others have handed off.
func TestKnownIssueANodeThatIsCutOffAtTheHandoffGoesOnMining(t *testing.T) {
	w := newWired(t)
	head := w.chain.Head()
	w.must(w.chain.SetSettings(&network.Handoff{Threshold: head.TotalWork + 3*head.Difficulty}))
	if w.chain.Status().Syncing.IsZero() {
		t.Fatal("it does not know that it is cut off")
	}
	var symptom error
	if (mining{w.node}).Tip().Minable {
		symptom = errors.New("it mines")
	}
	knownissue.Shows(t, symptom)
}
