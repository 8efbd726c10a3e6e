package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func refundCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "refund ID|RECEIPT --key FILE [--amount N --reference UUID]",
		Short: "Return a payment or part of it, at most once however often it is run",
		Long: "Return to its payer all that is left of a payment, or with --amount a part of it. It is safe to repeat, from\n" +
			"any machine, and saves nothing: the ledger pays each reference once, and never more than the payment.\n" +
			"Name the payment by its id, or by a file with its receipt, which outlasts the nodes' history.\n" +
			"For a payment from before version 3 of the rules, it first reads the chain since for an earlier refund.\n\n" +
			"Exit codes are those of pay. With 20, less is left than was asked, the reference has paid another amount,\n" +
			"or the grant of --under does not allow it now.",
		Args: cobra.ExactArgs(1),
	}
	connect := provingFlags(cmd)
	keyFile := cmd.Flags().String("key", "", "the key file of the account that was paid")
	sponsorFile := cmd.Flags().String("sponsor", "", "the key file of another account, which pays the fee")
	timeout := cmd.Flags().Duration("timeout", time.Hour, "how long to read the chain and wait for the outcome")
	part := cmd.Flags().String("amount", "", `how much to return, as in "3.00 LAR" (default: all that is left)`)
	var order client.Order
	var under grantFlag
	under.add(cmd)
	cmd.Flags().Func("reference", "a UUID, or 16 bytes in `hex`, that names this partial refund", order.SetReference)
	cmd.MarkFlagsRequiredTogether("amount", "reference")
	require(cmd, "key")

	passwordFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		asked, err := readSale(args[0])
		if err != nil {
			return err
		}
		if *part != "" {
			if asked.Amount, err = parseAmount(cmd, "amount", *part); err != nil {
				return err
			}
			asked.Reference = order.Reference
		}
		till, err := under.read()
		if err != nil {
			return err
		}
		if till != nil {
			asked.Owner, asked.Grant = till.Owner, till.Grant
		}
		key, err := readKey(cmd, *keyFile)
		if err == nil && *sponsorFile != "" {
			asked.Sponsor, err = readKey(cmd, *sponsorFile)
		}
		if err != nil {
			return err
		}
		nodes, err := connect()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		status, err := nodes.RefundWith(ctx, key, asked)
		switch status.Receipt = nil; {
		case errors.Is(err, client.ErrNotRefundable) || errors.Is(err, client.ErrOutsideGrant):
			return exitError{exitRejected, err}
		case asked.Receipt != nil && errors.Is(err, receipt.ErrInvalid):
			return advising(err, "Give a sound copy of the receipt, or the payment's id")
		case errors.Is(err, client.ErrUnknown) || canProveNothing(err):
			shown := show(cmd, map[string]any{"status": "unknown", "final": false}, "unknown")
			return errors.Join(shown, exitError{exitNotKnown, fmt.Errorf("%w\nIt is safe to run this again", err)})
		case err != nil:
			return err
		}
		return showSent(cmd, status, "refunded in %s: %s", describe(status.Block), status.ID)
	}
	return cmd
}

func readSale(name string) (order client.RefundOrder, err error) {
	if order.Sale, err = wire.ParseHash(name); err == nil {
		return order, nil
	} else if !exists(name) {
		return order, fmt.Errorf("give the payment's id, or a file with its receipt: %w", err)
	}
	order.Receipt = new(rest.Receipt)
	return order, unread(readJSON(name, order.Receipt))
}
