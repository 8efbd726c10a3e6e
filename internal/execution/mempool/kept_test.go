package mempool

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// The bids are backed and never paid, and come from ever new payers.
func TestBidsThatFillTheLogFromFiftySubnetsLeaveRoomForAnother(t *testing.T) {
	b := newBench(t, 1000, vfs.NewMem())
	var taken []ledger.Transfer
	for i := range uint64(50_000) {
		bid := b.bidding(1, 200)
		copy(bid.Payer[1:], bid.Reference[:])
		if b.submitFrom(i/1000, bid) == nil {
			taken = append(taken, bid)
		}
		if i%100 == 0 {
			b.mine()
			b.tick()
		}
	}
	if b.wantFound(taken); len(taken) < 3000 || len(taken) > 4000 {
		t.Errorf("%d were taken", len(taken))
	}
	if err := b.submitFrom(99, b.unsigned(2)); err != nil {
		t.Errorf("the least fee gets %v", err)
	}
}

// A proxy that names no clients makes them all one subnet.
func TestAPayerWhoFillsItsShareOfTheLogLeavesRoomInItsSubnetAndForTheSuggestedFee(t *testing.T) {
	b := newBench(t, 100, vfs.NewMem())
	for payer, want := range []int{100, 100, 0} {
		taken := 0
		for range 1000 {
			if err := b.submitFrom(0, b.unsigned(byte(payer))); err == nil {
				taken++
			} else if !errors.Is(err, ErrFull) {
				t.Fatal(err)
			}
			b.mine()
			b.tick()
		}
		if taken != want {
			t.Errorf("payer %d has %d kept, want %d", payer, taken, want)
		}
	}
	if err := b.submitFrom(0, b.bidding(0, b.SuggestedFee())); err != nil || b.SuggestedFee() > 2 {
		t.Errorf("the suggested fee of %d gets %v", b.SuggestedFee(), err)
	}
}

func TestAfterAnyHistoryEveryTransferThatWasTakenIsMinedAndThenForgotten(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		b := newBench(t, 6, vfs.NewMem())
		defer b.kill()
		var taken []ledger.Transfer
		var blocks [][]blocktree.Contents
		r.Repeat(map[string]func(*rapid.T){
			"submit": func(r *rapid.T) {
				for range 4 {
					transfer := b.bidding(rapid.ByteMax(3).Draw(r, "payer"), 1<<rapid.IntRange(0, 3).Draw(r, "fee"))
					if transfer.Payee[0] = rapid.ByteMax(3).Draw(r, "payee"); b.submit(transfer) == nil && b.Sync(b.id(transfer)) == nil {
						taken = append(taken, transfer)
					}
				}
			},
			"second":  func(r *rapid.T) { b.tick(); b.Offers(rapid.Bool().Draw(r, "shadowed")) },
			"mine":    func(*rapid.T) { blocks = append(blocks, b.mine(b.candidates()...)) },
			"restart": func(*rapid.T) { b.restart(b.config.FS) },
			"undo": func(*rapid.T) {
				if last := len(blocks) - 1; last >= 0 {
					b.undo(blocks[last])
					blocks = blocks[:last]
				}
			},
			"": func(*rapid.T) { b.wantFound(taken) },
		})
		b.wantMined(taken)
		b.final = true
		for range wheelUpkeeps {
			b.tick()
			b.Offers(false)
		}
		if k := b.kept; k.byID.count+len(k.accounts)+len(k.subnets)+len(k.turns) > 0 || k.waiting != 0 || k.reserved != 0 || k.bidders != 0 || b.shelved() != 0 {
			r.Fatalf("it still has %+v", k)
		}
	})
}

// The bids are backed, but no block takes them. Those who come after them have nothing waiting.
func TestFreeBidsDoNotShutTheirSubnetOutOfTheReserveForHigherFees(t *testing.T) {
	for _, c := range []struct{ places, payers int }{{100, 1}, {100, 10}, {10_000, 1000}} {
		b := newBench(t, c.places, vfs.NewMem())
		var taken []ledger.Transfer
		for i := range 5 * c.places {
			bid := b.bidding(1, 200)
			if binary.BigEndian.PutUint32(bid.Payer[1:], uint32(i%c.payers)); b.submitFrom(0, bid) == nil {
				taken = append(taken, bid)
			}
			if i%(c.places/100) == 0 {
				b.mine()
				b.tick()
			}
		}
		if err := b.submitFrom(1, b.unsigned(4)); err != nil {
			t.Errorf("%+v: at the minimum fee, another subnet gets %v", c, err)
		}
		for _, when := range []string{"running", "restarted"} {
			payer := when[1]
			if err := errors.Join(b.submitFrom(0, b.bidding(payer, b.SuggestedFee())), b.submitFrom(0, b.bidding(payer+1, 500_000))); err != nil {
				t.Errorf("%+v, %s: %v", c, when, err)
			}
			if err := b.submitFrom(1, b.bidding(payer+2, b.SuggestedFee())); err != nil {
				t.Errorf("%+v, %s: another subnet gets %v", c, when, err)
			}
			b.flush()
			b.restart(b.config.FS)
		}
		if b.wantFound(taken); 2*len(taken) < 3*c.places {
			t.Errorf("%+v: only %d bids were taken", c, len(taken))
		}
	}
}

// The budget in journal/node-cost.md goes by these figures.
func TestAChargeIsWithinItsBytes(t *testing.T) {
	const count = 100_000
	for accounts, bytesEachMax := range map[uint32]float64{1000: 140, 2 * count: 270} {
		k, before := newKept(newQueues(1).key, count), heapBytes()
		for i := range uint32(count) {
			saved := keptRow{ID: numberedID(int(i))}
			binary.BigEndian.PutUint32(saved.Transfer.Payer[:], 2*i%accounts)
			binary.BigEndian.PutUint32(saved.Transfer.Payee[:], (2*i+1)%accounts)
			k.add(uint64(i), &saved, 1, 1)
		}
		if each := (heapBytes() - before) / float64(k.byID.count); each > bytesEachMax || each > float64(k.bytes())/count {
			t.Errorf("among %d accounts each takes %.0f bytes, and counts as %d", accounts, each, k.bytes()/count)
		}
	}
}

func TestTheLogsIndexTakesItsMemoryFromThePlaces(t *testing.T) {
	const places = 200_000
	for accounts, takenMin := range map[uint32]int{1000: places, 2 * places: places / 2} {
		b := newBench(t, places, vfs.NewMem())
		before := heapBytes()
		for i := range uint32(places) {
			transfer := b.unsigned(1)
			binary.BigEndian.PutUint32(transfer.Payer[1:], 2*i%accounts)
			binary.BigEndian.PutUint32(transfer.Payee[1:], (2*i+1)%accounts)
			if b.submit(transfer) != nil {
				break
			}
			b.outbox, b.funds = nil, newFunds(b.waiting.key) // These two and the log's buffers have rows of their own.
			b.log.batch.Reset()
		}
		if used := heapBytes() - before; used > 90e6 || used > 1.05*float64(b.Bytes()) || b.Len() < takenMin {
			t.Errorf("among %d accounts, %d transfers take %.0f bytes, and count as %d", accounts, b.Len(), used, b.Bytes())
		}
	}
}

// This plays a tenth of the default size. The other parts of a node take 450 MB in the plain case of journal/node-cost.md.
func TestKnownIssueAFullLogTakesABusyNodePastItsMemory(t *testing.T) {
	const places, spareBytes = 20_000, (600e6 - 450e6) / 10
	b := newBench(t, places, vfs.NewMem())
	before := heapBytes()
	for i := range uint32(4 * places) {
		transfer := b.bidding(1, 1<<(2*i/places))
		binary.BigEndian.PutUint32(transfer.Payer[1:], 2*i)
		binary.BigEndian.PutUint32(transfer.Payee[1:], 2*i+1)
		_ = b.submitFrom(uint64(i%64), transfer)
		b.outbox, b.funds = nil, newFunds(b.waiting.key)
		b.log.batch.Reset()
	}
	var symptom error
	if used := heapBytes() - before; used > spareBytes {
		symptom = fmt.Errorf("%d transfers in the log take %.0f MB, where %.0f are spare", b.kept.byID.count, used/1e6, spareBytes/1e6)
	}
	knownissue.Shows(t, symptom)
}
