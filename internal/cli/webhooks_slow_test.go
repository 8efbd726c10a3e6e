//go:build slow

package cli

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// Only a process that knows the validators asks for their eras.
func TestWebhooksTakeUpTheNetworkFileOnceItHasValidators(t *testing.T) {
	var vectors struct{ Network network.File }
	data, err := os.ReadFile("../../protocol/receipt/testdata/receipts.json")
	if err = errors.Join(err, json.Unmarshal(data, &vectors)); err != nil {
		t.Fatal(err)
	}
	dir, current, early := t.TempDir(), vectors.Network, vectors.Network
	early.Handoff, current.Handoff.Beacon.TimeMs = nil, uint64(time.Now().UnixMilli())
	install := func(file *network.File) {
		data, err := json.Marshal(file)
		if err = errors.Join(err, os.WriteFile(filepath.Join(dir, "network.json"), data, 0o600)); err != nil {
			t.Error(err)
		}
	}
	install(&early)

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
	defer cancel()
	var replace sync.Once
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		replace.Do(func() { install(&current) })
		var answer any = rest.Status{ChainID: early.ChainID(), Rules: rest.RulesUpgraded, Phase: rest.PhaseWork}
		if r.URL.Path == "/v1/eras" {
			cancel()
		} else if r.URL.Path != "/v1/status" {
			w.WriteHeader(http.StatusConflict)
			answer = rest.NewProblem(rest.CodeNoFinalityYet, "")
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	defer node.Close()
	line := []string{"webhooks", "--account", ledger.Address{1}.String(), "--url", node.URL, "--node", node.URL, "--from", "now"}
	for _, flag := range []string{"network", "checkpoint", "secret", "cursor"} {
		line = append(line, "--"+flag, filepath.Join(dir, flag+".json"))
	}
	// This is what `webhooks begin` leaves if no node names a head.
	begun := `{"chain_id": "` + early.ChainID().String() + `", "cursor": "now"}`
	if err := os.WriteFile(filepath.Join(dir, "cursor.json"), []byte(begun), 0o600); err != nil {
		t.Fatal(err)
	}
	if code := Run(ctx, line, io.Discard, io.Discard); code != 0 || !errors.Is(ctx.Err(), context.Canceled) {
		t.Errorf("it exited with %d, and did not follow the validators: %v", code, ctx.Err())
	}
}

// The second validators are too old to trust, so a process that takes them up says so and ends.
func TestWebhooksTakeUpANewBeaconGenesis(t *testing.T) {
	var vectors struct{ Network network.File }
	data, err := os.ReadFile("../../protocol/receipt/testdata/receipts.json")
	if err = errors.Join(err, json.Unmarshal(data, &vectors)); err != nil {
		t.Fatal(err)
	}
	t.Chdir(t.TempDir())
	second, _ := json.Marshal(&vectors.Network)
	vectors.Network.Handoff.Beacon.TimeMs = uint64(time.Now().UnixMilli())
	first, _ := json.Marshal(&vectors.Network)
	writeFile(t, "network.json", string(first))

	var replace sync.Once
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		replace.Do(func() { _ = os.WriteFile("network.json", second, 0o600) })
		var answer any = rest.Status{ChainID: vectors.Network.ChainID(), Rules: rest.RulesUpgraded, Phase: rest.PhaseWork}
		if r.URL.Path != "/v1/status" {
			w.WriteHeader(http.StatusConflict)
			answer = rest.NewProblem(rest.CodeNoFinalityYet, "")
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	defer node.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
	defer cancel()
	log, err := os.Create("log")
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	line := "webhooks --network network.json --checkpoint checkpoint --secret secret --cursor cursor --account " +
		ledger.Address{1}.String() + " --url " + node.URL + " --node " + node.URL
	code := Run(ctx, strings.Fields(line), io.Discard, log)
	if said, _ := os.ReadFile("log"); code == 0 || !strings.Contains(string(said), receipt.ErrStale.Error()) {
		t.Errorf("it exited with %d: %s", code, said)
	}
}
