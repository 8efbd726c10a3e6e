package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/lab/bench"
)

func benchImportCommand() *cobra.Command {
	var (
		options     bench.ImportOptions
		stateMB     uint64
		sliceOfMB   uint64
		profilePath string
		asJSON      bool
	)
	cmd := &cobra.Command{
		Use:   "import",
		Short: "Time the import of new, signed blocks on a large state, and check every answer",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			options.StateBytes, options.Logger = stateMB*1e6, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			options.SliceOfBytes = sliceOfMB * 1e6
			if options.Seed == 0 {
				options.Seed = uint64(rand.Uint32())
			}
			var profile bytes.Buffer
			if profilePath != "" {
				options.Profile = &profile
			}
			result, err := bench.Import(cmd.Context(), options)
			if err == nil && profilePath != "" {
				err = os.WriteFile(profilePath, profile.Bytes(), 0o600)
			}
			if err != nil {
				return err
			}
			if asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(result)
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(),
				"%.0f transfers/s on %d cores, %.1f µs of CPU each, and %.1f µs in the block's turn\n"+
					"%d transfers touched %d of %d accounts (%.2f GB); all answers are right\n"+
					"%.0f bytes written and %.0f kept for each; restart %.2f s, resident %d MB, seed %d\n",
				result.TransfersPerS, result.Cores, result.CPUUsPerTransfer, result.ImportUsPerTransfer, result.Transfers, result.AccountsTouched,
				result.Accounts, float64(result.StateBytes)/1e9, result.WrittenPerTransfer, result.KeptPerTransfer,
				result.RestartS, result.ResidentBytes/1e6, result.Seed)
			return err
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&stateMB, "state-mb", 2000, "size of the state")
	flags.Uint64Var(&sliceOfMB, "slice-of-mb", 0, "make the state a slice of one this large, with buckets as deeply split")
	flags.BoolVar(&options.Admit, "admit", false, "read each block's payers first, as a mempool does")
	flags.BoolVar(&options.Build, "build", false, "make each block from its transfers first, as a proposer does")
	flags.BoolVar(&options.Cold, "cold", false, "drop the large files from the system's cache before each block")
	flags.IntVar(&options.Blocks, "blocks", 250, "blocks to import")
	flags.IntVar(&options.BlockTransfers, "block-transfers", 2000, "transfers in each block")
	flags.Uint64Var(&options.AgedAccounts, "aged-accounts", 0, "first change this many random accounts and change them back, as long use would")
	flags.IntVar(&options.AgedRate, "aged-rate", 0, "first fill the replay guard with an hour of this many transfers a second")
	flags.IntVar(&options.Cores, "cores", min(4, runtime.NumCPU()), "cores for the timed part")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the traffic (default: a new one)")
	flags.StringVar(&options.Dir, "dir", "", "keep the state and the blocks here, for later runs with the same seed")
	flags.StringVar(&profilePath, "cpu-profile", "", "write a profile of the timed part to this file")
	// JSON lets a script compare runs. It is off because people read the text: turn it on in scripts. Nothing was measured,
	// and it has no journal entry.
	flags.BoolVar(&asJSON, "json", false, "end with one line of JSON")
	return cmd
}
