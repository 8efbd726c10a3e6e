package rowstore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

// dying, once armed, syncs no log and removes no rows: what a process leaves that is killed
// between writing a list of files and syncing it.
type dying struct {
	vfs.FS
	armed *atomic.Bool
}

type dyingLog struct {
	vfs.File
	armed *atomic.Bool
}

func (fs dying) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".log") {
		return file, err
	}
	return dyingLog{file, fs.armed}, nil
}

func (fs dying) Remove(name string) error {
	if fs.armed.Load() && strings.HasSuffix(name, disk.RowsSuffix) {
		return nil
	}
	return fs.FS.Remove(name)
}

func (f dyingLog) Sync() error { return f.SyncData() }

func (f dyingLog) SyncData() error {
	if f.armed.Load() {
		return nil
	}
	return f.File.SyncData()
}

// The start reads a list that is only in the kernel's cache, and removes the files of the one on disk.
func TestAPowerCutWhileStartingAfterAKillLosesNothing(t *testing.T) {
	memory, armed := vfs.NewCrashableMem(), new(atomic.Bool)
	s := open(t, dying{memory, armed}, 1<<20)
	m := span(spread, 0, 100, 2)
	must(t, errors.Join(commit(s, span(spread, 0, 100, 1), 0), s.Flush(), commit(s, m, 0), s.db.Sync()))
	armed.Store(true)
	must(t, errors.Join(s.Flush(), s.db.Close()))
	if found := files(t, memory); len(found) != 4 {
		t.Fatalf("the kill left %v, want the old and the new file of two shards", found)
	}
	disks, _ := crashAtEveryWrite(memory, new(atomic.Int64), func(fs vfs.FS) {
		s := open(t, fs, 1<<20)
		must(t, errors.Join(s.db.SyncDir(), s.db.Close()))
	})
	for _, fs := range disks {
		s := open(t, fs, 1<<20)
		requireRows(t, s.Version(), m.rows())
		must(t, s.db.Close())
	}
}

func openDir(t *testing.T, dir string, logBytes int) *Store {
	db, err := disk.Open(disk.Config{Dir: dir})
	must(t, err)
	s, err := Open(db, Config{Prefix: 0xF1, Kinds: []Layout{layout}, LogBytes: logBytes})
	must(t, err)
	return s
}

// removedButOpen counts the files of rows in dir whose space this process still keeps.
func removedButOpen(dir string) (count int) {
	descriptors, _ := filepath.Glob("/proc/self/fd/*")
	for _, descriptor := range descriptors {
		if path, _ := os.Readlink(descriptor); strings.HasPrefix(path, dir) && strings.HasSuffix(path, disk.RowsSuffix+" (deleted)") {
			count++
		}
	}
	return count
}

func TestRemovedFilesLastAsLongAsTheirReadersAndSpareAClone(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it reads /proc")
	}
	dir, clone, first := t.TempDir(), t.TempDir(), span(spread, 0, 500, 1)
	s := openDir(t, dir, 1)
	must(t, errors.Join(commit(s, first, 0), s.Flush(), s.db.Close(), disk.Clone(nil, dir, clone)))

	s = openDir(t, dir, 1)
	defer s.db.Close()
	held := s.Version()
	var done atomic.Bool
	var reader sync.WaitGroup
	reader.Go(func() {
		for !done.Load() {
			version := s.Version()
			runtime.GC()
			if rows, err := readAll(version); err != nil || !bytes.Equal(rows, span(spread, 0, 500, rows[layout.KeyBytes]).rows()) {
				t.Errorf("a reader saw no one commit (%v)", err)
			}
		}
	})
	for value := range byte(20) {
		must(t, commit(s, span(spread, 0, 500, value+2), 0))
	}
	must(t, s.Flush())
	done.Store(true)
	reader.Wait()
	if removedButOpen(dir) == 0 {
		t.Fatal("the first version's files were never replaced")
	}
	requireRows(t, held, first.rows())
	for deadline := time.Now().Add(time.Minute); removedButOpen(dir) > 0; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatalf("%d files that nobody reads are still open", removedButOpen(dir))
		}
	}

	cloned := openDir(t, clone, 1)
	defer cloned.db.Close()
	requireRows(t, cloned.Version(), first.rows())
}

func TestKeysCrowdedIntoOneShardAreRewrittenABoundedNumberOfTimes(t *testing.T) {
	s := open(t, vfs.NewMem(), 1<<20)
	defer s.db.Close()
	const flushes, rowsEach = 1000, 20
	var written uint64
	for i := range flushes {
		must(t, errors.Join(commit(s, span(crowded, i*rowsEach, (i+1)*rowsEach, 1), 0), s.Flush()))
		tables := s.Version().tables()
		if written += tables[len(tables)-1].rows; len(tables) > 3 {
			t.Fatalf("after %d flushes a read takes %d files", i+1, len(tables))
		}
	}
	if times := written / (flushes * rowsEach); times > 2*tableRatioMin {
		t.Fatalf("each row was written %d times", times)
	}
}
