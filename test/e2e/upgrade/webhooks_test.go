//go:build e2e

package upgrade

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
)

// till is a merchant's server. It refuses the release's webhooks, so that they stay in its queue.
type till struct {
	account, command string

	mu   sync.Mutex
	open bool
	// refused and taken hold the bodies by their webhook-id.
	refused, taken map[string]string
}

func (t *till) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	t.mu.Lock()
	defer t.mu.Unlock()
	if id := r.Header.Get("webhook-id"); t.open {
		t.taken[id] = string(body)
	} else {
		t.refused[id] = string(body)
		w.WriteHeader(http.StatusServiceUnavailable)
	}
}

// queueWebhooks starts the release's webhooks for the busiest merchant, and stops them once they have events to retry.
func (r *rollout) queueWebhooks() *till {
	t := &till{account: r.Accounts.Merchants[0].String(), refused: map[string]string{}, taken: map[string]string{}}
	server := httptest.NewServer(t)
	r.Cleanup(server.Close)
	t.command = fmt.Sprintf("webhooks --account %s --url %s --secret secret --cursor cursor --network network.json --node %s",
		t.account, server.URL, r.URLs[r.upgraded[0]])
	defer r.daemon(r.from, t.command)()
	r.await("the release has tried a webhook", func() error {
		t.mu.Lock()
		defer t.mu.Unlock()
		if len(t.refused) == 0 {
			return io.ErrNoProgress
		}
		return nil
	})
	return t
}

// deliverWebhooks resumes the queue with this source. It must deliver each event that was refused under the same id,
// and each payment up to a height under exactly one.
func (r *rollout) deliverWebhooks(t *till, finalHeight uint64) {
	var paid []string
	for height := range finalHeight + 1 {
		block, _, err := r.API.Block(r.Context(), r.upgraded[0], fmt.Sprint(height))
		r.must(err)
		for _, transfer := range block.Transfers {
			if transfer.Payee == t.account && transfer.Outcome == "applied" {
				paid = append(paid, transfer.ID)
			}
		}
	}
	t.mu.Lock()
	t.open = true
	t.mu.Unlock()
	defer r.daemon(r.current, t.command)()
	r.await("the queue is delivered", func() error { return t.hasTaken(paid) })
	r.Logf("the webhooks of %d payments were delivered", len(paid))
}

func (t *till) hasTaken(paid []string) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id := range t.refused {
		if t.taken[id] == "" {
			return fmt.Errorf("event %s has not come again", id)
		}
	}
	for _, transfer := range paid {
		events := 0
		for _, body := range t.taken {
			if strings.Contains(body, transfer) {
				events++
			}
		}
		if events != 1 {
			return fmt.Errorf("transfer %s has %d events", transfer, events)
		}
	}
	return nil
}
