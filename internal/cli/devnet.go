package cli

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/devnet"
)

func devnetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "devnet",
		Short: "Run a whole network on this machine, through its handoff",
		Long: "Run a whole network on free loopback ports: mining, deposits, the beacon chain, the handoff.\n" +
			"A part that you kill stays dead, so that you can try faults. Ctrl-C ends it all.\n" +
			"With --json it prints devnet.json as one line once the nodes answer, and narrates on stderr.",
		Args: cobra.NoArgs,
	}
	var config devnet.Config
	flags := cmd.Flags()
	flags.StringVar(&config.Dir, "dir", "", "an empty folder for the homes, logs and devnet.json (default: a temporary one)")
	flags.IntVar(&config.Nodes, "nodes", 5, "how many nodes, counting the legacy ones")
	flags.IntVar(&config.Legacy, "legacy", 1, "how many stay on the old rules")
	flags.IntVar(&config.Validators, "validators", 64, "how many validators, spread evenly over the upgraded nodes")
	flags.DurationVar(&config.HandoffAfter, "handoff-after", 20*time.Second, "when to expect the terminal block, once the beacon chain has finalized")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if config.Program, err = os.Executable(); err != nil {
			return err
		}
		if config.Output = cmd.OutOrStdout(); wantsJSON(cmd) {
			config.Output, config.ManifestOutput = cmd.ErrOrStderr(), cmd.OutOrStdout()
		}
		return devnet.Run(cmd.Context(), config)
	}
	return cmd
}
