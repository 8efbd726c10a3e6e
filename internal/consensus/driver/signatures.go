package driver

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// signatureLogBytesMax is about three weeks of votes. The log before the present one is kept too.
const signatureLogBytesMax = 256 << 20

// SignatureLog lists, one JSON line each, the slashable things that the node's validators have
// signed. It is for audit: no rule reads it, so it is written before a signature leaves but not synced.
type SignatureLog struct {
	path  string
	file  *os.File
	bytes int64
}

type signatureLine struct {
	TimeMs     uint64         `json:"time_ms"`
	Kind       string         `json:"kind"`
	Era        beacon.Era     `json:"era"`
	Round      beacon.Round   `json:"round"`
	Slot       beacon.Slot    `json:"slot"`
	TurnInSlot uint8          `json:"turn_in_slot,omitempty"` // Of a block.
	Block      wire.Hash      `json:"block"`
	Validator  *bls.PublicKey `json:"validator,omitempty"` // Votes are signed by all alike.
}

// OpenSignatureLog opens the log at path for appending, or starts one.
func OpenSignatureLog(path string) (*SignatureLog, error) {
	l := &SignatureLog{path: path}
	return l, l.open()
}

func (l *SignatureLog) open() (err error) {
	if l.file, err = os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644); err != nil {
		return err
	}
	info, err := l.file.Stat()
	if err != nil {
		return errors.Join(err, l.file.Close())
	}
	l.bytes = info.Size()
	return nil
}

// Close closes the file.
func (l *SignatureLog) Close() error { return l.file.Close() }

func (l *SignatureLog) vote(nowMs uint64, s beacon.Statement) error {
	if s.Kind == beacon.Here {
		return nil
	}
	return l.append(signatureLine{TimeMs: nowMs, Kind: s.Kind.String(), Era: s.Position.Era, Round: s.Position.Round, Slot: s.Slot, Block: s.Block})
}

func (l *SignatureLog) block(nowMs uint64, h *beacon.Header) error {
	return l.append(signatureLine{
		TimeMs: nowMs, Kind: "block", Era: h.Position.Era, Round: h.Position.Round, Slot: h.Slot,
		TurnInSlot: h.TurnInSlot, Block: h.Hash(), Validator: &h.Proposer,
	})
}

func (l *SignatureLog) append(line signatureLine) error {
	encoded, err := json.Marshal(line)
	if err == nil && l.bytes > signatureLogBytesMax {
		err = errors.Join(l.file.Close(), os.Rename(l.path, l.path+".1"), l.open())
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
