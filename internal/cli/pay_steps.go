package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func (p *payment) splitFlag(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&p.splits, "split", nil, "also pay `ADDRESS=AMOUNT`, all or nothing; may be repeated")
}

// bundled returns the order as it is to be signed: a bundle, unless a plain transfer will do.
func (p *payment) bundled(cmd *cobra.Command) (client.Order, error) {
	order, first := p.order, p.step
	if first.Kind == 0 && len(p.splits) == 0 && p.sponsorFile == "" && p.under.path == "" && !order.NeedsConsent() {
		return order, nil
	}
	own, err := p.owner()
	switch {
	case err != nil:
		return order, err
	case (&ledger.Transfer{Payer: own, Payee: order.Payee, Memo: order.Memo}).IsExitOrStay():
		return order, errors.New("an exit is a plain transfer by the account's own key; as a bundle it would be paid, and retire nobody. So is a stay")
	case first.Kind.NamesGrant() && first.From != own:
		return order, fmt.Errorf("the grant is of %s, so give that account's key, or one of its full grants as --under", first.From)
	case !first.Kind.EndsHold() && !first.Kind.NamesGrant():
		first.Kind, first.From, first.To, first.Amount = max(first.Kind, ledger.StepPay), own, order.Payee, order.Amount
	}
	if !order.NeedsConsent() {
		order.Payee, order.Amount, order.Steps = ledger.Address{}, 0, []ledger.Step{first}
	} else if order, err = order.Accept(own); err != nil {
		return order, err
	}
	splits, err := parseSplits(cmd, p.splits)
	for _, split := range splits {
		order.Steps = append(order.Steps, ledger.Step{Kind: ledger.StepPay, From: own, To: split.Payee, Amount: split.Amount})
	}
	order.Steps = p.putUnder(order.Steps)
	return order, err
}

func parseSplits(cmd *cobra.Command, flags []string) (splits []client.Split, err error) {
	for _, text := range flags {
		var split client.Split
		address, amount, found := strings.Cut(text, "=")
		if !found {
			return nil, fmt.Errorf("--split is %.80q; give ADDRESS=AMOUNT", text)
		}
		if split.Payee, err = ledger.ParseAddress(address); err != nil {
			return nil, fmt.Errorf("--split: %w", err)
		}
		if split.Amount, err = parseAmount(cmd, "split", amount); err != nil {
			return nil, err
		}
		splits = append(splits, split)
	}
	return splits, nil
}

// needsAnotherPayer reports whether a saved bundle is refused as unfunded, while this run names another to pay the fee.
// The saved one may yet be funded, so this holds only for what the ledger does once: a count, or a hold's end.
func (p *payment) needsAnotherPayer(ctx context.Context, saved ledger.Transfer) bool {
	if p.nodes == nil || !p.isOnceByLedger() {
		return false
	} else if payer, _, err := addressOfKey(cmp.Or(p.sponsorFile, p.keyFile)); err != nil || payer == saved.Payer {
		return false
	}
	status, err := awaitOutcome(ctx, p.nodes, saved, p.timeout, enoughNever)
	return status.Status != rest.Included && client.AnyNodeSays(err, rest.CodeUnfunded)
}

// withoutLapsed leaves out expired transfers for what the ledger does only once, if that is proved to be still undone. Nodes that
// have pruned cannot prove an expiry, and it must not take that to cancel a subscription, or to get held money back.
func (p *payment) withoutLapsed(ctx context.Context, standing []savedTransfer) []savedTransfer {
	if p.nodes == nil || !p.isOnceByLedger() || len(standing) == 0 {
		return standing
	}
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	nowMs := uint64(p.now(ctx).UnixMilli())
	left := slices.DeleteFunc(slices.Clone(standing), func(s savedTransfer) bool { return s.ExpiresAtMs < nowMs && !p.payments.hasPaid(s) })
	if len(left) == len(standing) || !p.isUndone(ctx) {
		return standing
	}
	return left
}

// isUndone reports whether a fresh block shows that the command's step has yet to be taken.
func (p *payment) isUndone(ctx context.Context) bool {
	switch {
	case p.step.Kind.EndsHold():
		status, err := p.nodes.Hold(ctx, (&ledger.Transfer{Bundle: &ledger.Bundle{Steps: []ledger.Step{p.step}}}).HoldAt(0))
		return err == nil && status.Open
	case p.step.Kind == ledger.StepCount:
		return true // The command has just looked.
	}
	status, err := p.nodes.Grant(ctx, p.step.From, p.step.Grant)
	return err == nil && status.State == map[ledger.StepKind]string{ledger.StepGrant: rest.GrantUnopened, ledger.StepRevoke: rest.GrantOpen}[p.step.Kind]
}

// key asks for a password only once.
func (p *payment) key(cmd *cobra.Command) (_ client.Key, err error) {
	if p.unlocked == nil {
		p.unlocked, err = readKey(cmd, p.keyFile)
	}
	return p.unlocked, err
}

// orderSigner signs an order as its fee's payer.
type orderSigner func(client.Key, client.Order) (ledger.Transfer, error)

// signAll has the sponsor, if there is one, pay the fee.
func (p *payment) signAll(cmd *cobra.Command, in intent, sign orderSigner) (transfer ledger.Transfer, _ error) {
	if p.step.Kind == ledger.StepHold && int64(p.step.DeadlineMs) <= p.now(cmd.Context()).UnixMilli() {
		return transfer, errors.New("--deadline has passed, so the hold would be declined")
	} else if until := p.order.HoldUntil; !until.IsZero() && !until.After(p.now(cmd.Context())) {
		return transfer, errors.New("the request's hold has passed its deadline; ask the payee for another")
	}
	key, err := p.key(cmd)
	payer := key
	if err == nil && p.sponsorFile != "" {
		payer, err = readKey(cmd, p.sponsorFile)
	}
	if err != nil {
		return transfer, err
	}
	order, err := p.dated(cmd, in.Order, payer.Address(), key.Address())
	if err != nil {
		return transfer, err
	}
	if transfer, err = sign(payer, p.marked(order, payer.Address())); err != nil {
		return transfer, err
	} else if err := requireRoomForMarks(&transfer); err != nil {
		return transfer, err
	} else if err := p.payments.noteRequest(transfer.ID(in.chainID), p.request); err != nil {
		return transfer, err
	} else if p.signedNow = transfer.ID(in.chainID); key.Address() == payer.Address() || len(transfer.Signers()) == 1 {
		return transfer, nil
	}
	return client.Cosign(cmd.Context(), in.chainID, key, transfer)
}

// marked leaves out the marks of a reference that nobody else knows, unless approvers are to see it: they cannot tell it from an invoice's.
func (p *payment) marked(order client.Order, feePayer ledger.Address) client.Order {
	isGiven := order.Reference != ledger.Reference{} && p.madeUpName == ""
	if len(order.Steps) == 0 || !isGiven && p.under.file == nil {
		return order
	}
	order = order.Marked(feePayer)
	draft := ledger.Transfer{Payer: feePayer, Reference: order.Reference, Bundle: &ledger.Bundle{Steps: order.Steps}}
	order.Steps = draft.Marked(p.found.attempts)
	return order
}
