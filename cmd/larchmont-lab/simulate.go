package main

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/lab/sim/consensus"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func simulateCommand() *cobra.Command {
	var (
		seed                                 uint64
		runs                                 int
		rules                                uint32
		trace, attackersStay, quick, upgrade bool
	)
	cmd := &cobra.Command{
		Use:   "simulate",
		Short: "Run the consensus core through seeded faults and attacks; exit 1 on a broken promise",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			out := cmd.OutOrStdout()
			if trace {
				version, err := simulatedVersion(rules)
				if err != nil {
					return err
				}
				options := consensus.Options{Seed: seed, Version: version, Upgrade: upgrade, AttackersStay: attackersStay, Quick: quick, Trace: out}
				if broken := consensus.Run(options).Broken; broken != nil {
					return broken
				}
				return nil
			}
			if runs < 1 {
				return fmt.Errorf("--runs must be at least 1, not %d", runs)
			}
			summary, err := consensus.RunMany(cmd.Context(), seed, runs)
			if err != nil {
				return err
			}
			printSimulation(out, summary)
			if len(summary.Broken) > 0 {
				return fmt.Errorf("%d runs broke a promise; the first replays with --seed %d --runs 1", len(summary.Broken), summary.Broken[0].Seed)
			}
			fmt.Fprintf(out, "Every promise held for seeds %d to %d.\n", seed, seed+uint64(runs)-1)
			return nil
		},
	}
	cmd.Flags().Uint64Var(&seed, "seed", 1, "the first seed; run i uses seed+i")
	cmd.Flags().IntVar(&runs, "runs", 200, "how many seeds to play")
	// A trace shows each step that led to a result. It is off because it is very long. Turn it on to study one seed. The
	// gain was not measured (journal/simulator.md).
	cmd.Flags().BoolVar(&trace, "trace", false, "play only the first seed, and print all that happens")
	// A trace plays one variant of a seed, and by default the one whose attackers fall silent. Turn this on if the other
	// failed. The two recover alike: 48.3 s and 44.2 s at the 99th percentile (journal/simulator.md).
	cmd.Flags().BoolVar(&attackersStay, "attackers-stay", false, "with --trace: play the variant in which the attackers are left on")
	// Likewise, it plays slow links by default. Turn this on if the variant with a block in every turn failed (journal/pacing.md).
	cmd.Flags().BoolVar(&quick, "quick", false, "with --trace: play the variant with quick links and engines")
	cmd.Flags().Uint32Var(&rules, "rules", ledger.NewestVersion.Number(), "with --trace: play the variant whose genesis names this version of the rules")
	// And it keeps the genesis's rules. Turn this on if the variant in which they change failed (journal/simulator-under-the-newest-rules.md).
	cmd.Flags().BoolVar(&upgrade, "upgrade", false, "with --trace and --rules: play the variant in which the rules move on to the newest")
	cmd.AddCommand(simulateVotesCommand(), simulateTransfersCommand())
	cmd.AddCommand(simulateWaitsCommand(), simulateNetworkCommand())
	cmd.AddCommand(simulateYearsCommand())
	return cmd
}

func simulatedVersion(number uint32) (ledger.Version, error) {
	if oldest, newest := consensus.OldestVersion.Number(), ledger.NewestVersion.Number(); number < oldest || number > newest {
		return 0, fmt.Errorf("--rules must be from %d to %d, not %d", oldest, newest, number)
	}
	return ledger.Version(number - 1), nil
}

func printSimulation(out io.Writer, summary consensus.Summary) {
	for _, what := range slices.Sorted(maps.Keys(summary.Counts)) {
		fmt.Fprintf(out, "%12d %s\n", summary.Counts[what], what)
	}
	fmt.Fprintln(out, "Seconds to finality once 2/3 of stake is healed:")
	printWaits(out, "the rest silent", summary.HealedMs)
	printWaits(out, "attackers left on", summary.AttackedMs)
	for _, run := range summary.Broken {
		variant := ""
		if run.AttackersStay {
			variant = " --attackers-stay"
		}
		if run.Quick {
			variant += " --quick"
		}
		if run.Version != 0 {
			variant += fmt.Sprintf(" --rules %d", run.Version.Number())
		}
		if run.Upgrade {
			variant += " --upgrade"
		}
		fmt.Fprintf(out, "BROKEN %v\n  replay: larchmont-lab simulate --trace --seed %d%s\n", run.Broken, run.Seed, variant)
	}
}

func printWaits(out io.Writer, label string, sortedMs []uint64) {
	if len(sortedMs) == 0 {
		return
	}
	seconds := func(percent int) float64 { return float64(sortedMs[(len(sortedMs)-1)*percent/100]) / 1000 }
	inTime, _ := slices.BinarySearch(sortedMs, consensus.LivenessMs+1)
	fmt.Fprintf(out, "  %-18s %6d runs  p50 %5.1f  p90 %5.1f  p99 %5.1f  max %5.1f  past 3 epochs: %d\n",
		label, len(sortedMs), seconds(50), seconds(90), seconds(99), seconds(100), len(sortedMs)-inTime)
}
