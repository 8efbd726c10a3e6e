package beacon

import (
	"errors"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// EraChange is an [EraProof] for one who holds the set of the era that it closes. It gives the next
// set as a difference: about a kilobyte, where a whole set of 1,500 is 84.
type EraChange struct {
	Closing    FinalityProof
	AnchorSlot Slot
	Seed       wire.Hash
	Version    ledger.Version
	Left       Bitmap   `ssz-max:"1024"` // The members of the old set who are not in the next as they were.
	Joined     []Joiner `ssz-max:"8192"` // By rising place. The others fill the other places in their old order.
}

// Joiner is a member of the next set, and its place there.
type Joiner struct {
	Place  uint32
	Member Member
}

// ChangeFrom returns the proof as a difference from the set of the era that it closes.
func (p *EraProof) ChangeFrom(old *Set) *EraChange {
	change := &EraChange{
		Closing: p.Closing, AnchorSlot: p.Next.AnchorSlot, Seed: p.Next.Seed, Version: p.Next.Version,
		Left: NewBitmap(len(old.Members)),
	}
	places := make(map[Member]int, len(old.Members))
	for place, member := range old.Members {
		places[member] = place
	}
	passed := 0
	leaveUntil := func(place int) {
		for ; passed < place; passed++ {
			change.Left.Add(passed)
		}
	}
	for place, member := range p.Next.Members {
		if was, stays := places[member]; stays && was >= passed {
			leaveUntil(was)
			passed++
		} else {
			change.Joined = append(change.Joined, Joiner{Place: uint32(place), Member: member})
		}
	}
	leaveUntil(len(old.Members))
	return change
}

// Apply rebuilds the proof from the old set. The result is unchecked until [Checker.Era] has passed it.
func (c *EraChange) Apply(old *Set) (*EraProof, error) {
	if !c.Left.Fits(len(old.Members)) {
		return nil, errors.New("those who left are not a bitmap of the era's validators")
	}
	members, joined := make([]Member, 0, len(old.Members)+len(c.Joined)), c.Joined
	admit := func() {
		for ; len(joined) > 0 && int(joined[0].Place) == len(members); joined = joined[1:] {
			members = append(members, joined[0].Member)
		}
	}
	admit()
	for place, member := range old.Members {
		if !c.Left.Has(place) {
			members = append(members, member)
			admit()
		}
	}
	if len(joined) > 0 {
		return nil, errors.New("one who joined has no place in the next set")
	}
	next := Set{Era: old.Era + 1, AnchorSlot: c.AnchorSlot, Seed: c.Seed, Version: c.Version, Members: members}
	return &EraProof{Closing: c.Closing, Next: next}, nil
}
