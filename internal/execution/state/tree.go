package state

import "sync"

const (
	// A page keeps 16 neighbours, and not the 15 branches above them. Hashing those again
	// costs less than missing the processor's cache at every level, and saves memory too.
	pageBits  = 4
	pageWidth = 1 << pageBits

	// forkBucketsMin is the least work that is worth a goroutine.
	forkBucketsMin = 64
)

// page holds the summaries of the subtrees that are four levels below some subtree.
type page [pageWidth]Summary

// tree is the part of the Merkle tree that stays in memory, from the root to the
// buckets. It is immutable, and states share what they have in common. Nil is empty.
type tree struct {
	// Only one of these is used: buckets at the last level, which leaves most of the
	// memory free of pointers, and children above it.
	children [pageWidth]*tree
	buckets  [pageWidth]*page
	page     page
}

func (t *tree) root() Summary { return t.lookup(Subtree{}) }

// lookup returns the summary of a bucket, or of a subtree above the buckets.
func (t *tree) lookup(at Subtree) Summary {
	for depth := uint16(0); t != nil; depth += pageBits {
		if at.Depth <= depth+pageBits {
			return t.page.lookup(at, depth)
		}
		place := placeOf(&at, depth)
		if buckets := t.buckets[place]; buckets != nil {
			return buckets.lookup(at, depth+pageBits)
		}
		t = t.children[place]
	}
	return Summary{}
}

// lookup finds a subtree in the page that hangs from that depth.
func (p *page) lookup(at Subtree, depth uint16) Summary {
	return fold(p[placeOf(&at, depth):][:1<<(depth+pageBits-at.Depth)])
}

// with returns the tree after changes to buckets, in order, or before them if
// undo is set. t hangs from that depth, and the buckets are all below it.
func (t *tree) with(depth uint16, buckets []summaryChange, undo bool) *tree {
	if len(buckets) == 0 {
		return t
	}
	next := new(tree)
	if t != nil {
		*next = *t
	}
	var forks *sync.WaitGroup
	for len(buckets) > 0 {
		place, end := placeOf(&buckets[0].at, depth), 1
		for end < len(buckets) && placeOf(&buckets[end].at, depth) == place {
			end++
		}
		part := buckets[:end]
		if buckets = buckets[end:]; len(part) < forkBucketsMin {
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
	return next
}

// update replaces what is at one place of a tree that nobody else holds yet.
func (t *tree) update(depth uint16, place byte, buckets []summaryChange, undo bool) {
	if depth += pageBits; depth < bucketDepth-pageBits {
		child := t.children[place].with(depth, buckets, undo)
		t.children[place], t.page[place] = child, fold(child.page[:])
		return
	}
	updated := new(page)
	if old := t.buckets[place]; old != nil {
		*updated = *old
	}
	for i := range buckets {
		updated[placeOf(&buckets[i].at, depth)] = buckets[i].result(undo)
	}
	t.buckets[place], t.page[place] = updated, fold(updated[:])
}

// load puts rows of buckets into a tree that hangs from depth pageBits and that nobody else holds.
// Its summaries are wrong until it is summed.
func (t *tree) load(buckets []byte) error {
	for ; len(buckets) > 0; buckets = buckets[bucketRowBytes:] {
		var at Subtree
		copy(at.Prefix[:], buckets[:bucketKeyBytes])
		node, depth := t, uint16(pageBits)
		for ; depth < bucketDepth-2*pageBits; depth += pageBits {
			node = made(&node.children[placeOf(&at, depth)])
		}
		made(&node.buckets[placeOf(&at, depth)])[placeOf(&at, depth+pageBits)] = summaryAt(buckets[bucketKeyBytes:])
	}
	return nil
}

func made[T any](at **T) *T {
	if *at == nil {
		*at = new(T)
	}
	return *at
}

// sum works out all the summaries above the buckets of a tree that nobody else holds.
func (t *tree) sum() Summary {
	for place := range pageWidth {
		if child := t.children[place]; child != nil {
			t.page[place] = child.sum()
		} else if buckets := t.buckets[place]; buckets != nil {
			t.page[place] = fold(buckets[:])
		}
	}
	return fold(t.page[:])
}

// crown returns the top of the tree: enough to look up both halves of any subtree with
// more than that many accounts.
func (t *tree) crown(accounts uint64) *tree {
	if t == nil {
		return nil
	}
	top := &tree{page: t.page}
	for place, summary := range t.page {
		if summary.Accounts > accounts {
			top.children[place], top.buckets[place] = t.children[place].crown(accounts), t.buckets[place]
		}
	}
	return top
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
