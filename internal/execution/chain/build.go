package chain

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/apply"
	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// builtMax covers a miner's last few templates, or a proposer's retries.
	builtMax = 3
	// fillStep is how many candidates are tried between looks at the time.
	fillStep = 512
)

// BuildRequest is what a miner or a proposer decides about a block.
type BuildRequest struct {
	Kind   ledger.Kind
	Parent wire.Hash
	// TimeMs is raised, for a work block, to just after the parent's.
	TimeMs      uint64
	FeeAccount  ledger.Address
	Withdrawals []ledger.Withdrawal
	// Candidates have good signatures, and come best first. Those that cannot be included are passed over.
	Candidates []ledger.Transfer
	// FillUntil, unless zero, is when to make do with what has been taken, if that is a step's worth.
	FillUntil time.Time
	// TransfersMax, unless zero, lowers the ledger's limit.
	TransfersMax int
}

func (r *BuildRequest) outOfTime(transfers int) bool {
	return !r.FillUntil.IsZero() && transfers >= fillStep && time.Now().After(r.FillUntil)
}

// Build makes a block on any stored parent. A work block still needs its Nonce, from [work.Search];
// the caller may set that, call [work.Charge], and change nothing else. Importing the block then skips
// its execution. Work on a terminal block, and a payload on any other work block, are [ErrWrongSide].
func (c *Chain) Build(request BuildRequest) (block *ledger.Block, err error) {
	err = c.inTurn(func() error {
		wasAtHead := c.tip.Hash == c.head.Hash
		block, err = c.build(request)
		if wasAtHead {
			return cmp.Or(c.reorgTo(c.head, true), err)
		}
		return err
	})
	return block, err
}

func (c *Chain) build(request BuildRequest) (*ledger.Block, error) {
	parent, err := c.lookUp(request.Parent)
	if err != nil {
		return nil, err
	}
	block := &ledger.Block{Header: c.draftHeader(&parent.Header, request)}
	record := childRecord(parent, &block.Header, wire.Hash{})
	if kind, cause := c.settingsFault(record); errors.Is(kind, ErrWrongSide) && cause != nil {
		return nil, &Refusal{Block: parent.Ref(), kind: kind, cause: fmt.Errorf("a %s block cannot extend it: %w", request.Kind, cause)}
	}
	if err := headers.CheckChild(&parent.Header, &block.Header, c.genesis.BlockTimeMs); err != nil {
		return nil, &Refusal{Block: parent.Ref(), kind: ErrWrongSide, cause: fmt.Errorf("the block asked for cannot extend it: %w", err)}
	}
	on, err := c.branchFor(parent, request.Kind)
	if err != nil {
		return nil, err
	}
	if err := c.checkHistoryHeld(on); err != nil {
		return nil, err
	}
	block.Header.AncestorsRoot = on.last.ancestors.Root()
	block.Header.Expiries = c.nextExpiries(on, block.Header.TimeMs)
	handed := c.handoverOn(on.last, request.Kind)
	block.Body.Requests, block.Header.StakeCursor, block.Body.Queue.Waiting = handed.requests, handed.cursor, handed.waiting
	if request.Kind == ledger.KindStaked {
		block.Body.Withdrawals = request.Withdrawals
	}

	executor := apply.New(on.last.view, apply.Terms{
		TimeMs: block.Header.TimeMs, FeeAccount: request.FeeAccount, MinFee: c.genesis.MinFee, Queued: handed.waiting,
	})
	ids, err := c.fill(block, executor, on, request)
	if err != nil {
		return nil, &Refusal{Block: parent.Ref(), kind: ErrInvalid, cause: err}
	}
	view, err := executor.Seal()
	c.must(err)
	block.Header.StateRoot = view.Root()
	block.Body.Queue.Root = on.last.queue.after(block).root()
	block.CommitBody(ids)

	record.Header = block.Header
	c.built = append(c.built, on.last.child(record, Contents{}, view, balancesBefore(view)))
	c.built = slices.Delete(c.built, 0, max(len(c.built)-builtMax, 0))
	return block, nil
}

func (c *Chain) draftHeader(parent *ledger.Header, request BuildRequest) ledger.Header {
	header := ledger.Header{
		Parent: request.Parent, Height: parent.Height + 1, TimeMs: request.TimeMs, Kind: request.Kind,
		FeeAccount: request.FeeAccount, TotalWork: parent.TotalWork, Signal: c.Digest(),
	}
	if header.Kind == ledger.KindWork {
		header.TimeMs = max(header.TimeMs, parent.TimeMs+1)
		header.Difficulty = work.Difficulty(parent, header.TimeMs, c.genesis.BlockTimeMs)
		header.TotalWork += header.Difficulty
	}
	return header
}

// fill executes the candidates that fit, and then the withdrawals, which must.
func (c *Chain) fill(block *ledger.Block, executor *apply.Executor, on branch, request BuildRequest) ([]wire.Hash, error) {
	body := &block.Body
	included := c.replayGuard(on)
	var ids []wire.Hash
	room := min(cmp.Or(request.TransfersMax, ledger.TransfersMax), ledger.TransfersMax)
	taken := make(map[wire.Hash]bool, min(len(request.Candidates), room))
	for candidates := range slices.Chunk(request.Candidates, min(fillStep, room)) {
		if len(ids) == room || request.outOfTime(len(ids)) {
			break
		}
		candidateIDs, usable := c.screen(candidates, block.Header.TimeMs, included)
		c.must(executor.Prefetch(candidates))
		for i, id := range candidateIDs {
			if !usable[i] || taken[id] || len(ids) == room {
				continue
			}
			outcome, err := executor.Transfer(&candidates[i])
			if errors.Is(err, apply.ErrInvalid) {
				continue
			}
			c.must(err)
			taken[id], ids = true, append(ids, id)
			body.Transfers, body.Outcomes = append(body.Transfers, candidates[i]), append(body.Outcomes, outcome)
		}
	}
	if len(body.Withdrawals) > ledger.WithdrawalsMax {
		return nil, fmt.Errorf("%d withdrawals were asked for, and %d fit", len(body.Withdrawals), ledger.WithdrawalsMax)
	}
	for _, w := range body.Withdrawals {
		err := executor.Withdraw(w)
		if errors.Is(err, apply.ErrInvalid) {
			return nil, err
		}
		c.must(err)
	}
	return ids, nil
}

// screen returns the candidates' ids, and which of them a block of that time may include.
func (c *Chain) screen(candidates []ledger.Transfer, timeMs uint64, included func(wire.Hash, uint64) bool) (ids []wire.Hash, usable []bool) {
	ids, usable = make([]wire.Hash, len(candidates)), make([]bool, len(candidates))
	_ = inShares(runtime.GOMAXPROCS(0), len(candidates), func(from, to int) error {
		for i := from; i < to; i++ {
			t := &candidates[i]
			ids[i] = t.ID(c.chainID)
			usable[i] = t.LiveAt(timeMs) && !included(ids[i], t.ExpiresAtMs)
		}
		return nil
	})
	return ids, usable
}

// takeBuilt returns the execution of a block that was built here, or nil. The header commits to
// everything that went into it, and the caller has checked the body and the work against the header.
func (c *Chain) takeBuilt(header *ledger.Header) *node {
	unsealed := *header
	for i, n := range c.built {
		unsealed.Nonce, unsealed.Difficulty, unsealed.TotalWork = 0, n.Header.Difficulty, n.Header.TotalWork
		if n.Header == unsealed {
			c.built = slices.Delete(c.built, i, i+1)
			return n
		}
	}
	return nil
}
