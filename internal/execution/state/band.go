package state

import (
	"slices"
	"sort"
)

// Below the tips the tree is read in bands. The first is a tip's 16 buckets. The rest are bandBits
// levels each, and only the subtrees at which they end are stored: the leaves, and the branches at
// the last level. So two reads give the whole way down to a leaf in a state of up to 120 GB, and a
// change writes two summaries.
const (
	bandBits  = 6
	bandWidth = 1 << bandBits
)

// bandOf numbers the band of a subtree that is below a bucket.
func bandOf(depth uint16) int { return int(depth-bucketDepth-1) / bandBits }

// storedPart is what the disk holds for a subtree below a bucket: its summary, or zero.
func storedPart(at Subtree, summary Summary) Summary {
	if isLeaf(at, summary.Accounts) || (at.Depth-bucketDepth)%bandBits == 0 {
		return summary
	}
	return Summary{}
}

// band is the summaries that hang from one split subtree, as far as they go within bandBits levels.
type band struct {
	root Subtree
	// nodes is a heap: the root is 1, and the halves of n are 2n and 2n+1.
	nodes [2 * bandWidth]Summary
}

// halves returns those of a branch that is the band's root or in it.
func (b *band) halves(at Subtree) [2]Summary {
	node := 1
	for depth := b.root.Depth; depth < at.Depth; depth++ {
		node = 2*node + int(sideOf(at.Prefix[:], depth))
	}
	return [2]Summary(b.nodes[2*node:])
}

// fill works out a node, and all below it, from the rows of the parts that are stored there. It
// reports whether they are what a subtree can have.
func (b *band) fill(node int, depth uint16, parts []byte) (sound bool) {
	if len(parts) == 0 {
		b.nodes[node] = Summary{}
		return true
	}
	if at, summary := partAt(parts); at.Depth == depth || node >= bandWidth {
		b.nodes[node] = summary
		return at.Depth == depth && len(parts) == partRowBytes && storedPart(at, summary) == summary
	}
	cut := partRowBytes * sort.Search(len(parts)/partRowBytes, func(i int) bool { return sideOf(parts[i*partRowBytes+2:], depth) == 1 })
	sound = b.fill(2*node, depth+1, parts[:cut]) && b.fill(2*node+1, depth+1, parts[cut:])
	b.nodes[node] = join(b.nodes[2*node], b.nodes[2*node+1])
	return sound && b.nodes[node].Accounts > leafAccountsMax
}

// foldBuckets works out a first band from the summaries of its buckets, end to end, and returns that of its root.
func (b *band) foldBuckets(summaries []byte) Summary {
	for i := range pageWidth {
		b.nodes[pageWidth+i] = summaryAt(summaries[i*summaryBytes:])
	}
	for width := pageWidth / 2; width > 0; width /= 2 {
		joinLevel(b.nodes[width:2*width], b.nodes[2*width:])
	}
	return b.nodes[1]
}

// readBuckets fills b from the cache, or from the disk and the steps, and checks it against the summary of its root, a tip.
func (c *cursor) readBuckets(b *band, root Subtree, summary Summary) {
	key, tip := bandKey(&root.Prefix, root.Depth), tipOf(root.Prefix[:])
	b.root, c.entry = root, c.bandCache.get(c.entry[:0], key)
	if len(c.entry) > 0 && b.foldBuckets(c.entry) == summary {
		return
	}
	var buckets page
	c.parts = c.read(c.parts[:0], kindBucket, c.bucketsOf(root))
	for row := range slices.Chunk(c.parts, bucketRowBytes) {
		buckets.set(row)
	}
	for _, s := range c.steps {
		i := searchSpread(len(s.buckets), &root.Prefix, func(i int) bool { return tipOf(s.buckets[i].at.Prefix[:]) >= tip })
		for ; i < len(s.buckets) && tipOf(s.buckets[i].at.Prefix[:]) == tip; i++ {
			buckets[placeOf(&s.buckets[i].at, residentDepth)] = s.buckets[i].result(s.undo)
		}
	}
	c.entry = c.entry[:0]
	for _, bucket := range &buckets {
		c.entry = bucket.appendTo(c.entry)
	}
	if c.bandCache.put(key, c.entry); b.foldBuckets(c.entry) != summary {
		c.corrupt("the buckets of subtree %s do not make its summary, %v", root, summary)
	}
}

// partsUnder returns the bounds of the parts in the band that hangs from a subtree.
func partsUnder(root Subtree) (first, last Subtree) {
	return Subtree{Prefix: root.Prefix, Depth: root.Depth + 1}, Subtree{Prefix: root.last(), Depth: root.Depth + bandBits}
}

// readParts is readBuckets for a later band. Only a bucket's first is cached, since the rest are those of a stuffed one.
func (c *cursor) readParts(b *band, root Subtree, summary Summary) {
	key, cache := bandKey(&root.Prefix, root.Depth), c.bandCache
	if root.Depth > bucketDepth {
		cache = nil
	}
	whole := func() bool { return b.fill(1, root.Depth, c.parts) && b.nodes[1] == summary }
	if b.root, c.parts = root, cache.get(c.parts[:0], key); whole() {
		return
	}
	first, last := partsUnder(root)
	c.parts = c.read(c.parts[:0], kindPart, c.partsOf(root))
	for _, s := range c.steps {
		from, _ := slices.BinarySearchFunc(s.parts, &first, func(change summaryChange, at *Subtree) int { return compareParts(&change.at, at) })
		for i := from; i < len(s.parts) && compareParts(&s.parts[i].at, &last) <= 0; i++ {
			c.parts = patchPart(c.parts, &s.parts[i].at, s.parts[i].result(s.undo))
		}
	}
	if cache.put(key, c.parts); !whole() {
		c.corrupt("the parts of subtree %s do not make its summary, %v", root, summary)
	}
}

// recache changes a stored summary in the cache too, where that can be done in place. A block touches so many bands
// that those which were read for the next one would otherwise be out of date.
func (c *cache) recache(at *Subtree, summary Summary) {
	if at.Depth == bucketDepth {
		c.use(bandKey(&at.Prefix, residentDepth), func(buckets []byte) {
			summary.put((*[summaryBytes]byte)(buckets[int(placeOf(at, residentDepth))*summaryBytes:]))
		})
		return
	}
	c.use(bandKey(&at.Prefix, bucketDepth), func(parts []byte) {
		for ; len(parts) >= partRowBytes; parts = parts[partRowBytes:] {
			if other, _ := partAt(parts); other == *at {
				summary.put((*[summaryBytes]byte)(parts[partKeyBytes:]))
			}
		}
	})
}

// patchPart puts a part into sorted rows, or takes it out if its summary is zero.
func patchPart(parts []byte, at *Subtree, summary Summary) []byte {
	index, found := sort.Find(len(parts)/partRowBytes, func(i int) int {
		other, _ := partAt(parts[i*partRowBytes:])
		return compareParts(at, &other)
	})
	from, to := index*partRowBytes, index*partRowBytes
	if found {
		to += partRowBytes
	}
	var row []byte
	if summary.Accounts > 0 {
		row = appendPartRow(make([]byte, 0, partRowBytes), at, summary)
	}
	return slices.Replace(parts, from, to, row...)
}
