package chain_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/execution/archive/runs"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/disk/disktest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var (
	flips    = flag.Int("flips", 21, "how many bits to flip, one at a time")
	failures = flag.Int("failures", 8, "how many operations of the disk to fail, one at a time")
	backups  = flag.Int("backups", 4, "how many backups to take of a running engine")
)

const (
	// pastBlockMs spreads a short chain over several segments of the index of ids.
	pastBlockMs   = 4 * 60 * 1000
	pastTransfers = 12
	pastLogBytes  = 8 << 10
)

// withSmallRuns puts all but the last blocks of a short chain in files.
func withSmallRuns(c *chain.Config) { c.RunSizes = runs.Sizes{TableEntriesMax: 128, TableBlocksMax: 4} }

// past is a finalized chain, and a node whose store has its blocks in every kind of file.
type past struct {
	*chaintest.Node
	fs       *vfs.MemFS
	settings *network.Handoff
	blocks   []*ledger.Block // By height.
}

func newPast(t *testing.T, payloads int) *past {
	t.Helper()
	p := &past{fs: vfs.NewCrashableMem(), settings: chaintest.ThresholdAt(1)}
	var err error
	p.Node, err = chaintest.NewNetwork(t).Open(p.fs, p.settings, func(c *chain.Config) { c.StateLogBytes = pastLogBytes }, withSmallRuns)
	if err != nil {
		t.Fatal(err)
	}
	p.blocks = []*ledger.Block{p.GenesisBlock(), p.Mine(p.GenesisBlock())}
	for range payloads {
		p.grow(t)
	}
	return p
}

// grow adds a block that pays the same accounts as the block eight before it. Later blocks thus write every
// balance again, and the state root cannot show that a stretch of earlier ones has been lost.
func (p *past) grow(t *testing.T) {
	t.Helper()
	parent, transfers := chaintest.Last(p.blocks), make([]ledger.Transfer, pastTransfers)
	for i := range transfers {
		transfers[i] = p.Network.Sign(i%chaintest.Payers, ledger.Transfer{
			Payee:  ledger.Address(wire.Sum("payee", fmt.Append(nil, len(p.blocks)%8, " ", i))),
			Amount: 1, Fee: 1, ExpiresAtMs: parent.Header.TimeMs + ledger.LifetimeMaxMs,
		})
	}
	block, err := p.Build(builder.Request{
		Kind: ledger.KindStaked, Version: ledger.NewestVersion, Parent: parent.Header.Hash(), TimeMs: parent.Header.TimeMs + pastBlockMs,
		FeeAccount: p.Network.Address(0), Candidates: transfers,
	})
	if err != nil {
		t.Fatal(err)
	}
	p.Take(block)
	p.MustFollow(block, block)
	if p.blocks = append(p.blocks, block); len(p.blocks)%12 == 0 {
		if err := errors.Join(p.SettleIndex(), p.DB.Flush()); err != nil {
			t.Fatal(err)
		}
	}
}

// survivor is a node that has started on some copy of the past's store.
type survivor struct {
	*chaintest.Node
	past *past
}

func (p *past) start(fs vfs.FS, fatal func(error), use func(*survivor) error) error {
	config := chain.StoreConfig("engine")
	config.FS, config.CacheBytes, config.MemtableBytes, config.Fatal = fs, 1<<20, 256<<10, fatal
	db, err := disk.Open(config)
	if err != nil {
		return err
	}
	// A life that was ended from another goroutine runs on for a while, and must not move the next one's clock.
	net := p.Network.WithOwnClock()
	settings := chain.Config{
		DB: db, Network: &network.File{Genesis: p.Network.Genesis, Handoff: p.settings}, StateLogBytes: pastLogBytes,
		Clock:    clock.Steady(func() time.Time { return time.UnixMilli(int64(net.NowMs.Load())) }),
		Verified: chain.Unchecked,
	}
	withSmallRuns(&settings)
	c, err := chain.Open(context.Background(), settings)
	if err == nil {
		err = use(&survivor{Node: &chaintest.Node{Chain: c, Network: net, DB: db}, past: p})
		c.Close()
	}
	return errors.Join(err, db.Close())
}

// judge lets a node catch up, as it must if its disk is old, and then asks it about everything.
func (p *past) judge(fs vfs.FS, fatal func(error)) error {
	return p.start(fs, fatal, func(s *survivor) error {
		// The first compaction must get past any damaged blocks that nobody has noticed yet.
		compact := func() error { return s.DB.Explain(s.DB.Compact(context.Background(), []byte{0}, []byte{0xFF}, false)) }
		for _, step := range []func() error{s.catchUp, compact, s.checkBlocks, s.checkTransfers, s.checkIndexes} {
			if err := step(); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *survivor) catchUp() error {
	blocks := s.past.blocks
	for _, block := range blocks[s.Head().Height+1:] {
		if err := s.Import(block); err != nil {
			return fmt.Errorf("it refuses a good block: %w", err)
		}
	}
	last := chaintest.Last(blocks)
	return s.Follow(last, last)
}

// checkBlocks also plays the peer that supplies a damaged block.
func (s *survivor) checkBlocks() error {
	for height, want := range s.past.blocks {
		got, _, err := s.BlockAt(uint64(height))
		if errors.Is(err, readiness.ErrSyncing) && slices.Contains(s.Damaged(), want.Header) && s.Repair(want) == nil {
			got, _, err = s.BlockAt(uint64(height))
		}
		if err != nil || !bytes.Equal(wire.MustMarshal(got), wire.MustMarshal(want)) {
			return fmt.Errorf("it does not give block %d: %v", height, err) //nolint:errorlint // No error is an excuse.
		}
	}
	return nil
}

func (s *survivor) checkTransfers() error {
	var all []ledger.Transfer
	for _, block := range s.past.blocks {
		for _, transfer := range block.Body.Transfers {
			fate, err := s.TransferStatus(transfer.ID(s.ChainID()), transfer.ExpiresAtMs)
			if err != nil || fate.Block == nil || fate.Block.Header != block.Header || !fate.Final() {
				return fmt.Errorf("it says %+v (%v) of a transfer in block %s", fate, err, block.Header.Ref()) //nolint:errorlint
			}
			all = append(all, transfer)
		}
	}
	head := s.Head()
	next, err := s.Build(builder.Request{Kind: ledger.KindStaked, Version: ledger.NewestVersion, Parent: head.Hash(), TimeMs: head.TimeMs + 1, Candidates: all})
	if err == nil && len(next.Body.Transfers) > 0 {
		return fmt.Errorf("it would apply %d transfers again", len(next.Body.Transfers))
	}
	return err
}

// checkIndexes lets the node say that it is syncing, but only until it has rebuilt what the question found damaged.
func (s *survivor) checkIndexes() error {
	for _, check := range []func() error{s.checkIDs, s.checkAccounts} {
		err := check()
		if err != nil && strings.Contains(err.Error(), runs.ErrRebuilding.Error()) {
			err = errors.Join(s.SettleIndex(), check())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkIDs asks about every transfer by its id alone. It reports a wrong answer in preference to none.
func (s *survivor) checkIDs() (unanswered error) {
	for _, block := range s.past.blocks {
		for _, id := range block.Body.IDs(s.ChainID()) {
			fate, err := s.TransferStatus(id, 0)
			if errors.Is(err, readiness.ErrSyncing) {
				unanswered = err
			} else if err != nil || fate.Block == nil || fate.Block.Header != block.Header {
				return fmt.Errorf("by its id alone, it says %+v (%v) of a transfer in block %s", fate, err, block.Header.Ref()) //nolint:errorlint
			}
		}
	}
	return unanswered
}

// checkAccounts works out one payee's history from the blocks, and has all the rest hashed.
func (s *survivor) checkAccounts() error {
	payee, paid := s.past.blocks[2].Body.Transfers[0].Payee, 0
	for height, block := range s.past.blocks {
		if slices.Contains(block.Accounts(), payee) {
			paid++
		}
		if balance, _, err := s.BalanceAt(uint64(height), payee); err != nil || balance != ledger.Amount(paid) {
			return fmt.Errorf("it gives a balance of %d (%v) at height %d, for %d", balance, err, height, paid) //nolint:errorlint
		}
	}
	if page, err := s.Feed(query.FeedQuery{Accounts: []ledger.Address{payee}, CountMax: 1000}); err != nil || len(page.Entries) != paid {
		return fmt.Errorf("its feed has %d entries (%v), for %d", len(page.Entries), err, paid) //nolint:errorlint
	}
	audit, err := s.Audit(context.Background())
	if err == nil && audit.Root != s.past.State().Committed().Root() {
		return fmt.Errorf("its accounts hash to %s", audit.Root)
	}
	return err
}

func TestWithAnyBitFlippedAnEngineIsRightOrStopsWithTheRemedy(t *testing.T) {
	// Just past a power of two, all that a start reads of the accumulator of ancestors is in the newest log.
	p := newPast(t, 64)
	p.Close()
	if kinds := disktest.Files(t, p.fs, "engine"); len(kinds) != 7 {
		t.Fatalf("the store should have tables, blobs, rows, runs, logs, a manifest and options, and has %v", kinds)
	}
	disktest.FlipEach(t, p.fs, "engine", *flips, p.judge, ".blob", disk.RunSuffix)
}

func TestATransferThatHasLostItsRowIsNeverTakenForAbsent(t *testing.T) {
	p := newPast(t, 56)
	p.Close()
	// The replay guard would miss one of these, and the other would be called expired.
	for _, block := range []*ledger.Block{chaintest.Last(p.blocks), p.blocks[3]} {
		fs, id := disktest.Copy(p.fs), block.Body.IDs(p.Network.ChainID)[0]
		err := p.start(fs, nil, func(s *survivor) error {
			rows, err := s.DB.NewIter(&pebble.IterOptions{LowerBound: []byte("E"), UpperBound: []byte("F")})
			for more := rows.First(); more; more = rows.Next() {
				if bytes.HasSuffix(rows.Key(), id[:]) {
					err = errors.Join(err, s.DB.Delete(rows.Key(), pebble.Sync))
				}
			}
			return errors.Join(err, rows.Close())
		})
		if err != nil {
			t.Fatal(err)
		}
		if err := disktest.Run(func(fatal func(error)) error { return p.judge(fs, fatal) }); !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("without a row of block %s: %v", block.Header.Ref(), err)
		}
	}
}

func TestLostRunsAreRebuiltAndMeanwhileNothingIsCalledAbsent(t *testing.T) {
	p := newPast(t, 64)
	p.Close()
	for _, path := range disktest.Files(t, p.fs, "engine")[disk.RunSuffix] {
		check(t, p.fs.Remove(path))
	}
	check(t, p.start(p.fs, nil, func(s *survivor) error {
		check(t, s.catchUp())
		_, unknown := s.TransferStatus(wire.Hash{1}, 0)
		_, feed := s.Feed(query.FeedQuery{Accounts: []ledger.Address{{1}}, CountMax: 1})
		_, _, balance := s.BalanceAt(1, ledger.Address{1})
		for _, err := range []error{unknown, feed, balance, s.checkIDs()} {
			wantError(t, err, readiness.ErrSyncing)
		}
		// The replay guard, and whoever knows a transfer's expiry, need no run.
		return errors.Join(s.checkTransfers(), s.SettleIndex(), s.checkIDs(), s.checkAccounts())
	}))
}

func calledBy(function string) bool { return bytes.Contains(debug.Stack(), []byte(function)) }

func TestOneFailedOperationOfTheDiskLosesNothingFinal(t *testing.T) {
	p := newPast(t, 24)
	p.Close()
	saved, height := disktest.Copy(p.fs), chaintest.Last(p.blocks).Header.Height
	p.Node = p.Restart(p.settings, withSmallRuns)
	for range 6 {
		p.grow(t)
	}
	// live fails one operation, and returns the disk, how many there were, and the height that it called final.
	live := func(nth int64) (*vfs.MemFS, int64, uint64) {
		var count atomic.Int64
		var wroteTable atomic.Bool
		var final atomic.Uint64
		final.Store(height)
		memory := disktest.Copy(saved)
		fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
				wroteTable.Store(true)
			}
			// Pebble may panic on another goroutine if it cannot move a marker, or if its Open fails after it has
			// written a table. That ends a node as it should, but would end this test too.
			if count.Add(1) != nth || calledBy("atomicfs.(*Marker).Move") || wroteTable.Load() && calledBy("pebble/v2.Open(") {
				return nil
			}
			return syscall.EIO
		}))
		err := disktest.Run(func(fatal func(error)) error {
			return p.start(fs, fatal, func(s *survivor) error {
				if err := s.catchUp(); err != nil {
					return err
				}
				final.Store(s.Status().Finalized.Height)
				return errors.Join(s.checkBlocks(), s.checkTransfers(), s.checkIndexes())
			})
		})
		if err != nil && !strings.Contains(err.Error(), syscall.EIO.Error()) {
			t.Errorf("when operation %d fails: %v", nth, err)
		}
		return memory.CrashClone(vfs.CrashCloneCfg{}), count.Load(), final.Load()
	}
	_, operations, _ := live(0)
	t.Logf("a life has %d operations", operations)
	for nth, step := int64(1), max(1, operations/int64(*failures)); nth <= operations; nth += step {
		fs, _, final := live(nth)
		err := disktest.Run(func(fatal func(error)) error {
			return p.start(fs, fatal, func(s *survivor) error {
				if at := s.Status().Finalized; at == nil || at.Height < final {
					return fmt.Errorf("it has lost finalized block %d", final)
				}
				return errors.Join(s.catchUp(), s.checkTransfers())
			})
		})
		if err != nil {
			t.Errorf("at the start after operation %d failed: %v", nth, err)
		}
	}
}

// A backup lists the folder, and then copies its files in any order while the node runs on.
func TestABackupOfARunningEngineIsRefusedOrRight(t *testing.T) {
	p, random := newPast(t, 12), rand.New(rand.NewPCG(1, 2))
	for i := range *backups {
		if i%8 == 7 {
			p = newPast(t, 12)
		}
		backup := vfs.NewMem()
		names, err := p.fs.List("engine")
		if err := errors.Join(err, backup.MkdirAll("engine", 0o700)); err != nil {
			t.Fatal(err)
		}
		slices.Sort(names)
		random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		blocks := random.IntN(12)
		for _, name := range names {
			if random.IntN(len(names)) < blocks {
				p.grow(t)
			}
			if name != "staging" {
				_ = vfs.CopyAcrossFS(p.fs, "engine/"+name, backup, "engine/"+name) // It may have gone.
			}
		}
		err = disktest.Run(func(fatal func(error)) error { return p.judge(backup, fatal) })
		if err != nil && !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("backup %d: %v", i, err)
		}
	}
}

func TestABlockIsFinalizedWhileAnOldBalanceWaitsForTheDisk(t *testing.T) {
	p := newPast(t, 38)
	p.Close()
	var armed atomic.Bool
	reading, release := make(chan struct{}), make(chan struct{})
	slow := errorfs.Wrap(p.fs, errorfs.InjectorFunc(func(errorfs.Op) error {
		if armed.Load() && calledBy(".Touches") && armed.CompareAndSwap(true, false) {
			close(reading)
			<-release
		}
		return nil
	}))
	var err error
	if p.Node, err = p.Network.Open(slow, p.settings, withSmallRuns); err != nil {
		t.Fatal(err)
	}
	p.MustFollow(chaintest.Last(p.blocks), chaintest.Last(p.blocks))
	armed.Store(true)
	// The block that is finalized meanwhile is the first to pay this account.
	payee, balance := ledger.Address{0x80}, make(chan error)
	go func() {
		amount, _, err := p.BalanceAt(1, payee)
		if amount != 0 {
			err = fmt.Errorf("the old balance is %d", amount)
		}
		balance <- err
	}()
	select {
	case <-reading:
	case err := <-balance:
		t.Fatalf("the balance came without a read of the disk (%v)", err)
	}
	err = disktest.Run(func(func(error)) error {
		parent := chaintest.Last(p.blocks)
		block := p.Propose(parent, p.Network.Sign(0, ledger.Transfer{Payee: payee, Amount: 5, Fee: 1, ExpiresAtMs: parent.Header.TimeMs + 5000}))
		return p.Follow(block, block)
	})
	close(release)
	if err := errors.Join(err, <-balance); err != nil {
		t.Fatal(err)
	}
}
