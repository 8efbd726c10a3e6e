package cli

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"
)

func TestPayPassesOverANodeThatHasJustFailedIt(t *testing.T) {
	node, words := enterTill(t)
	var offers atomic.Int32
	broken := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			node.ServeHTTP(w, r)
			return
		}
		offers.Add(1)
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer broken.Close()
	t.Setenv("XDG_CACHE_HOME", "")
	t.Setenv("LARCHMONT_NODE", broken.URL+","+os.Getenv("LARCHMONT_NODE"))
	pay := func(line string, asksBroken bool) {
		t.Helper()
		offers.Store(0)
		if succeed(t, words.Replace(line)); offers.Load() > 0 != asksBroken {
			t.Fatalf("%s was offered to the broken node %d times", line, offers.Load())
		}
	}
	pay("INVOICE", true)
	pay("OTHER", false)

	cache, _ := os.UserCacheDir()
	notes, _ := filepath.Glob(filepath.Join(cache, "larchmont", "preferred-node-*"))
	if len(notes) != 1 || os.Chtimes(notes[0], time.Time{}, time.Now().Add(-preferenceLife)) != nil {
		t.Fatalf("the notes are %v", notes)
	}
	pay("PLAIN --save aged.json", true)
	if err := os.WriteFile(notes[0], []byte("7"), 0o600); err != nil {
		t.Fatal(err)
	}
	pay("PLAIN --save damaged.json", true)
}
