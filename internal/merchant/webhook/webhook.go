// Package webhook delivers the finalized entries of many accounts to merchants' servers, as Standard Webhooks.
//
//	nodes --proved entries--> follower --> queue on disk --> a worker for each account --> endpoints
//
// The follower never waits for an endpoint: it syncs each block's events to the queue, and only then
// moves the cursor. An event leaves the queue once its server has taken it. So a crash repeats some
// deliveries, under the same webhook-id, and never skips one.
//
// Each account's events are delivered in order. One that fails is retried for as long as it takes, and
// holds up only its own account. A backlog costs disk, and no memory.
package webhook

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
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

// Feed is where proved entries come from. A [client.Client] is one.
type Feed interface {
	FollowEntries(ctx context.Context, accounts []ledger.Address, from client.Cursor, visit func([]client.Entry, client.Cursor) error) error
	ChainID() wire.Hash
	NowAt(ctx context.Context, asked time.Time) (client.Cursor, error)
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
	// Uptime is optional. It tells how long ago an earlier run asked for "now", whatever has been done to the clock since.
	Uptime clock.Uptime
	Logger *slog.Logger
}

// position is the cursor file. It names the chain, since a cursor would silently fit any other.
type position struct {
	ChainID wire.Hash `json:"chain_id"`
	// Cursor is [client.CursorNow] until some node has said which block that is.
	Cursor string `json:"cursor"`
	// Asked is set only with that word.
	Asked *moment `json:"asked,omitempty"`
	// Queued is how many events had ever been queued. A queue that counts fewer has lost some.
	Queued uint64 `json:"queued"`
}

type moment struct {
	clock.Boot
	TimeMs int64 `json:"time_ms"`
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
	events, err := openQueue(config.CursorFile+".queue", config.Logger)
	if err != nil {
		return err
	}
	defer events.close()
	d, err := newDispatcher(config.Subscriptions, events, config.Logger)
	if err != nil {
		return err
	}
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
	askedMs    int64         // When a run before a reboot asked for "now", by a clock that only the merchant can vouch for.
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
	// Before the handoff "now" is only a time, and this waits.
	if f.at, err = f.Feed.Resolve(ctx, f.at.String()); err != nil {
		return err
	}
	err = f.Feed.FollowEntries(ctx, slices.Collect(maps.Keys(f.dispatcher.accounts)), f.at, f.reader(chainID))
	if errors.Is(err, client.ErrHistoryMissing) && f.at.Height == 0 {
		return fmt.Errorf("%w; or, %s", err, f.howToBeginLater())
	}
	return err
}

func (f *follower) howToBeginLater() string {
	if f.askedMs == 0 {
		return fmt.Sprintf("if nobody can have paid since the first run, delete %[1]s and %[1]s.queue, and give --from now", f.CursorFile)
	}
	return fmt.Sprintf("if nobody can have paid before %s, delete %s and give --from %s",
		time.UnixMilli(f.askedMs).UTC().Format(time.RFC3339), f.CursorFile, client.Cursor{TimeMs: f.askedMs})
}

// reader returns what queues the events of some entries, and then moves the cursor past them.
func (f *follower) reader(chainID wire.Hash) func([]client.Entry, client.Cursor) error {
	return func(entries []client.Entry, next client.Cursor) error {
		if !chainID.IsZero() && chainID != f.Feed.ChainID() {
			return fmt.Errorf("%s is a cursor of chain %s; give each chain its own", f.CursorFile, chainID.Short())
		}
		if err := f.events.push(entries); err != nil {
			return err
		}
		f.dispatcher.wake(entries)
		// The cursor moves past empty blocks too, or a quiet shop's would fall behind what nodes keep.
		if err := f.events.sync(); err != nil {
			return err
		}
		f.at = next
		return f.save(f.at.String(), nil)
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
		from, err = f.beginAgain(ctx, saved.Asked)
		return from, chainID, err // A moment fits any chain, and a wrong network file may be why no node answered.
	}
	return from, saved.ChainID, nil
}

// begin returns the first run's cursor. "Now" goes on disk at once, first as a word, since the nodes may be down,
// and then as a block. Otherwise an early restart would skip what came between.
//
// A run that is refused at once, as with an old checkpoint, has not begun, and takes the word back.
func (f *follower) begin(ctx context.Context) (client.Cursor, error) {
	if f.From != client.CursorNow {
		return client.ParseCursor(f.From)
	}
	asked := time.Now()
	if err := f.save(client.CursorNow, &moment{f.Uptime.Boot(asked), asked.UnixMilli()}); err != nil {
		return client.Cursor{}, err
	}
	saved := time.Now().Round(0) // The monotonic clock stops while a machine sleeps.
	from, err := f.Feed.NowAt(ctx, asked)
	if err != nil {
		if ctx.Err() == nil && time.Since(saved).Abs() < begunAfter {
			err = errors.Join(err, os.Remove(f.CursorFile))
		}
		return from, err
	}
	return from, f.save(from.String(), nil)
}

// beginAgain fixes the "now" of a run that ended before any node had. The time of day cannot say how long ago that
// was, since it may have been put back. The time since boot can, and after a reboot only the beginning is sure to skip nothing.
func (f *follower) beginAgain(ctx context.Context, asked *moment) (client.Cursor, error) {
	now := time.Now()
	if asked != nil {
		if steppedMs, sameBoot := f.Uptime.Boot(now).SteppedSince(asked.Boot); sameBoot {
			passedMs := now.UnixMilli() - asked.TimeMs - min(steppedMs, 0)
			from, err := f.Feed.NowAt(ctx, now.Add(-time.Duration(passedMs)*time.Millisecond))
			if err != nil {
				return from, err
			}
			return from, f.save(from.String(), nil)
		}
		f.askedMs = asked.TimeMs
	}
	f.Logger.Warn("the first run ended before any node had said where now is, so reading begins at the first block; " +
		f.howToBeginLater())
	return client.Cursor{}, nil
}

func (f *follower) save(cursor string, asked *moment) error {
	data, err := json.Marshal(position{ChainID: f.Feed.ChainID(), Cursor: cursor, Asked: asked, Queued: f.events.count})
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
	case len(entry.Steps) > 0:
		event.Type = "bundle.applied"
	case entry.Payee == entry.Account:
		event.Type = "transfer.received"
	default:
		event.Type = "transfer.sent"
	}
	return event
}
