package webhook

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// gap is where some accounts' events end, because a run did not list them. That may have been a slip, such
// as a file that was cut short, so they go on from there once they are listed again.
type gap struct {
	From     string           `json:"from"`
	Accounts []ledger.Address `json:"accounts"`
	// RefusedAt is the cursor at which a run ended because no node had these events. Only a --from of that passes over them.
	RefusedAt string `json:"refused_at,omitempty"`
}

func (g gap) height() uint64 {
	from, _ := client.ParseCursor(g.From) // Filling the gap reports a bad one.
	return from.Height
}

var errGapFilled = errors.New("the gap is filled")

// enrol notes the accounts that were never listed before. They begin at the cursor.
func (q *queue) enrol(accounts []ledger.Address) error {
	known := map[ledger.Address]bool{}
	for _, group := range append([]gap{{Accounts: q.label.Followed}}, q.label.Gaps...) {
		for _, account := range group.Accounts {
			known[account] = true
		}
	}
	_, added := partition(accounts, func(account ledger.Address) bool { return known[account] })
	if len(added) == 0 {
		return nil
	}
	q.label.Followed = append(q.label.Followed, added...)
	return q.saveLabel()
}

// reconcileAccounts opens a gap for the accounts that are no longer listed, and fills those of the ones that are back.
// The cursor must not move until it has.
func (f *follower) reconcileAccounts(ctx context.Context) error {
	label := &f.events.label
	if stay, gone := partition(label.Followed, f.listed); len(gone) > 0 {
		f.Logger.Warn("some accounts are no longer listed; each will go on from here if it is listed again",
			"count", len(gone), "first", gone[0], "cursor", f.at.String())
		label.Followed, label.Gaps = stay, append(label.Gaps, gap{From: f.at.String(), Accounts: gone})
		if err := f.events.saveLabel(); err != nil {
			return err
		}
	}
	var open, due []gap
	for _, g := range label.Gaps {
		back, away := partition(g.Accounts, f.listed)
		if len(away) > 0 {
			open = append(open, gap{From: g.From, Accounts: away})
		}
		if len(back) > 0 {
			due = append(due, gap{From: g.From, Accounts: back})
		}
	}
	// The newest come first, so a refusal leaves only gaps that no node can fill, and its advice passes over no other.
	slices.SortStableFunc(due, func(a, b gap) int { return cmp.Compare(b.height(), a.height()) })
	label.Gaps = slices.Concat(due, open)
	for i, g := range due {
		if err := f.fill(ctx, &label.Gaps[0]); errors.Is(err, client.ErrHistoryMissing) {
			return f.refuseGaps(label.Gaps[:len(due)-i], err)
		} else if !errors.Is(err, errGapFilled) {
			return err
		}
		label.Followed, label.Gaps = append(label.Followed, g.Accounts...), label.Gaps[1:]
		if err := f.events.saveLabel(); err != nil {
			return err
		}
	}
	return nil
}

// refuseGaps marks some of the label's gaps. It saves the cursor too, or a run that began at --from would pass over them when restarted.
func (f *follower) refuseGaps(lost []gap, err error) error {
	if err := f.save(f.at.String(), nil); err != nil {
		return err
	}
	count := 0
	for i := range lost {
		lost[i].RefusedAt = f.at.String()
		count += len(lost[i].Accounts)
	}
	if err := f.events.saveLabel(); err != nil {
		return err
	}
	return fmt.Errorf("%s was last followed at %s: %w; or, to pass over the payments of all accounts that have been away so long "+
		"(%d of those listed), delete %s and give --from %s", lost[0].Accounts[0], lost[0].From, err, count, f.CursorFile, f.at)
}

// fill queues a gap's events as far as the cursor, and then returns [errGapFilled].
func (f *follower) fill(ctx context.Context, g *gap) error {
	from, err := client.ParseCursor(g.From)
	if err != nil {
		return err
	} else if !before(from, f.at) {
		return errGapFilled
	}
	f.Logger.Info("catching up for accounts that are listed again", "count", len(g.Accounts), "cursor", g.From)
	saving := rate.Sometimes{Interval: time.Second} // The label may be large, and a restart only repeats events.
	return f.Feed.CatchUp(ctx, g.Accounts, from, f.at, func(entries []client.Entry, next client.Cursor) (err error) {
		entries = slices.DeleteFunc(entries, func(entry client.Entry) bool {
			past, _ := client.ParseCursor(entry.Cursor) // The client wrote it.
			return before(f.at, past)
		})
		if err := f.enqueue(entries); err != nil {
			return err
		} else if !before(next, f.at) {
			return errGapFilled
		}
		g.From = next.String()
		saving.Do(func() { err = f.events.saveLabel() })
		return err
	})
}

// forgetRefusedGaps follows a refusal's advice: its accounts begin at the cursor, as new ones do, which [queue.enrol] saves.
// Other gaps stay, since --from also replaces a lost cursor.
func (f *follower) forgetRefusedGaps() {
	for i := range f.events.label.Gaps {
		if g := &f.events.label.Gaps[i]; g.RefusedAt == f.at.String() {
			g.Accounts = slices.DeleteFunc(g.Accounts, f.listed)
		}
	}
}

func (f *follower) listed(account ledger.Address) bool { return f.dispatcher.accounts[account] != nil }

func before(a, b client.Cursor) bool {
	return a.Height < b.Height || a.Height == b.Height && a.Index < b.Index
}

func partition(accounts []ledger.Address, test func(ledger.Address) bool) (pass, fail []ledger.Address) {
	for _, account := range accounts {
		if test(account) {
			pass = append(pass, account)
		} else {
			fail = append(fail, account)
		}
	}
	return pass, fail
}
