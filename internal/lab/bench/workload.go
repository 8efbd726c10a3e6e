package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const importPayersMax = 1 << 18

// workload is a directory with a network file, a store at genesis, and a file for each block.
type workload struct {
	dir    string
	blocks int
	// agedRate, unless zero, makes the store begin after an hour at that rate. Heights here count from there.
	agedRate int
	// opening has the balances of a whole state. file is the same, or names the state that is a slice of them.
	opening, file *network.File
	within        slice
}

func (w *workload) genesisDir() string { return filepath.Join(w.dir, "genesis") }

func (w *workload) networkPath() string { return filepath.Join(w.dir, "network.json") }

func (w *workload) openingPath() string { return filepath.Join(w.dir, "opening.json") }

func (w *workload) blockPath(height int) string {
	return filepath.Join(w.dir, fmt.Sprintf("block-%d.ssz", height))
}

// prepare finds the workload that options describe, or makes it.
func prepare(ctx context.Context, options ImportOptions) (*workload, error) {
	name := fmt.Sprintf("import-%d-%dx%d-seed%d", options.StateBytes, options.Blocks, options.BlockTransfers, options.Seed)
	if options.AgedRate > 0 {
		name += fmt.Sprint("-aged", options.AgedRate)
	}
	within := sliceOf(options.StateBytes, options.SliceOfBytes)
	if within != wholeState {
		name += fmt.Sprint("-of", options.SliceOfBytes)
	}
	w := &workload{dir: filepath.Join(options.Dir, name), blocks: options.Blocks, agedRate: options.AgedRate, within: within}
	var err error
	if w.file, err = readNetwork(w.networkPath()); errors.Is(err, fs.ErrNotExist) {
		return w, w.make(ctx, options)
	} else if err == nil {
		w.opening, err = readNetwork(w.openingPath())
	}
	if err != nil {
		return nil, err
	}
	return w, w.buildGenesis(ctx)
}

func readNetwork(path string) (*network.File, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return network.Parse(encoded)
}

func writeNetwork(path string, file *network.File) error {
	encoded, err := file.Encode()
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o600)
}

// buildGenesis does nothing if the store is there. Unless it is a slice, deleting it times another layout on the same blocks.
func (w *workload) buildGenesis(ctx context.Context) error {
	config := chain.Config{Network: w.file, Verified: chain.Unchecked}
	return withEngine(ctx, w.genesisDir(), config, func(e *engine) error {
		if err := w.installSlice(ctx, e.chain); err != nil {
			return err
		}
		return ageReplayGuard(ctx, e.chain, w.opening.Genesis.Accounts[0].Address, w.agedRate)
	})
}

// make writes the network file last, so that its presence says the rest is whole.
func (w *workload) make(ctx context.Context, options ImportOptions) error {
	if err := errors.Join(os.RemoveAll(w.dir), os.MkdirAll(w.dir, 0o700)); err != nil {
		return err
	}
	traffic := newTraffic(max(options.StateBytes, options.SliceOfBytes), importPayersMax, w.within)
	if w.opening, w.file = traffic.file, traffic.file; w.agedRate > 0 {
		w.file.Genesis.BlockTimeMs = agedBlockTimeMs
	}
	options.Logger.Info("building the state", "accounts", traffic.fillers+uint64(len(traffic.payers)))
	if w.within != wholeState {
		named, err := w.within.write(w.statePath(), &w.opening.Genesis)
		if err != nil {
			return err
		}
		w.file = &network.File{Genesis: w.opening.Genesis}
		w.file.Genesis.State, w.file.Genesis.Accounts, w.file.Genesis.Filler = named, nil, network.Filler{}
	}
	traffic.chainID = w.file.ChainID()
	if err := w.buildGenesis(ctx); err != nil {
		return err
	}
	options.Logger.Info("signing transfers and mining blocks", "blocks", options.Blocks)
	random := rand.New(rand.NewPCG(options.Seed, 0))
	err := w.withClone(func(dir string) error {
		return w.withEngine(ctx, dir, func(e *engine) error {
			for height := 1; height <= w.blocks; height++ {
				timeMs := e.chain.Head().TimeMs + w.file.Genesis.BlockTimeMs
				block, err := mine(e.chain, timeMs, feeAccount, traffic.transfers(random, options.BlockTransfers, timeMs))
				if err == nil {
					err = errors.Join(os.WriteFile(w.blockPath(height), wire.MustMarshal(block), 0o600), ctx.Err())
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	})
	if err := errors.Join(err, writeNetwork(w.openingPath(), w.opening)); err != nil {
		return err
	}
	return writeNetwork(w.networkPath(), w.file)
}

// mine adds a block to a chain.
func mine(c *chain.Chain, timeMs uint64, feesTo ledger.Address, transfers []ledger.Transfer) (*ledger.Block, error) {
	head := c.Head()
	block, err := c.Build(builder.Request{Parent: head.Hash(), TimeMs: timeMs, FeeAccount: feesTo, Candidates: transfers})
	if err != nil {
		return nil, err
	}
	if len(block.Body.Transfers) != len(transfers) {
		return nil, fmt.Errorf("block %d took %d of %d transfers", block.Header.Height, len(block.Body.Transfers), len(transfers))
	}
	if !work.Search(&block.Header, 1<<20) {
		return nil, fmt.Errorf("found no seal at difficulty %s", block.Header.Difficulty)
	}
	return block, c.Import(block)
}

func (w *workload) block(height int) (*ledger.Block, error) {
	encoded, err := os.ReadFile(w.blockPath(height))
	if err != nil {
		return nil, err
	}
	block := new(ledger.Block)
	return block, wire.Unmarshal(encoded, block)
}

// withClone gives use a store at genesis, and deletes it afterwards.
func (w *workload) withClone(use func(dir string) error) error {
	dir, err := os.MkdirTemp(w.dir, "clone-")
	if err != nil {
		return err
	}
	if err = disk.Clone(nil, w.genesisDir(), dir); err == nil {
		err = use(dir)
	}
	return errors.Join(err, os.RemoveAll(dir))
}

// engine is a node's ledger without its network.
type engine struct {
	db    *disk.DB
	chain *chain.Chain
}

func (w *workload) withEngine(ctx context.Context, dir string, use func(*engine) error) error {
	return withEngine(ctx, dir, chain.Config{Network: w.file}, use)
}

func withEngine(ctx context.Context, dir string, config chain.Config, use func(*engine) error) error {
	db, err := disk.Open(chain.StoreConfig(dir))
	if err != nil {
		return err
	}
	config.DB = db
	c, err := chain.Open(ctx, config)
	if err == nil {
		err = use(&engine{db, c})
		c.Close()
	}
	return errors.Join(err, db.Close())
}
