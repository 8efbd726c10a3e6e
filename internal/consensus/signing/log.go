package signing

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// logBytesMax is about three weeks of votes. The log before the present one is kept too.
const logBytesMax = 256 << 20

const olderSuffix = ".1"

// Log lists, one JSON line each, the slashable things that the node's validators have
// signed. It is for audit. The node's own safety does not rest on it, so it is written before a
// signature leaves but not synced. A nil Log lists nothing.
type Log struct {
	path  string
	file  *os.File
	bytes int64
}

type logLine struct {
	TimeMs     uint64         `json:"time_ms"`
	Kind       string         `json:"kind"`
	Era        beacon.Era     `json:"era"`
	Round      beacon.Round   `json:"round"`
	Slot       beacon.Slot    `json:"slot"`
	TurnInSlot uint8          `json:"turn_in_slot,omitempty"` // Of a block.
	Block      wire.Hash      `json:"block"`
	Validator  *bls.PublicKey `json:"validator,omitempty"` // Votes are signed by all alike.
}

// OpenLog opens the log at path for appending, or starts one.
func OpenLog(path string) (*Log, error) {
	l := &Log{path: path}
	return l, l.open()
}

func (l *Log) open() (err error) {
	if l.file, err = os.OpenFile(l.path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o644); err != nil {
		return err
	}
	if l.bytes, err = dropTornLine(l.file); err != nil {
		return errors.Join(err, l.file.Close())
	}
	return nil
}

// dropTornLine cuts off what a kill or a full disk has left of a last line, and returns the file's size.
func dropTornLine(file *os.File) (int64, error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	size := info.Size()
	for whole := 0; whole == 0 && size > 0; size += int64(whole) {
		tail := make([]byte, min(size, 4096))
		size -= int64(len(tail))
		if _, err := file.ReadAt(tail, size); err != nil {
			return 0, err
		}
		whole = bytes.LastIndexByte(tail, '\n') + 1
	}
	if size == info.Size() {
		return size, nil
	}
	return size, file.Truncate(size)
}

// Close closes the file.
func (l *Log) Close() error { return l.file.Close() }

// Vote logs a vote, unless it is only a here.
func (l *Log) Vote(nowMs uint64, s beacon.Statement) error {
	if s.Kind == beacon.Here {
		return nil
	}
	return l.append(logLine{
		TimeMs: nowMs, Kind: s.Kind.String(), Era: s.Position.Era, Round: s.Position.Round,
		Slot: s.Slot, Block: s.Block,
	})
}

// Block logs a block.
func (l *Log) Block(nowMs uint64, h *beacon.Header) error {
	return l.append(logLine{
		TimeMs: nowMs, Kind: "block", Era: h.Position.Era, Round: h.Position.Round, Slot: h.Slot,
		TurnInSlot: h.TurnInSlot, Block: h.Hash(), Validator: &h.Proposer,
	})
}

func (l *Log) append(line logLine) error {
	if l == nil {
		return nil
	}
	encoded, err := json.Marshal(line)
	if err == nil && l.bytes > logBytesMax {
		err = errors.Join(l.file.Close(), os.Rename(l.path, l.path+olderSuffix), l.open())
	}
	if err == nil {
		_, err = l.file.Write(append(encoded, '\n'))
		l.bytes += int64(len(encoded) + 1)
	}
	if err != nil {
		return fmt.Errorf("stopping rather than sign off the record; make room for %s and start the node again: %w", l.path, err)
	}
	return nil
}
