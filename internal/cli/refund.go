package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func refundCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "refund ID --key FILE",
		Short: "Return a payment to its payer, at most once however often it is run",
		Long: "Return the whole of a payment to its payer. It is safe to repeat, from any machine, and saves nothing:\n" +
			"it reads the chain since the payment, to prove that no refund has been paid. Exit codes are those of pay.",
		Args: cobra.ExactArgs(1),
	}
	connect := provingFlags(cmd)
	keyFile := cmd.Flags().String("key", "", "the key file of the account that was paid")
	timeout := cmd.Flags().Duration("timeout", time.Hour, "how long to read the chain and wait for the outcome")
	require(cmd, "key")

	passwordFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id, err := wire.ParseHash(args[0])
		if err != nil {
			return fmt.Errorf("the payment's id: %w", err)
		}
		key, err := readKey(cmd, *keyFile)
		if err != nil {
			return err
		}
		nodes, err := connect()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		status, err := nodes.Refund(ctx, key, id)
		switch status.Receipt = nil; {
		case errors.Is(err, client.ErrUnknown):
			shown := show(cmd, map[string]any{"status": "unknown", "final": false}, "unknown")
			return errors.Join(shown, exitError{exitNotKnown, fmt.Errorf("%w\nIt is safe to run this again", err)})
		case err != nil:
			return err
		case status.Status == rest.Rejected:
			err = exitError{exitNo, errors.New("fund the account, and run this again in ten minutes")}
			return errors.Join(show(cmd, status, "rejected (%s): %s", status.Reason, status.ID), err)
		}
		return show(cmd, status, "refunded in %s: %s", describe(status.Block), status.ID)
	}
	return cmd
}
