// Package builder makes blocks, for miners and proposers alike. It stores nothing. A [Builder] is for the
// chain's one writer, and anyone may ask for a [Stopgap].
package builder

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"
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

const (
	// builtMax covers a miner's last few templates, or a proposer's retries.
	builtMax = 3
	// fillStep is how many candidates are tried between looks at the time.
	fillStep = 512
)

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
	// Waiting, unless nil, yields more of them. It is read only once the builder has begun, and only as far as it
	// gets. A list made beforehand would begin with the parent's transfers, if that is still being committed.
	Waiting iter.Seq2[wire.Hash, *ledger.Transfer]
	// FillUntil, unless zero, is when to make do with what has been taken, if that is a step's worth. But the
	// builder has FillAtLeast from when it begins, however long the parent's commit has kept it waiting.
	FillUntil   time.Time
	FillAtLeast time.Duration
	// TransfersMax, unless zero, lowers the ledger's limit.
	TransfersMax int
}

// steps yields all the candidates, that many at a time. Each list is good until the next.
func (r *Request) steps(size int) iter.Seq[[]ledger.Transfer] {
	return func(yield func([]ledger.Transfer) bool) {
		for step := range slices.Chunk(r.Candidates, size) {
			if !yield(step) {
				return
			}
		}
		if r.Waiting == nil {
			return
		}
		var step []ledger.Transfer
		for _, transfer := range r.Waiting {
			if step = append(step, *transfer); len(step) == size {
				if !yield(step) {
					return
				}
				step = step[:0]
			}
		}
		yield(step)
	}
}

func (r *Request) outOfTime(transfers int) bool {
	return !r.FillUntil.IsZero() && transfers >= fillStep && time.Now().After(r.FillUntil)
}

// Builder remembers the states that its last few blocks leave, so that importing one need not execute it again.
type Builder struct {
	tree    *blocktree.Tree
	db      *disk.DB
	genesis *network.Genesis
	chainID wire.Hash
	built   []built
}

type built struct {
	header   ledger.Header
	accounts *state.View
}

// New returns a builder on a tree, which stays the caller's to change. A failure to read db stops the node.
func New(tree *blocktree.Tree, db *disk.DB, file *network.File) *Builder {
	return &Builder{tree: tree, db: db, genesis: &file.Genesis, chainID: file.ChainID()}
}

// Draft returns the start of the header that was asked for, or [blocktree.ErrWrongSide] if no such block
// may extend the parent. It comes apart from [Builder.Build] because reaching the parent may take a reorg.
func (b *Builder) Draft(parent *archive.Record, request Request) (ledger.Header, error) {
	return draft(b.tree, parent, request, b.genesis)
}

func draft(tree *blocktree.Tree, parent *archive.Record, request Request, genesis *network.Genesis) (ledger.Header, error) {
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
	executor := apply.New(on.Last.Accounts, apply.TermsOf(block, b.genesis.MinFee))
	ids, err := b.fill(block, executor, on.ReplayGuard(), request)
	if err != nil {
		return nil, &blocktree.Refusal{Block: on.Last.Ref(), Kind: blocktree.ErrInvalid, Cause: err}
	}
	accounts, err := executor.Seal()
	b.must(err)
	block.Header.StateRoot, block.Body.Queue.Root = accounts.Root(), on.QueueRootAfter(block)
	block.CommitBody(ids)

	b.built = append(b.built, built{block.Header, accounts})
	b.built = slices.Delete(b.built, 0, max(len(b.built)-builtMax, 0))
	return block, nil
}

// fill executes the candidates that fit, and then the withdrawals, which must.
func (b *Builder) fill(block *ledger.Block, executor *apply.Executor, included branch.Guard, request Request) ([]wire.Hash, error) {
	body := &block.Body
	var ids []wire.Hash
	room := min(cmp.Or(request.TransfersMax, ledger.TransfersMax), ledger.TransfersMax)
	taken := make(map[wire.Hash]bool, min(len(request.Candidates), room))
	if soonest := time.Now().Add(request.FillAtLeast); !request.FillUntil.IsZero() && request.FillUntil.Before(soonest) {
		request.FillUntil = soonest
	}
	for step := range request.steps(min(fillStep, room)) {
		if len(step) == 0 || len(ids) == room {
			break
		} else if request.outOfTime(len(ids)) {
			block.Header.MarkFull()
			break
		}
		candidateIDs, candidates := b.screen(step, block.Header.TimeMs, included)
		b.must(executor.Prefetch(candidates))
		for i, id := range candidateIDs {
			if taken[id] || len(ids) == room {
				continue
			}
			outcome, err := executor.Transfer(&candidates[i])
			if errors.Is(err, apply.ErrInvalid) {
				continue
			}
			b.must(err)
			taken[id], ids = true, append(ids, id)
			body.Transfers, body.Outcomes = append(body.Transfers, candidates[i]), append(body.Outcomes, outcome)
		}
	}
	if len(ids) == room {
		block.Header.MarkFull()
	}
	if len(body.Withdrawals) > ledger.WithdrawalsMax {
		return nil, fmt.Errorf("%d withdrawals were asked for, and %d fit", len(body.Withdrawals), ledger.WithdrawalsMax)
	}
	for _, w := range body.Withdrawals {
		err := executor.Withdraw(w)
		if errors.Is(err, apply.ErrInvalid) {
			return nil, err
		}
		b.must(err)
	}
	return ids, nil
}

// screen returns those of the candidates that a block of that time may include, and their ids. Until the
// parent has become the head, the first candidates are its own transfers.
func (b *Builder) screen(
	candidates []ledger.Transfer, timeMs uint64, included branch.Guard,
) (ids []wire.Hash, usable []ledger.Transfer) {
	all := make([]wire.Hash, len(candidates)) // Zero for those that it may not.
	_ = branch.InShares(runtime.GOMAXPROCS(0), len(candidates), func(from, to int) error {
		for i := from; i < to; i++ {
			t := &candidates[i]
			if id := t.ID(b.chainID); t.LiveAt(timeMs) && !included(id, t.ExpiresAtMs) {
				all[i] = id
			}
		}
		return nil
	})
	ids, usable = all[:0], make([]ledger.Transfer, 0, len(candidates))
	for i, id := range all {
		if !id.IsZero() {
			ids, usable = append(ids, id), append(usable, candidates[i])
		}
	}
	return ids, usable
}

// Take returns the state that a block leaves if it was built here, and otherwise nil. The header commits to
// everything that went into it, and the caller has checked the body and the work against the header.
func (b *Builder) Take(header ledger.Header) *state.View {
	for i, own := range b.built {
		header.Nonce, header.Difficulty, header.TotalWork = 0, own.header.Difficulty, own.header.TotalWork
		if own.header == header {
			b.built = slices.Delete(b.built, i, i+1)
			return own.accounts
		}
	}
	return nil
}

// Trim forgets the blocks that are below the tip, or whose parents are no longer among those nodes.
func (b *Builder) Trim(nodes branch.Nodes) {
	b.built = slices.DeleteFunc(b.built, func(own built) bool {
		return nodes.Get(own.header.Parent) == nil || own.header.Height < b.tree.Tip.Header.Height
	})
}

func (b *Builder) must(err error) {
	if err != nil {
		b.db.Fatal(err)
	}
}
