package beacon

import (
	"errors"

	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// Evidence proves a slashable offence. It holds two headers or two votes, never both.
type Evidence struct {
	Headers []SignedHeader `ssz-max:"2"` // Different blocks of one slot and proposer.
	Votes   []Vote         `ssz-max:"2"` // Conflicting votes; whoever is in both is guilty.
}

// ErrNoOffence marks evidence that convicts nobody.
var ErrNoOffence = errors.New("the evidence shows neither two blocks in a slot nor two conflicting votes")

// Era returns the era whose set judges the evidence.
func (e *Evidence) Era() Era {
	switch {
	case len(e.Votes) > 0:
		return e.Votes[0].Statement.Position.Era
	case len(e.Headers) > 0:
		return e.Headers[0].Header.Position.Era
	}
	return 0
}

// Offenders returns those who are guilty if the signatures are good. Only votes need the committee,
// which is that of [Evidence.Era]; without it they convict nobody.
func (e *Evidence) Offenders(committee *Committee) (offenders []bls.PublicKey) {
	switch {
	case len(e.Headers) == 2 && len(e.Votes) == 0:
		a, b := &e.Headers[0].Header, &e.Headers[1].Header
		if a.Slot == b.Slot && a.Proposer == b.Proposer && *a != *b {
			offenders = append(offenders, a.Proposer)
		}
	case len(e.Votes) == 2 && len(e.Headers) == 0 && committee != nil && e.Votes[0].Statement.Conflicts(e.Votes[1].Statement):
		for i := range e.Votes[0].Signers.All() {
			if i < committee.Size() && e.Votes[1].Signers.Has(i) {
				offenders = append(offenders, committee.Members[i].Key)
			}
		}
	}
	return offenders
}

// Evidence verifies that evidence convicts someone. The committee is as for [Evidence.Offenders].
func (c Checker) Evidence(committee *Committee, e *Evidence) error {
	if len(e.Offenders(committee)) == 0 {
		return ErrNoOffence
	}
	for i := range e.Headers {
		if err := c.Header(&e.Headers[i]); err != nil {
			return err
		}
	}
	for i := range e.Votes {
		if err := c.Vote(committee, &e.Votes[i]); err != nil {
			return err
		}
	}
	return nil
}
