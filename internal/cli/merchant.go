package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/execution/httpapi"
	"github.com/larchmont-pay/larchmont/internal/merchant/webhook"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/tuning"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/textfile"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

type webhookFlags struct {
	accounts                      []string
	accountsFile, url, secretFile string
}

func webhooksCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "webhooks --account ADDRESS --url URL --secret FILE --cursor FILE",
		Short: "Deliver accounts' finalized transfers as Standard Webhooks: proved, in order and at least once",
		Long: "Deliver accounts' finalized transfers as Standard Webhooks: proved, in order and at least once.\n\n" +
			"For many accounts give --accounts, a file with a line for each:\n" +
			`  {"account": "larch1...", "url": "https://...", "secret": "whsec_..."}` + "\n" +
			"A line without a url or a secret uses --url or --secret. Restart to read the file again.",
		Args: cobra.NoArgs,
	}
	connect := provingFlags(cmd)
	var config webhook.Config
	var given webhookFlags
	flags := cmd.Flags()
	flags.StringSliceVar(&given.accounts, "account", nil, "an account to follow; name as many as you like")
	flags.StringVar(&given.accountsFile, "accounts", "", "a file of accounts, each with its own URL and secret")
	flags.StringVar(&given.url, "url", "", "where to POST")
	flags.StringVar(&given.secretFile, "secret", "",
		"the file of the whsec_ secret that your server verifies with; made if it is missing")
	flags.StringVar(&config.CursorFile, "cursor", "",
		"the file that remembers how far the chain has been read; the queue is kept beside it")
	flags.StringVar(&config.From, "from", "",
		"while there is no cursor file, a cursor to begin after (default: the beginning); for now, see the command begin")
	require(cmd, "cursor")
	cmd.MarkFlagsOneRequired("account", "accounts")
	cmd.AddCommand(webhooksBeginCommand())

	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		path, _ := flags.GetString("network")
		read, _ := os.Stat(path) // It is nil if there is none.
		nodes, err := connect()
		if err != nil {
			return err
		}
		if config.Subscriptions, err = given.subscriptions(); err != nil {
			return err
		}
		config.Feed, config.Logger, config.Uptime = nodes, logger(cmd), clock.SystemUptime
		go tuning.Run(cmd.Context(), tuning.WebhooksBudget())
		for nodes.Verifier() != nil {
			if err := runUntilNewValidators(cmd, config, nodes.Network(), read); err != nil || cmd.Context().Err() != nil {
				return err
			}
			read, _ = os.Stat(path)
			if nodes, err = connect(); err != nil {
				return err
			}
			config.Feed = nodes
		}
		return webhook.Run(cmd.Context(), config)
	}
	return cmd
}

func webhooksBeginCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "begin --cursor FILE",
		Short: "Make the cursor file of a feed that begins now",
		Long: "Make the cursor file of a feed that begins now. Webhooks that are started on it, however much later,\n" +
			"announce every payment from this moment on.\n\n" +
			"Run it once, before you give out the address, and never from a service's start script:\n" +
			"after the loss of a cursor file it would skip what was paid meanwhile.",
		Args: cobra.NoArgs,
	}
	connect := provingFlags(cmd)
	cursorFile := cmd.Flags().String("cursor", "", "the file to make; the queue is kept beside it")
	require(cmd, "cursor")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		asked := time.Now() // A large network file takes many seconds to read.
		nodes, err := connect()
		if err != nil {
			return err
		}
		config := webhook.Config{Feed: nodes, CursorFile: *cursorFile, Asked: asked, Uptime: clock.SystemUptime, Logger: logger(cmd)}
		if err := webhook.Begin(cmd.Context(), config); err != nil {
			return err
		}
		return show(cmd, map[string]string{"cursor_file": *cursorFile}, "The feed of %s has begun.", *cursorFile)
	}
	return cmd
}

// rereadEvery is how often webhooks look whether their network file has changed.
const rereadEvery = 5 * time.Second

// runUntilNewValidators runs webhooks until their network file is replaced by one with a beacon genesis that the held one
// lacks: the first, or one that follows a desertion. If the handoff comes before the first, they end with an error.
func runUntilNewValidators(cmd *cobra.Command, config webhook.Config, held *network.File, read fs.FileInfo) error {
	path, _ := cmd.Flags().GetString("network")
	if held.Beacon() == nil {
		config.Logger.Warn("the network file lists no validators; replace it once the one with the beacon genesis is published", "file", path)
	}
	watch := networkWatch{path: path, chainID: config.Feed.ChainID(), held: held, logger: config.Logger}
	ctx, stop := context.WithCancel(cmd.Context())
	defer stop()
	go func() {
		defer stop()
		watch.awaitNewValidators(ctx, read)
	}()
	err := webhook.Run(ctx, config)
	if errors.Is(err, receipt.ErrNoValidators) {
		if found, _ := watch.hasNewValidators(); found {
			return nil
		}
	}
	return err
}

// A networkWatch compares the network file at a path with the one that webhooks or a proxy run on.
type networkWatch struct {
	path    string
	chainID wire.Hash
	held    *network.File
	logger  *slog.Logger
}

// awaitNewValidators returns once the file has them, or ctx ends. The version that was last read is not parsed again,
// since a large genesis takes many seconds.
func (w networkWatch) awaitNewValidators(ctx context.Context, read fs.FileInfo) {
	for await.Sleep(ctx, rereadEvery) {
		now, err := os.Stat(w.path)
		if err != nil || os.SameFile(now, read) && now.Size() == read.Size() && now.ModTime().Equal(read.ModTime()) {
			continue
		}
		switch found, err := w.hasNewValidators(); {
		case err != nil: // It may become readable with no other change.
			w.logger.Warn("the network file cannot be read; trying again", "error", err)
		case found:
			return
		default:
			read = now
		}
	}
}

func (w networkWatch) hasNewValidators() (bool, error) {
	file, err := home.ReadNetwork(w.path)
	if err != nil || file.Beacon() == nil {
		return false, err
	}
	held := w.held.Beacon()
	if file.ChainID() != w.chainID || held != nil && file.Sequence < w.held.Sequence {
		w.logger.Warn("the network file is another chain's, or older than the one in use; put the current one back, or restart if this is it", "file", w.path)
		return false, nil
	}
	return held == nil || beacon.NewID(w.chainID, file.Beacon()) != beacon.NewID(w.chainID, held), nil
}

func (f webhookFlags) subscriptions() (all []webhook.Subscription, err error) {
	if f.accountsFile != "" {
		if all, err = readSubscriptions(f.accountsFile); err != nil {
			return nil, err
		} else if len(all) == 0 {
			return nil, fmt.Errorf("%s names no account, so the payments to those it should name would be passed over", f.accountsFile)
		}
	}
	for _, text := range f.accounts {
		address, err := ledger.ParseAddress(text)
		if err != nil {
			return nil, fmt.Errorf("--account: %w", err)
		}
		all = append(all, webhook.Subscription{Account: address})
	}
	var secret string
	if f.secretFile != "" {
		if secret, err = webhookSecret(f.secretFile); err != nil {
			return nil, err
		}
	}
	for i := range all {
		s := &all[i]
		if s.URL, s.Secret = cmp.Or(s.URL, f.url), cmp.Or(s.Secret, secret); s.URL == "" || s.Secret == "" {
			return nil, fmt.Errorf("%s has no URL or no secret; give --url and --secret", s.Account)
		}
	}
	return all, nil
}

func readSubscriptions(path string) (all []webhook.Subscription, _ error) {
	data, err := home.ReadPrivateUpTo(path, textfile.ListBytesMax)
	if err != nil {
		return nil, err
	}
	lines := json.NewDecoder(bytes.NewReader(data))
	lines.DisallowUnknownFields()
	// Only the end of the file ends this. Decoder.More would take a stray bracket for it.
	for {
		var s webhook.Subscription
		if err = lines.Decode(&s); errors.Is(err, io.EOF) {
			return all, nil
		} else if err == nil && s.Account == (ledger.Address{}) {
			err = errors.New("it names no account")
		}
		if err != nil {
			return nil, fmt.Errorf("%s, entry %d: %w", path, len(all)+1, err)
		}
		all = append(all, s)
	}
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
