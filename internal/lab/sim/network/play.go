package network

import (
	"errors"
	"io"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/lab/check"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

const (
	// firstYear is when every run begins. A bubble's own clock starts in 2000, which a node may rightly doubt.
	firstYear = 2030
	// leftoversEnd outlasts the timeouts that goroutines of stopped nodes may still be waiting for.
	leftoversEnd = time.Hour
)

// Options say what to play.
type Options struct {
	Scenario *scenario.Scenario
	// OutDir receives the record and the nodes' logs.
	OutDir string
	// DataDir holds the nodes' homes. If empty it is a temporary one, removed at the end.
	DataDir string
	// Progress receives lines for a person to follow. It may be nil.
	Progress io.Writer
	// Meanwhile, unless nil, runs in the bubble from the scenario's `start`. The scenario goes on until
	// it has returned. It is for a test that needs more than a scenario can say.
	Meanwhile func(*rehearse.Live)
	// WrapEngine, unless nil, stands between a node's two processes. It can give their calls the time that they would take.
	WrapEngine func(engine engineapi.Engine, node int) engineapi.Engine
	// Author is [rehearse.Options.Author].
	Author func(draft *network.File, at home.Home) ([]byte, error)
}

// Play plays a scenario in a bubble of its own, and returns its record and the checker's report.
// An error means that there is no record.
func Play(t *testing.T, options Options) (*record.Record, *check.Report, error) {
	t.Helper()
	played := *options.Scenario
	played.Faults = slices.Clone(played.Faults)
	for i, fault := range played.Faults {
		// A node that meets damage ends its whole process, and its operator then deletes the store.
		if fault.Action == scenario.Corrupt {
			played.Faults[i].Action = scenario.Wipe
		}
	}
	if options.Progress == nil {
		options.Progress = io.Discard
	}
	if race.Detector {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // Package race says why.
	}
	err := errors.New("the run was cut short")
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(firstYear, time.January, 1, 0, 0, 0, 0, time.UTC)))
		err = rehearse.Run(t.Context(), rehearse.Options{
			Scenario: &played, OutDir: options.OutDir, DataDir: options.DataDir, Progress: options.Progress,
			Stage: &stage{scenario: &played, wrapEngine: options.WrapEngine}, Meanwhile: options.Meanwhile, Author: options.Author,
		})
		time.Sleep(leftoversEnd)
	})
	if err != nil {
		return nil, nil, err
	}
	rec, err := record.Load(options.OutDir)
	if err != nil {
		return nil, nil, err
	}
	return rec, check.Run(rec, false), nil
}
