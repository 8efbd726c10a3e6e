package record

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/segmentio/encoding/json"
)

// spooledTransfersMin leaves small blocks in the record itself, where they compress together.
const spooledTransfersMin = 64

// Spool takes the bulk of a host's record out of memory as the run goes: the transfers that will get no more answers,
// and the contents of blocks. Its file is a row of zstd frames, each of which holds lines of JSON and can be read alone.
type Spool struct {
	encoder *zstd.Encoder

	mu   sync.Mutex // Guards what follows.
	file *os.File
	size int64
	err  error
}

// Extent names one frame of a spool, which holds Count values.
type Extent struct {
	Offset int64 `json:"offset"`
	Bytes  int   `json:"bytes"`
	Count  int   `json:"count"`

	path string
}

func spoolPath(dir string, host int) string {
	return filepath.Join(dir, fmt.Sprintf("spool-%d.json.zst", host))
}

// NewSpool begins a host's spool in dir, in place of any earlier record of that host there.
func NewSpool(dir string, host int) (*Spool, error) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err := errors.Join(err, os.RemoveAll(recordPath(dir, host))); err != nil {
		return nil, err
	}
	file, err := os.Create(spoolPath(dir, host))
	if err != nil {
		return nil, err
	}
	return &Spool{encoder: encoder, file: file}, nil
}

// Close reports the first write that failed.
func (s *Spool) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return errors.Join(s.err, s.file.Close())
}

// PutTransfers returns an extent for [Record.Spooled].
func (s *Spool) PutTransfers(transfers []Transfer) Extent { return put(s, transfers) }

// PutContents moves a block's transfers to the spool, unless they are few.
func (s *Spool) PutContents(b *Block) {
	if len(b.Transfers) >= spooledTransfersMin {
		b.Spooled, b.Transfers = put(s, b.Transfers), nil
	}
}

// Transfers reads an extent of [Record.Spooled].
func (e Extent) Transfers() ([]Transfer, error) { return get[Transfer](e) }

// Unspool brings all of a record's transfers into [Record.Transfers], for a study of a run that fits in memory.
func (r *Record) Unspool() error {
	for ; len(r.Spooled) > 0; r.Spooled = r.Spooled[1:] {
		transfers, err := r.Spooled[0].Transfers()
		if err != nil {
			return err
		}
		r.Transfers = append(r.Transfers, transfers...)
	}
	return nil
}

// Contents returns a block's transfers, wherever they are kept.
func (b *Block) Contents() ([]Included, error) {
	if b.Spooled.Count == 0 {
		return b.Transfers, nil
	}
	return get[Included](b.Spooled)
}

// Size counts a block's transfers.
func (b *Block) Size() int { return len(b.Transfers) + b.Spooled.Count }

var (
	buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}
	decoder = sync.OnceValues(func() (*zstd.Decoder, error) { return zstd.NewReader(nil, zstd.WithDecoderConcurrency(0)) })
)

func put[T any](s *Spool, values []T) Extent {
	text, _ := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(text)
	text.Reset()
	var err error
	for i, lines := 0, json.NewEncoder(text); i < len(values) && err == nil; i++ {
		err = lines.Encode(&values[i])
	}
	frame := s.encoder.EncodeAll(text.Bytes(), make([]byte, 0, text.Len()/2))

	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		_, err = s.file.WriteAt(frame, s.size)
	}
	if s.size += int64(len(frame)); s.err == nil {
		s.err = err
	}
	return Extent{Offset: s.size - int64(len(frame)), Bytes: len(frame), Count: len(values), path: s.file.Name()}
}

func get[T any](e Extent) ([]T, error) {
	text, err := e.text()
	values := make([]T, e.Count)
	for i := 0; i < len(values) && err == nil; i++ {
		var line []byte
		line, text, _ = bytes.Cut(text, []byte("\n"))
		err = json.Unmarshal(line, &values[i])
	}
	if err != nil {
		return nil, fmt.Errorf("read %s at byte %d: %w", e.path, e.Offset, err)
	}
	return values, nil
}

func (e Extent) text() ([]byte, error) {
	file, err := os.Open(e.path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	frame := make([]byte, e.Bytes)
	if _, err := file.ReadAt(frame, e.Offset); err != nil {
		return nil, err
	}
	frames, err := decoder()
	if err != nil {
		return nil, err
	}
	return frames.DecodeAll(frame, nil)
}
