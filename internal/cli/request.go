package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func requestCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "request", Short: "Ask to be paid, and wait for that payment"}
	cmd.AddCommand(requestNewCommand(), requestWaitCommand())
	return cmd
}

func requestNewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "new --to ADDRESS --amount N", Short: "Print a payment request, and draw its QR code", Args: cobra.NoArgs,
		Long: "Print a payment request, which `pay --request` and `request wait` take. In a terminal its QR code is drawn too.\n" +
			"With --wallet it is a link, which they take as well, and which a phone's camera opens.",
	}
	var order client.Order
	connect, flags := provingFlags(cmd), cmd.Flags()
	flags.Var(textFlag{&order.Payee, "address"}, "to", "the payee")
	amount := flags.String("amount", "", `a whole amount, one with the network's unit, as in "12.50 LAR", or any, for the payer to choose`)
	memo := flags.String("memo", "", "up to 146 bytes of text for the transfer, which everyone can read")
	flags.StringVar(&order.Label, "label", "", "your name, for the payer's wallet to show")
	flags.Func("reference", "a UUID, or 16 bytes in `hex` (default: random)", order.SetReference)
	flags.DurationVar(&order.Lifetime, "lifetime", 0, "how long until the request expires (default: it never does)")
	picture := flags.String("qr", "", "write the QR code to this .png `file`")
	wallet := flags.String("wallet", "", "make it a link that opens the wallet at this `URL`")
	splits := flags.StringArray("split", nil, "also ask for `ADDRESS=AMOUNT` to be paid, on top of the amount; may be repeated")
	flags.Func("hold", "ask for the amount to be held, and not paid, until this `time`, local date, or span from now", func(text string) (err error) {
		if order.HoldUntil, err = parseDeadline(text, time.Local); err == nil && order.HoldUntil.Before(time.Now()) {
			err = errors.New("that has passed")
		}
		return err
	})
	subscribe := subscriptionFlags(cmd)
	require(cmd, "to", "amount")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if order.Memo, order.AnyAmount = []byte(*memo), *amount == "any"; !order.AnyAmount {
			if order.Amount, err = parseAmount(cmd, "amount", *amount); err != nil {
				return err
			}
		}
		if order.Splits, err = parseSplits(cmd, *splits); err != nil {
			return err
		} else if order, err = subscribe(order); err != nil {
			return err
		}
		nodes, err := connect()
		if err != nil {
			return err
		}
		if order.Reference != (ledger.Reference{}) {
			if order, err = withEarlierDates(cmd.Context(), nodes, order); err != nil {
				return err
			}
		}
		request, err := nodes.NewRequest(cmd.Context(), order)
		if err == nil && *wallet != "" {
			request, err = client.RequestLink(*wallet, request)
		}
		if err != nil {
			return err
		} else if err := drawRequest(cmd, request, *picture); err != nil {
			return err
		}
		made, _ := client.ParseRequest(request, nodes.ChainID())
		return show(cmd, map[string]any{"request": request, "reference": made.Reference}, "%s", request)
	}
	return cmd
}

// subscriptionFlags returns what adds a subscription to an order, if one was asked for.
func subscriptionFlags(cmd *cobra.Command) func(client.Order) (client.Order, error) {
	a := client.Allowance{Keys: make([]ledger.Address, 1)}
	cmd.Flags().Var(textFlag{&a.Keys[0], "address"}, "biller", "also ask for a subscription: this key may take the amount again in each of --periods, from the next one on")
	periodFlags(cmd, &a)
	cmd.MarkFlagsRequiredTogether("biller", "every", "periods")
	return func(order client.Order) (client.Order, error) {
		if !cmd.Flags().Changed("biller") {
			return order, nil
		}
		return order.Subscription(a)
	}
}

func drawRequest(cmd *cobra.Command, request, picture string) error {
	code, err := client.NewQRCode(request)
	switch {
	case err != nil:
	case picture != "" && !strings.EqualFold(filepath.Ext(picture), ".png"): // A slip must not destroy a key.
		err = fmt.Errorf("--qr is %s; give a name that ends in .png", picture)
	case picture != "":
		err = home.WriteFile(picture, code.PNG(), 0o644)
	case isTerminal(cmd.OutOrStdout()) && !wantsJSON(cmd):
		_, err = io.WriteString(cmd.OutOrStdout(), code.Terminal())
	}
	return err
}

func requestWaitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "wait REQUEST", Short: "Wait until a request is paid, and print the receipt", Args: cobra.ExactArgs(1),
		Long: "Wait until one transfer with the request's reference has paid its amount or more, and print the receipt, as JSON.\n" +
			"It also finds a payment that was made before it began. Of several it gives the first, and names the others on stderr.\n\n" +
			"Exit code 0 means paid, 20 that the request is proved to have expired unpaid, and 3 that --timeout came first,\n" +
			"or that it has expired and no node's history goes back to it.",
	}
	connect := provingFlags(cmd)
	timeout := cmd.Flags().Duration("timeout", 0, "how long to wait (default: until it is paid or has expired)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		nodes, err := connect()
		if err != nil {
			return err
		}
		ctx, cancel := cmd.Context(), func() {}
		if *timeout != 0 {
			ctx, cancel = context.WithTimeout(ctx, *timeout)
		}
		defer cancel()
		paid, err := nodes.AwaitPayment(ctx, args[0])
		switch {
		case errors.Is(err, client.ErrRequestExpired):
			return exitError{exitRejected, err}
		case errors.Is(err, client.ErrUnknown):
			return exitError{exitNotKnown, err}
		case err != nil:
			return err
		}
		for _, other := range paid.Others {
			cmd.PrintErrf("the request was paid again, by transfer %s; refund that\n", other.Receipt.ID)
		}
		return json.NewEncoder(cmd.OutOrStdout()).Encode(paid.Receipt)
	}
	return cmd
}
