package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file finds the terms of the hold that a command names.

const (
	// openingPoll is how often the nodes are asked for a hold's transfer while it is not final.
	openingPoll = 500 * time.Millisecond
	// openingPatience is how long an account's entries are searched for the transfer that opened a listed hold.
	openingPatience = 10 * time.Second
)

var errNoSuchTransfer = errors.New("no node proves a transfer with that id")

func holdNameFlags(cmd *cobra.Command) {
	cmd.Flags().Int("number", 0, "which hold, counted from 1, if the transfer opened several")
	cmd.Flags().String("account", "", "with an id from `hold list`, the address that was listed (default: the one that the command acts for)")
}

// findHold returns the terms of a hold, and the reference of the transfer that opened it. That is zero for a listed hold whose
// transfer the nodes have pruned. own is the account that the command acts for, if there is one.
func findHold(cmd *cobra.Command, nodes *client.Client, name string, own ledger.Address, timeout time.Duration) (none ledger.Hold, _ ledger.Reference, err error) {
	ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
	defer cancel()
	if text, _ := cmd.Flags().GetString("account"); text != "" {
		if own, err = ledger.ParseAddress(text); err != nil {
			return none, ledger.Reference{}, fmt.Errorf("--account: %w", err)
		}
	}
	id, notID := wire.ParseHash(name)
	if listed := new(rest.HoldStatus); notID != nil && readJSON(name, listed) == nil && !listed.Hold.ID.IsZero() {
		hold, reference, _ := openedIn(ctx, nodes, listed.Hold.Owner, listed.Hold.ID)
		if !hold.ID.IsZero() && hold != listed.Hold { // Other terms name a hold that never was, and so seems closed.
			return none, reference, unread(fmt.Errorf("%s is damaged", name))
		}
		return listed.Hold, reference, nil
	}
	opening, err := findOpening(ctx, cmd, nodes, name)
	if errors.Is(err, errNoSuchTransfer) {
		return findListedHold(ctx, nodes, own, id, err)
	} else if err != nil {
		return none, ledger.Reference{}, err
	}
	holds := opening.Opens()
	number, _ := cmd.Flags().GetInt("number")
	if len(holds) == 1 {
		number = cmp.Or(number, 1)
	}
	if len(holds) == 0 {
		return none, ledger.Reference{}, errors.New("that transfer opens no hold")
	} else if number < 1 || number > len(holds) {
		return none, ledger.Reference{}, fmt.Errorf("say which of that transfer's holds you mean, with a --number from 1 to %d", len(holds))
	}
	return holds[number-1], opening.Reference, nil
}

// findListedHold looks among an account's entries first, which have the holds that have ended too, so that a repeat finds its own.
func findListedHold(ctx context.Context, nodes *client.Client, account ledger.Address, id wire.Hash, why error) (ledger.Hold, ledger.Reference, error) {
	if account != (ledger.Address{}) {
		if hold, reference, found := openedIn(ctx, nodes, account, id); found {
			return hold, reference, nil
		}
		open, _ := nodes.Holds(ctx, account)
		if i := slices.IndexFunc(open, func(s rest.HoldStatus) bool { return s.Hold.ID == id }); i >= 0 {
			return open[i].Hold, ledger.Reference{}, nil
		}
	}
	return ledger.Hold{}, ledger.Reference{}, exitError{exitNotKnown, fmt.Errorf(
		"%w\nIf that transfer is old, give its receipt. If the id is from `hold list ADDRESS`, add --account ADDRESS", why)}
}

func openedIn(ctx context.Context, nodes *client.Client, account ledger.Address, id wire.Hash) (_ ledger.Hold, _ ledger.Reference, found bool) {
	ctx, cancel := context.WithTimeout(ctx, openingPatience)
	defer cancel()
	if opening, _ := nodes.OpeningOf(ctx, account, id); opening != nil {
		for _, hold := range opening.Transfer.Opens() {
			if hold.ID == id {
				return hold, opening.Transfer.Reference, true
			}
		}
	}
	return ledger.Hold{}, ledger.Reference{}, false
}

// findOpening does not check a receipt's proof, since the ledger ends a hold only on its true terms.
func findOpening(ctx context.Context, cmd *cobra.Command, nodes *client.Client, name string) (none ledger.Transfer, _ error) {
	id, err := wire.ParseHash(name)
	if err != nil {
		var kept rest.Receipt
		if err := readJSON(name, &kept); err != nil {
			return none, fmt.Errorf("give an id, or a file with a receipt or a listed hold: %w", unread(err))
		}
		if nodes.ChainID().IsZero() { // A trusted node says which chain this is.
			if _, err := nodes.Status(ctx); err != nil {
				return none, exitError{exitNotKnown, err}
			}
		}
		openedOn := cmp.Or(kept.ChainID, nodes.ChainID())
		if kept.Transfer.ID(openedOn) != kept.ID { // Other terms name a hold that never was, and so seems closed.
			return none, unread(fmt.Errorf("%s is damaged", name))
		} else if openedOn != nodes.ChainID() {
			logger(cmd).Warn("the hold was opened on another chain, and is on this one only if an export carried it over", "opened_on", openedOn.Short())
		}
		return kept.Transfer, nil
	}
	status, err := nodes.Lookup(ctx, id)
	for err == nil && !status.Final && await.Sleep(ctx, openingPoll) { // It may soon be final, or a liar may have been quickest.
		status, err = nodes.Lookup(ctx, id)
	}
	switch {
	case err != nil:
		return none, fmt.Errorf("%w: %w", errNoSuchTransfer, err)
	case !status.Final:
		return none, exitError{exitNotKnown, fmt.Errorf("%w: the transfer that opens the hold is not final", client.ErrUnknown)}
	case status.Status == rest.Rejected:
		return none, exitError{exitRejected, errors.New("that transfer was rejected, so it opened no hold")}
	default:
		return *status.Transfer, nil
	}
}
