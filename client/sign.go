package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"reflect"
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

// Order is a payment before it is signed. Only Payee and Amount are needed, or else only Steps.
type Order struct {
	Payee  ledger.Address
	Amount ledger.Amount
	// Steps make it a bundle, whose fee the signer pays. Whoever else they need must then [Cosign] it. The fee's
	// default and its limit are for each unit of the bundle's weight.
	Steps []ledger.Step
	// Memo holds 160 bytes, or [ledger.SaltedMemoBytesMax] beside a Reference.
	Memo []byte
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
	// UniqueReference says that no other order has both this Reference and this Memo, so that they name the payment.
	// A deposit, or a bundle that several parties sign, needs it to bring a Reference.
	UniqueReference bool
	// Lifetime defaults to [DefaultLifetime].
	Lifetime time.Duration
	// Start is optional, and goes without Lifetime. The transfer can apply only in the hour after it.
	Start time.Time

	// The rest belongs to a payment request.

	// AnyAmount leaves Amount for the payer to set.
	AnyAmount bool
	// Grant is a subscription that the request asks for, beside its first bill. The payer must [Order.Accept] it, as the next two.
	Grant *ledger.Grant
	// HoldUntil asks for Amount to be held for the payee until then, and not paid.
	HoldUntil time.Time
	// Splits are to be paid in the same bundle, on top of Amount.
	Splits []Split
	// Label is the payee's name, for a wallet to show. Nothing vouches for it, and it is no part of the transfer.
	Label string
	// Issued is when the request was made. No transfer that is signed for it lives beyond Expires.
	Issued, Expires time.Time
}

// Sign makes an order into a transfer. It sends nothing, and refuses if this client could not prove
// the outcome or no node answers. Each call makes another payment, even of an equal order.
//
// An order that brings its reference gets a salt in its memo ([ledger.Unsalted]), so no other process can sign the same transfer.
// Exits and refunds get none, since the ledger does them once. Nor do deposits and bundles that several parties sign, so those
// are refused with a reference unless the order has [Order.UniqueReference].
func (c *Client) Sign(ctx context.Context, signer Signer, order Order) (ledger.Transfer, error) {
	if err := c.renew(ctx); err != nil {
		return ledger.Transfer{}, err
	}
	if err := c.CheckProvable(ctx); err != nil {
		return ledger.Transfer{}, err
	}
	least, suggested, err := c.fees(ctx, order.perWeight(signer))
	if err != nil {
		return ledger.Transfer{}, err
	}
	if err := c.checkNotFast(ctx, order); err != nil {
		return ledger.Transfer{}, err
	}
	lead := c.mendClock(ctx)
	return order.sign(ctx, signer, c.ChainID(), least, suggested, lead)
}

// CheckProvable fails if this client can prove nothing, though every node says that the handoff is over.
func (c *Client) CheckProvable(ctx context.Context) error {
	if c.verifier != nil {
		if err := c.verifier.Ready(); err != nil && c.allInPhase(ctx, rest.PhaseStaked) {
			return fmt.Errorf("the handoff is over, and no outcome could be proved: %w", err)
		}
	}
	return nil
}

// SignOffline is [Client.Sign] for a machine with no node at hand. The fee defaults to the network file's
// least, which is enough under any rules. Carry the transfer to [Client.Settle] before it expires.
func SignOffline(ctx context.Context, file *network.File, signer Signer, order Order) (ledger.Transfer, error) {
	return order.sign(ctx, signer, file.ChainID(), file.Genesis.MinFee, 0, 0)
}

func (o Order) sign(
	ctx context.Context, signer Signer, chainID wire.Hash, least, suggested ledger.Amount, lead time.Duration,
) (ledger.Transfer, error) {
	if o.Payee == (ledger.Address{}) && len(o.Steps) == 0 ||
		slices.ContainsFunc(o.Steps, func(s ledger.Step) bool { return s.To == ledger.Address{} }) {
		return ledger.Transfer{}, errors.New("the order has no payee; give the address to be paid")
	}
	if o.AnyAmount && o.Amount == 0 && len(o.Steps) == 0 {
		return ledger.Transfer{}, errors.New("the request leaves the amount to the payer, so give one")
	}
	if o.NeedsConsent() {
		return ledger.Transfer{}, errors.New("the request asks the payer to hold, split or subscribe; once the payer has agreed, sign what Order.Accept returns")
	}
	transfer := o.unsigned(signer)
	var err error
	if transfer.Fee, err = o.fee(least, suggested, transfer.Weight()); err != nil {
		return ledger.Transfer{}, err
	}
	nowMs, offsetMs := time.Now().UnixMilli(), int64(0)
	switch {
	case transfer.Reference == ledger.Reference{}:
		_, _ = rand.Read(transfer.Reference[:]) // It cannot fail.
		if len(ledger.Unsalted(o.Memo)) < len(o.Memo) && len(o.Memo) <= ledger.SaltedMemoBytesMax && takesSalt(&transfer) {
			transfer.Memo = ledger.Salted(o.Memo) // Readers would take its own end for a salt, and drop that.
		}
	case !takesSalt(&transfer) && !isDoneOnce(&transfer) && !o.UniqueReference:
		return ledger.Transfer{}, errReferenceMayRepeat
	case !takesSalt(&transfer):
		nowMs = nextStampMs()
		offsetMs = nowMs % scatterMs
	case len(o.Memo) > ledger.SaltedMemoBytesMax:
		return ledger.Transfer{}, errLongMemo(o.Memo)
	default:
		transfer.Memo = ledger.Salted(o.Memo)
	}
	expiryMs, err := o.expiryMs(nowMs+lead.Milliseconds(), offsetMs)
	if err != nil {
		return ledger.Transfer{}, err
	}
	transfer.ExpiresAtMs = uint64(expiryMs)
	return Cosign(ctx, chainID, signer, transfer)
}

// takesSalt leaves out the memos that the chain reads, refunds, which the ledger pays once for a reference, and what other
// parties have to consent to.
func takesSalt(t *ledger.Transfer) bool {
	isRefund := slices.ContainsFunc(ledger.Unmarked(t.Steps()), func(s ledger.Step) bool { return s.Kind == ledger.StepRefund })
	return t.Payee != ledger.StakingAccount && !t.IsExitOrStay() && !isRefund && len(t.Signers()) == 1
}

// isDoneOnce reports whether the ledger would decline an equal transfer, so that nothing is lost if the two are one.
func isDoneOnce(t *ledger.Transfer) bool {
	return t.IsExitOrStay() || slices.ContainsFunc(t.Steps(), func(s ledger.Step) bool { return s.Kind != ledger.StepPay && s.Kind != ledger.StepHold })
}

var errReferenceMayRepeat = errors.New("a deposit or a bundle of several signers has no salt, so an equal order could become the same payment; " +
	"leave the reference out, or set UniqueReference if no other order has both this reference and this memo")

var errNoRoomForSalt = fmt.Errorf("beside a reference at most %d fit; shorten it", ledger.SaltedMemoBytesMax)

func errLongMemo(memo []byte) error {
	return fmt.Errorf("the memo has %d bytes, and %w", len(memo), errNoRoomForSalt)
}

// unsigned has no fee or expiry yet.
func (o Order) unsigned(payer Signer) ledger.Transfer {
	transfer := ledger.Transfer{Payer: payer.Address(), Payee: o.Payee, Amount: o.Amount, Reference: o.Reference, Memo: o.Memo}
	if len(o.Steps) > 0 {
		transfer.Bundle = &ledger.Bundle{Steps: slices.Clone(o.Steps)}
		_ = transfer.AddSignature(transfer.Payer, ledger.Absent) // It leaves a blank for each signer, and the payer is one.
	}
	return transfer
}

// perWeight returns the order with the fee that it bids, to compare with the nodes' figures.
func (o Order) perWeight(payer Signer) Order {
	transfer := o.unsigned(payer)
	o.Fee /= ledger.Amount(transfer.Weight())
	return o
}

// Cosign returns a transfer with one more of the signatures that it needs. Read a bundle's steps first if another made
// it: the signature consents to all of them, and to the fee if the signer is the payer.
func Cosign(ctx context.Context, chainID wire.Hash, signer Signer, transfer ledger.Transfer) (ledger.Transfer, error) {
	if err := transfer.Check(); err != nil {
		return ledger.Transfer{}, err
	} else if err := checkGrantSteps(transfer.Steps()); err != nil {
		return ledger.Transfer{}, err
	} else if !slices.Contains(transfer.Signers(), signer.Address()) {
		return ledger.Transfer{}, fmt.Errorf("%w: %s", ledger.ErrNotSigner, signer.Address())
	}
	id := transfer.ID(chainID)
	signature, err := signer.Sign(ctx, id)
	if err != nil {
		return ledger.Transfer{}, fmt.Errorf("sign: %w", err)
	}
	if alone := (ledger.Transfer{Payer: signer.Address(), Signature: signature}); !alone.Verify(id) {
		return ledger.Transfer{}, fmt.Errorf("%w: the signer's key is not that of %s", ledger.ErrBadSignature, alone.Payer)
	}
	if transfer.Bundle == nil {
		transfer.Signature = signature
		return transfer, nil
	}
	err = transfer.AddSignature(signer.Address(), signature)
	return transfer, err
}

// Describes reports whether a transfer pays this order, with whatever fee, time, salt and marks it was signed.
func (o Order) Describes(t *ledger.Transfer) bool {
	sameMemo := bytes.Equal(t.Memo, o.Memo) || bytes.Equal(ledger.Unsalted(t.Memo), o.Memo)
	return t.Payee == o.Payee && t.Amount == o.Amount && sameMemo && t.Reference == cmp.Or(o.Reference, t.Reference) &&
		slices.EqualFunc(ledger.Unmarked(t.Steps()), ledger.Unmarked(o.Steps), func(a, b ledger.Step) bool { return reflect.DeepEqual(a, b) })
}

// CheckFee holds the fee of a bundle that another has proposed to the limit that [Order.FeeMax] describes. Call it before
// the bundle's payer is to [Cosign]. With a network file it asks no node.
func (c *Client) CheckFee(ctx context.Context, proposal *ledger.Transfer, feeMax ledger.Amount) error {
	var least ledger.Amount
	switch {
	case c.verifier != nil:
		least = c.verifier.MinFee()
	case c.network != nil:
		least = c.network.Genesis.MinFee
	default:
		status, err := c.Status(ctx)
		if err != nil {
			return err
		}
		least = status.MinFee
	}
	return checkFeeLimit(proposal.Fee, feeLimit(feeMax, least, proposal.Weight()))
}

// fee refuses a fee below the least as well as an outsized one. No node would take such a transfer,
// and its payer could not safely sign another until it had expired.
func (o Order) fee(least, suggested ledger.Amount, weight int) (ledger.Amount, error) {
	most := feeLimit(o.FeeMax, least, weight)
	least, suggested = weighed(least, weight), weighed(suggested, weight)
	fee := cmp.Or(o.Fee, max(least, min(suggested, most)))
	if fee < least {
		return 0, fmt.Errorf("a fee of %s is below the network's least, %s; raise it, or leave it out", fee, least)
	}
	return fee, checkFeeLimit(fee, most)
}

func weighed(each ledger.Amount, weight int) ledger.Amount {
	return min(each, math.MaxUint64/ledger.Amount(weight)) * ledger.Amount(weight)
}

func feeLimit(given, leastEach ledger.Amount, weight int) ledger.Amount {
	return cmp.Or(given, weighed(max(leastEach, 1), weight*feeMultipleMax))
}

func checkFeeLimit(fee, most ledger.Amount) error {
	if fee > most {
		return fmt.Errorf("a fee of %s is over the limit of %s; if you mean it, raise the fee limit", fee, most)
	}
	return nil
}
