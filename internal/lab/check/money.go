package check

import (
	"maps"
	"math/bits"
	"slices"
	"strings"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// checkOutcomeOf: every valid transfer ends finalized or rejected, never both or neither.
func (r *run) checkOutcomeOf(p *Promise, t *record.Transfer, held place) {
	if t.Kind == record.Dust {
		return
	}
	for _, a := range t.Answers {
		if t.Kind != record.Invalid && slices.Contains([]string{"malformed", "bad_address", "bad_signature", "bad_amount"}, a.Code) {
			p.require(false, "node %d called valid transfer %.8s %s", a.Node, t.ID, a.Code)
		}
		if t.Kind == record.Invalid && t.Flaw != record.Expired {
			p.require(a.Status == "", "node %d took transfer %.8s despite its flaw, %s", a.Node, t.ID, t.Flaw)
		}
	}
	if t.Kind != record.Invalid {
		p.require(t.Outcome() != nil, "transfer %.8s, sent at %s, never had an outcome", t.ID, r.at(t.ArrivalMs))
	}
	if t.Kind == record.Ordinary && held.included {
		p.require(held.applied, "funded transfer %.8s was declined", t.ID)
	}
}

// checkConserved: every balance read equals the replay at its block, on whichever fork, and the sum
// of balances is the supply.
func (r *run) checkConserved(p *Promise) {
	if len(r.chain) == 0 {
		return
	}
	replay := replay{run: r, promise: p, balances: maps.Clone(r.Setup.Genesis.Balances), children: map[string][]*record.Block{}, reads: map[string][]record.BalanceRead{}}
	for i, b := range r.Blocks {
		if !b.Partial && b.Height > 0 {
			replay.children[b.ParentHash] = append(replay.children[b.ParentHash], &r.Blocks[i])
		}
	}
	answered := 0
	for _, read := range r.Reads {
		if read.HTTP == 200 {
			replay.reads[read.Block.Hash] = append(replay.reads[read.Block.Hash], read)
			answered++
		}
	}
	for height, block := range r.chain {
		replay.apply(block)
		if height == len(r.chain)-1 {
			replay.checkSupply()
		}
		for _, child := range replay.children[block.Hash] {
			if !r.onChain(uint64(height)+1, child.Hash) {
				replay.visit(child)
			}
		}
	}
	// A read at a short-lived fork, which its node then lost in a crash, has no block to replay.
	p.require(replay.compared > 0 && replay.compared*10 >= answered*9, "only %d of %d balance reads were at blocks that could be replayed", replay.compared, answered)
}

// replay walks along the finalized chain and into each fork off it, with the balances of wherever it stands.
type replay struct {
	*run
	promise  *Promise
	balances map[string]uint64
	children map[string][]*record.Block
	reads    map[string][]record.BalanceRead
	compared int
}

// visit replays a fork, and leaves the balances as they were.
func (r *replay) visit(block *record.Block) {
	before := r.apply(block)
	for _, child := range r.children[block.Hash] {
		r.visit(child)
	}
	maps.Copy(r.balances, before)
}

// apply replays a block, and compares the reads at it. It returns what it has changed, unless the block is finalized.
func (r *replay) apply(block *record.Block) (before map[string]uint64) {
	if !r.onChain(block.Height, block.Hash) {
		before = map[string]uint64{}
	}
	set := func(account string, balance uint64) {
		if _, saved := before[account]; !saved && before != nil {
			before[account] = r.balances[account]
		}
		r.balances[account] = balance
	}
	move := func(from, to string, amount uint64) {
		r.promise.require(r.balances[from] >= amount, "block %d (%.8s) overdraws %s", block.Height, block.Hash, from)
		set(from, r.balances[from]-amount)
		set(to, r.balances[to]+amount)
	}
	for _, t := range r.contents(block) {
		move(t.Payer, block.FeeAccount, t.Fee)
		funded := r.balances[t.Payer] >= t.Amount
		if len(t.Steps) > 0 {
			var after map[string]uint64
			after, funded = r.try(&t, block.TimeMs)
			for name, value := range after {
				set(name, value)
			}
		}
		r.promise.require(funded == (t.Outcome == "applied"), "block %d (%.8s) has transfer %.8s %s, and the replay disagrees", block.Height, block.Hash, t.ID, t.Outcome)
		if t.Outcome == "applied" {
			move(t.Payer, t.Payee, t.Amount)
		}
	}
	for _, w := range block.Withdrawals {
		r.promise.require(w.Payer == r.Setup.Genesis.StakingAccount, "block %d withdraws from %s", block.Height, w.Payer)
		move(w.Payer, w.Payee, w.Amount)
	}

	for _, read := range r.reads[block.Hash] {
		r.compared++
		r.promise.require(read.Balance == r.balances[read.Address], "node %d read %d for %s at block %d (%.8s); the replay has %d",
			read.Node, read.Balance, read.Address, block.Height, block.Hash, r.balances[read.Address])
	}
	return before
}

func (r *replay) checkSupply() {
	sum, overflowed := r.Setup.Genesis.Untouched, uint64(0)
	for name, balance := range r.balances {
		if !strings.HasPrefix(name, notMoney) {
			var carry uint64
			sum, carry = bits.Add64(sum, balance, 0)
			overflowed |= carry
		}
	}
	r.promise.require(overflowed == 0 && sum == r.Setup.Genesis.Supply, "balances sum to %d, and the supply is %d", sum, r.Setup.Genesis.Supply)
}
