package beacon

import (
	"errors"
	"fmt"
)

// FinalityProof shows that a block, and so its payload and all their ancestors, are final.
type FinalityProof struct {
	Finalization Vote
	Certified    Header // The block that the finalization names.
	// Boundaries holds the era's boundary if Certified is past it. Such a finalization makes
	// only the boundary final, and not the block that it names.
	Boundaries []Header `ssz-max:"1"`
}

// Final returns the newest header that the proof makes final.
func (p *FinalityProof) Final() *Header {
	if len(p.Boundaries) > 0 {
		return &p.Boundaries[0]
	}
	return &p.Certified
}

// Era returns the era whose set signed the proof.
func (p *FinalityProof) Era() Era { return p.Finalization.Statement.Position.Era }

// Closing reports whether the proof ends its era.
func (p *FinalityProof) Closing() bool { return p.Certified.Boundary.Reached() }

// Finality verifies a proof against the set of its era. On success [FinalityProof.Final] is final.
func (c Checker) Finality(committee *Committee, p *FinalityProof) error {
	if err := p.CheckShape(); err != nil {
		return err
	}
	return c.Certificate(committee, &p.Finalization)
}

// CheckShape checks that the vote and the headers belong together, which takes no keys.
func (p *FinalityProof) CheckShape() error {
	if p.Finalization.Statement != p.Certified.Statement(Finalize) {
		return fmt.Errorf("%s is not the finalization of block %s", p.Finalization.Statement, p.Certified.Ref())
	}
	boundary := p.Certified.Boundary.Block
	if boundary.IsZero() != (len(p.Boundaries) == 0) || !boundary.IsZero() && p.Final().Hash() != boundary {
		return errors.New("a proof holds its era's boundary header exactly when the certified block is past it")
	}
	return nil
}

// EraProof leads from one era's set to the next.
type EraProof struct {
	Closing FinalityProof
	Next    Set
}

// Era verifies a proof against the set of the era that it closes, and returns the next set.
func (c Checker) Era(committee *Committee, p *EraProof) (*Committee, error) {
	next, err := NewCommittee(p.Next)
	if err != nil {
		return nil, err
	}
	if next.Hash() != p.Closing.Certified.Boundary.NextSet || next.Era != committee.Era+1 {
		return nil, fmt.Errorf("the proof's next set is not the one that era %d ended on", committee.Era)
	}
	if err := c.Finality(committee, &p.Closing); err != nil {
		return nil, err
	}
	return next, nil
}
