package state

import (
	"sort"
	"sync"
)

const (
	// A page keeps 16 buckets without the 15 branches above them. Hashing those
	// again on each update costs about 2 µs, and saves two thirds of the memory.
	pageBits  = 4
	pageDepth = bucketDepth - pageBits

	// forkBucketsMin is the least work that is worth a goroutine.
	forkBucketsMin = 256
)

// tree is the part of the Merkle tree that stays in memory, from the root to the
// buckets. It is immutable, and states share what they have in common. Nil is empty.
type tree struct {
	children [2]*tree // Above pageDepth.
	page     *page    // At pageDepth.
	summary  Summary
}

type page [1 << pageBits]Summary

func (t *tree) root() Summary {
	if t == nil {
		return Summary{}
	}
	return t.summary
}

// lookup returns the summary of a bucket, or of a subtree above the buckets.
func (t *tree) lookup(at Subtree) Summary {
	for depth := uint16(0); t != nil && depth < min(at.Depth, pageDepth); depth++ {
		t = t.children[sideOf(at.Prefix[:], depth)]
	}
	if t == nil || at.Depth <= pageDepth {
		return t.root()
	}
	return fold(t.page[placeInPage(at):][:1<<(bucketDepth-at.Depth)])
}

// with returns the tree after changes to buckets, in order, or before them if
// undo is set. t is at that depth, and the buckets are all below it.
func (t *tree) with(depth uint16, buckets []summaryChange, undo bool) *tree {
	if len(buckets) == 0 {
		return t
	}
	next := new(tree)
	if t != nil {
		*next = *t
	}
	if depth == pageDepth {
		next.updatePage(buckets, undo)
	} else {
		next.updateChildren(depth, buckets, undo)
	}
	if next.summary.Accounts == 0 {
		return nil
	}
	return next
}

func (t *tree) updatePage(buckets []summaryChange, undo bool) {
	updated := new(page)
	if t.page != nil {
		*updated = *t.page
	}
	for i := range buckets {
		updated[placeInPage(buckets[i].at)] = buckets[i].result(undo)
	}
	t.page, t.summary = updated, fold(updated[:])
}

func (t *tree) updateChildren(depth uint16, buckets []summaryChange, undo bool) {
	cut := sort.Search(len(buckets), func(i int) bool { return sideOf(buckets[i].at.Prefix[:], depth) == 1 })
	left, right := buckets[:cut], buckets[cut:]
	if min(len(left), len(right)) < forkBucketsMin {
		t.children = [2]*tree{t.children[0].with(depth+1, left, undo), t.children[1].with(depth+1, right, undo)}
	} else {
		var group sync.WaitGroup
		group.Go(func() { t.children[0] = t.children[0].with(depth+1, left, undo) })
		t.children[1] = t.children[1].with(depth+1, right, undo)
		group.Wait()
	}
	t.summary = join(t.children[0].root(), t.children[1].root())
}

func placeInPage(at Subtree) (place int) {
	for depth := uint16(pageDepth); depth < bucketDepth; depth++ {
		place = place<<1 | int(sideOf(at.Prefix[:], depth))
	}
	return place
}

// fold joins a whole level of neighbours, a power of two of them, up to their root.
func fold(level []Summary) Summary {
	if len(level) == 1 {
		return level[0]
	}
	return join(fold(level[:len(level)/2]), fold(level[len(level)/2:]))
}
