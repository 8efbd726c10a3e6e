package main

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/lab/check"
	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
)

var (
	//go:embed settle.toml
	settleScenario []byte
	//go:embed backlog.toml
	backlogScenario []byte
)

// backlogMin is the least that counts as the backlog of `bench backlog`.
const backlogMin = 120_000

func settleCommand() *cobra.Command {
	return networkBench("settle", "Time transfers through a handoff on a fixed network of real processes, with every answer checked",
		settleScenario, func(_ *cobra.Command, report *check.Report) (map[string]any, error) {
			return map[string]any{
				"wait_ms": report.Wait, "handoff_gap_ms": report.HandoffGapMs, "gossip_ms": report.Gossip, "node_cost": report.NodeCost,
			}, nil
		})
}

func backlogCommand() *cobra.Command {
	return networkBench("backlog", "Time the clearing of 120,000 waiting transfers while 1,000 a second arrive, with every answer checked",
		backlogScenario, func(cmd *cobra.Command, report *check.Report) (map[string]any, error) {
			backlog := report.Loads[0].Backlog
			if backlog.Count < backlogMin {
				return nil, fmt.Errorf("only %d transfers gathered, since a miner found a block before it stopped; run it again", backlog.Count)
			}
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "a backlog of %d was final on every node after %.1f s\n", backlog.Count, float64(backlog.ClearedMs)/1000)
			return map[string]any{"backlog": backlog, "wait_ms": report.Wait, "node_cost": report.NodeCost}, err
		})
}

// networkBench is a command that rehearses a fixed scenario, and picks figures from its report.
func networkBench(name, short string, text []byte, pick func(*cobra.Command, *check.Report) (map[string]any, error)) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs}
	// JSON lets a script compare runs. It is off because people read the text: turn it on in scripts. Nothing was measured,
	// and it has no journal entry.
	asJSON := cmd.Flags().Bool("json", false, "end with one JSON line of figures")
	kept := cmd.Flags().String("out", "", "keep the record, the report and the logs in this directory")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		fixed, err := scenario.Parse(text)
		if err != nil {
			return err
		}
		out := *kept
		if out == "" {
			if out, err = os.MkdirTemp("", "larchmont-"+name+"-"); err != nil {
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
		if err != nil {
			return err
		}
		figures, err := pick(cmd, report)
		if err != nil || !*asJSON {
			return err
		}
		return json.NewEncoder(cmd.OutOrStdout()).Encode(figures)
	}
	return cmd
}
