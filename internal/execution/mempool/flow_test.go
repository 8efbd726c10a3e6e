package mempool

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// slowLedger costs no processor time. It makes 32 reads at once, and all are rich. What a block holds is final at once.
type slowLedger struct {
	read  time.Duration
	calls atomic.Int64
	final atomic.Bool
}

func (l *slowLedger) TipBalances(payers []ledger.Address, _ bool) []ledger.Amount {
	l.calls.Add(1)
	time.Sleep(l.read * time.Duration((len(payers)+31)/32))
	return slices.Repeat([]ledger.Amount{1 << 40}, len(payers))
}

func (l *slowLedger) Inclusions(count int, _ func(int) (wire.Hash, uint64)) []query.Inclusion {
	if l.final.Load() {
		return slices.Repeat([]query.Inclusion{{Height: 1, Final: true}}, count)
	}
	return make([]query.Inclusion, count)
}
func (l *slowLedger) FinalTimeMs() uint64 { return startMs }

// signedByMany gives each transfer a payer of its own, but for one in eight, which are of four busy ones.
func signedByMany(count int) []ledger.Transfer {
	transfers := make([]ledger.Transfer, count)
	inParallel(slices.Collect(slices.Chunk(transfers, 1024)), func(chunk int, some []ledger.Transfer) {
		for i := range some {
			number, seed := uint64(1024*chunk+i), [ed25519.SeedSize]byte{}
			if binary.BigEndian.PutUint64(seed[:], number); number%8 == 0 {
				binary.BigEndian.PutUint64(seed[:], number%32)
			}
			some[i] = ledger.Transfer{Amount: ledger.Amount(1 + number), Fee: 1, ExpiresAtMs: startMs + 600_000}
			binary.BigEndian.PutUint64(some[i].Payee[8:], number*number%50_000)
			some[i].Sign(wire.Hash{1}, ed25519.NewKeyFromSeed(seed[:]))
		}
	})
	return transfers
}

func inParallel(batches [][]ledger.Transfer, do func(int, []ledger.Transfer)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := int(next.Add(1) - 1); i < len(batches); i = int(next.Add(1) - 1) {
				do(i, batches[i])
			}
		})
	}
	workers.Wait()
}

func (p *Pool) submitAndSync(transfers []ledger.Transfer) error {
	pointers := make([]*ledger.Transfer, len(transfers))
	for i := range transfers {
		pointers[i] = &transfers[i]
	}
	checked, errs := p.CheckAll(pointers)
	if err := errors.Join(errs...); err != nil {
		return err
	}
	return errors.Join(errors.Join(p.SubmitAll(0, checked)...), p.Sync(checked[len(checked)-1].id))
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkFlow gives the figures of journal/admission-in-batches.md. Transfers come in batches of 512, are listed for a
// builder, leave in a block, and are reviewed. Its times are for one transfer, and include the signature.
func BenchmarkFlow(b *testing.B) {
	const blockSize = 32_768
	transfers := signedByMany(8 * blockSize)
	relay := func(p *Pool, some []ledger.Transfer) error { return errors.Join(p.AddRemote(some)...) }
	for _, c := range []struct {
		name string
		take func(*Pool, []ledger.Transfer) error
		read time.Duration
	}{
		{"signatures alone", func(p *Pool, some []ledger.Transfer) error {
			var batch ledger.SignatureBatch
			for i := range some {
				batch.Add(&some[i], some[i].ID(p.config.ChainID))
			}
			batch.Verify()
			return nil
		}, 0},
		{"relayed", relay, 0}, {"clients'", (*Pool).submitAndSync, 0}, {"relayed, reads of 3 ms", relay, 3 * time.Millisecond},
	} {
		b.Run(c.name, func(b *testing.B) {
			var used, admitting, listing, including time.Duration
			for b.Loop() {
				p, chain := newBench(b, 200_000, vfs.NewMem()), &slowLedger{read: c.read}
				p.config.Dir, p.config.Version = b.TempDir(), ledger.NewestVersion
				p.open(p.config, vfs.Default)
				p.ledger = chain
				before := processorTime()
				for arrivals := range slices.Chunk(transfers, blockSize) {
					began := time.Now()
					inParallel(slices.Collect(slices.Chunk(arrivals, 512)), func(_ int, some []ledger.Transfer) {
						if err := c.take(p.Pool, some); err != nil {
							b.Error(err)
						}
					})
					admitting += time.Since(began)
					p.TakeOutbox()
					block := blocktree.Contents{Block: &ledger.Block{Header: ledger.Header{TimeMs: p.nowMs}}, IDs: make([]wire.Hash, 0, blockSize)}
					body := make([]ledger.Transfer, 0, blockSize)
					began = time.Now()
					for id, transfer := range p.Candidates(p.nowMs) {
						block.IDs, body = append(block.IDs, id), append(body, *transfer)
					}
					listing, block.Block.Body.Transfers, began = listing+time.Since(began), body, time.Now()
					p.HeadMoved(nil, []blocktree.Contents{block})
					including += time.Since(began)
					chain.final.Store(true)
					p.tick()
					chain.final.Store(false)
				}
				for chain.final.Store(true); p.kept.byID.count > 0; {
					p.tick()
				}
				if used += processorTime() - before; p.Len() > 0 {
					b.Errorf("%d still wait", p.Len())
				}
			}
			each := func(d time.Duration) float64 { return float64(d.Nanoseconds()) / 1000 / float64(b.N*len(transfers)) }
			b.ReportMetric(each(used), "cpu-µs")
			b.ReportMetric(each(listing), "listing-µs")
			b.ReportMetric(each(including), "including-µs")
			b.ReportMetric(1e6/each(admitting), "admitted/s")
		})
	}
}

func TestABatchReadsAllItsPayersInOneCall(t *testing.T) {
	transfers := signedByMany(2 * lockedAtOnce)
	b, chain := newBench(t, len(transfers), vfs.NewMem()), &slowLedger{}
	b.ledger = chain
	err := errors.Join(errors.Join(b.AddRemote(transfers[:lockedAtOnce])...), b.submitAndSync(transfers[lockedAtOnce:]))
	if err != nil || chain.calls.Load() != 2 || b.Len() != len(transfers) {
		t.Errorf("%d wait after %d calls: %v", b.Len(), chain.calls.Load(), err)
	}
}

// busyLedger makes a block during every read, as happens on a slow disk.
type busyLedger struct {
	Ledger
	during func()
}

func (l busyLedger) TipBalances(payers []ledger.Address, proved bool) []ledger.Amount {
	defer l.during()
	return l.Ledger.TipBalances(payers, proved)
}

func TestReadsThatAlwaysOutlastABlockStillEndAndVouchOnlyForWhatIsLeft(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	rich, drained, empty := b.signed(1, nil), b.signed(2, nil), b.signed(3, nil)
	drain := b.signed(2, func(t *ledger.Transfer) { t.Amount = 999_999 })
	b.balances[empty.Payer] = 0
	b.ledger = busyLedger{b, func() {
		if b.balances[drain.Payer] = 0; b.chain[b.id(drain)] {
			b.mine()
		} else {
			b.mine(drain)
		}
	}}
	if errs := b.AddRemote([]ledger.Transfer{rich, drained, empty}); errs[0] != nil || !errors.Is(errs[1], ErrUnfunded) || !errors.Is(errs[2], ErrUnfunded) {
		t.Error(errs)
	}
}

// liveLedger is a chain that can be read while it grows. Each account begins with enough for one fee, or else for many.
type liveLedger struct {
	slowLedger
	mu       sync.Mutex
	spent    map[ledger.Address]ledger.Amount
	included map[wire.Hash]bool
}

func (l *liveLedger) balance(address ledger.Address) ledger.Amount {
	opening := ledger.Amount(1 + 1000*int(address[0]%2))
	return opening - min(opening, l.spent[address])
}

func (l *liveLedger) TipBalances(payers []ledger.Address, _ bool) (balances []ledger.Amount) {
	defer runtime.Gosched()
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, payer := range payers {
		balances = append(balances, l.balance(payer))
	}
	return balances
}

func (l *liveLedger) Inclusions(count int, transfer func(int) (wire.Hash, uint64)) []query.Inclusion {
	l.mu.Lock()
	defer l.mu.Unlock()
	found := make([]query.Inclusion, count)
	for i := range found {
		if id, _ := transfer(i); l.included[id] {
			found[i] = query.Inclusion{Height: 1, Final: true}
		}
	}
	return found
}

// Every transfer comes from a client and from two peers, while blocks are built and the upkeep runs.
func TestBatchesThatRaceWithBlocksAreEachPaidOnceAndLeaveNothing(t *testing.T) {
	b := newBench(t, 200_000, vfs.NewMem())
	chain := &liveLedger{spent: map[ledger.Address]ledger.Amount{}, included: map[wire.Hash]bool{}}
	b.ledger = chain
	transfers := slices.DeleteFunc(signedByMany(12*lockedAtOnce), func(t ledger.Transfer) bool { return (t.Amount-1)%8 == 0 })
	makeBlock := func() {
		var body []ledger.Transfer
		for id, transfer := range b.Candidates(b.nowMs) {
			if chain.mu.Lock(); chain.included[id] {
				t.Errorf("%s waits behind its block", id.Short())
			}
			chain.included[id], body = true, append(body, *transfer)
			chain.spent[transfer.Payer] += transfer.Amount + transfer.Fee
			chain.mu.Unlock()
		}
		b.HeadMoved(nil, b.block(body...))
	}
	var senders, keeper sync.WaitGroup
	var sent atomic.Bool
	for sender := range 3 {
		senders.Go(func() {
			inParallel(slices.Collect(slices.Chunk(transfers, 300+400*sender)), func(_ int, some []ledger.Transfer) {
				if sender > 0 {
					b.AddRemote(some)
				} else if err := b.submitAndSync(some); err != nil && !errors.Is(err, ErrUnfunded) {
					t.Error(err)
				}
			})
		})
	}
	for _, work := range []func(){makeBlock, func() { _ = b.upkeep(); b.Offers(false) }} {
		keeper.Go(func() {
			for !sent.Load() {
				work()
			}
		})
	}
	senders.Wait()
	sent.Store(true)
	keeper.Wait()
	makeBlock()
	if b.wantKept(0); len(chain.included) != len(transfers) || b.Len() != 0 {
		t.Errorf("%d of %d were paid, and %d wait", len(chain.included), len(transfers), b.Len())
	}
}
