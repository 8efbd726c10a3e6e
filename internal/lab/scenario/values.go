package scenario

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/duration"
)

// Duration is a span written as in "700ms" or "2m".
type Duration struct {
	time.Duration

	given bool // Tells "0s" from a key that was left out.
}

// UnmarshalText reads a span with its unit.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.given = true
	d.Duration, err = duration.Parse(string(text))
	return err
}

// Anchor is the event from which a Time counts.
type Anchor int

// The anchors. Forecast is when the terminal block is expected, which is all that
// a time before that block can count from.
const (
	Unset Anchor = iota
	Start
	Forecast
	Terminal
)

// Time is a moment of the run, written as in "start+5s" or "terminal-10s".
type Time struct {
	Anchor Anchor
	Offset time.Duration
}

// UnmarshalText reads an anchor and an optional offset.
func (t *Time) UnmarshalText(text []byte) error {
	bad := fmt.Errorf("%q is not a time: write start, start+D, terminal, terminal+D or terminal-D", text)
	s := strings.ReplaceAll(string(text), " ", "")
	offset, isStart := strings.CutPrefix(s, "start")
	*t = Time{Anchor: Start}
	if !isStart {
		var isTerminal bool
		if offset, isTerminal = strings.CutPrefix(s, "terminal"); !isTerminal {
			return bad
		}
		t.Anchor = Terminal
	}
	switch {
	case offset == "":
		return nil
	case offset[0] == '-' && !isStart:
		t.Anchor = Forecast
	case offset[0] != '+':
		return bad
	}
	var err error
	if t.Offset, err = duration.Parse(offset); err != nil {
		return bad
	}
	return nil
}

// Expected is how long after start t falls if the terminal block comes when forecast.
func (t Time) Expected(handoffAfter time.Duration) time.Duration {
	if t.Anchor == Start {
		return t.Offset
	}
	return max(0, handoffAfter+t.Offset)
}

// Size is a number of bytes, written as in "500MB" or "2GB".
type Size struct{ Bytes uint64 }

// UnmarshalText reads a size with its decimal unit.
func (s *Size) UnmarshalText(text []byte) error {
	for i, unit := range []string{"KB", "MB", "GB"} {
		number, found := strings.CutSuffix(string(text), unit)
		if n, err := strconv.ParseFloat(strings.TrimSpace(number), 64); found && err == nil && n > 0 && n < 1e6 {
			s.Bytes = uint64(n * math.Pow(1000, float64(i+1)))
			return nil
		}
	}
	return fmt.Errorf("%q is not a size: write a number and KB, MB or GB", text)
}

// Bandwidth is a rate written as in "500Kbit" or "20Mbit". Zero is no limit.
type Bandwidth struct{ BitsPerSecond uint64 }

// UnmarshalText reads a rate with its decimal unit.
func (b *Bandwidth) UnmarshalText(text []byte) error {
	for i, unit := range []string{"Kbit", "Mbit", "Gbit"} {
		number, found := strings.CutSuffix(string(text), unit)
		if n, err := strconv.ParseFloat(strings.TrimSpace(number), 64); found && err == nil && n >= 0.001 && n < 1e6 {
			b.BitsPerSecond = uint64(math.Round(n * math.Pow(1000, float64(i+1))))
			return nil
		}
	}
	return fmt.Errorf("%q is not a bandwidth: write a number and Kbit, Mbit or Gbit", text)
}
