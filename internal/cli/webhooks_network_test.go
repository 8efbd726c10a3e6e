package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/network"
)

// watchingNetwork returns a watch that holds revision 5, and the text of a file with another beacon genesis.
func watchingNetwork(t *testing.T, sequence uint64) (networkWatch, []byte) {
	t.Helper()
	var held, other struct{ Network network.File }
	data, err := os.ReadFile("../../protocol/receipt/testdata/receipts.json")
	if err = errors.Join(err, json.Unmarshal(data, &held), json.Unmarshal(data, &other)); err != nil {
		t.Fatal(err)
	}
	held.Network.Sequence, other.Network.Sequence = 5, sequence
	other.Network.Handoff.Beacon.TimeMs++
	text, err := json.Marshal(&other.Network)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "network.json")
	return networkWatch{path: path, chainID: held.Network.ChainID(), held: &held.Network, logger: slog.New(slog.DiscardHandler)}, text
}

func TestWebhooksDoNotGoBackToAnOlderNetworkFile(t *testing.T) {
	for sequence, want := range map[uint64]bool{4: false, 6: true} {
		watch, text := watchingNetwork(t, sequence)
		writeFile(t, watch.path, string(text))
		if found, err := watch.hasNewValidators(); found != want || err != nil {
			t.Errorf("revision %d after 5 is new: %t, %v", sequence, found, err)
		}
	}
}

// The file becomes readable with no change of inode, size or date, as by chmod, which would not hinder root.
func TestWebhooksReadAgainANetworkFileThatTheyCouldNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watch, text := watchingNetwork(t, 6)
		install := func(text []byte) {
			date := time.Unix(1, 0)
			if err := errors.Join(os.WriteFile(watch.path, text, 0o600), os.Chtimes(watch.path, date, date)); err != nil {
				t.Error(err)
			}
		}
		install(bytes.Repeat([]byte("?"), len(text)))
		time.AfterFunc(rereadEvery*3/2, func() { install(text) })
		ctx, cancel := context.WithTimeout(t.Context(), 3*rereadEvery)
		defer cancel()
		began := time.Now()
		watch.awaitNewValidators(ctx, nil)
		if took := time.Since(began); took != 2*rereadEvery {
			t.Errorf("the wait ended after %s, not at the second look", took)
		}
	})
}
