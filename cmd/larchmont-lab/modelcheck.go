package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/lab/modelcheck"
)

func modelcheckCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "modelcheck",
		Short: "Search every behaviour of the voting rules in small networks, and of each weakened rule",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var searches errgroup.Group
			searches.SetLimit(4) // The largest take gigabytes each.
			for _, c := range modelcheck.Cases() {
				searches.Go(func() error {
					result := modelcheck.Search(c)
					if !result.AsExpected() {
						fmt.Fprintln(cmd.OutOrStdout(), "FAIL", result)
						return errors.New("a search did not end as expected")
					}
					fmt.Fprintln(cmd.OutOrStdout(), "ok  ", result)
					return nil
				})
			}
			return searches.Wait()
		},
	}
}
