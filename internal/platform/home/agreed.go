package home

import (
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
)

// AgreedClock is how the machine's clock was set when a quorum last agreed with it, or the operator vouched for it.
type AgreedClock struct {
	clock.Boot

	// TimeMs is a time that is known to have come.
	TimeMs uint64 `json:"time_ms"`
}

func (h Home) agreedClockFile() string { return h.path("agreed-clock.json") }

// ReadAgreedClock returns zero if the file is missing or damaged, and the start then counts as a reboot.
func (h Home) ReadAgreedClock() AgreedClock { return readNote[AgreedClock](h.agreedClockFile()) }

// WriteAgreedClock replaces the file.
func (h Home) WriteAgreedClock(agreed AgreedClock) error {
	return writeNote(h.agreedClockFile(), agreed)
}
