package consensus

import (
	"cmp"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// disk is a log of saves. A crash, an old backup and an empty disk are all ways to cut it short.
type disk struct {
	log    []core.Save
	synced int // The length of the part that survives any crash.

	// The rest indexes the log.
	blocks     map[wire.Hash]savedBlock
	checkpoint core.Checkpoint
	safety     core.Safety
	// These are as of the last sync.
	durableFinal  beacon.Ref
	durableSafety core.Safety
}

type savedBlock struct {
	*beacon.Block

	entry int
}

// replay returns the disk that holds just these saves, all durable.
func replay(genesis core.Checkpoint, log []core.Save) *disk {
	d := &disk{blocks: make(map[wire.Hash]savedBlock), checkpoint: genesis}
	for _, save := range log {
		d.write(save)
	}
	d.sync()
	return d
}

func (d *disk) write(save core.Save) {
	for _, block := range save.Blocks {
		d.blocks[block.Header.Hash()] = savedBlock{Block: block, entry: len(d.log)}
	}
	for _, ref := range save.Abandoned {
		delete(d.blocks, ref.Hash)
	}
	if save.Safety != nil {
		d.safety = *save.Safety
	}
	if save.Finality != nil {
		d.checkpoint = save.Finality.Checkpoint
	}
	if len(save.Blocks) > 0 || len(save.Abandoned) > 0 || save.Safety != nil || save.Finality != nil {
		d.log = append(d.log, save)
	}
	if save.Sync {
		d.sync()
	}
}

func (d *disk) sync() {
	d.synced, d.durableFinal, d.durableSafety = len(d.log), d.checkpoint.Header.Ref(), d.safety
}

func (d *disk) durable(block beacon.Ref) bool {
	saved, found := d.blocks[block.Hash]
	return block == d.durableFinal || !found && block.Slot < d.durableFinal.Slot || found && saved.entry < d.synced
}

// unfinalized returns the blocks past the checkpoint, in order of slot.
func (d *disk) unfinalized() (blocks []*beacon.Block) {
	var saved []savedBlock
	for _, s := range d.blocks {
		if s.Header.Height > d.checkpoint.Header.Height {
			saved = append(saved, s)
		}
	}
	slices.SortFunc(saved, func(a, b savedBlock) int {
		return cmp.Or(cmp.Compare(a.Header.Turn(), b.Header.Turn()), slices.Compare(a.Signature[:], b.Signature[:]))
	})
	for _, s := range saved {
		blocks = append(blocks, s.Block)
	}
	return blocks
}

// chain returns the saved blocks that lead to one, oldest first, as far back as a height.
func (d *disk) chain(hash wire.Hash, aboveHeight uint64) (blocks []*beacon.Block) {
	for s, found := d.blocks[hash]; found && s.Header.Height > aboveHeight; s, found = d.blocks[s.Header.Parent] {
		blocks = append(blocks, s.Block)
	}
	slices.Reverse(blocks)
	return blocks
}
