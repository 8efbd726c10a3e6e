package backup

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

// holdPath is served on the engine's private socket, and never on its public port.
const holdPath = "/checkpoint"

// Handler lets [Write] have a checkpoint of a running engine's store, and passes other requests to next.
//
// The answer names the checkpoint's folder, and then stays open. The checkpoint is removed when the caller
// hangs up, so a command that dies leaves nothing behind to fill the disk.
func Handler(db *disk.DB, next http.Handler) http.Handler {
	var one sync.Mutex
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != holdPath {
			next.ServeHTTP(w, r)
			return
		}
		if !one.TryLock() {
			http.Error(w, "another backup is being made; wait for it to end", http.StatusConflict)
			return
		}
		defer one.Unlock()
		dir, remove, err := db.Checkpoint()
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		// The caller may know the home by another path than the engine does.
		within, _ := filepath.Rel(db.Path(""), dir)
		if _, err := fmt.Fprintln(w, within); err == nil && http.NewResponseController(w).Flush() == nil {
			<-r.Context().Done()
		}
		if err := remove(); err != nil {
			db.Logger().Warn("a backup's checkpoint could not be removed, and will be at the next start", "error", err)
		}
	})
}

// A hold keeps a store's files still while they are read.
type hold struct {
	dir string
	// lost ends if the engine has stopped meanwhile, since it then removes the files.
	lost    context.Context
	release func()
}

// holdStore locks the store of a stopped engine, and asks a running one for a checkpoint.
func holdStore(ctx context.Context, dir home.Home) (hold, error) {
	store := dir.DataDir(home.EnginePart)
	if release, err := dir.Lock(home.EnginePart); err == nil {
		return hold{dir: store, lost: ctx, release: release}, nil
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://engine"+holdPath, nil)
	if err != nil {
		return hold{}, err
	}
	//nolint:bodyclose // Closing it is what releases the hold.
	response, err := engineapi.Socket(dir.EngineSocket()).Transport().RoundTrip(request)
	if err != nil {
		return hold{}, fmt.Errorf("the engine is running, but does not answer; try again once it has started: %w", err)
	}
	release := func() { _ = response.Body.Close() }
	answer := bufio.NewReader(response.Body)
	line, err := answer.ReadString('\n')
	if line = strings.TrimSpace(line); err != nil || response.StatusCode != http.StatusOK {
		release()
		return hold{}, fmt.Errorf("the engine made no checkpoint (%s): %s", response.Status, line)
	}
	lost, end := context.WithCancel(ctx)
	go func() {
		defer end()
		_, _ = io.Copy(io.Discard, answer)
	}()
	return hold{dir: filepath.Join(store, line), lost: lost, release: release}, nil
}
