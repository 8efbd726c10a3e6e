package webhook

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// minutely is a feed that has made a block each minute, by a clock that is skew behind ours. Each takes a second to read.
type minutely struct {
	chain

	genesis time.Time
	skew    time.Duration
	read    map[uint64]bool
	down    bool
}

func (m minutely) height() uint64 { return uint64(time.Since(m.genesis) / time.Minute) }

func (m minutely) Resolve(ctx context.Context, _ string) (client.Cursor, error) {
	height, err := m.FinalHeight(ctx)
	return client.Cursor{Height: height + 1}, err
}

func (m minutely) FinalHeight(ctx context.Context) (uint64, error) {
	if m.down {
		<-ctx.Done()
	}
	return m.height(), ctx.Err()
}

func (m minutely) FinalBlock(_ context.Context, height uint64) (*ledger.Block, error) {
	at := m.genesis.Add(time.Duration(height)*time.Minute - m.skew)
	return &ledger.Block{Header: ledger.Header{Height: height, TimeMs: uint64(at.UnixMilli())}}, nil
}

func (m minutely) FollowBlocks(ctx context.Context, from uint64, visit func([]ledger.Block) error) error {
	from = max(from, 1)
	for time.Sleep(time.Second); ctx.Err() == nil; time.Sleep(time.Second) {
		if from <= m.height() {
			block, _ := m.FinalBlock(ctx, from)
			if err := visit([]ledger.Block{*block}); err != nil {
				return err
			}
			m.read[from] = true
			from++
		}
	}
	return ctx.Err()
}

// outage is a process that begins with "now" at block 1,000, is stopped after five minutes, and is off for two hours, or longer.
type outage struct {
	fast, longer          time.Duration // Its clock is fast at first.
	corrected, unanswered bool
}

// missed returns an error if some block that was made after the process began was never read.
func (o outage) missed(t *testing.T) (err error) {
	synctest.Test(t, func(t *testing.T) {
		feed := minutely{
			genesis: time.Now().Add(-1000 * time.Minute), skew: o.fast, read: map[uint64]bool{},
			down: o.unanswered,
		}
		config := configure(t, chain{}, Subscription{shop, "http://127.0.0.1:1", secret})
		config.From = client.CursorNow
		run := func(span time.Duration) {
			config.Feed = feed
			defer start(t, config)()
			time.Sleep(span)
		}
		run(5 * time.Minute)
		time.Sleep(2*time.Hour + o.longer)
		if feed.down = false; o.corrected {
			// The test's clock cannot go back, so the chain and any time that was saved are moved ahead of it.
			var saved map[string]any
			data, err := os.ReadFile(config.CursorFile)
			if err = errors.Join(err, json.Unmarshal(data, &saved)); err != nil {
				t.Fatal(err)
			}
			feed.skew = 0
			for name, value := range saved {
				if ms, ok := value.(float64); ok && strings.HasSuffix(name, "_ms") {
					saved[name] = int64(ms) + o.fast.Milliseconds()
				}
			}
			data, _ = json.Marshal(saved)
			if err := os.WriteFile(config.CursorFile, data, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		// A short run comes first. By the next the clock has passed the moment that was saved.
		run(time.Millisecond)
		time.Sleep(time.Hour)
		run(30 * time.Minute)
		for height := uint64(1001); height < feed.height() && err == nil; height++ {
			if !feed.read[height] {
				err = fmt.Errorf("%+v: it never read block %d", o, height)
			}
		}
	})
	return err
}

func TestAClockThatWasHoursAheadLosesNoPaymentAcrossARestart(t *testing.T) {
	for _, o := range []outage{
		{},
		{unanswered: true},
		{fast: 3 * time.Hour, corrected: true},
		{fast: 3 * time.Hour, unanswered: true},
		{fast: 3 * time.Hour, corrected: true, unanswered: true},
		{fast: 3 * time.Hour, longer: 2 * time.Hour, corrected: true},
	} {
		if err := o.missed(t); err != nil {
			t.Error(err)
		}
	}
}

func TestAClockThatIsPutBackBeforeAnyBlockWasProvedLosesNoPayment(t *testing.T) {
	if err := (outage{fast: 3 * time.Hour, longer: 2 * time.Hour, corrected: true, unanswered: true}).missed(t); err != nil {
		t.Error(err)
	}
}

// early is a feed of which only a liar answers. It names block 1 as the newest, and gives no later one.
type early struct{ minutely }

func (early) Resolve(context.Context, string) (client.Cursor, error) {
	return client.Cursor{Height: 2}, nil
}

func (early) FinalHeight(context.Context) (uint64, error) { return 1, nil }

func (early) FollowBlocks(ctx context.Context, _ uint64, _ func([]ledger.Block) error) error {
	<-ctx.Done()
	return ctx.Err()
}

// withheld is a feed whose honest nodes have pruned the first 500 blocks, beside a liar that says it is busy.
type withheld struct{ minutely }

func (w withheld) FollowBlocks(ctx context.Context, from uint64, visit func([]ledger.Block) error) error {
	if from < 500 {
		return early(w).FollowBlocks(ctx, from, visit)
	}
	return w.minutely.FollowBlocks(ctx, from, visit)
}

func TestKnownIssueALiarHoldsUpWebhooksThatHeardNoOtherNodeBeforeARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := minutely{genesis: time.Now().Add(-1000 * time.Minute), read: map[uint64]bool{}}
		heldAfter := func(first Feed) error {
			config := configure(t, chain{}, Subscription{shop, "http://127.0.0.1:1", secret})
			config.From = client.CursorNow
			for _, config.Feed = range []Feed{first, withheld{feed}} {
				clear(feed.read)
				stop := start(t, config)
				time.Sleep(10 * time.Minute)
				stop()
			}
			if len(feed.read) == 0 {
				return errors.New("in ten minutes beside honest nodes it read no block")
			}
			return nil
		}
		if err := heldAfter(withheld{feed}); err != nil {
			t.Fatalf("control, when they answered the first run too: %v", err)
		}
		knownissue.Shows(t, heldAfter(early{feed}))
	})
}
