package state

import (
	"math/bits"
	"slices"
	"sort"

	"github.com/larchmont-pay/larchmont/internal/execution/rowstore"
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

// hasParts reports whether a band of parts hangs from the branches at a depth.
func hasParts(depth uint16) bool { return depth >= bucketDepth && (depth-bucketDepth)%bandBits == 0 }

// isStored reports whether the disk holds the summary of a subtree below a bucket.
func isStored(at Subtree, accounts uint64) bool {
	return accounts > 0 && (isLeaf(at, accounts) || hasParts(at.Depth))
}

// storedPart is what the disk holds for a subtree below a bucket: its summary, or zero.
func storedPart(at Subtree, summary Summary) Summary {
	if isStored(at, summary.Accounts) {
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
func (b *band) fill(h *hasher, node int, depth uint16, parts []byte) (sound bool) {
	if len(parts) == 0 {
		b.nodes[node] = Summary{}
		return true
	}
	if own := uint16(parts[partKeyBytes-1]); own == depth || node >= bandWidth {
		b.nodes[node] = summaryAt(parts[partKeyBytes:])
		return own == depth && len(parts) == partRowBytes && isStored(Subtree{Depth: depth}, b.nodes[node].Accounts)
	}
	cut := 0
	for cut < len(parts) && sideOf(parts[cut+2:], depth) == 0 {
		cut += partRowBytes
	}
	sound = b.fill(h, 2*node, depth+1, parts[:cut]) && b.fill(h, 2*node+1, depth+1, parts[cut:])
	h.join(depth, &b.nodes[node], &b.nodes[2*node], &b.nodes[2*node+1])
	return sound && b.nodes[node].Accounts > leafAccountsMax
}

// buckets are the last level of a first band.
func (b *band) buckets() *page { return (*page)(b.nodes[pageWidth:]) }

// quarters are two levels above those.
func (b *band) quarters() *[pageQuarters]Summary {
	return (*[pageQuarters]Summary)(b.nodes[pageQuarters:])
}

// A quarterSet has a bit for each quarter of a tip.
type quarterSet uint8

const (
	pageQuarters            = pageWidth / quarterWidth
	quarterDepth            = residentDepth + pageBits/2
	allQuarters  quarterSet = 1<<pageQuarters - 1
)

func quarterOf(key *Key) quarterSet { return 1 << (key[bucketKeyBytes-1] >> pageBits / quarterWidth) }

func (q quarterSet) has(quarter int) bool { return q>>quarter&1 == 1 }

func (q quarterSet) copy(to, from *page) {
	for quarter := range pageQuarters {
		if first := quarter * quarterWidth; q.has(quarter) {
			*(*[quarterWidth]Summary)(to[first:]) = [quarterWidth]Summary(from[first:])
		}
	}
}

// foldBuckets works out some quarters of a first band from their buckets, and all that is above the quarters.
func (b *band) foldBuckets(h *hasher, some quarterSet) {
	for node := pageWidth - 1; node > 0; node-- {
		depth := residentDepth + uint16(bits.Len(uint(node))-1)
		if depth < quarterDepth || some.has(node>>(depth-quarterDepth)-pageQuarters) {
			h.join(depth, &b.nodes[node], &b.nodes[2*node], &b.nodes[2*node+1])
		}
	}
}

// readBuckets fills b from the disk and the steps. It is hashed, and checked against the summary of its root, a tip,
// when the cursor settles.
func (c *cursor) readBuckets(b *band, root Subtree, summary *Summary) {
	buckets, tip := b.buckets(), tipOf(root.Prefix[:])
	b.root, *buckets, c.parts = root, page{}, c.read(c.parts[:0], kindBucket, c.bucketsOf(root))
	for row := range slices.Chunk(c.parts, bucketRowBytes) {
		buckets.set(row)
	}
	for _, s := range c.steps {
		i := searchSpread(len(s.buckets), &root.Prefix, func(i int) *Key { return &s.buckets[i].at.Prefix })
		for ; i < len(s.buckets) && tipOf(s.buckets[i].at.Prefix[:]) == tip; i++ {
			buckets[placeOf(&s.buckets[i].at, residentDepth)] = s.buckets[i].result(s.undo)
		}
	}
	b.foldBuckets(&c.hasher, allQuarters)
	c.expect("buckets", root, &b.nodes[1], summary)
}

// partsUnder returns the bounds of the parts in the band that hangs from a subtree.
func partsUnder(root Subtree) (first, last Subtree) {
	return Subtree{Prefix: root.Prefix, Depth: root.Depth + 1}, Subtree{Prefix: root.last(), Depth: root.Depth + bandBits}
}

// readParts is readBuckets for a later band. Its counts are checked at once.
func (c *cursor) readParts(b *band, root Subtree, summary *Summary) {
	first, last := partsUnder(root)
	b.root, c.parts = root, c.read(c.parts[:0], kindPart, c.partsOf(root))
	for _, s := range c.steps {
		if len(s.parts) == 0 {
			continue
		}
		guess := rowstore.GuessAmong(len(s.parts), first.Prefix.lead(), func(i int) uint64 { return s.parts[i].at.Prefix.lead() })
		from := rowstore.SearchNear(len(s.parts), guess, func(i int) bool { return compareParts(&s.parts[i].at, &first) >= 0 })
		for i := from; i < len(s.parts) && compareParts(&s.parts[i].at, &last) <= 0; i++ {
			c.parts = patchPart(c.parts, &s.parts[i].at, s.parts[i].result(s.undo))
		}
	}
	if !b.fill(&c.hasher, 1, root.Depth, c.parts) || b.nodes[1].Accounts != summary.Accounts {
		c.corrupt("the parts of subtree %s do not make its %d accounts", root, summary.Accounts)
	}
	c.expect("parts", root, &b.nodes[1], summary)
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
