package main

import (
	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/lab/generate"
)

func generateCommand() *cobra.Command {
	var seed uint64
	var small bool
	cmd := &cobra.Command{
		Use:   "generate --seed N",
		Short: "Print a scenario with faults drawn at random and crowded around the terminal block",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			draw := generate.Scenario
			if small {
				draw = generate.Small
			}
			_, err := cmd.OutOrStdout().Write(draw(seed))
			return err
		},
	}
	cmd.Flags().Uint64Var(&seed, "seed", 1, "one seed always gives one scenario")
	// A small network plays sooner. It is off because a rehearsal should have the usual size. Turn it on to see what a seed
	// of `simulate network` drew. Nothing was measured, and it has no journal entry.
	cmd.Flags().BoolVar(&small, "small", false, "draw a small network, as \"simulate network\" does")
	return cmd
}
