package mempool

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const startMs = 1_800_000_000_000

// These are the pool's figures before version 3.
const candidatesMax, pricedTransfersSure = 2 * ledger.TransfersMax, ledger.TransfersMax / 2

// strainedBacklogMin is a backlog that a slow node cannot be expected to clear at once.
const strainedBacklogMin = 2 * crowdMin

// bench is a pool with a ledger in which everyone has 1,000,000 unless a test says otherwise.
type bench struct {
	*Pool
	t        testing.TB
	nowMs    uint64
	balances map[ledger.Address]ledger.Amount
	chain    map[wire.Hash]bool
	heights  map[wire.Hash]uint64 // Where the chain has them, if that matters.
	final    bool                 // Whether the whole chain is.
	serial   uint64
	reads    atomic.Int64
	slow     bool
}

func newBench(t testing.TB, transfersMax int, fs vfs.FS) *bench {
	b := &bench{t: t, nowMs: startMs, balances: map[ledger.Address]ledger.Amount{}, chain: map[wire.Hash]bool{}}
	b.open(Config{
		ChainID: wire.Hash{1}, MinFee: 1, Version: ledger.NewestVersion, TransfersMax: transfersMax, Dir: "pool",
		Clock: clock.Steady(func() time.Time { return time.UnixMilli(int64(b.nowMs)) }),
	}, fs)
	t.Cleanup(b.kill)
	return b
}

// kill loses what the pool has not synced.
func (b *bench) kill() {
	if b.Pool != nil {
		_, b.Pool = b.log.db.Close(), nil
	}
}

func (b *bench) open(config Config, fs vfs.FS) {
	b.kill()
	config.FS, config.Slow = fs, func() bool { return b.slow }
	var err error
	if b.Pool, err = Open(config, b); err != nil {
		b.t.Fatal(err)
	}
}

// Strain makes the node slow.
func (b *bench) Strain() { b.slow = true }

// restart goes as far as the first upkeep, with which Run begins.
func (b *bench) restart(fs vfs.FS) {
	b.open(b.config, fs)
	b.tick()
}

func (b *bench) TipBalance(address ledger.Address) ledger.Amount {
	b.reads.Add(1)
	if balance, set := b.balances[address]; set {
		return balance
	}
	return 1_000_000
}

func (b *bench) TipBalances(payers []ledger.Address, _ bool) (balances []ledger.Amount) {
	for _, address := range payers {
		balances = append(balances, b.TipBalance(address))
	}
	return balances
}

func (b *bench) Inclusions(count int, transfer func(int) (wire.Hash, uint64)) []query.Inclusion {
	found := make([]query.Inclusion, count)
	for i := range found {
		if id, _ := transfer(i); b.chain[id] {
			found[i] = query.Inclusion{Height: max(b.heights[id], 1), Final: b.final}
		}
	}
	return found
}

func (b *bench) FinalTimeMs() uint64 {
	if !b.final {
		return 0
	}
	return max(b.headTimeMs, startMs)
}

// admit gives it a transfer as a peer does, but for the signature.
func (b *bench) admit(e *item) error {
	b.Pool.admit([]*item{e})
	return e.err
}

func (b *bench) unsigned(payer byte) ledger.Transfer {
	b.serial++
	t := ledger.Transfer{Payer: ledger.Address{payer}, Amount: 5, Fee: 1, ExpiresAtMs: b.nowMs + 120_000}
	binary.BigEndian.PutUint64(t.Reference[:], b.serial)
	return t
}

func (b *bench) signed(payer byte, change func(*ledger.Transfer)) ledger.Transfer {
	t := b.unsigned(payer)
	if change != nil {
		change(&t)
	}
	t.Sign(b.config.ChainID, ed25519.NewKeyFromSeed(slices.Repeat([]byte{payer}, ed25519.SeedSize)))
	return t
}

func (b *bench) id(t ledger.Transfer) wire.Hash { return t.ID(b.config.ChainID) }

// submit skips the signature, which tests of other things need not pay for. Each payer has a subnet of its own.
func (b *bench) submit(t ledger.Transfer) error {
	return b.submitFrom(uint64(t.Payer[0]), t)
}

func (b *bench) submitFrom(subnet uint64, t ledger.Transfer) error {
	return b.SubmitAll(subnet, []*Checked{{id: b.id(t), transfer: t}})[0]
}

func (b *bench) fill(payer byte, count int) (taken []ledger.Transfer) {
	for range count {
		if t := b.unsigned(payer); b.submit(t) == nil {
			taken = append(taken, t)
		}
	}
	return taken
}

// block is what a builder makes that has no time for more.
func (b *bench) block(transfers ...ledger.Transfer) []blocktree.Contents {
	block := &ledger.Block{Header: ledger.Header{TimeMs: b.nowMs}, Body: ledger.Body{Transfers: transfers}}
	block.Body.Outcomes = make([]ledger.Outcome, len(transfers))
	block.Header.MarkFull()
	return []blocktree.Contents{{Block: block, IDs: block.Body.IDs(b.config.ChainID)}}
}

func (b *bench) candidates() (transfers []ledger.Transfer) {
	for _, t := range b.Candidates(b.nowMs) {
		transfers = append(transfers, *t)
	}
	return transfers
}

func (b *bench) wantHeld(want ...ledger.Transfer) {
	b.t.Helper()
	for _, t := range want {
		if _, held := b.Get(b.id(t)); !held {
			b.t.Errorf("transfer %x is not waiting", t.Reference[:8])
		}
	}
	if b.Len() != len(want) {
		b.t.Errorf("%d transfers wait, want %d", b.Len(), len(want))
	}
}

func (b *bench) tick() {
	b.t.Helper()
	if err := b.upkeep(); err != nil {
		b.t.Fatal(err)
	}
}

func TestEachRefusalHasItsReasonAndChangesNothing(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	forged, poor := b.signed(1, nil), b.signed(2, func(t *ledger.Transfer) { t.Fee = 3 })
	forged.Signature[0]++
	b.balances[poor.Payer] = 2
	for want, transfer := range map[error]ledger.Transfer{
		ledger.ErrBadSignature: forged,
		ledger.ErrBadAmount:    b.signed(1, func(t *ledger.Transfer) { t.Amount = 0 }),
		ErrFeeTooLow:           b.signed(1, func(t *ledger.Transfer) { t.Fee = 0 }),
		ErrPastExpiry:          b.signed(1, func(t *ledger.Transfer) { t.ExpiresAtMs = startMs - 60_000 }),
		ErrExpiryTooFar:        b.signed(1, func(t *ledger.Transfer) { t.ExpiresAtMs = startMs + 2*ledger.LifetimeMaxMs }),
		ErrUnfunded:            poor,
	} {
		checked, errs := b.CheckAll([]*ledger.Transfer{&transfer})
		err := errs[0]
		if err == nil {
			err = b.SubmitAll(0, checked)[0]
		}
		remote := b.AddRemote([]ledger.Transfer{transfer})[0]
		if !errors.Is(err, want) || !errors.Is(remote, want) {
			t.Errorf("want %q; a client got %q and a peer %q", want, err, remote)
		}
		if blamed := errors.Is(want, ledger.ErrBadSignature) || errors.Is(want, ledger.ErrBadAmount); errors.Is(remote, ErrInvalid) != blamed {
			t.Errorf("%q: blaming the peer should be %v", want, blamed)
		}
	}
	b.wantHeld()
}

func TestAnOverdraftIsTakenButEveryFeeMustBeCovered(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	b.balances[ledger.Address{1}] = 2
	if taken := b.fill(1, 3); len(taken) != 2 {
		t.Errorf("a balance of 2 bought %d places at a fee of 1", len(taken))
	}
}

func TestARichPayerIsReadOnceAndAPoorerOneIsNeverTakenOnOldNews(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	address := ledger.Address{1}
	b.balances[address] = 18
	spent := b.fill(1, 3)
	if b.reads.Load() != 1 {
		t.Errorf("%d reads for one payer", b.reads.Load())
	}
	wantTaken := func(when string, balance ledger.Amount, want int) {
		b.balances[address] = balance
		if taken := b.fill(1, 1); len(taken) != want {
			t.Errorf("%s, %d were taken", when, len(taken))
		}
	}
	b.HeadMoved(nil, b.block(spent...))
	wantTaken("after spending all", 0, 0)
	wantTaken("after being paid", 100, 1)
	b.HeadMoved(b.block(), nil)
	wantTaken("after that payment was undone", 0, 0)
}

func TestAForgedCopyNeitherShutsOutNorPassesForTheRealOne(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	genuine := b.signed(1, nil)
	forged := genuine
	forged.Signature[0]++
	errs := b.AddRemote([]ledger.Transfer{forged, genuine, genuine})
	if !errors.Is(errs[0], ErrInvalid) || errs[1] != nil || !errors.Is(errs[2], ErrKnown) {
		t.Fatal(errs)
	}
	for _, when := range []string{"waiting", "included"} {
		if !b.Verified(b.id(genuine), &genuine.Signature) || b.Verified(b.id(genuine), &forged.Signature) {
			t.Errorf("when %s, only the genuine signature may count as verified", when)
		}
		b.HeadMoved(nil, b.block(genuine))
	}
}

func TestConcurrentCopiesAreTakenOnce(t *testing.T) {
	b := newBench(t, 100, vfs.NewMem())
	var batch []ledger.Transfer
	for payer := range byte(40) {
		batch = append(batch, b.signed(payer, nil))
	}
	results := make([][]error, 8)
	var peers sync.WaitGroup
	for i := range results {
		peers.Go(func() { results[i] = b.AddRemote(batch) })
	}
	peers.Wait()
	fresh := slices.DeleteFunc(slices.Concat(results...), func(err error) bool { return err != nil })
	if len(fresh) != len(batch) || b.checking.count != 0 {
		t.Errorf("%d of %d reported new; %d claims left", len(fresh), len(batch), b.checking.count)
	}
}

func TestOnePayerMayFillThePoolButCannotKeepOthersOut(t *testing.T) {
	b := newBench(t, 100, vfs.NewMem())
	first := b.fill(1, 150)
	if len(first) != 100 {
		t.Fatalf("alone, a payer got %d of 100 places", len(first))
	}
	second := b.fill(2, 150)
	b.wantHeld(slices.Concat(first[:50], second)...)
	if err := b.submit(b.unsigned(1)); !errors.Is(err, ErrFull) {
		t.Errorf("a payer displaced its equal: %v", err)
	}
}

func TestABacklogDelaysOnlyItsOwnPayer(t *testing.T) {
	b := newBench(t, 200_000, vfs.NewMem())
	backlog := b.fill(1, 3*ledger.TransfersMax)
	late := b.fill(2, 2)
	got := b.candidates()
	want := []ledger.Transfer{backlog[0], late[0], backlog[1], late[1], backlog[2], backlog[3]}
	for i := range want {
		if got[i].Reference != want[i].Reference {
			t.Errorf("candidate %d is %x, want %x", i, got[i].Reference, want[i].Reference)
		}
	}
}

func TestAFullPoolIsWithinItsBytesAndGivesThemBack(t *testing.T) {
	const count, bytesEachMax = 50_000, 510 // The dearest: each has a payer of its own, and the longest memo.
	b := newBench(t, count, vfs.NewMem())
	before := heapBytes()
	for i := range uint32(count) {
		it := &item{transfer: b.unsigned(1)}
		binary.BigEndian.PutUint32(it.transfer.Payer[:], i)
		it.transfer.Memo = slices.Repeat([]byte{byte(i)}, ledger.MemoBytesMax)
		it.id = b.id(it.transfer)
		b.waiting.add(it)
	}
	full := heapBytes() - before
	if counted := float64(b.waiting.bytes()); counted < full || counted > 1.1*full {
		t.Errorf("the pool counts %.0f bytes, and takes %.0f", counted, full)
	}
	listed := map[wire.Hash]int{}
	for id, transfer := range b.All() {
		if listed[id]++; b.id(*transfer) != id || listed[id] > 1 {
			t.Fatalf("%s came back changed, or twice", id.Short())
		}
	}
	if len(listed) != count {
		t.Errorf("%d of %d were listed", len(listed), count)
	}
	b.nowMs += ledger.LifetimeMaxMs
	b.HeadMoved(nil, b.block())
	b.retire()
	b.log.batch.Reset()
	b.expired = nil
	if left := heapBytes() - before; full > count*bytesEachMax || left > full/4 || b.Len() != 0 {
		t.Errorf("%.0f bytes for each transfer, of which %.0f stayed", full/count, left/count)
	}
}

func TestATransferThatLeavesDuringAListingIsPassedOver(t *testing.T) {
	b := newBench(t, 10_000, vfs.NewMem())
	held, listed := b.fill(1, 10_000), 0
	for range b.Candidates(b.nowMs) {
		if listed++; listed == 1 {
			b.HeadMoved(nil, b.block(held[copiedAtOnce+1:]...))
		}
	}
	if listed != copiedAtOnce+1 {
		t.Errorf("%d were listed", listed)
	}
}

func TestOrphanedTransfersReturnUnlessTheNewChainHasThem(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	shared, lost := b.signed(1, nil), b.signed(2, nil)
	orphan := b.block(shared, lost)
	b.HeadMoved(nil, orphan)
	if err := b.AddRemote([]ledger.Transfer{lost})[0]; !errors.Is(err, ErrKnown) {
		t.Errorf("a late copy of an included transfer: %v", err)
	}
	b.HeadMoved(orphan, b.block(shared))
	b.wantHeld(lost)
}

func TestOnlyChainTimeRetiresATransferAndItsExpiryIsKept(t *testing.T) {
	fs := vfs.NewMem()
	b := newBench(t, 10, fs)
	transfer := b.fill(1, 1)[0]
	b.nowMs = transfer.ExpiresAtMs + 1
	b.tick()
	b.wantHeld(transfer)
	if len(b.candidates()) != 0 {
		t.Error("an expired transfer was offered to a builder")
	}
	b.HeadMoved(nil, b.block())
	for range 2 {
		b.tick()
		b.restart(fs)
		b.HeadMoved(nil, b.block())
	}
	b.wantHeld()
	if expiry, known := b.Expiry(b.id(transfer)); !known || expiry != transfer.ExpiresAtMs {
		t.Errorf("expiry %d, known %v", expiry, known)
	}
}

func TestWhatIsNotIncludedIsSentAgainEverLessOften(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	local := b.fill(1, 1)[0]
	b.AddRemote([]ledger.Transfer{b.signed(2, nil)})
	sentAt := map[bool][]uint64{}
	for second := range uint64(61) {
		b.nowMs = startMs + 1000*second
		if second > 0 {
			b.tick()
		}
		ids := slices.Concat(b.Offers(false))
		for _, sent := range b.TakeOutbox() {
			ids = append(ids, b.id(sent))
		}
		for _, id := range ids {
			sentAt[id == b.id(local)] = append(sentAt[id == b.id(local)], second)
		}
	}
	if !slices.Equal(sentAt[true], []uint64{0, 5, 15, 35, 55}) || !slices.Equal(sentAt[false], []uint64{20, 60}) {
		t.Errorf("a client's was sent at %v s, and a peer's at %v s", sentAt[true], sentAt[false])
	}
}

func TestADrainedPayerLosesItsPlacesOnlyToThoseWhoWantThem(t *testing.T) {
	b := newBench(t, 20, vfs.NewMem())
	drained := b.fill(1, 5)
	b.balances[drained[0].Payer] = 1
	b.tick()
	b.wantHeld(drained...)
	if b.waiting.doubts(drained[0].Payer) {
		t.Error("the payer was audited, though there was no crowd")
	}
	others := b.fill(2, 5)
	b.tick()
	b.wantHeld(append(others, drained...)...)
	others = append(others, b.fill(2, 14)...)
	b.wantHeld(append(others, drained[0])...)
}

func TestTheIndexesAgreeAfterAnyHistory(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		b := newBench(t, 12, vfs.NewMem())
		var mined [][]blocktree.Contents
		r.Repeat(map[string]func(*rapid.T){
			"submit": func(r *rapid.T) { b.fill(rapid.ByteMax(5).Draw(r, "payer"), rapid.IntRange(1, 6).Draw(r, "count")) },
			"bid": func(r *rapid.T) {
				_ = b.submit(b.bidding(rapid.ByteMax(5).Draw(r, "payer"), ledger.Amount(rapid.IntRange(2, 4).Draw(r, "fee"))))
			},
			"tick": func(*rapid.T) { b.tick() },
			"mine": func(r *rapid.T) {
				waiting := b.candidates()
				mined = append(mined, b.block(waiting[rapid.IntRange(0, len(waiting)).Draw(r, "skipped"):]...))
				b.HeadMoved(nil, mined[len(mined)-1])
			},
			"orphan": func(*rapid.T) {
				if last := len(mined) - 1; last >= 0 {
					b.HeadMoved(mined[last], nil)
					mined = mined[:last]
				}
			},
			"": func(r *rapid.T) {
				q, total, doubted := b.waiting, 0, 0
				var placesIn [buckets]int32
				for i, l := range q.lanes.all() {
					placesIn[l.bucket] += l.count
					if total += int(l.count); q.isDoubted[i] {
						doubted += int(l.count)
					}
					var fees ledger.Amount
					for e := l.entries.first; e != 0; e = q.entries.at(e).next {
						fees += q.entries.at(e).fee
					}
					if l.fees != fees || l.bucket > q.lowest && l.amounts != 5*ledger.Amount(l.count) ||
						q.weakest.slots[l.rank] != i || q.weakest.Less(int(l.rank), 0) ||
						q.laneIn(l.address, l.bucket) != i || q.isDoubted[i] != q.doubts(l.address) {
						r.Fatalf("lane %+v", l)
					}
				}
				if total != b.Len() || total != len(b.candidates()) || total > 12 || doubted != q.doubtedCount || placesIn != q.placesIn {
					r.Fatalf("%d by payer, %d by id, %d in turn; %d doubted", total, b.Len(), len(b.candidates()), doubted)
				}
			},
		})
	})
}

func TestTheChainIsAskedAboutAnOfferedTransferOnlyUntilItIsFinal(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	transfer := b.signed(1, nil)
	id, asked := b.id(transfer), 0
	b.chain[id] = true
	b.AddRemote([]ledger.Transfer{transfer})
	b.ledger = undoing{b, func([]query.Inclusion) { asked++ }}
	for i, chain := range []struct{ has, final bool }{{true, false}, {false, false}, {true, true}, {true, true}, {true, true}} {
		if b.chain[id], b.final = chain.has, chain.final; b.Needless(id) != chain.has || asked != min(i+1, 3) {
			t.Fatalf("offer %d, with the chain at %+v, was misjudged, or brought the lookups to %d", i, chain, asked)
		}
	}
}
