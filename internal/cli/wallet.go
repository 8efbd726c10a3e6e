package cli

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/wallet"
)

func walletCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "wallet FOLDER --network FILE --node URL", Short: "Write the wallet, a web page, for your web server to publish", Args: cobra.ExactArgs(1),
		Long: "Write the wallet's static files, with this network file, these nodes and your checkpoint, which is renewed first.\n" +
			"A new visitor's proofs begin from that checkpoint, so run this and publish the folder every day.",
	}
	urls, flags := urlsFlag(cmd), cmd.Flags()
	networkFile := flags.String("network", "", "the network file, from a source that you trust")
	checkpoint := flags.String("checkpoint", "", "the file that keeps the latest validators (default: one in your configuration folder)")
	require(cmd, "network", "node")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := home.ReadNetwork(*networkFile)
		if err != nil {
			return err
		} else if _, err := wallet.New(file, nil, *urls); err != nil {
			return err
		}
		store, err := checkpointStore(file, *checkpoint)
		if err != nil {
			return err
		}
		nodes, err := client.New(client.Config{URLs: *urls, Network: file, Checkpoint: store, Logger: logger(cmd)})
		if err != nil {
			return err
		}
		// A proof shows that the checkpoint is of use, and moves it on.
		if _, err := nodes.FinalHeight(cmd.Context()); err != nil {
			return fmt.Errorf("nothing was written, since the wallet could prove nothing through these nodes: %w", err)
		}
		latest, err := store.Load()
		if err != nil {
			return err
		}
		site, err := wallet.New(file, latest, *urls)
		if err != nil {
			return err
		} else if err := writeSite(args[0], site); err != nil {
			return err
		}
		return show(cmd, map[string]any{"folder": args[0]}, "wrote the wallet to %s; publish it over HTTPS, on a domain of its own", args[0])
	}
	return cmd
}

// writeSite replaces an earlier wallet, and no other site.
func writeSite(folder string, site wallet.Site) error {
	names := slices.Sorted(maps.Keys(site))
	for _, name := range names {
		if exists(filepath.Join(folder, name)) && !exists(filepath.Join(folder, "wallet.js")) {
			return fmt.Errorf("%s has a %s that is not a wallet's; give the wallet a folder of its own", folder, name)
		}
	}
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return err
	}
	for _, name := range slices.Backward(names) { // wallet.js comes first, so that a run which is killed can be repeated.
		if err := home.WriteFile(filepath.Join(folder, name), site[name], 0o644); err != nil {
			return err
		}
	}
	return nil
}
