package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

type approval struct {
	payment // It gives the key, the nodes and the payments folder.
	id      wire.Hash
}

func approveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "approve FILE [COPY…] [--key FILE --id ID]",
		Short: "Read a bundle that another has proposed, and add your signature",
		Long: "Show all that a proposed bundle does, with its id. Given --key and that --id, add your signature to FILE. The signatures of\n" +
			"any copies are added too, so approvers need not wait for each other. Then anyone sends it with `pay --save FILE`.\n\n" +
			"It refuses a payee and reference that the account has paid, or for which you have signed another proposal that is not rejected.\n" +
			"Under a grant it also requires the marks by which the ledger pays each only once, whoever proposes it. It can do without a node.",
		Args: cobra.MinimumNArgs(1),
	}
	a := approval{payment: payment{timeout: earlierProposalPatience}}
	connect := provingFlags(cmd)
	cmd.Flags().StringVar(&a.keyFile, "key", "", "your key file")
	cmd.Flags().Var(textFlag{&a.id, "hash"}, "id", "the id that was shown, so that you sign just what you read")
	cmd.Flags().Var(textFlag{&a.order.FeeMax, "amount"}, "fee-limit", "the most that you will pay as the bundle's fee (default: 100 times the network's least)")
	passwordFlag(cmd)
	paymentsFlag(cmd, &a.payments)
	oldNodesFlag(cmd, &a.oldNodes)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if a.nodes, err = connect(); err != nil {
			return err
		} else if a.nodes.ChainID().IsZero() { // A trusted node says which chain this is.
			if _, err := a.nodes.Status(cmd.Context()); err != nil {
				return exitError{exitNotKnown, err}
			}
		}
		a.network = a.nodes.Network()
		return a.run(cmd, args)
	}
	return cmd
}

func (a *approval) run(cmd *cobra.Command, paths []string) error {
	proposal, err := readProposal(a.nodes.ChainID(), paths)
	if err != nil {
		return err
	}
	id, signs := proposal.ID(a.nodes.ChainID()), a.keyFile != "" && !a.id.IsZero()
	if !a.id.IsZero() && a.id != id {
		return fmt.Errorf("nothing was signed, since %s holds another bundle than --id names; read it again", paths[0])
	} else if signs {
		if proposal, err = a.sign(cmd, proposal); err != nil {
			return err
		}
	}
	if text, _ := json.Marshal(proposal); signs || len(paths) > 1 {
		if err := home.WriteFile(paths[0], append(text, '\n'), 0o600); err != nil {
			return err
		}
	}
	awaited := client.Awaited(&proposal)
	next := fmt.Sprintf("It has enough signatures. Send it with %s", a.payments.sendCommand(paths[0]))
	if len(awaited) > 0 {
		next = fmt.Sprintf("It waits for more signatures, from among %s. To give one, add --key FILE --id %s", awaited, id)
	}
	answer := map[string]any{"id": id, "transfer": proposal, "awaited": append([]ledger.Address{}, awaited...), "signed": signs}
	if err = show(cmd, answer, "%s\n%s", describeProposal(id, &proposal), next); err == nil && a.keyFile != "" && !signs {
		err = errors.New("nothing was signed; if you agree to all of that, repeat the command with its --id")
	}
	return err
}

// readProposal returns a bundle with all the signatures that its copies have.
func readProposal(chainID wire.Hash, paths []string) (all ledger.Transfer, _ error) {
	for i, path := range paths {
		t, err := readTransfer(path)
		switch {
		case err != nil:
			return all, err
		case t.Bundle == nil:
			return all, fmt.Errorf("%s holds a plain transfer, which only its payer signs", path)
		case !isSignedFor(chainID, &t):
			return all, fmt.Errorf("%s has been changed since it was signed, or is for another chain", path)
		case i == 0:
			all = t
		case t.ID(chainID) != all.ID(chainID):
			return all, fmt.Errorf("%s is no copy of %s", path, paths[0])
		}
		for at, signer := range t.Signers() {
			if signature := t.Bundle.Signatures[at]; signature != ledger.Absent && signature != (ledger.Signature{}) {
				_ = all.AddSignature(signer, signature) // The same id has the same signers.
			}
		}
	}
	return all, nil
}

func describeProposal(id wire.Hash, t *ledger.Transfer) string {
	lines := []string{
		fmt.Sprintf("bundle     %s", id),
		fmt.Sprintf("reference  %x", t.Reference[:]),
		fmt.Sprintf("memo       %q", ledger.Unsalted(t.Memo)),
		fmt.Sprintf("fee        %s, from %s", t.Fee, t.Payer),
		fmt.Sprintf("applies    in the hour before %s", formatTime(t.ExpiresAtMs)),
	}
	for i, step := range t.Steps() {
		lines = append(lines, fmt.Sprintf("step %-5d %s", i+1, describeStep(step)))
	}
	return strings.Join(lines, "\n")
}

// describeStep has all that a signer consents to.
func describeStep(s ledger.Step) string {
	text := fmt.Sprint(s.Kind, " ", describeMoves(s.Amount, s.From, s.To, nil))
	switch {
	case s.IsMark():
		text = fmt.Sprintf("mark %x in %s, so that the ledger pays this payee and reference once; the fee's payer leaves %s for it", s.Reference[:], s.From, 2*ledger.RowDeposit)
	case s.Grant != nil:
		text = fmt.Sprintf("%s %s", map[bool]string{true: "open", false: "revoke"}[s.Kind == ledger.StepGrant], newGrantFile(s.From, s.Grant))
	case s.Kind == ledger.StepHold:
		text += ", until " + formatTime(s.DeadlineMs)
	case s.Kind == ledger.StepCapture:
		text += fmt.Sprintf(", and give back the rest of %s", s.Held)
	case s.Kind.EndsHold():
		text = fmt.Sprintf("%s %s back to %s, so that %s gets none of that hold", s.Kind, s.Amount, s.From, s.To)
	}
	if owner, _ := s.Signer(); s.Under != nil {
		text += ", under grant " + newGrantFile(owner, s.Under).ID.Short()
	}
	return text
}

// checkFee limits what a proposer can have an approver pay. Anyone else's fee is that payer's to agree to.
func (a *approval) checkFee(cmd *cobra.Command, approver ledger.Address, proposal *ledger.Transfer) error {
	if proposal.Payer != approver {
		return nil
	} else if cmd.Flags().Changed("fee-limit") && a.order.FeeMax == 0 { // Zero stands for the default.
		return errors.New("--fee-limit is 0")
	}
	return a.nodes.CheckFee(cmd.Context(), proposal, a.order.FeeMax)
}

// sign files the proposal under its names, as pay files a payment, before its signature is given to anyone.
func (a *approval) sign(cmd *cobra.Command, proposal ledger.Transfer) (signed ledger.Transfer, err error) {
	key, err := readKey(cmd, a.keyFile)
	if err != nil {
		return signed, err
	} else if a.payments, err = a.payments.orDefault(); err != nil {
		return signed, err
	} else if err := a.checkFee(cmd, key.Address(), &proposal); err != nil {
		return signed, fmt.Errorf("nothing was signed, since the bundle has you pay its fee: %w", err)
	} else if signed, err = client.Cosign(cmd.Context(), a.nodes.ChainID(), key, proposal); err != nil {
		return signed, err
	}
	names := intentsOf(a.nodes.ChainID(), signed.Names())
	if first := ledger.Unmarked(signed.Steps())[0]; first.Kind.EndsHold() { // It is named by the hold.
		names = append(names, intent{Order: client.Order{Steps: []ledger.Step{first}, Reference: signed.Reference}, chainID: a.nodes.ChainID(), payer: first.To})
	}
	if err := a.checkMarks(cmd.Context(), &signed); err != nil {
		return signed, err
	}
	return signed, a.keepUnder(cmd.Context(), names, &signed)
}

// checkMarks refuses a proposal that the nodes show to be paid, and one under a grant that the ledger could pay beside another.
// With no answer it goes on, so that an approver can be offline: the marks then have the last word.
func (a *approval) checkMarks(ctx context.Context, proposal *ledger.Transfer) error {
	if len(proposal.Names()) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	a.knownUnpaid = true
	found, err := a.ask(ctx, proposal, 0)
	if _, coded := errors.AsType[exitError](err); coded {
		return err
	} else if found.paid != nil && found.paid.id != proposal.ID(a.nodes.ChainID()) {
		return errPaidAlready(found.paid.id, &found.paid.Transfer)
	}
	isUnderGrant := slices.ContainsFunc(proposal.Steps(), func(s ledger.Step) bool { return s.Under != nil })
	if found.paid == nil && isUnderGrant && !reflect.DeepEqual(proposal.Steps(), proposal.Marked(found.attempts)) {
		return errors.New("nothing was signed, since the bundle lacks the marks by which the ledger pays its payees and reference only once; " +
			"have it proposed again, with this release's `pay` or with the library's `marked`")
	}
	return requireRoomForMarks(proposal)
}

// requireRoomForMarks keeps a proposer from hiding a payee behind so many others that its mark does not fit.
func requireRoomForMarks(t *ledger.Transfer) error {
	marks := len(t.Marked(nil)) - len(ledger.Unmarked(t.Steps()))
	if isShared := slices.ContainsFunc(t.Steps(), func(s ledger.Step) bool { return s.Under != nil && s.Under.Threshold > 1 }); isShared && marks < len(t.Names()) {
		return fmt.Errorf("nothing was signed, since the bundle has %d payees, and no room to mark each as paid; pay them in several bundles, which may share the reference", len(t.Names()))
	}
	return nil
}
