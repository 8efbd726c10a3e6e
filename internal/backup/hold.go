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

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

// These are served on the engine's private socket, and never on its public port.
const holdPath, holdMempoolPath = "/checkpoint", "/checkpoint/mempool"

const (
	// enginePatience is how long an engine may answer nothing at all. Its checkpoint may take longer.
	enginePatience = 30 * time.Second
	askInterval    = time.Second
)

var (
	errSilent      = errors.New("it may be paused")
	errInterrupted = errors.New("the backup was interrupted, or the engine stopped meanwhile; make it again")
	errNoSuchStore = errors.New("the engine has no such store")
)

// Handler lets [Write] have a checkpoint of a running engine's store, and passes other requests to next.
//
// The answer names the checkpoint's folder, and then stays open. The checkpoint is removed when the caller
// hangs up, so a command that dies leaves nothing behind to fill the disk.
func Handler(db *disk.DB, next http.Handler) http.Handler {
	return serveCheckpoints(holdPath, db, next)
}

// MempoolHandler is [Handler] for the mempool's log.
func MempoolHandler(db *disk.DB, next http.Handler) http.Handler {
	return serveCheckpoints(holdMempoolPath, db, next)
}

func serveCheckpoints(path string, db *disk.DB, next http.Handler) http.Handler {
	var one sync.Mutex
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != path {
			next.ServeHTTP(w, r)
			return
		}
		if !one.TryLock() {
			http.Error(w, "another backup is being made, or an export; wait for it to end", http.StatusConflict)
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
	dir   string
	files []heldFile
	// opened has the files, by name, of a store that may since have changed. It is nil if they are still in place.
	opened map[string]source
	// lost ends if the engine has stopped meanwhile, since it then removes the files.
	lost    context.Context
	release func()
}

// A heldFile has a name in the backup, and a path on the disk.
type heldFile struct{ name, path string }

// holdStores takes the files of a stopped engine, and asks a running one for checkpoints.
func holdStores(ctx context.Context, dir home.Home, checks []func(*disk.DB) error) (hold, error) {
	h, stopped, err := lockOrCheckpoint(ctx, dir)
	if err != nil {
		return hold{}, err
	}
	if err = h.list(storeFolder, h.dir); err != nil {
		err = fmt.Errorf("there is no store to back up: %w", err)
	} else if !slices.ContainsFunc(h.files, func(f heldFile) bool { return disk.NamesManifest(filepath.Base(f.path)) }) {
		err = fmt.Errorf("there is no store to back up in %s; is its disk mounted?", h.dir)
	} else {
		err = h.addMempool(dir, stopped)
	}
	if err == nil && stopped {
		err = h.addRestoredMempool(dir)
	}
	if err == nil {
		err = h.verify(h.dir, append(slices.Clip(checks), disk.CheckReplaceable)...)
	}
	if err != nil {
		h.release()
		return hold{}, err
	}
	if stopped {
		h.detach()
	}
	return h, nil
}

// addMempool adds nothing for an engine of the first release, which had no such log.
func (h *hold) addMempool(dir home.Home, stopped bool) (err error) {
	from := dir.MempoolDir()
	if !stopped {
		var mempool hold
		if mempool, err = holdCheckpointAt(h.lost, dir, holdMempoolPath, from, enginePatience); err == nil {
			release := h.release
			from, h.lost, h.release = mempool.dir, mempool.lost, func() { mempool.release(); release() }
		}
	}
	if err == nil {
		err = h.list(mempoolFolder, from)
	}
	if errors.Is(err, errNoSuchStore) || stopped && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return h.verify(from)
}

// addRestoredMempool adds the transfers of a restore after which no engine has started.
func (h *hold) addRestoredMempool(dir home.Home) error {
	folder := mempoolFolder
	if slices.ContainsFunc(h.files, func(f heldFile) bool { return strings.HasPrefix(f.name, mempoolFolder+"/") }) {
		folder = restoredMempool
	}
	if err := h.list(folder, RestoredMempoolDir(dir)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return h.verify(RestoredMempoolDir(dir))
}

// verify fails if a held store has lost a file. A running engine has its files open, and would not notice.
func (h *hold) verify(store string, checks ...func(*disk.DB) error) error {
	err := disk.Verify(disk.Config{Dir: store, IfCorrupt: "a backup of it would not open, so keep your earlier ones"}, checks...)
	if err != nil && h.lost.Err() != nil {
		return errInterrupted
	}
	return err
}

// list passes over the folders in a store. Those with waiting transfers are added apart.
func (h *hold) list(folder, from string) error {
	if err := disk.CheckSalvaged(vfs.Default, from); err != nil {
		return err
	}
	entries, err := os.ReadDir(from)
	for _, entry := range slices.DeleteFunc(entries, fs.DirEntry.IsDir) {
		h.files = append(h.files, heldFile{folder + "/" + entry.Name(), filepath.Join(from, entry.Name())})
	}
	return err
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
	for _, held := range h.files {
		file, err := open(held.path)
		if err == nil && !disk.Immutable(filepath.Base(held.path)) {
			content := make([]byte, file.info.Size())
			_, err = io.ReadFull(file, content)
			_ = file.Close()
			file.ReadCloser = io.NopCloser(bytes.NewReader(content))
		}
		if err != nil {
			closeAll()
			return
		}
		opened[held.name] = file
	}
	h.release()
	h.opened, h.release = opened, closeAll
}

func (h *hold) open(held heldFile) (source, error) {
	if file, found := h.opened[held.name]; found {
		return file, nil
	}
	return open(held.path)
}

func holdCheckpoint(ctx context.Context, dir home.Home, patience time.Duration) (hold, error) {
	return holdCheckpointAt(ctx, dir, holdPath, dir.DataDir(home.EnginePart), patience)
}

func holdCheckpointAt(ctx context.Context, dir home.Home, path, store string, patience time.Duration) (hold, error) {
	engine := engineapi.Socket(dir.EngineSocket()).Transport()
	lost, end := context.WithCancelCause(ctx)
	waiting, answered := context.WithCancel(lost)
	defer answered()
	go func() {
		if fallsSilent(waiting, engine, patience) {
			end(fmt.Errorf("it has been silent for %s, so %w", patience, errSilent))
		}
	}()
	response, err := call(lost, engine, http.MethodPost, path) //nolint:bodyclose // Closing it is what releases the hold.
	if err != nil {
		end(err)
		return hold{}, fmt.Errorf("the engine is running, but does not answer; try again once it does: %w", context.Cause(lost))
	}
	release := func() { _ = response.Body.Close(); end(nil) }
	answer := bufio.NewReader(response.Body)
	line, err := answer.ReadString('\n')
	if line = strings.TrimSpace(line); err != nil || response.StatusCode != http.StatusOK {
		if release(); response.StatusCode == http.StatusNotFound {
			return hold{}, errNoSuchStore
		}
		return hold{}, fmt.Errorf("the engine made no checkpoint (%s): %s", response.Status, line)
	}
	go func() {
		defer end(nil)
		_, _ = io.Copy(io.Discard, answer)
	}()
	return hold{dir: filepath.Join(store, line), lost: lost, release: release}, nil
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
