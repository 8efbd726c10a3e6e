package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func findCommand() *cobra.Command {
	var query client.Query
	cmd := &cobra.Command{
		Use:   "find ID|ADDRESS",
		Short: "Show one transfer, or an account's newest",
		Long: "Show a transfer's fields and status by its id, or list an account's finalized transfers, newest first.\n\n" +
			"Whatever is shown as final is proved. A list goes up to a block that is dated after this call, so exit code 0\n" +
			"means that it is whole, and 20 that there is no such transfer. For the time before `larchmont count` it reads\n" +
			"every block, so on a busy chain give --since.\n" +
			"Exit code 3 means that it cannot tell: what it shows is true, and there may be more.\n\n" +
			"A transfer that is found may have been rejected, so read its status before you ship.",
		Args: cobra.ExactArgs(1),
	}
	connect, flags := freshFlags(cmd), cmd.Flags()
	flags.Func("reference", "show only transfers with this UUID, or 16 bytes in `hex`", func(text string) error {
		reference, err := client.ParseReference(text)
		query.Reference = &reference
		return err
	})
	flags.IntVar(&query.Limit, "limit", 20, "how many to list, up to 1000")
	flags.StringVar(&query.Cursor, "after", "", "go on from the transfer with this cursor")
	// This lists payments in the order in which they were made. It is off because people mostly look for a recent one. Turn
	// it on to page through a whole history. Nothing was measured, and it has no journal entry.
	oldest := flags.Bool("oldest", false, "list the oldest first")
	flags.Func("since", "look only at blocks from this `time` on: a local date, a time, or a span from now such as -1h", func(text string) (err error) {
		if query.Since, err = parseStart(text, time.Local); err == nil && query.Since.After(time.Now()) {
			return errors.New("that is in the future; a span back from now has a minus, as in -1h")
		}
		return err
	})
	timeout := flags.Duration("timeout", 3*client.DefaultSearchPatience, "how long to search, of which a third is for reading blocks")

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		nodes, err := connect()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		if id, err := wire.ParseHash(args[0]); err == nil {
			if !query.Since.IsZero() || query.Cursor != "" {
				return errors.New("--since and --after go with an address, and not with a transfer's id")
			}
			return showTransfer(ctx, cmd, nodes, id, query.Reference)
		}
		if query.Account, err = ledger.ParseAddress(args[0]); err != nil {
			return fmt.Errorf("give a transfer's id or an address: %w", err)
		}
		query.Newest, query.Patience = !*oldest, *timeout/3
		return listTransfers(ctx, cmd, nodes, query)
	}
	return cmd
}

func showTransfer(ctx context.Context, cmd *cobra.Command, nodes *client.Client, id wire.Hash, reference *ledger.Reference) error {
	status, err := nodes.Lookup(ctx, id)
	var stale error
	if !status.Final { // Only what is final cannot be out of date.
		var height uint64
		if height, stale = nodes.FinalHeight(ctx); height > 0 {
			status, err = nodes.Lookup(ctx, id)
		}
	}
	if err != nil {
		return exitError{exitNotKnown, errors.Join(fmt.Errorf("no node shows that transfer, which is no verdict: %w", err), stale)}
	} else if reference != nil && status.Transfer.Reference != *reference {
		return exitError{exitRejected, fmt.Errorf("that transfer has another reference, %x", status.Transfer.Reference[:])}
	} else if stale != nil {
		stale = exitError{exitNotKnown, stale}
	} else if !status.Final {
		fmt.Fprintln(cmd.ErrOrStderr(), "larchmont: this is from a node's head, and is neither final nor proved")
	}
	status.Receipt = nil // `larchmont receipt get` prints it.
	t, outcome := status.Transfer, string(status.Status)
	if status.Reason != "" {
		outcome += " (" + status.Reason + ")"
	} else if status.WouldDecline {
		outcome = "declined, not final"
	}
	moves := fmt.Sprintf("payee      %s\namount     %s", t.Payee, t.Amount)
	if t.Bundle != nil {
		moves = "moves      " + describeMoves(0, t.Payer, t.Payee, t.Steps())
	}
	return errors.Join(stale, show(cmd, status,
		"status     %s\nblock      %s\npayer      %s\n%s\nfee        %s\nreference  %x\nmemo       %q",
		outcome, describe(status.Block), t.Payer, moves, t.Fee, t.Reference[:], ledger.Unsalted(t.Memo)))
}

func listTransfers(ctx context.Context, cmd *cobra.Command, nodes *client.Client, query client.Query) error {
	entries, err := nodes.Search(ctx, query)
	switch {
	case errors.Is(err, client.ErrNoFinality):
		err = exitError{exitNotKnown, fmt.Errorf("%w, so there is no list yet; a transfer's id finds it at the head", client.ErrNoFinality)}
	case errors.Is(err, client.ErrBeforeRelaunch):
		err = exitError{exitNotKnown, fmt.Errorf("%w; give that time or a later one as --since", err)}
	case errors.Is(err, client.ErrNotWhole):
		err = exitError{exitNotKnown, fmt.Errorf("%w; --since leaves fewer blocks to read", err)}
	case err != nil && !errors.Is(err, client.ErrBadQuery):
		err = exitError{exitNotKnown, err}
	}
	for _, e := range entries {
		at := time.UnixMilli(int64(e.Block.TimeMs)).UTC().Format(time.RFC3339)
		err = errors.Join(err, show(cmd, e, "%s %s %s %s, reference %x, cursor %q",
			at, e.ID, e.Outcome, describeMoves(e.Amount, *e.Payer, e.Payee, e.Steps), []byte(e.Reference), e.Cursor))
	}
	if err == nil && len(entries) == 0 {
		return exitError{exitRejected, errors.New("the finalized blocks that were searched hold no such transfer")}
	}
	return err
}
