package home

import (
	"encoding/json"
	"os"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Trust says that an era had not ended by some time. While the chain is halted, no block can show that.
type Trust struct {
	// BeaconID is zero in the notes of earlier releases, which are taken for whichever chain runs.
	BeaconID wire.Hash  `json:"beacon_id,omitzero"`
	Era      beacon.Era `json:"era"`
	TimeMs   uint64     `json:"time_ms"`
}

func (h Home) trustFile() string { return h.path("trust.json") }

// ReadTrust returns zero, which vouches for nothing, if the file is missing, damaged, or of another beacon chain.
func (h Home) ReadTrust(id beacon.ID) Trust {
	if trust := readNote[Trust](h.trustFile()); trust.BeaconID.IsZero() || trust.BeaconID == wire.Hash(id) {
		return trust
	}
	return Trust{}
}

// WriteTrust replaces the file.
func (h Home) WriteTrust(trust Trust) error { return writeNote(h.trustFile(), trust) }

// readNote reads a small file that a node can do without.
func readNote[T any](path string) (zero T) {
	var note T
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &note) != nil {
		return zero
	}
	return note
}

func writeNote(path string, note any) error {
	text, err := json.Marshal(note)
	if err != nil {
		return err
	}
	return WriteFile(path, append(text, '\n'), publicMode)
}
