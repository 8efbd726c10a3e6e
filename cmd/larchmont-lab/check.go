package main

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/lab/check"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/lab/report"
)

func checkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check DIR…",
		Short: "Check a rehearsal's records against the promises, merging those of several hosts",
		Args:  cobra.MinimumNArgs(1),
	}
	out := cmd.Flags().String("out", "", "where to write the report (default: the first DIR)")
	// This keeps a busy machine from failing a sound node. It is off because it hides slowness. Turn it on where runs share
	// a machine, as in CI. The gain was not measured (journal/bugs/checks-E7-ci-dropped-the-ceilings-on-recovery.md).
	promisesOnly := cmd.Flags().Bool("promises-only", false, "leave out the expected waits and gap, and allow three times as long to recover")
	cmd.RunE = func(cmd *cobra.Command, dirs []string) error {
		_, err := judge(cmd, dirs, cmp.Or(*out, dirs[0]), *promisesOnly)
		return err
	}
	return cmd
}

// judge checks the records in dirs and writes the report to out. A failed run is an error, with its report.
func judge(cmd *cobra.Command, dirs []string, out string, promisesOnly bool) (*check.Report, error) {
	rec, err := record.Load(dirs...)
	if err != nil {
		return nil, err
	}
	result := check.Run(rec, promisesOnly)
	report.Summarize(cmd.OutOrStdout(), result)
	if err := report.Write(out, rec, result); err != nil {
		return nil, err
	}
	if !result.Passed() {
		return result, fmt.Errorf("the run failed; see %s", filepath.Join(out, "report.html"))
	}
	return result, nil
}
