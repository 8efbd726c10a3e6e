package beacon

import (
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Kind is what a vote says.
type Kind uint8

const (
	// Notarize says that a block is valid and opened the voter's position on its head chain.
	Notarize Kind = iota + 1
	// Finalize says that the voter saw the block notarized, and never notarized a rival.
	Finalize
	// Here says that the voter was at a position in a slot. It may be a waiver too; see [Statement.Waives].
	Here
)

func (k Kind) String() string {
	switch k {
	case Notarize:
		return "notarize"
	case Finalize:
		return "finalize"
	case Here:
		return "here"
	}
	return fmt.Sprintf("kind %d", uint8(k))
}

// Statement is the part of a vote that is signed. It is comparable, so it can key a map.
type Statement struct {
	Kind     Kind      `json:"kind"`
	Position Position  `json:"position"`
	Slot     Slot      `json:"slot"`  // The block's; for [Here], the slot of signing.
	Block    wire.Hash `json:"block"` // Zero for [Here].
}

// Root returns the bytes that a validator signs.
func (s Statement) Root(id ID) wire.Hash {
	return wire.Sum("larchmont/vote/v1", id[:], wire.MustMarshal(&s))
}

// Check reports a statement that no validator could mean.
func (s Statement) Check() error {
	if s.Kind < Notarize || s.Kind > Here || (s.Kind == Here) != s.Block.IsZero() {
		return fmt.Errorf("%s is not a statement", s)
	}
	return nil
}

// Conflicts reports whether no validator may sign both: they name different blocks at one position,
// and at least one is a finalize.
func (s Statement) Conflicts(other Statement) bool {
	return s.Position == other.Position && s.Block != other.Block &&
		s.Kind != Here && other.Kind != Here && (s.Kind == Finalize || other.Kind == Finalize)
}

// waiverEverySlots leaves most slots to here votes that promise nothing, which a slow round needs too.
const waiverEverySlots = 4

// Waives reports whether a statement of an era with these rules is a waiver: a here by which the voter promises that it has not
// finalized that round, and never will.
func (s Statement) Waives(rules ledger.Version) bool {
	return s.Kind == Here && s.Slot%waiverEverySlots == 0 && rules.HasWaivers()
}

func (s Statement) String() string {
	if s.Kind == Here {
		return fmt.Sprintf("here%s slot %d", s.Position, s.Slot)
	}
	return fmt.Sprintf("%s%s %d:%s", s.Kind, s.Position, s.Slot, s.Block.Short())
}

// Vote is a statement signed by some members of its era's set: one validator, all those of one
// host, an aggregator's group, or a quorum, in which case it is called a certificate.
type Vote struct {
	Statement Statement     `json:"statement"`
	Signature bls.Signature `json:"signature"`
	Signers   Bitmap        `json:"signers" ssz-max:"1024"`
}

// Check makes every check on a vote except that of its signature.
func (v *Vote) Check(committee *Committee) error {
	if err := v.Statement.Check(); err != nil {
		return err
	}
	if v.Statement.Position.Era != committee.Era {
		return fmt.Errorf("%s is not for the set of era %d", v.Statement, committee.Era)
	}
	if !v.Signers.Fits(committee.Size()) || v.Signers.Count() == 0 {
		return fmt.Errorf("%s does not name signers out of %d validators", v.Statement, committee.Size())
	}
	return nil
}

// ErrNoQuorum marks a vote that is offered as a certificate with less than 2/3 of the stake.
var ErrNoQuorum = errors.New("signed by less than 2/3 of stake")

// Vote verifies that the members named by a vote signed it.
func (c Checker) Vote(committee *Committee, v *Vote) error {
	if err := v.Check(committee); err != nil {
		return err
	}
	if !c.Scheme.SignedByAll(committee, v.Signers, v.Statement.Root(c.BeaconID), v.Signature) {
		return fmt.Errorf("%s: %w", v.Statement, ErrBadSignature)
	}
	return nil
}

// CheckedVote is a vote whose signature has been verified, with the chain and the set that it was
// verified for. Only [Checker.Checked] makes one, so whoever is handed one need not verify it again.
type CheckedVote struct {
	vote     Vote
	beaconID ID
	set      wire.Hash
}

// Vote returns the vote, whose bitmap must not be changed.
func (v CheckedVote) Vote() Vote { return v.vote }

// IsFor reports whether the vote was verified for this chain and this set. The zero value is for none.
func (v CheckedVote) IsFor(id ID, committee *Committee) bool {
	return v.beaconID == id && v.set == committee.Hash()
}

// Checked is [Checker.Vote] for a caller that will pass the vote on.
func (c Checker) Checked(committee *Committee, v Vote) (CheckedVote, error) {
	if err := c.Vote(committee, &v); err != nil {
		return CheckedVote{}, err
	}
	return CheckedVote{vote: v, beaconID: c.BeaconID, set: committee.Hash()}, nil
}

// Certificate verifies that a quorum signed a vote.
func (c Checker) Certificate(committee *Committee, v *Vote) error {
	if v.Statement.Position.Era == committee.Era && !committee.IsQuorum(v.Signers) {
		return fmt.Errorf("%s: %w", v.Statement, ErrNoQuorum)
	}
	return c.Vote(committee, v)
}
