package state

import (
	"crypto/sha256"
	"encoding"
	"hash"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// hashStateBytes is room for a hash that has been stopped half way.
const hashStateBytes = 112

// leaf is what a draft keeps of one that it has read for some account: enough to hash it again after
// changes from that account on. The rows before it are kept only as the hash's state, which halves
// both the memory and the hashing.
type leaf struct {
	tip  Summary
	path [][2]Summary // As in a [place].

	headAccounts int
	head         []byte // The state of the hash after that many.
	tail         rows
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

// finish takes the rest of a leaf that has that many accounts before them.
func (h *leafHash) finish(headAccounts int, tail rows) Summary {
	if headAccounts+len(tail) == 0 {
		return Summary{}
	}
	h.Write(tail)
	return Summary{Hash: wire.Hash(h.Sum(h.sum[:0])), Accounts: uint64(headAccounts + tail.count())}
}

// readLeaf is [cursor.rows] for a draft. The leaf has no path yet, and its bytes are the arena's.
func (c *cursor) readLeaf(found *place, key Key, memory *arena) leaf {
	if c.all = c.all[:0]; found.summary.Accounts > 0 {
		c.all = c.scan(c.all, found.at.Prefix, found.at.last())
	}
	cut, _ := c.all.find(key)
	c.key = append(c.key[:0], leafDomain...)
	c.hash.Reset()
	c.hash.Write(c.key)
	c.hash.Write(c.all[:cut*rowBytes])
	head, err := c.hash.AppendBinary(memory.take(hashStateBytes))
	tail := c.all[cut*rowBytes:]
	if hashed := c.hash.finish(cut, tail); hashed != found.summary || err != nil {
		c.corrupt("the accounts of leaf %s hash to %v (%v), and its summary is %v", found.at, hashed, err, found.summary)
		return leaf{}
	}
	return leaf{tip: found.tip, headAccounts: cut, head: head, tail: append(memory.take(len(tail)), tail...)}
}

// rehashLeaf returns a leaf's summary after changes, unless they split it.
func (c *cursor) rehashLeaf(kept *leaf, changes []Change) (after Summary, whole bool) {
	c.all = kept.tail.patch(c.all[:0], changes, false)
	if kept.headAccounts+c.all.count() > leafAccountsMax || c.hash.UnmarshalBinary(kept.head) != nil {
		return Summary{}, false
	}
	return c.hash.finish(kept.headAccounts, c.all), true
}
