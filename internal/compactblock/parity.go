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

// A block that aggregators carry reaches a host in two hops, and its newest transfers take four or five. The host would wait
// for the last of them, and nobody knows beforehand which that will be. So the proposer sends parity down the same
// links, and a host can fill the block as soon as it lacks only a few dozen. Nothing depends on it.

// ParityStream carries the parity of a block that has just been sent.
const ParityStream = "compact-parity/1"

const (
	parityBytesMax = 64 + parityShardsMax*shardBytes + 2*stripesMax*stripeDataMax
	// earlyMax is how many hosts may have a parity waiting for its block, whose signatures take a while to check.
	earlyMax = 8
)

type parityMessage struct {
	Block  wire.Hash
	Parity engineapi.Parity
}

// heardParity is a message as it came.
type heardParity struct {
	parityMessage

	from    p2p.PeerID
	encoded []byte
}

// SendParity sends some hosts the parity of one of this node's own blocks, which must be whole.
func (x *Exchange) SendParity(block *ledger.Block, to []p2p.PeerID) {
	if parity := parityOf(block.Body.Transfers); parity != nil {
		x.sendParity(wire.MustMarshal(&parityMessage{Block: block.Header.Hash(), Parity: *parity}), to)
	}
}

func (x *Exchange) sendParity(encoded []byte, to []p2p.PeerID) {
	for _, id := range to {
		if x.config.Host.Connected(id) && x.parities.ListedBy(id) && x.config.MayPush(len(encoded)) {
			x.parities.Send(id, encoded)
		}
	}
}

func (x *Exchange) receiveParity(from p2p.PeerID, message []byte) error {
	heard := &heardParity{from: from, encoded: message}
	if err := wire.Unmarshal(message, &heard.parityMessage); err != nil {
		return fmt.Errorf("%w: %w", p2p.ErrMisbehaved, err)
	}
	if !x.config.Host.Heeds(from) {
		return nil
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if e := x.fullest(heard.Block); e != nil {
		x.takeParity(e, heard)
		return nil
	}
	x.early = slices.DeleteFunc(x.early, func(other *heardParity) bool { return other.from == from })
	x.early = append(slices.Delete(x.early, 0, max(len(x.early)+1-earlyMax, 0)), heard)
	return nil
}

// takeEarlyParity requires mu.
func (x *Exchange) takeEarlyParity(e *entry) {
	x.early = slices.DeleteFunc(x.early, func(heard *heardParity) bool {
		if heard.Block == e.block {
			x.takeParity(e, heard)
		}
		return heard.Block == e.block
	})
}

// takeParity keeps the first that comes, until the block's sender has its say. So a block costs two looks more at most. It requires mu.
func (x *Exchange) takeParity(e *entry, heard *heardParity) {
	if e.parity != nil && (e.parity.from == e.sender || heard.from != e.sender) {
		return
	}
	if e.parity = heard; e.missing <= repairable(&heard.Parity) {
		await.Nudge(e.gathered)
	}
	x.passOnParity(e)
}

// passOnParity passes on only what came with the block, since it cannot be checked yet. It requires mu.
func (x *Exchange) passOnParity(e *entry) {
	if e.parity != nil && e.parity.from == e.sender {
		x.sendParity(e.parity.encoded, e.owedParity)
		e.owedParity = nil
	}
}
