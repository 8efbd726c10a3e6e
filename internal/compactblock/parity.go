package compactblock

import (
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A block that aggregators carry reaches a host in two hops, and its newest transfers take three or four. The host would wait
// for the last of them, and nobody knows beforehand which that will be. So the proposer sends parity down the same
// links, and a host can fill the block as soon as it lacks only a few dozen. Nothing depends on it.
//
// A connection that is new or has been idle sends 14 KB, and then waits a round trip. The block and all its parity are more than
// that. So each of a group's aggregators is sent a different part, and passes that to the whole group (journal/carrying-down.md).

// ParityStream carries one part of the parity of a block that has just been sent.
const ParityStream = "compact-parity/2"

const (
	partBytesMax   = rowsMin * stripesMax * shardBytes
	parityBytesMax = 64 + partBytesMax + 2*longMax
	// heldPartsMax is one from each aggregator that serves, and one more while a spare steps in.
	heldPartsMax = 4
	// earlyMax is how many hosts may have a part waiting for its block, whose signatures take a while to check.
	earlyMax = 8
)

type parityMessage struct {
	Block  wire.Hash
	Parity engineapi.Parity
}

// heardPart is a message as it came.
type heardPart struct {
	parityMessage

	from    p2p.PeerID
	encoded []byte
	// fromAggregator says that its sender is one.
	fromAggregator bool
}

// SendParity sends each of some aggregators a part of the parity of one of this node's own blocks, which must be whole.
// Those of one group should have different places.
func (x *Exchange) SendParity(block *ledger.Block, places map[p2p.PeerID]int) {
	var to [PartsMax][]p2p.PeerID
	for id, place := range places {
		to[place%PartsMax] = append(to[place%PartsMax], id)
	}
	for part, hosts := range to {
		if len(hosts) == 0 {
			continue
		}
		if parity := parityOf(block.Body.Transfers, byte(part)); parity != nil {
			x.sendPart(wire.MustMarshal(&parityMessage{Block: block.Header.Hash(), Parity: *parity}), hosts)
		}
	}
}

// PassParity has the part that a block's sender gives this node follow the block to some hosts.
func (x *Exchange) PassParity(block wire.Hash, hosts []p2p.PeerID) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if e := x.fullest(block); e != nil {
		e.owedParity = hosts
		x.passOnPart(e)
	}
}

func (x *Exchange) sendPart(encoded []byte, to []p2p.PeerID) {
	for _, id := range to {
		if x.config.Host.Connected(id) && x.parities.ListedBy(id) && x.config.MayPush(len(encoded)) {
			x.parities.Send(id, encoded)
		}
	}
}

func (x *Exchange) receiveParity(from p2p.PeerID, message []byte) error {
	heard := &heardPart{from: from, encoded: message}
	if err := wire.Unmarshal(message, &heard.parityMessage); err != nil {
		return fmt.Errorf("%w: %w", p2p.ErrMisbehaved, err)
	}
	if p := &heard.Parity; len(p.Parts) != 1 || p.Parts[0] >= PartsMax || len(p.Shards) > partBytesMax {
		return fmt.Errorf("%w: want one part of a parity, and got %v in %d bytes", p2p.ErrMisbehaved, p.Parts, len(p.Shards))
	}
	if !x.config.Host.Heeds(from) {
		return nil
	}
	heard.fromAggregator = x.config.IsAggregator != nil && x.config.IsAggregator(from)
	x.mu.Lock()
	defer x.mu.Unlock()
	if e := x.fullest(heard.Block); e != nil {
		x.takePart(e, heard)
		return nil
	}
	x.early = slices.DeleteFunc(x.early, func(other *heardPart) bool { return other.from == from })
	x.early = append(slices.Delete(x.early, 0, max(len(x.early)+1-earlyMax, 0)), heard)
	return nil
}

// takeEarlyParity requires mu.
func (x *Exchange) takeEarlyParity(e *entry) {
	x.early = slices.DeleteFunc(x.early, func(heard *heardPart) bool {
		if heard.Block == e.block {
			x.takePart(e, heard)
		}
		return heard.Block == e.block
	})
}

// takePart takes one from the block's sender, and one from each of a few aggregators. So a block costs a few looks more at most.
// It requires mu.
func (x *Exchange) takePart(e *entry, heard *heardPart) {
	switch {
	case slices.ContainsFunc(e.parts, func(other *heardPart) bool { return other.from == heard.from }):
		return
	case heard.from == e.sender:
		e.parts = slices.Insert(e.parts[:min(len(e.parts), heldPartsMax-1)], 0, heard)
	case heard.fromAggregator && len(e.parts) < heldPartsMax:
		e.parts = append(e.parts, heard)
	default:
		return
	}
	e.parity = joinParts(e.parts)
	await.Nudge(e.gathered)
	x.passOnPart(e)
}

// joinParts passes over those that cannot be of the same parity as the first.
func joinParts(parts []*heardPart) *engineapi.Parity {
	first := &parts[0].Parity
	joined := &engineapi.Parity{Long: first.Long}
	for _, heard := range parts {
		if p := &heard.Parity; len(p.Shards) == len(first.Shards) && slices.Equal(p.Long, first.Long) && !slices.Contains(joined.Parts, p.Parts[0]) {
			joined.Parts, joined.Shards = append(joined.Parts, p.Parts[0]), append(joined.Shards, p.Shards...)
		}
	}
	return joined
}

// passOnPart passes on only what came with the block, since it cannot be checked yet. It requires mu.
func (x *Exchange) passOnPart(e *entry) {
	if len(e.parts) > 0 && e.parts[0].from == e.sender {
		x.sendPart(e.parts[0].encoded, e.owedParity)
		e.owedParity = nil
	}
}
