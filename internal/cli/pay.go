package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

type payment struct {
	order    client.Order
	amount   string
	request  string
	keyFile  string
	saveFile string
	signOnly bool
	timeout  time.Duration
	until    string
}

func payCommand() *cobra.Command {
	var p payment
	cmd := &cobra.Command{
		Use:   "pay --key FILE --to ADDRESS --amount N",
		Short: "Sign a transfer once, and send it until its outcome is proved",
		Long: "Sign a transfer once, and send it until some node proves its outcome.\n\n" +
			"Exit code 0 means finalized, 2 rejected, and 3 that the outcome is not known yet. Before the handoff\n" +
			"nothing is final, so it stops with 3 once a block includes the transfer.\n\n" +
			"With --save the command is safe to repeat: if the file exists, that transfer is sent again and\n" +
			"nothing is signed.",
		Args: cobra.NoArgs,
	}
	connect := provingFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&p.keyFile, "key", "", "the payer's key file")
	passwordFlag(cmd)
	flags.Var(textFlag{&p.order.Payee, "address"}, "to", "the payee")
	flags.StringVar(&p.amount, "amount", "",
		`how much to pay: a whole amount, or with the network's unit, as in "12.50 LAR"`)
	flags.StringVar(&p.request, "request", "", "a larchmont: URI, in place of --to, --amount, --reference and --memo")
	flags.Var(textFlag{&p.order.Fee, "amount"}, "fee", "the fee (default: the lowest that a node suggests)")
	// No one node can then hold the fee down. It is off because a liar can then cost the whole limit. Turn it on for a
	// payment that cannot wait. The time that it saves was not measured (journal/fees.md).
	flags.BoolVar(&p.order.Urgent, "urgent", false, "pay the highest fee that a node suggests, within the limit")
	flags.Var(textFlag{&p.order.FeeMax, "amount"}, "fee-limit",
		"the most that the fee may be (default: 100 times the network's least)")
	flags.Func("reference", "a UUID, or 16 bytes in `hex` (default: random)", p.order.SetReference)
	memo := flags.String("memo", "", "up to 160 bytes of text, which everyone can read")
	flags.DurationVar(&p.order.Lifetime, "lifetime", client.DefaultLifetime, "how long until the transfer expires")
	flags.StringVar(&p.saveFile, "save", "", "keep the signed transfer in this file before sending it")
	// This keeps the key off the network. It is off because nothing is paid until the file is sent. Turn it on where the key
	// is on a machine with no connection. Nothing was measured, and it has no journal entry.
	flags.BoolVar(&p.signOnly, "sign-only", false, "sign and save with no node at hand; send the file later with --save")
	flags.DurationVar(&p.timeout, "timeout", time.Minute, "how long to wait for the outcome")
	flags.StringVar(&p.until, "until", string(rest.Finalized),
		"finalized; or included, to exit 0 on a node's word for a block that may be undone")
	cmd.MarkFlagsRequiredTogether("to", "amount")
	cmd.MarkFlagsOneRequired("key", "save")
	for _, flag := range []string{"to", "reference", "memo"} {
		cmd.MarkFlagsMutuallyExclusive("request", flag)
	}

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		p.order.Memo = []byte(*memo)
		if err := p.readFlags(cmd); err != nil {
			return err
		}
		if p.signOnly {
			return p.signOffline(cmd)
		}
		nodes, err := connect()
		if err != nil {
			return err
		}
		return p.run(cmd, nodes)
	}
	return cmd
}

func (p *payment) readFlags(cmd *cobra.Command) error {
	described := cmd.Flags().Changed("to")
	if (p.keyFile != "") != (described || p.request != "") {
		return errors.New("a new payment needs --key, and either --to and --amount or --request; " +
			"--save alone sends a saved one")
	}
	if p.until != string(rest.Finalized) && p.until != string(rest.Included) {
		return fmt.Errorf("--until is %q; give finalized or included", p.until)
	}
	if cmd.Flags().Changed("fee-limit") && p.order.FeeMax == 0 { // In an order, zero stands for the default.
		return errors.New("--fee-limit is 0, and every transfer has a fee")
	}
	currency, err := currencyOf(cmd)
	if err != nil || !described {
		return err
	}
	if p.order.Amount, err = currency.Parse(p.amount); err != nil {
		return fmt.Errorf("--amount: %w", err)
	}
	return nil
}

func (p *payment) run(cmd *cobra.Command, nodes *client.Client) error {
	if p.request != "" && nodes.ChainID().IsZero() {
		if _, err := nodes.Status(cmd.Context()); err != nil { // A trusted node says which chain this is.
			return err
		}
	}
	transfer, err := p.signOnce(cmd, nodes.ChainID(), func(key client.Key) (ledger.Transfer, error) {
		return nodes.Sign(cmd.Context(), key, p.order)
	})
	if err != nil {
		return err
	}
	if p.until == string(rest.Included) {
		return settle(cmd, nodes, transfer, p.timeout, enoughAlways)
	}
	return settle(cmd, nodes, transfer, p.timeout, enoughNever)
}

func (p *payment) signOffline(cmd *cobra.Command) error {
	path, _ := cmd.Flags().GetString("network")
	if path == "" || p.saveFile == "" {
		return errors.New("--sign-only needs --network, which names the chain, and --save")
	}
	file, err := home.ReadNetwork(path)
	if err != nil {
		return err
	}
	transfer, err := p.signOnce(cmd, file.ChainID(), func(key client.Key) (ledger.Transfer, error) {
		return client.SignOffline(cmd.Context(), file, key, p.order)
	})
	if err != nil {
		return err
	}
	id := transfer.ID(file.ChainID())
	return show(cmd, map[string]any{"id": id, "status": "signed", "final": false}, "signed, and not sent: %s", id)
}

// signOnce returns the saved transfer if there is one, and otherwise signs and saves it.
func (p *payment) signOnce(
	cmd *cobra.Command, chainID wire.Hash, sign func(client.Key) (ledger.Transfer, error),
) (transfer ledger.Transfer, err error) {
	if p.request != "" {
		asked, err := client.ParseRequest(p.request, chainID)
		if err != nil {
			return transfer, err
		}
		p.order.Payee, p.order.Amount, p.order.Reference, p.order.Memo =
			asked.Payee, asked.Amount, asked.Reference, asked.Memo
	}
	if transfer, err = p.resume(); p.keyFile == "" || !errors.Is(err, fs.ErrNotExist) {
		return transfer, err
	}
	key, err := readKey(cmd, p.keyFile)
	if err != nil {
		return transfer, err
	}
	if transfer, err = sign(key); err != nil || p.saveFile == "" {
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
	same := transfer.Payee == p.order.Payee && transfer.Amount == p.order.Amount &&
		bytes.Equal(transfer.Memo, p.order.Memo) &&
		transfer.Reference == cmp.Or(p.order.Reference, transfer.Reference)
	if p.keyFile != "" && !same {
		return transfer, fmt.Errorf("%s holds another payment, of %s to %s; give each payment its own file", p.saveFile,
			transfer.Amount, transfer.Payee)
	}
	// The key need not be at hand to send a saved transfer again.
	if payer, _, err := addressOfKey(p.keyFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return transfer, err
	} else if err == nil && payer != transfer.Payer {
		return transfer, fmt.Errorf("%s holds a payment by another payer, %s; give each payment its own file", p.saveFile, transfer.Payer)
	}
	return transfer, nil
}

// inclusion says when a block that is not final is enough for a command to succeed.
type inclusion int

const (
	enoughNever inclusion = iota
	enoughBeforeHandoff
	enoughAlways
)

const whyDepositsAreDeclined = "the payer lacked the money, or the stake queue had no place for that amount " +
	"(before the handoff, a long queue takes only larger deposits)"

func settle(
	cmd *cobra.Command, nodes *client.Client, transfer ledger.Transfer, timeout time.Duration, enough inclusion,
) error {
	ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
	defer cancel()
	send := nodes.Settle
	if enough == enoughAlways || nodes.BeforeHandoff(ctx) {
		send = nodes.Include
	}

	status, err := send(ctx, transfer)
	switch {
	case err != nil && !errors.Is(err, client.ErrUnknown):
		return err
	case status.Status == rest.Finalized:
		status.Receipt = nil // `larchmont receipt get` prints it.
		return show(cmd, status, "finalized in %s: %s", describe(status.Block), status.ID)
	case status.Status == rest.Rejected:
		status.Receipt = nil
		err = errors.New("the transfer will never apply, so it is safe to sign another")
		if status.Reason == rest.ReasonDepositDeclined {
			err = fmt.Errorf("%s; %w", whyDepositsAreDeclined, err)
		}
		err = exitError{exitNo, err}
		return errors.Join(show(cmd, status, "rejected (%s): %s", status.Reason, status.ID), err)
	case status.Status == rest.Included && status.WouldDecline:
		shown := show(cmd, status, "declined, not final, in %s: %s", describe(status.Block), status.ID)
		if transfer.Payee == ledger.StakingAccount {
			return errors.Join(shown, exitError{exitNotKnown, fmt.Errorf("%w\nEither %s.\n"+
				"You may deposit again: should both apply, the second for a key is refunded after the handoff", err, whyDepositsAreDeclined)})
		}
		return errors.Join(shown, notKnown(err, transfer))
	case status.Status == rest.Included:
		shown := show(cmd, status, "included, not final, in %s: %s", describe(status.Block), status.ID)
		if err == nil && enough != enoughNever {
			return shown
		}
		err = cmp.Or(err, errors.New("nothing is final before the handoff, or on a node that has not upgraded"))
		return errors.Join(shown, notKnown(err, transfer))
	}
	shown := show(cmd, map[string]any{"id": status.ID, "status": "unknown", "final": false}, "unknown: %s", status.ID)
	return errors.Join(shown, notKnown(err, transfer))
}

func notKnown(why error, transfer ledger.Transfer) error {
	signed, _ := json.Marshal(transfer)
	return exitError{exitNotKnown,
		fmt.Errorf("%w\nDo not pay again: put this in a file, and run `larchmont pay --save FILE`\n%s", why, signed)}
}

func describe(block *rest.BlockRef) string {
	if block == nil {
		return "none"
	}
	return fmt.Sprintf("block %d (%s)", block.Height, block.Hash.Short())
}
