package ledger

import (
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Verdict is an engine's judgement of a block, from the engine API to the consensus core.
type Verdict string

const (
	// NoVerdict means that the engine did not answer. It is the zero value so that a forgotten error
	// cannot pass for a verdict.
	NoVerdict Verdict = ""
	// Valid means that the block and all its ancestors have been executed.
	Valid Verdict = "VALID"
	// Invalid means that the block or an ancestor breaks a rule.
	Invalid Verdict = "INVALID"
	// Syncing means that an ancestor is missing. Send it, or ask again later.
	Syncing Verdict = "SYNCING"
)

// UnmarshalText refuses anything but the three verdicts.
func (v *Verdict) UnmarshalText(text []byte) error {
	*v = Verdict(text)
	if *v != Valid && *v != Invalid && *v != Syncing {
		return fmt.Errorf("unknown verdict %.24q", text)
	}
	return nil
}

// Finality names the newest finalized payload.
type Finality struct {
	Header Header
	// Proof is an encoded beacon.FinalityProof, which the engine puts in receipts unread.
	Proof []byte `ssz-max:"65536"`
}

// MarshalText writes the SSZ encoding as hex, so that the header's bytes have one form everywhere.
func (f *Finality) MarshalText() ([]byte, error) {
	data, err := wire.Marshal(f)
	if err != nil {
		return nil, err
	}
	return wire.EncodeHex(data)
}

// UnmarshalText is the inverse of MarshalText.
func (f *Finality) UnmarshalText(text []byte) error {
	var data wire.Bytes
	if err := data.UnmarshalText(text); err != nil {
		return err
	}
	return wire.Unmarshal(data, f)
}
