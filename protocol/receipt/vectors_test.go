package receipt_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// This test signs nothing, so it also runs with CGO_ENABLED=0, where another library checks the signatures.
func TestAClientJudgesTheVectorsRightly(t *testing.T) {
	var vectors struct {
		Network network.File
		NowMs   int64 `json:"now_ms"`
		Node    map[string]json.RawMessage
		Valid   []*rest.Receipt
		Invalid map[string]*rest.Receipt
		Retired *rest.Receipt `json:"retired_forgery"`
	}
	text, err := os.ReadFile("testdata/receipts.json")
	if err = errors.Join(err, json.Unmarshal(text, &vectors)); err != nil || len(vectors.Valid)*len(vectors.Invalid) == 0 {
		t.Fatalf("there are no vectors: %v", err)
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = w.Write(vectors.Node[r.RequestURI])
	}))
	defer server.Close()
	verify := func(r *rest.Receipt, store client.CheckpointFile) error {
		now := func() time.Time { return time.UnixMilli(vectors.NowMs) }
		verifier, err := receipt.NewVerifier(receipt.Config{Network: &vectors.Network, Store: store, Now: now})
		if err == nil {
			_, err = verifier.Verify(t.Context(), client.Node{URL: server.URL}, r)
		}
		return err
	}

	store := client.CheckpointFile(t.TempDir() + "/new/checkpoint.json")
	for name, r := range vectors.Invalid {
		if err := verify(r, store); !errors.Is(err, receipt.ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
	// The last takes the checkpoint into a later era, so the second time the others must be renewed.
	for i, r := range append(vectors.Valid, vectors.Valid...) {
		if err := verify(r, store); err != nil {
			t.Errorf("true receipt %d: %v", i, err)
		}
	}
	if err := verify(vectors.Retired, store); !errors.Is(err, receipt.ErrInvalid) {
		t.Errorf("a forgery by retired keys: %v", err)
	}
}
