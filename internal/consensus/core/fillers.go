package core

import (
	"errors"
	"math/bits"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// This file says which slots of a long stall may have a filler (rule 2, "Blocks").
//
// Nothing can be dropped until something is final, so fillers come more rarely as their round ages. Each doubling of its
// age then adds only as many as the last. That is a rule of validity, or a small staker that used all its slots would
// outgrow everyone else.
//
// But fillers are also what settles a split vote, and once a quorum is back that must not wait. So a filler may take any
// slot if it shows that a quorum is here.
const (
	// fullRateMs is how long a round has a filler in every slot, which is a little over an hour.
	fullRateMs = 4_096_000
	// presenceSlots is how long a here certificate shows that. Where aggregators fail, one forms only every 8 slots.
	presenceSlots = 16
)

// needsPresence reports whether a filler on n may take a slot only with a here certificate.
func (c *Core) needsPresence(n *node, slot beacon.Slot) bool {
	ageMs := uint64(slot-min(slot, n.opening().Slot)) * c.config.Clock.SlotMs
	return slot%(1<<bits.Len64(ageMs/fullRateMs)) != 0
}

// showsPresence reports whether a certificate, which may be nil, lets a filler on n take a slot.
func (n *node) showsPresence(certificate *beacon.Vote, slot beacon.Slot) bool {
	if certificate == nil {
		return false
	}
	s := certificate.Statement
	return s.Kind == beacon.Here && s.Position == n.header.Position && max(s.Slot, slot)-min(s.Slot, slot) <= presenceSlots
}

// checkPresence requires a block to have a here certificate exactly if it needs one.
func (c *Core) checkPresence(parent *node, block *beacon.Block) error {
	slot, presence := block.Header.Slot, block.Body.Presence
	switch needed := !block.Header.Opens() && c.needsPresence(parent, slot); {
	case !needed && len(presence) > 0:
		return errors.New("it has a here certificate, and needs none")
	case needed && (len(presence) == 0 || !parent.showsPresence(&presence[0], slot)):
		return errors.New("its round has stalled for so long that a filler in its slot needs a recent here certificate")
	}
	return nil
}

// isLate reports whether a filler on n in a slot must be small (rule 2, "Blocks").
//
// Honest ones are small by then anyway. Others can be dated in any past slot of their maker's, on each of the forks that
// a node stores, and after a cut one side must execute all that the other has taken.
func (n *node) isLate(slot beacon.Slot) bool { return slot >= n.opening().Slot+lossSlots }

// mayFill reports whether this node could make a filler on its head in a slot.
func (c *Core) mayFill(slot beacon.Slot) bool {
	return !c.needsPresence(c.head, slot) || c.head.showsPresence(c.certificates.presence, slot)
}

// keepPresence remembers the newest here certificate of the node's position.
func (c *Core) keepPresence(certificate *beacon.Vote) {
	cs, s := &c.certificates, certificate.Statement
	if s.Position != cs.position || !c.begun(s.Slot) {
		return
	}
	// One from the future was kept under a clock that has been put back since.
	if old := cs.presence; old == nil || old.Statement.Position != s.Position || old.Statement.Slot < s.Slot || !c.begun(old.Statement.Slot) {
		cs.presence = certificate
	}
}
