package ledger

import (
	"encoding/binary"

	"github.com/dchest/siphash"

	"github.com/larchmont-pay/larchmont/protocol/parallel"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// ShortID stands for one signed transfer in one block, for a node that probably has the transfer already.
// Two of a full block and a full pool share a short id once in about 90,000 blocks, so only the header's
// BodyHash can show that the right ones were found.
type ShortID [6]byte

// ShortIDKey gives transfers their short ids in one block. The block's hash is the salt: it depends on
// every transfer in the block, so nobody can make two that collide before it is too late.
type ShortIDKey struct {
	block   wire.Hash
	sipHash bool
}

// ShortIDKey returns that of the block.
func (h *Header) ShortIDKey() *ShortIDKey {
	return &ShortIDKey{block: h.Hash(), sipHash: h.Version.HasSipHashShortIDs()}
}

// Of covers the signature, which the id does not.
func (k *ShortIDKey) Of(id *wire.Hash, signature *Signature) ShortID {
	if !k.sipHash {
		sum := wire.Sum("larchmont/short-id/v1", k.block[:], id[:], signature[:])
		return ShortID(sum[:])
	}
	var signed [len(id) + len(signature)]byte
	*(*wire.Hash)(signed[:]), *(*Signature)(signed[len(id):]) = *id, *signature
	var sum [8]byte
	binary.LittleEndian.PutUint64(sum[:], siphash.Hash(binary.LittleEndian.Uint64(k.block[:]), binary.LittleEndian.Uint64(k.block[8:]), signed[:]))
	return ShortID(sum[:])
}

// CompactBlock is a block with short ids in place of its transfers. One that has no short ids is whole.
type CompactBlock struct {
	Block    Block
	ShortIDs []ShortID `ssz-max:"65536"`
}

// Compact returns the compact form of a block whose transfers have these ids.
func (b *Block) Compact(ids []wire.Hash) CompactBlock {
	compact, key := CompactBlock{Block: *b}, b.Header.ShortIDKey()
	compact.Block.Body.Transfers = nil
	compact.ShortIDs = parallel.Map(len(ids), func(i int) ShortID { return key.Of(&ids[i], &b.Body.Transfers[i].Signature) })
	return compact
}

// ShortIDs returns the short ids of the block's transfers, in order.
func (b *Block) ShortIDs(chainID wire.Hash) []ShortID { return b.Compact(b.Body.IDs(chainID)).ShortIDs }
