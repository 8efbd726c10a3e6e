// Command larchmont-lab proves and measures Larchmont: it rehearses the handoff
// under faults, checks the records, simulates consensus and runs benchmarks.
// Attackers, load and fault injection live here so that the node holds none.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/platform/duration"
	"github.com/larchmont-pay/larchmont/internal/platform/program"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := rootCommand()
	duration.AcceptDays(root)
	program.RefuseUnknownCommands(root)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "larchmont-lab:", err)
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "larchmont-lab",
		Short:         "Rehearse, check, simulate and measure Larchmont",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		benchCommand(),
		rehearseCommand(),
		generateCommand(),
		faultyCommand(),
		strangersCommand(),
		carryCommand(),
		timeServerCommand(),
		simulateCommand(),
		checkCommand(),
		modelcheckCommand(),
		awaitQuietCommand(),
	)
	return root
}

func benchCommand() *cobra.Command {
	bench := &cobra.Command{
		Use:   "bench",
		Short: "Run a fixed benchmark; with --json it ends with one line of figures",
	}
	bench.AddCommand(benchImportCommand(), benchCatchupCommand())
	bench.AddCommand(settleCommand(), backlogCommand())
	return bench
}
