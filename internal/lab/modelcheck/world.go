package modelcheck

import (
	"cmp"
	"fmt"
	"slices"
)

const (
	positionsMax = 4
	votersMax    = 6
)

// block numbers an opener: the two rivals at position p are 2p and 2p+1.
type block int8

const genesis block = -1

func rivalsAt(position int8) [2]block { return [2]block{block(2 * position), block(2*position + 1)} }
func (b block) position() int8        { return int8(b) >> 1 }
func (b block) rival() block          { return b ^ 1 }
func (b block) String() string        { return fmt.Sprintf("%d%c", b.position(), 'a'+rune(b&1)) }

type blockSet uint8

func (s blockSet) has(b block) bool      { return s>>b&1 == 1 }
func (s blockSet) with(b block) blockSet { return s | 1<<b }

// world is one state. It is small and comparable, so the search stores states whole, not their hashes.
type world struct {
	openers  [2 * positionsMax]opener
	voters   [votersMax]voter // The honest ones that are up.
	amnesiac amnesiac         // Voter 0, in a case with a lost disk.
}

type opener struct {
	exists bool
	parent block
	// boundary names the era's boundary on this chain, or is 0 if the chain has not reached one.
	boundary int8
	// Honest votes, counted no further than a certificate needs.
	notarizes, finalizes int8
}

type voter struct {
	position  int8
	notarized blockSet // At that position.
}

// at moves a voter up to a position. It has voted there only if it was there already.
func (v voter) at(position int8) voter {
	if position > v.position {
		return voter{position: position}
	}
	return v
}

type recovery int8

const (
	intact recovery = iota
	recovering
	recovered
)

type amnesiac struct {
	recovery recovery
	// What it has really signed, whatever it remembers.
	notarized, finalized blockSet
	// While it recovers: the openers made since, and the lowest position that a here certificate can name.
	fresh     blockSet
	hereFloor int8
	// Once it has recovered.
	finalizeFrom int8
	// How often its export has been imported, and the position that this names.
	imports, exported int8
}

// extends reports whether ancestor is b or comes before it on its chain.
func (w *world) extends(b, ancestor block) bool {
	for b > ancestor {
		b = w.openers[b].parent
	}
	return b == ancestor
}

// sortVoters makes worlds that differ only in the names of interchangeable voters equal.
func (w *world) sortVoters(from, until int) {
	slices.SortFunc(w.voters[from:until], func(a, b voter) int {
		return cmp.Or(cmp.Compare(a.position, b.position), cmp.Compare(a.notarized, b.notarized))
	})
}
