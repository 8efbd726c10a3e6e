package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/lab/pagecache"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// blocksAheadMax is how far checking signatures may run ahead of executing, as in a range sync.
const blocksAheadMax = 4

const (
	// admittedAtOnce is about what a mempool gets from its peers in one beat, at 10,000 transfers a second.
	admittedAtOnce = 500
	// coldBytesMin takes the files that memory could not hold. Those of a slice are as large as the whole state's.
	coldBytesMin = 16 << 20
)

// ImportOptions describe a run of [Import].
type ImportOptions struct {
	// Dir keeps the state and the blocks, for later runs to use again. If it is empty,
	// they are made in a temporary directory and deleted.
	Dir            string
	StateBytes     uint64
	Blocks         int
	BlockTransfers int
	Seed           uint64
	// SliceOfBytes, if it is more than StateBytes, makes the state a [slice] of one that large.
	SliceOfBytes uint64
	// Admit has a block's payers read before it comes, as a following node's mempool does.
	Admit bool
	// Build has the engine make each block from its transfers, as a proposer does, before it imports it.
	Build bool
	// Cold drops the large files from the system's cache before each block, and before its payers are read.
	Cold bool
	// AgedAccounts is how many changes the store has seen before the first block.
	AgedAccounts uint64
	// AgedRate is the transfers a second that the chain has carried for the hour before the first block.
	AgedRate int
	// Cores limits the timed part. Preparing and checking use the whole machine.
	Cores int
	// Profile, unless it is nil, receives a CPU profile of the timed part.
	Profile io.Writer
	Logger  *slog.Logger
}

// ImportResult is what [Import] measured.
type ImportResult struct {
	TransfersPerS    float64 `json:"transfers_per_s"`
	CPUUsPerTransfer float64 `json:"cpu_us_per_transfer"`
	// ImportUsPerTransfer is the wall time of building or executing, and of committing, which no other block can share.
	ImportUsPerTransfer float64 `json:"import_us_per_transfer"`
	// WrittenPerTransfer is the bytes written to files, and KeptPerTransfer is how much the history has grown.
	WrittenPerTransfer float64 `json:"written_per_transfer"`
	KeptPerTransfer    float64 `json:"kept_per_transfer"`
	// StateBytes is the size of the store before the first block.
	StateBytes      uint64 `json:"state_bytes"`
	Accounts        uint64 `json:"accounts"`
	AccountsTouched int    `json:"accounts_touched"`
	Transfers       int    `json:"transfers"`
	Declined        int    `json:"declined"`
	Cores           int    `json:"cores"`
	Seed            uint64 `json:"seed"`
	// RestartS is the time to open the store and the chain again after the last block.
	RestartS float64 `json:"restart_s"`
	// ResidentBytes is the process's highest resident memory after any block, or zero where
	// that is unknown. It includes leftovers of preparing, unless the workload was kept.
	ResidentBytes uint64 `json:"resident_bytes"`
}

// Import times an engine that imports blocks which it has never seen, from their
// encoding to the last fsync: hashes, signatures, replay guard, execution, state
// root, history and indexes.
func Import(ctx context.Context, options ImportOptions) (result ImportResult, err error) {
	if options.Blocks < 1 || options.Cores < 1 || options.BlockTransfers < 1 || options.BlockTransfers > ledger.TransfersMax {
		return result, fmt.Errorf("ask for at least one block and one core, and 1 to %d transfers a block", ledger.TransfersMax)
	}
	if options.AgedRate < 0 || options.AgedRate > ledger.TransfersMax {
		return result, fmt.Errorf("ask for an aged rate of 0 to %d transfers a second", ledger.TransfersMax)
	}
	if options.Dir == "" {
		if options.Dir, err = os.MkdirTemp("", "larchmont-bench-"); err != nil {
			return result, err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(options.Dir)) }()
	}
	w, err := prepare(ctx, options)
	if err != nil {
		return result, fmt.Errorf("prepare the workload: %w", err)
	}
	result = ImportResult{Transfers: options.Blocks * options.BlockTransfers, Cores: options.Cores, Seed: options.Seed}
	err = w.withClone(func(dir string) error {
		if err := w.age(ctx, dir, options.AgedAccounts, rand.New(rand.NewPCG(options.Seed, 1))); err != nil {
			return fmt.Errorf("age the state: %w", err)
		}
		options.Logger.Info("importing", "transfers", result.Transfers, "cores", options.Cores)
		if err := w.measure(ctx, dir, options, &result); err != nil {
			return err
		}
		options.Logger.Info("checking the answers")
		return w.withEngine(ctx, dir, func(e *engine) error { return w.verify(ctx, e, &result) })
	})
	return result, err
}

func (w *workload) measure(ctx context.Context, dir string, options ImportOptions, result *ImportResult) error {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(options.Cores))
	debug.FreeOSMemory()
	err := w.withEngine(ctx, dir, func(e *engine) error {
		result.StateBytes = e.db.Metrics().DiskSpaceUsage() + e.chain.State().Bytes()
		if options.Profile != nil {
			if err := pprof.StartCPUProfile(options.Profile); err != nil {
				return err
			}
			defer pprof.StopCPUProfile()
		}
		history := e.chain.Footprint().HistoryBytes
		start, startCPU, written := time.Now(), processCPU(), writtenBytes()
		err := w.feed(ctx, e, func(checked *chain.Checked) error {
			if err := beforeBlock(e, dir, options, checked.Block); err != nil {
				return err
			}
			began := time.Now()
			err := take(e.chain, checked, options.Build)
			result.ImportUsPerTransfer += float64(time.Since(began).Microseconds()) / float64(result.Transfers)
			result.ResidentBytes = max(result.ResidentBytes, residentBytes())
			return err
		})
		result.TransfersPerS = float64(result.Transfers) / time.Since(start).Seconds()
		result.CPUUsPerTransfer = float64((processCPU() - startCPU).Microseconds()) / float64(result.Transfers)
		result.WrittenPerTransfer = float64(writtenBytes()-written) / float64(result.Transfers)
		err = errors.Join(err, e.db.Flush())
		result.KeptPerTransfer = (float64(e.chain.Footprint().HistoryBytes) - float64(history)) / float64(result.Transfers)
		return err
	})
	if err != nil {
		return err
	}
	start := time.Now()
	return w.withEngine(ctx, dir, func(*engine) error {
		result.RestartS = time.Since(start).Seconds()
		return nil
	})
}

func take(c *chain.Chain, checked *chain.Checked, build bool) error {
	if header := checked.Block.Header; build {
		built, err := c.Build(builder.Request{
			Parent: header.Parent, TimeMs: header.TimeMs, FeeAccount: header.FeeAccount,
			Waiting: func(yield func(wire.Hash, *ledger.Transfer) bool) {
				for i := 0; i < len(checked.IDs) && yield(checked.IDs[i], &checked.Block.Body.Transfers[i]); {
					i++
				}
			},
		})
		if err != nil {
			return err
		} else if built.Header.StateRoot != header.StateRoot {
			return fmt.Errorf("block %s was built with another state root", header.Ref())
		}
	}
	return c.ImportChecked(checked)
}

func beforeBlock(e *engine, dir string, options ImportOptions, block *ledger.Block) error {
	if options.Cold {
		if err := pagecache.Evict(dir, coldBytesMin); err != nil {
			return fmt.Errorf("cold files cannot be played on this machine: %w", err)
		}
	}
	if !options.Admit {
		return nil
	}
	for transfers := range slices.Chunk(block.Body.Transfers, admittedAtOnce) {
		payers := make([]ledger.Address, len(transfers))
		for i := range transfers {
			payers[i] = transfers[i].Payer
		}
		e.chain.TipBalances(payers, false)
	}
	return nil
}

func (w *workload) feed(ctx context.Context, e *engine, use func(*chain.Checked) error) error {
	group, ctx := errgroup.WithContext(ctx)
	queue := make(chan chan *chain.Checked, blocksAheadMax)
	group.Go(func() error {
		defer close(queue)
		for height := 1; height <= w.blocks; height++ {
			done := make(chan *chain.Checked, 1)
			select {
			case queue <- done:
			case <-ctx.Done():
				return ctx.Err()
			}
			group.Go(func() error {
				defer close(done)
				block, err := w.block(height)
				if err != nil {
					return err
				}
				checked, err := e.chain.CheckAhead(block)
				done <- checked
				return err
			})
		}
		return nil
	})
	group.Go(func() error {
		for done := range queue {
			checked := <-done
			if checked == nil {
				return nil // Its check reports why.
			}
			if err := use(checked); err != nil {
				return err
			}
		}
		return e.db.Sync()
	})
	return group.Wait()
}

// verify checks what a reopened store holds.
func (w *workload) verify(ctx context.Context, e *engine, result *ImportResult) error {
	want := newReplay(&w.opening.Genesis)
	var last *ledger.Block
	for height := 1; height <= w.blocks; height++ {
		var err error
		if last, err = w.block(height); err != nil {
			return err
		}
		if err := want.block(last); err != nil {
			return err
		}
	}
	if head := e.chain.Head(); head != last.Header {
		return fmt.Errorf("the head is %s, not %s", head.Ref(), last.Header.Ref())
	}
	result.AccountsTouched, result.Declined = len(want.touched), want.declined

	var err error
	result.Accounts, err = e.audit(ctx, want, w.file.Genesis.Supply())
	return err
}

// audit compares the tip's accounts with a replay, and its root with a full recomputation.
func (e *engine) audit(ctx context.Context, want *replay, supply ledger.Amount) (accounts uint64, err error) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	group.Go(func() error {
		audit, err := e.chain.Audit(ctx)
		accounts = audit.Accounts
		if expected := (state.Audit{Root: e.chain.State().Committed().Root(), Accounts: audit.Accounts, Supply: supply}); err == nil && audit != expected {
			err = fmt.Errorf("a full recomputation gives %+v, not %+v", audit, expected)
		}
		return errors.Join(err, e.chain.CheckState())
	})
	for address, balance := range want.touched {
		group.Go(func() error {
			if found := e.chain.TipBalance(address); found != balance {
				return fmt.Errorf("%s holds %s, not %s", address, found, balance)
			}
			return ctx.Err()
		})
	}
	err = group.Wait()
	return accounts, err
}
