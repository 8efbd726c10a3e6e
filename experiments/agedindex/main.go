// Command agedindex writes a long day's history as fast as the background allows, prints what each stretch cost, and then
// times reads and checks their answers. See run.sh.
package main

import (
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/pprof"
	"strings"
	"syscall"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const startMs = 1 << 32

var (
	dir      = flag.String("dir", "", "for the store")
	name     = flag.String("design", "archive", "archive: all of its indexes; runs or ingest: only ids and accounts")
	minutes  = flag.Int("minutes", 20, "of chain")
	stretch  = flag.Int("stretch", 5, "minutes in a line")
	perBlock = flag.Int("block", 5000, "transfers")
	blockMs  = flag.Int("block-ms", 500, "between blocks")
	bodies   = flag.Bool("bodies", false, "store them too")
	spread   = flag.Bool("spread", false, "expiries lie anywhere in the hour")
	profile  = flag.String("profile", "", "file")
)

// A design is one way to keep the indexes.
type design interface {
	add(archive.Indexed)
	// rest waits for the background, as a node has time to between blocks.
	rest()
	find(id wire.Hash, expiresAtMs uint64) (height uint64, found bool)
	touches(address ledger.Address, first, last uint64) int
}

var designs = map[string]func(*disk.DB) design{}

type sample struct {
	id                  wire.Hash
	payer               ledger.Address
	height, expiresAtMs uint64
}

func spent() (cpu time.Duration, written float64) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	text, _ := os.ReadFile("/proc/self/io")
	_, rest, _ := strings.Cut(string(text), "wchar:")
	_, _ = fmt.Sscan(rest, &written)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), written
}

func threadCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(1, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func sure[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	flag.Parse()
	runtime.LockOSThread()
	db := sure(disk.Open(chain.StoreConfig(*dir)))
	d, random := designs[*name](db), rand.NewChaCha8([32]byte{byte(time.Now().UnixNano())})
	merchants := make([]ledger.Address, 40_000)
	for i := range merchants {
		_, _ = random.Read(merchants[i][:])
	}
	if *profile != "" {
		_ = pprof.StartCPUProfile(sure(os.Create(*profile)))
	}
	var samples []sample
	var making, committing time.Duration
	cpu, written := spent()
	blocks, blocksPerLine := *minutes*60_000 / *blockMs, *stretch*60_000 / *blockMs
	for height := 1; height <= blocks; height++ {
		began := threadCPU()
		indexed := newBlock(uint64(height), merchants, random)
		made := threadCPU()
		d.add(indexed)
		making, committing = making+made-began, committing+threadCPU()-made
		d.rest()
		for range 4 {
			i := rand.IntN(*perBlock)
			samples = append(samples, sample{indexed.IDs[i], indexed.Block.Body.Transfers[i].Payer, uint64(height), indexed.Block.Body.Transfers[i].ExpiresAtMs})
		}
		if height%blocksPerLine == 0 {
			cpuNow, writtenNow := spent()
			count := float64(blocksPerLine * *perBlock)
			fmt.Printf("to minute %4d: %5.2f µs a transfer, %.2f of them in the commit; %4.0f bytes written, %.0f kept\n", height**blockMs/60_000,
				float64((cpuNow-cpu-making).Microseconds())/count, float64(committing.Microseconds())/count, (writtenNow-written)/count, kept()/float64(height**perBlock))
			cpu, written, making, committing = cpuNow, writtenNow, 0, 0
		}
	}
	pprof.StopCPUProfile()
	if os.Getenv("METRICS") != "" {
		fmt.Println(db.Metrics())
	}
	timeReads(d, samples, merchants, uint64(blocks))
}

// newBlock has new payers, and a few merchants who are far busier than the rest.
func newBlock(height uint64, merchants []ledger.Address, random *rand.ChaCha8) archive.Indexed {
	block := &ledger.Block{
		Header: ledger.Header{Height: height, TimeMs: startMs + height*uint64(*blockMs), TransferCount: uint32(*perBlock), Version: ledger.Version3},
		Body:   ledger.Body{Transfers: make([]ledger.Transfer, *perBlock), Outcomes: make([]ledger.Outcome, *perBlock)},
	}
	ids, before := make([]wire.Hash, *perBlock), make(map[ledger.Address]ledger.Amount, 2**perBlock)
	for i := range ids {
		t := &block.Body.Transfers[i]
		_, _ = random.Read(ids[i][:])
		_, _ = random.Read(t.Payer[:])
		t.Payee, t.ExpiresAtMs = merchants[int(math.Pow(40_000, rand.Float64()))-1], block.Header.TimeMs+120_000-rand.Uint64N(1500)
		if *spread {
			t.ExpiresAtMs = block.Header.TimeMs + rand.Uint64N(ledger.LifetimeMaxMs)
		}
		before[t.Payer], before[t.Payee] = ledger.Amount(rand.Uint64N(1e7)), ledger.Amount(rand.Uint64N(1e10))
	}
	return archive.Indexed{Block: block, IDs: ids, Before: asBefore(before)}
}

func kept() (bytes float64) {
	for _, entry := range sure(os.ReadDir(*dir)) {
		if info, err := entry.Info(); err == nil && disk.Immutable(entry.Name()) {
			bytes += float64(info.Size())
		}
	}
	return bytes
}

func timeReads(d design, samples []sample, merchants []ledger.Address, tip uint64) {
	timed := func(what string, from []sample, right func(sample) bool) {
		for _, s := range from[:min(len(from), 50)] { // A node has its files open, and has checked them.
			right(s)
		}
		began, count := threadCPU(), 0
		for ; count < 2000 || threadCPU()-began < 300*time.Millisecond; count += 100 {
			for range 100 {
				if s := from[rand.IntN(len(from))]; !right(s) {
					log.Fatalf("%s: a wrong answer about %+v", what, s)
				}
			}
		}
		fmt.Printf("  %-44s %7.2f µs\n", what, float64((threadCPU()-began).Microseconds())/float64(count))
	}
	recent := samples[len(samples)-min(len(samples), 4*30_000 / *blockMs):]
	for _, age := range []struct {
		name string
		from []sample
	}{{"of the last 30 s", recent}, {"of any age", samples}} {
		timed("an id "+age.name, age.from, func(s sample) bool { height, _ := d.find(s.id, 0); return height == s.height })
		if *name == "archive" {
			timed("an id and expiry "+age.name, age.from, func(s sample) bool { height, _ := d.find(s.id, s.expiresAtMs); return height == s.height })
		}
	}
	timed("an unknown id", samples, func(s sample) bool {
		s.id[rand.IntN(8)] ^= byte(1 + rand.IntN(255))
		_, found := d.find(s.id, 0)
		return !found
	})
	if *name == "archive" {
		timed("an unknown id that has expired", samples, func(s sample) bool { s.id[0]++; _, found := d.find(s.id, s.expiresAtMs); return !found })
	}
	timed("a busy merchant's last 4 blocks", samples, func(sample) bool { return d.touches(merchants[0], tip-3, tip) > 0 || *perBlock < 1000 })
	timed("any merchant's last 4 blocks", samples, func(sample) bool { return d.touches(merchants[rand.IntN(40_000)], tip-3, tip) <= 4 })
	timed("a busy merchant's 32 blocks, of any age", samples, func(s sample) bool { return d.touches(merchants[0], s.height, s.height+31) > 0 || *perBlock < 1000 })
	timed("a payer's 32 blocks, of any age", samples, func(s sample) bool { return d.touches(s.payer, s.height, s.height+31) == 1 })
	timed("a payer's whole history", samples, func(s sample) bool { return d.touches(s.payer, 1, tip) == 1 })
}

func awaitCompactions(db *disk.DB) {
	for m := db.Metrics(); m.Compact.NumInProgress+m.Flush.NumInProgress > 0; m = db.Metrics() {
		time.Sleep(5 * time.Millisecond)
	}
}

// whole is the archive of the tree that this is built in.
type whole struct {
	*archive.Archive
	db     *disk.DB
	frozen *archive.Frozen
	tipMs  uint64
	added  int
}

func (w *whole) add(indexed archive.Indexed) {
	header := &indexed.Block.Header
	record := &archive.Record{Hash: header.Hash(), Header: *header}
	if *bodies {
		batch := w.NewBatchFor(*perBlock)
		batch.PutBlock(record, indexed.Block)
		batch.Commit()
	}
	batch := newIndexBatch(w.Archive, *perBlock)
	batch.PutRecord(record)
	batch.Index(indexed)
	batch.Commit()
	w.tipMs, w.added = header.TimeMs, w.added+*perBlock
}

func (w *whole) rest() {
	if w.added >= 5000 {
		w.added = 0
		settle(w.Archive, w.tipMs)
		awaitCompactions(w.db)
	}
}

func (w *whole) reader() *archive.Frozen {
	if w.frozen == nil {
		w.frozen = w.Freeze()
	}
	return w.frozen
}

func (w *whole) find(id wire.Hash, expiresAtMs uint64) (uint64, bool) {
	if expiresAtMs == 0 {
		return findByID(w.reader(), id, w.tipMs)
	}
	place, found := w.reader().FindExpiring(id, expiresAtMs, max(startMs, expiresAtMs-ledger.LifetimeMaxMs), w.tipMs)
	return place.Height, found
}

func (w *whole) touches(address ledger.Address, first, last uint64) (count int) {
	w.reader().Touches(address, first, last, func(archive.Touch) bool { count++; return true })
	return count
}
