// Package disktest damages stores on disks in memory, and watches what a node then does with them.
package disktest

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

// hungAfter is far beyond what any run takes, even on a crowded machine.
const hungAfter = 2 * time.Minute

// Run plays one life of a process, and returns why it stopped. The process gives fatal to its store as
// [disk.Config].Fatal. Like the real one that never returns, so whatever the process held is left open.
func Run(process func(fatal func(error)) error) error {
	ended := make(chan error, 1)
	end := func(why error) {
		select {
		case ended <- why:
		default:
		}
	}
	go func() {
		defer func() {
			if why := recover(); why != nil {
				end(fmt.Errorf("it panicked: %v\n%s", why, debug.Stack()))
			}
		}()
		end(process(func(why error) {
			end(why)
			select {}
		}))
	}()
	select {
	case why := <-ended:
		return why
	case <-time.After(hungAfter):
		return errors.New("it hung")
	}
}

// Copy returns a disk with all that has been written to another, synced or not.
func Copy(from *vfs.MemFS) *vfs.MemFS {
	return from.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

// Read returns the whole of a file.
func Read(t testing.TB, fs vfs.FS, path string) []byte {
	t.Helper()
	file, err := fs.Open(path)
	must(t, err)
	content, err := io.ReadAll(file)
	must(t, errors.Join(err, file.Close()))
	return content
}

// Flip turns over one bit of a file. Bits are counted from its start.
func Flip(t testing.TB, fs vfs.FS, path string, bit int) {
	t.Helper()
	content := Read(t, fs, path)
	content[bit/8] ^= 1 << (bit % 8)
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.Write(content)
	must(t, errors.Join(err, file.Sync(), file.Close()))
}

// Files returns the paths of a store's files that are not empty, by kind: "MANIFEST", ".sst" and so on.
func Files(t testing.TB, fs vfs.FS, dir string) map[string][]string {
	t.Helper()
	names, err := fs.List(dir)
	must(t, err)
	slices.Sort(names)
	files := map[string][]string{}
	for _, name := range names {
		path := fs.PathJoin(dir, name)
		info, err := fs.Stat(path)
		if must(t, err); info.IsDir() || info.Size() == 0 {
			continue
		}
		kind := filepath.Ext(name)
		if kind == "" {
			kind, _, _ = strings.Cut(name, "-")
		}
		files[kind] = append(files[kind], path)
	}
	return files
}

// FlipEach flips one bit in each of count copies of a store, and has judge open the copy and question it.
// Judge returns nil if every answer was right. Any other error fails the test, unless it says that the
// store is corrupt and how to mend it, and the file is not of a kind in survivable.
//
// Each kind of file gets an equal share of the flips, however small it is. Half go anywhere in a file. The
// rest go near its ends, where indexes and footers lie, and where damage is most like a write torn by a crash.
func FlipEach(t *testing.T, store *vfs.MemFS, dir string, count int, judge Judge, survivable ...string) {
	t.Helper()
	if err := Run(func(fatal func(error)) error { return judge(Copy(store), fatal) }); err != nil {
		t.Fatalf("with no bit flipped: %v", err)
	}
	files, random, outcomes := Files(t, store, dir), rand.New(rand.NewPCG(1, 2)), map[string]int{}
	kinds := slices.Sorted(maps.Keys(files))
	for i := range count {
		kind, damaged := kinds[i%len(kinds)], Copy(store)
		path := files[kind][random.IntN(len(files[kind]))]
		bits := 8 * len(Read(t, store, path))
		within := func(bytes int) int { return random.IntN(min(bits, 8*bytes)) }
		bit := []int{
			bits - 1 - within(128), within(bits), bits - 1 - within(2048), within(bits), within(128), within(bits),
		}[i/len(kinds)%6]
		Flip(t, damaged, path, bit)
		switch err := Run(func(fatal func(error)) error { return judge(damaged, fatal) }); {
		case err == nil:
			outcomes[kind+" right"]++
		case errors.Is(err, disk.ErrCorrupt) && strings.Contains(err.Error(), "delete "+dir) && !slices.Contains(survivable, kind):
			outcomes[kind+" stopped"]++
		default:
			t.Errorf("with bit %d of %d flipped in %s: %v", bit, bits, path, err)
		}
	}
	t.Log(outcomes)
}

// Judge is a process for [Run], on a disk that may be damaged.
type Judge func(fs vfs.FS, fatal func(error)) error

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
