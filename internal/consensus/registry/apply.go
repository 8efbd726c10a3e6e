package registry

import (
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Apply returns the state after a block, given its parent's. It reads the block's duty, body and
// payload only, so a proposer can call it to fill in the header. The caller has verified the
// signatures and that the certificate opens a position on this chain.
func (r Rules) Apply(state *State, parent beacon.Ref, block *beacon.Block) (*State, error) {
	t := transition{Rules: r, State: *state, slot: block.Header.Slot}
	// Only first ranks add to the seed. Every other block that could would double an attacker's choice of seeds.
	if block.Header.Rank == beacon.FirstRank {
		t.reveals.count(t.slot, r.EpochSlots)
		t.mix = wire.Sum("larchmont/mix/v1", state.mix[:], block.Body.Reveal[:])
	}
	t.opener, t.past = beacon.Ref{}, state.Past(parent)

	payload := block.Payload()
	if t.handedOff = payload != nil; t.handedOff {
		due := state.Withdrawals()
		if !slices.Equal(payload.Body.Withdrawals, due) {
			return nil, fmt.Errorf("its %d withdrawals are not the %d that are due", len(payload.Body.Withdrawals), len(due))
		}
		t.paid = len(due)
	}
	version := state.ChildVersion(len(block.Body.Closings) > 0)
	for i := range block.Body.Evidence {
		offenders, err := r.Slashing(state, version, t.slot).convicts(&block.Body.Evidence[i], t.slot)
		if err != nil {
			return nil, err
		}
		t.slash(offenders, version)
	}
	for i := range block.Body.Signs {
		if err := t.hear(&block.Body.Signs[i]); err != nil {
			return nil, err
		}
	}
	t.countRound(len(block.Body.Closings) > 0)
	if len(block.Body.Closings) > 0 {
		t.openEra()
	}
	if payload != nil {
		for _, request := range payload.Body.Requests {
			t.take(request)
		}
		t.takeExitsAndStays(&payload.Body)
	}
	if t.slot >= t.tables.oldestLeftSlot+beacon.Slot(r.WithdrawalDelaySlots) {
		t.release()
	}
	if t.atBoundary() {
		if err := t.fixNextSet(); err != nil {
			return nil, err
		}
	}
	return t.finish(), nil
}

// transition is a state in the making. It shares the parent's tables until edit is called.
type transition struct {
	Rules
	State

	slot       beacon.Slot
	handedOff  bool        // The block has a payload.
	validators []Validator // Nil until read is called.
	edited     bool
	paid       int                 // By this block's payload.
	due        []ledger.Withdrawal // From the next payload on.
}

// read returns the validators as they are so far.
func (t *transition) read() []Validator {
	if t.validators == nil {
		t.validators = t.tables.roll.list()
	}
	return t.validators
}

// edit returns the validators for changing.
func (t *transition) edit() []Validator {
	if !t.edited {
		own := *t.tables
		t.tables, t.edited = &own, true
	}
	return t.read()
}

func (t *transition) owe(payee ledger.Address, amount ledger.Amount) {
	if amount > 0 {
		t.due = append(t.due, ledger.Withdrawal{Payee: payee, Amount: amount})
	}
}

func (t *transition) finish() *State {
	if t.edited {
		t.tables.seal(t.validators)
	}
	if t.paid > 0 || len(t.due) > 0 {
		t.owed = newPayouts(slices.Concat(t.owed.queue[t.paid:], t.due))
	}
	state := t.State
	return &state
}

// takeExitsAndStays does what validators' owners ask for in a payload. Neither request moves money, so
// there is nothing to queue or refund, and one that is not its owner's costs a look-up.
func (t *transition) takeExitsAndStays(body *ledger.Body) {
	transfers, outcomes := body.Transfers, body.Outcomes // The engine has yet to check that they are as many.
	var places map[bls.PublicKey]int
	for n := range transfers {
		if !transfers[n].IsExitOrStay() || n < len(outcomes) && outcomes[n] == ledger.Declined {
			continue
		}
		if places == nil {
			places = make(map[bls.PublicKey]int, len(t.read()))
			for i, v := range t.read() {
				places[v.Key] = i
			}
		}
		key, isExit := transfers[n].Exit()
		if !isExit {
			key, _ = transfers[n].Stay()
		}
		i, registered := places[key]
		if !registered || t.validators[i].Owner != transfers[n].Payer {
			continue
		}
		switch v := t.validators[i]; {
		case isExit && v.Stage < Exiting:
			t.edit()[i].retire(t.slot)
		case !isExit && t.mayKeep(&v):
			t.keep(&t.edit()[i])
		}
	}
}

// take handles one deposit, which is refunded unless it makes a validator.
func (t *transition) take(request ledger.StakeRequest) {
	if key, taken := t.newcomer(request, t.read()); taken {
		t.validators = append(t.edit(), Validator{Key: key, Owner: request.Payer, Stake: request.Amount, SinceSlot: t.slot})
		return
	}
	t.owe(request.Payer, request.Amount)
}

// release pays out and forgets those who have waited out the withdrawal delay.
func (t *transition) release() {
	validators := t.edit()
	kept := validators[:0]
	var burned ledger.Amount
	for _, v := range validators {
		if v.Stage == Left && t.slot >= v.HeldFrom()+beacon.Slot(t.WithdrawalDelaySlots) {
			t.owe(v.Owner, v.Stake-v.Forfeit())
			burned += v.Forfeit()
		} else {
			kept = append(kept, v)
		}
	}
	t.owe(ledger.BurnAccount, burned)
	t.validators = kept
}

// openEra seats the set that the boundary fixed. The withdrawal delay starts only now, since a
// leaver votes until its era is closed, however long that takes.
func (t *transition) openEra() {
	validators := t.edit()
	t.tables.previous, t.tables.current, t.tables.next = t.tables.current, t.tables.next, nil
	set := t.tables.current
	if set.Version.RetiresSilentValidators() && !t.tables.previous.Version.RetiresSilentValidators() {
		t.startSilenceClocks(validators)
	}
	opened := max(t.slot, set.AnchorSlot+1) // So no two eras open in one slot, and the roll shows every set.
	var convicted ledger.Amount
	for i := range validators {
		v := &validators[i]
		switch v.Stage {
		case Joining:
			v.become(Active, opened)
		case Leaving:
			v.become(Left, opened)
		case Queued, Active, Exiting, Ejected, Left:
		}
		if v.FirstSet.Era == set.Era {
			v.WaitedUntil = opened
		}
		if v.Slashed && v.seated() {
			convicted += v.weight()
		}
	}
	// Under version 3 nobody is convicted twice, so offenders who have come to be a third of the set could fork at no further cost.
	if !set.Version.SlashesOnlyForks() && isAThird(convicted, set.Total()) {
		t.raiseForfeits()
	}
}
