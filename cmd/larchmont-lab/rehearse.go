package main

import (
	"context"
	"fmt"
	"runtime/debug"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/lab/faulty"
	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

// labGCPercent trades the lab's memory, which is mostly the transfers that wait, for the processor time that nodes need.
const labGCPercent = 300

func rehearseCommand() *cobra.Command {
	var options rehearse.Options
	var promisesOnly bool
	var startAt string
	cmd := &cobra.Command{
		Use:   "rehearse FILE --out DIR",
		Short: "Run a scenario on real processes, record what clients saw, and check it",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if options.Scenario, err = scenario.Read(args[0]); err != nil {
				return err
			}
			if options.StartAt, err = parseStartAt(startAt); err != nil {
				return err
			}
			debug.SetGCPercent(labGCPercent)
			options.Progress, options.NodesYield = cmd.ErrOrStderr(), promisesOnly
			if err := rehearse.Run(cmd.Context(), options); err != nil {
				return err
			}
			if len(options.Hosts) > 1 {
				cmd.PrintErrf("This host's record is in %s. Gather every host's, and run `larchmont-lab check DIR...`.\n", options.OutDir)
				return cmd.Context().Err()
			}
			_, err = judge(cmd, []string{options.OutDir}, options.OutDir, promisesOnly)
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&options.OutDir, "out", "", "directory for the record, the report and the nodes' logs")
	// This keeps a busy machine from failing a sound node. It is off because it hides slowness. Turn it on where runs share
	// a machine, as in CI. The gain was not measured (journal/bugs/checks-E7-ci-dropped-the-ceilings-on-recovery.md).
	flags.BoolVar(&promisesOnly, "promises-only", false, "for a busy machine: leave out the expected waits and gap, and allow three times as long to recover")
	flags.StringVar(&options.DataDir, "data", "", "directory for the nodes' homes, which are kept (default: a temporary one)")
	flags.StringVar(&options.Release, "release", "", "folder with the last release's larchmont and larchmont-lab, for the nodes to run")
	flags.IntVar(&options.NodeCores, "node-cores", 0, "on Linux, have all nodes share this many cores, and keep the lab to the rest")
	flags.StringSliceVar(&options.Hosts, "hosts", nil, "names or addresses of all the hosts, in the same order on each")
	flags.IntVar(&options.HostIndex, "host-index", 0, "this host's place in --hosts, from 0")
	flags.StringVar(&startAt, "start-at", "", "with --hosts, when the miners begin: RFC 3339, or Unix seconds or milliseconds")
	flags.DurationVar(&options.Drain, "drain", time.Minute, "with --hosts, how long all wait for outcomes after run_until")
	// This keeps a delay from counting twice. It is off because loopback has none. Turn it on across machines whose links
	// have the scenario's delay. Nothing was measured, and it has no journal entry.
	flags.BoolVar(&options.RealDelay, "real-delay", false, "add no delay: the network between the hosts has its own")
	// This shows what loss costs, which the ordinary links hide. It is off because it needs root. Turn it on for any
	// scenario with loss or narrow lines (journal/real-tcp.md).
	flags.StringVar(&options.TCP, "tcp", "", "carry packets of 1,500 bytes over the kernel's TCP, with this default congestion control: cubic, bbr, or cubic-only, which refuses nodes BBR; needs root")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return cmd
}

func parseStartAt(text string) (time.Time, error) {
	const secondsBelow = 1e11 // As milliseconds this is 1973, and as seconds the year 5138.
	if text == "" {
		return time.Time{}, nil
	}
	if number, err := strconv.ParseInt(text, 10, 64); err == nil && number < secondsBelow {
		return time.Unix(number, 0), nil
	} else if err == nil {
		return time.UnixMilli(number), nil
	}
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return at, fmt.Errorf("--start-at %q: write a time like 2027-01-04T15:00:00Z, or Unix seconds", text)
	}
	return at, nil
}

// faultyCommand is how a rehearsal starts the processes that must misbehave.
func faultyCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:       "faulty engine|consensus --home DIR",
		Hidden:    true,
		ValidArgs: []string{string(home.EnginePart), string(home.ConsensusPart)},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(cmd *cobra.Command, args []string) error {
			return faulty.Run(cmd.Context(), home.Home(dir), home.Part(args[0]), cmd.InOrStdin(), cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	cmd.Flags().StringVar(&dir, "home", "", "the node's home")
	return cmd
}

// carryCommand is how a rehearsal starts the processes that carry its links.
func carryCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "carry",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			// Ctrl-C reaches this process too, but links must last until the rehearsal has read its nodes.
			return link.Carry(context.WithoutCancel(cmd.Context()), cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
}
