package mempool

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestOrphansThatAreFundedOnlyOnAnotherForkWaitBehindAllElseAndGiveWay(t *testing.T) {
	b := newBench(t, 12, vfs.NewMem())
	orphans := []ledger.Transfer{b.unsigned(1), b.unsigned(2), b.unsigned(3), b.unsigned(4)}
	for _, orphan := range orphans[:3] {
		b.balances[orphan.Payer] = 0
	}
	b.HeadMoved(b.block(orphans...), nil)
	good := b.fill(9, 1)[0]
	if first := b.candidates()[0]; b.id(first) != b.id(good) {
		t.Errorf("payer %x goes before one that has money", first.Payer[0])
	}
	b.nowMs += spreadAfterMs
	b.tick()
	if line := b.candidates(); len(line) != 5 || b.id(line[1]) != b.id(orphans[3]) {
		t.Errorf("%d wait, and the funded orphan is not ahead of the others", len(line))
	}
	b.wantHeld(append(b.fill(9, 12), good, orphans[3])...)
}

func TestAPoolFullOfPayersWithOneTransferEachCanBeOutbid(t *testing.T) {
	b := newBench(t, 3, vfs.NewMem())
	paying := func(payer byte, fee ledger.Amount) ledger.Transfer {
		transfer := b.unsigned(payer)
		transfer.Fee = fee
		return transfer
	}
	dear, cheap, dearer, newcomer := paying(1, 4), paying(2, 2), paying(3, 5), paying(4, 4)
	if err := errors.Join(b.submit(dear), b.submit(cheap), b.submit(dearer)); err != nil {
		t.Fatal(err)
	}
	if err := b.submit(paying(4, 3)); !errors.Is(err, ErrFull) {
		t.Errorf("less than twice the lowest fee: %v", err)
	}
	if err := b.submit(newcomer); err != nil {
		t.Fatal(err)
	}
	b.wantHeld(dear, dearer, newcomer)
}

func TestATransferThatIsAboutToExpireDoesNotTravel(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	living := func(lifeMs uint64) ledger.Transfer {
		return b.signed(1, func(t *ledger.Transfer) { t.ExpiresAtMs = b.nowMs + lifeMs })
	}
	local, lasting := living(1500), living(relayLifeMinMs)
	if errs := b.AddRemote([]ledger.Transfer{living(1500), lasting}); !errors.Is(errs[0], ErrExpiring) || errs[1] != nil {
		t.Errorf("from a peer: %v", errs)
	}
	if err := b.submit(local); err != nil || len(b.TakeOutbox())+len(slices.Concat(b.Offers(false))) > 0 {
		t.Errorf("from a client: %v, or it was offered to peers", err)
	}
	b.wantHeld(local, lasting)
}

func TestABlockDatedFarAheadExpiresNothing(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	held := b.fill(1, 2)
	orphan := b.unsigned(2)
	early := b.block(orphan)
	early[0].Block.Header.TimeMs += 1 << 40
	b.HeadMoved(nil, early)
	b.tick()
	b.HeadMoved(early, nil)
	b.wantHeld(append(held, orphan)...)
	if len(b.fill(3, 1)) == 0 {
		t.Error("a new transfer is refused")
	}
}

// Until a block may include a transfer its payer risks nothing, and has time to move the money away.
func TestFeesThatNoBlockCanTakeYetDisplaceNobodyAndRaiseNoSuggestion(t *testing.T) {
	for lifeMs, outbids := range map[uint64]bool{ledger.LifetimeMaxMs: true, ledger.LifetimeMaxMs + 25_000: false} {
		b := newBench(t, 8, vfs.NewMem())
		honest, bids := b.fill(9, 4), make([]ledger.Transfer, 8)
		for i := range bids {
			bids[i] = b.signed(1, func(t *ledger.Transfer) { t.Fee, t.ExpiresAtMs = 1000, b.nowMs+lifeMs })
		}
		b.AddRemote(bids)
		b.tick()
		fee, displaced, refused := b.SuggestedFee(), !b.Has(b.id(honest[0])), len(b.fill(8, 1)) == 0
		if fee > 1 != outbids || displaced != outbids || refused != outbids || len(b.candidates()) == 0 {
			t.Errorf("bids that live %d ms: suggests %d, displaced %t, refuses %t, and a block would take %d",
				lifeMs, fee, displaced, refused, len(b.candidates()))
		}
	}
}

// The payer promises thousands of fees, and then pays only that of the transfer that empties its account.
func TestADrainedPayersLeastFeesAreNoBacklog(t *testing.T) {
	for _, drained := range []bool{false, true} {
		b := newBench(t, 200_000, vfs.NewMem())
		first := b.bidding(1, 2)
		if drained {
			first.Amount = b.TipBalance(first.Payer) - first.Fee
		}
		b.mustSubmit(first)
		b.fill(1, 2*strainedBacklogMin)
		b.balances[first.Payer] = b.TipBalance(first.Payer) - first.Fee - first.Amount
		b.HeadMoved(nil, b.block(first))
		b.Strain()
		b.tick()
		if refused := len(b.fill(2, lightPayerMax)) < lightPayerMax; refused == drained || b.Backlogged() == drained {
			t.Errorf("drained %t: another payer is refused: %t, and %d is suggested", drained, refused, b.SuggestedFee())
		}
	}
}

func TestFeesThatExpireBeforeTheyCanTravelDisplaceNobodyAndRaiseNoSuggestion(t *testing.T) {
	const size = 2*soonTransfersMin + 1
	for lifeMs, outbids := range map[uint64]bool{1: false, relayLifeMinMs + 10: false, bidLifeMinMs: true} {
		b := newBench(t, size, vfs.NewMem())
		bid := func(count int) {
			for range count {
				transfer := b.bidding(1, 200)
				transfer.ExpiresAtMs = b.nowMs + lifeMs
				_ = b.submit(transfer)
			}
		}
		honest := b.fill(2, soonTransfersMin-1)
		bid(soonTransfersMin + 1)
		b.nowMs += 100
		b.tick()
		bid(size)
		if fee, displaced := b.SuggestedFee(), !b.Has(b.id(honest[len(honest)-1])); fee > 1 != outbids || displaced != outbids {
			t.Errorf("bids that live %d ms: suggests %d, and displaced %t", lifeMs, fee, displaced)
		}
	}
}

// overtaken is a ledger on which something happens just after a balance has been read.
type overtaken struct {
	Ledger
	afterRead func()
}

func (o *overtaken) TipBalances(payers []ledger.Address, proved bool) []ledger.Amount {
	balance := o.Ledger.TipBalances(payers, proved)
	if happen := o.afterRead; happen != nil {
		o.afterRead = nil
		happen()
	}
	return balance
}

func TestABalanceThatABlockOvertakesVouchesForNothing(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	b.fill(2, 1)
	b.mustSubmit(b.bidding(1, 400))
	drain, overdraft := b.unsigned(1), b.bidding(1, 2)
	drain.Amount, overdraft.Amount = b.TipBalance(drain.Payer)-drain.Fee, 1<<40
	b.ledger = &overtaken{Ledger: b, afterRead: func() {
		b.balances[drain.Payer] = 0
		b.HeadMoved(nil, b.block(drain))
	}}
	if err := b.submit(overdraft); !errors.Is(err, ErrUnfunded) {
		t.Errorf("from the emptied account: %v", err)
	}
	b.wantLine("afterwards", 2, 1)
}

// A builder reads both accounts of each candidate, and would do so for every block until they expired.
func TestADrainedPayersTransfersCostEachBlockLittle(t *testing.T) {
	const count = 4 * pennilessMax
	for drained, want := range map[bool]int{false: count, true: pennilessMax} {
		b := newBench(t, 200_000, vfs.NewMem())
		first := b.bidding(1, 2)
		if drained {
			first.Amount = b.TipBalance(first.Payer) - first.Fee
		}
		b.mustSubmit(first)
		b.fill(1, count)
		b.balances[first.Payer] = b.TipBalance(first.Payer) - first.Fee - first.Amount
		b.HeadMoved(nil, b.block(first))
		if b.tick(); len(b.candidates()) != want {
			t.Errorf("drained %t: %d candidates, want %d", drained, len(b.candidates()), want)
		}
		b.balances[first.Payer] = count
		if b.tick(); len(b.candidates()) != count {
			t.Errorf("drained %t: %d candidates once the money is back", drained, len(b.candidates()))
		}
	}
}

// The bids are as many as a builder looks at, so while they are believed every block is empty.
func TestBidsWhoseMoneyAReorgTookAwayKeepNobodyOutOfABlock(t *testing.T) {
	bidder := ledger.Address{1}
	for name, fund := range map[string]func(*ledger.Block){
		"a transfer":   func(b *ledger.Block) { b.Body.Transfers[0].Payee = bidder },
		"fees":         func(b *ledger.Block) { b.Header.FeeAccount = bidder },
		"a withdrawal": func(b *ledger.Block) { b.Body.Withdrawals = []ledger.Withdrawal{{Payee: bidder}} },
	} {
		for _, balance := range []ledger.Amount{0, 1_000_000} {
			b := newBench(t, 200_000, vfs.NewMem())
			orphan := b.block(b.unsigned(2))
			fund(orphan[0].Block)
			b.HeadMoved(nil, orphan)
			for range candidatesMax {
				b.mustSubmit(b.bidding(bidder[0], 2))
			}
			b.fillWithBids(1, 1)
			b.nowMs += spreadAfterMs
			b.balances[bidder] = balance
			b.HeadMoved(orphan, b.block())
			if balance > 0 {
				b.tick() // The money is on the new fork too, so its bids have their places back.
			}
			if first := b.candidates()[0].Payer == bidder; first != (balance > 0) {
				t.Errorf("with %s undone, the bidder has %d, and it goes first: %t", name, balance, first)
			}
		}
	}
}

// Whoever can have a block orphaned can pay anyone in it, and a doubted payer is the first to lose its places.
func TestBeingPaidInAnOrphanedBlockCostsAPayerWhoHasTheMoneyNoPlace(t *testing.T) {
	const size = 16
	victim := ledger.Address{1}
	for name, c := range map[string]struct {
		payee   ledger.Address
		balance ledger.Amount
		kept    int
		framed  bool // A peer sends an unsigned bid in its name, which it could not pay.
	}{
		"control":                {ledger.Address{9}, 1_000_000, size, false},
		"it was framed":          {ledger.Address{9}, 1_000_000, size, true},
		"it was paid":            {victim, 1_000_000, size, false},
		"it was paid and framed": {victim, 1_000_000, size, true},
		"its money is gone":      {victim, 0, 0, false},
	} {
		b := newBench(t, size, vfs.NewMem())
		orphan := b.block(b.unsigned(2))
		orphan[0].Block.Body.Transfers[0].Payee = c.payee
		b.HeadMoved(nil, orphan)
		for range size {
			b.mustSubmit(b.bidding(victim[0], 2))
		}
		b.balances[victim] = c.balance
		b.HeadMoved(orphan, b.block())
		if c.framed {
			b.AddRemote([]ledger.Transfer{b.bidding(victim[0], 2_000_000)})
		}
		b.fill(3, size/2)
		for range size / 2 {
			b.AddRemote([]ledger.Transfer{b.signed(4, nil)})
		}
		if kept := b.waiting.held(victim).count; kept != c.kept {
			t.Errorf("%s: after a flood at half its fee it has %d places, want %d", name, kept, c.kept)
		}
	}
}
