package webhook

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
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

func (m minutely) NowAt(ctx context.Context, asked time.Time) (client.Cursor, error) {
	if m.down {
		<-ctx.Done()
	}
	return client.Cursor{Height: uint64(asked.Sub(m.genesis)/time.Minute) + 1}, ctx.Err()
}

func (m minutely) FinalBlock(_ context.Context, height uint64) (*ledger.Block, error) {
	at := m.genesis.Add(time.Duration(height)*time.Minute - m.skew)
	return &ledger.Block{Header: ledger.Header{Height: height, TimeMs: uint64(at.UnixMilli())}}, nil
}

func (m minutely) FollowEntries(ctx context.Context, accounts []ledger.Address, at client.Cursor, visit visitor) error {
	from := max(at.Height, 1)
	for time.Sleep(time.Second); ctx.Err() == nil; time.Sleep(time.Second) {
		if from <= m.height() {
			block, _ := m.FinalBlock(ctx, from)
			if err := visit(entriesOf(block, accounts, at)); err != nil {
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
	race.Bubble(t, func(t *testing.T) {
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

// A liar's old block fixes no "now", so the first run ends with none. The next must find that run's moment, and not the beginning.
func TestWebhooksThatHeardNoHonestNodeBeforeARestartBeginWhereTheyWereAskedTo(t *testing.T) {
	for _, putBack := range []time.Duration{0, 3 * time.Hour} {
		race.Bubble(t, func(t *testing.T) {
			feed := minutely{genesis: time.Now().Add(-1000 * time.Minute), read: map[uint64]bool{}, down: true}
			config := configure(t, chain{}, Subscription{shop, "http://127.0.0.1:1", secret})
			config.From, config.Uptime = client.CursorNow, func() (string, time.Duration) { return "boot", time.Since(feed.genesis) }
			for range 2 {
				config.Feed = feed
				stop := start(t, config)
				time.Sleep(10 * time.Minute)
				stop()
				// The test's clock cannot go back, so the boot and the chain do.
				feed.down, feed.genesis = false, feed.genesis.Add(-putBack)
			}
			if feed.read[1000] || !feed.read[1001] || !feed.read[1019] {
				t.Errorf("with its clock put back by %s it read %v", putBack, feed.read)
			}
		})
	}
}
