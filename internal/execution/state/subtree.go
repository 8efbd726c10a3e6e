package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
)

// Subtree is the range of keys that share their first Depth bits with
// Prefix, whose other bits are zero. The zero Subtree is the whole state.
type Subtree struct {
	Prefix Key
	Depth  uint16
}

func (s Subtree) String() string { return fmt.Sprintf("%x/%d", s.Prefix[:s.prefixBytes()], s.Depth) }

// Contains reports whether inner is s or a part of it.
func (s Subtree) Contains(inner Subtree) bool {
	return s.valid() && s.Depth <= inner.Depth && subtreeOf(inner.Prefix, s.Depth) == s
}

func subtreeOf(key Key, depth uint16) Subtree {
	s := Subtree{Depth: depth}
	copy(s.Prefix[:], key[:s.prefixBytes()])
	if partial := depth % 8; partial != 0 {
		s.Prefix[depth/8] &= 0xFF << (8 - partial)
	}
	return s
}

// nthSubtree numbers the subtrees of one depth, which is at most 32, from the left.
func nthSubtree(n uint32, depth uint16) Subtree {
	s := Subtree{Depth: depth}
	binary.BigEndian.PutUint32(s.Prefix[:], n<<(32-depth))
	return s
}

func (s Subtree) prefixBytes() int { return min(int(s.Depth+7)/8, keyBytes) }

func (s Subtree) valid() bool {
	return int(s.Depth) <= keyBits && subtreeOf(s.Prefix, s.Depth) == s
}

// child returns the left half for side 0, and the right half for side 1.
func (s Subtree) child(side byte) Subtree {
	s.Prefix[s.Depth/8] |= side << (7 - s.Depth%8)
	s.Depth++
	return s
}

// last returns the highest key in the subtree.
func (s Subtree) last() Key {
	last := s.Prefix
	mask := byte(0xFF) >> (s.Depth % 8)
	for i := int(s.Depth / 8); i < keyBytes; i++ {
		last[i] |= mask
		mask = 0xFF
	}
	return last
}

// compare puts larger subtrees first.
func (s Subtree) compare(other Subtree) int {
	if s.Depth != other.Depth {
		return cmp.Compare(s.Depth, other.Depth)
	}
	return bytes.Compare(s.Prefix[:], other.Prefix[:])
}

// sideOf says which half of its subtree at that depth a key lies in.
func sideOf(key []byte, depth uint16) byte { return key[depth/8] >> (7 - depth%8) & 1 }
