package webhook

import (
	"cmp"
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

// chainPause is the time between two tries to learn the nodes' chain.
const chainPause = 2 * time.Second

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
	CatchUp(ctx context.Context, accounts []ledger.Address, from, to client.Cursor, visit func([]client.Entry, client.Cursor) error) error
	ChainID() wire.Hash
	Status(ctx context.Context) (rest.Status, error)
	NowAt(ctx context.Context, asked time.Time) (client.Cursor, error)
	Resolve(ctx context.Context, cursor string) (client.Cursor, error)
}

// Config describes a process's deliveries.
type Config struct {
	Feed          Feed
	Subscriptions []Subscription
	// CursorFile remembers how far the chain has been read, and the queue is a folder beside it. Until
	// the file exists, reading begins after From, which must not be "now": that takes [Begin].
	// An account that is added later begins at the cursor, and one that comes back goes on from where it left.
	CursorFile string
	From       string
	// Asked is optional. It is when [Begin] was asked for, if that was before the call, and must come from [time.Now].
	Asked time.Time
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
	// Queue is the id of the queue that holds the events before Cursor. The first release wrote none.
	Queue string `json:"queue,omitempty"`
	// Queued is how many events had ever been queued. A queue that counts fewer has lost some.
	Queued uint64 `json:"queued"`
	// Revision is that of the queue's label. One that is older may lack a gap.
	Revision uint64 `json:"revision,omitempty"`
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

// Begin makes the cursor file of a feed that begins now. It is a step of its own because [Run] could not tell its
// first start from one after all its files were lost, where "now" would skip what was paid meanwhile.
//
// The moment is saved before any node is asked. If this then fails, both Begin and Run go on from that moment.
func Begin(ctx context.Context, config Config) error {
	f, saved, err := open(config)
	if err != nil {
		return err
	}
	defer f.events.close()
	switch {
	case saved != nil && saved.Cursor == client.CursorNow:
		return f.beginAgain(ctx, saved.Asked)
	case saved != nil:
		return fmt.Errorf("the feed of %s has begun already, and is at %s", f.CursorFile, saved.Cursor)
	case f.events.used:
		return fmt.Errorf("%[1]s is missing, and %[1]s.queue is from an earlier run, so beginning now would skip events; "+
			"%[2]s; to begin afresh, delete the queue", f.CursorFile, ifCursorIsLost)
	}
	now := time.Now()
	asked := now.Add(cmp.Or(f.Asked, now).Sub(now)) // The time of day may have been stepped since.
	if err := f.save(client.CursorNow, &moment{f.Uptime.Boot(now), asked.UnixMilli()}); err != nil {
		return err
	}
	return f.fixNow(ctx, asked)
}

const ifCursorIsLost = "restore the cursor file and its queue from one backup, " +
	"or give --from the cursor of the last event that every server has taken"

// Run delivers until ctx ends.
func Run(ctx context.Context, config Config) error {
	f, saved, err := open(config)
	if err != nil {
		return err
	}
	defer f.events.close()
	if f.dispatcher, err = newDispatcher(config.Subscriptions, f.events, config.Logger); err != nil {
		return err
	}
	if err = f.resume(ctx, saved); err == nil {
		group, running := errgroup.WithContext(ctx)
		group.Go(func() error { return f.dispatcher.run(running) })
		group.Go(func() error { return f.run(running, saved) })
		err = group.Wait()
	}
	if ctx.Err() == nil {
		return err
	}
	return nil
}

type follower struct {
	Config
	events     *queue
	dispatcher *dispatcher
	at         client.Cursor // How far the chain has been read.
	askedMs    int64         // When "now" was asked for before a reboot, by a clock that only the merchant can vouch for.
}

// open returns a follower with its queue, and the cursor file if there is one. The two belong together.
func open(config Config) (*follower, *position, error) {
	events, err := openQueue(config.CursorFile+".queue", config.Logger)
	if err != nil {
		return nil, nil, err
	}
	f := &follower{Config: config, events: events}
	saved, err := f.load()
	if err != nil {
		events.close()
		return nil, nil, err
	}
	return f, saved, nil
}

func (f *follower) load() (none *position, _ error) {
	data, err := os.ReadFile(f.CursorFile)
	if errors.Is(err, fs.ErrNotExist) {
		return none, nil
	}
	var saved position
	if err == nil {
		saved, err = decodePosition(data)
	}
	if err == nil && saved.Cursor != client.CursorNow {
		f.at, err = client.ParseCursor(saved.Cursor)
	}
	if err != nil {
		return nil, fmt.Errorf("read the cursor in %s: %w", f.CursorFile, err)
	}
	if f.events.count < saved.Queued || f.events.label.Revision < saved.Revision || saved.Queue != "" && saved.Queue != f.events.label.ID {
		return nil, fmt.Errorf("%[1]s.queue is missing, older than its cursor, or another cursor's, so events would be "+
			"skipped; restore both from one backup, or move both away and give --from the cursor of the last event "+
			"that every server has taken, or %[2]s if none was waiting", f.CursorFile, saved.Cursor)
	}
	return &saved, nil
}

// resume refuses a run that would skip events, or deliver another chain's.
func (f *follower) resume(ctx context.Context, saved *position) (err error) {
	var cursorChain wire.Hash
	switch {
	case saved == nil && f.From == client.CursorNow:
		return fmt.Errorf("%[1]s is missing, and nothing is announced. For a new feed, first run `larchmont webhooks begin "+
			"--cursor %[1]s`, once. If the file was lost, that would skip events: %[2]s", f.CursorFile, ifCursorIsLost)
	case saved == nil:
		if f.at, err = client.ParseCursor(f.From); err != nil {
			return err
		}
		f.forgetRefusedGaps()
	case saved.Cursor != client.CursorNow: // A moment fits any chain, and a wrong network file may be why no node answered.
		cursorChain = saved.ChainID
	}
	if err := f.checkChain(ctx, cursorChain, f.CursorFile+" is a cursor"); err != nil {
		return err
	}
	if queueChain := f.events.label.ChainID; queueChain != nil {
		return f.checkChain(ctx, *queueChain, f.CursorFile+".queue holds events")
	} else if f.events.count == 0 {
		return nil
	} else if saved == nil || saved.Cursor == client.CursorNow {
		return fmt.Errorf("%s.queue is from an earlier release, and only its cursor file could say of which chain; restore that, "+
			"or delete the queue and give --from the cursor of the last event that every server has taken", f.CursorFile)
	}
	return f.events.bind(cursorChain)
}

// checkChain compares a file's chain, if it names one, with the feed's. Without a network file that waits for a node.
func (f *follower) checkChain(ctx context.Context, stored wire.Hash, what string) error {
	for !stored.IsZero() && f.Feed.ChainID().IsZero() {
		if _, err := f.Feed.Status(ctx); f.Feed.ChainID().IsZero() {
			f.Logger.Warn("nothing is delivered until a node has said which chain it follows", "why", err)
			select {
			case <-time.After(chainPause):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	if ours := f.Feed.ChainID(); !stored.IsZero() && stored != ours {
		return fmt.Errorf("%s of chain %s, not %s; give each chain its own --cursor", what, stored.Short(), ours.Short())
	}
	return nil
}

func (f *follower) run(ctx context.Context, saved *position) (err error) {
	accounts := slices.Collect(maps.Keys(f.dispatcher.accounts))
	if err := errors.Join(f.events.markUsed(), f.events.enrol(accounts)); err != nil {
		return err
	}
	if saved != nil && saved.Cursor == client.CursorNow {
		if err := f.beginAgain(ctx, saved.Asked); err != nil {
			return err
		}
	}
	f.Logger.Info("following the feed", "accounts", len(accounts), "cursor", f.at.String())
	// Before the handoff "now" is only a time, and this waits.
	if f.at, err = f.Feed.Resolve(ctx, f.at.String()); err != nil {
		return err
	}
	if err := f.reconcileAccounts(ctx); err != nil {
		return err
	}
	err = f.Feed.FollowEntries(ctx, accounts, f.at, func(entries []client.Entry, next client.Cursor) error {
		if err := f.enqueue(entries); err != nil {
			return err
		}
		// The cursor moves past empty blocks too, or a quiet shop's would fall behind what nodes keep.
		f.at = next
		return f.save(f.at.String(), nil)
	})
	if errors.Is(err, client.ErrHistoryMissing) && f.at.Height == 0 {
		return fmt.Errorf("%w; or, %s", err, f.howToBeginLater())
	}
	return err
}

func (f *follower) howToBeginLater() string {
	if f.askedMs == 0 {
		return fmt.Sprintf("if nobody can have paid since the first run, delete %[1]s and %[1]s.queue, "+
			"and run `larchmont webhooks begin`", f.CursorFile)
	}
	return fmt.Sprintf("if nobody can have paid before %s, delete %s and give --from %s",
		time.UnixMilli(f.askedMs).UTC().Format(time.RFC3339), f.CursorFile, client.Cursor{TimeMs: f.askedMs})
}

// enqueue returns once the entries' events are durable.
func (f *follower) enqueue(entries []client.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	if err := f.events.bind(f.Feed.ChainID()); err != nil {
		return err
	}
	if err := f.events.push(entries); err != nil {
		return err
	}
	f.dispatcher.wake(entries)
	return f.events.sync()
}

// fixNow replaces the word in the cursor file with that moment's place in the chain.
func (f *follower) fixNow(ctx context.Context, asked time.Time) (err error) {
	if f.at, err = f.Feed.NowAt(ctx, asked); err != nil {
		return fmt.Errorf("%s has the moment at which the feed begins, but not yet its block: %w", f.CursorFile, err)
	}
	return f.save(f.at.String(), nil)
}

// beginAgain fixes a "now" that no node did when it was asked for. The time of day cannot say how long ago that
// was, since it may have been put back. The time since boot can, and after a reboot only the beginning is sure to skip nothing.
func (f *follower) beginAgain(ctx context.Context, asked *moment) error {
	now := time.Now()
	if asked != nil {
		if steppedMs, sameBoot := f.Uptime.Boot(now).SteppedSince(asked.Boot); sameBoot {
			passedMs := now.UnixMilli() - asked.TimeMs - min(steppedMs, 0)
			return f.fixNow(ctx, now.Add(-time.Duration(passedMs)*time.Millisecond))
		}
		f.askedMs = asked.TimeMs
	}
	f.Logger.Warn("the first run ended before any node had said where now is, so reading begins at the first block; " +
		f.howToBeginLater())
	return nil
}

func (f *follower) save(cursor string, asked *moment) error {
	data, err := json.Marshal(position{
		ChainID: f.Feed.ChainID(), Cursor: cursor, Asked: asked, Queue: f.events.label.ID, Queued: f.events.count,
		Revision: f.events.label.Revision,
	})
	if err != nil {
		return err
	}
	return home.WriteFile(f.CursorFile, data, 0o600)
}

func eventOf(chainID wire.Hash, entry client.Entry) rest.WebhookEvent {
	at := time.UnixMilli(int64(entry.Block.TimeMs)).UTC()
	event := rest.WebhookEvent{Timestamp: at, Account: entry.Account, Data: entry.FeedEntry, Grants: entry.GrantUses()}
	event.Movements = rest.Movements(chainID, entry.Account, []rest.FeedEntry{entry.FeedEntry}, false)
	event.Data.Memo = ledger.Unsalted(entry.Memo)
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
