package main

import (
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/lab/sim/votes"
)

func simulateVotesCommand() *cobra.Command {
	config := votes.DefaultConfig(3200)
	var designs []string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "votes",
		Short: "Run the real vote routing on thousands of simulated nodes, and compare it with other designs",
		Example: "  larchmont-lab simulate votes --nodes 3200 --online 1000 --rest lying\n" +
			"  larchmont-lab simulate votes --nodes 400 --design one-level,two-levels,gossiped",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !cmd.Flags().Changed("hosts") {
				config.Hosts = min(votes.DefaultConfig(config.Nodes).Hosts, config.Validators)
			}
			if !cmd.Flags().Changed("online") {
				config.Online = (config.Validators*92 + 99) / 100
			}
			return simulateVotes(cmd.OutOrStdout(), config, designs, asJSON)
		},
	}
	flags := cmd.Flags()
	flags.BoolVar(&config.Policy.Lanes, "lanes", config.Policy.Lanes, "have group aggregators exchange their sums")
	flags.BoolVar(&config.Policy.Downlinks, "downlinks", config.Policy.Downlinks, "have group aggregators carry blocks and certificates")
	flags.IntVar(&config.Policy.Rows, "rows", config.Policy.Rows, "tellers' sums that make a certificate, or 0 for no tellers")
	flags.IntVar(&config.Policy.Tellers, "tellers", config.Policy.Tellers, "tellers in each row")
	flags.IntVar(&config.BlockBytes, "block-bytes", 0, "pass blocks of this size from node to node (default: they take 300 to 800 ms)")
	flags.IntVar(&config.UplinkMbit, "uplink-mbit", 0, "what each node can send in a second (default no limit)")
	flags.IntVar(&config.StarvedPercent, "starved", 0, "percent of nodes that wait for the processor whenever they wake")
	flags.DurationVar(&config.StarvedWait, "starved-wait", config.StarvedWait, "how long they wait, on average")
	flags.Uint64Var(&config.Seed, "seed", config.Seed, "draws the keys, links and faults")
	flags.IntVar(&config.Nodes, "nodes", config.Nodes, "nodes in all")
	flags.IntVar(&config.Hosts, "hosts", 0, "nodes that hold validators (default 47% of nodes)")
	flags.IntVar(&config.Validators, "validators", config.Validators, "validators, of equal stake")
	flags.IntVar(&config.Online, "online", 0, "validators that are honest and online (default 92%)")
	flags.StringVar((*string)(&config.Rest), "rest", string(config.Rest), "the other hosts: dead, lying, captured (lying, aggregators first), or jammed (dead, and no aggregator hears anything)")
	flags.StringSliceVar(&designs, "design", []string{string(config.Design)}, "any of as-built, one-level, two-levels and gossiped")
	flags.IntVar(&config.Slots, "slots", config.Slots, "slots to measure")
	flags.IntVar(&config.WarmRounds, "warm-rounds", 0, "rounds to leave out of the times, while routes form")
	flags.DurationVar(&config.LinkMin, "link-min", config.LinkMin, "the shortest one-way delay of a link")
	flags.DurationVar(&config.LinkMax, "link-max", config.LinkMax, "the longest")
	flags.IntVar(&config.Policy.FinalAggregators, "final-aggregators", config.Policy.FinalAggregators, "aggregators at the top level")
	flags.IntVar(&config.Policy.GroupAggregators, "group-aggregators", config.Policy.GroupAggregators, "aggregators in each group")
	flags.Uint64Var(&config.Policy.GroupGapMs, "group-gap-ms", config.Policy.GroupGapMs, "how long a group aggregator gathers shares")
	flags.IntVar(&config.Policy.Fanout, "fanout", config.Policy.Fanout, "neighbours to which a certificate is passed")
	// JSON lets a script compare runs. It is off because people read the text: turn it on in scripts. Nothing was measured,
	// and it has no journal entry.
	flags.BoolVar(&asJSON, "json", false, "print a line of JSON for each design")
	return cmd
}

func simulateVotes(out io.Writer, config votes.Config, designs []string, asJSON bool) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer table.Flush()
	if !asJSON {
		fmt.Fprintln(table, "design\tonline\trounds\tnotarized ms\tfinalized ms\tmessages/s\tKB/s\tchecks/slot\tcores\tguests\twidth")
		fmt.Fprintln(table, "\t\t\tp50/p99\tp50/p99/max\tp50/max\tp50/max\tp50/max\tp50/max\tmax\tmax")
	}
	for _, design := range designs {
		config.Design = votes.Design(design)
		r, err := votes.Run(config)
		if err != nil {
			return err
		}
		if asJSON {
			if err := json.NewEncoder(out).Encode(r); err != nil {
				return err
			}
		} else {
			fmt.Fprintf(table, "%s\t%d\t%d/%d\t%.0f/%.0f\t%.0f/%.0f/%.0f\t%.0f/%.0f\t%.0f/%.0f\t%.1f/%.0f\t%.3f/%.3f\t%d\t%d\n",
				design, r.Online, r.Rounds, config.Slots, r.NotarizedMs.P50, r.NotarizedMs.P99,
				r.FinalizedMs.P50, r.FinalizedMs.P99, r.FinalizedMs.Max, r.MessagesPerS.P50, r.MessagesPerS.Max,
				r.KilobytesPerS.P50, r.KilobytesPerS.Max, r.ChecksPerSlot.P50, r.ChecksPerSlot.Max,
				r.Cores.P50, r.Cores.Max, r.GuestsMax, r.WidthMax)
		}
		if r.Unfinalized > 0 && 3*r.Online >= 2*config.Validators {
			return fmt.Errorf("%s: with a quorum online, some node had not finalized after 3 epochs; --seed %d replays it", design, config.Seed)
		}
	}
	return nil
}
