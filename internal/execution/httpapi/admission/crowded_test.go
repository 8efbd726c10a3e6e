package admission

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
)

// unansweredAmong makes so many calls at once, at a node with room for about ten. It returns an error if one gets no answer.
func unansweredAmong(t *testing.T, calls int) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	fates := make(chan error, 2*calls) // Nil for a call that has reached the handler, or been answered.
	g := New(Config{MemoryBytes: 12 * connectionBytes, Logger: slog.New(slog.DiscardHandler)})
	running.Go(func() {
		_ = g.Serve(ctx, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { fates <- nil; <-ctx.Done() }), listener)
	})
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	for range calls {
		running.Go(func() {
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+listener.Addr().String(), nil)
			response, err := client.Do(request)
			if err == nil {
				_ = response.Body.Close()
			}
			fates <- err
		})
		if err := <-fates; err != nil {
			return err
		}
	}
	return nil
}

func TestKnownIssueACallBeyondTheBudgetIsClosedAndNotToldBusy(t *testing.T) {
	if err := unansweredAmong(t, 8); err != nil {
		t.Fatal(err)
	}
	knownissue.Shows(t, unansweredAmong(t, 20))
}
