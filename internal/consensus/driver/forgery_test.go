package driver_test

import (
	"context"
	"errors"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/driver"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// target is a running driver that has the first two blocks of a chain of three, each of which is final.
type target struct {
	*driver.Driver

	chain *consensustest.Chain
	store *store.Store
}

func newTarget(t *testing.T) target {
	network, on := consensustest.NewNetwork(t, 10), consensustest.NewStore(t)
	chain := network.NewChain(t, consensustest.NewStore(t))
	chain.Parent = nil
	chain.GrowFinal(3)
	d := newDriver(t, network, driver.Config{Store: on})
	run(t, network, d, on, consensustest.NewEngine(network.Settings), nil)
	if err := d.Import(t.Context(), chain.Blocks[:2], nil); err != nil {
		t.Fatal(err)
	}
	return target{Driver: d, chain: chain, store: on}
}

// voteForgeries each turn a certificate into one that two thirds of the stake did not sign.
var voteForgeries = map[string]func(*beacon.Vote){
	"a false signature": func(v *beacon.Vote) { v.Signature[0]++ },
	"too few signers":   func(v *beacon.Vote) { v.Signers = beacon.NewBitmap(3, 0) }, // A stamp is good for any signers.
}

func TestAForgedFinalizationFinalizesNothingByAnyWayIn(t *testing.T) {
	for way, offer := range map[string]func(context.Context, target, *beacon.Vote) error{
		"with a range": func(ctx context.Context, to target, vote *beacon.Vote) error {
			return to.Import(ctx, to.chain.Blocks, vote)
		},
		"from a peer": func(ctx context.Context, to target, vote *beacon.Vote) error {
			return errors.Join(to.Import(ctx, to.chain.Blocks, nil), to.Certified(ctx, vote))
		},
	} {
		for name, forge := range voteForgeries {
			t.Run(way+", "+name, func(t *testing.T) {
				to := newTarget(t)
				genuine := to.chain.Status().Finalized.Proof.Finalization
				forged := genuine
				forge(&forged)
				if err := offer(t.Context(), to, &forged); to.store.FinalizedHeight() == 3 {
					t.Fatalf("it finalized the block, and said %v", err)
				}
				if err := offer(t.Context(), to, &genuine); err != nil || to.store.FinalizedHeight() != 3 {
					t.Fatalf("the genuine one did not: %v", err)
				}
			})
		}
	}
}

func TestAProposerCannotGetAForgeryStoredInItsBlockByAnyWayIn(t *testing.T) {
	forgeries := map[string]func(*beacon.Block){
		"a false reveal": func(b *beacon.Block) { b.Body.Reveal[0]++ },
		"false evidence": func(b *beacon.Block) {
			rival := b.Header
			rival.Height++
			b.Body.Evidence = []beacon.Evidence{{Headers: []beacon.SignedHeader{{Header: b.Header}, {Header: rival}}}}
		},
	}
	for name, forge := range voteForgeries {
		forgeries["a certificate with "+name] = func(b *beacon.Block) {
			b.Notarizations = []beacon.Vote{*b.Certificate()}
			forge(&b.Notarizations[0])
		}
	}
	for way, offer := range map[string]func(context.Context, target, *beacon.Block) error{
		"gossiped": func(ctx context.Context, to target, b *beacon.Block) error { _, err := to.Gossiped(ctx, b); return err },
		"filled":   func(ctx context.Context, to target, b *beacon.Block) error { return to.Reconstructed(ctx, b) },
		"in a range": func(ctx context.Context, to target, b *beacon.Block) error {
			return to.Import(ctx, []*beacon.Block{b}, nil)
		},
		"in a range that one validator vouches for": func(ctx context.Context, to target, b *beacon.Block) error {
			vote := to.chain.Certificate(to.View().Verifier.Newest(), b.Header.Statement(beacon.Finalize))
			vote.Signers = beacon.NewBitmap(3, 0)
			return to.Import(ctx, []*beacon.Block{b}, vote)
		},
	} {
		t.Run(way, func(t *testing.T) {
			to := newTarget(t)
			genuine := to.chain.Tip()
			for name, forge := range forgeries {
				block := *genuine
				forge(&block)
				block.Header.BodyHash = block.Body.Hash()
				block.Signature = consensustest.Stamp(block.Header.Root(to.chain.Core.Checker.BeaconID))
				err := offer(t.Context(), to, &block)
				if !errors.Is(err, beacon.ErrBadSignature) && !errors.Is(err, beacon.ErrNoQuorum) {
					t.Errorf("a block with %s gave %v", name, err)
				}
				if to.store.Link(block.Header.Hash()) != nil {
					t.Errorf("a block with %s was stored", name)
				}
			}
			if err := offer(t.Context(), to, genuine); err != nil {
				t.Errorf("the genuine block gave %v", err)
			}
		})
	}
}

func TestARestartResumesFromTheSigningRecord(t *testing.T) {
	network, on := consensustest.NewNetwork(t, 10), consensustest.NewStore(t)
	left := beacon.Statement{Kind: beacon.Notarize, Position: beacon.Position{Round: 6}, Slot: 6, Block: [32]byte{1}}
	record := core.Safety{
		Position: left.Position.NextRound(), Highest: []beacon.Vote{*network.Certificate(network.Genesis.State.Current(), left)},
	}
	on.Save(core.Save{Safety: &record})
	if got := newDriver(t, network, driver.Config{Store: on}).View().Position; got != record.Position {
		t.Errorf("it restarted at %v, in a round where it may have voted already", got)
	}
}

// The driver remembers each proof's verdict for the core, and must not let one payer's answer for another.
func TestADepositWithACopiedOrFalseProofIsRefunded(t *testing.T) {
	network, on := consensustest.NewNetwork(t, 10), consensustest.NewStore(t)
	secret, owner := bls.KeyFromSeed([32]byte{9}), ledger.Address{1}
	memo := bls.DepositMemo(secret, network.Settings.ChainID, owner)
	chain := network.NewChain(t, consensustest.NewStore(t))
	chain.Alter = func(payload *ledger.Block) {
		payload.Body.Requests = []ledger.StakeRequest{
			{Payer: ledger.Address{2}, Amount: 1, Memo: memo},
			{Payer: owner, Amount: 1, Memo: bls.DepositMemo(secret, [32]byte{7}, owner)},
			{Payer: owner, Amount: 2, Memo: memo},
		}
		payload.Header.BodyHash = payload.Body.Hash()
	}
	block := chain.Grow(1).Tip()
	d := newDriver(t, network, driver.Config{Store: on})
	run(t, network, d, on, consensustest.NewEngine(network.Settings, network.Terminal), nil)
	if err := d.Import(t.Context(), chain.Blocks, nil); err != nil || on.Link(block.Header.Hash()) == nil {
		t.Fatalf("it does not come to the state that the block names: %v", err)
	}
	state := chain.Status().HeadState
	if v, _ := state.Validator(secret.PublicKey()); v.Stake != 2 || len(state.Withdrawals()) != 2 {
		t.Errorf("the validator is %+v, and the refunds are %v", v, state.Withdrawals())
	}
}
