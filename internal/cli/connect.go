package cli

import (
	"errors"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// connector makes a client, once the flags are parsed.
type connector func() (*client.Client, error)

func urlsFlag(cmd *cobra.Command) *[]string {
	return cmd.Flags().StringSlice("node", []string{"http://" + home.DefaultSettings().API.Listen},
		"a node's URL; name several to fail over")
}

// provingFlags is for a command on whose answers money rests. It needs --network, or else --trust-node.
func provingFlags(cmd *cobra.Command) connector {
	urls, flags := urlsFlag(cmd), cmd.Flags()
	networkFile := flags.String("network", "",
		"the network file, from a source that you trust; all proof descends from it")
	checkpoint := flags.String("checkpoint", "",
		"the file that keeps the latest validators (default: one in your configuration folder)")
	// This needs no network file, and saved a payment 2.1 ms on a small devnet. It is off because one lying node could then
	// have an invoice paid several times. Turn it on only for nodes that you run (journal/paying-on-proof.md).
	trust := flags.Bool("trust-node", false, "take the nodes' word in place of proof; only for nodes that you run")
	return func() (_ *client.Client, err error) {
		config := client.Config{URLs: *urls, TrustNodes: *trust, Logger: logger(cmd), Preferred: preferenceOf(cmd).recall()}
		config.MaxAge, _ = flags.GetDuration("max-age") // Zero for a command that has no such flag.
		if *networkFile == "" && !*trust {
			return nil, errors.New("give --network FILE, so that the nodes' answers can be proved; " +
				"or --trust-node, if the nodes are your own")
		}
		if *networkFile != "" {
			if config.Network, err = home.ReadNetwork(*networkFile); err != nil {
				return nil, unread(err)
			}
		}
		if !*trust {
			if config.Checkpoint, err = checkpointStore(config.Network, *checkpoint); err != nil {
				return nil, unread(err)
			}
		}
		if _, err := client.New(client.Config{URLs: *urls}); err != nil {
			return nil, err
		}
		nodes, err := client.New(config) // Only the checkpoint is left to fail.
		return nodes, unread(err)
	}
}

// freshFlags is [provingFlags] for a command that answers from a fresh block.
func freshFlags(cmd *cobra.Command) connector {
	// This saves about 2.5 s. It is off because the answer may then lack the payments of that span. Give it for a display,
	// or in a stall, and not to decide that a payment never came (journal/fresh-reads.md).
	cmd.Flags().Duration("max-age", 0, "accept a finalized block of up to this age (default: wait for one that is dated after this call)")
	return provingFlags(cmd)
}

// currencyOf returns the currency of --network, or nil if there is none.
func currencyOf(cmd *cobra.Command) (*network.Currency, error) {
	path, err := cmd.Flags().GetString("network")
	if path == "" {
		return nil, err
	}
	file, err := home.ReadNetwork(path)
	if err != nil {
		return nil, unread(err)
	}
	return file.Currency, nil
}

// logger keeps standard output for the answer. Only `webhooks` has none, and there the JSON lines are what it prints.
func logger(cmd *cobra.Command) *slog.Logger {
	if wantsJSON(cmd) && cmd.Name() == "webhooks" {
		return slog.New(slog.NewJSONHandler(cmd.OutOrStdout(), nil))
	} else if wantsJSON(cmd) {
		return slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), nil))
	}
	return slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
}
