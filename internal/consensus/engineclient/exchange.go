package engineclient

import (
	"context"
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
)

const (
	// mismatchGrace lets both processes notice a new network file before a difference counts as a fault.
	mismatchGrace = 3 * time.Second
	// retryPause follows a failed call. The engine is on loopback, so asking often costs little.
	retryPause = 100 * time.Millisecond
)

func (e *engineState) disagrees() bool {
	return e.mismatch != nil && time.Since(e.mismatchAt) > mismatchGrace
}

// runExchange compares settings and hands over the report, once a heartbeat.
func (f *Client) runExchange(ctx context.Context) {
	var logged string
	for {
		_ = f.exchange(ctx) // Trouble has the error.
		switch trouble := f.Trouble(); {
		case ctx.Err() != nil:
		case trouble != nil && trouble.Error() != logged:
			logged = trouble.Error()
			f.log.Error("cannot work with the engine", "why", trouble)
		case trouble == nil && logged != "":
			logged = ""
			f.log.Info("working with the engine again")
		}
		if !sleep(ctx, nil, refreshEvery) {
			return
		}
	}
}

// agree returns nil if the engine is known to have our settings, and asks it if that is in doubt.
func (f *Client) agree(ctx context.Context) error {
	f.mu.Lock()
	agreed := f.engine.agreed
	f.mu.Unlock()
	if agreed {
		return nil
	}
	return f.exchange(ctx)
}

func (f *Client) exchange(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	f.mu.Lock()
	ours := f.settings
	f.mu.Unlock()
	theirs, err := f.config.Engine.ExchangeConfiguration(ctx, ours, f.config.Report())
	if err != nil {
		return f.failed(err)
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	mismatch := engineapi.Compare(f.settings, theirs)
	if f.engine.mismatch == nil {
		f.engine.mismatchAt = time.Now()
	}
	f.engine.agreed, f.engine.mismatch, f.engine.failure = mismatch == nil, mismatch, nil
	return mismatch
}

// failed notes a call that got no answer. The engine may be restarting with another network
// file, so its settings must be compared again.
func (f *Client) failed(err error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.engine.agreed = false
	f.engine.failure = fmt.Errorf("the engine does not answer; check that `larchmont engine` runs on this home: %w", err)
	return f.engine.failure
}
