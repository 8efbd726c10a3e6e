package state

import (
	"encoding/binary"
	"iter"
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

// refold brings up to date the quarters that some changes fall in, and then the page's root. It hangs from that depth.
func (p *keptPage) refold(g *grower, depth uint16, changes []tipChange, root *Summary) {
	last := -1
	for i := range changes {
		if quarter := int(changes[i].place(depth)) / quarterWidth; quarter != last {
			g.joinFour(depth+2, &p.quarters[quarter], (*[4]Summary)(p.page[quarter*quarterWidth:]))
			last = quarter
		}
	}
	g.joinFour(depth, root, &p.quarters)
}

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

// lookup returns the summary of a tip, or of a subtree above the tips.
func (t *tree) lookup(at Subtree) Summary {
	for depth := uint16(0); t != nil; depth += pageBits {
		if at.Depth <= depth+pageBits {
			return t.keptPage.lookup(at, depth)
		}
		place := placeOf(&at, depth)
		if tips := t.tips[place]; tips != nil {
			return tips.lookup(at, depth+pageBits)
		}
		t = t.children[place]
	}
	return Summary{}
}

// tip is [tree.lookup] for a tip, and does not yet read the summary, which nobody may change. So the misses of many can overlap.
func (t *tree) tip(tip uint16) *Summary {
	for shift := residentDepth - pageBits; t != nil; shift -= pageBits {
		place := tip >> shift % pageWidth
		if tips := t.tips[place]; tips != nil {
			return &tips.page[tip%pageWidth]
		}
		t = t.children[place]
	}
	return new(Summary)
}

// lookup finds a subtree in the page that hangs from that depth.
func (p *keptPage) lookup(at Subtree, depth uint16) Summary {
	place, width := placeOf(&at, depth), 1<<(depth+pageBits-at.Depth)
	if width >= quarterWidth {
		return fold(p.quarters[place/quarterWidth:][:width/quarterWidth])
	}
	return fold(p.page[place:][:width])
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

// with returns the tree after changes to tips, in order, or before them if undo is set. t is a whole one.
func (t *tree) with(changes []tipChange, undo bool) *tree {
	if len(changes) == 0 {
		return t
	}
	next := cloneOf(t)
	var forks sync.WaitGroup
	own := newGrower(undo)
	for place, part := range byPlace(changes, 0) {
		if len(part) < forkTipsMin {
			own.update(next, 0, place, part)
			continue
		}
		forks.Go(func() {
			g := newGrower(undo)
			g.update(next, 0, place, part)
			g.finish()
		})
	}
	forks.Wait()
	next.refold(own, 0, changes, own.between.take())
	own.finish()
	return next
}

func cloneOf[T any](original *T) *T {
	clone := new(T)
	if original != nil {
		*clone = *original
	}
	return clone
}

// byPlace divides changes among the places of the page that hangs from a depth.
func byPlace(changes []tipChange, depth uint16) iter.Seq2[byte, []tipChange] {
	return func(yield func(byte, []tipChange) bool) {
		for len(changes) > 0 {
			place, end := changes[0].place(depth), 1
			for end < len(changes) && changes[end].place(depth) == place {
				end++
			}
			if !yield(place, changes[:end]) {
				return
			}
			changes = changes[end:]
		}
	}
}

// A grower makes some of a new tree, on one goroutine. The hashes are there once it has finished.
type grower struct {
	hasher
	between arena[Summary] // The branches that no page keeps.
	undo    bool
}

var growers = sync.Pool{New: func() any { return new(grower) }}

func newGrower(undo bool) *grower {
	g, _ := growers.Get().(*grower)
	g.undo = undo
	return g
}

func (g *grower) finish() {
	g.run()
	g.between.reset()
	growers.Put(g)
}

func (g *grower) joinFour(depth uint16, into *Summary, four *[4]Summary) {
	left, right := g.between.take(), g.between.take()
	g.join(depth+1, left, &four[0], &four[1])
	g.join(depth+1, right, &four[2], &four[3])
	g.join(depth, into, left, right)
}

// update replaces what is at one place of a tree that nobody else holds yet, and that hangs from that depth.
func (g *grower) update(t *tree, depth uint16, place byte, changes []tipChange) {
	var updated *keptPage
	if depth += pageBits; depth < residentDepth-pageBits {
		child := cloneOf(t.children[place])
		for place, part := range byPlace(changes, depth) {
			g.update(child, depth, place, part)
		}
		t.children[place], updated = child, &child.keptPage
	} else {
		updated = cloneOf(t.tips[place])
		for i := range changes {
			if updated.page[changes[i].place(depth)] = changes[i].after; g.undo {
				updated.page[changes[i].place(depth)] = changes[i].before
			}
		}
		t.tips[place] = updated
	}
	updated.refold(g, depth, changes, &t.page[place])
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
	return join(fold(level[:len(level)/2]), fold(level[len(level)/2:]))
}
