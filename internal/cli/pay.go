package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// nodeFlag adds --node, and returns a way to connect to those nodes once flags are parsed.
func nodeFlag(cmd *cobra.Command) (connect func() (*client.Client, error)) {
	urls := cmd.Flags().StringSlice("node", []string{"http://" + home.DefaultSettings().API.Listen}, "a node's URL; name several to fail over")
	return func() (*client.Client, error) { return client.New(client.Config{URLs: *urls, Logger: logger(cmd)}) }
}

func logger(cmd *cobra.Command) *slog.Logger {
	if wantsJSON(cmd) {
		return slog.New(slog.NewJSONHandler(cmd.OutOrStdout(), nil))
	}
	return slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
}

type payment struct {
	order    client.Order
	keyFile  string
	saveFile string
	timeout  time.Duration
}

func payCommand() *cobra.Command {
	var p payment
	cmd := &cobra.Command{
		Use:   "pay --key FILE --to ADDRESS --amount N",
		Short: "Sign a transfer once, and send it until its outcome is known",
		Long: "Sign a transfer once, and send it until its outcome is final. Before the handoff nothing is,\n" +
			"so it stops once a block includes the transfer.\n\n" +
			"With --save the command is safe to repeat: if the file exists, that transfer is sent again and\n" +
			"nothing is signed. Exit code 2 means rejected, and 3 that the outcome is not known yet.",
		Args: cobra.NoArgs,
	}
	connect := nodeFlag(cmd)
	flags := cmd.Flags()
	flags.StringVar(&p.keyFile, "key", "", "the payer's key file")
	flags.Var(textFlag{&p.order.Payee, "address"}, "to", "the payee")
	flags.Var(textFlag{&p.order.Amount, "amount"}, "amount", "how much to pay")
	flags.Var(textFlag{&p.order.Fee, "amount"}, "fee", "the fee (default: the network's least)")
	flags.Var(textFlag{&p.order.Reference, "hex"}, "reference", "16 bytes of your choice (default: random)")
	memo := flags.String("memo", "", "up to 160 bytes of text, which everyone can read")
	flags.DurationVar(&p.order.Lifetime, "lifetime", client.DefaultLifetime, "how long until the transfer expires")
	flags.StringVar(&p.saveFile, "save", "", "keep the signed transfer in this file before sending it")
	flags.DurationVar(&p.timeout, "timeout", time.Minute, "how long to wait for the outcome")
	cmd.MarkFlagsRequiredTogether("key", "to", "amount")
	cmd.MarkFlagsOneRequired("key", "save")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		p.order.Memo = []byte(*memo)
		nodes, err := connect()
		if err != nil {
			return err
		}
		transfer, err := p.signOnce(cmd.Context(), nodes)
		if err != nil {
			return err
		}
		return settle(cmd, nodes, transfer, p.timeout)
	}
	return cmd
}

// signOnce returns the saved transfer if there is one, and otherwise signs and saves it.
func (p *payment) signOnce(ctx context.Context, nodes *client.Client) (transfer ledger.Transfer, err error) {
	if transfer, err = p.resume(); p.keyFile == "" || !errors.Is(err, fs.ErrNotExist) {
		return transfer, err
	}
	key, err := readKey(p.keyFile)
	if err != nil {
		return transfer, err
	}
	if transfer, err = nodes.Sign(ctx, key, p.order); err != nil || p.saveFile == "" {
		return transfer, err
	}
	saved, err := json.Marshal(transfer)
	if err != nil {
		return transfer, err
	}
	if err = home.CreateFile(p.saveFile, append(saved, '\n'), 0o600); errors.Is(err, fs.ErrExist) {
		return p.resume() // Another run saved first. Ours was never sent, so there is still one payment.
	}
	return transfer, err
}

// resume returns the saved transfer, unless the flags describe another payment.
func (p *payment) resume() (ledger.Transfer, error) {
	saved, err := os.ReadFile(p.saveFile)
	if err != nil {
		return ledger.Transfer{}, err
	}
	transfer, problem := rest.DecodeTransfer(saved)
	if problem != nil {
		return transfer, fmt.Errorf("%s: %w", p.saveFile, problem)
	}
	same := transfer.Payee == p.order.Payee && transfer.Amount == p.order.Amount && bytes.Equal(transfer.Memo, p.order.Memo) &&
		transfer.Reference == cmp.Or(p.order.Reference, transfer.Reference)
	if p.keyFile != "" && !same {
		return transfer, fmt.Errorf("%s holds another payment, of %s to %s; give each payment its own file", p.saveFile, transfer.Amount, transfer.Payee)
	}
	return transfer, nil
}

func settle(cmd *cobra.Command, nodes *client.Client, transfer ledger.Transfer, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
	defer cancel()
	node, err := nodes.Status(ctx)
	if err != nil {
		return exitError{exitNotKnown, err}
	}
	send := nodes.Settle
	if node.Phase == rest.PhaseWork {
		send = nodes.Include
	}

	status, err := send(ctx, transfer)
	id := transfer.ID(node.ChainID)
	switch {
	case err != nil && !errors.Is(err, client.ErrUnknown):
		return err
	case err != nil:
		signed, _ := json.Marshal(transfer)
		err = exitError{exitNotKnown, fmt.Errorf("%w\nDo not pay again: put this in a file, and run `larchmont pay --save FILE`\n%s", err, signed)}
		return errors.Join(show(cmd, map[string]any{"id": id, "status": "unknown", "final": false}, "unknown: %s", id), err)
	case status.Status == rest.Rejected:
		err = exitError{exitNo, errors.New("the transfer will never apply, so it is safe to sign another")}
		return errors.Join(show(cmd, status, "rejected (%s): %s", status.Reason, id), err)
	case !status.Final:
		return show(cmd, status, "included in %s, and not final before the handoff: %s", describe(status.Block), id)
	}
	return show(cmd, status, "finalized in %s: %s", describe(status.Block), id)
}

func describe(block *rest.BlockRef) string {
	if block == nil {
		return "none"
	}
	return fmt.Sprintf("block %d (%s)", block.Height, block.Hash.Short())
}
