package main

import (
	_ "embed"
	"encoding/json"
	"os"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
)

//go:embed settle.toml
var settleScenario []byte

func settleCommand() *cobra.Command {
	var out string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "settle",
		Short: "Time transfers through a handoff on a fixed network of real processes, with every answer checked",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			fixed, err := scenario.Parse(settleScenario)
			if err != nil {
				return err
			}
			if out == "" {
				if out, err = os.MkdirTemp("", "larchmont-settle-"); err != nil {
					return err
				}
				defer func() {
					if err == nil { // The logs of a failed run are worth keeping.
						err = os.RemoveAll(out)
					}
				}()
			}
			if err := rehearse.Run(cmd.Context(), rehearse.Options{Scenario: fixed, OutDir: out, Progress: cmd.ErrOrStderr()}); err != nil {
				return err
			}
			// A run that broke a promise has no figures worth comparing.
			report, err := judge(cmd, []string{out}, out, true)
			if err != nil || !asJSON {
				return err
			}
			return json.NewEncoder(cmd.OutOrStdout()).Encode(map[string]any{
				"wait_ms": report.Wait, "handoff_gap_ms": report.HandoffGapMs, "gossip_ms": report.Gossip, "node_cost": report.NodeCost,
			})
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "end with one JSON line: the report's wait_ms and node_cost")
	cmd.Flags().StringVar(&out, "out", "", "keep the record, the report and the logs in this directory")
	return cmd
}
