package chain

import (
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// These reads serve peers, who check what they get. They carry no label, and work while syncing.

// Has reports whether a block is stored, so that a child of it could be imported.
func (c *Chain) Has(hash wire.Hash) bool { return c.archive.Record(hash) != nil }

const (
	// contendingBlocks is how many blocks' work a rival may lag the head by, and by what factor
	// its difficulty may have fallen.
	contendingBlocks = 16
	// unaskedTerminalsMax is far more rivals than honest miners make.
	unaskedTerminalsMax = 32
)

// Contends reports whether a block's claim of work is enough for it to be taken from a peer, with
// its ancestors. On an old fork false timestamps bring the difficulty down to nothing, and the
// disk could be filled for free; this near the head they have no room. A fork that is passed over
// is fetched if it ever comes near.
//
// A handoff that stalls gives them that room, just under the threshold. So terminal blocks are
// counted, valid or not, and past a limit a node that has one takes another only when a payload extends it.
func (c *Chain) Contends(header *ledger.Header) bool {
	c.mu.RLock()
	rule, head := c.Rule(), c.head.Header
	flooded := c.pastWork() && len(c.rivals) == unaskedTerminalsMax && !slices.Contains(c.rivals, header.Hash())
	c.mu.RUnlock()
	if flooded {
		return c.wanted.Contains(header.Hash())
	}
	ours, theirs := rule.Counted(head.TotalWork), rule.Counted(header.TotalWork)
	if theirs >= ours || rule.Terminal(header) {
		return true
	}
	if deposit := c.depositBlock(); head.Height < deposit.Height && header.Ref() == deposit {
		return true // It beats any amount of work.
	}
	return (ours-theirs)/contendingBlocks < head.Difficulty && header.Difficulty >= head.Difficulty/contendingBlocks
}

// CountRival counts a block, whose header has been checked, against the limit on terminal blocks if it is one.
func (c *Chain) CountRival(header *ledger.Header) {
	if !c.Rule().Terminal(header) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if hash := header.Hash(); len(c.rivals) < unaskedTerminalsMax && !slices.Contains(c.rivals, hash) {
		c.rivals = append(c.rivals, hash)
	}
}

// Header returns the header of a stored block of any fork, which may not have been executed.
func (c *Chain) Header(hash wire.Hash) (ledger.Header, bool) {
	if record := c.archive.Record(hash); record != nil {
		return record.Header, true
	}
	return ledger.Header{}, false
}

// HashAt returns the block at a height of the tip's chain, or zero.
func (c *Chain) HashAt(height uint64) wire.Hash { return c.archive.HashAt(height) }

// Block returns a validated block of any fork, or nil. It holds back shadow blocks from before an upgrade.
func (c *Chain) Block(hash wire.Hash) *ledger.Block {
	if record := c.archive.Record(hash); record != nil && record.Validated && c.faultAlone(&record.Header) == nil {
		return c.archive.Block(record)
	}
	return nil
}

// Stored is [Chain.Block] for a block that may not have been executed. A node passes such blocks on, so
// it must serve them too.
func (c *Chain) Stored(hash wire.Hash) *ledger.Block {
	if record := c.archive.Record(hash); record != nil && c.faultAlone(&record.Header) == nil {
		return c.archive.Block(record)
	}
	return nil
}

// ProveAncestor proves the block at height of the tip's chain to the AncestorsRoot of the one at under.
func (c *Chain) ProveAncestor(height, under uint64) ([]wire.Hash, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if height >= under || under > c.tip.Header.Height+1 {
		return nil, fmt.Errorf("height %d under height %d: %w", height, under, ErrNotFound)
	}
	path, err := c.archive.ProveAncestor(height, under)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoHistory, err)
	}
	return path, nil
}
