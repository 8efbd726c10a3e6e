package state

import (
	"crypto/sha256"
	"encoding"
	"fmt"
	"hash"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A leaf is what is kept of one that has been read for some account: enough to hash it again after changes from
// that account on. It is the account's key; the number of rows in the head, which are those before it and its
// counter; the state of the hash after the head; and the other rows. That halves both the memory and the hashing.
type leaf []byte

const (
	hashStateBytes = 108
	leafTailAt     = keyBytes + 1 + hashStateBytes
)

func (l leaf) key() *Key         { return (*Key)(l) }
func (l leaf) headAccounts() int { return int(l[keyBytes]) }
func (l leaf) tail() rows        { return rows(l[leafTailAt:]) }

// keptLeaf is a draft's leaf, and the way to it.
type keptLeaf struct {
	leaf
	tip  Summary
	path []byte // The summaries of a [place]'s, end to end.
}

func keep(read leaf, found *place, memory *arena) keptLeaf {
	kept := keptLeaf{leaf: append(memory.take(len(read)), read...), tip: found.tip, path: memory.take(2 * len(found.path) * summaryBytes)}
	for _, halves := range found.path {
		kept.path = halves[1].appendTo(halves[0].appendTo(kept.path))
	}
	return kept
}

// halves returns the summaries below the branch at a depth, on the way to the leaf.
func (k *keptLeaf) halves(depth uint16) [2]Summary {
	both := k.path[2*int(depth-residentDepth)*summaryBytes:]
	return [2]Summary{summaryAt(both), summaryAt(both[summaryBytes:])}
}

// leafHash hashes leaves in two goes. It is for one goroutine.
type leafHash struct {
	resumable
	sum wire.Hash
}

// resumable is what package sha256 promises of its hashes. They fail only on a state that is not theirs.
type resumable interface {
	hash.Hash
	encoding.BinaryAppender
	encoding.BinaryUnmarshaler
}

func newLeafHash() leafHash {
	h, _ := sha256.New().(resumable)
	return leafHash{resumable: h}
}

// finish returns the summary of a leaf's head with that tail.
func (h *leafHash) finish(l leaf, tail rows) Summary {
	if l.headAccounts()+len(tail) == 0 || h.UnmarshalBinary(l[keyBytes+1:leafTailAt]) != nil {
		return Summary{}
	}
	h.Write(tail)
	return Summary{Hash: wire.Hash(h.Sum(h.sum[:0])), Accounts: uint64(l.headAccounts() + tail.count())}
}

// readLeaf is [cursor.rows] for a draft. The leaf lasts until the cursor's next read.
func (c *cursor) readLeaf(found *place, key *Key) leaf {
	c.entry = c.leafCache.get(c.entry[:0], key.lead())
	if cached := leaf(c.entry); len(cached) > 0 && *cached.key() == *key && c.hash.finish(cached, cached.tail()) == found.summary {
		return cached
	}
	if c.all = c.all[:0]; found.summary.Accounts > 0 {
		c.all = c.scan(c.all, found.at.Prefix, found.at.last())
	}
	var name Key // A counter shares only its name with its account, and may lie on either side of it.
	copy(name[:], key[:ledger.CounterNameBytes])
	cut, _ := c.all.find(name)
	c.key = append(c.key[:0], leafDomain...)
	c.hash.Reset()
	c.hash.Write(c.key)
	c.hash.Write(c.all[:cut*rowBytes])
	head, err := c.hash.AppendBinary(append(append(c.entry[:0], key[:]...), byte(cut)))
	if err != nil || len(head) != leafTailAt {
		panic(fmt.Sprintf("the state of SHA-256 has %d bytes (%v)", len(head)-keyBytes-1, err))
	}
	c.entry = append(head, c.all[cut*rowBytes:]...)
	read := leaf(c.entry)
	if hashed := c.hash.finish(read, read.tail()); hashed != found.summary {
		c.corrupt("the accounts of leaf %s hash to %v, and its summary is %v", found.at, hashed, found.summary)
		return read[:leafTailAt]
	}
	c.leafCache.put(key.lead(), read)
	return read
}

// rehashLeaf returns a leaf's summary after changes, unless they split it. A busy account's next block finds it in the cache.
func (c *cursor) rehashLeaf(kept leaf, changes []Change) (after Summary, whole bool) {
	c.all = kept.tail().patch(c.all[:0], changes, false)
	if kept.headAccounts()+c.all.count() > leafAccountsMax {
		return Summary{}, false
	}
	c.leafCache.use(kept.key().lead(), func(cached []byte) {
		if len(leaf(cached).tail()) == len(c.all) {
			copy(leaf(cached).tail(), c.all)
		}
	})
	return c.hash.finish(kept, c.all), true
}
