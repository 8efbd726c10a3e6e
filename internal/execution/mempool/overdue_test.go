package mempool

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// holder is a node whose peers have only what it has offered them.
type holder struct {
	*bench
	height  uint64
	refused map[wire.Hash]bool // No block takes these.
	// rivals is how many of the network's other transfers, at the least fee, fill a block. With none it has room.
	rivals      int
	busiestList int
}

func newHolder(t *testing.T) *holder {
	h := &holder{bench: newBench(t, 200_000, vfs.NewMem()), refused: map[wire.Hash]bool{}}
	h.mine(nil)
	return h
}

// hold gives it transfers in one of the ways in which it can come to be alone with them.
func (h *holder) hold(how string, payer byte, count int, fee ledger.Amount) (transfers []ledger.Transfer) {
	for range count {
		transfer := h.bidding(payer, fee)
		transfer.ExpiresAtMs = h.nowMs + 600_000
		transfers = append(transfers, transfer)
		if how == "a client's" {
			h.mustSubmit(transfer)
		} else if how == "a neighbour's" && h.admit(&item{id: h.id(transfer), transfer: transfer}) != nil {
			h.t.Fatal("it was refused")
		}
	}
	if how == "orphaned" {
		h.HeadMoved(h.block(transfers...), nil)
	}
	h.TakeOutbox()
	return transfers
}

func (h *holder) refuse(transfers []ledger.Transfer) {
	for _, transfer := range transfers {
		h.refused[h.id(transfer)] = true
	}
}

func (h *holder) mine(transfers []ledger.Transfer) {
	for range h.rivals {
		transfers = append(transfers, h.unsigned(200))
	}
	block := h.block(transfers...)
	if h.height++; h.rivals == 0 {
		block[0].Block.Header.Signal = wire.Hash{}
	}
	block[0].Block.Header.Height = h.height
	h.HeadMoved(nil, block)
}

// play lets that many seconds pass, with a block in every second one.
func (h *holder) play(seconds int) {
	var arrived []ledger.Transfer
	for second := range seconds {
		h.nowMs += 1000
		if h.tick(); second%2 == 1 {
			h.mine(arrived)
			arrived = nil
		}
		ids := h.TakeOverdue()
		h.busiestList = max(h.busiestList, len(ids))
		for _, id := range ids {
			if transfer, waiting := h.Get(id); waiting && !h.refused[id] {
				arrived = append(arrived, transfer)
			}
		}
	}
}

var waysToHold = []string{"a client's", "a neighbour's", "orphaned"}

func TestACrowdThatOnlyOneNodeHoldsSoonReachesBlocksThatHaveRoomForIt(t *testing.T) {
	for _, how := range waysToHold {
		for name, c := range map[string]struct {
			count, rivals int
			fee           ledger.Amount
		}{"control": {100, 0, 1}, "blocks are empty": {30_000, 0, 1}, "blocks are full of lower fees": {30_000, 64, 2}} {
			h := newHolder(t)
			h.rivals = c.rivals
			h.hold(how, 1, c.count, c.fee)
			if h.play(64); h.Len() > 0 || h.busiestList > 1024 {
				t.Errorf("%s, %s: %d of %d still wait, and %d were offered at once", how, name, h.Len(), c.count, h.busiestList)
			}
		}
	}
}

func TestWhatANodeHoldsAloneIsStillOfferedWhileBlocksAreFull(t *testing.T) {
	for _, how := range waysToHold {
		h := newHolder(t)
		h.rivals = 64
		h.hold(how, 1, 3000, 1)
		if h.play(80); h.Len() > 0 {
			t.Errorf("%s: %d still wait", how, h.Len())
		}
	}
}

func TestOrphansThatWereOfferedInVainAreOfferedAgainAsSoonAsAClientsOwn(t *testing.T) {
	for _, how := range []string{"a client's", "orphaned"} {
		h := newHolder(t)
		h.refuse(h.hold(how, 1, 10, 1))
		h.play(50)
		clear(h.refused)
		if h.play(24); h.Len() > 0 {
			t.Errorf("%s: %d still wait", how, h.Len())
		}
	}
}

func TestBidsThatNoBlockTakesDoNotHideALostTransferForEver(t *testing.T) {
	for _, bids := range []int{0, 3000} {
		h := newHolder(t)
		h.refuse(h.hold("a client's", 1, bids, 2))
		h.hold("a client's", 2, 1, 1)
		if h.play(100); h.Len() != bids {
			t.Errorf("behind %d bids it was never offered", bids)
		}
	}
}

func TestNeitherARealBacklogNorBidsThatNoBlockTakesBringAStormOfOffers(t *testing.T) {
	for name, rivals := range map[string]int{"a real backlog": 64, "bids that no block takes": 0} {
		h := newHolder(t)
		h.rivals = rivals
		var held []ledger.Transfer
		for i, how := range waysToHold {
			held = slices.Concat(held, h.hold(how, byte(i+1), 10_000, 1))
		}
		if rivals == 0 {
			h.refuse(held)
		}
		if h.play(60); h.busiestList > 128 {
			t.Errorf("%s: %d were offered at once", name, h.busiestList)
		}
	}
}

func TestKnownIssueAVastCrowdOfBidsThatNoBlockTakesHidesALostTransfer(t *testing.T) {
	const bids = 20_000
	h := newHolder(t)
	h.refuse(h.hold("a client's", 1, bids, 2))
	h.hold("a client's", 2, 1, 1)
	var symptom error
	if h.play(300); h.Len() > bids {
		symptom = errors.New("it was not offered in five minutes")
	}
	knownissue.Shows(t, symptom)
}
