package cli

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestTheReceiptCommandsPassOverForgeries(t *testing.T) {
	var vectors struct {
		Network network.File
		Valid   []rest.Receipt
		Invalid map[string]rest.Receipt
	}
	text, err := os.ReadFile("../../protocol/receipt/testdata/receipts.json")
	if err = errors.Join(err, json.Unmarshal(text, &vectors)); err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	write := func(name, text string) string {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return filepath.Join(dir, name)
	}
	encode := func(value any) string {
		text, _ := json.Marshal(value)
		return string(text)
	}
	node := func(answer string) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(answer)) }))
		t.Cleanup(server.Close)
		return "--node=" + server.URL
	}
	run := func(args ...string) (string, error) {
		cmd, output := receiptCommand(), new(strings.Builder)
		cmd.PersistentFlags().Bool("json", false, "")
		cmd.SilenceUsage, cmd.SilenceErrors = true, true
		cmd.SetArgs(append(args, "--checkpoint", filepath.Join(dir, "checkpoint.json")))
		cmd.SetOut(output)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := cmd.ExecuteContext(ctx)
		return strings.TrimSpace(output.String()), err
	}

	staleFile := "--network=" + write("stale.json", encode(vectors.Network))
	vectors.Network.CheckpointLifetimeMs = 1 << 42 // The vectors are dated 1970.
	file := "--network=" + write("network.json", encode(vectors.Network))
	id, good := vectors.Valid[0].ID.String(), encode(vectors.Valid[0])
	liars := []string{node(encode(vectors.Valid[1])), node(strings.Replace(good, `"applied"`, `"declined"`, 1))}
	if got, err := run("get", id, liars[0], liars[1], node(good)); err != nil || got != good {
		t.Errorf("with no network file it printed %.200s, %v", got, err)
	}
	unsigned := vectors.Invalid["two thirds of the heads"]
	if got, err := run("get", unsigned.ID.String(), file, node(encode(unsigned))); !errors.Is(err, receipt.ErrInvalid) || got != "" {
		t.Errorf("from a minority of the stake it printed %.200s, %v", got, err)
	}
	if got, err := run("get", id, file, liars[0], liars[1], node(good)); err != nil || got != good {
		t.Errorf("it printed %.200s, %v", got, err)
	}
	frozen := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	t.Cleanup(frozen.Close)
	// Asked in turn, these would outlast the deadline.
	if got, err := run("get", id, file, "--node="+strings.Repeat(frozen.URL+",", 99)+frozen.URL, node(good)); err != nil || got != good {
		t.Errorf("behind frozen nodes it printed %.200s, %.200v", got, err)
	}

	if _, err := run("verify", write("good.json", good), file); err != nil {
		t.Error(err)
	}
	if _, err := run("verify", write("good.json", good), staleFile); !errors.Is(err, receipt.ErrStale) {
		t.Errorf("from a network file that is decades old: %v", err)
	}
	// The exit code says only that this is no proof of payment. The output says that the receipt is true.
	said, err := run("verify", write("declined.json", encode(vectors.Valid[1])), file, "--json")
	if exit, ok := errors.AsType[exitError](err); !ok || exit.code != exitRejected ||
		!strings.Contains(said, `"verified":true`) || !strings.Contains(said, `"outcome":"declined"`) {
		t.Errorf("of a declined transfer it said %s, and %v", said, err)
	}
	twoAmounts := strings.Replace(good, `"amount":"50"`, `"amount":"5000","Amount":"50"`, 1)
	for _, text := range []string{twoAmounts, encode(vectors.Valid[2])} {
		_, err := run("verify", write("no.json", text), file)
		if exit, ok := errors.AsType[exitError](err); !ok || exit.code != exitRejected {
			t.Errorf("%.300s: %v", text, err)
		}
	}
}
