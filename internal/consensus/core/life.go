package core

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// signPool keeps the newest era's signs of life until they are final (rule 17, "Signs of life").
type signPool struct {
	// waiting has first the signs of those who have been silent longest, so validators who sign in every
	// era cannot keep anyone else out of the blocks. Each came with a signer whom no earlier one had, so
	// there are never more than there are validators.
	waiting []waitingSign
	// known holds the signers of all that have waited, and of all that were final when the pool began. A
	// sign that is final already may thus wait once, until the next block is.
	known registry.Attendance
	// lastHeard caches [registry.State.LastHeard].
	lastHeard []beacon.Slot
}

type waitingSign struct {
	*beacon.SignOfLife

	lastHeard beacon.Slot // Of the longest silent of the signers that it added.
}

// heartbeat times this node's own signs.
type heartbeat struct {
	// phase differs from host to host, so that they do not all send as an era begins.
	phase beacon.Slot
	// beat and era are when the node last looked whether a sign was due, and owed says that one was.
	beat beacon.Slot
	era  beacon.Era
	owed bool
}

func newHeartbeat(config Config, slot beacon.Slot) (h heartbeat) {
	if len(config.Keys) > 0 {
		lot := wire.Sum("larchmont/heartbeat/v1", config.Keys[0][:])
		h.phase = beacon.Slot(binary.LittleEndian.Uint32(lot[:]))
	}
	h.beat = (slot + h.phase) / config.Rules.RetrySlots()
	return h
}

// maybeShowLife asks for the signs that the finalized chain is waiting for. A node sends them only while
// it serves the head, since one that has stopped validating should not go on counting.
//
// A sign is good only in its own era, and anyone can end an era early with a deposit. So a node
// that owed one looks again in each new era, and does not wait for its next beat.
func (c *Core) maybeShowLife() {
	h, root := &c.heartbeat, c.tree.root
	if len(c.config.Keys) == 0 || c.announced.LeaseUntilMs == 0 || root.header.Boundary.Reached() {
		return
	}
	beat, era := (c.slot+h.phase)/c.config.Rules.RetrySlots(), root.header.Position.Era
	due := beat != h.beat || h.owed && era != h.era
	if !due || !c.maySign() {
		return
	}
	signs := c.config.Rules.SignsDue(root.state, c.config.Keys, c.config.KnownVersion)
	h.beat, h.era, h.owed = beat, era, len(signs) > 0
	for _, sign := range signs {
		c.emit(ShowLife{Sign: sign, List: root.state.Newest()})
	}
}

// VerifiedSign is the event of a sign of life whose signature is good.
type VerifiedSign struct{ sign *beacon.SignOfLife }

// Sign checks a sign of life. Only those of the newest era can still go into a block.
func (v *Verifier) Sign(sign *beacon.SignOfLife) (VerifiedSign, error) {
	list, err := v.Committee(sign.Era)
	if err != nil {
		return VerifiedSign{}, err
	}
	if list != v.Newest() {
		return VerifiedSign{}, fmt.Errorf("a sign of life of era %d: %w", sign.Era, ErrPastEra)
	}
	if err := v.checker.SignOfLife(list, sign); err != nil {
		return VerifiedSign{}, err
	}
	return VerifiedSign{sign: sign}, nil
}

// checkSigns checks those of a block whose parent is in an era.
func (v *Verifier) checkSigns(signs []beacon.SignOfLife, era beacon.Era) error {
	for i := range signs {
		if signs[i].Era != era {
			return fmt.Errorf("a sign of life of era %d is of no use in era %d", signs[i].Era, era)
		}
		if _, err := v.Sign(&signs[i]); err != nil {
			return err
		}
	}
	return nil
}

func (e VerifiedSign) applyTo(c *Core) error {
	p, sign, state := &c.signs, e.sign, c.tree.root.state
	if sign.Era != c.verifier.Newest().Era || !p.known.Lacks(sign) {
		return nil
	}
	if p.lastHeard == nil {
		p.lastHeard = state.LastHeard()
	}
	// Anyone can add a silent validator's sign to its own, so those heard already earn a sign no priority.
	added := waitingSign{SignOfLife: sign, lastHeard: math.MaxUint64}
	for place := range p.known.Unheard(sign).All() {
		added.lastHeard = min(added.lastHeard, p.lastHeard[place])
	}
	after, _ := slices.BinarySearchFunc(p.waiting, added.lastHeard, func(w waitingSign, lastHeard beacon.Slot) int {
		return cmp.Or(cmp.Compare(w.lastHeard, lastHeard), -1)
	})
	p.waiting, p.known = slices.Insert(p.waiting, after, added), p.known.With(sign)
	c.out.Relay = true
	return nil
}

// dropFinal forgets the signs that the finalized chain no longer lacks.
func (p *signPool) dropFinal(final registry.Attendance) {
	p.waiting = slices.DeleteFunc(p.waiting, func(w waitingSign) bool { return !final.Lacks(w.SignOfLife) })
}

// pick returns the signs for a child of parent.
func (p *signPool) pick(parent *node) (picked []beacon.SignOfLife) {
	if parent.header.Boundary.Reached() {
		return nil
	}
	heard := parent.state.Attendance()
	for _, w := range p.waiting {
		if w.Era != parent.header.Position.Era || len(picked) == beacon.SignsOfLifeMax {
			break
		}
		if heard.Lacks(w.SignOfLife) {
			picked, heard = append(picked, *w.SignOfLife), heard.With(w.SignOfLife)
		}
	}
	return picked
}
