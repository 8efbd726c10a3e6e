package chain_test

import (
	"runtime"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Signatures are checked in shares, one for each processor, and 386 transfers do not divide by three.
func TestAForgedSignatureIsFoundAtEachEdgeOfEachShareOfALargeBlock(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	net := chaintest.NewNetwork(t)
	miner, node := net.Node(nil), net.Node(nil)
	transfers := make([]ledger.Transfer, 386)
	for i := range transfers {
		transfers[i] = net.Pay(0, net.Address(1), 1)
	}
	genuine := miner.Mine(miner.GenesisBlock(), transfers...)
	runtime.GOMAXPROCS(3)
	for _, place := range []int{0, 127, 128, 256, 257, 384, 385} {
		wantError(t, node.Import(chaintest.Altered(genuine, func(b *ledger.Block) {
			b.Body.Transfers[place].Signature[0]++
			b.Header.BodyHash = b.Body.Hash()
		})), ledger.ErrBadSignature)
	}
	node.Take(genuine)
}

// A backfilled block is not executed, so its body's hash is all that keeps false ids out of the replay guard.
func TestABackfilledBlockWithAnotherBodyIsRefused(t *testing.T) {
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(2)
	server, node := net.Node(settings, snapshotsEvery(4)), net.Node(settings)
	finalize(server, mined(server, 2), 2+ledger.RootLag)
	install(t, node, server)
	genuine := server.Block(node.Wanted().Backfill.Hash)
	forged := chaintest.Altered(genuine, func(b *ledger.Block) {
		b.Body.Transfers, b.Body.Outcomes = []ledger.Transfer{net.Pay(0, net.Address(1), 1)}, []ledger.Outcome{ledger.Applied}
	})
	wantError(t, node.Backfill(forged), ledger.ErrWrongBody)
	check(t, node.Backfill(genuine))
}
