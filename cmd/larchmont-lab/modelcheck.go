package main

import (
	"cmp"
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
			report := func(asExpected bool, result any) error {
				if !asExpected {
					fmt.Fprintln(cmd.OutOrStdout(), "FAIL", result)
					return errors.New("a search did not end as expected")
				}
				fmt.Fprintln(cmd.OutOrStdout(), "ok  ", result)
				return nil
			}
			for _, r := range modelcheck.Rounds() {
				searches.Go(func() error {
					flaw, states := r.Search()
					return report(flaw == r.Want, fmt.Sprintf("%s: %s in %d states", r, cmp.Or(flaw, "no flaw"), states))
				})
			}
			for _, c := range modelcheck.WaiverCases() {
				searches.Go(func() error {
					r := c.Search()
					return report(r.Flaw == c.Want, fmt.Sprintf("%s: %s in %d states %q", c, cmp.Or(r.Flaw, "no flaw"), r.States, r.Trace))
				})
			}
			for _, c := range modelcheck.Cases() {
				searches.Go(func() error {
					result := modelcheck.Search(c)
					return report(result.AsExpected(), result)
				})
			}
			return searches.Wait()
		},
	}
}
