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
	// unaskedLateMax is likewise for the other work blocks that come once the head is past mining.
	unaskedLateMax = 128
)

// A quota is the first so many blocks of some kind that peers offered, whatever became of them.
type quota []wire.Hash

func (q quota) shutsOut(block wire.Hash, limit int) bool {
	return len(q) == limit && !slices.Contains(q, block)
}

// quotaFor returns the quota that a work block counts against, and its limit. The caller holds mu.
func (c *Chain) quotaFor(header *ledger.Header) (_ *quota, limit int) {
	if c.Rule().Terminal(header) {
		return &c.rivals, unaskedTerminalsMax
	}
	return &c.late, unaskedLateMax
}

// Contends reports whether a block's claim of work is enough for it to be taken from a peer, with
// its ancestors. On an old fork false timestamps bring the difficulty down to nothing, and the
// disk could be filled for free; this near the head they have no room. A fork that is passed over
// is fetched if it ever comes near.
//
// A handoff that stalls gives them that room, just under the threshold. So terminal blocks are
// counted, valid or not, and past a limit a node that has one takes another only when a payload extends it.
// The blocks just below them are as cheap, so those are counted too, and then taken only as ancestors.
func (c *Chain) Contends(header *ledger.Header) bool {
	c.mu.RLock()
	rule, head := c.Rule(), c.head.Header
	own, limit := c.quotaFor(header)
	hash := header.Hash()
	flooded := c.pastWork() && (c.rivals.shutsOut(hash, unaskedTerminalsMax) || own.shutsOut(hash, limit))
	c.mu.RUnlock()
	if flooded {
		return c.wanted.Contains(hash)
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

// CountRival counts a block, whose header has been checked, against the limits of [Chain.Contends].
func (c *Chain) CountRival(header *ledger.Header) {
	c.mu.RLock()
	counts := c.Rule().Terminal(header) || header.Kind == ledger.KindWork && c.pastWork()
	c.mu.RUnlock()
	if !counts {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if q, limit := c.quotaFor(header); len(*q) < limit && !slices.Contains(*q, header.Hash()) {
		*q = append(*q, header.Hash())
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
