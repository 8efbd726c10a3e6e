package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/lab/generate"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/lab/sim/network"
)

// networkRuns are the flags of `simulate network`.
type networkRuns struct {
	seed           uint64
	runs, parallel int
	fullSize, keep bool
	out            string
}

type namedScenario struct {
	name string
	text []byte
}

func simulateNetworkCommand() *cobra.Command {
	var n networkRuns
	cmd := &cobra.Command{
		Use:   "network [FILE…]",
		Short: "Play generated scenarios, or the files given, on whole nodes in virtual time; exit 1 if any fails",
		RunE: func(cmd *cobra.Command, files []string) error {
			if n.runs < 1 || n.parallel < 1 {
				return fmt.Errorf("--runs and --parallel must be at least 1, not %d and %d", n.runs, n.parallel)
			}
			if len(files) == 0 {
				return n.play(cmd, n.generated(cmd))
			}
			var given []namedScenario
			for _, file := range files {
				s, err := scenario.Read(file)
				if err != nil {
					return err
				}
				given = append(given, namedScenario{strings.TrimSuffix(filepath.Base(file), ".toml"), []byte(s.Text)})
			}
			return n.play(cmd, given)
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&n.seed, "seed", 0, "the first seed; run i uses seed+i (default: a new one)")
	flags.IntVar(&n.runs, "runs", 8, "how many seeds to play")
	flags.IntVar(&n.parallel, "parallel", runtime.GOMAXPROCS(0), "how many runs to play at once, each on one core")
	// Larger networks have more hops and more kinds of node. It is off because a run costs far more. Turn it on for a long
	// hunt. How much more it finds was not measured, and it has no journal entry.
	flags.BoolVar(&n.fullSize, "full-size", false, "draw the networks that generate does by default, at ten times the cost")
	// A seed does not replay exactly, so only a kept trace shows a run again. It is off to spare the disk. Turn it on to
	// compare a run that passed with one that failed. Nothing was measured, and it has no journal entry.
	flags.BoolVar(&n.keep, "keep", false, "keep the traces of runs that pass, too")
	flags.StringVar(&n.out, "out", filepath.Join("out", "network"), "directory for the traces of failed runs")
	cmd.AddCommand(&cobra.Command{
		Use: "one DIR", Hidden: true, Args: cobra.ExactArgs(1),
		Run: func(cmd *cobra.Command, args []string) { network.PlayAndExit(args[0], cmd.OutOrStdout()) },
	})
	return cmd
}

func (n networkRuns) generated(cmd *cobra.Command) (scenarios []namedScenario) {
	const newSeedsBelow = 1e12
	if !cmd.Flags().Changed("seed") {
		n.seed = rand.Uint64N(newSeedsBelow)
	}
	draw := generate.Small
	if n.fullSize {
		draw = generate.Scenario
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Playing seeds %d to %d.\n", n.seed, n.seed+uint64(n.runs)-1)
	for i := range uint64(n.runs) {
		scenarios = append(scenarios, namedScenario{fmt.Sprint("seed-", n.seed+i), draw(n.seed + i)})
	}
	return scenarios
}

func (n networkRuns) play(cmd *cobra.Command, scenarios []namedScenario) error {
	lab, err := os.Executable()
	if err != nil {
		return err
	}
	var runs errgroup.Group
	var printing sync.Mutex
	var failed []string
	runs.SetLimit(n.parallel)
	for _, s := range scenarios {
		runs.Go(func() error {
			if cmd.Context().Err() != nil {
				return cmd.Context().Err()
			}
			began, dir := time.Now(), filepath.Join(n.out, s.name)
			err := network.PlayApart(cmd.Context(), []string{lab, "simulate", "network", "one"}, s.text, dir, n.keep)
			printing.Lock()
			defer printing.Unlock()
			if err != nil {
				failed = append(failed, s.name)
				fmt.Fprintf(cmd.OutOrStdout(), "FAIL %s: %v\n", s.name, err)
			} else {
				fmt.Fprintf(cmd.OutOrStdout(), "ok   %s in %.0f s\n", s.name, time.Since(began).Seconds())
			}
			return nil
		})
	}
	if err := runs.Wait(); err != nil {
		return err
	}
	if len(failed) > 0 {
		return fmt.Errorf("%d of %d runs failed: %s", len(failed), len(scenarios), strings.Join(failed, ", "))
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Every promise held in all %d runs.\n", len(scenarios))
	return nil
}
