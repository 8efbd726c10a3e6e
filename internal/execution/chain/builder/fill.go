package builder

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/apply"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/branch"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/parallel"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Candidates are tried in steps, between which the builder looks at the time. The accounts of a step are read side by
// side, so steps grow with the block: each weighs half of what has been taken, within these bounds or
// a quarter of the room.
const stepMin, stepMax = 512, 4096

// A filler puts transfers into one block.
type filler struct {
	*Builder
	request  Request
	block    *ledger.Block
	executor *apply.Executor
	included branch.Guard

	ids          []wire.Hash // Of the block's transfers.
	taken        map[wire.Hash]struct{}
	weight, room int
	// expected is a guess at how many transfers the block will have.
	expected int

	// The candidates of the next step. An id is zero if it has yet to be worked out.
	step       []ledger.Transfer
	stepIDs    []wire.Hash
	stepWeight int

	later putOff
	// spared would be declined now, and may be funded by candidates that have yet to be tried.
	spared       []candidate
	sparedPayers map[ledger.Address]bool
}

// fill executes the candidates that fit, and then the withdrawals, which must.
func (f *filler) fill() error {
	r, limit := &f.request, f.block.Header.Version.TransfersMax()
	f.room, f.taken = min(cmp.Or(r.TransfersMax, limit), limit), map[wire.Hash]struct{}{}
	f.sparedPayers = map[ledger.Address]bool{}
	if soonest := time.Now().Add(r.FillAtLeast); !r.FillUntil.IsZero() && r.FillUntil.Before(soonest) {
		r.FillUntil = soonest
	}
	for id, t := range r.all {
		size := min(max(stepMin, min(max(f.weight, f.least())/2, max(stepMax, f.room/4), f.room-f.weight)), f.room)
		if len(f.step) == 0 && f.weight > 0 && cap(f.step) < size {
			f.step, f.stepIDs = make([]ledger.Transfer, 0, 2*size), make([]wire.Hash, 0, 2*size)
		}
		f.step, f.stepIDs, f.stepWeight = append(f.step, *t), append(f.stepIDs, id), f.stepWeight+t.Weight()
		if f.stepWeight >= size && !f.takeStep() {
			break
		}
	}
	f.takeStep()
	f.takePutOff()
	if f.takeSpared(); f.weight >= f.room {
		f.block.Header.MarkFull()
	}
	withdrawals := f.block.Body.Withdrawals
	if len(withdrawals) > ledger.WithdrawalsMax {
		return fmt.Errorf("%d withdrawals were asked for, and %d fit", len(withdrawals), ledger.WithdrawalsMax)
	}
	for _, w := range withdrawals {
		err := f.executor.Withdraw(w)
		if errors.Is(err, apply.ErrInvalid) {
			return err
		}
		f.must(err)
	}
	return nil
}

// takeStep reports whether there is room and time for another.
func (f *filler) takeStep() bool {
	defer func() { f.step, f.stepIDs, f.stepWeight = f.step[:0], f.stepIDs[:0], 0 }()
	header, until := &f.block.Header, f.request.FillUntil
	if len(f.step) > 0 && !until.IsZero() && time.Now().After(until) {
		if f.takePutOff(); f.weight >= f.least() {
			header.MarkFull()
			return false
		}
	}
	f.screen()
	f.must(f.executor.Prefetch(f.step))
	f.reserve()
	full := false
	for i, id := range f.stepIDs {
		full = !f.try(id, &f.step[i]) || full
	}
	if full = full || f.weight >= f.room; full {
		header.MarkFull()
	}
	return !full
}

// least is what a block holds before its builder heeds the time. Much of that may have gone on the parent, and on passing over
// its transfers. A round costs a second or more whatever it holds, so in a backlog one that is nearly empty loses more than a
// late one. A node that has just executed the parent can afford half as many again.
func (f *filler) least() int { return max(stepMin, min(f.expected, f.room)/2) }

// reserve makes room for the step. Once there is a whole one, it makes room for all that are expected, or a large
// block's transfers would each be copied three times more.
func (f *filler) reserve() {
	body, more := &f.block.Body, min(len(f.step), f.room-f.weight)
	if len(f.ids) == 0 && f.stepWeight >= stepMin {
		more = max(more, min(f.expected, f.room))
		f.taken = make(map[wire.Hash]struct{}, more)
	}
	if more > 0 {
		body.Transfers, body.Outcomes, f.ids = slices.Grow(body.Transfers, more), slices.Grow(body.Outcomes, more), slices.Grow(f.ids, more)
	}
}

// try takes a transfer or puts it off, unless there is no room for it. What has been put off may turn out to need no
// room, since its payer may lack even the fee. So that is settled before any other is turned away.
func (f *filler) try(id wire.Hash, t *ledger.Transfer) (fits bool) {
	if f.weight+f.later.weight+t.Weight() > f.room {
		f.takePutOff()
	}
	// A bundle that is heavier than a small block goes alone, or it would never go.
	if _, twice := f.taken[id]; !twice && f.weight > 0 && f.weight+t.Weight() > f.room {
		return false
	} else if !f.putOffIfShort(id, t) {
		f.take(id, t)
	}
	return true
}

// take passes over a transfer that the block has, or may not have.
func (f *filler) take(id wire.Hash, t *ledger.Transfer) {
	if _, twice := f.taken[id]; twice {
		return
	}
	outcome, err := f.executor.Transfer(t)
	if errors.Is(err, apply.ErrInvalid) {
		return
	}
	f.must(err)
	body := &f.block.Body
	f.taken[id], f.ids, f.weight = struct{}{}, append(f.ids, id), f.weight+t.Weight()
	body.Transfers, body.Outcomes = append(body.Transfers, *t), append(body.Outcomes, outcome)
}

// screen drops the step's candidates that the block may not include. Until the parent has become the head, the first
// are its own transfers.
func (f *filler) screen() {
	_ = parallel.InShares(runtime.GOMAXPROCS(0), len(f.step), func(from, to int) error {
		for i := from; i < to; i++ {
			t, id := &f.step[i], &f.stepIDs[i]
			if id.IsZero() {
				*id = t.ID(f.chainID)
			}
			if !t.LiveAt(f.block.Header.TimeMs) || f.included(*id, t.ExpiresAtMs) {
				*id = wire.Hash{}
			}
		}
		return nil
	})
	usable := 0
	for i, id := range f.stepIDs {
		if !id.IsZero() {
			f.step[usable], f.stepIDs[usable] = f.step[i], id
			usable++
		}
	}
	f.step, f.stepIDs = f.step[:usable], f.stepIDs[:usable]
}
