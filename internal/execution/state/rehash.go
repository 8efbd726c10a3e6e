package state

import (
	"slices"
	"sort"
)

// rehash works out all that some sorted changes alter on disk. leaves holds, for each, its leaf in
// the source, or nil if that must be read again.
func rehash(from source, changes []Change, leaves []*keptLeaf) (*delta, error) {
	starts := make([]int, 0, len(changes)+1) // Of each tip's changes.
	for i := range changes {
		if i == 0 || tipOf(changes[i].key[:]) != tipOf(changes[i-1].key[:]) {
			starts = append(starts, i)
		}
	}
	tips := make([]tipChange, len(starts))
	starts = append(starts, len(changes))
	var buckets, parts [sharesMax][]summaryChange
	// Each share has room for as many buckets as changes, and then they are closed up.
	room := make([]summaryChange, len(changes))
	err := from.inShares(len(tips), sharesFor(len(tips)), func(c *cursor, share, first, end int) {
		h := hasher{cursor: c, buckets: room[starts[first]:starts[first]:starts[end]]}
		for i := first; i < end; i++ {
			at := subtreeOf(changes[starts[i]].key, residentDepth)
			var before Summary
			if kept := leaves[starts[i]]; kept != nil {
				before = kept.tip
			} else {
				before = c.top.lookup(at)
			}
			tips[i] = tipChange{tipOf(at.Prefix[:]), before, h.update(at, before, changes[starts[i]:starts[i+1]], leaves[starts[i]:starts[i+1]])}
		}
		buckets[share], parts[share] = h.buckets, h.parts
	})
	difference := &delta{accounts: changes, buckets: room[:0], parts: slices.Concat(parts[:]...), tips: tips}
	for _, share := range buckets {
		difference.buckets = append(difference.buckets, share...)
	}
	slices.SortFunc(difference.parts, func(a, b summaryChange) int { return compareParts(&a.at, &b.at) })
	return difference, err
}

// hasher works out the summaries of tips after changes.
type hasher struct {
	cursor         *cursor
	old, new       rows
	buckets, parts []summaryChange // As they are stored.
}

func (h *hasher) update(at Subtree, before Summary, changes []Change, leaves []*keptLeaf) Summary {
	if len(changes) == 0 {
		return before
	}
	if isLeaf(at, before.Accounts) {
		return h.rebuild(at, before, changes, leaves[0])
	}
	var was, is [2]Summary
	// Without one of its leaves, the cursor has to come down this way to read that.
	if slices.Contains(leaves, nil) {
		was = h.cursor.halves(at, before)
	} else {
		was = leaves[0].halves(at.Depth)
	}
	cut := sort.Search(len(changes), func(i int) bool { return sideOf(changes[i].key[:], at.Depth) == 1 })
	is[0] = h.update(at.child(0), was[0], changes[:cut], leaves[:cut])
	is[1] = h.update(at.child(1), was[1], changes[cut:], leaves[cut:])
	after := join(is[0], is[1])
	if isLeaf(at, after.Accounts) {
		// The halves merge. Each has become a leaf, so nothing is stored below them.
		is, after = [2]Summary{}, h.rebuild(at, before, changes, nil)
	}
	for side := range byte(2) {
		h.note(at.child(side), was[side], is[side])
	}
	return after
}

func (h *hasher) note(at Subtree, before, after Summary) {
	if at.Depth > bucketDepth {
		before, after = storedPart(at, before), storedPart(at, after)
	}
	if at.Depth < bucketDepth || before == after {
		return
	}
	if h.cursor.bandCache.recache(&at, after); at.Depth == bucketDepth {
		h.buckets = append(h.buckets, summaryChange{at, before, after})
	} else {
		h.parts = append(h.parts, summaryChange{at, before, after})
	}
}

// rebuild hashes a subtree that was a leaf, or is becoming one, from its rows. kept may be nil.
func (h *hasher) rebuild(at Subtree, before Summary, changes []Change, kept *keptLeaf) Summary {
	if kept != nil {
		if after, whole := h.cursor.rehashLeaf(kept.leaf, changes); whole {
			return after
		}
	}
	h.old = h.cursor.rows(h.old, at, before)
	h.new = h.old.patch(h.new[:0], changes, false)
	return summarize(at, h.new, func(part Subtree, after Summary) { h.note(part, Summary{}, after) })
}
