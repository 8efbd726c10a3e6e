package beacon

import (
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// SignsOfLifeMax is the most in one block. The `ssz-max` tag of [Body] repeats it.
const SignsOfLifeMax = 4

// SignOfLife says that some validators, usually all those of one host, have followed the chain into
// an era. It tells whether they are ready for new rules (rule 17, "Signs of life").
// Votes could not serve: a certificate holds only the quickest two thirds.
type SignOfLife struct {
	Era Era
	// Suspended is set only in blocks of the retired rules.
	Suspended bool
	// Ready says that the signers' program knows the version of the rules after the era's (rule 18, "Versions").
	Ready     bool
	Signature bls.Signature
	Signers   Bitmap `ssz-max:"1024"`
}

// Root returns the bytes that the signers sign, given the list that they are picked from. Its hash
// covers the era's seed, which is fixed only as the era before ends, so no sign can be made in advance.
func (s *SignOfLife) Root(id ID, list *Committee) wire.Hash {
	hash, ready := list.Hash(), []byte{0}
	if s.Ready {
		ready[0] = 1
	}
	return wire.Sum("larchmont/sign-of-life/v1", id[:], hash[:], ready)
}

// Check makes every check on a sign except that of its signature.
func (s *SignOfLife) Check(list *Committee) error {
	if s.Suspended || s.Era != list.Era || !s.Signers.Fits(list.Size()) || s.Signers.Count() == 0 {
		return errors.New("a sign of life does not name validators of the era")
	}
	return nil
}

// SignOfLife verifies that the validators named by a sign signed it.
func (c Checker) SignOfLife(list *Committee, s *SignOfLife) error {
	if err := s.Check(list); err != nil {
		return err
	}
	if !c.Scheme.SignedByAll(list, s.Signers, s.Root(c.BeaconID, list), s.Signature) {
		return fmt.Errorf("a sign of life: %w", ErrBadSignature)
	}
	return nil
}
