package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// DefaultLifetime outlasts any wait that the network promises.
	DefaultLifetime = 5 * time.Minute
	// feeMultipleMax is how many times the network's least fee is paid without being asked for.
	feeMultipleMax = 100
)

// Signer holds a payer's key, perhaps in a hardware module.
type Signer interface {
	Address() ledger.Address
	// Sign returns the Ed25519 signature of the 32 bytes of id.
	Sign(ctx context.Context, id wire.Hash) (ledger.Signature, error)
}

// Key is a [Signer] in memory.
type Key ed25519.PrivateKey

// KeyFromSeed returns the key with that Ed25519 seed.
func KeyFromSeed(seed [ed25519.SeedSize]byte) Key { return Key(ed25519.NewKeyFromSeed(seed[:])) }

// Address implements [Signer].
func (k Key) Address() ledger.Address { return ledger.AddressOf(ed25519.PrivateKey(k)) }

// Sign implements [Signer].
func (k Key) Sign(_ context.Context, id wire.Hash) (ledger.Signature, error) {
	return ledger.Signature(ed25519.Sign(ed25519.PrivateKey(k), id[:])), nil
}

// Order is a payment before it is signed. Only Payee and Amount are needed.
type Order struct {
	Payee  ledger.Address
	Amount ledger.Amount
	Memo   []byte
	// Fee defaults to the lowest that any node suggests, so that no single node can raise it.
	Fee ledger.Amount
	// Urgent takes the highest suggestion instead, so that no single node can hold the fee down while blocks are full. It is
	// off because a lying node can then cost the payer up to FeeMax, while a low fee costs only time. Turn it on for a
	// payment that cannot wait. The time that it saves was not measured (journal/fees.md).
	Urgent bool
	// FeeMax catches a slip of the hand. It defaults to 100 times the network's least fee.
	FeeMax ledger.Amount
	// Reference defaults to random bytes.
	Reference ledger.Reference
	// Lifetime defaults to [DefaultLifetime].
	Lifetime time.Duration
}

// Sign makes an order into a transfer. It sends nothing, and refuses if this client could not prove
// the outcome or no node answers.
func (c *Client) Sign(ctx context.Context, signer Signer, order Order) (ledger.Transfer, error) {
	if err := c.renew(ctx); err != nil {
		return ledger.Transfer{}, err
	}
	if c.verifier != nil {
		if err := c.verifier.Ready(); err != nil && c.pastHandoff(ctx) {
			return ledger.Transfer{}, fmt.Errorf("the handoff is over, and no outcome could be proved: %w", err)
		}
	}
	least, suggested, err := c.fees(ctx, order)
	if err != nil {
		return ledger.Transfer{}, err
	}
	return order.sign(ctx, signer, c.ChainID(), least, suggested)
}

// pastHandoff reports whether every node that answers within 1.5 s says that a staked block is final.
func (c *Client) pastHandoff(ctx context.Context) bool {
	before := func(node candidate) bool { return node.answered && node.status.Phase != rest.PhaseStaked }
	found, _ := c.candidates(ctx)
	if !slices.ContainsFunc(found, before) {
		found, _ = c.allCandidates(ctx)
	}
	return len(found) > 0 && !slices.ContainsFunc(found, before)
}

// fees returns the network's least fee, and the suggestion that the order goes by.
func (c *Client) fees(ctx context.Context, order Order) (least, suggested ledger.Amount, _ error) {
	found, err := c.candidates(ctx)
	// The quickest node may be a liar, so the others get longer to answer if that could change the fee.
	cheapest := func(node candidate) bool { return node.answered && node.status.SuggestedFee <= c.verifier.MinFee() }
	if order.Fee == 0 && c.verifier != nil && (order.Urgent || !slices.ContainsFunc(found, cheapest)) {
		found, err = c.allCandidates(ctx)
	}
	if len(found) == 0 {
		return 0, 0, err
	}
	least, suggested = found[0].status.MinFee, found[0].status.SuggestedFee
	if c.network != nil {
		least = c.leastFee(ctx, found[0], order.Fee)
	}
	for _, node := range found {
		if node.answered && order.Urgent {
			suggested = max(suggested, node.status.SuggestedFee)
		} else if node.answered {
			suggested = min(suggested, node.status.SuggestedFee)
		}
	}
	return least, suggested, nil
}

// leastFee takes no node's word that the minimum has fallen. If the payer asks for less than it has proof
// of, it looks for newer proof first.
func (c *Client) leastFee(ctx context.Context, best candidate, asked ledger.Amount) ledger.Amount {
	if c.verifier == nil {
		return c.network.Genesis.MinFee
	}
	if asked != 0 && asked < c.verifier.MinFee() && asked >= best.status.MinFee {
		// If it fails, the fee is refused.
		_, _ = first(ctx, c, func(ctx context.Context, node Node) (any, error) { return nil, c.verifier.CatchUp(ctx, node) })
	}
	return c.verifier.MinFee()
}

// SignOffline is [Client.Sign] for a machine with no node at hand. The fee defaults to the network file's
// least, which is enough under any rules. Carry the transfer to [Client.Settle] before it expires.
func SignOffline(ctx context.Context, file *network.File, signer Signer, order Order) (ledger.Transfer, error) {
	return order.sign(ctx, signer, file.ChainID(), file.Genesis.MinFee, 0)
}

func (o Order) sign(
	ctx context.Context, signer Signer, chainID wire.Hash, least, suggested ledger.Amount,
) (ledger.Transfer, error) {
	if o.Payee == (ledger.Address{}) {
		return ledger.Transfer{}, errors.New("the order has no payee; give the address to be paid")
	}
	lifetime := cmp.Or(o.Lifetime, DefaultLifetime)
	if lifetime < 0 || lifetime.Milliseconds() > ledger.LifetimeMaxMs {
		return ledger.Transfer{}, fmt.Errorf("a transfer lives for up to an hour, not %s", lifetime)
	}
	fee, err := o.fee(least, suggested)
	if err != nil {
		return ledger.Transfer{}, err
	}
	transfer := ledger.Transfer{
		Payer: signer.Address(), Payee: o.Payee, Amount: o.Amount, Fee: fee,
		ExpiresAtMs: uint64(time.Now().Add(lifetime).UnixMilli()), Reference: o.Reference, Memo: o.Memo,
	}
	if transfer.Reference == (ledger.Reference{}) {
		_, _ = rand.Read(transfer.Reference[:]) // It cannot fail.
	}
	if err := transfer.Check(); err != nil {
		return ledger.Transfer{}, err
	}
	id := transfer.ID(chainID)
	if transfer.Signature, err = signer.Sign(ctx, id); err != nil {
		return ledger.Transfer{}, fmt.Errorf("sign: %w", err)
	}
	if !transfer.Verify(id) {
		return ledger.Transfer{}, fmt.Errorf("%w: the signer's key is not that of %s", ledger.ErrBadSignature,
			transfer.Payer)
	}
	return transfer, nil
}

// fee refuses a fee below the least as well as an outsized one. No node would take such a transfer,
// and its payer could not safely sign another until it had expired.
func (o Order) fee(least, suggested ledger.Amount) (ledger.Amount, error) {
	most := cmp.Or(o.FeeMax, max(least, feeMultipleMax*max(least, 1)))
	switch fee := cmp.Or(o.Fee, max(least, min(suggested, most))); {
	case fee < least:
		return 0, fmt.Errorf("a fee of %s is below the network's least, %s; raise it, or leave it out", fee, least)
	case fee > most:
		return 0, fmt.Errorf("a fee of %s is over the limit of %s; if you mean it, raise the fee limit", fee, most)
	default:
		return fee, nil
	}
}
