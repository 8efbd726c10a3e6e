package main

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/lab/bench"
)

const hourBlocks = 1800

func benchCatchupCommand() *cobra.Command {
	var (
		options bench.CatchupOptions
		cases   []string
		stateMB uint64
		asJSON  bool
	)
	cmd := &cobra.Command{
		Use:   "catchup",
		Short: "Time a node that returns to a running network of real processes, and check every answer",
		Long: `Time a node that returns to a running network of real processes, and check every answer.

  behind    its disk lacks the newest blocks
  quarter   the same, on a quarter of one core
  restart   it is killed at the head, and started again
  empty     it has no disk, and takes a checkpoint and a snapshot
  serving   it has a quarter of a core and 20 Mbit/s, and its votes are timed while others take a snapshot from it`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			options.StateBytes, options.Logger = stateMB*1e6, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			for _, name := range cases {
				options.Cases = append(options.Cases, bench.Case(name))
			}
			if options.Seed == 0 {
				options.Seed = uint64(rand.Uint32())
			}
			return bench.Catchup(cmd.Context(), options, func(result bench.CatchupResult) error {
				if asJSON {
					return json.NewEncoder(cmd.OutOrStdout()).Encode(result)
				}
				_, err := fmt.Fprintln(cmd.OutOrStdout(), describeCatchup(result))
				return err
			})
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&cases, "case", []string{string(bench.Behind)}, "cases to run, separated by commas")
	flags.Uint64Var(&stateMB, "state-mb", 2000, "size of the state")
	flags.IntVar(&options.Validators, "validators", 1500, "validators, all of whom vote")
	flags.IntVar(&options.Rate, "rate", 104, "transfers a second")
	flags.IntVar(&options.Blocks, "blocks", 500, "blocks that the node lacks")
	flags.IntVar(&options.HistoryBlocks, "history", hourBlocks, "blocks before those, at least")
	flags.Float64Var(&options.Cores, "cores", float64(min(4, runtime.NumCPU())), "cores for both of the node's processes")
	flags.IntVar(&options.Takers, "takers", 3, "in serving, nodes that take the snapshot at once")
	flags.IntVar(&options.Slots, "slots", 30, "in serving, slots to time with takers, and as many without")
	// Without the cap, takers got 30 Mbit/s where they had 10. It is off because nodes run with the cap: without it the
	// server's votes took 37 to 75 ms longer. Turn it on to measure what the cap costs (journal/coming-back.md).
	flags.BoolVar(&options.Uncapped, "uncapped", false, "in serving, set serve_mbit_s to 0")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the traffic (default: a new one)")
	flags.StringVar(&options.Dir, "out", "", "work in this directory, and keep the logs there")
	// JSON lets a script compare runs. It is off because people read the text: turn it on in scripts. Nothing was measured,
	// and it has no journal entry.
	flags.BoolVar(&asJSON, "json", false, "end each case with one line of JSON")
	return cmd
}

func describeCatchup(r bench.CatchupResult) string {
	if s := r.Serving; s != nil {
		return fmt.Sprintf("%s: %d takers got %.1f Mbit/s from two servers; all answers are right\n  its votes, in ms into the slot, median (worst):\n  quiet:   %s\n  serving: %s",
			r.Case, s.Takers, s.MbitPerSecond, describeVotes(s.Quiet), describeVotes(s.Serving))
	}
	return fmt.Sprintf("%s: %d blocks in %.1f s on %g cores, with %.1f s of CPU and %d MB resident; all answers are right",
		r.Case, r.Blocks, r.Seconds, r.Cores, r.CPUSeconds, r.ResidentBytes/1e6)
}

func describeVotes(v bench.Votes) string {
	describe := func(t bench.Timings) string {
		return fmt.Sprintf("%d blocks signed at %d (%d) and counted at %d (%d)", t.Counted.Count, t.Signed.Median, t.Signed.Max, t.Counted.Median, t.Counted.Max)
	}
	return fmt.Sprintf("its own %s; its peer's %s; %.3f cores", describe(v.Own), describe(v.Peers), v.Cores)
}
