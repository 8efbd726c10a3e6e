package peers

import (
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// RangeMax is the most blocks in one answer. The `ssz-max` tag of blocksAnswer repeats it.
	RangeMax = 64
	// ancestorsMax is the most blocks in an answer to a request by hash.
	ancestorsMax = 16
	// ancestorBytesMax bounds such an answer, unless the block is alone in it. A node that is behind misses several
	// blocks at once, and all have the same ancestors. Large answers would fill the line that its ranges need.
	ancestorBytesMax = 240 << 10
	// erasMax is the most era proofs in one answer. The tags of the answers repeat it.
	erasMax = 8
	// AnswerBytesEnough ends an answer, so that it crosses a slow link well inside its timeout.
	AnswerBytesEnough = 2 << 20

	smallBytesMax      = 8 << 10
	blocksBytesMax     = AnswerBytesEnough + beacon.BlockBytesMax + smallBytesMax
	erasBytesMax       = erasMax * (beacon.MembersMax*64 + smallBytesMax)
	checkpointBytesMax = 16 << 20
)

// Status is what a node says of itself, and both the question and the answer. Only its
// certificates can be checked.
type Status struct {
	TimeMs          uint64
	Head            wire.Hash
	HeadHeight      uint64
	HeadPosition    beacon.Position
	OpenerRank      beacon.Rank // Of the block that opened the head's position.
	FinalizedHeight uint64
	// Landmark is the head chain's block [core.LandmarkDistance] above the finalized one, or zero.
	Landmark     wire.Hash
	OldestHeight uint64 // The lowest block that it can serve.
	// Vouches says that it serves the head, or that its own chosen peers had nothing newer just now.
	Vouches bool
	// Certificates are its highest finalization, and the certificate that gave its position, or else that of the checkpoint that it awaits.
	Certificates []beacon.Vote `ssz-max:"2"`
}

// hashRequest asks for a block, with those of its ancestors that are above a height.
type hashRequest struct {
	Block       wire.Hash
	AboveHeight uint64
}

// rangeRequest asks for consecutive blocks of the head chain.
type rangeRequest struct {
	FromHeight uint64
	Count      uint32
}

// blocksAnswer holds each block encoded, so that one which is stored whole is served with no decoding.
type blocksAnswer struct {
	Blocks        [][]byte      `ssz-max:"64,24002560"`
	Finalizations []beacon.Vote `ssz-max:"1"`
}

// Run is a chain of blocks, parents first, whose signatures have not been checked.
type Run struct {
	Blocks []*beacon.Block
	// Finalization, if not nil, makes some of them final.
	Finalization *beacon.Vote
}

func decodeRun(encoded []byte) (Run, error) {
	var answer blocksAnswer
	if err := wire.Unmarshal(encoded, &answer); err != nil {
		return Run{}, err
	}
	var run Run
	for i, encoded := range answer.Blocks {
		block := new(beacon.Block)
		if err := wire.Unmarshal(encoded, block); err != nil {
			return Run{}, err
		}
		if i > 0 {
			if parent := &run.Blocks[i-1].Header; block.Header.Parent != parent.Hash() || block.Header.Height != parent.Height+1 {
				return Run{}, fmt.Errorf("block %s does not follow the one before it", block.Header.Ref())
			}
		}
		run.Blocks = append(run.Blocks, block)
	}
	if len(answer.Finalizations) > 0 {
		run.Finalization = &answer.Finalizations[0]
	}
	return run, nil
}

var errNotAsked = errors.New("its answer is not to the question asked")

type erasRequest struct{ From beacon.Era }

type erasAnswer struct {
	Proofs []beacon.EraProof `ssz-max:"8"`
}

// closingsAnswer is erasAnswer without the sets, which are nearly all of its size.
type closingsAnswer struct {
	Proofs []beacon.FinalityProof `ssz-max:"8"`
}

// An Offer is what a peer says is its newest finalized block, with the registry after it. Nothing in
// it has been checked.
type Offer struct {
	Proof   beacon.FinalityProof
	Block   beacon.Block
	Summary []byte `ssz-max:"16777216"`
	Tables  []byte `ssz-max:"16777216"`
}
