package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/localhttp"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

func TestABackupWaitsForASlowCheckpointButNotForAPausedEngine(t *testing.T) {
	for paused, patience := range map[bool]time.Duration{true: time.Millisecond, false: enginePatience} {
		dir := home.Home(t.TempDir())
		socket, err := engineapi.Socket(dir.EngineSocket()).Listen(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if paused { // The system takes its calls, and nobody reads them.
			defer func() { _ = socket.Close() }()
		} else {
			var asked atomic.Int32
			made := make(chan struct{})
			p2ptest.Start(t, func(ctx context.Context) error {
				return localhttp.Serve(ctx, socket, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path == holdPath {
						<-made
						fmt.Fprintln(w, "checkpoint")
					} else if http.NotFound(w, r); asked.Add(1) == 2 {
						close(made)
					}
				}))
			})
		}
		held, err := holdCheckpoint(t.Context(), dir, patience)
		if err == nil {
			held.release()
		}
		if (err != nil) != paused || errors.Is(err, errSilent) != paused {
			t.Errorf("paused %t: %v", paused, err)
		}
	}
}

func TestACheckpointThatItsEngineRemovesIsNotCalledCorrupt(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dir := home.Home(t.TempDir())
	unlock, err := dir.Lock(home.EnginePart)
	check(err)
	defer unlock()
	live, err := disk.Open(disk.Config{Dir: dir.DataDir(home.EnginePart), Format: "test/1"})
	check(err)
	defer func() { check(live.Close()) }()
	socket, err := engineapi.Socket(dir.EngineSocket()).Listen(t.Context())
	check(err)
	lend, removed := Handler(live, http.NotFoundHandler()), make(chan struct{})
	stop := p2ptest.Start(t, func(ctx context.Context) error {
		return localhttp.Serve(ctx, socket, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if lend.ServeHTTP(w, r); r.URL.Path == holdPath {
				close(removed)
			}
		}))
	})
	store, release, err := BorrowStore(t.Context(), dir)
	check(err)
	defer release()
	db, err := disk.Open(disk.Config{Dir: store.Dir, Format: "test/1", Removed: store.Removed})
	check(err)
	check(db.Close()) // So that no compaction meets the removal first.
	stop()
	<-removed
	_, missing := os.Stat(store.Dir)
	for _, err := range []error{db.Explain(missing), db.Corrupt(missing), db.Explain(syscall.ENOTEMPTY)} {
		if !errors.Is(err, disk.ErrRemoved) {
			t.Errorf("it says: %v", err)
		}
	}
}
