package engineclient

import (
	"context"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Anticipate names the block whose verdict is likely to be asked for next, or nil. Its parent must be valid
// and have a payload. It is offered to the engine once, and only while no verdict is awaited.
func (f *Client) Anticipate(block *beacon.Block) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if block != f.upcoming.block {
		f.upcoming = upcoming{block: block}
		wake(f.wakeExecutor)
	}
}

// upcoming is the block that was last anticipated.
type upcoming struct {
	block   *beacon.Block
	offered bool
}

// executeUpcoming reports whether there was anything to do. It keeps only a verdict of valid, and hands that
// to nobody until it is asked for. Any other outcome is left to be found again, in the usual way.
func (f *Client) executeUpcoming(ctx context.Context) bool {
	f.mu.Lock()
	block, rule := f.upcoming.block, ruleOf(f.settings)
	due := block != nil && !f.upcoming.offered && f.engine.agreed
	f.upcoming.offered = f.upcoming.offered || due
	f.mu.Unlock()
	if !due {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	statuses, err := f.config.Engine.NewPayloads(ctx, []*ledger.Block{block.Payload()})
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil && len(statuses) == 1 && statuses[0].Verdict == engineapi.Valid && rule == ruleOf(f.settings) {
		hash := block.Header.Hash()
		f.verdicts.Add(hash, Result{Block: hash, Height: block.Header.Height, Outcome: Valid})
	}
	return true
}
