// Package network defines the network file: all that nodes and clients must agree on before they talk.
//
// Its genesis section never changes, and its hash is the chain id. Its handoff section grows as the
// day nears: it is absent on the old rules, empty on a node that has just upgraded, and then gains
// the beacon genesis, a threshold, and perhaps an override.
package network

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// File is network.json.
type File struct {
	Genesis Genesis  `json:"genesis"`
	Handoff *Handoff `json:"handoff,omitempty"` // Nil makes a legacy node.
	// Currency is optional.
	Currency *Currency `json:"currency,omitempty"`
	// CheckpointLifetimeMs is for a network whose money is worthless and whose withdrawal delay is
	// minutes, such as a devnet. It takes the place of the rule in [File.CheckpointLifetime].
	CheckpointLifetimeMs uint64 `json:"checkpoint_lifetime_ms,omitempty"`
}

// Handoff schedules the change from mining to stake.
type Handoff struct {
	// Beacon is nil until the deposits are in.
	Beacon *Beacon `json:"beacon,omitempty"`
	// Threshold is the cumulative work that ends mining. Zero means not armed.
	Threshold ledger.Work `json:"threshold,omitempty"`
	// TerminalHash overrides the threshold: this block, and no other, is terminal.
	TerminalHash wire.Hash `json:"terminal_hash,omitzero"`
}

// Parse reads and checks a network file. An unknown key is an error: a misspelt threshold must not pass for none.
func Parse(data []byte) (*File, error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	var f File
	if err := decoder.Decode(&f); err != nil {
		return nil, fmt.Errorf("not a network file: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("not a network file: text follows the closing brace")
	}
	if err := f.Check(); err != nil {
		return nil, err
	}
	return &f, nil
}

// Encode is the inverse of [Parse].
func (f *File) Encode() ([]byte, error) {
	if err := f.Check(); err != nil {
		return nil, err
	}
	data, err := json.MarshalIndent(f, "", " ")
	return append(data, '\n'), err
}

// Check reports the first setting that no network could run with.
func (f *File) Check() error {
	if err := f.Genesis.check(); err != nil {
		return fmt.Errorf("network file: genesis: %w", err)
	}
	if err := f.Currency.check(); err != nil {
		return fmt.Errorf("network file: currency: %w", err)
	}
	if b := f.Beacon(); b != nil {
		if err := b.check(); err != nil {
			return fmt.Errorf("network file: handoff.beacon: %w", err)
		}
	}
	if f.Handoff != nil && f.Handoff.Threshold != 0 && f.Handoff.Threshold <= f.Genesis.Difficulty {
		return fmt.Errorf("network file: handoff.threshold %d must be above the genesis block's work, %d", f.Handoff.Threshold, f.Genesis.Difficulty)
	}
	return nil
}

// ChainID goes into every signature, directly or through the beacon chain's id, so that none can be
// replayed on another network. It hashes the whole genesis section: keep the result.
func (f *File) ChainID() wire.Hash {
	return wire.Sum("larchmont/chain/v1", wire.MustMarshal(&f.Genesis))
}

// Beacon returns the beacon genesis, or nil if there is none yet.
func (f *File) Beacon() *Beacon {
	if f.Handoff == nil {
		return nil
	}
	return f.Handoff.Beacon
}

// CheckpointLifetime is how long a light client may trust validators whom it last saw in office. It
// is two thirds of the withdrawal delay, which leaves the last third to find and slash a forgery.
func (f *File) CheckpointLifetime() time.Duration {
	ms := float64(f.CheckpointLifetimeMs)
	if b := f.Beacon(); ms == 0 && b != nil {
		ms = float64(b.WithdrawalDelaySlots) * float64(b.SlotMs) * 2 / 3
	}
	return time.Duration(min(ms, math.MaxInt64/2/float64(time.Millisecond))) * time.Millisecond
}

// Digest sums up the handoff settings for handshakes and block headers, so that a node which
// disagrees is noticed days ahead. It is zero only on the old rules.
func (h *Handoff) Digest() wire.Hash {
	if h == nil {
		return wire.Hash{}
	}
	settings := struct {
		Beacon       wire.Hash
		Threshold    ledger.Work
		TerminalHash wire.Hash
	}{Threshold: h.Threshold, TerminalHash: h.TerminalHash}
	if h.Beacon != nil {
		settings.Beacon = h.Beacon.Hash()
	}
	return wire.Sum("larchmont/handoff/v1", wire.MustMarshal(&settings))
}
