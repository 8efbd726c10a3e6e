package main

import (
	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/lab/generate"
)

func generateCommand() *cobra.Command {
	var seed uint64
	cmd := &cobra.Command{
		Use:   "generate --seed N",
		Short: "Print a scenario with faults drawn at random and crowded around the terminal block",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := cmd.OutOrStdout().Write(generate.Scenario(seed))
			return err
		},
	}
	cmd.Flags().Uint64Var(&seed, "seed", 1, "one seed always gives one scenario")
	return cmd
}
