package state

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/protocol/network"
)

// A state file is all the rows in key order; an index entry for each chunk, which is its subtree's
// prefix and depth, and its summary; the number of chunks; and fileMagic. Integers are little-endian.
const (
	fileMagic       = "larchmont/state-file/v1\n"
	indexEntryBytes = keyBytes + 2 + summaryBytes
	trailerBytes    = 8 + len(fileMagic)
	// fileChunksMax bounds the memory that a damaged file can ask for. It is over 17 billion accounts.
	fileChunksMax = 1 << 20
)

// ErrBadFile means that a state file is damaged, or is another network's.
var ErrBadFile = errors.New("it is not the state that the genesis names")

type indexEntry struct {
	at      Subtree
	summary Summary
}

// SharedBits counts the bits with which two keys both begin.
func SharedBits(a, b *Key) int {
	for i := range a {
		if a[i] != b[i] {
			return 8*i + bits.LeadingZeros8(a[i]^b[i])
		}
	}
	return keyBits
}

// FileWriter writes a state file, in the memory of the few chunks that it hashes side by side.
type FileWriter struct {
	out     io.Writer
	pending rows // Not yet in a chunk.
	last    Key  // Of the last chunk.
	supply  sum

	index   []*indexEntry // The hashers fill in the summaries.
	hashers errgroup.Group
	spare   sync.Pool // Of *rows.
}

// NewFileWriter starts a file.
func NewFileWriter(out io.Writer) *FileWriter {
	w := &FileWriter{out: out, spare: sync.Pool{New: func() any { return new(rows) }}}
	w.hashers.SetLimit(sharesMax)
	return w
}

// Append takes rows of [RowBytes] each. Their keys must rise, and no balance may be zero.
func (w *FileWriter) Append(more []byte) error {
	for piece := range slices.Chunk(rows(more), ChunkAccountsMax*rowBytes) {
		if _, err := w.out.Write(piece); err != nil {
			return err
		}
		w.supply.addRows(piece)
		w.pending = append(w.pending, piece...)
		w.cutDownTo(ChunkAccountsMax)
	}
	return nil
}

// cutDownTo ends chunks until at most so many rows are pending. The chunk of the first row is the largest
// subtree around it that has neither the last chunk's rows, nor the row that would be one too many.
func (w *FileWriter) cutDownTo(count int) {
	for w.pending.count() > count {
		first, depth := Key(w.pending.key(0)), 0
		if len(w.index) > 0 {
			depth = SharedBits(&first, &w.last) + 1
		}
		if w.pending.count() > ChunkAccountsMax {
			depth = max(depth, SharedBits(&first, (*Key)(w.pending.key(ChunkAccountsMax)))+1)
		}
		at := subtreeOf(first, uint16(depth))
		end, found := w.pending.find(at.last())
		if found {
			end++
		}
		w.hash(at, w.pending[:end*rowBytes])
		w.last = Key(w.pending.key(end - 1))
		w.pending = append(w.pending[:0], w.pending[end*rowBytes:]...)
	}
}

func (w *FileWriter) hash(at Subtree, chunk rows) {
	entry := &indexEntry{at: at}
	own, _ := w.spare.Get().(*rows)
	w.index, *own = append(w.index, entry), append((*own)[:0], chunk...)
	w.hashers.Go(func() error {
		entry.summary = summarize(at, *own, func(Subtree, Summary) {})
		w.spare.Put(own)
		return nil
	})
}

// Finish ends the file, and returns what a genesis says of it.
func (w *FileWriter) Finish() (network.State, error) {
	if w.supply.overflow {
		return network.State{}, errors.New("the balances must sum to less than 2^64")
	}
	w.cutDownTo(0)
	_ = w.hashers.Wait() // They cannot fail.
	var end []byte
	for _, entry := range w.index {
		end = entry.summary.appendTo(binary.LittleEndian.AppendUint16(append(end, entry.at.Prefix[:]...), entry.at.Depth))
	}
	_, err := w.out.Write(append(binary.LittleEndian.AppendUint64(end, uint64(len(w.index))), fileMagic...))
	whole := joinIndex(Subtree{}, w.index, map[Subtree]Summary{})
	return network.State{Root: whole.Hash, Accounts: whole.Accounts, Supply: w.supply.amount}, err
}

// joinIndex returns the summary of a subtree from those of its chunks, and records all that lie between.
func joinIndex(at Subtree, index []*indexEntry, into map[Subtree]Summary) Summary {
	switch {
	case len(index) == 0:
		return Summary{}
	case index[0].at.Depth <= at.Depth || at.Depth == keyBits:
		into[at] = index[0].summary
	default:
		cut, _ := slices.BinarySearchFunc(index, 1, func(e *indexEntry, side int) int { return int(sideOf(e.at.Prefix[:], at.Depth)) - side })
		into[at] = join(joinIndex(at.child(0), index[:cut], into), joinIndex(at.child(1), index[cut:], into))
	}
	return into[at]
}

// File is an open state file. It gives the same chunks as a [Snapshot] of that state, so an [Import] takes it as
// it would a peer. It is safe for concurrent use.
type File struct {
	file      vfs.File
	summaries map[Subtree]Summary // Of the chunks, and all above them.
}

// OpenFile checks a file's index against the state that a genesis names. Its rows are checked only as chunks.
func OpenFile(fs vfs.FS, path string, want network.State) (*File, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	f := &File{file: file, summaries: map[Subtree]Summary{}}
	if err := f.readIndex(want); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return f, nil
}

func (f *File) readIndex(want network.State) error {
	info, err := f.file.Stat()
	if err != nil {
		return err
	}
	trailer, indexEnd := make([]byte, trailerBytes), info.Size()-int64(trailerBytes)
	if indexEnd >= 0 {
		if _, err := f.file.ReadAt(trailer, indexEnd); err != nil {
			return err
		}
	}
	chunks := binary.LittleEndian.Uint64(trailer)
	if !bytes.HasSuffix(trailer, []byte(fileMagic)) || chunks > fileChunksMax || int64(chunks)*indexEntryBytes > indexEnd {
		return fmt.Errorf("%w: it is cut short, or is no state file", ErrBadFile)
	}
	encoded := make([]byte, chunks*indexEntryBytes)
	rowsEnd := indexEnd - int64(len(encoded))
	if _, err := f.file.ReadAt(encoded, rowsEnd); err != nil {
		return err
	}
	var index []*indexEntry
	for entry := range slices.Chunk(encoded, indexEntryBytes) {
		at := Subtree{Prefix: Key(entry), Depth: binary.LittleEndian.Uint16(entry[keyBytes:])}
		index = append(index, &indexEntry{at, summaryAt(entry[keyBytes+2:])})
	}
	whole := joinIndex(Subtree{}, index, f.summaries)
	if whole != (Summary{Hash: want.Root, Accounts: want.Accounts}) || uint64(rowsEnd) != want.Accounts*rowBytes {
		return fmt.Errorf("%w: it has %d accounts under root %s, not %d under %s",
			ErrBadFile, rowsEnd/rowBytes, whole.Hash.Short(), want.Accounts, want.Root.Short())
	}
	return nil
}

// Close fails later reads.
func (f *File) Close() error { return f.file.Close() }

// Chunk is like [Snapshot.Chunk], but a damaged file gives one that does not verify.
func (f *File) Chunk(wanted Subtree) (*Chunk, error) {
	chunk, summary := findChunk(f.summaries[Subtree{}], wanted, func(at Subtree, _ Summary) [2]Summary {
		return [2]Summary{f.summaries[at.child(0)], f.summaries[at.child(1)]}
	})
	if chunk == nil {
		return nil, ErrNoChunk
	}
	var before uint64
	for depth, sibling := range chunk.Siblings {
		before += sibling.Accounts * uint64(sideOf(chunk.Subtree.Prefix[:], uint16(depth)))
	}
	chunk.Rows = make([]byte, summary.Accounts*rowBytes)
	_, err := f.file.ReadAt(chunk.Rows, int64(before*rowBytes))
	return chunk, err
}

// AddFile adds every chunk that is wanted, and calls added, from many goroutines, after each.
// After [ErrBadFile] the import keeps what was sound, and peers can supply the rest.
func (im *Import) AddFile(ctx context.Context, f *File, added func()) error {
	for wanted := im.Wanted(); len(wanted) > 0; wanted = im.Wanted() {
		group, adding := errgroup.WithContext(ctx)
		group.SetLimit(sharesMax)
		for _, at := range wanted {
			group.Go(func() error {
				if err := adding.Err(); err != nil {
					return err
				}
				defer added()
				chunk, err := f.Chunk(at)
				if err == nil {
					if err = im.Add(chunk); !errors.Is(err, ErrBadChunk) {
						return err
					}
				}
				return fmt.Errorf("%w: %w", ErrBadFile, err)
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}
