package cli

import (
	"bytes"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
)

func TestAwaitClockEndsOnlyOnceTheClockIsSynchronized(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		booted := time.Now()
		cmd := nodeAwaitClockCommand(func() (time.Duration, error) {
			if time.Since(booted) < time.Hour {
				return 16 * time.Second, nil
			}
			return 20 * time.Millisecond, nil
		})
		var said bytes.Buffer
		cmd.SetOut(&said)
		cmd.SetErr(&said)
		cmd.SetArgs([]string{})
		if err := cmd.ExecuteContext(t.Context()); err != nil || time.Since(booted) != time.Hour || strings.Count(said.String(), "chrony") != 60 {
			t.Errorf("it ended after %s with %v, having said %.200s", time.Since(booted), err, &said)
		}
	})
}

func TestTheUnitsStartAfterAwaitClock(t *testing.T) {
	for unit, lines := range map[string][]string{
		"larchmont@.service":      {`Wants=.*larchmont-clock\.service.*`, `After=.*larchmont-clock\.service.*`},
		"larchmont-clock.service": {"Type=oneshot", "RemainAfterExit=true", "ExecStart=/usr/bin/larchmont node await-clock"},
	} {
		text, err := os.ReadFile("../../deploy/systemd/" + unit)
		for _, line := range lines {
			if !regexp.MustCompile("(?m)^" + line + "$").Match(text) {
				t.Errorf("%s lacks %s (%v)", unit, line, err)
			}
		}
	}
	if help := succeed(t, "node await-clock --help"); !strings.HasPrefix(help, "Wait until a time service") {
		t.Errorf("its help is %.100s", help)
	}
}
