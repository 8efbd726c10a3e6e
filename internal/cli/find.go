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
			"Whatever is shown as final is proved. A list is whole if one honest node has it in time;\n" +
			"`larchmont statement` proves that none is left out. Exit code 3 means that the nodes' history ends before the list.",
		Args: cobra.ExactArgs(1),
	}
	connect, flags := provingFlags(cmd), cmd.Flags()
	flags.Func("reference", "list only transfers with this UUID, or 16 bytes in `hex`", func(text string) error {
		reference, err := client.ParseReference(text)
		query.Reference = &reference
		return err
	})
	flags.IntVar(&query.Limit, "limit", 20, "how many to list, up to 1000")
	flags.StringVar(&query.Cursor, "after", "", "go on from the transfer with this cursor")
	// This lists payments in the order in which they were made. It is off because people mostly look for a recent one. Turn
	// it on to page through a whole history. Nothing was measured, and it has no journal entry.
	oldest := flags.Bool("oldest", false, "list the oldest first")
	timeout := flags.Duration("timeout", time.Minute, "how long to search")

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		nodes, err := connect()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		if id, err := wire.ParseHash(args[0]); err == nil {
			return showTransfer(ctx, cmd, nodes, id)
		}
		if query.Account, err = ledger.ParseAddress(args[0]); err != nil {
			return fmt.Errorf("give a transfer's id or an address: %w", err)
		}
		query.Newest = !*oldest
		return listTransfers(ctx, cmd, nodes, query)
	}
	return cmd
}

func showTransfer(ctx context.Context, cmd *cobra.Command, nodes *client.Client, id wire.Hash) error {
	status, err := nodes.Lookup(ctx, id)
	if err != nil {
		return err
	}
	status.Receipt = nil // `larchmont receipt get` prints it.
	t, outcome := status.Transfer, string(status.Status)
	if status.Reason != "" {
		outcome += " (" + status.Reason + ")"
	} else if status.WouldDecline {
		outcome = "declined, not final"
	}
	return show(cmd, status,
		"status     %s\nblock      %s\npayer      %s\npayee      %s\namount     %s\nfee        %s\nreference  %x\nmemo       %q",
		outcome, describe(status.Block), t.Payer, t.Payee, t.Amount, t.Fee, t.Reference[:], []byte(t.Memo))
}

func listTransfers(ctx context.Context, cmd *cobra.Command, nodes *client.Client, query client.Query) error {
	entries, err := nodes.Search(ctx, query)
	if errors.Is(err, client.ErrHistoryMissing) {
		err = exitError{exitNotKnown, fmt.Errorf("the list may not be whole: %w", err)}
	}
	for _, e := range entries {
		at := time.UnixMilli(int64(e.Block.TimeMs)).UTC().Format(time.RFC3339)
		err = errors.Join(err, show(cmd, e, "%s %s %s %s from %s to %s, reference %x, cursor %q",
			at, e.ID, e.Outcome, e.Amount, e.Payer, e.Payee, []byte(e.Reference), e.Cursor))
	}
	if err == nil && len(entries) == 0 {
		return exitError{exitNo, errors.New("no node lists such a transfer")}
	}
	return err
}
