package rest

import (
	"fmt"
	"time"
)

// Storage is what a node keeps, and the disk that it needs. The sizes are estimates.
type Storage struct {
	Archive      bool   `json:"archive" doc:"It keeps all history, and fetches what it lacks."`
	WindowMs     uint64 `json:"window_ms" doc:"How much history it is to keep, or 0 for all."`
	HistoryMs    uint64 `json:"history_ms" doc:"How much it holds."`
	HistoryBytes uint64 `json:"history_bytes"`
	BytesPerDay  uint64 `json:"bytes_per_day" doc:"The history that a day adds."`
	KeepsMs      uint64 `json:"keeps_ms" doc:"How much history its budget holds if the load of the last minutes lasts, or 0 for all."`
	WeekBytes    uint64 `json:"week_bytes" doc:"The history that a week of that load adds."`
	StateBytes   uint64 `json:"state_bytes" doc:"The accounts."`
	NeededBytes  uint64 `json:"needed_bytes" doc:"The disk that the whole node needs for the next year, at that rate."`
}

// FallsShort reports whether the budget will cut history shorter than the window.
func (s Storage) FallsShort() bool { return 0 < s.KeepsMs && s.KeepsMs < s.WindowMs }

// String is one line for an operator.
func (s Storage) String() string {
	span := func(ms uint64) string {
		if hours := (time.Duration(ms) * time.Millisecond).Hours(); hours < 48 {
			return fmt.Sprintf("%.1f hours", hours)
		}
		return fmt.Sprintf("%.0f days", (time.Duration(ms)*time.Millisecond).Hours()/24)
	}
	keeps := "keeps up to " + span(s.WindowMs)
	if s.Archive {
		keeps = "is an archive"
	} else if s.KeepsMs == 0 && s.WeekBytes > 0 { // The first release reports neither.
		keeps = "prunes nothing until the handoff"
	}
	gb := func(bytes uint64) float64 { return float64(bytes) / 1e9 }
	var short string
	if s.FallsShort() {
		short = fmt.Sprintf("; at the present load its budget holds only %s, and a week would take %.0f GB", span(s.KeepsMs), gb(s.WeekBytes))
	}
	return fmt.Sprintf("holds %.1f GB of accounts and %.1f GB of history (%s); it %s, so at %.1f GB a day "+
		"it needs %.0f GB for the next year%s", gb(s.StateBytes), gb(s.HistoryBytes), span(s.HistoryMs), keeps,
		gb(s.BytesPerDay), gb(s.NeededBytes), short)
}
