package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Each vector is a request, with its amount and memo. The SDK is held to the same ones.
func TestRequestsAreReadAsTheSDKReadsThem(t *testing.T) {
	var requests map[string]string
	data, err := os.ReadFile("testdata/requests.json")
	if err = errors.Join(err, json.Unmarshal(data, &requests)); err != nil {
		t.Fatal(err)
	}
	for uri, want := range requests {
		got := "refused"
		if order, err := ParseRequest(uri, wire.Hash{}); err == nil {
			got = fmt.Sprintf("%s %x", order.Amount, order.Memo)
		}
		if got != want {
			t.Errorf("%s: got %q, want %q", uri, got, want)
		}
	}
}

func TestACheckpointsKeyMayHaveAnyOneSpelling(t *testing.T) {
	v, store := readVectors(t), CheckpointFile(filepath.Join(t.TempDir(), "checkpoint"))
	for spelt, valid := range map[string]bool{`"Slot"`: true, `"Slot":1,"slot"`: false} {
		if err := store.Save([]byte(strings.Replace(v.Checkpoint, `"slot"`, spelt, 1))); err != nil {
			t.Fatal(err)
		}
		if _, err := New(Config{URLs: []string{"http://127.0.0.1:1"}, Network: &v.Network, Checkpoint: store}); (err == nil) != valid {
			t.Errorf("with %s: %v", spelt, err)
		}
	}
}
