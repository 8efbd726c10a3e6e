package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/lab/sim/consensus"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func simulateWaitsCommand() *cobra.Command {
	var (
		s     consensus.Steady
		rules uint32
		trace bool
	)
	cmd := &cobra.Command{
		Use:   "waits",
		Short: "Measure how long transfers wait under steady conditions, with the real consensus core",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if s.Slots == 0 || s.Hosts > 250 || min(s.Down, s.Attackers) < 0 || s.Down+s.Attackers >= s.Hosts || s.LinkMinMs > s.LinkMaxMs {
				return errors.New("a run needs a slot, an honest host that is up, at most 250 hosts, and link delays from low to high")
			}
			var err error
			if s.Version, err = simulatedVersion(rules); err != nil {
				return err
			}
			if trace {
				s.Trace = cmd.OutOrStdout()
			}
			waits, err := consensus.MeasureWaits(s)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "wait p50 %.2f s, p99 %.2f s, max %.2f s; %.2f blocks a second, %.2f of them final\n",
				float64(waits.P50Ms)/1000, float64(waits.P99Ms)/1000, float64(waits.MaxMs)/1000, waits.BlocksPerSecond, waits.FinalPerSecond)
			return nil
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&s.Seed, "seed", 1, "draws the schedule and the delays")
	flags.Uint64Var(&s.Slots, "slots", 300, "how long to measure")
	flags.Uint32Var(&rules, "rules", ledger.NewestVersion.Number(), "the version of the rules")
	flags.IntVar(&s.Hosts, "hosts", 15, "nodes with equal stakes")
	flags.IntVar(&s.Down, "down", 0, "how many of them never start")
	flags.IntVar(&s.Attackers, "attackers", 0, "how many of them attack")
	flags.StringVar(&s.Attack, "attack", "spoil",
		"how: withhold, spoil, equivocate, forge, ambush, crowd, scatter, linger, outlast, whisper, usurp, silence or drop")
	flags.Uint64Var(&s.LinkMinMs, "link-min-ms", 300, "the least delay of a link")
	flags.Uint64Var(&s.LinkMaxMs, "link-max-ms", 800, "the greatest delay of a link")
	// Quick engines let blocks come every 250 ms, which takes a third off the wait on links of 160 ms. It is off because the
	// promises must hold on busy nodes. Turn it on to study quick links (journal/pacing.md).
	flags.BoolVar(&s.Quick, "quick", false, "have engines execute a block in 4 to 24 ms, and not in 20 to 120")
	flags.Uint64Var(&s.Rate, "rate", 0, "transfers a second, which then need room in blocks; without it every block holds all that have come")
	flags.Uint64Var(&s.TransferUs, "transfer-us", 0, "with --rate: the microseconds in which an engine executes a transfer")
	flags.Uint64Var(&s.JitterMs, "jitter-ms", 0, "the mean of a random wait before each build; each execution waits half as long")
	flags.IntVar(&s.VoteHops, "vote-hops", 1, "how many links a vote crosses")
	flags.IntVar(&s.BlockHops, "block-hops", 1, "how many links a block crosses")
	flags.Uint64Var(&s.FillMs, "fill-ms", 0, "how long a node has a block's header before it has the transfers, on average")
	flags.IntVar(&s.Starved, "starved", 0, "how many of the hosts that are up wait for the processor at each step")
	flags.Uint64Var(&s.StarvedMs, "starved-ms", 600, "their mean wait before a build; an execution waits half as long, and a message a quarter")
	flags.Uint64Var(&s.ClocksApartMs, "clocks-apart-ms", 0, "how far the clocks differ")
	// A trace shows each step that led to a result. It is off because it is very long. Turn it on to study one seed. The
	// gain was not measured (journal/simulator.md).
	flags.BoolVar(&trace, "trace", false, "print all that happens")
	return cmd
}
