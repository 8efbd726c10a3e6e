// Package network defines the network file: all that nodes and clients must agree on before they talk.
//
// Its genesis section never changes, and its hash is the chain id. Its handoff section grows as the
// day nears: it is absent on the old rules, empty on a node that has just upgraded, and then gains
// the beacon genesis, a threshold, and perhaps an override.
//
// Each change makes a new [Revision], with a higher number, which some of the keys named in the file sign.
package network

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// File is network.json. Signatures cover its JSON form, so a field that is added here or below must be left
// out when it is empty, or the files that were signed before it will no longer verify.
type File struct {
	// Format is zero for the first, or [Format2].
	Format uint32 `json:"format,omitempty"`
	// Sequence rises with each revision.
	Sequence uint64 `json:"sequence,omitempty"`
	// Ancestors are the names of the revisions that this one was made from, oldest first. It replaces no other.
	Ancestors []string `json:"ancestors,omitempty"`
	// Signers may sign this revision and the next. A file that names none can never be replaced.
	Signers    Signers     `json:"signers,omitzero"`
	Signatures []Signature `json:"signatures,omitempty"`

	Genesis Genesis  `json:"genesis,omitzero"`
	Handoff *Handoff `json:"handoff,omitempty"` // Nil makes a legacy node.
	// EarlierPlans are where earlier revisions ended mining. Validators may have handed off under one of them
	// just as this revision came out, and a newcomer, who is given only this one, must be able to follow.
	EarlierPlans []Plan `json:"earlier_plans,omitempty"`
	// TimeServers vouch for validators' clocks after a reboot. See [ParseTimeServers].
	TimeServers []string `json:"time_servers,omitempty"`
	// Predecessors are the chains from which this one was launched again, oldest first. Payers' tools heed what was paid there.
	Predecessors []Predecessor `json:"predecessors,omitempty"`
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
	// Deserted is the signers' word that the validators have left without a handoff, and that none is planned.
	// Fresh work then vouches for a mined head without them, as it did before the beacon genesis.
	Deserted bool `json:"deserted,omitempty"`
	// Replaces is nil unless Beacon has taken the place of another.
	Replaces *Replaced `json:"replaces,omitempty"`
}

// Plan is where one revision ends mining. Its fields are those of [Handoff].
type Plan struct {
	Threshold    ledger.Work `json:"threshold,omitempty"`
	TerminalHash wire.Hash   `json:"terminal_hash,omitzero"`
}

// Plan returns the zero plan if mining has no end, or there is no handoff section.
func (h *Handoff) Plan() Plan {
	if h == nil {
		return Plan{}
	}
	return Plan{Threshold: h.Threshold, TerminalHash: h.TerminalHash}
}

// BeaconHash is zero if there is no beacon genesis, or no handoff section.
func (h *Handoff) BeaconHash() wire.Hash {
	if h == nil || h.Beacon == nil {
		return wire.Hash{}
	}
	return h.Beacon.Hash()
}

// Parse reads and checks a network file. An unknown key is an error: a misspelt threshold must not pass for none.
func Parse(data []byte) (*File, error) {
	if err := checkEntries(data); err != nil {
		return nil, err
	}
	var f File
	// A list that grew as it was read would take five times its memory.
	if count := bytes.Count(data, []byte(`"address"`)); count > 0 {
		f.Genesis.Accounts = make([]Account, 0, count)
	}
	err := decodeStrictly(data, &f)
	if err != nil || f.namesZeroAddress() {
		err = cmp.Or(findBadRow(data), err)
	}
	if err != nil {
		return nil, err
	}
	if err := f.Check(); err != nil {
		return nil, err
	}
	return &f, nil
}

func checkEntries(data []byte) error {
	// An empty entry takes far more memory than text. Every entry of a list that may be long has an address or a key.
	const fieldBytesMin, shortFieldsMax = 16, 1 << 16
	if bytes.Count(data, []byte(",")) > len(data)/fieldBytesMin+shortFieldsMax {
		return errors.New("not a network file: it has too many entries for its size")
	}
	return nil
}

func decodeStrictly(data []byte, into any) error {
	// A [json.Decoder] would copy the text, which may be hundreds of megabytes, and twice over.
	if err := jsonv2.Unmarshal(data, into, jsonv1.DefaultOptionsV1(), jsonv2.RejectUnknownMembers(true)); err != nil {
		return fmt.Errorf("not a network file: %w", err)
	}
	return checkKeysOnce(data)
}

// Encode is the inverse of [Parse].
func (f *File) Encode() ([]byte, error) {
	if f.Genesis.dropped != nil {
		return nil, errors.New("network file: its accounts have been dropped; read it again")
	} else if err := f.Check(); err != nil {
		return nil, err
	}
	data, err := json.MarshalIndent(f, "", " ")
	return append(data, '\n'), err
}

// Check reports the first setting that no network could run with. It verifies no signature: see [Revision].
func (f *File) Check() error {
	if err := f.checkRevision(); err != nil {
		return err
	}
	if err := f.Genesis.check(); err != nil {
		return fmt.Errorf("network file: genesis: %w", err)
	}
	if f.Handoff != nil && f.Handoff.Threshold != 0 && f.Handoff.Threshold <= f.Genesis.Difficulty {
		return fmt.Errorf("network file: handoff.threshold %d must be above the genesis block's work, %d", f.Handoff.Threshold, f.Genesis.Difficulty)
	}
	return nil
}

// checkRevision is all of [File.Check] that needs no genesis. A handoff section can be hashed only once it has passed.
func (f *File) checkRevision() error {
	if err := f.checkSigning(); err != nil {
		return fmt.Errorf("network file: %w", err)
	}
	if err := f.Currency.check(); err != nil {
		return fmt.Errorf("network file: currency: %w", err)
	}
	if err := f.checkFormat(); err != nil {
		return fmt.Errorf("network file: %w", err)
	}
	if b := f.Beacon(); b != nil {
		if err := b.check(); err != nil {
			return fmt.Errorf("network file: handoff.beacon: %w", err)
		}
	}
	if h := f.Handoff; h != nil && h.Deserted && (h.Beacon == nil || h.Plan() != Plan{}) {
		return errors.New("network file: handoff.deserted needs a beacon genesis, and no threshold or terminal_hash")
	}
	if h := f.Handoff; h != nil && h.Replaces != nil && (h.Beacon == nil || h.Beacon.FirstVersion == 0) {
		return errors.New("network file: handoff.replaces needs a beacon genesis that names a version")
	}
	return nil
}

// ChainID goes into every signature, directly or through the beacon chain's id, so that none can be
// replayed on another network. It hashes the whole genesis section: keep the result.
func (f *File) ChainID() wire.Hash {
	if f.Genesis.dropped != nil {
		return f.Genesis.dropped.chainID
	} else if f.Genesis.NamesState() {
		return wire.Sum("larchmont/chain/v2", wire.MustMarshal(&f.Genesis.State), wire.MustMarshal(&f.Genesis))
	}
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
	}{Beacon: h.BeaconHash(), Threshold: h.Threshold, TerminalHash: h.TerminalHash}
	if h.Deserted {
		return wire.Sum("larchmont/deserted-handoff/v1", wire.MustMarshal(&settings))
	}
	return wire.Sum("larchmont/handoff/v1", wire.MustMarshal(&settings))
}
