package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func countCommand() *cobra.Command {
	p := payment{step: ledger.Step{Kind: ledger.StepCount}}
	cmd := &cobra.Command{
		Use:   "count --key FILE",
		Short: "Have the ledger count your account's entries, which makes them cheap to prove",
		Long: "Have the ledger count your account's entries, from now on and for good. Feeds, webhooks, find and statements\n" +
			"then read only your own entries, and not every block. It costs a bundle's fee, and 1 more. An account that is\n" +
			"still empty needs --sponsor.\n\n" +
			"Exit codes are those of pay. If the account is counted already it sends nothing, and exits with 0.",
		Args: cobra.NoArgs,
	}
	connect := p.sendingFlags(cmd)
	require(cmd, "key")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		nodes, err := connect()
		if err != nil {
			return err
		}
		if p.order.Payee, err = p.owner(); err != nil {
			return err
		}
		if counted, err := p.showIfCounted(cmd, nodes); counted || err != nil {
			return err
		}
		return p.send(cmd, func() (*client.Client, error) { return nodes, nil })
	}
	return cmd
}

func (p *payment) showIfCounted(cmd *cobra.Command, nodes *client.Client) (_ bool, err error) {
	ctx, cancel := context.WithTimeout(cmd.Context(), p.timeout)
	defer cancel()
	var counted struct {
		Count uint64        `json:"count"`
		Block rest.BlockRef `json:"block"`
	}
	if counted.Count, counted.Block, err = nodes.FeedCount(ctx, p.order.Payee); err != nil {
		return false, exitError{exitNotKnown, err}
	} else if counted.Count == 0 {
		return false, nil
	}
	return true, show(cmd, counted, "counted already: %d entries at %s", counted.Count, describe(&counted.Block))
}
