package balances

import (
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/larchmont-pay/larchmont/internal/sheet"
	"github.com/larchmont-pay/larchmont/protocol/textfile"
)

// blockBytes is also the longest row.
const blockBytes = 256 << 10

// A block is some whole rows of a CSV.
type block struct {
	text        []byte
	linesBefore uint64
	entries     []byte // What its rows are parsed into.
}

// blockReader cuts a CSV into blocks that can be parsed apart.
type blockReader struct {
	in    io.Reader
	rest  []byte // What followed the last block.
	lines uint64
	spare sync.Pool
}

func newBlockReader(in io.Reader) *blockReader {
	return &blockReader{
		in:    textfile.NewReader(in),
		spare: sync.Pool{New: func() any { return &block{text: make([]byte, blockBytes)} }},
	}
}

func (r *blockReader) reuse(b *block) { r.spare.Put(b) }

// next returns an empty block at the end.
func (r *blockReader) next() (*block, error) {
	b, _ := r.spare.Get().(*block)
	text := append(b.text[:0], r.rest...)
	// Not io.ReadFull, which could not tell a source that was cut short from the last block.
	var err error
	for err == nil && len(text) < blockBytes {
		var read int
		read, err = r.in.Read(text[len(text):blockBytes])
		text = text[:len(text)+read]
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return b, err
	}
	sheet.EndLinesWithLF(text)
	end := len(text)
	if err == nil {
		if end = endOfRows(text); end == 0 {
			return b, &sheet.LineError{Line: r.lines + 1, Cause: errors.New("this row has no end: look for a stray quotation mark, or save the file as CSV")}
		}
	}
	b.text, b.linesBefore, r.rest = text[:end], r.lines, append(r.rest[:0], text[end:]...)
	r.lines += uint64(bytes.Count(b.text, []byte{'\n'}))
	return b, nil
}

// endOfRows finds the last end of a line that is not inside a quoted cell, and so follows an even number of quotation marks.
func endOfRows(text []byte) int {
	quotes := bytes.Count(text, []byte{'"'})
	for {
		end := bytes.LastIndexByte(text, '\n') + 1
		if quotes -= bytes.Count(text[end:], []byte{'"'}); quotes%2 == 0 {
			return end
		}
		text = text[:end-1]
	}
}
