package catchup_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// starved checks signatures as slowly as a node on a full machine, and counts them.
type starved struct {
	beacon.Scheme

	// polled is what every status shows. How often that is checked depends on how long the run takes, so it is not counted.
	polled wire.Hash
	checks atomic.Int32
}

func (s *starved) check(root wire.Hash) {
	if root != s.polled {
		s.checks.Add(1)
	}
	time.Sleep(30 * time.Millisecond)
}

func (s *starved) SignedBy(key bls.PublicKey, root wire.Hash, signature bls.Signature) bool {
	s.check(root)
	return s.Scheme.SignedBy(key, root, signature)
}

func (s *starved) SignedByAll(committee *beacon.Committee, signers beacon.Bitmap, root wire.Hash, signature bls.Signature) bool {
	s.check(root)
	return s.Scheme.SignedByAll(committee, signers, root, signature)
}

// Each block of the peak is a range of its own, with a finalization of its own.
func TestRangesThatWaitForAStarvedNodeShareOneFinalization(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		const blocks = 60
		w := newWorld(t)
		chain := w.chain()
		chain.Alter = func(payload *ledger.Block) {
			payload.Body.Transfers = make([]ledger.Transfer, 1000)
			payload.Header.BodyHash = payload.Body.Hash()
		}
		for range blocks {
			chain.GrowFinal(1)
		}
		for range 8 {
			w.serve(&server{Chain: chain})
		}
		newest := chain.Status().Finalized.Proof.Finalization.Statement
		scheme := &starved{Scheme: w.Core.Checker.Scheme, polled: newest.Root(w.Core.Checker.BeaconID)}
		w.Core.Checker.Scheme = scheme
		w.awaitLevel(w.join(consensustest.NewStore(t), nil), chain)
		// The proposer's signature and the notarization are stored with a block, and no hash covers them.
		if checks := scheme.checks.Load(); checks > blocks*9/4 {
			t.Errorf("it checked %d signatures for %d blocks, want little over two for each", checks, blocks)
		}
	})
}
