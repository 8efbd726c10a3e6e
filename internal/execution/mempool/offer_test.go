package mempool

import (
	"cmp"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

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
	// relays says that peers also get what it sends whole, which sentWhole counts.
	relays    bool
	sentWhole int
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
		if how != "a neighbour's" {
			h.mustSubmit(transfer)
		} else if h.admit(&item{id: h.id(transfer), transfer: transfer}) != nil {
			h.t.Fatal("it was refused")
		}
	}
	if how == "orphaned" {
		h.HeadMoved(nil, h.block(transfers...))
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
		ids := slices.Concat(h.Offers(false))
		h.busiestList = max(h.busiestList, len(ids))
		if h.relays {
			for _, transfer := range h.TakeOutbox() {
				ids, h.sentWhole = append(ids, h.id(transfer)), h.sentWhole+1
			}
		}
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

func TestTheFreeBidsOfManyPayersDelayALostTransferLittle(t *testing.T) {
	const payers = 3000
	h := newHolder(t)
	for i := range uint32(3 * payers) {
		bid := h.bidding(1, 2)
		binary.BigEndian.PutUint32(bid.Payer[1:], i%payers)
		h.mustSubmit(bid)
		h.refuse([]ledger.Transfer{bid})
	}
	h.hold("a client's", 2, 1, 1)
	if h.play(10); h.Len() > 3*payers || h.busiestList > 1024 {
		t.Errorf("%d wait, and %d were offered at once", h.Len(), h.busiestList)
	}
}

func TestAVastCrowdOfBidsThatNoBlockTakesDoesNotDelayALostTransfer(t *testing.T) {
	const bids = 20_000
	h := newHolder(t)
	h.refuse(h.hold("a client's", 1, bids, 2))
	h.hold("a client's", 2, 1, 1)
	if h.play(8); h.Len() > bids {
		t.Error("it was not offered")
	}
}

// Each payer's funding is behind a crowd of its funder's, and not yet due itself.
func TestWhatFundsATransferIsOfferedBeforeIt(t *testing.T) {
	h := newHolder(t)
	h.refuse(h.hold("a client's", 1, 20_000, 1))
	var row []wire.Hash
	for payer := range byte(40) {
		transfer := h.unsigned(payer + 1)
		transfer.Payee = ledger.Address{payer + 2}
		h.mustSubmit(transfer)
		row = append(row, h.id(transfer))
	}
	lists := 0
	for range 40 {
		h.tick()
		own, _ := h.Offers(false)
		own = slices.DeleteFunc(own, func(id wire.Hash) bool { return !slices.Contains(row, id) })
		if !slices.Equal(own, row[:len(own)]) {
			t.Fatalf("a list has %d of the row, and not from its beginning", len(own))
		}
		lists += len(own) / len(row)
	}
	if lists < 3 {
		t.Errorf("only %d lists had the whole row", lists)
	}
}

func TestAStrainedNodeOffersFewInAStall(t *testing.T) {
	const crowdedMax = 128
	for _, c := range []struct {
		strained bool
		rivals   int
	}{{false, 0}, {true, 64}, {true, 0}} {
		h := newHolder(t)
		h.rivals = c.rivals
		h.play(2 * soonBlocks)
		h.nowMs += 2 * uint64(stallAfter.Milliseconds())
		h.hold("a client's", 1, 20_000, 1)
		h.hold("a neighbour's", 2, 20_000, 1)
		for range 30 {
			if h.nowMs += 1000; c.strained {
				h.Strain()
			}
			if h.tick(); len(slices.Concat(h.Offers(false))) > crowdedMax {
				t.Fatalf("%+v: it offers over %d ids in a second", c, crowdedMax)
			}
		}
	}
}

// A merchant pays out what it has just been paid. Its takings are behind a crowd of their payer's, and more come later.
func TestHoweverManyTransfersFundOneAllAreOfferedBeforeIt(t *testing.T) {
	for _, takings := range []int{10, 200, 2 * ownOffersMax} {
		h := newHolder(t)
		h.hold("a client's", 1, 20_000, 1)
		pay := func(count int) (ids []wire.Hash) {
			for _, transfer := range h.many(1, count) {
				transfer.Payee = ledger.Address{2}
				h.mustSubmit(transfer)
				ids = append(ids, h.id(transfer))
			}
			return ids
		}
		funding, payout, other := pay(takings), h.id(h.hold("a client's", 2, 1, 1)[0]), h.id(h.hold("a client's", 3, 1, 1)[0])
		pay(200)
		offeredAt := map[wire.Hash]int{}
		for second := range 60 {
			h.tick()
			own, _ := h.Offers(false)
			for _, id := range own {
				offeredAt[id] = cmp.Or(offeredAt[id], len(offeredAt)+1)
			}
			if second == firstOfferUpkeeps && offeredAt[other] == 0 {
				t.Errorf("%d takings delay another payer", takings)
			}
		}
		if late := slices.IndexFunc(funding, func(id wire.Hash) bool { return offeredAt[id] == 0 || offeredAt[id] > offeredAt[payout] }); late >= 0 {
			t.Errorf("of %d takings, number %d has place %d, and the payout %d", takings, late, offeredAt[funding[late]], offeredAt[payout])
		}
	}
}

// Anyone can send a node bids that name a payee, and that no block takes.
func TestFreeBidsThatPayAVictimDoNotHoldItsLostTransferUntilItExpires(t *testing.T) {
	const bids = 20_000
	h := newHolder(t)
	for _, bid := range h.many(1, bids) {
		bid.Payee, bid.ExpiresAtMs = ledger.Address{2}, h.nowMs+600_000
		h.mustSubmit(bid)
		h.refuse([]ledger.Transfer{bid})
	}
	h.hold("a client's", 2, 3, 1)
	if h.play(60); h.Len() > bids || h.busiestList > 128 {
		t.Errorf("%d of the victim's still wait, and %d were offered at once", h.Len()-bids, h.busiestList)
	}
}

// A shop's payout is due again and again, and its takings must not all go with it each time.
func TestOnAShadowChainOnePayoutDoesNotStarveTheOtherPayers(t *testing.T) {
	const each = 20_000
	h := newHolder(t)
	takings := h.many(1, each)
	for i := range takings {
		takings[i].Payee, takings[i].ExpiresAtMs = ledger.Address{2}, h.nowMs+600_000
	}
	h.mustSubmit(takings...)
	all := slices.Concat(takings, h.hold("a client's", 2, 1, 1), h.hold("a client's", 3, each, 1))
	h.bench.mine(all...)
	fetched := map[wire.Hash]bool{}
	for range 40 {
		h.nowMs += 1000
		h.tick()
		own, _ := h.Offers(true)
		for _, id := range own {
			if !fetched[id] {
				_, fetched[id] = h.Wanted(id)
			}
		}
	}
	if len(fetched) < len(all) {
		t.Errorf("only %d of %d have been offered", len(fetched), len(all))
	}
}

// afterBlackout restarts a node with a backlog that has so long to live. A transfer is then only at the node that took
// it, since what peers relay is only in memory.
func afterBlackout(t *testing.T, count, payers int, lifeSeconds uint64) (*holder, []ledger.Transfer) {
	h := newHolder(t)
	var backlog []ledger.Transfer
	for payer := range payers {
		backlog = append(backlog, h.hold("a client's", byte(payer+1), count/payers, 1)...)
	}
	h.tick()
	h.nowMs = backlog[0].ExpiresAtMs - 1000*lifeSeconds
	h.restart(h.config.FS)
	h.relays = true
	return h, backlog
}

func TestAVastBacklogThatOnlyOneNodeHoldsIsPaidBeforeItExpires(t *testing.T) {
	const lifeSeconds = 30
	for _, c := range []struct{ count, payers int }{{35_000, 1}, {60_000, 100}} {
		h, _ := afterBlackout(t, c.count, c.payers, lifeSeconds)
		if h.play(lifeSeconds); h.Len() > 0 || h.busiestList > 1024 || h.sentWhole > c.count {
			t.Errorf("%+v: %d are in no block at their expiry; %d were offered at once, and %d sent whole", c, h.Len(), h.busiestList, h.sentWhole)
		}
	}
}

func TestAVastBacklogThatARunningNodeTookInACutIsPaidBeforeItExpires(t *testing.T) {
	const count, lifeSeconds = 60_000, 40
	h := newHolder(t)
	backlog := h.hold("a client's", 1, count, 1)
	h.tick()
	h.nowMs, h.relays = backlog[0].ExpiresAtMs-1000*lifeSeconds, true
	if h.play(lifeSeconds); h.Len() > 0 || h.busiestList > 1024 || h.sentWhole > count {
		t.Errorf("%d are in no block at their expiry; %d were offered at once, and %d sent whole", h.Len(), h.busiestList, h.sentWhole)
	}
}

func TestAVastBacklogThatOnlyASecondHolderHasIsPaidBeforeItExpires(t *testing.T) {
	const count, lifeSeconds = 60_000, 60
	h := newHolder(t)
	backlog := h.hold("a neighbour's", 1, count, 1)
	h.nowMs, h.relays = backlog[0].ExpiresAtMs-1000*lifeSeconds, true
	if h.play(lifeSeconds); h.Len() > 0 || h.sentWhole > 0 {
		t.Errorf("%d of %d are in no block at their expiry, and %d were sent whole", h.Len(), count, h.sentWhole)
	}
}

func TestAVastBacklogAtOneNodeIsSoonPaidHoweverLongItMayLive(t *testing.T) {
	for _, how := range []string{"a client's", "a neighbour's"} {
		h := newHolder(t)
		h.hold(how, 1, 90_000, 1)
		h.relays = true
		if h.play(75); h.Len() > 0 {
			t.Errorf("%s: %d still wait", how, h.Len())
		}
	}
}

func TestARestartedNodeSendsItsBacklogWholeOnlyIfThatIsNeededAndHelps(t *testing.T) {
	for name, c := range map[string]struct {
		lifeSeconds  uint64
		rivals       int
		taken, limit int
	}{
		"offers are quick enough":    {lifeSeconds: 500, taken: 35_000},
		"blocks are full":            {lifeSeconds: 30, rivals: 64, taken: 35_000, limit: 128}, // It has seen none at first.
		"no block takes them":        {lifeSeconds: 30},
		"blocks take only the first": {lifeSeconds: 30, taken: 1000, limit: 1000 * offersPerInclusion},
	} {
		h, backlog := afterBlackout(t, 35_000, 1, c.lifeSeconds)
		h.rivals = c.rivals
		h.refuse(backlog[c.taken:])
		if h.play(30); h.sentWhole > c.limit {
			t.Errorf("%s: %d were sent whole", name, h.sentWhole)
		}
	}
}

func TestANeighboursTransferWhoseOfferWasLostIsOfferedAgainBeforeItExpires(t *testing.T) {
	const lifeSeconds, lostSeconds = 40, 5
	h := newHolder(t)
	backlog := h.hold("a neighbour's", 1, 100, 1)
	h.nowMs = backlog[0].ExpiresAtMs - 1000*lifeSeconds
	for range soonBlocks { // They show that there is room.
		h.mine(nil)
	}
	h.refuse(backlog)
	h.play(lostSeconds)
	clear(h.refused)
	if h.play(lifeSeconds - lostSeconds - 5); h.Len() > 0 {
		t.Errorf("%d are in no block just before their expiry", h.Len())
	}
}
