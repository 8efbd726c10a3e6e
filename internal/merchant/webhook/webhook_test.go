package webhook

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const secret = "whsec_bGFyY2htb250IHRlc3Qgc2VjcmV0ISEh"

// brittleNode serves two entries after the cursor, and breaks off in the middle of the third.
func brittleNode(t *testing.T) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" {
			_ = json.NewEncoder(w).Encode(rest.Status{ChainID: wire.Hash{1}, Rules: rest.RulesUpgraded})
			return
		}
		var after, index int
		_, _ = fmt.Sscanf(r.URL.Query().Get("cursor"), "%d-%d", &after, &index)
		for height := after + 1; height <= after+2; height++ {
			entry, _ := json.Marshal(rest.FeedEntry{Cursor: fmt.Sprint(height, "-1"), Kind: rest.EntryTransfer, Block: rest.BlockRef{Height: uint64(height)}})
			fmt.Fprintf(w, "id: %d-1\ndata: %s\n\n", height, entry)
		}
		fmt.Fprintf(w, "id: %d-1\ndata: {", after+3)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestDeliveryIsSignedInOrderAndAtLeastOnceThroughFailures(t *testing.T) {
	verifier, _ := standardwebhooks.NewWebhook(secret)
	type delivery struct {
		height uint64
		id     string
		answer chan int
	}
	deliveries := make(chan delivery)
	shop := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var event Event
		if err := verifier.Verify(body, r.Header); err != nil || json.Unmarshal(body, &event) != nil || event.Type != "transfer.received" {
			t.Errorf("refused %s: %v", body, err)
		}
		d := delivery{event.Data.Block.Height, r.Header.Get("webhook-id"), make(chan int)}
		deliveries <- d
		w.WriteHeader(<-d.answer)
	}))
	defer shop.Close()
	nodes, _ := client.New(client.Config{URLs: []string{brittleNode(t), brittleNode(t)}})
	config := Config{Nodes: nodes, URL: shop.URL, Secret: secret, CursorFile: filepath.Join(t.TempDir(), "cursor"), Logger: slog.New(slog.DiscardHandler)}

	var heights []uint64
	ids := map[string]uint64{}
	// Each run ends while its last delivery is unanswered, as a crash would.
	for _, answers := range [][]int{{200, 500, 302, 204, 200, 200}, {200, 200, 200}} {
		ctx, crash := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- Run(ctx, config) }()
		for i, answer := range answers {
			d := <-deliveries
			heights, ids[d.id] = append(heights, d.height), d.height
			if i == len(answers)-1 {
				crash()
				if err := <-ended; err != nil {
					t.Fatal(err)
				}
			}
			d.answer <- answer
		}
		crash()
	}
	if want := []uint64{1, 2, 2, 2, 3, 4, 4, 5, 6}; !slices.Equal(heights, want) || len(ids) != 6 {
		t.Errorf("delivered %v under %d ids; want %v under 6", heights, len(ids), want)
	}
}
