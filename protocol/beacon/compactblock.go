package beacon

import (
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// CompactBlock is a block as it is gossiped. It is never stored, and nothing else is hashed from it.
type CompactBlock struct {
	// Block has none of its payload's transfers if there are short ids.
	Block    Block
	ShortIDs []ledger.ShortID `ssz-max:"65536"`
	// Seal is the proposer's signature over [CompactBlock.Root], or zero if the block is whole. No header
	// commits to the short ids, so without it whoever passed them on could change them.
	Seal bls.Signature
}

// Whole reports whether the compact block is all of the block.
func (o *CompactBlock) Whole() bool { return len(o.ShortIDs) == 0 }

// Root returns the bytes that the proposer signs to seal the compact block. They cover all but the seal.
func (o *CompactBlock) Root(id ID) wire.Hash {
	return wire.Sum("larchmont/compact-block/v1", id[:], wire.MustMarshal(&CompactBlock{Block: o.Block, ShortIDs: o.ShortIDs}))
}

// CompactBlock verifies that the proposer named in a compact block sealed it, and that it agrees with its
// header as far as can be told without the transfers.
func (c Checker) CompactBlock(o *CompactBlock) error {
	header, payload := &o.Block.Header, o.Block.Payload()
	if payload == nil || payload.Header.Hash() != header.Payload || o.Block.Body.Hash() != header.BodyHash {
		return ErrWrongBody
	}
	if !c.Scheme.SignedBy(header.Proposer, o.Root(c.BeaconID), o.Seal) {
		return fmt.Errorf("the compact form of block %s: %w", header.Ref(), ErrBadSignature)
	}
	return nil
}
