package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A plain transfer has no room for a mark, and must stay plain for its payee's sake. So its mark goes ahead of it, alone, in a
// bundle called a claim, and it is sent only once that has applied. Of two machines that pay one name, the ledger takes one
// claim. That names its transfer, so the other machine learns whether this paid, and if it never can, claims the next attempt.

const (
	claimMemo = "claim %s until %d"
	// claimWeight is for its signer, its step and its sale.
	claimWeight = 3
)

// claimedBy returns the transfer that a claim names. Only the account's own key can make one.
func claimedBy(claim *ledger.Transfer, owner ledger.Address) (id wire.Hash, expiresAtMs uint64, isClaim bool) {
	var text string
	_, err := fmt.Sscanf(string(claim.Memo), claimMemo, &text, &expiresAtMs)
	if err == nil {
		id, err = wire.ParseHash(text)
	}
	return id, expiresAtMs, err == nil && claim.Payer == owner
}

// awaitClaimed returns the payment that followed a claim, or nil once it is proved that none ever can.
func (p *payment) awaitClaimed(ctx context.Context, name ledger.Name, claim *rest.Receipt, id wire.Hash, expiresAtMs uint64) (*provedPayment, error) {
	if p.payments.wasShown(id, shownRejected) {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	for {
		status, err := p.nodes.OutcomeAfter(ctx, name.Payer, id, claim.Block.Height, expiresAtMs)
		if status.Status == rest.Finalized {
			return &provedPayment{*status.Transfer, id, status.Block}, nil
		} else if status.Status == rest.Rejected {
			return nil, nil
		} else if !await.Sleep(ctx, openingPoll) {
			return nil, exitError{exitNotKnown, fmt.Errorf("this run paid nothing, since another has begun to pay reference %x to %s, by transfer %s: %w\n"+
				"That can apply until %s. Do not pay in any other way. Run the same command again", name.Reference[:], name.Payee, id, err, formatTime(expiresAtMs))}
		}
	}
}

// claim returns once a plain transfer may be sent, or else with the payment that another machine has made in its place.
func (p *payment) claim(cmd *cobra.Command, t *ledger.Transfer, enough inclusion) (*provedPayment, error) {
	if t.Bundle != nil || p.found.attempts == nil || p.found.isClaimed || p.keyFile == "" {
		return nil, nil
	}
	ctx, name := cmd.Context(), t.Names()[0]
	key, err := p.key(cmd)
	if errors.Is(err, fs.ErrNotExist) { // A saved transfer can be sent with no key at hand.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for !p.found.isClaimed && p.found.paid == nil {
		attempt := p.found.attempts[name]
		mark := name.Mark(name.Payer, attempt)
		claim, err := p.signClaim(ctx, key, t, mark)
		if err != nil {
			return nil, fmt.Errorf("the payment's claim could not be signed: %w", err)
		} else if isLeftOut, err := p.cannotAffordClaim(ctx, t, claim.Fee+2*ledger.RowDeposit); isLeftOut || err != nil {
			return nil, err
		}
		status, err := awaitOutcome(ctx, p.nodes, claim, p.timeout, enough)
		if client.AnyNodeSays(err, rest.CodeNoBundlesYet) && p.provesNoBundles(ctx) {
			return nil, nil
		} else if err != nil || status.Reason == rest.ReasonExpired { // The transfer has then expired too, and is sent only for its verdict.
			return nil, err
		} else if status.Status != rest.Rejected {
			return nil, p.payments.noteClaim(mark, p.nodes.ChainID(), t, status)
		}
		if p.found, err = p.readMarksAt(ctx, t, cmp.Or(status.Block, new(rest.BlockRef)).Height); err != nil {
			return nil, err
		} else if p.found.paid == nil && !p.found.isClaimed && p.found.attempts[name] == attempt {
			return nil, errors.New("the payment's claim was declined, since the payer lacked the money")
		}
	}
	return p.found.paid, nil
}

// cannotAffordClaim reports whether a claim would leave too little for the payment, which a second could then hardly follow.
// It fails if there is too little even so, since a top-up could then pay for two transfers that had no claim.
// One node's word is enough for "no", but a liar must not turn claims off.
func (p *payment) cannotAffordClaim(ctx context.Context, t *ledger.Transfer, cost ledger.Amount) (_ bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	var payer rest.Account
	covers := func(more ledger.Amount) bool {
		return payer.Balance >= t.Amount && payer.Balance-t.Amount >= t.Fee && payer.Balance-t.Amount-t.Fee >= more
	}
	for _, view := range []rest.View{rest.ViewHead, rest.ViewFinalized} {
		if payer, err = p.nodes.Account(ctx, t.Payer, view); err != nil || covers(cost) {
			return false, nil
		}
	}
	if !covers(0) {
		return false, fmt.Errorf("%s: this run sent nothing, since %s holds %s, and needs %s and a fee of %s", rest.CodeUnfunded, t.Payer, payer.Balance, t.Amount, t.Fee)
	}
	return true, nil
}

// provesNoBundles reports whether a fresh block's rules are too old for a claim.
func (p *payment) provesNoBundles(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	height, err := p.nodes.FinalHeight(ctx)
	if err != nil {
		return false
	}
	header, err := client.HeaderAt(ctx, p.nodes, height)
	return err == nil && !header.Version.HasBundles()
}

// signClaim makes one that expires just after its transfer. That has a weight of 1, so its fee's limit is for each unit of the claim's.
func (p *payment) signClaim(ctx context.Context, key client.Key, t *ledger.Transfer, mark ledger.Step) (ledger.Transfer, error) {
	return p.nodes.Sign(ctx, key, client.Order{
		Steps: []ledger.Step{mark}, Reference: mark.Reference, Memo: fmt.Appendf(nil, claimMemo, t.ID(p.nodes.ChainID()), t.ExpiresAtMs),
		Urgent: p.order.Urgent, FeeMax: min(p.order.FeeMax, math.MaxUint64/claimWeight) * claimWeight,
		Start: time.UnixMilli(int64(t.ExpiresAtMs) - ledger.LifetimeMaxMs),
	})
}

// ownClaim is the folder's note of a claim that applied. It serves once the nodes have pruned that, or the network is launched again.
type ownClaim struct {
	ChainID  wire.Hash `json:"chain_id"`
	Height   uint64    `json:"height"`
	Transfer wire.Hash `json:"transfer"`
}

func (dir payments) claimFile(mark ledger.Step) string {
	dir, _ = dir.orDefault() // With no folder there is no note to read, and no claim is made.
	return filepath.Join(string(dir), "shown", fmt.Sprintf("%x.claim", mark.Reference[:]))
}

func (dir payments) noteClaim(mark ledger.Step, chainID wire.Hash, t *ledger.Transfer, status rest.TransferStatus) error {
	if status.Status != rest.Finalized {
		return nil
	}
	text, err := json.Marshal(ownClaim{chainID, status.Block.Height, t.ID(chainID)})
	return cmp.Or(err, home.WriteFile(dir.claimFile(mark), text, 0o600))
}

// isOwnFailedClaim reports whether this folder made a mark that the ledger has, for a transfer that it knows to have paid nothing.
func (p *payment) isOwnFailedClaim(mark ledger.Step) bool {
	var own ownClaim
	if readJSON(p.payments.claimFile(mark), &own) != nil {
		return false
	} else if own.ChainID == p.nodes.ChainID() || p.network == nil {
		return own.ChainID == p.nodes.ChainID() && p.payments.wasShown(own.Transfer, shownRejected)
	}
	paidIn := p.payments.paidIn(own.Transfer)
	return slices.ContainsFunc(p.network.Predecessors, func(old network.Predecessor) bool {
		isUndone := paidIn != nil && paidIn.Height > old.Block.Height || p.payments.wasShown(own.Transfer, shownRejected, shownLeftOut(old))
		return old.ChainID == own.ChainID && own.Height <= old.Block.Height && isUndone
	})
}
