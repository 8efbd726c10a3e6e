package query

import (
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"sync"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A Watermark is how far a node's finalized answers may have gone, kept in a file that outlives the chain data.
//
// In a stall the validators that are left may all be behind the node's own earlier answers. Without this a node that
// had lost its data, or been given an old copy, would catch up with those, and call a finalized transfer pending.
//
// A height is synced before it is served, since a power cut may be what takes the chain data.
// A file that is lost or damaged counts as that of a new home.
// The zero Watermark has no file. It is safe for concurrent use.
type Watermark struct {
	// Exported is the block that the home has exported, or zero. Set it before the chain is opened.
	Exported uint64
	// floor is the height at the start.
	floor   uint64
	chainID wire.Hash
	file    WatermarkFile

	mu      sync.Mutex
	height  uint64
	vouched voucher
}

// A voucher is the best that has stood behind a head of the node since the file was made. Before that it may have had another.
type voucher uint8

const (
	byNothing voucher = iota
	// byWork counts only until shortly before the handoff, since the work may be that of a shadow chain.
	byWork
	byQuorum
)

// WatermarkFile is what a [Watermark] needs of an [os.File].
type WatermarkFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
}

// OpenWatermark reads the file, or makes it.
func OpenWatermark(path string, chainID wire.Hash) (*Watermark, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return ReadWatermark(file, chainID)
}

// WatermarkText is a file from which [WatermarkHeight] reads that height.
func WatermarkText(height uint64, chainID wire.Hash) []byte {
	return []byte((&Watermark{chainID: chainID, height: height}).text())
}

// WatermarkHeight only reads the file, which may be another process's.
func WatermarkHeight(path string, chainID wire.Hash) (uint64, error) {
	file, err := os.Open(path)
	if os.IsNotExist(err) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	w, err := ReadWatermark(file, chainID)
	if err != nil {
		return 0, err
	}
	return w.floor, w.Close()
}

// ReadWatermark takes over a file that is open.
func ReadWatermark(file WatermarkFile, chainID wire.Hash) (*Watermark, error) {
	w := &Watermark{chainID: chainID, file: file}
	text, err := io.ReadAll(io.NewSectionReader(file, 0, int64(len(w.text()))))
	if err != nil {
		_ = file.Close() // Nothing was written.
		return nil, err
	}
	if _, err := fmt.Sscanf(string(text), "%d %d", &w.height, &w.vouched); err != nil || w.text() != string(text) {
		w.height, w.vouched = 0, byNothing
	}
	w.floor = w.height
	return w, nil
}

// Close must come after the chain's last change.
func (w *Watermark) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	file := w.file
	w.file = nil
	return file.Close()
}

// text always has one length, so that it can be written in place.
func (w *Watermark) text() string {
	fields := fmt.Sprintf("%20d %5d", w.height, w.vouched)
	return fmt.Sprintf("%s %08x\n", fields, crc32.ChecksumIEEE([]byte(w.chainID.String()+fields)))
}

func (w *Watermark) voucher() voucher {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.vouched
}

// raise lowers nothing. Only a new height waits for the disk, and without the lock, which signals take.
func (w *Watermark) raise(height uint64, vouched voucher) error {
	toSync, err := w.write(height, vouched)
	if err != nil || toSync == nil {
		return err
	}
	return toSync.Sync()
}

func (w *Watermark) write(height uint64, vouched voucher) (toSync WatermarkFile, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if height <= w.height && vouched <= w.vouched {
		return nil, nil
	}
	if height > w.height {
		toSync = w.file
	}
	if w.height, w.vouched = max(w.height, height), max(w.vouched, vouched); w.file == nil {
		return nil, nil
	}
	_, err = w.file.WriteAt([]byte(w.text()), 0)
	return toSync, err
}
