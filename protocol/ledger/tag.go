package ledger

import "github.com/larchmont-pay/larchmont/protocol/wire"

// Tag stands for one signed transfer in one block, for a node that probably has the transfer already.
// Two of a full block and a full pool share a tag once in about 90,000 blocks, so only the header's
// BodyHash can show that the right ones were found.
type Tag [6]byte

// TagOf covers the signature, which the id does not. The block's hash is the salt: it depends on
// every transfer in the block, so nobody can make two that collide before it is too late.
func TagOf(block, id wire.Hash, signature *Signature) Tag {
	sum := wire.Sum("larchmont/tag/v1", block[:], id[:], signature[:])
	return Tag(sum[:])
}

// Tags returns the tags of the block's transfers, in order.
func (b *Block) Tags(chainID wire.Hash) []Tag {
	hash, tags := b.Header.Hash(), make([]Tag, len(b.Body.Transfers))
	for i := range tags {
		t := &b.Body.Transfers[i]
		tags[i] = TagOf(hash, t.ID(chainID), &t.Signature)
	}
	return tags
}

// Search names some transfers of a block.
type Search struct {
	Header Header
	// OnlyNewest asks for just those that have come so lately that other nodes may lack them.
	OnlyNewest bool
	Tags       []Tag `ssz-max:"16384"`
}
