package balances

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math/bits"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/sheet"
)

const (
	// partEntriesMax take 200 MB to sort. Several parts are sorted at once, while together they have at most half as many again.
	partEntriesMax = 1 << 21
	keyBits        = 8 * keyBytes
)

// sorter is a radix sort on disk, from the most significant bit. Each entry is usually written and read once.
type sorter struct {
	entriesMax int
	faults     *sheet.Faults
}

// An emitter takes the next rows in order, which were made from so many entries.
type emitter func(rows []byte, entries int) error

// sort emits all the accounts that have a balance. It stops early once the faults are full.
func (s *sorter) sort(ctx context.Context, ps *parts, emit emitter) error {
	for rest := ps.list; len(rest) > 0 && !s.faults.Full(); {
		small := slices.IndexFunc(rest, func(p part) bool { return p.count() > s.entriesMax })
		if small < 0 {
			return s.sortSmall(ctx, rest, ps.depth+ps.bits, emit)
		}
		if err := s.sortSmall(ctx, rest[:small], ps.depth+ps.bits, emit); err != nil {
			return err
		}
		if err := s.sortLarge(ctx, &rest[small], ps.dir, emit); err != nil {
			return err
		}
		rest = rest[small+1:]
	}
	return nil
}

// sortLarge divides a part from the first bit at which its keys differ.
func (s *sorter) sortLarge(ctx context.Context, p *part, dir string, emit emitter) error {
	var first []byte
	shared := keyBits
	err := p.each(func(entries []byte) error {
		if first == nil {
			first = bytes.Clone(entries)
		}
		for entry := range slices.Chunk(entries, entryBytes) {
			shared = min(shared, state.SharedBits((*state.Key)(first), (*state.Key)(entry)))
		}
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	if shared == keyBits { // It is one account, over and over, and a few of its lines will show that.
		return s.sortSmall(ctx, []part{{recent: first}}, 0, emit)
	}
	smaller := newParts(dir, shared, laterPartBits)
	defer smaller.close()
	if err := p.each(func(entries []byte) error { return cmp.Or(smaller.add(entries), ctx.Err()) }); err != nil {
		return err
	}
	p.close()
	return s.sort(ctx, smaller, emit)
}

// sortSmall sorts parts in memory, side by side. Each worker takes every nth, and they pass a turn around to emit them in order.
func (s *sorter) sortSmall(ctx context.Context, list []part, depth int, emit emitter) error {
	largest := 1
	for i := range list {
		largest = max(largest, list[i].count())
	}
	turns := make([]chan struct{}, max(1, min(runtime.GOMAXPROCS(0)+1, 3*s.entriesMax/2/largest, len(list))))
	for i := range turns {
		turns[i] = make(chan struct{}, 1)
	}
	turns[0] <- struct{}{}
	workers, ctx := errgroup.WithContext(ctx)
	for worker := range turns {
		workers.Go(func() error {
			space := workspace{loaded: make([]byte, 0, largest*entryBytes), sorted: make([]entry, largest), starts: make([]uint32, largest+1)}
			for i := worker; i < len(list); i += len(turns) {
				sorted, err := space.sort(&list[i], depth)
				if list[i].close(); err != nil {
					return err
				}
				rows := s.appendRows(space.loaded[:0], sorted)
				select {
				case <-turns[worker]:
				case <-ctx.Done():
					return ctx.Err()
				}
				if err := emit(rows, len(sorted)); err != nil {
					return err
				}
				turns[(worker+1)%len(turns)] <- struct{}{}
			}
			return nil
		})
	}
	return workers.Wait()
}

// appendRows leaves out empty accounts, since a state has none, and reports those that are listed twice.
func (s *sorter) appendRows(rows []byte, sorted []entry) []byte {
	first := 0 // Of the entries with the present key.
	for i := range sorted {
		e := &sorted[i]
		if i == 0 || *e.key() != *sorted[first].key() {
			if first = i; e.balance() > 0 {
				rows = append(rows, e[:state.RowBytes]...)
			}
		} else {
			s.faults.Add(e.line(), duplicateError(sorted[first].line()))
		}
	}
	return rows
}

// A duplicateError is the line on which an account was first listed.
type duplicateError uint64

func (e duplicateError) Error() string {
	return fmt.Sprintf("this account is already on line %d", uint64(e))
}

type entry [entryBytes]byte

func (e *entry) key() *state.Key { return (*state.Key)(e[:]) }
func (e *entry) balance() uint64 { return binary.LittleEndian.Uint64(e[keyBytes:]) }
func (e *entry) line() uint64    { return binary.LittleEndian.Uint64(e[state.RowBytes:]) }

// workspace is the memory in which one part after another is sorted.
type workspace struct {
	loaded []byte
	sorted []entry
	starts []uint32
}

// sort counts the entries into as many buckets, by the bits below a depth that they share. Keys are
// hashes, so that leaves almost nothing to compare.
func (w *workspace) sort(p *part, depth int) ([]entry, error) {
	loaded := w.loaded[:0]
	if err := p.each(func(entries []byte) error { loaded = append(loaded, entries...); return nil }); err != nil {
		return nil, err
	}
	count := len(loaded) / entryBytes
	bucketOf := func(i int) uint64 {
		bucket, _ := bits.Mul64(bitsAt(loaded[i*entryBytes:], depth), uint64(count))
		return bucket
	}
	sorted, starts := w.sorted[:count], w.starts[:count+1]
	clear(starts)
	for i := range count {
		starts[bucketOf(i)]++
	}
	for bucket := range count {
		starts[bucket+1] += starts[bucket]
	}
	for i := range count {
		start := &starts[bucketOf(i)]
		*start--
		sorted[*start] = entry(loaded[i*entryBytes:])
	}
	for bucket := range count {
		if few := sorted[starts[bucket]:starts[bucket+1]]; len(few) > 1 {
			slices.SortFunc(few, func(a, b entry) int {
				if order := bytes.Compare(a[:keyBytes], b[:keyBytes]); order != 0 {
					return order
				}
				return cmp.Compare(a.line(), b.line())
			})
		}
	}
	return sorted, nil
}
