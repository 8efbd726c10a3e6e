// Package builder makes blocks, for miners and proposers alike. It stores nothing.
package builder

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/apply"
	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/branch"
	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// builtMax covers a miner's last few templates, or a proposer's retries.
const builtMax = 3

// Request is what a miner or a proposer decides about a block.
type Request struct {
	Kind    ledger.Kind
	Version ledger.Version
	Parent  wire.Hash
	// TimeMs is raised, for a work block, to just after the parent's.
	TimeMs      uint64
	FeeAccount  ledger.Address
	Withdrawals []ledger.Withdrawal
	// Candidates have good signatures, and come best first. Those that cannot be included are passed over.
	Candidates []ledger.Transfer
	// Waiting, unless nil, yields more of them, with their ids. It is read only once the builder has begun, and only as
	// far as it gets.
	Waiting iter.Seq2[wire.Hash, *ledger.Transfer]
	// MayFund, unless nil, reports whether a transfer that waits may pay an account.
	MayFund func(ledger.Address) bool
	// FillUntil, unless zero, is when to make do with what has been taken, if that is a step's worth. But the
	// builder has FillAtLeast from when it begins, however long it has waited for a turn.
	FillUntil   time.Time
	FillAtLeast time.Duration
	// TransfersMax, unless zero, lowers the ledger's limit on the block's weight.
	TransfersMax int
}

// all yields the candidates, with the ids that are known.
func (r *Request) all(yield func(wire.Hash, *ledger.Transfer) bool) {
	for i := range r.Candidates {
		if !yield(wire.Hash{}, &r.Candidates[i]) {
			return
		}
	}
	if r.Waiting != nil {
		r.Waiting(yield)
	}
}

// Builder remembers the states that its last few blocks leave, so that importing one need not execute it again.
// It is safe for concurrent use.
type Builder struct {
	db      *disk.DB
	genesis *network.Genesis
	chainID wire.Hash

	mu    sync.Mutex // Guards built.
	built []built
}

type built struct {
	header   ledger.Header
	accounts *state.View
}

// is reports whether a header is this block's. It commits to everything that went into the block, and the caller has
// checked the body and the work against it.
func (b *built) is(header ledger.Header) bool {
	header.Nonce, header.Difficulty, header.TotalWork = b.header.Nonce, b.header.Difficulty, b.header.TotalWork
	return header == b.header
}

// New returns a builder. A failure to read db stops the node.
func New(db *disk.DB, file *network.File) *Builder {
	return &Builder{db: db, genesis: &file.Genesis, chainID: file.ChainID()}
}

// Draft returns the start of the header that was asked for, or [blocktree.ErrWrongSide] if no such block
// may extend the parent. It comes apart from [Builder.Build] because reaching the parent may take a reorg.
func Draft(tree *blocktree.Tree, parent *archive.Record, request Request, genesis *network.Genesis) (ledger.Header, error) {
	header := ledger.Header{
		Parent: request.Parent, Height: parent.Header.Height + 1, TimeMs: request.TimeMs, Kind: request.Kind,
		FeeAccount: request.FeeAccount, TotalWork: parent.Header.TotalWork, Version: request.Version, Signal: tree.Digest,
	}
	if header.Kind == ledger.KindWork {
		header.TimeMs = max(header.TimeMs, parent.Header.TimeMs+1)
		header.Difficulty = work.Difficulty(&parent.Header, header.TimeMs, genesis.BlockTimeMs)
		header.TotalWork += header.Difficulty
	}
	// The draft has no hash yet, so whether it is the deposit block cannot be asked.
	err := tree.Check(blocktree.ChildRecord(parent, &header, wire.Hash{}))
	if !errors.Is(err, blocktree.ErrWrongSide) {
		err = headers.CheckChild(&parent.Header, &header, genesis.BlockTimeMs)
	}
	if err != nil {
		cause := fmt.Errorf("a %s block cannot extend it: %w", request.Kind, err)
		return header, &blocktree.Refusal{Block: parent.Ref(), Kind: blocktree.ErrWrongSide, Cause: cause}
	}
	return header, nil
}

// Build completes a draft, on its parent's branch.
func (b *Builder) Build(on branch.Branch, draft ledger.Header, request Request) (*ledger.Block, error) {
	block := &ledger.Block{Header: draft}
	if err := on.Prescribe(block); err != nil {
		return nil, err
	}
	if request.Kind == ledger.KindStaked {
		block.Body.Withdrawals = request.Withdrawals
	}
	f := filler{
		Builder: b, request: request, block: block, included: on.ReplayGuard(), expected: int(on.Last.Header.TransferCount) * 9 / 8,
		executor: apply.New(on.Last.Accounts, apply.TermsOf(block, b.genesis.MinFee)),
	}
	if err := f.fill(); err != nil {
		return nil, &blocktree.Refusal{Block: on.Last.Ref(), Kind: blocktree.ErrInvalid, Cause: err}
	}
	var body sync.WaitGroup
	body.Go(func() {
		block.Body.Queue.Root = on.QueueRootAfter(block)
		block.CommitBody(f.ids)
	})
	accounts, root, err := on.End(f.executor, draft.Version)
	if body.Wait(); err != nil {
		return nil, err
	}
	block.Header.StateRoot = root
	b.Remember(block.Header, accounts)
	return block, nil
}

// Remember keeps the state that a valid block leaves.
func (b *Builder) Remember(header ledger.Header, accounts *state.View) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.built = append(b.built, built{header, accounts})
	b.built = slices.Delete(b.built, 0, max(len(b.built)-builtMax, 0))
}

// Knows reports whether [Builder.Take] would return a state.
func (b *Builder) Knows(header ledger.Header) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.built, func(own built) bool { return own.is(header) })
}

// Take returns the state that a block leaves if that is remembered, and otherwise nil.
func (b *Builder) Take(header ledger.Header) *state.View {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i, own := range b.built {
		if own.is(header) {
			b.built = slices.Delete(b.built, i, i+1)
			return own.accounts
		}
	}
	return nil
}

// Trim forgets the blocks that are below the tip, or whose parents are no longer among those nodes.
func (b *Builder) Trim(nodes branch.Nodes, tip uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.built = slices.DeleteFunc(b.built, func(own built) bool { return nodes.Get(own.header.Parent) == nil || own.header.Height < tip })
}

func (b *Builder) must(err error) {
	if err != nil {
		b.db.Fatal(err)
	}
}
