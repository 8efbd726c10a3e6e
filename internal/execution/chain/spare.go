package chain

import (
	"sync"

	"github.com/larchmont-pay/larchmont/internal/execution/sparecopy"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// archiveSpareBytes bounds the copies of an archive that has no budget, which would otherwise hold all of history twice.
const archiveSpareBytes = 60e9

// Spare is that of the [Config], and may be nil.
func (c *Chain) Spare() *sparecopy.Store { return c.config.Spare }

// SparePayload returns the copy of a payload that the store has lost, or nil. Its body matches its header.
func (c *Chain) SparePayload(hash wire.Hash) *ledger.Block {
	if ref, found := c.config.Spare.Find(hash); found {
		if block := c.config.Spare.Block(ref); block != nil && block.Header.Kind == ledger.KindStaked && block.CheckBody() == nil {
			return block
		}
	}
	return nil
}

// WantBody has peers' engines asked, once, for a payload that the consensus layer has only blinded. That layer asks its own
// peers too, but they can answer only if they still have the beacon block.
func (c *Chain) WantBody(payload ledger.Header) { c.lackedBody.Store(&payload) }

// TakeWantedBody returns that payload's header, or nil.
func (c *Chain) TakeWantedBody() *ledger.Header { return c.lackedBody.Swap(nil) }

// Sync returns once all that readers have been shown is on disk, and the spare copies too. It takes no turn.
func (c *Chain) Sync() {
	var spare sync.WaitGroup
	defer spare.Wait()
	spare.Go(c.config.Spare.Sync) // Side by side, since a vote may be waiting.
	c.archive.Sync()
}

// original is the chain as its spare copies see it.
type original struct{ *Chain }

// History shares the budget only where the chain itself keeps to that. An archive does not, nor does any node before the handoff.
func (o original) History() sparecopy.History {
	now := o.Now()
	defer now.Close()
	history := sparecopy.History{From: now.Meta.From, Tip: now.Tip.Header.Height, Beacon: now.Genesis, BytesMax: o.config.RetentionBytes}
	if now.Final == nil {
		return history
	}
	history.Final = now.Final.Header.Height
	if keptMs, finalMs := uint64(o.config.Retention.Milliseconds()), now.Final.Header.TimeMs; keptMs > 0 {
		history.ExpiredMs = finalMs - min(keptMs, finalMs)
		history.SharedBytes = now.Archive.Bytes(&now.Archive.RecordAt(now.Meta.From).Header, history.Tip)
	}
	return history
}

func (o original) BlockAt(height uint64) *ledger.Block {
	now := o.Now()
	defer now.Close()
	if record := now.Archive.RecordAt(height); record != nil {
		return now.Archive.UncachedBlock(record)
	}
	return nil
}
