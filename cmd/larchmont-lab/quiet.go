package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
)

func awaitQuietCommand() *cobra.Command {
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "await-quiet",
		Short: "Wait until this machine runs at its usual speed; exit 1 if it does not in time",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
			defer cancel()
			return rehearse.AwaitQuiet(ctx)
		},
	}
	cmd.Flags().DurationVar(&timeout, "timeout", 3*time.Minute, "how long to wait")
	return cmd
}
