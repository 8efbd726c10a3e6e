// Package webhook delivers an account's finalized entries to a merchant's server, as Standard Webhooks.
//
// Delivery is in order and at least once. An entry is retried for as long as it takes, and holds up
// those behind it; the cursor reaches the disk only after the server has taken the entry. So a crash
// repeats at most one, under the same webhook-id, and never skips any.
package webhook

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"strconv"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	deliveryTimeout = 15 * time.Second
	retryPauseMin   = 250 * time.Millisecond
	retryPauseMax   = 5 * time.Minute
)

// Config describes one account's deliveries to one URL.
type Config struct {
	Nodes   *client.Client
	Account ledger.Address
	URL     string
	// Secret is "whsec_" and base64.
	Secret string
	// CursorFile remembers the last entry delivered. Until it exists, delivery begins after From.
	CursorFile string
	From       string
	Logger     *slog.Logger
}

// Event is the body of a delivery.
type Event struct {
	// Type is transfer.received, transfer.sent, transfer.declined, withdrawal.finalized or fees.earned.
	Type      string         `json:"type"`
	Timestamp time.Time      `json:"timestamp"`
	Account   ledger.Address `json:"account"`
	Data      rest.FeedEntry `json:"data"`
}

// position is the cursor file. It names the account, since a cursor would silently fit any other.
type position struct {
	Account ledger.Address `json:"account"`
	Cursor  string         `json:"cursor"`
}

// Run delivers until ctx ends.
func Run(ctx context.Context, config Config) error {
	signer, err := standardwebhooks.NewWebhook(config.Secret)
	if err != nil {
		return fmt.Errorf("the secret must be whsec_ and base64: %w", err)
	}
	d := deliverer{Config: config, signer: signer}
	cursor, err := d.resume(ctx)
	if err == nil {
		d.Logger.Info("following the feed", "account", d.Account, "cursor", cursor)
		err = d.Nodes.Follow(ctx, d.Account, cursor, func(entry rest.FeedEntry) error {
			if err := d.retry(ctx, "deliver entry "+entry.Cursor, func() error { return d.deliver(ctx, entry) }); err != nil {
				return err
			}
			return d.save(entry.Cursor)
		})
	}
	if ctx.Err() != nil {
		return nil //nolint:nilerr // Being stopped is how it ends.
	}
	return err
}

type deliverer struct {
	Config
	signer *standardwebhooks.Webhook
}

func (d deliverer) resume(ctx context.Context) (cursor string, err error) {
	data, err := os.ReadFile(d.CursorFile)
	if err == nil {
		var saved position
		if json.Unmarshal(data, &saved) != nil || saved.Account != d.Account {
			return "", fmt.Errorf("%s is not a cursor file of %s; give each account its own", d.CursorFile, d.Account)
		}
		return saved.Cursor, nil
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	// "Now" is fixed on disk first, or a restart before the first entry would skip what came between.
	if cursor = d.From; cursor == client.CursorNow {
		err = d.retry(ctx, "find the end of the feed", func() (err error) {
			cursor, err = d.Nodes.FeedEnd(ctx, d.Account)
			return err
		})
		if err != nil {
			return "", err
		}
		return cursor, d.save(cursor)
	}
	return cursor, nil // Not saved, so that a mistyped one can be corrected.
}

func (d deliverer) save(cursor string) error {
	data, err := json.Marshal(position{Account: d.Account, Cursor: cursor})
	if err != nil {
		return err
	}
	return home.WriteFile(d.CursorFile, data, 0o600)
}

func (d deliverer) retry(ctx context.Context, what string, try func() error) error {
	for pause := retryPauseMin; ; pause = min(2*pause, retryPauseMax) {
		err := try()
		if err == nil {
			return nil
		}
		d.Logger.Warn("could not "+what+", and will try again", "why", err)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pause/2 + rand.N(pause/2)):
		}
	}
}

func (d deliverer) deliver(ctx context.Context, entry rest.FeedEntry) error {
	event := Event{Type: typeOf(d.Account, entry), Timestamp: time.UnixMilli(int64(entry.Block.TimeMs)).UTC(), Account: d.Account, Data: entry}
	body, err := json.Marshal(event)
	if err != nil {
		return err
	}
	// The same on every attempt, from every node, so that the server can drop repeats.
	id := "msg_" + wire.Sum("larchmont/webhook/v1", d.Account[:], entry.Block.Hash[:], []byte(entry.Cursor)).String()[:32]
	now := time.Now()
	signature, err := d.signer.Sign(id, now, body)
	if err != nil {
		return err
	}

	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, d.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	// Not through a client, which would follow a redirect with a GET and call the login page's 200 a delivery.
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the server answered %s", response.Status)
	}
	d.Logger.Info("delivered", "type", event.Type, "amount", entry.Amount, "cursor", entry.Cursor)
	return nil
}

func typeOf(account ledger.Address, entry rest.FeedEntry) string {
	switch {
	case entry.Kind == rest.EntryFees:
		return "fees.earned"
	case entry.Kind == rest.EntryWithdrawal:
		return "withdrawal.finalized"
	case entry.Outcome == ledger.Declined:
		return "transfer.declined"
	case entry.Payee == account:
		return "transfer.received"
	}
	return "transfer.sent"
}
