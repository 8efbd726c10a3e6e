package main

import (
	"cmp"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/lab/sim/transfers"
)

func simulateTransfersCommand() *cobra.Command {
	config := transfers.DefaultConfig(400)
	var designs []string
	cmd := &cobra.Command{
		Use:   "transfers",
		Short: "Run the real routing of transfers on thousands of simulated nodes, and compare it with other designs",
		Example: "  larchmont-lab simulate transfers --nodes 3200 --rate 104 --design flood,by-hops,as-built\n" +
			"  larchmont-lab simulate transfers --faulty 30 --fault withholding",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			run, usual := config, transfers.DefaultConfig(config.Nodes)
			run.Origins = cmp.Or(run.Origins, usual.Origins)
			run.LinkMin, run.LinkMax = cmp.Or(run.LinkMin, usual.LinkMin), cmp.Or(run.LinkMax, usual.LinkMax)
			return simulateTransfers(cmd.OutOrStdout(), run, designs)
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&config.Seed, "seed", config.Seed, "draws the links, transfers and faults")
	flags.IntVar(&config.Nodes, "nodes", config.Nodes, "nodes in all; 3,200 at 300/s need about 8 GB")
	flags.IntVar(&config.Origins, "origins", 0, "nodes that have clients (default all, up to 400)")
	flags.IntVar(&config.PerSecond, "rate", config.PerSecond, "transfers a second")
	flags.IntVar(&config.StandsFor, "stands-for", 0, "a higher rate, to which uploads and their budgets are scaled")
	flags.IntVar(&config.Policy.UploadTenths, "upload-tenths", config.Policy.UploadTenths, "a node's budget, in tenths of a copy of all transfers")
	flags.DurationVar(&config.LinkMin, "link-min", 0, "the shortest one-way delay of a link (default by the number of nodes)")
	flags.DurationVar(&config.LinkMax, "link-max", 0, "the longest")
	flags.DurationVar(&config.Warm, "warm", config.Warm, "how long to run before measuring")
	flags.DurationVar(&config.Measure, "measure", config.Measure, "how long to measure")
	flags.Uint64Var(&config.BlockEveryMs, "block-every-ms", config.BlockEveryMs, "the time between proposals")
	flags.StringSliceVar(&designs, "design", []string{"as-built"}, "any of as-built, flood and by-hops")
	flags.IntVar(&config.Policy.Upstreams, "upstreams", config.Policy.Upstreams, "peers that offer a node transfers")
	flags.IntVar(&config.Policy.EagerPeers, "eager-peers", config.Policy.EagerPeers, "upstream peers that push each origin's")
	flags.IntVar(&config.Policy.LowHopPercent, "low-hop-percent", config.Policy.LowHopPercent, "percent of a node's transfers that count as low-hop")
	flags.IntVar(&config.Sources, "sources", config.Sources, "hosts that a coming proposer asks, beside its peers")
	flags.IntVar(&config.Hubs, "hubs", 0, "nodes that carry transfers to the proposers; a network with over 256 validator hosts has 48")
	flags.IntVar(&config.HubsPerGroup, "hubs-per-group", config.HubsPerGroup, "hubs to which each node sends its clients' transfers")
	flags.BoolVar(&config.HubsCarry, "hubs-carry", config.HubsCarry, "whether hubs push those to their users")
	flags.IntVar(&config.FaultyPercent, "faulty", 0, "percent of nodes that fail when measuring starts")
	flags.StringVar((*string)(&config.Fault), "fault", string(config.Fault), "how: dead, withholding or mislabelling")
	flags.IntVar(&config.StarvedPercent, "starved", 0, "percent of nodes that wait for the processor before each beat")
	flags.DurationVar(&config.StarvedWait, "starved-wait", config.StarvedWait, "how long they wait, on average")
	flags.IntSliceVar(&config.Lacking, "lacking", nil, "also time each block until a quorum lacks at most so many of its transfers")
	return cmd
}

func simulateTransfers(out io.Writer, config transfers.Config, designs []string) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "design\tto a pool, ms\tto a block, ms\tits block whole, ms\tcopies\tupload, Mbit/s\tmessages/s\tpulled %\tmissed")
	fmt.Fprintln(table, "\tp50/p99/p99.9\tp50/p99\tp50/p99\tmean/max\tmean/max\t\t\t")
	for _, design := range designs {
		run, err := config.WithDesign(design)
		if err != nil {
			return err
		}
		r, err := transfers.Run(run)
		if err != nil {
			return err
		}
		fmt.Fprintf(table, "%s\t%d/%d/%d\t%d/%d\t%d/%d\t%.2f/%.1f\t%.1f/%.1f\t%.0f\t%.2f\t%d\n", design, r.Pool.P50, r.Pool.P99, r.Pool.P999,
			r.Block.P50, r.Block.P99, r.Whole.P50, r.Whole.P99,
			r.Copies, r.CopiesMax, r.UploadMbit, r.UploadMbitMax, r.MessagesPerS, r.PulledPercent, r.Missed)
		for i, filled := range r.Filled {
			fmt.Fprintf(table, "  lacking %d\t\t\t%d/%d after it\t\t\t\t\t\n", run.Lacking[i], filled.P50, filled.P99)
		}
	}
	return nil
}
