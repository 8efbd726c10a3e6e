package ledger

import "fmt"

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
