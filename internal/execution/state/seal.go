package state

import (
	"slices"
	"sort"
)

const (
	// A sealer takes whole tips until it has about so many accounts. That fills the lanes at each level of the tree, and
	// their leaves and bands stay in the processor's second cache.
	sealedAtOnce = 64
	// Cold files have more sealers at work, so each takes less memory.
	coldSealedAtOnce = 16
	// pendingBytesMax bounds the leaves that wait to be hashed, however many accounts one tip has.
	pendingBytesMax = 512 << 10
)

// A sealer proves the balances that a draft has read, and works out the summaries after its changes.
//
// It goes down from each tip to the accounts' leaves. Whatever it meets must hash to the summary above it, and so in the
// end to the root, and each leaf must hold what the draft read. On the way down it goes by counts alone, so all those
// hashes can wait for each other. Nothing that it makes is used unless every check has passed.
type sealer struct {
	*cursor
	sealerMemory

	cache *bucketCache
	task  task
	// hinted says that the kernel is told of the reads for the tips in hand.
	hinted bool
	delta  delta
}

// A task is what a sealer does with an account, once it has the leaf.
type task int

const (
	reading  task = iota // It fills in the balance.
	proving              // It checks the balance that was read before.
	changing             // It checks that, and hashes the new one.
	trying               // The same, for a state that will probably be dropped. See [Draft.Tentative].
)

func (t task) changes() bool { return t == changing || t == trying }

// sealerMemory is used again for each batch of tips.
type sealerMemory struct {
	tips      []openTip
	stale     []*openTip
	opened    arena[band]
	summaries arena[Summary]
	notes     []note
	old, new  rows
}

type openTip struct {
	at            Subtree
	number        uint16
	accounts      []*account
	band          *band
	known         quarterSet // Those whose buckets the band has.
	before, after *Summary
}

// A note is a [summaryChange] whose hashes may be yet to come.
type note struct {
	at            Subtree
	before, after *Summary
}

// seal takes accounts in key order, and returns all that their changes alter on disk but the accounts themselves.
func (s source) seal(accounts []*account, cache *bucketCache, task task) (*delta, error) {
	// A share begins with the first whole tip from its place on.
	boundary := func(i int) int {
		for 0 < i && i < len(accounts) && accounts[i].tip() == accounts[i-1].tip() {
			i++
		}
		return i
	}
	// Each share has room for as many tips and buckets as accounts, and then they are closed up.
	var shares [coldSharesMax]delta
	var tips []tipChange
	var buckets []summaryChange
	if task.changes() {
		tips, buckets = make([]tipChange, len(accounts)), make([]summaryChange, len(accounts))
	}
	atOnce := sealedAtOnce
	if s.chill.cold() {
		atOnce = coldSealedAtOnce
	}
	err := s.inShares(len(accounts), func(c *cursor, share, first, end int) {
		own := sealer{cursor: c, sealerMemory: c.sealing, cache: cache, task: task}
		if first, end = boundary(first), boundary(end); task.changes() {
			own.delta = delta{tips: tips[first:first:end], buckets: buckets[first:first:end]}
		}
		for first < end && c.err == nil {
			next := min(boundary(min(first+atOnce, end)), end)
			own.sealTips(accounts[first:next])
			first = next
		}
		clear(own.tips[:cap(own.tips)])
		shares[share], c.sealing = own.delta, own.sealerMemory
	})
	all, parts := &delta{tips: tips[:0], buckets: buckets[:0]}, make([][]summaryChange, len(shares))
	for i := range shares {
		all.tips, all.buckets, parts[i] = append(all.tips, shares[i].tips...), append(all.buckets, shares[i].buckets...), shares[i].parts
	}
	all.parts = slices.Concat(parts...)
	slices.SortFunc(all.parts, func(a, b summaryChange) int { return compareParts(&a.at, &b.at) })
	return all, err
}

func (s *sealer) sealTips(accounts []*account) {
	s.openTips(accounts)
	if s.hinted {
		s.hintLeaves()
	}
	for i := range s.tips {
		tip := &s.tips[i]
		tip.after = s.update(tip.at, tip.band, 1, tip.accounts)
	}
	if s.settle(); s.err == nil && s.task.changes() {
		s.record()
	}
}

// openTips gives each tip of the accounts the buckets of their quarters, proved.
func (s *sealer) openTips(accounts []*account) {
	s.opened.reset()
	s.summaries.reset()
	s.tips, s.stale, s.notes, s.hinted = s.tips[:0], s.stale[:0], s.notes[:0], s.chill.cold()
	for len(accounts) > 0 {
		count := 1
		for count < len(accounts) && accounts[count].tip() == accounts[0].tip() {
			count++
		}
		tip := openTip{at: subtreeOf(accounts[0].key, residentDepth), accounts: accounts[:count], band: s.opened.take()}
		tip.number = accounts[0].tip()
		for _, a := range tip.accounts {
			tip.known |= quarterOf(&a.key)
		}
		s.tips, accounts = append(s.tips, tip), accounts[count:]
	}
	// Each tip misses the processor's caches in the tree, and again in the buckets. In short loops those misses overlap.
	for i := range s.tips {
		s.tips[i].before = s.top.tip(s.tips[i].number)
	}
	for i := range s.tips {
		s.tips[i].before = s.keep(*s.tips[i].before)
	}
	s.cache.fill(s.tips)
	for i := range s.tips {
		s.tips[i].band.foldBuckets(&s.hasher, s.tips[i].known)
	}
	s.hasher.run()
	for i := range s.tips {
		if tip := &s.tips[i]; tip.band.nodes[1] != *tip.before {
			if s.stale, tip.known = append(s.stale, tip), allQuarters; s.hinted {
				s.disk.Hint(kindBucket, s.bucketsOf(tip.at))
			}
		}
	}
	s.timed = !s.hinted
	for _, tip := range s.stale {
		s.readBuckets(tip.band, tip.at, tip.before)
	}
	if s.settle(); s.err == nil && s.task == trying {
		for _, tip := range s.stale {
			if tip.before.Accounts > 0 {
				s.cache.put(tip.number, tip.band, allQuarters)
			}
		}
	}
}

func (s *sealer) hintLeaves() {
	for i := range s.tips {
		for _, a := range s.tips[i].accounts {
			s.hint(&a.key, s.tips[i].band.buckets()[a.key[bucketKeyBytes-1]>>pageBits].Accounts)
		}
	}
}

func (s *sealer) keep(summary Summary) *Summary {
	kept := s.summaries.take()
	*kept = summary
	return kept
}

// update returns the summary of a band's node after the changes of the accounts under it. If there are none, it
// returns the node itself.
func (s *sealer) update(at Subtree, b *band, node int, accounts []*account) *Summary {
	before := &b.nodes[node]
	if len(accounts) == 0 || s.err != nil {
		return before
	}
	s.timed = !s.hinted || isProbe(&accounts[0].key)
	if isLeaf(at, before.Accounts) || s.becomesLeaf(at, before.Accounts, accounts) {
		return s.rebuild(at, before, accounts)
	}
	if hasParts(at.Depth) {
		b, node = s.opened.take(), 1
		s.readParts(b, at, before)
	}
	cut := sort.Search(len(accounts), func(i int) bool { return sideOf(accounts[i].key[:], at.Depth) == 1 })
	left, right := s.update(at.child(0), b, 2*node, accounts[:cut]), s.update(at.child(1), b, 2*node+1, accounts[cut:])
	if left == &b.nodes[2*node] && right == &b.nodes[2*node+1] {
		return before
	}
	after := s.summaries.take()
	s.hasher.join(at.Depth, after, left, right)
	s.note(at, before, after)
	return after
}

func (s *sealer) becomesLeaf(at Subtree, count uint64, accounts []*account) bool {
	if !s.task.changes() || !isLeaf(at, count-min(count, uint64(len(accounts)))) {
		return false
	}
	for _, a := range accounts {
		count += uint64(min(a.After, 1) - min(a.Before, 1))
	}
	return isLeaf(at, count)
}

// rebuild is [sealer.update] from the rows, for a subtree that was a leaf or is becoming one.
func (s *sealer) rebuild(at Subtree, before *Summary, accounts []*account) *Summary {
	if len(s.hasher.messages) > pendingBytesMax {
		s.hasher.run()
	}
	if s.old = s.old[:0]; before.Accounts > 0 {
		s.old = s.scan(s.old, at.Prefix, at.last())
	}
	if uint64(s.old.count()) != before.Accounts {
		s.corrupt("subtree %s has %d accounts, and its summary says %d", at, s.old.count(), before.Accounts)
		return before
	}
	s.expect("accounts", at, s.hashRows(at, s.old, true), before)
	changed, rest := false, s.old
	s.new = s.new[:0]
	for _, a := range accounts {
		if s.task == reading {
			a.Before = s.old.balanceOf(a.key)
		} else if s.old.balanceOf(a.key) != a.Before || !a.record && s.old.balanceOf(a.key.counter()) != a.counted {
			s.corrupt("row %x was read as %d with the count %d, which its leaf does not hold", a.key, a.Before, a.counted)
		} else if s.task.changes() && a.After != a.Before {
			s.new, rest = rest.patchOne(s.new, &a.key, a.After)
			changed = true
		}
	}
	if !changed {
		return before
	}
	s.new = append(s.new, rest...)
	after := s.hashRows(at, s.new, false)
	s.note(at, before, after)
	return after
}

// hashRows also notes the parts of a subtree that is merging, which go, or of one that is splitting, which come.
func (s *sealer) hashRows(at Subtree, all rows, old bool) *Summary {
	summary := s.summaries.take()
	if isLeaf(at, uint64(all.count())) {
		s.hasher.leaf(summary, all)
		return summary
	}
	*summary = summarize(at, all, func(part Subtree, summary Summary) {
		if some, none := s.keep(summary), s.keep(Summary{}); old {
			s.note(part, some, none)
		} else {
			s.note(part, none, some)
		}
	})
	return summary
}

func (s *sealer) note(at Subtree, before, after *Summary) {
	if at.Depth == quarterDepth || at.Depth == bucketDepth || at.Depth > bucketDepth && (isStored(at, before.Accounts) || isStored(at, after.Accounts)) {
		s.notes = append(s.notes, note{at, before, after})
	}
}

// record adds the tips in hand to the delta, and leaves their buckets for the next seal.
func (s *sealer) record() {
	for _, n := range s.notes {
		if n.at.Depth > bucketDepth {
			s.delta.parts = append(s.delta.parts, summaryChange{n.at, storedPart(n.at, *n.before), storedPart(n.at, *n.after)})
			continue
		} else if n.at.Depth == bucketDepth {
			s.delta.buckets = append(s.delta.buckets, summaryChange{n.at, *n.before, *n.after})
		}
		*n.before = *n.after // That is in its tip's band.
	}
	for i := range s.tips {
		tip := &s.tips[i]
		if *tip.after != *tip.before {
			s.delta.tips = append(s.delta.tips, tipChange{tip.number, *tip.before, *tip.after})
		}
		if tip.after.Accounts > 0 && s.task == changing {
			s.cache.put(tip.number, tip.band, tip.known)
		}
	}
}
