package backup

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

// holdPath is served on the engine's private socket, and never on its public port.
const holdPath = "/checkpoint"

const (
	// enginePatience is how long an engine may answer nothing at all. Its checkpoint may take longer.
	enginePatience = 30 * time.Second
	askInterval    = time.Second
)

var errSilent = errors.New("it may be paused")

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
	dir     string
	entries []fs.DirEntry
	// opened has the files, by name, of a store that may since have changed. It is nil if they are still in dir.
	opened map[string]source
	// lost ends if the engine has stopped meanwhile, since it then removes the files.
	lost    context.Context
	release func()
}

// holdStore takes the files of a stopped engine, and asks a running one for a checkpoint.
func holdStore(ctx context.Context, dir home.Home) (hold, error) {
	unlock, err := dir.Lock(home.EnginePart)
	if errors.Is(err, home.ErrOtherUser) {
		return hold{}, err
	}
	stopped := err == nil
	h := hold{dir: dir.DataDir(home.EnginePart), lost: ctx, release: unlock}
	if !stopped {
		if h, err = holdCheckpoint(ctx, dir, enginePatience); err != nil {
			return hold{}, err
		}
	}
	if h.entries, err = os.ReadDir(h.dir); err != nil {
		h.release()
		return hold{}, fmt.Errorf("there is no store to back up: %w", err)
	}
	// The folders in a store hold only waiting transfers and unfinished work.
	if h.entries = slices.DeleteFunc(h.entries, fs.DirEntry.IsDir); stopped {
		h.detach()
	}
	return h, nil
}

// detach gives up a stopped engine's lock, so that it can start however long the backup takes. Tables never change,
// and can be read after they are deleted, so they are only opened. Logs are reused, so the few other files are read now.
// Nothing is written, since the disk may be full. If the files cannot all be open at once, the lock is kept.
func (h *hold) detach() {
	opened := map[string]source{}
	closeAll := func() {
		for _, file := range opened {
			_ = file.Close()
		}
	}
	for _, entry := range h.entries {
		file, err := open(filepath.Join(h.dir, entry.Name()))
		if err == nil && !disk.Immutable(entry.Name()) {
			content := make([]byte, file.info.Size())
			_, err = io.ReadFull(file, content)
			_ = file.Close()
			file.ReadCloser = io.NopCloser(bytes.NewReader(content))
		}
		if err != nil {
			closeAll()
			return
		}
		opened[entry.Name()] = file
	}
	h.release()
	h.opened, h.release = opened, closeAll
}

func (h *hold) open(name string) (source, error) {
	if file, found := h.opened[name]; found {
		return file, nil
	}
	return open(filepath.Join(h.dir, name))
}

func holdCheckpoint(ctx context.Context, dir home.Home, patience time.Duration) (hold, error) {
	engine := engineapi.Socket(dir.EngineSocket()).Transport()
	lost, end := context.WithCancelCause(ctx)
	waiting, answered := context.WithCancel(lost)
	defer answered()
	go func() {
		if fallsSilent(waiting, engine, patience) {
			end(fmt.Errorf("it has been silent for %s, so %w", patience, errSilent))
		}
	}()
	response, err := call(lost, engine, http.MethodPost, holdPath) //nolint:bodyclose // Closing it is what releases the hold.
	if err != nil {
		end(err)
		return hold{}, fmt.Errorf("the engine is running, but does not answer; try again once it does: %w", context.Cause(lost))
	}
	release := func() { _ = response.Body.Close(); end(nil) }
	answer := bufio.NewReader(response.Body)
	line, err := answer.ReadString('\n')
	if line = strings.TrimSpace(line); err != nil || response.StatusCode != http.StatusOK {
		release()
		return hold{}, fmt.Errorf("the engine made no checkpoint (%s): %s", response.Status, line)
	}
	go func() {
		defer end(nil)
		_, _ = io.Copy(io.Discard, answer)
	}()
	return hold{dir: filepath.Join(dir.DataDir(home.EnginePart), line), lost: lost, release: release}, nil
}

// fallsSilent reports whether the engine leaves a trivial call unanswered before ctx ends. Any answer will do.
func fallsSilent(ctx context.Context, engine *http.Transport, patience time.Duration) bool {
	defer engine.CloseIdleConnections()
	for await.Sleep(ctx, askInterval) {
		asking, cancel := context.WithTimeout(ctx, patience)
		response, err := call(asking, engine, http.MethodGet, "/")
		if err == nil {
			_ = response.Body.Close()
		}
		if cancel(); errors.Is(err, context.DeadlineExceeded) {
			return ctx.Err() == nil
		}
	}
	return false
}

func call(ctx context.Context, engine *http.Transport, method, path string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://engine"+path, nil)
	if err != nil {
		return nil, err
	}
	return engine.RoundTrip(request)
}
