// Package signing carries what a validator has signed from one node to another, as EIP-3076 does for Ethereum.
//
// Rule 12 ("Starting") makes a move safe with no record at all, but for two rare cases: a finalize that a whole quorum
// has yet to hear of, and a block that was signed ahead of time. A record closes both. It holds only high-water marks,
// so an old one bars nothing, and a new one bars a round or two.
package signing

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// turnsMax is many more blocks than a node signs ahead of time.
	turnsMax = 64
	// fileSuffix keeps a record from being taken for a keystore, in whose folder it lies.
	fileSuffix = ".record"
)

// Record is the last that a key signed on one beacon chain.
type Record struct {
	BeaconID     wire.Hash       `json:"beacon_id"`
	NotarizeFrom beacon.Position `json:"notarize_from"`
	FinalizeFrom beacon.Position `json:"finalize_from"`
	Turns        []beacon.Turn   `json:"turns"`
}

func later(a, b beacon.Position) beacon.Position {
	if a.Less(b) {
		return b
	}
	return a
}

// Of returns the record of each key in a home: its node's log of signatures, on top of any record that the key came
// with. The node must no longer be signing with them.
func Of(dir home.Home, beaconID beacon.ID, genesisMs uint64, keys []bls.PublicKey) ([]Record, error) {
	var votes Record // A node's validators all vote alike.
	turns := map[bls.PublicKey][]beacon.Turn{}
	err := readLog(dir.SignatureLog(), func(line logLine) {
		position := beacon.Position{Era: line.Era, Round: line.Round}
		switch {
		case line.TimeMs < genesisMs: // It is of a beacon chain that was abandoned.
		case line.Validator != nil:
			held := turns[*line.Validator]
			turn := line.Slot.FirstTurn() + beacon.Turn(line.TurnInSlot)
			turns[*line.Validator] = append(held[max(len(held)+1-turnsMax, 0):], turn)
		case line.Kind == beacon.Finalize.String():
			votes.NotarizeFrom = later(votes.NotarizeFrom, position.NextRound())
			fallthrough
		default:
			// The round of the last notarize may yet need another, and two notarizes never conflict.
			votes.FinalizeFrom = later(votes.FinalizeFrom, position.NextRound())
		}
	})
	records := make([]Record, len(keys))
	for i, key := range keys {
		came, readErr := Imported(dir, beaconID, []bls.PublicKey{key})
		all := append(came.Turns, turns[key]...)
		records[i], err = Record{
			BeaconID: wire.Hash(beaconID), Turns: all[max(len(all)-turnsMax, 0):],
			NotarizeFrom: later(votes.NotarizeFrom, came.NotarizeFrom),
			FinalizeFrom: later(votes.FinalizeFrom, came.FinalizeFrom),
		}, errors.Join(err, readErr)
	}
	return records, err
}

// readLog passes over a line that cannot be read, since a power cut may have torn it.
func readLog(path string, use func(logLine)) error {
	for _, path := range []string{path + olderSuffix, path} {
		file, err := os.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		lines := bufio.NewScanner(file)
		for lines.Buffer(nil, logBytesMax); lines.Scan(); {
			if line := (logLine{}); json.Unmarshal(lines.Bytes(), &line) == nil {
				use(line)
			}
		}
		if err := errors.Join(lines.Err(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// Path is where a home keeps the record that a key came with.
func Path(dir home.Home, key bls.PublicKey) string {
	return filepath.Join(dir.ValidatorDir(), key.String()+fileSuffix)
}

// Save keeps a record beside the place of its key, which must be put there only afterwards.
func (r Record) Save(dir home.Home, key bls.PublicKey) error {
	encoded, err := json.Marshal(r)
	if err := errors.Join(err, os.MkdirAll(dir.ValidatorDir(), 0o700)); err != nil {
		return err
	}
	return home.WriteFile(Path(dir, key), encoded, 0o600)
}

// Imported merges the records that some keys came with, for a core that signs with them all alike.
func Imported(dir home.Home, beaconID beacon.ID, keys []bls.PublicKey) (merged core.Imported, _ error) {
	for _, key := range keys {
		var r Record
		encoded, err := os.ReadFile(Path(dir, key))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err == nil {
			err = json.Unmarshal(encoded, &r)
		}
		if err != nil {
			return merged, fmt.Errorf("the signing record %s cannot be read; import the key again, "+
				"or delete the record if the move was over a minute ago: %w", Path(dir, key), err)
		}
		if r.BeaconID == wire.Hash(beaconID) {
			merged.NotarizeFrom = later(merged.NotarizeFrom, r.NotarizeFrom)
			merged.FinalizeFrom = later(merged.FinalizeFrom, r.FinalizeFrom)
			merged.Turns = append(merged.Turns, r.Turns...)
		}
	}
	return merged, nil
}
