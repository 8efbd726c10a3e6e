package engineapi

import (
	"context"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Bodies is the part of an [Engine] that keeps a payload's transfers from crossing this API. They are in the engine's
// mempool already, and only the engine executes them. So the consensus layer handles the payload [ledger.Block.Blinded].
type Bodies interface {
	// FillPayload finds the transfers of a compact block. It does not wait for any, and need not know the block's parent.
	// The engine may remember what it has found, so that a repeat costs less.
	FillPayload(ctx context.Context, fill *Fill) (*Filled, error)
	// ReadPayload returns some or all of a payload that the engine has stored, has kept, or is filling. For any other it is [ErrUnknownBlock].
	ReadPayload(ctx context.Context, excerpt *Excerpt) (*ledger.CompactBlock, error)
}

// Fill is a compact block to be filled.
type Fill struct {
	Compact ledger.CompactBlock
	// Brought are transfers that peers have sent, and Places has the place in the block of each.
	Brought []ledger.Transfer `ssz-max:"65536"`
	Places  []uint16          `ssz-max:"65536"`
	// MayBlind lets the engine keep the body, and answer with the payload blinded.
	MayBlind bool
	// Parity, unless nil, may make up for some of the transfers. Nobody has checked it, and the engine may ignore it.
	Parity *Parity `ssz-type:"-"`
}

// Parity is an erasure code over a block's transfers, which package compactblock defines.
type Parity struct {
	// Long has the place of each transfer that needs more than one shard, once for each further one.
	Long []uint16 `ssz-max:"4096"`
	// Parts has the numbers of those that have come, and Shards has theirs in that order.
	Parts  []byte `ssz-max:"8"`
	Shards []byte `ssz-max:"65536"`
}

// Filled has the places that are missing, or else the payload, whose body the engine has checked against its header.
// With neither, the transfers that have those short ids are not the block's.
type Filled struct {
	Missing  []uint16       `ssz-max:"65536"`
	Payloads []ledger.Block `ssz-max:"1"`
}

// Excerpt names a payload, which is returned whole unless Compact or Places is given.
type Excerpt struct {
	Payload wire.Hash
	// Compact asks for short ids in place of the transfers.
	Compact bool
	// Places asks for a block with only those transfers, in that order, and nothing else.
	Places []uint16 `ssz-max:"65536"`
}

// Of cuts the excerpt from a whole block. It calls ids only for the compact form.
func (e *Excerpt) Of(block *ledger.Block, ids func() []wire.Hash) (*ledger.CompactBlock, error) {
	switch {
	case e.Compact:
		return new(block.Compact(ids())), nil
	case len(e.Places) == 0:
		return &ledger.CompactBlock{Block: *block}, nil
	}
	cut, all := new(ledger.CompactBlock), block.Body.Transfers
	for _, place := range e.Places {
		if int(place) >= len(all) {
			return nil, ErrRefused
		}
		cut.Block.Body.Transfers = append(cut.Block.Body.Transfers, all[place])
	}
	return cut, nil
}
