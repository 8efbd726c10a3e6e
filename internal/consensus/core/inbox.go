package core

import (
	"cmp"
	"maps"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// heldMax bounds the whole blocks in memory.
	heldMax = 24
	// heldSlots is how long a block waits for its parent, and how far ahead of its slot one is taken.
	heldSlots = 8
	// gossipSlots is how long a block is news. Older ones are fetched if they are needed.
	gossipSlots = 32
	// blocksPerTurnMax is a proposer's block, and one more as evidence (rule 15).
	blocksPerTurnMax = 2
)

// inbox holds blocks that cannot enter the tree yet, and remembers recent proposals.
type inbox struct {
	held     []heldBlock // By slot, so parents come first.
	seen     map[beacon.Slot][]beacon.SignedHeader
	fetching map[wire.Hash]bool // Asked for in this slot.
}

type heldBlock struct {
	hash      wire.Hash
	block     *beacon.Block
	untilSlot beacon.Slot
}

func newInbox() inbox {
	return inbox{seen: make(map[beacon.Slot][]beacon.SignedHeader), fetching: make(map[wire.Hash]bool)}
}

func (b *inbox) holds(hash wire.Hash) bool {
	return slices.ContainsFunc(b.held, func(h heldBlock) bool { return h.hash == hash })
}

func (e BlockReceived) applyTo(c *Core) error {
	block := e.Block.block
	hash := block.Header.Hash()
	if c.tree.nodes[hash] != nil {
		return nil
	}
	if e.Source == Proposed && !c.mayPropose(block.Header.Slot) {
		return ErrWithheld
	}
	news := c.noteProposal(block.SignedHeader())
	if certificate := block.Body.Certificate(); certificate != nil {
		c.holdCertificate(certificate, quietly) // The block takes it to peers.
	}
	if c.inbox.holds(hash) || block.Header.Slot > c.slot+heldSlots || e.Source == Gossiped && !news && !c.inbox.fetching[hash] {
		return nil
	}
	if parent := c.tree.nodes[block.Header.Parent]; parent == nil || block.Header.Slot > c.slot {
		c.hold(hash, block)
	} else if err := c.admit(parent, hash, block); err != nil {
		return err
	} else if e.Source == Proposed {
		c.saveSafety()
		c.emit(Publish{Block: block})
	}
	c.out.Relay = news && e.Source == Gossiped
	return nil
}

func (e VerifiedOutline) applyTo(c *Core) error {
	c.out.Relay = c.tree.nodes[e.signed.Header.Hash()] == nil && c.noteProposal(e.signed)
	return nil
}

func (e BlockRecalled) applyTo(c *Core) error {
	hash, parent := e.Block.Header.Hash(), c.tree.nodes[e.Block.Header.Parent]
	if parent == nil || c.tree.nodes[hash] != nil {
		return nil
	}
	if certificate := e.Block.Body.Certificate(); certificate != nil {
		c.holdCertificate(certificate, quietly)
	}
	return c.attach(parent, hash, e.Block)
}

func (c *Core) admit(parent *node, hash wire.Hash, block *beacon.Block) error {
	if err := c.attach(parent, hash, block); err != nil {
		return err
	}
	c.out.Save.Blocks = append(c.out.Save.Blocks, block)
	return nil
}

// Wants reports whether a block with this header might be taken if it were gossiped now.
func (c *Core) Wants(header *beacon.Header) bool {
	_, news := c.rivals(header)
	return news || c.inbox.fetching[header.Hash()]
}

// rivals returns the blocks seen already of a header's slot and proposer, and whether it is news:
// recent, and among the first two.
func (c *Core) rivals(header *beacon.Header) (earlier []beacon.SignedHeader, news bool) {
	if header.Slot+gossipSlots < c.slot || header.Slot > c.slot+heldSlots {
		return nil, false
	}
	for _, seen := range c.inbox.seen[header.Slot] {
		if seen.Header == *header {
			return nil, false
		}
		if seen.Header.Proposer == header.Proposer {
			earlier = append(earlier, seen)
		}
	}
	return earlier, len(earlier) < blocksPerTurnMax
}

// noteProposal reports whether a block is news. A second of one slot convicts its proposer.
func (c *Core) noteProposal(signed beacon.SignedHeader) (news bool) {
	earlier, news := c.rivals(&signed.Header)
	if !news {
		return false
	}
	slot := signed.Header.Slot
	c.inbox.seen[slot] = append(c.inbox.seen[slot], signed)
	if len(earlier) > 0 {
		c.accuse(&beacon.Evidence{Headers: append(earlier, signed)}, nil)
	}
	return true
}

// hold keeps a block until its slot and its parent have come. When there are too many, one that
// shares its slot goes, or a single proposer could fill the room. Failing that the newest goes, so
// that a walk back through missing ancestors always makes progress.
func (c *Core) hold(hash wire.Hash, block *beacon.Block) {
	held := append(c.inbox.held, heldBlock{hash: hash, block: block, untilSlot: max(c.slot, block.Header.Slot) + heldSlots})
	slices.SortStableFunc(held, func(a, b heldBlock) int { return cmp.Compare(a.block.Header.Slot, b.block.Header.Slot) })
	for i := len(held) - 1; i > 0 && len(held) > heldMax; i-- {
		if held[i].block.Header.Slot == held[i-1].block.Header.Slot {
			held = slices.Delete(held, i, i+1)
		}
	}
	c.inbox.held = slices.Delete(held, min(len(held), heldMax), len(held))
}

// admitHeld moves into the tree what can now enter it, and drops what never can.
func (c *Core) admitHeld() {
	var hopeless []wire.Hash
	root := &c.tree.root.header
	kept := c.inbox.held[:0]
	for _, h := range c.inbox.held {
		header := &h.block.Header
		switch parent := c.tree.nodes[header.Parent]; {
		case c.tree.nodes[h.hash] != nil:
		case parent != nil && header.Slot <= c.slot:
			if c.admit(parent, h.hash, h.block) != nil {
				hopeless = append(hopeless, h.hash)
			}
		case parent == nil && (header.Height <= root.Height+1 || header.Slot <= root.Slot || slices.Contains(hopeless, header.Parent)):
			hopeless = append(hopeless, h.hash)
		default:
			kept = append(kept, h)
		}
	}
	clear(c.inbox.held[len(kept):])
	c.inbox.held = kept
}

func (c *Core) expireInbox() {
	c.inbox.held = slices.DeleteFunc(c.inbox.held, func(h heldBlock) bool { return h.untilSlot < c.slot })
	maps.DeleteFunc(c.inbox.seen, func(slot beacon.Slot, _ []beacon.SignedHeader) bool { return slot+gossipSlots < c.slot })
	clear(c.inbox.fetching)
}

// requestMissing fetches only ancestors and certified blocks (rule 15). The certified come first:
// the driver drops what it has no room for, and an orphan's parent may not exist.
func (c *Core) requestMissing() {
	if highest := c.certificates.highest; highest != nil {
		c.fetch(highest.Statement.Block, highest.Statement.Slot)
	}
	// The newest will do, since the others are its ancestors.
	if waiting := c.certificates.finalizations; len(waiting) > 0 {
		c.fetch(waiting[len(waiting)-1].Statement.Block, waiting[len(waiting)-1].Statement.Slot)
	}
	for _, h := range c.inbox.held {
		c.fetch(h.block.Header.Parent, h.block.Header.Slot)
	}
}

func (c *Core) fetch(hash wire.Hash, slot beacon.Slot) {
	if slot > c.tree.root.header.Slot && c.tree.nodes[hash] == nil && !c.inbox.fetching[hash] && !c.inbox.holds(hash) {
		c.inbox.fetching[hash] = true
		c.emit(Fetch{Block: hash, Slot: slot})
	}
}
