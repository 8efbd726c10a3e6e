//go:build e2e

package operators

import (
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestACopyOfAHomeSaysSoAndItsRemedyWorks(t *testing.T) {
	w := newNetwork(t, 0.5, 0.5)
	original, copied := w.newNode(0), w.newNode(0)
	w.start(original)
	w.awaitServing(original)
	key := home.Home(copied.home).PeerKeyFile(home.EnginePart)
	w.must(os.WriteFile(key, []byte(w.read(home.Home(original.home).PeerKeyFile(home.EnginePart))), 0o600))
	w.start(copied)
	w.awaitEach("finds the other", func(h rest.Handoff) bool { return h.Copy != nil }, original, copied)
	for _, n := range []*node{original, copied} {
		text, _, code := w.try("status --home %s", n.home)
		if code != 2 || !strings.Contains(text, rest.CopyRemedy) || !slices.Contains(failedChecks(w.readiness(n)), "peer id") ||
			!strings.Contains(w.metrics(n), "larchmont_peer_id_copied 1") {
			t.Errorf("%s exits %d, and says:\n%s", n.home, code, text)
		}
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, copied.URL+"/readyz", nil)
	w.must(err)
	response, err := http.DefaultClient.Do(request)
	w.must(err)
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusServiceUnavailable || !strings.Contains(string(body), rest.CopyRemedy) {
		t.Errorf("the copy's /readyz answers %s: %s", response.Status, body)
	}

	w.stop(copied.supervisor, syscall.SIGTERM)
	w.must(os.Remove(key))
	w.start(copied)
	w.awaitEach("is alone with its id", func(h rest.Handoff) bool { return h.Copy == nil && !h.Sync.Syncing }, original, copied)
}
