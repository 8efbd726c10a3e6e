package home

import (
	"fmt"
	"io"
	"log/slog"
)

// NewLogger returns the logger that the settings ask for, with each line marked by its part.
func (s Settings) NewLogger(out io.Writer, part Part) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(s.LogLevel)); err != nil {
		return nil, fmt.Errorf("log_level is %q; want debug, info, warn or error", s.LogLevel)
	}
	options := &slog.HandlerOptions{Level: level}
	var handler slog.Handler = slog.NewTextHandler(out, options)
	if s.LogJSON {
		handler = slog.NewJSONHandler(out, options)
	}
	return slog.New(handler).With("part", part), nil
}
