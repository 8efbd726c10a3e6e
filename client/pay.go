package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// DefaultLifetime outlasts any wait that the network promises.
	DefaultLifetime = 5 * time.Minute
	// waitPerNode is past the usual wait, and short enough to leave a node that is cut off.
	waitPerNode = 8 * time.Second
	retryPause  = 250 * time.Millisecond
)

// ErrUnknown means that time ran out before the outcome was final. The transfer may still apply:
// settle the same one again, and do not sign another.
var ErrUnknown = errors.New("the outcome is not known yet")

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
	// Fee defaults to the network's least.
	Fee ledger.Amount
	// Reference defaults to random bytes.
	Reference ledger.Reference
	// Lifetime defaults to [DefaultLifetime].
	Lifetime time.Duration
}

// Sign makes an order into a transfer. It sends nothing.
func (c *Client) Sign(ctx context.Context, signer Signer, order Order) (ledger.Transfer, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return ledger.Transfer{}, err
	}
	lifetime := cmp.Or(order.Lifetime, DefaultLifetime)
	if lifetime < 0 || lifetime.Milliseconds() > ledger.LifetimeMaxMs {
		return ledger.Transfer{}, fmt.Errorf("a transfer lives for up to an hour, not %s", lifetime)
	}
	transfer := ledger.Transfer{
		Payer: signer.Address(), Payee: order.Payee, Amount: order.Amount, Fee: cmp.Or(order.Fee, status.MinFee),
		ExpiresAtMs: uint64(time.Now().Add(lifetime).UnixMilli()), Reference: order.Reference, Memo: order.Memo,
	}
	if transfer.Reference == (ledger.Reference{}) {
		_, _ = rand.Read(transfer.Reference[:]) // It cannot fail.
	}
	if err := transfer.Check(); err != nil {
		return ledger.Transfer{}, err
	}
	id := transfer.ID(status.ChainID)
	if transfer.Signature, err = signer.Sign(ctx, id); err != nil {
		return ledger.Transfer{}, fmt.Errorf("sign: %w", err)
	}
	if !transfer.Verify(id) {
		return ledger.Transfer{}, fmt.Errorf("%w: the signer's key is not that of %s", ledger.ErrBadSignature, transfer.Payer)
	}
	return transfer, nil
}

// Settle sends a transfer until its outcome is final, which includes being rejected. If ctx ends
// first, it returns the last status that it saw, and [ErrUnknown] with what the nodes last said.
// Any other error means that these bytes are not a signed transfer of this chain, and were not sent.
func (c *Client) Settle(ctx context.Context, transfer ledger.Transfer) (rest.TransferStatus, error) {
	return c.send(ctx, transfer, waitPerNode, func(s rest.TransferStatus) bool { return s.Final })
}

// Include is [Client.Settle] for the time before the handoff, when nothing is final: it also
// returns once a block holds the transfer. That block may yet be orphaned.
func (c *Client) Include(ctx context.Context, transfer ledger.Transfer) (rest.TransferStatus, error) {
	return c.send(ctx, transfer, retryPause, func(s rest.TransferStatus) bool { return s.Status != rest.Pending })
}

func (c *Client) send(ctx context.Context, transfer ledger.Transfer, wait time.Duration, done func(rest.TransferStatus) bool) (rest.TransferStatus, error) {
	var last rest.TransferStatus
	var why, invalid error
	for {
		err := c.AnyNode(ctx, func(node Node) error {
			// A node's word that the bytes are bad is no verdict, but our own check is.
			id, err := c.identify(&transfer)
			if invalid = err; invalid != nil {
				return nil //nolint:nilerr // No other node is to be tried.
			}
			status, err := node.Submit(ctx, transfer, within(ctx, wait))
			if err != nil {
				return err
			}
			if status.ID != id {
				return fmt.Errorf("it answered for transfer %s", status.ID.Short())
			}
			if last = status; !done(status) {
				return fmt.Errorf("the transfer is %s", status.Status)
			}
			return nil
		})
		if err == nil {
			return last, invalid
		}
		if why == nil || ctx.Err() == nil {
			why = err
		}
		select {
		case <-ctx.Done():
			return last, fmt.Errorf("%w: %w", ErrUnknown, why)
		case <-time.After(retryPause):
		}
	}
}

// identify checks a transfer. The chain is known once any node has been surveyed.
func (c *Client) identify(transfer *ledger.Transfer) (wire.Hash, error) {
	c.mu.Lock()
	chainID := c.chainID
	c.mu.Unlock()
	id := transfer.ID(chainID)
	if !transfer.Verify(id) {
		return id, fmt.Errorf("%w: the transfer was altered, or signed for a chain other than %s", ledger.ErrBadSignature, chainID.Short())
	}
	return id, transfer.Check()
}

// within shortens a wait so that the node answers, with whatever it knows, before ctx ends.
func within(ctx context.Context, wait time.Duration) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return min(wait, time.Until(deadline)-retryPause)
	}
	return wait
}
