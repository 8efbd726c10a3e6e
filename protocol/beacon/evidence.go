package beacon

import (
	"errors"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// Evidence proves that keys signed two things that conflict. It holds two headers or two votes, never both. The registry
// says what that costs them.
type Evidence struct {
	Headers []SignedHeader `ssz-max:"2"` // Different blocks of one turn and proposer.
	Votes   []Vote         `ssz-max:"2"` // Conflicting votes; whoever is in both is guilty.
	// Sets names the votes' signers, when their era is too old for a node to know its set. Nothing
	// proves it the real set, and nothing need: the signatures show what these keys signed, provided
	// that each has a proof of possession. The registry checks that; see [Evidence.Unproved].
	Sets []Set `ssz-max:"1"`
}

// ErrNoOffence marks evidence that convicts nobody.
var ErrNoOffence = errors.New("the evidence shows neither two blocks in a turn nor two conflicting votes")

// ErrUnknownSigner marks evidence whose own set counts a key that is not known to have proved possession.
var ErrUnknownSigner = errors.New("the evidence counts a signer who is not a known validator")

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

// Offenders returns those who are guilty if the signatures are good. Only votes that bring no set
// need the committee, which is that of [Evidence.Era]; without it they convict nobody.
func (e *Evidence) Offenders(committee *Committee) (offenders []bls.PublicKey) {
	switch {
	case len(e.Headers) == 2 && len(e.Votes) == 0 && len(e.Sets) == 0:
		a, b := &e.Headers[0].Header, &e.Headers[1].Header
		if a.Slot == b.Slot && a.TurnInSlot == b.TurnInSlot && a.Proposer == b.Proposer && *a != *b {
			offenders = append(offenders, a.Proposer)
		}
	case len(e.Votes) == 2 && len(e.Headers) == 0 && e.Votes[0].Statement.Conflicts(e.Votes[1].Statement):
		for i, member := range e.members(committee) {
			if e.Votes[0].Signers.Has(i) && e.Votes[1].Signers.Has(i) {
				offenders = append(offenders, member.Key)
			}
		}
	}
	return offenders
}

// Signers returns the keys that signed each of two votes. The committee is as for [Evidence.Offenders].
func (e *Evidence) Signers(committee *Committee) (signers [2][]bls.PublicKey) {
	for i, member := range e.members(committee) {
		for n := range signers {
			if e.Votes[n].Signers.Has(i) {
				signers[n] = append(signers[n], member.Key)
			}
		}
	}
	return signers
}

// Unproved returns the signers whom only the evidence's own set names. Unless every one is known to
// have proved possession, a key may have been made up to cancel an innocent's, and it convicts nobody.
func (e *Evidence) Unproved() (keys []bls.PublicKey) {
	for i, member := range e.members(nil) {
		if slices.ContainsFunc(e.Votes, func(vote Vote) bool { return vote.Signers.Has(i) }) {
			keys = append(keys, member.Key)
		}
	}
	return keys
}

func (e *Evidence) members(committee *Committee) []Member {
	switch {
	case len(e.Sets) > 0:
		return e.Sets[0].Members
	case committee != nil:
		return committee.Members
	}
	return nil
}

// Evidence verifies that evidence convicts someone. The committee is as for [Evidence.Offenders].
// If it brings its own set, every signer must be on the keyring.
func (c Checker) Evidence(committee *Committee, proved Keyring, e *Evidence) (err error) {
	if len(e.Offenders(committee)) == 0 {
		return ErrNoOffence
	}
	if len(e.Sets) > 0 {
		if committee, err = proved.committee(e); err != nil {
			return err
		}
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
