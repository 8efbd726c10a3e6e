package apply

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// ErrInvalid marks something that the rules refuse. The errors after it wrap it.
var (
	ErrInvalid     = errors.New("against the ledger's rules")
	ErrNotLive     = fmt.Errorf("%w: expired, or expiring more than an hour after the block", ErrInvalid)
	ErrFeeTooLow   = fmt.Errorf("%w: the fee is below the minimum", ErrInvalid)
	ErrUnfunded    = fmt.Errorf("%w: the payer cannot cover the fee", ErrInvalid)
	ErrTooNew      = fmt.Errorf("%w: bundles begin with version 3, and grants with version 4", ErrInvalid)
	ErrNoRoom      = fmt.Errorf("%w: the block's transfers would weigh too much", ErrInvalid)
	ErrFeesTooHigh = fmt.Errorf("%w: the fees of a block must sum to less than 2^64", ErrInvalid)
)

// Terms are what the rules need to know of a block and its chain.
type Terms struct {
	Kind       ledger.Kind
	Version    ledger.Version
	TimeMs     uint64
	FeeAccount ledger.Address
	MinFee     ledger.Amount
	// Queued is how many deposits wait for a payload. It rises as the block adds to them.
	Queued uint32
}

// Executor runs a block one item at a time, for a builder that skips what is
// refused. It is for one goroutine.
type Executor struct {
	terms Terms
	draft *state.Draft
	// fees are the block's so far. The supply does not bound them, since its maker can pay the same money again and again.
	fees    ledger.Amount
	weight  int
	parties []ledger.Address // Memory that is used again.
}

// New starts a block on the parent's state.
func New(parent *state.View, terms Terms) *Executor {
	return &Executor{terms: terms, draft: parent.Draft()}
}

// Prefetch reads the accounts of transfers that are likely to come. It changes no
// result, but makes them several times faster.
func (e *Executor) Prefetch(transfers []ledger.Transfer) error {
	if len(transfers) == 0 {
		return nil
	}
	addresses := append(make([]ledger.Address, 0, 2*len(transfers)+1), e.terms.FeeAccount)
	for i := range transfers {
		addresses = transfers[i].AppendParties(addresses)
	}
	if err := e.draft.Prefetch(addresses); err != nil {
		return err
	}
	return e.prefetchRecords(transfers)
}

// Transfer includes t. After an error that wraps [ErrInvalid] nothing has changed,
// and the block can go on without it. After any other, the executor must be dropped.
// Like an outcome, that error rests on balances which only [Executor.Seal] proves.
func (e *Executor) Transfer(t *ledger.Transfer) (ledger.Outcome, error) {
	if err := t.Check(); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if !e.terms.Version.Carries(t) {
		return 0, ErrTooNew
	}
	if !t.LiveAt(e.terms.TimeMs) {
		return 0, ErrNotLive
	}
	if t.Bid() < e.terms.MinFee {
		return 0, ErrFeeTooLow
	}
	weight := e.weight + t.Weight()
	if weight > e.terms.Version.TransfersMax() {
		return 0, ErrNoRoom
	}
	fees, fits := e.fees.Add(t.Fee)
	if !fits {
		return 0, ErrFeesTooHigh
	}
	balance, err := e.draft.Balance(t.Payer)
	if err != nil {
		return 0, err
	}
	// The outcome is decided before the fee moves, so a block's maker gains nothing
	// from paying the fee to itself.
	afterFee, funded := balance.Sub(t.Fee)
	if !funded {
		return 0, ErrUnfunded
	}
	if err := e.draft.Move(t.Payer, e.terms.FeeAccount, t.Fee); err != nil {
		return 0, err
	}
	e.fees, e.weight = fees, weight
	if err := e.eachParty(t, (*Executor).count); err != nil {
		return 0, err
	}
	if t.Bundle != nil {
		return e.bundle(t)
	}
	if afterFee < t.Amount {
		return ledger.Declined, nil
	}
	if t.Payee == ledger.StakingAccount {
		// Declined and not left out, or deposits could take up a builder's candidates without ever paying.
		full := e.terms.Kind != ledger.KindWork && e.terms.Queued >= ledger.QueueMax
		if full || t.Amount < ledger.PlacePrice(e.terms.Kind, e.terms.Queued) {
			return ledger.Declined, nil
		}
		e.terms.Queued++
	}
	return ledger.Applied, e.draft.Move(t.Payer, t.Payee, t.Amount)
}

// Covers reports whether each account that t may debit now has that much. It is a builder's guess, and changes nothing.
func (e *Executor) Covers(t *ledger.Transfer) (covered bool, err error) {
	for account, amount := range t.Debits() {
		if balance, err := e.draft.Balance(account); err != nil || balance < amount {
			return false, err
		}
	}
	return true, nil
}

// Withdraw pays w out of the staking account. Withdrawals follow all transfers.
func (e *Executor) Withdraw(w ledger.Withdrawal) error {
	err := e.draft.Move(ledger.StakingAccount, w.Payee, w.Amount)
	if errors.Is(err, state.ErrOverdrawn) {
		return e.proved(fmt.Errorf("%w: %w", ErrInvalid, err))
	} else if err != nil {
		return err
	}
	return e.count(w.Payee)
}

// proved is for a failure that ends a block before its seal. It returns that only if all that the block has read is
// right, and otherwise the damage, which is no verdict.
func (e *Executor) proved(failure error) error { return cmp.Or(e.draft.Prove(), failure) }

// EndBuilt is [Executor.End] for a block that this node has made. A work block has yet to be mined, and seldom will be.
func (e *Executor) EndBuilt() (*state.View, error) {
	if e.terms.Kind == ledger.KindWork {
		e.draft.Tentative()
	}
	return e.End()
}

// End ends the block, and returns the state after it. That is yet to be sealed: see [state.View.Seal].
func (e *Executor) End() (*state.View, error) {
	if err := e.endBlock(); err != nil {
		return nil, err
	}
	return e.draft.End()
}

// Seal is [Executor.End] and then [state.View.Seal].
func (e *Executor) Seal() (*state.View, error) {
	view, err := e.End()
	if err != nil {
		return nil, err
	}
	return view, view.Seal()
}

// Block executes a block on its parent's state, and checks the outcomes and the state root that it claims. If that root
// trails, it is the caller's to check, and the state is yet to be sealed.
func Block(parent *state.View, block *ledger.Block, genesisFee ledger.Amount) (*state.View, error) {
	e := New(parent, TermsOf(block, genesisFee))
	if err := e.Prefetch(block.Body.Transfers); err != nil {
		return nil, err
	}
	if err := e.body(block); err != nil {
		return nil, e.proved(err)
	}
	return e.endAs(&block.Header)
}

// Run is [Block] for a chain of blocks, of which only the last has its state root
// checked, so that an account which many of them touch is read and hashed once. It
// also returns, for each block, the old balances of the accounts that it changed.
func Run(
	parent *state.View, blocks []*ledger.Block, genesisFee ledger.Amount,
) (*state.View, []map[ledger.Address]ledger.Amount, error) {
	named := make([][]ledger.Address, len(blocks))
	for i, block := range blocks {
		named[i] = block.Accounts()
	}
	e := New(parent, Terms{})
	if err := e.draft.Prefetch(slices.Concat(named...)); err != nil {
		return nil, nil, err
	}
	before := make([]map[ledger.Address]ledger.Amount, len(blocks))
	for i, block := range blocks {
		e.terms = TermsOf(block, genesisFee)
		err := e.prefetchRecords(block.Body.Transfers)
		if err != nil {
			return nil, nil, err
		}
		if before[i], err = e.watching(named[i], func() error { return e.body(block) }); err != nil {
			return nil, nil, e.proved(fmt.Errorf("block %s: %w", block.Header.Ref(), err))
		}
	}
	view, err := e.endAs(&blocks[len(blocks)-1].Header)
	return view, before, err
}

// TermsOf returns the terms of a block, given the minimum fee of its chain's genesis.
func TermsOf(block *ledger.Block, genesisFee ledger.Amount) Terms {
	header := &block.Header
	return Terms{
		Kind: header.Kind, Version: header.Version, TimeMs: header.TimeMs, FeeAccount: header.FeeAccount,
		MinFee: header.Version.MinFee(genesisFee), Queued: block.Body.Queue.Waiting,
	}
}

// watching returns the old balances of those of the accounts that change alters.
func (e *Executor) watching(accounts []ledger.Address, change func() error) (map[ledger.Address]ledger.Amount, error) {
	before := make(map[ledger.Address]ledger.Amount, len(accounts))
	for _, address := range accounts {
		balance, err := e.draft.Balance(address)
		if err != nil {
			return nil, err
		}
		before[address] = balance
	}
	if err := change(); err != nil {
		return nil, err
	}
	for address, old := range before {
		balance, err := e.draft.Balance(address)
		if err != nil {
			return nil, err
		}
		if balance == old {
			delete(before, address)
		}
	}
	return before, nil
}

// body runs a whole block, and checks the outcomes that it claims.
func (e *Executor) body(block *ledger.Block) error {
	if err := checkShape(block); err != nil {
		return err
	}
	body := &block.Body
	for i := range body.Transfers {
		outcome, err := e.Transfer(&body.Transfers[i])
		if err != nil {
			return fmt.Errorf("transfer %d: %w", i, err)
		}
		if outcome != body.Outcomes[i] {
			return fmt.Errorf("%w: transfer %d is %s, and the block says otherwise", ErrInvalid, i, outcome)
		}
	}
	for i, withdrawal := range body.Withdrawals {
		if err := e.Withdraw(withdrawal); err != nil {
			return fmt.Errorf("withdrawal %d: %w", i, err)
		}
	}
	return e.endBlock()
}

func (e *Executor) endAs(header *ledger.Header) (*state.View, error) {
	if header.Version.RootTrails() {
		return e.End()
	}
	view, err := e.Seal()
	if err != nil {
		return nil, err
	}
	if view.Root() != header.StateRoot {
		return nil, fmt.Errorf("%w: the state root is %s, and the block says %s", ErrInvalid, view.Root(), header.StateRoot)
	}
	return view, nil
}

func checkShape(block *ledger.Block) error {
	body := &block.Body
	if len(body.Outcomes) != len(body.Transfers) {
		return fmt.Errorf("%w: %d transfers have %d outcomes", ErrInvalid, len(body.Transfers), len(body.Outcomes))
	}
	if block.Header.Kind != ledger.KindStaked && len(body.Withdrawals) > 0 {
		return fmt.Errorf("%w: a work block has withdrawals", ErrInvalid)
	}
	return nil
}

// Revert takes the state after some valid blocks, highest first, and returns that of the last one's parent. The
// caller compares the root with a header's.
func Revert(after *state.View, blocks ...*ledger.Block) (*state.View, error) {
	e := New(after, Terms{})
	for i, block := range blocks {
		header, body := &block.Header, &block.Body
		misplaced := i == 0 && !header.Version.RootTrails() && after.Root() != header.StateRoot
		if misplaced || len(body.Outcomes) != len(body.Transfers) {
			return nil, fmt.Errorf("block %s did not lead to the state %s", header.Ref(), after.Root().Short())
		}
		e.terms = Terms{FeeAccount: header.FeeAccount, TimeMs: header.TimeMs}
		if err := e.Prefetch(body.Transfers); err != nil {
			return nil, err
		}
		if err := e.revertBody(block); err != nil {
			return nil, e.proved(err)
		}
	}
	return e.Seal()
}

func (e *Executor) revertBody(block *ledger.Block) error {
	header, body := &block.Header, &block.Body
	for _, w := range slices.Backward(body.Withdrawals) {
		if err := errors.Join(e.uncount(w.Payee), e.draft.Move(w.Payee, ledger.StakingAccount, w.Amount)); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(body.Transfers, func(t ledger.Transfer) bool { return t.Fee > 0 }) {
		if err := e.uncount(header.FeeAccount); err != nil {
			return err
		}
	}
	for i := range slices.Backward(body.Transfers) {
		if err := e.revert(&body.Transfers[i], body.Outcomes[i]); err != nil {
			return err
		}
	}
	return nil
}

// revert undoes [Executor.Transfer].
func (e *Executor) revert(t *ledger.Transfer, outcome ledger.Outcome) (err error) {
	if outcome == ledger.Applied && t.Bundle != nil {
		err = e.undo(effectsOf(t, e.today()))
	} else if outcome == ledger.Applied {
		err = e.draft.Move(t.Payee, t.Payer, t.Amount)
	}
	return errors.Join(err, e.eachParty(t, (*Executor).uncount), e.draft.Move(e.terms.FeeAccount, t.Payer, t.Fee))
}
