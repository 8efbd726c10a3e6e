package webhook

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestACursorReplacesNoOtherFile(t *testing.T) {
	for _, text := range []string{`{"address": "", "ciphertext": "00"}`, `{"chain_id": "` + strings.Repeat("0", 64) + `"}`, "null"} {
		config := configure(t, chain{payees: make([][]ledger.Address, 3), read: make(chan uint64)}, Subscription{shop, "http://127.0.0.1:1", secret})
		if err := os.WriteFile(config.CursorFile, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			select {
			case <-config.Feed.(chain).read:
				cancel()
			case <-ctx.Done():
			}
		}()
		err := Run(ctx, config)
		cancel()
		if kept, _ := os.ReadFile(config.CursorFile); err == nil || string(kept) != text {
			t.Errorf("%s became %s, and the run ended with %v", text, kept, err)
		}
	}
}

func TestThePasswordInAURLIsSent(t *testing.T) {
	given := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		user, password, _ := r.BasicAuth()
		given <- user + ":" + password
	}))
	defer server.Close()
	url := strings.Replace(server.URL, "//", "//shop:sesame@", 1)
	defer start(t, configure(t, chain{payees: [][]ledger.Address{{shop}}}, Subscription{shop, url, secret}))()
	if got := <-given; got != "shop:sesame" {
		t.Errorf("the server was given %q", got)
	}
}
