package core

import "github.com/larchmont-pay/larchmont/protocol/beacon"

// The measures of rule 15, "Limits", for a node that is behind.
const (
	// gapRoundsMin finalized rounds must lack their blocks. Fewer may only be on their way.
	gapRoundsMin = 4
	// A gap of over farSlots is far. Time is what counts, since a chain under load makes fewer and larger blocks.
	farSlots = 12
	// nearSlots is where that ends. Gossip takes a few round trips to come back, in which ranges close most of the rest.
	nearSlots = 5
)

// A Gap is how far the node's blocks end below the newest finalization that it holds. It is usually zero.
type Gap struct {
	Rounds uint64
	// Far says that the node should fetch ranges, and take no live traffic but certificates.
	Far bool
}

// measureGap goes by a finalization, which no peer can forge, and whose
// chain every honest peer comes to hold. It does not go by the head, which also waits for the engine.
func (c *Core) measureGap() {
	waiting, root := c.certificates.finalizations, &c.tree.root.header
	allowed := beacon.Turn(farSlots * beacon.TurnsPerSlot)
	if c.inbox.gap.Far {
		allowed = nearSlots * beacon.TurnsPerSlot
	}
	if c.inbox.gap = (Gap{}); len(waiting) == 0 {
		return
	}
	reached, openedIn := root.Position, root.Turn()
	for _, tip := range c.tree.tips {
		if reached.Less(tip.header.Position) {
			reached, openedIn = tip.header.Position, tip.header.Turn()
		}
	}
	final := waiting[len(waiting)-1].Statement
	// The next era may leave behind what was finalized past a boundary, and then nobody serves that.
	if !reached.Less(final.Position) || final.Position.Era < c.certificates.position.Era {
		return
	}
	rounds := final.Position.Round
	if final.Position.Era == reached.Era {
		rounds -= reached.Round
	}
	if rounds >= gapRoundsMin {
		c.inbox.gap = Gap{Rounds: uint64(rounds), Far: beacon.Turn(final.Slot)*beacon.TurnsPerSlot > openedIn+allowed}
	}
}

// engineLag measures how much of its time the engine has lately spent behind finality. One that keeps up executes each
// block two trips of votes before it is final, and so spends none.
//
// Time behind adds to the debt, and time level pays it off. The engine is slow once the debt reaches nearSlots. Its debt is
// then a slot at most, and it stays slow until that is paid. journal/rebuilding-blocks.md has what this gains.
type engineLag struct {
	debtMs, atMs uint64
	behind, slow bool
}

func (c *Core) measureEngineLag() {
	l, root := &c.inbox.engineLag, c.tree.root
	slotMs, passedMs := c.config.Clock.SlotMs, c.nowMs-min(l.atMs, c.nowMs)
	if l.behind {
		l.debtMs += passedMs
	} else {
		l.debtMs -= min(passedMs, l.debtMs)
	}
	if l.slow = l.slow && l.debtMs > 0 || l.debtMs >= nearSlots*slotMs; l.slow {
		l.debtMs = min(l.debtMs, slotMs)
	}
	l.atMs, l.behind = c.nowMs, !root.header.Payload.IsZero() && !root.validated
}

// Gap is that of [Core.Status], at no cost.
func (c *Core) Gap() Gap { return c.inbox.gap }

// IsLongAgo reports whether a node would be far behind now, if its blocks ended in a slot and the network had gone on.
func IsLongAgo(slot, now beacon.Slot) bool { return now > slot+farSlots }
