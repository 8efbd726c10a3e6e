package branch

import (
	"errors"
	"maps"

	"github.com/larchmont-pay/larchmont/internal/execution/apply"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// ExecuteRun executes a chain of children in one pass over the state, and checks only the last root. If that trails, it
// is of an earlier block's state. The pass then ends there, and each block after it has one of its own.
func (b Branch) ExecuteRun(run Nodes) error {
	if err := b.forks.Recall(b.Last); err != nil {
		return err
	}
	last := &run[len(run)-1].Header
	for len(run) > 0 {
		count := max(len(run)-int(last.Height-last.StateHeight()), 1)
		if len(run) == 1 {
			if err := b.checkTrailingRoot(last); err != nil {
				return err
			}
		}
		if err := b.pass(run[:count]); err != nil {
			return err
		}
		b.Side = append(b.Side, run[:count]...)
		b.Last, run = run[count-1], run[count:]
	}
	return nil
}

// pass gives the last of some children its state.
func (b Branch) pass(nodes Nodes) error {
	blocks := make([]*ledger.Block, len(nodes))
	for i, n := range nodes {
		blocks[i] = n.Block
	}
	accounts, before, err := apply.Run(b.Last.Accounts, blocks, b.forks.genesis.MinFee)
	if errors.Is(err, apply.ErrInvalid) {
		return err
	} else if err != nil {
		b.forks.db.Fatal(err)
	}
	b.forks.seal(accounts)
	for i, n := range nodes {
		n.Before = maps.All(before[i])
	}
	if len(nodes) == 1 {
		nodes[0].Follow(b.Last, accounts)
	} else {
		nodes[len(nodes)-1].Accounts = accounts
	}
	return nil
}
