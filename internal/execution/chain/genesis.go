package chain

import (
	"context"
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var errLacksAccounts = fmt.Errorf("%w: it has yet to get the opening balances", blocktree.ErrNoHistory)

// writeGenesis fills a new store. If the genesis only names its state, the store gets block 0 without its
// accounts. They come by [Chain.InstallGenesis], or never, if a later snapshot comes first.
func (c *Chain) writeGenesis(ctx context.Context) (archive.Meta, error) {
	genesis := c.Genesis()
	if genesis.NamesState() {
		batch, meta := c.genesisBatch(genesis.State.Root)
		batch.Commit()
		return meta, nil
	}
	c.log.Info("the store is new; building the genesis state", "accounts", uint64(len(genesis.Accounts))+genesis.Filler.Count)
	accounts, err := c.state.BuildGenesis(ctx, genesis)
	if err != nil {
		return archive.Meta{}, err
	}
	batch, meta := c.genesisBatch(accounts.Root())
	finish(batch, accounts)
	// A clone of the store then starts without a log to replay.
	return meta, c.config.DB.Explain(c.config.DB.Flush())
}

func (c *Chain) genesisBlock(stateRoot wire.Hash) *ledger.Block {
	genesis := c.Genesis()
	// The chain id is its signal, so that no two networks share a block.
	block := &ledger.Block{Header: ledger.Header{
		Signal: c.chainID, TimeMs: genesis.TimeMs, StateRoot: stateRoot,
		Difficulty: genesis.Difficulty, TotalWork: genesis.Difficulty,
	}}
	block.CommitBody(nil)
	return block
}

func (c *Chain) genesisBatch(stateRoot wire.Hash) (*archive.Batch, archive.Meta) {
	block := c.genesisBlock(stateRoot)
	record := &archive.Record{Hash: block.Header.Hash(), Header: block.Header, Validated: true}
	meta := archive.Meta{ChainID: c.chainID, Tip: record.Hash, Head: record.Hash, FromMs: block.Header.TimeMs}
	batch := c.archive.NewBatch()
	batch.PutBlock(record, block)
	batch.AddCanonical(merkle.Accumulator{}, record.Hash)
	batch.SetMeta(&meta)
	return batch, meta
}

// InstallGenesis gives block 0 the accounts that it lacks, which are all fetched. If their root, count or
// supply is not what the genesis says, the node halts, since no other accounts can have that root.
func (c *Chain) InstallGenesis(accounts *state.Import) error {
	found, err := accounts.Measure() // Before its turn, since this takes a while.
	if err != nil {
		return err
	}
	if named := c.Genesis().State; found != named {
		fault := fmt.Sprintf("the genesis names %s, but that state is %s; no chain can begin with this network file", named, found)
		c.publisher.Signal(func(s *query.Signals) { s.Fault = fault })
		c.log.Error(fault)
		return errors.New(fault)
	}
	return c.alone(func() error {
		if !c.tree.LacksAccounts {
			return errors.New("the chain has its accounts already")
		}
		finish(c.archive.NewBatch(), accounts)
		c.offerGenesis()
		if err := c.load(c.tree.Meta); err != nil {
			c.broken("after installing the opening balances: %w", err)
		}
		c.log.Info("checked and installed the opening balances", "accounts", found.Accounts, "supply", found.Supply, "root", found.Root)
		return nil
	})
}

// offerGenesis lets peers fetch the state that the genesis names from a node that has it only in its store.
// So a launch spreads from node to node, and does not wait on the few that were given the file.
func (c *Chain) offerGenesis() {
	accounts := c.state.Committed()
	if c.Genesis().NamesState() && c.Snapshots.GenesisFile() == nil && c.tree.Tip.Header.Height == 0 && accounts.Accounts() > 0 {
		c.must(c.Snapshots.OfferGenesis(c.tree.Tip, accounts))
	}
}
