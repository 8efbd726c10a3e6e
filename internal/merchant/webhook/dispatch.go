package webhook

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	deliveryTimeout    = 15 * time.Second
	idleConnectionsMax = 256
	// filesKept are for the queue, the nodes and the idle connections.
	filesKept        = idleConnectionsMax + 256
	answerBytesMax   = 4 << 10
	answerHeadersMax = 16 << 10
)

// dispatcher runs a worker for each account. They share nothing that a server can hold, so none delays another.
type dispatcher struct {
	accounts  map[ledger.Address]*account // Never changes.
	events    *queue
	log       *slog.Logger
	transport *http.Transport
	due       chan *account // Those whose workers are to run. It has room for all.
	// sockets has an item for each attempt under way. It has room for every account, unless the system allows too few files.
	sockets chan struct{}
}

// socketsFor keeps servers that hang from taking the files that the queue needs.
func socketsFor(accounts int) int {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return accounts
	}
	return int(min(uint64(accounts), files.Cur-min(files.Cur/2, filesKept)))
}

func newDispatcher(subscriptions []Subscription, events *queue, log *slog.Logger) (*dispatcher, error) {
	d := &dispatcher{
		accounts: make(map[ledger.Address]*account, len(subscriptions)), events: events, log: log,
		transport: client.NewTransport(), sockets: make(chan struct{}, socketsFor(len(subscriptions))),
		due: make(chan *account, len(subscriptions)),
	}
	d.transport.MaxIdleConns, d.transport.MaxIdleConnsPerHost = idleConnectionsMax, idleConnectionsMax
	d.transport.IdleConnTimeout, d.transport.MaxResponseHeaderBytes = time.Minute, answerHeadersMax
	keepStatuses(d.transport)
	endpoints := map[string]*endpoint{}
	for _, s := range subscriptions {
		target, err := url.Parse(s.URL)
		if err != nil || target.Scheme != "http" && target.Scheme != "https" {
			return nil, fmt.Errorf("the URL of %s, %q, does not begin http:// or https://", s.Account, client.Redact(s.URL))
		}
		signers, err := parseSecrets(s.Secret)
		if err != nil {
			return nil, fmt.Errorf("the secret of %s: %w", s.Account, err)
		}
		if d.accounts[s.Account] != nil {
			return nil, fmt.Errorf("%s is listed twice; give each account one URL", s.Account)
		}
		if endpoints[s.URL] == nil {
			endpoints[s.URL] = &endpoint{url: s.URL, complaints: rate.Sometimes{Interval: complaintInterval}}
		}
		d.accounts[s.Account] = &account{address: s.Account, endpoint: endpoints[s.URL], signers: signers}
	}
	return d, nil
}

// wake tells the workers of entries that have been queued.
func (d *dispatcher) wake(entries []client.Entry) {
	for i := range entries {
		if a := d.accounts[entries[i].Account]; a.wakes.Add(1) == 1 {
			d.due <- a
		}
	}
}

// wakeBacklog wakes the accounts that an earlier run has left events.
func (d *dispatcher) wakeBacklog() error {
	for address := range d.accounts {
		if event, err := d.events.peek(address, 0); err != nil {
			return err
		} else if event != nil {
			d.wake([]client.Entry{{Account: address}})
		}
	}
	return nil
}

func (d *dispatcher) run(ctx context.Context) error {
	defer d.transport.CloseIdleConnections()
	if cap(d.sockets) < len(d.accounts) {
		d.log.Warn("the limit on open files leaves no socket for each account, so servers that hang can delay others; raise it",
			"sockets", cap(d.sockets), "needed", len(d.accounts)+filesKept)
	}
	workers, running := errgroup.WithContext(ctx)
	workers.Go(d.wakeBacklog)
	for running.Err() == nil {
		select {
		case a := <-d.due:
			workers.Go(func() error {
				rest, err := d.serve(running, a)
				if rest > 0 {
					time.AfterFunc(rest, func() { d.due <- a })
				}
				return err
			})
		case <-running.Done():
		}
	}
	if err := workers.Wait(); err != nil {
		return fmt.Errorf("the queue of events: %w", err)
	}
	return ctx.Err()
}

func (d *dispatcher) post(ctx context.Context, a *account, event *message) error {
	d.sockets <- struct{}{} // Whoever holds one ends with ctx too.
	defer func() { <-d.sockets }()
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
	if err := a.signers.sign(request.Header, event, time.Now()); err != nil {
		return err
	}
	// Not through a client, which would follow a redirect with a GET and call the login page's 200 a delivery.
	response, err := roundTrip(d.transport, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, answerBytesMax) // Only so that the connection can be used again.
	if response.StatusCode/100 != 2 {
		return answerError{response.StatusCode, retryAfter(response.Header)}
	}
	return nil
}
