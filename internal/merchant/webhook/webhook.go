// Package webhook delivers the finalized entries of many accounts to merchants' servers, as Standard Webhooks.
//
//	nodes --proved blocks--> follower --> queue on disk --> dispatcher --> endpoints
//
// The follower never waits for an endpoint: it syncs each block's events to the queue, and only then
// moves the cursor. An event leaves the queue once its server has taken it. So a crash repeats some
// deliveries, under the same webhook-id, and never skips one.
//
// Each account's events are delivered in order. One that fails is retried for as long as it takes, and
// its retries hold up only its own account, and other retries. A backlog costs disk, and no memory.
package webhook

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// begunAfter is how long a first run may take to be refused, before its address may have been given out.
const begunAfter = 5 * time.Second

// Subscription sends one account's events to one URL. Accounts may share a URL.
type Subscription struct {
	Account ledger.Address `json:"account"`
	URL     string         `json:"url"`
	// Secret is "whsec_" and base64.
	Secret string `json:"secret"`
}

// Feed is where proved blocks come from. A [client.Client] is one.
type Feed interface {
	client.FinalChain
	ChainID() wire.Hash
	Resolve(ctx context.Context, cursor string) (client.Cursor, error)
}

// Config describes a process's deliveries.
type Config struct {
	Feed          Feed
	Subscriptions []Subscription
	// CursorFile remembers how far the chain has been read, and the queue is a folder beside it. Until
	// the file exists, reading begins after From. An account that is added later begins at the cursor.
	CursorFile string
	From       string
	// Asked is optional. A process that calls [Run] more than once gives each call the same one, zero at first.
	// It is when the process asked for "now", if it did. It is never saved: a later process could not tell whether
	// the clock has been put back since, and so passes over nothing.
	Asked  *time.Time
	Logger *slog.Logger
}

// position is the cursor file. It names the chain, since a cursor would silently fit any other.
type position struct {
	ChainID wire.Hash `json:"chain_id"`
	// Cursor is [client.CursorNow] until some node has said which block that is.
	Cursor string `json:"cursor"`
	// Queued is how many events had ever been queued. A queue that counts fewer has lost some.
	Queued uint64 `json:"queued"`
}

// decodePosition refuses any other file, which the next save would replace. It might be a key.
func decodePosition(data []byte) (saved position, _ error) {
	var marks struct {
		ChainID *wire.Hash `json:"chain_id"`
		Cursor  *string    `json:"cursor"`
	}
	if err := json.Unmarshal(data, &marks); err != nil {
		return saved, err
	} else if marks.ChainID == nil || marks.Cursor == nil {
		return saved, errors.New("it is some other file; give the cursor a file of its own")
	}
	err := json.Unmarshal(data, &saved)
	return saved, err
}

// Run delivers until ctx ends.
func Run(ctx context.Context, config Config) error {
	events, err := openQueue(config.CursorFile + ".queue")
	if err != nil {
		return err
	}
	defer events.close()
	d, err := newDispatcher(config.Subscriptions, events, config.Logger)
	if err != nil {
		return err
	}
	config.Asked = cmp.Or(config.Asked, new(time.Time))
	f := follower{Config: config, events: events, dispatcher: d}
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return d.run(running) })
	group.Go(func() error { return f.run(running) })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

type follower struct {
	Config
	events     *queue
	dispatcher *dispatcher
	at         client.Cursor // How far the chain has been read.
}

func (f *follower) run(ctx context.Context) (err error) {
	var chainID wire.Hash
	if f.at, chainID, err = f.resume(ctx); err != nil {
		return err
	}
	if err := f.events.markUsed(); err != nil {
		return err
	}
	f.Logger.Info("following the feed", "accounts", len(f.Subscriptions), "cursor", f.at.String())
	if !f.Asked.IsZero() {
		return client.FollowSince(ctx, f.Feed, f.Logger, f.at.Height, *f.Asked, f.reader(ctx, chainID))
	}
	err = f.Feed.FollowBlocks(ctx, f.at.Height, f.reader(ctx, chainID))
	if errors.Is(err, client.ErrHistoryMissing) && f.at.Height == 0 {
		return fmt.Errorf("%w; or, if nobody can have paid since the first run, delete %[2]s and %[2]s.queue, "+
			"and give --from now", err, f.CursorFile)
	}
	return err
}

// reader returns what queues the events of some blocks, and then moves the cursor past them.
func (f *follower) reader(ctx context.Context, chainID wire.Hash) func([]ledger.Block) error {
	return func(blocks []ledger.Block) error {
		if !chainID.IsZero() && chainID != f.Feed.ChainID() {
			return fmt.Errorf("%s is a cursor of chain %s; give each chain its own", f.CursorFile, chainID.Short())
		}
		for i := range blocks {
			entries := client.Entries(f.Feed.ChainID(), &blocks[i], f.at, f.dispatcher.serves)
			if err := f.events.push(entries); err != nil {
				return err
			}
			f.dispatcher.wake(ctx, entries)
		}
		// The cursor moves past empty blocks too, or a quiet shop's would fall behind what nodes keep.
		if err := f.events.sync(); err != nil {
			return err
		}
		f.at = client.Cursor{Height: blocks[len(blocks)-1].Header.Height + 1}
		return f.save(f.at.String())
	}
}

// resume returns where to read from, and the chain of the cursor file if there is one.
func (f *follower) resume(ctx context.Context) (from client.Cursor, chainID wire.Hash, _ error) {
	data, err := os.ReadFile(f.CursorFile)
	if errors.Is(err, fs.ErrNotExist) {
		if f.From == client.CursorNow && f.events.used {
			return from, chainID, fmt.Errorf("%[1]s is missing, and %[1]s.queue is from an earlier run, so beginning "+
				"now would skip events; restore both from one backup, or give --from the cursor of the last event "+
				"that every server has taken; to begin afresh, delete the queue", f.CursorFile)
		}
		from, err = f.begin(ctx)
		return from, chainID, err
	}
	var saved position
	if err == nil {
		saved, err = decodePosition(data)
	}
	if err == nil && saved.Cursor != client.CursorNow {
		from, err = client.ParseCursor(saved.Cursor)
	}
	if err != nil {
		return from, chainID, fmt.Errorf("read the cursor in %s: %w", f.CursorFile, err)
	}
	if f.events.count < saved.Queued {
		return from, chainID, fmt.Errorf("%[1]s.queue is missing, or older than its cursor, so events would be "+
			"skipped; restore both from one backup, or delete %[1]s and give --from the cursor of the last event "+
			"that every server has taken", f.CursorFile)
	}
	if saved.Cursor == client.CursorNow {
		f.Logger.Warn("the first run ended before any node had said where now is, so reading begins at the first block; " +
			"if nobody can have paid since, delete the cursor and its queue to begin afresh")
		return from, chainID, nil // The beginning fits any chain, and a wrong network file may be why no node answered.
	}
	return from, saved.ChainID, nil
}

// begin returns the first run's cursor. "Now" goes on disk at once, first as a word, since the nodes may be down,
// and then as a block. Otherwise an early restart would skip what came between.
//
// A run that is refused at once, as with an old checkpoint, has not begun, and takes the word back.
func (f *follower) begin(ctx context.Context) (client.Cursor, error) {
	if f.From != client.CursorNow {
		return f.Feed.Resolve(ctx, f.From)
	}
	*f.Asked = time.Now()
	if err := f.save(client.CursorNow); err != nil {
		return client.Cursor{}, err
	}
	saved := time.Now().Round(0) // The monotonic clock stops while a machine sleeps.
	from, err := f.Feed.Resolve(ctx, client.CursorNow)
	if err != nil {
		if ctx.Err() == nil && time.Since(saved).Abs() < begunAfter {
			err = errors.Join(err, os.Remove(f.CursorFile))
		}
		return from, err
	}
	return from, f.save(from.String())
}

func (f *follower) save(cursor string) error {
	data, err := json.Marshal(position{ChainID: f.Feed.ChainID(), Cursor: cursor, Queued: f.events.count})
	if err != nil {
		return err
	}
	return home.WriteFile(f.CursorFile, data, 0o600)
}

func eventOf(entry client.Entry) rest.WebhookEvent {
	at := time.UnixMilli(int64(entry.Block.TimeMs)).UTC()
	event := rest.WebhookEvent{Timestamp: at, Account: entry.Account, Data: entry.FeedEntry}
	switch {
	case entry.Kind == rest.EntryFees:
		event.Type = "fees.earned"
	case entry.Kind == rest.EntryWithdrawal:
		event.Type = "withdrawal.finalized"
	case entry.Outcome == ledger.Declined:
		event.Type = "transfer.declined"
	case entry.Payee == entry.Account:
		event.Type = "transfer.received"
	default:
		event.Type = "transfer.sent"
	}
	return event
}
