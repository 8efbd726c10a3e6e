package webhook

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const secret = "whsec_bGFyY2htb250IHRlc3Qgc2VjcmV0ISEh"

var shop, rival = ledger.Address{1}, ledger.Address{2}

// chain is a feed whose block at height h pays each of payees[h-1].
type chain struct {
	id     wire.Hash
	payees [][]ledger.Address
	read   chan uint64 // If not nil, it is sent the height at which reading began, once all is read.
	// Blocks below prunedBelow are not held.
	prunedBelow uint64
	// mined has it give only a time for "now", as before the handoff. That time's place turns out to be block 9.
	mined bool
}

func (c chain) ChainID() wire.Hash { return c.id }

func (c chain) Status(context.Context) (rest.Status, error) { return rest.Status{ChainID: c.id}, nil }

func (c chain) NowAt(context.Context, time.Time) (client.Cursor, error) {
	if c.mined {
		return client.Cursor{TimeMs: 9000}, nil
	}
	return client.Cursor{Height: uint64(len(c.payees)) + 1}, nil
}

func (c chain) Resolve(_ context.Context, cursor string) (client.Cursor, error) {
	return client.ParseCursor(strings.Replace(cursor, "@9000", "9-0", 1))
}

func (c chain) FollowEntries(ctx context.Context, accounts []ledger.Address, at client.Cursor, visit visitor) error {
	from := at.Height
	if from < c.prunedBelow {
		return client.ErrHistoryMissing
	}
	for height := max(from, 1); height <= uint64(len(c.payees)); height++ {
		block := ledger.Block{Header: ledger.Header{Height: height}}
		for _, payee := range c.payees[height-1] {
			block.Body.Transfers = append(block.Body.Transfers, ledger.Transfer{Payee: payee, Amount: 1})
			block.Body.Outcomes = append(block.Body.Outcomes, ledger.Applied)
		}
		if err := visit(entriesOf(&block, accounts, at)); err != nil {
			return err
		}
	}
	if c.read != nil {
		c.read <- from
	}
	<-ctx.Done()
	return ctx.Err()
}

func (c chain) CatchUp(ctx context.Context, accounts []ledger.Address, from, _ client.Cursor, visit visitor) error {
	return c.FollowEntries(ctx, accounts, from, visit)
}

type visitor = func([]client.Entry, client.Cursor) error

func entriesOf(block *ledger.Block, accounts []ledger.Address, at client.Cursor) ([]client.Entry, client.Cursor) {
	wanted := func(a ledger.Address) bool { return slices.Contains(accounts, a) }
	return client.Entries(wire.Hash{}, block, at, wanted), client.Cursor{Height: block.Header.Height + 1}
}

type delivery struct {
	rest.WebhookEvent
	id     string
	answer chan int
}

// receiver returns a URL whose deliveries wait until the test answers them.
func receiver(t *testing.T) (string, <-chan delivery) {
	verifier, _ := standardwebhooks.NewWebhook(secret)
	deliveries := make(chan delivery, 4096)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil {
			return
		}
		d := delivery{id: r.Header.Get("webhook-id"), answer: make(chan int, 1)}
		if err := errors.Join(verifier.Verify(body, r.Header), json.Unmarshal(body, &d.WebhookEvent)); err != nil {
			t.Errorf("refused %s: %v", body, err)
		}
		deliveries <- d
		select {
		case status := <-d.answer:
			w.WriteHeader(status)
		case <-r.Context().Done():
		}
	}))
	t.Cleanup(server.Close)
	return server.URL, deliveries
}

func configure(t *testing.T, feed chain, subscriptions ...Subscription) Config {
	file := filepath.Join(t.TempDir(), "cursor")
	return Config{Feed: feed, Subscriptions: subscriptions, CursorFile: file, Logger: slog.New(slog.DiscardHandler)}
}

// launch is [Run], after [Begin] if this is the first start of a feed from "now".
func launch(ctx context.Context, config Config) error {
	if _, err := os.Stat(config.CursorFile + ".queue"); err != nil && config.From == client.CursorNow {
		if err := Begin(ctx, config); errors.Is(err, context.Canceled) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return Run(ctx, config)
}

func start(t *testing.T, config Config) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- launch(ctx, config) }()
	return func() {
		cancel()
		if err := <-ended; err != nil {
			t.Error(err)
		}
	}
}

func TestDeliveryIsSignedInOrderAndAtLeastOnceThroughFailures(t *testing.T) {
	url, deliveries := receiver(t)
	config := configure(t, chain{payees: slices.Repeat([][]ledger.Address{{rival, shop}}, 6)},
		Subscription{shop, url, secret})

	var heights []uint64
	ids := map[string]bool{}
	// Each run ends while its last delivery is unanswered, as a crash would.
	for _, answers := range [][]int{{200, 500, 302, 204, 200, 0}, {200, 200, 0}} {
		stop := start(t, config)
		for _, answer := range answers {
			d := <-deliveries
			heights, ids[d.id] = append(heights, d.Data.Block.Height), d.Type == "transfer.received"
			if answer != 0 {
				d.answer <- answer
			}
		}
		stop()
	}
	if want := []uint64{1, 2, 2, 2, 3, 4, 4, 5, 6}; !slices.Equal(heights, want) || len(ids) != 6 {
		t.Errorf("delivered %v under %d ids; want %v under 6", heights, len(ids), want)
	}
}

func TestADeadEndpointDelaysNoOther(t *testing.T) {
	deadURL, _ := receiver(t)
	url, deliveries := receiver(t)
	var stuck []ledger.Address
	subscriptions := []Subscription{{shop, url, secret}}
	for i := range 1024 {
		stuck = append(stuck, ledger.Address{3, byte(i), byte(i >> 8)})
		subscriptions = append(subscriptions, Subscription{stuck[i], deadURL, secret})
	}
	defer start(t, configure(t, chain{payees: [][]ledger.Address{stuck, {shop}, stuck, {shop}}}, subscriptions...))()
	for _, height := range []uint64{2, 4} {
		d := <-deliveries
		if d.answer <- http.StatusOK; d.Data.Block.Height != height || d.Account != shop {
			t.Errorf("got %+v, want block %d", d.WebhookEvent, height)
		}
	}
}

func TestAQuietShopsCursorKeepsUpAndFitsOnlyItsChain(t *testing.T) {
	feed := chain{id: wire.Hash{1}, payees: make([][]ledger.Address, 3), read: make(chan uint64)}
	config := configure(t, feed, Subscription{shop, "http://127.0.0.1:1", secret})
	for _, want := range []uint64{0, 4} {
		stop := start(t, config)
		if from := <-feed.read; from != want {
			t.Errorf("it read from block %d, want %d", from, want)
		}
		stop()
	}
	before, _ := os.ReadFile(config.CursorFile)
	config.Feed = chain{id: wire.Hash{2}, payees: make([][]ledger.Address, 9)}
	err := Run(t.Context(), config)
	if after, _ := os.ReadFile(config.CursorFile); err == nil || !strings.Contains(err.Error(), "cursor of chain") ||
		!slices.Equal(before, after) {
		t.Errorf("on another chain: %v, and the cursor became %s", err, after)
	}
}

func TestAQueueThatIsOlderThanItsCursorIsRefusedAndNoEventIsSkipped(t *testing.T) {
	feed := chain{payees: [][]ledger.Address{{shop}}, read: make(chan uint64, 1)}
	config := configure(t, feed, Subscription{shop, "http://127.0.0.1:1", secret})
	for range 2 { // With its queue, it starts again.
		stop := start(t, config)
		<-feed.read
		stop()
	}
	if err := os.RemoveAll(config.CursorFile + ".queue"); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ended := make(chan error, 1)
	go func() { ended <- Run(ctx, config) }()
	select {
	case from := <-feed.read:
		cancel()
		t.Errorf("it went on from block %d, past an undelivered event, and ended with %v", from, <-ended)
	case err := <-ended:
		if err == nil || !strings.Contains(err.Error(), "--from") {
			t.Errorf("it ended with %v", err)
		}
	}
}

// The command also ends its first run, and begins another, when its network file gets validators.
func TestANowFromBeforeTheHandoffOutlivesARestartAndPassesOverNoBlock(t *testing.T) {
	early := chain{mined: true, read: make(chan uint64, 1)}
	config := configure(t, early, Subscription{shop, "http://127.0.0.1:1", secret})
	config.From = client.CursorNow
	if err := refusal(t, config, early); err != nil {
		t.Fatal(err)
	}
	feed := chain{payees: make([][]ledger.Address, 20), prunedBelow: 10, read: make(chan uint64, 1)}
	config.Feed = feed
	if err := refusal(t, config, feed); !errors.Is(err, client.ErrHistoryMissing) {
		t.Errorf("with its first block pruned it ended with %v", err)
	}
	feed.prunedBelow = 5
	config.Feed = feed
	defer start(t, config)()
	if from := <-feed.read; from != 9 {
		t.Errorf("with only earlier blocks pruned it read from block %d", from)
	}
}

// After a reboot nothing can say how old those blocks are.
func TestARestartPassesOverNoBlock(t *testing.T) {
	config, feed := unanswered(t, chain{}), chain{payees: make([][]ledger.Address, 10), prunedBelow: 5, read: make(chan uint64, 1)}
	config.Feed = feed
	if err := refusal(t, config, feed); !errors.Is(err, client.ErrHistoryMissing) || !strings.Contains(err.Error(), "delete") {
		t.Errorf("with the first blocks pruned it ended with %v", err)
	} else if _, cursor, _ := strings.Cut(err.Error(), "give --from "); !strings.HasPrefix(cursor, "@") {
		t.Errorf("it names no cursor that would skip nothing: %v", err)
	}
	feed.prunedBelow = 0
	config.Feed = feed
	defer start(t, config)()
	if from := <-feed.read; from != 0 {
		t.Errorf("with an archive it read from block %d", from)
	}
}

// silent is a feed whose nodes are down. It closes asked when it is asked where now is.
type silent struct {
	chain

	asked chan struct{}
}

func (s silent) NowAt(ctx context.Context, _ time.Time) (client.Cursor, error) {
	close(s.asked)
	<-ctx.Done()
	return client.Cursor{}, ctx.Err()
}

func TestARestartBeforeAnyNodeHasAnsweredDoesNotMoveNow(t *testing.T) {
	for _, blocks := range []int{0, 10} {
		config := configure(t, chain{}, Subscription{shop, "http://127.0.0.1:1", secret})
		down := silent{asked: make(chan struct{})}
		config.From, config.Feed = client.CursorNow, down
		stop := start(t, config)
		<-down.asked
		stop()

		read := make(chan uint64)
		var log strings.Builder
		config.Feed, config.Logger = chain{payees: make([][]ledger.Address, blocks), read: read}, slog.New(slog.NewTextHandler(&log, nil))
		stop = start(t, config)
		from := <-read
		if stop(); from != 0 || !strings.Contains(log.String(), "reading begins at the first block") {
			t.Errorf("of %d blocks it read from %d, and logged %q", blocks, from, &log)
		}
	}
}

// refused is a feed that cannot fix "now", and says so after a time.
type refused struct {
	chain
	after time.Duration
}

var errRefused = errors.New("the checkpoint is too old to trust")

func (r refused) NowAt(context.Context, time.Time) (client.Cursor, error) {
	time.Sleep(r.after)
	return client.Cursor{}, errRefused
}

// Its address may have been given out all the same.
func TestABeginningThatIsRefusedKeepsItsMoment(t *testing.T) {
	for _, after := range []time.Duration{0, time.Minute} {
		feed := chain{payees: make([][]ledger.Address, 10), read: make(chan uint64)}
		config := configure(t, feed, Subscription{shop, "http://127.0.0.1:1", secret})
		config.From, config.Feed = client.CursorNow, refused{feed, after}
		race.Bubble(t, func(t *testing.T) {
			if err := launch(t.Context(), config); !errors.Is(err, errRefused) {
				t.Fatal(err)
			}
		})
		config.Feed = feed
		stop := start(t, config)
		if from := <-feed.read; from != 0 {
			t.Errorf("after a refusal that took %s it read from block %d", after, from)
		}
		stop()
	}
}

// unanswered returns the settings of a process whose first run has ended before any node answered.
func unanswered(t *testing.T, feed chain) Config {
	config := configure(t, feed, Subscription{shop, "http://127.0.0.1:1", secret})
	down := silent{feed, make(chan struct{})}
	config.From, config.Feed = client.CursorNow, down
	stop := start(t, config)
	<-down.asked
	stop()
	return config
}

// No node answers a process that has the wrong network file, and the beginning fits any chain.
func TestAFirstRunWithTheWrongNetworkFileLeavesNoCursorOfThatChain(t *testing.T) {
	config := unanswered(t, chain{id: wire.Hash{1}})
	feed := chain{id: wire.Hash{2}, payees: make([][]ledger.Address, 10), read: make(chan uint64, 1)}
	config.Feed = feed
	if err := refusal(t, config, feed); err != nil {
		t.Error(err)
	}
}

// refusal returns why a run did not begin to read, or nil if it did.
func refusal(t *testing.T, config Config, feed chain) error {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ended := make(chan error, 1)
	go func() { ended <- launch(ctx, config) }()
	select {
	case <-feed.read:
		cancel()
		return <-ended
	case err := <-ended:
		return err
	}
}

// A service's command line says `--from now` for good, so a lost cursor would skip all that was paid meanwhile.
func TestALostCursorIsNotReplacedByNow(t *testing.T) {
	feed := chain{payees: make([][]ledger.Address, 3), read: make(chan uint64, 1)}
	config := configure(t, feed, Subscription{shop, "http://127.0.0.1:1", secret})
	config.From = client.CursorNow
	if err := errors.Join(refusal(t, config, feed), refusal(t, config, feed), os.Remove(config.CursorFile)); err != nil {
		t.Fatal(err)
	}
	if err := refusal(t, config, feed); err == nil || !strings.Contains(err.Error(), "--from") {
		t.Errorf("without its cursor it ended with %v", err)
	}
	config.From = client.Cursor{Height: 2}.String()
	if err := refusal(t, config, feed); err != nil {
		t.Errorf("from a cursor that its operator gave: %v", err)
	}
}

func TestAQueueThatMissesItsMarkerIsRefusedAndKept(t *testing.T) {
	feed := chain{payees: [][]ledger.Address{{shop}}, read: make(chan uint64, 1)}
	config := configure(t, feed, Subscription{shop, "http://127.0.0.1:1", secret})
	// The second start moves the event into a table.
	err := errors.Join(refusal(t, config, feed), refusal(t, config, feed))
	markers, _ := filepath.Glob(config.CursorFile + ".queue/marker.manifest.*")
	if err := errors.Join(err, os.Remove(markers[0])); err != nil {
		t.Fatal(err)
	}
	if err := refusal(t, config, feed); err == nil || !strings.Contains(err.Error(), "marker.manifest") {
		t.Errorf("without the marker it ended with %v", err)
	}
	if err := errors.Join(os.WriteFile(markers[0], nil, 0o600), refusal(t, config, feed)); err != nil {
		t.Errorf("with the marker back: %v", err)
	}
}
