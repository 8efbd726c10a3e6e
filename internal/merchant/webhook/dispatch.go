package webhook

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	deliveryTimeout = 15 * time.Second
	retryPauseMin   = 250 * time.Millisecond
	retryPauseMax   = 5 * time.Minute
	// complaintInterval is the least time between two warnings about one endpoint.
	complaintInterval  = 10 * time.Second
	idleConnectionsMax = 256
	answerBytesMax     = 4 << 10
	answerHeadersMax   = 16 << 10
)

// dispatcher carries out what its schedule decides. Only the goroutine of run touches the schedule.
type dispatcher struct {
	accounts  map[ledger.Address]*account // Never changes.
	schedule  schedule
	events    *queue
	log       *slog.Logger
	transport *http.Transport

	woken   chan []client.Entry
	rested  chan *account
	results chan result
}

// result is how one attempt for an account ended.
type result struct {
	account *account
	empty   bool   // It had no event.
	more    bool   // Another follows the one that was tried.
	next    uint64 // The number from which to look next time.
	refusal error  // Why the endpoint did not take the event.
	fatal   error  // Why the queue cannot be used.
}

func newDispatcher(subscriptions []Subscription, events *queue, log *slog.Logger) (*dispatcher, error) {
	d := &dispatcher{
		accounts: make(map[ledger.Address]*account, len(subscriptions)), events: events, log: log,
		woken: make(chan []client.Entry), rested: make(chan *account), results: make(chan result),
		transport: client.NewTransport(),
	}
	d.transport.MaxIdleConns, d.transport.MaxIdleConnsPerHost = idleConnectionsMax, idleConnectionsMax
	d.transport.IdleConnTimeout, d.transport.MaxResponseHeaderBytes = time.Minute, answerHeadersMax
	endpoints, servers := map[string]*endpoint{}, map[string]*server{}
	for _, s := range subscriptions {
		target, err := url.Parse(s.URL)
		if err != nil || target.Scheme != "http" && target.Scheme != "https" {
			return nil, fmt.Errorf("the URL of %s, %q, does not begin http:// or https://", s.Account, s.URL)
		}
		signer, err := standardwebhooks.NewWebhook(s.Secret)
		if err != nil || s.Secret == "" {
			return nil, fmt.Errorf("the secret of %s must be whsec_ and base64", s.Account)
		}
		if d.serves(s.Account) {
			return nil, fmt.Errorf("%s is listed twice; give each account one URL", s.Account)
		}
		if servers[target.Host] == nil {
			servers[target.Host] = new(server)
		}
		if endpoints[s.URL] == nil {
			endpoints[s.URL] = &endpoint{url: s.URL, server: servers[target.Host]}
		}
		a := &account{address: s.Account, endpoint: endpoints[s.URL], signer: signer}
		d.accounts[s.Account] = a
		d.schedule.wake(a) // An earlier run may have left it events.
	}
	return d, nil
}

func (d *dispatcher) serves(address ledger.Address) bool { return d.accounts[address] != nil }

// wake tells the dispatcher of entries that have been queued.
func (d *dispatcher) wake(ctx context.Context, entries []client.Entry) { send(ctx, d.woken, entries) }

func send[T any](ctx context.Context, to chan<- T, value T) {
	select {
	case to <- value:
	case <-ctx.Done():
	}
}

func (d *dispatcher) run(ctx context.Context) error {
	var attempts sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer d.transport.CloseIdleConnections()
	defer attempts.Wait()
	defer cancel()
	for {
		for a := d.schedule.start(); a != nil; a = d.schedule.start() {
			attempts.Go(func() { send(ctx, d.results, d.attempt(ctx, a)) })
		}
		select {
		case entries := <-d.woken:
			for i := range entries {
				d.schedule.wake(d.accounts[entries[i].Account])
			}
		case a := <-d.rested:
			d.schedule.line(a)
		case r := <-d.results:
			if r.fatal != nil {
				return fmt.Errorf("the queue of events: %w", r.fatal)
			}
			if d.schedule.finish(r); r.refusal != nil {
				d.retryLater(ctx, r.account, r.refusal)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (d *dispatcher) retryLater(ctx context.Context, a *account, why error) {
	if time.Since(a.endpoint.complained) > complaintInterval {
		a.endpoint.complained = time.Now()
		d.log.Warn("could not deliver, and will try again", "account", a.address, "why", why)
	}
	a.pause = min(max(2*a.pause, retryPauseMin), retryPauseMax)
	time.AfterFunc(a.pause/2+rand.N(a.pause/2), func() { send(ctx, d.rested, a) })
}

// attempt tries to deliver an account's first event.
func (d *dispatcher) attempt(ctx context.Context, a *account) result {
	event, more, err := d.events.peek(a.address, a.next)
	if err != nil || event == nil {
		return result{account: a, empty: true, next: a.next, fatal: err}
	}
	if err := d.post(ctx, a, event); err != nil {
		return result{account: a, next: event.number, refusal: err}
	}
	d.log.Info("delivered", "account", a.address, "id", event.id)
	return result{account: a, more: more, next: event.number + 1, fatal: d.events.remove(a.address, event.number)}
}

func (d *dispatcher) post(ctx context.Context, a *account, event *message) error {
	now := time.Now()
	signature, err := a.signer.Sign(event.id, now, event.body)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, a.endpoint.url, bytes.NewReader(event.body))
	if err != nil {
		return err
	}
	if user := request.URL.User; user != nil { // Only a client would do this by itself.
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, event.id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	// Not through a client, which would follow a redirect with a GET and call the login page's 200 a delivery.
	response, err := d.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, answerBytesMax) // Only so that the connection can be used again.
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the server answered %d", response.StatusCode)
	}
	return nil
}
