package state

import (
	"encoding/binary"
	"sync"
)

const (
	// residentDepth is how far down the tree is kept in memory. Its subtrees there are called tips.
	residentDepth = 16

	// A page keeps 16 neighbours, and not the 15 branches above them. Hashing those again
	// costs less than missing the processor's cache at every level, and saves memory too.
	pageBits     = 4
	pageWidth    = 1 << pageBits
	quarterWidth = pageWidth / 4

	// forkTipsMin is the least work that is worth a goroutine.
	forkTipsMin = 64
)

// page holds the summaries of the subtrees that are four levels below some subtree.
type page [pageWidth]Summary

// A keptPage is a page of the tree, with the summaries of its quarters. A block changes only one place in most
// pages, and the page's root then takes six hashes and not fifteen.
type keptPage struct {
	page
	quarters [pageWidth / quarterWidth]Summary
}

// refold brings up to date the quarters that some changes fall in. The page hangs from that depth.
func (p *keptPage) refold(depth uint16, changes []tipChange) {
	last := -1
	for i := range changes {
		if quarter := int(changes[i].place(depth)) / quarterWidth; quarter != last {
			p.quarters[quarter], last = fold(p.page[quarter*quarterWidth:][:quarterWidth]), quarter
		}
	}
}

func (p *keptPage) root() Summary { return fold(p.quarters[:]) }

// tree is the part of the Merkle tree that stays in memory, from the root to the
// tips. It is immutable, and states share what they have in common. Nil is empty.
type tree struct {
	// Only one of these is used: tips at the last level, which leaves most of the
	// memory free of pointers, and children above it.
	children [pageWidth]*tree
	tips     [pageWidth]*keptPage
	keptPage
}

func (t *tree) root() Summary { return t.lookup(Subtree{}) }

// splitsBuckets guesses, from the first sixteenth of the state, whether many of its buckets have split.
func (t *tree) splitsBuckets() bool {
	return t != nil && t.page[0].Accounts>>(bucketDepth-pageBits) > leafAccountsMax*7/8
}

// lookup returns the summary of a tip, or of a subtree above the tips.
func (t *tree) lookup(at Subtree) Summary {
	for depth := uint16(0); t != nil; depth += pageBits {
		if at.Depth <= depth+pageBits {
			return t.page.lookup(at, depth)
		}
		place := placeOf(&at, depth)
		if tips := t.tips[place]; tips != nil {
			return tips.lookup(at, depth+pageBits)
		}
		t = t.children[place]
	}
	return Summary{}
}

// lookup finds a subtree in the page that hangs from that depth.
func (p *page) lookup(at Subtree, depth uint16) Summary {
	return fold(p[placeOf(&at, depth):][:1<<(depth+pageBits-at.Depth)])
}

// tipChange is a summaryChange in less memory.
type tipChange struct {
	tip           uint16
	before, after Summary
}

func tipOf(key []byte) uint16 { return binary.BigEndian.Uint16(key) }

// place is [placeOf] for a tip.
func (c *tipChange) place(depth uint16) byte {
	return byte(c.tip>>(residentDepth-pageBits-depth)) & (pageWidth - 1)
}

// with returns the tree after changes to tips, in order, or before them if
// undo is set. t hangs from that depth, and the tips are all below it.
func (t *tree) with(depth uint16, changes []tipChange, undo bool) *tree {
	if len(changes) == 0 {
		return t
	}
	next := new(tree)
	if t != nil {
		*next = *t
	}
	var forks *sync.WaitGroup
	for rest := changes; len(rest) > 0; {
		place, end := rest[0].place(depth), 1
		for end < len(rest) && rest[end].place(depth) == place {
			end++
		}
		part := rest[:end]
		if rest = rest[end:]; len(part) < forkTipsMin || depth > 0 {
			next.update(depth, place, part, undo)
			continue
		}
		if forks == nil {
			forks = new(sync.WaitGroup)
		}
		forks.Go(func() { next.update(depth, place, part, undo) })
	}
	if forks != nil {
		forks.Wait()
	}
	next.refold(depth, changes)
	return next
}

// update replaces what is at one place of a tree that nobody else holds yet.
func (t *tree) update(depth uint16, place byte, changes []tipChange, undo bool) {
	if depth += pageBits; depth < residentDepth-pageBits {
		child := t.children[place].with(depth, changes, undo)
		t.children[place], t.page[place] = child, child.keptPage.root()
		return
	}
	updated := new(keptPage)
	if old := t.tips[place]; old != nil {
		*updated = *old
	}
	for i := range changes {
		if updated.page[changes[i].place(depth)] = changes[i].after; undo {
			updated.page[changes[i].place(depth)] = changes[i].before
		}
	}
	updated.refold(depth, changes)
	t.tips[place], t.page[place] = updated, updated.root()
}

// placeOf returns the four bits of a prefix from that depth on.
func placeOf(at *Subtree, depth uint16) byte {
	return at.Prefix[depth/8] >> (pageBits - depth%8) & (pageWidth - 1)
}

// fold joins a whole level of neighbours, a power of two of them, up to their root.
func fold(level []Summary) Summary {
	if len(level) == 1 {
		return level[0]
	}
	if len(level) > pageWidth {
		return join(fold(level[:len(level)/2]), fold(level[len(level)/2:]))
	}
	var above [pageWidth / 2]Summary
	for ; len(level) > 1; level = above[:len(level)/2] {
		joinLevel(above[:len(level)/2], level)
	}
	return level[0]
}
