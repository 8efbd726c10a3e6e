package rowstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

type key [12]byte

var (
	layout     = Layout{KeyBytes: len(key{}), RowBytes: len(key{}) + 1}
	highestKey = key(bytes.Repeat([]byte{0xFF}, len(key{})))
)

// spread keys are random, but in only two shards, so that a few thousand make several tables.
func spread(i int) key {
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(i)))
	hash[0] &= 0x07
	return key(hash[:])
}

// crowded keys share a position, so no guess finds them.
func crowded(i int) (k key) {
	k[0] = 0x02
	binary.BigEndian.PutUint32(k[8:], uint32(i))
	return k
}

// model is rows as a map. In a change, zero removes.
type model map[key]byte

func span(family func(int) key, from, to int, value byte) model {
	m := model{}
	for i := from; i < to; i++ {
		m[family(i)] = value
	}
	return m
}

func (m model) rows() (rows []byte) {
	for _, k := range slices.SortedFunc(maps.Keys(m), func(a, b key) int { return bytes.Compare(a[:], b[:]) }) {
		rows = append(append(rows, k[:]...), m[k])
	}
	return rows
}

func (m model) with(changes model) model {
	next := model{}
	maps.Copy(next, m)
	maps.Copy(next, changes)
	maps.DeleteFunc(next, func(_ key, value byte) bool { return value == 0 })
	return next
}

type tester interface {
	Helper()
	Fatalf(format string, args ...any)
}

func must(t tester, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

func tryOpen(t tester, fs vfs.FS, logBytes int) (*Store, error) {
	t.Helper()
	db, err := disk.Open(disk.Config{Dir: "store", FS: fs, MemtableBytes: 256 << 10, Fatal: func(error) {}})
	must(t, err)
	s, err := Open(db, Config{Prefix: 0xF1, Kinds: []Layout{layout}, LogBytes: logBytes})
	if err != nil {
		must(t, db.Close())
	}
	return s, err
}

func open(t tester, fs vfs.FS, logBytes int) *Store {
	t.Helper()
	s, err := tryOpen(t, fs, logBytes)
	must(t, err)
	return s
}

// commit writes a note in the same batch, which must agree with the rows after any crash.
func commit(s *Store, changes model, note byte) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	return errors.Join(batch.Set([]byte("note"), []byte{note}, nil), s.Commit(batch, [][]byte{changes.rows()}))
}

func readAll(v *Version) ([]byte, error) {
	return v.Range(nil, 0, new(key)[:], highestKey[:], new(Buffer))
}

func requireRows(t tester, v *Version, want []byte) {
	t.Helper()
	ranged, err := readAll(v)
	must(t, err)
	var scanned []byte
	for shard := range Shards {
		must(t, v.Scan(0, shard).Each(func(piece []byte) error { scanned = append(scanned, piece...); return nil }))
	}
	if !bytes.Equal(ranged, want) || !bytes.Equal(scanned, want) {
		t.Fatalf("read %d rows and scanned %d, which are not the %d wanted", layout.count(ranged), layout.count(scanned), layout.count(want))
	}
}

func files(t tester, fs vfs.FS) []string {
	names, err := fs.List("store")
	must(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, disk.RowsSuffix) })
}

func TestEveryVersionMatchesAModelThroughFlushesAndRestarts(t *testing.T) {
	deepest := 0
	rapid.Check(t, func(t *rapid.T) {
		fs, m := vfs.NewMem(), model{}
		s := open(t, fs, 4<<10)
		defer func() { must(t, s.db.Close()) }()
		versions, contents := []*Version{s.Version()}, [][]byte{nil}
		family := rapid.SampledFrom([]func(int) key{spread, crowded})
		t.Repeat(map[string]func(*rapid.T){
			"commit": func(t *rapid.T) {
				from, count := rapid.IntRange(0, 2000).Draw(t, "from"), rapid.SampledFrom([]int{0, 1, 1, 16, 17, 40, 1500}).Draw(t, "count")
				changes := span(family.Draw(t, "family"), from, from+count, byte(rapid.IntRange(0, 3).Draw(t, "value")))
				must(t, commit(s, changes, 0))
				m = m.with(changes)
				versions, contents = append(versions, s.Version()), append(contents, m.rows())
			},
			"flush": func(t *rapid.T) {
				must(t, s.Flush())
				deepest = max(deepest, len(s.Version().stacks[0].tables))
				requireRows(t, s.Version(), contents[len(contents)-1])
				if found, want := len(files(t, fs)), len(s.Version().tables()); found != want {
					t.Fatalf("%d files hold %d tables", found, want)
				}
			},
			"restart": func(t *rapid.T) {
				must(t, s.db.Close())
				s = open(t, fs, 4<<10)
				versions, contents = []*Version{s.Version()}, contents[len(contents)-1:]
				requireRows(t, versions[0], contents[0])
			},
			"read": func(t *rapid.T) {
				i := rapid.IntRange(0, len(versions)-1).Draw(t, "version")
				first := family.Draw(t, "family")(rapid.IntRange(0, 3500).Draw(t, "first"))
				last := first
				copy(last[rapid.SampledFrom([]int{0, 1, 2, 11, 12}).Draw(t, "shared"):], highestKey[:])
				var want []byte
				for row := range slices.Chunk(contents[i], layout.RowBytes) {
					if k := row[:layout.KeyBytes]; bytes.Compare(first[:], k) <= 0 && bytes.Compare(k, last[:]) <= 0 {
						want = append(want, row...)
					}
				}
				if found, err := versions[i].Range(nil, 0, first[:], last[:], new(Buffer)); err != nil || !bytes.Equal(found, want) {
					t.Fatalf("read %x, %v, want %x", found, err, want)
				}
				neighbour := first
				neighbour[rapid.IntRange(8, 11).Draw(t, "differing")] ^= 1
				if err := checkGet(versions[i], contents[i], first, neighbour); err != nil {
					t.Fatal(err)
				}
			},
		})
	})
	if deepest < 2 {
		t.Fatalf("no shard ever had more than %d tables", deepest)
	}
}

func TestARowOfALargeTableTakesAboutOneRead(t *testing.T) {
	var reads atomic.Int64
	s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads.Add(1)
		}
		return nil
	})), 1<<20)
	defer s.db.Close()
	// Enough for the spans to double twice. Gaps of exponential length make keys uniformly random.
	random, at := rand.New(rand.NewPCG(1, 2)), uint64(0)
	var rows []byte
	for range 3 * spansMax * spanPagesMin * pageRows {
		at += 1 + uint64(random.ExpFloat64()*(1<<36))
		rows = append(binary.BigEndian.AppendUint64(rows, at), 0, 0, 0, 0, 1)
	}
	must(t, s.Load(0, 0, StreamOf(rows)))
	reads.Store(0)
	const lookups = 20_000
	var buffer Buffer
	for range lookups {
		want := rows[random.IntN(layout.count(rows))*layout.RowBytes:][:layout.RowBytes]
		if found, err := s.Version().Range(nil, 0, layout.key(want, 0), layout.key(want, 0), &buffer); err != nil || !bytes.Equal(found, want) {
			t.Fatalf("read %x, %v, want %x", found, err, want)
		}
	}
	if fences := len(s.Version().tables()[0].fences); reads.Load() > lookups*11/10 || fences > spansMax+1 {
		t.Fatalf("%d rows took %d reads, with %d fences", lookups, reads.Load(), fences)
	}
}

// crashAtEveryWrite runs do, and returns what a power cut or a kill would have left before each
// write, with the value that synced had then.
func crashAtEveryWrite(memory *vfs.MemFS, synced *atomic.Int64, do func(vfs.FS)) (disks []*vfs.MemFS, durable []int64) {
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	do(errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		for _, keptPercent := range []int{0, 50, 100} {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				durable = append(durable, synced.Load())
				disks = append(disks, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: random}))
			}
		}
		return nil
	})))
	return disks, durable
}

func TestACrashAtAnyWriteLeavesSomeCommitAndNoStrayFile(t *testing.T) {
	m, contents := model{}, [][]byte{nil}
	var synced atomic.Int64
	disks, durable := crashAtEveryWrite(vfs.NewCrashableMem(), &synced, func(fs vfs.FS) {
		s := open(t, fs, 3*commitBytesMin)
		for i, count := range []int{1500, 3, 2, 5, 1, 4, 300, 2, 2, 7, 1, 1, 3} {
			changes := span(spread, 7*i, 7*i+count, byte(i+1)%3)
			m = m.with(changes)
			contents = append(contents, m.rows())
			must(t, commit(s, changes, byte(i+1)))
			if i%4 == 0 {
				must(t, errors.Join(s.db.Sync(), s.Flush()))
				synced.Store(int64(i + 1))
			}
		}
		must(t, s.db.Close())
	})
	for i, fs := range disks {
		s := open(t, fs, 1<<20)
		note, err := s.db.Read([]byte("note"))
		must(t, err)
		reached := append(note, 0)[0]
		if int64(reached) < durable[i] || len(files(t, fs)) != len(s.Version().tables()) {
			t.Fatalf("crash %d left commit %d after %d was synced, and the files %v", i, reached, durable[i], files(t, fs))
		}
		requireRows(t, s.Version(), contents[reached])
		must(t, s.db.Close())
	}
}

func TestACrashWhileSettlingOrClearingLosesNothingOrEverything(t *testing.T) {
	memory, rows := vfs.NewCrashableMem(), span(spread, 0, 40_000, 1).rows()
	s := open(t, memory, 1<<20)
	batch, cut := s.db.NewBatch(), 100*layout.RowBytes
	must(t, errors.Join(s.Stage(batch, 0, rows[cut:]), s.Stage(batch, 0, rows[:cut]), s.Stage(batch, 0, rows[cut:]), batch.Commit(nil), s.db.Close()))
	var clearing atomic.Int64
	disks, cleared := crashAtEveryWrite(memory, &clearing, func(fs vfs.FS) {
		s := open(t, fs, 1<<20)
		must(t, s.LoadStaged())
		clearing.Store(1)
		must(t, errors.Join(s.Clear(), s.db.Close()))
	})
	for i, fs := range disks {
		s := open(t, fs, 1<<20)
		must(t, s.LoadStaged())
		if cleared[i] == 0 || len(files(t, fs)) > 0 {
			requireRows(t, s.Version(), rows)
		}
		must(t, s.db.Close())
	}
	if left := files(t, memory); len(left) > 0 {
		t.Fatalf("clearing left %v", left)
	}
}

func TestAnyDamageToAFileIsFound(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs, 1<<20)
	must(t, errors.Join(commit(s, span(crowded, 0, 2*pageRows+3, 1), 0), s.Flush(), s.db.Close()))
	path := "store/" + files(t, fs)[0]
	file, err := fs.Open(path)
	must(t, err)
	sound, err := io.ReadAll(file)
	must(t, errors.Join(err, file.Close()))

	page := pageRows*layout.RowBytes + checksumBytes
	damaged := [][]byte{{}, sound[:len(sound)-1], make([]byte, len(sound)), slices.Concat(sound[page:2*page], sound[:page], sound[2*page:]), nil}
	for i := 0; i < len(sound); i += checksumBytes - 1 {
		damaged = append(damaged, slices.Concat(sound[:i], []byte{sound[i] ^ 1<<(i%8)}, sound[i+1:]))
	}
	for i, content := range damaged {
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = file.Write(content)
		if must(t, errors.Join(err, file.Close())); content == nil {
			must(t, fs.Remove(path))
		}
		s, err := tryOpen(t, fs, 1<<20)
		if err == nil {
			_, err = readAll(s.Version())
			// Nor may a merge give it a new checksum.
			if err := errors.Join(commit(s, span(crowded, 0, 9, 2), 0), s.Flush()); !errors.Is(err, disk.ErrCorrupt) {
				t.Errorf("damage %d: a flush gave %v", i, err)
			}
			err = s.db.Explain(err)
			must(t, s.db.Close())
		}
		if !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("damage %d: got %v", i, err)
		}
	}
}

func TestAFailedFlushRefusesLaterCommitsAndLosesNothing(t *testing.T) {
	for _, failing := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSyncData, errorfs.OpOpenDir} {
		memory, m := vfs.NewMem(), span(spread, 0, 100, 1)
		var full atomic.Bool
		s := open(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync {
				op.Kind = errorfs.OpFileSyncData
			}
			if full.Load() && op.Kind == failing && (strings.HasSuffix(op.Path, disk.RowsSuffix) || failing == errorfs.OpOpenDir) {
				return syscall.ENOSPC
			}
			return nil
		})), 1<<20)
		must(t, commit(s, m, 0))
		full.Store(true)
		for _, err := range []error{s.Flush(), commit(s, span(spread, 0, 1, 2), 0)} {
			if !errors.Is(err, disk.ErrFull) {
				t.Errorf("with operation %v failing: got %v", failing, err)
			}
		}
		requireRows(t, s.Version(), m.rows())
		must(t, s.db.Close())
		s = open(t, memory, 1<<20)
		requireRows(t, s.Version(), m.rows())
		must(t, s.db.Close())
	}
}

func TestRowsOutOfOrderAndAGapInTheLogAreRefused(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs, 1<<20)
	low, high := span(crowded, 0, 400, 1).rows(), span(crowded, 400, 401, 1).rows()
	for i, err := range []error{
		s.Commit(s.db.NewBatch(), [][]byte{slices.Concat(high, low)}), s.Commit(s.db.NewBatch(), [][]byte{low[1:]}),
		s.Load(0, 0, StreamOf(high, low)), s.Load(0, 0, StreamOf(low, low)), s.Load(0, 0, StreamOf(high, high)), s.Load(0, 1, StreamOf(low)),
	} {
		if err == nil {
			t.Errorf("write %d was taken", i)
		}
	}
	for i := range 3 {
		must(t, commit(s, span(spread, i, i+1, 1), 0))
	}
	must(t, errors.Join(s.db.Delete(s.logKey(1), nil), s.db.Close()))
	if _, err := tryOpen(t, fs, 1<<20); !errors.Is(err, disk.ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}

func FuzzRecords(f *testing.F) {
	f.Add(appendChanges(nil, [][]byte{span(spread, 0, 3, 1).rows()}))
	f.Add(bytes.Repeat([]byte{1, 0, 0, 0, 0, 0, 0, 0}, 3))
	fs := vfs.NewMem()
	file, err := fs.Create("zeros", vfs.WriteCategoryUnspecified)
	must(f, err)
	_, err = file.Write(make([]byte, 1<<10))
	must(f, errors.Join(err, file.Close()))
	f.Fuzz(func(t *testing.T, value []byte) {
		if changes, err := decodeChanges([]Layout{layout}, value); err == nil && !bytes.Equal(appendChanges(nil, changes), value) {
			t.Fatalf("%x decodes to %x", value, changes)
		}
		listings, _ := decodeListings(value)
		for _, listed := range listings {
			if _, err := openTable(fs, "zeros", layout, listed); err == nil {
				t.Fatalf("zeros passed for %+v", listed)
			}
		}
	})
}
