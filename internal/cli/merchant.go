package cli

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"net/url"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/execution/httpapi"
	"github.com/larchmont-pay/larchmont/internal/merchant/statement"
	"github.com/larchmont-pay/larchmont/internal/merchant/webhook"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func statementCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "statement ADDRESS", Short: "Export a period as CSV that reconciles with its opening and closing balances", Args: cobra.ExactArgs(1)}
	connect := nodeFlag(cmd)
	from := cmd.Flags().String("from", "1970-01-01", "the period's start: a date, a time, or a span from now such as -24h")
	until := cmd.Flags().String("until", "", "the period's end, which it does not include (default: the finalized block)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		address, err := ledger.ParseAddress(args[0])
		if err != nil {
			return err
		}
		var period statement.Period
		if period.From, err = parseTime(*from); err == nil && *until != "" {
			period.Until, err = parseTime(*until)
		}
		if err != nil {
			return err
		}
		nodes, err := connect()
		if err != nil {
			return err
		}
		var s *statement.Statement
		if err := nodes.AnyNode(cmd.Context(), func(node client.Node) (err error) {
			s, err = statement.Fetch(cmd.Context(), node, address, period)
			return err
		}); err != nil {
			return err
		}
		if wantsJSON(cmd) {
			return show(cmd, s, "")
		}
		return s.WriteCSV(cmd.OutOrStdout())
	}
	return cmd
}

func webhooksCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "webhooks --account ADDRESS --url URL --secret FILE --cursor FILE",
		Short: "Deliver an account's finalized transfers as Standard Webhooks, in order and at least once",
		Args:  cobra.NoArgs,
	}
	connect := nodeFlag(cmd)
	var config webhook.Config
	flags := cmd.Flags()
	flags.Var(textFlag{&config.Account, "address"}, "account", "the account to follow")
	flags.StringVar(&config.URL, "url", "", "where to POST")
	secretFile := flags.String("secret", "", "the file of the whsec_ secret that your server verifies with; made if it is missing")
	flags.StringVar(&config.CursorFile, "cursor", "", "the file that remembers what has been delivered")
	flags.StringVar(&config.From, "from", "", "on the first run, a cursor to begin after, or now (default: the beginning)")
	require(cmd, "account", "url", "secret", "cursor")

	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if target, err := url.Parse(config.URL); err != nil || target.Scheme != "http" && target.Scheme != "https" {
			return fmt.Errorf("--url %q is not an http or https URL", config.URL)
		}
		if config.Nodes, err = connect(); err != nil {
			return err
		}
		if config.Secret, err = webhookSecret(*secretFile); err != nil {
			return err
		}
		lock := flock.New(config.CursorFile + ".lock")
		if held, err := lock.TryLock(); err != nil || !held {
			return errors.Join(fmt.Errorf("cannot lock %s; is another `larchmont webhooks` using it?", config.CursorFile), err)
		}
		defer lock.Close()
		config.Logger = logger(cmd)
		return webhook.Run(cmd.Context(), config)
	}
	return cmd
}

func webhookSecret(path string) (string, error) {
	secret, err := home.ReadPrivate(path)
	if errors.Is(err, fs.ErrNotExist) {
		var key [32]byte
		_, _ = rand.Read(key[:]) // It cannot fail.
		secret = base64.StdEncoding.AppendEncode([]byte("whsec_"), key[:])
		err = home.CreateFile(path, secret, 0o600)
	}
	return string(secret), err
}

func openAPICommand() *cobra.Command {
	return &cobra.Command{
		Use:   "openapi",
		Short: "Print the OpenAPI description of a node's API, to generate a client from",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			description, err := httpapi.OpenAPI()
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s\n", description)
			return err
		},
	}
}
