package chain

import (
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// OlderBlock names the parent of the oldest block held, for an archive that is rebuilding its history.
// There is none once history reaches genesis, or while the blocks held are not yet known to be final.
func (c *Chain) OlderBlock() (wanted ledger.Ref, lacking bool) {
	now := c.Now()
	defer now.Close()
	if now.Meta.From == 0 || now.Final == nil || now.Backfilling() {
		return ledger.Ref{}, false
	}
	return ledger.Ref{Height: now.Meta.From - 1, Hash: now.Archive.RecordAt(now.Meta.From).Header.Parent}, true
}

// OlderBlocks are whole blocks, newest first, each of which has the hash that the one before it names.
type OlderBlocks struct{ indexed []archive.Indexed }

// CheckOlder checks blocks from a peer that was asked for wanted and its ancestors. Their hashes are
// their proof, so they are not executed. It takes no lock.
func (c *Chain) CheckOlder(wanted ledger.Ref, blocks []*ledger.Block) (older OlderBlocks, err error) {
	for _, block := range blocks {
		if block.Header.Ref() != wanted {
			return OlderBlocks{}, fmt.Errorf("block %s is not %s", block.Header.Ref(), wanted)
		}
		if err := block.CheckBody(); err != nil {
			return OlderBlocks{}, fmt.Errorf("block %s: %w", wanted, err)
		}
		older.indexed = append(older.indexed, archive.Indexed{Block: block, IDs: block.Body.IDs(c.chainID)})
		wanted = ledger.Ref{Height: wanted.Height - 1, Hash: block.Header.Parent}
	}
	return older, nil
}

// AddOlder extends history downwards, if the first of the blocks is still the one that [Chain.OlderBlock] names.
// Past balances come only from executing blocks, so they still begin where they did.
func (c *Chain) AddOlder(older OlderBlocks) error {
	if len(older.indexed) == 0 {
		return nil
	}
	return c.inTurn(func() error {
		if wanted, lacking := c.OlderBlock(); !lacking || wanted != older.indexed[0].Block.Header.Ref() {
			return fmt.Errorf("history now begins at height %d", c.tree.Meta.From)
		}
		meta, batch := &c.tree.Meta, c.archive.NewBatch()
		meta.SnapshotAt = max(meta.SnapshotAt, meta.From)
		for _, indexed := range older.indexed {
			header := &indexed.Block.Header
			record := &archive.Record{Hash: header.Hash(), Header: *header, Validated: true}
			if header.Kind == ledger.KindStaked {
				record.Terminal = c.tree.Final.Terminal
			}
			batch.PutBlock(record, indexed.Block)
			if meta.From, meta.BackfillTo = header.Height, header.Height; header.Height > 0 {
				meta.FromMs = header.TimeMs
			}
		}
		batch.AddOlder(older.indexed, c.tree.Final.Header.Height)
		c.commitMeta(batch)
		return nil
	})
}
