package core

import (
	"errors"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// These errors of a [Verifier] are no fault of the sender's, and nor is [beacon.ErrUnknownSigner]:
// the signer may have been paid out since. Any other is.
var (
	// ErrUnknownEra means that the node is behind, or the message is made up. Blocks fetched in
	// order teach the core each set before it is needed.
	ErrUnknownEra = errors.New("the era's validator set is not known yet")
	// ErrPastEra means that the message is too old to matter.
	ErrPastEra = errors.New("the era is over")
)

// VerifiedVote is the event of a vote, of any weight, whose signature is good.
type VerifiedVote struct {
	vote      *beacon.Vote
	committee *beacon.Committee
	historic  bool
}

// Historic marks a certificate that was fetched with its blocks. It may be of any age, so it confirms no clock.
func (v VerifiedVote) Historic() VerifiedVote {
	v.historic = true
	return v
}

// VerifiedEvidence is the event of evidence that convicts someone.
type VerifiedEvidence struct {
	evidence  *beacon.Evidence
	committee *beacon.Committee
}

// VerifiedBlock is a block from its slot's proposer, all of whose signatures are good.
type VerifiedBlock struct{ block *beacon.Block }

// Block returns the block, which must not be changed.
func (v VerifiedBlock) Block() *beacon.Block { return v.block }

// VerifiedCompactBlock is the event of a compact block from its turn's proposer. It counts towards
// the two blocks that are relayed for a turn (rule 15, "Limits"), and as evidence. Nothing else knows of
// a block until it is received whole.
type VerifiedCompactBlock struct {
	signed   beacon.SignedHeader
	evidence []beacon.Evidence
}

// Verifier is the only door into the core for what is signed. It does the costly checks, which
// need no chain, so that they can run on other goroutines: it is immutable.
type Verifier struct {
	checker beacon.Checker
	rules   registry.Rules
	// committees are of consecutive eras, at most three, ending with the newest known.
	committees   []*beacon.Committee
	knownVersion ledger.Version
	retired      bool // See [Checkpoint.Retired].
	// proved holds every key that a later block's evidence may count; see [registry.Slashing.Admits].
	proved beacon.Keyring
	// vouched are blocks that a quorum has certified, or has certified a descendant of.
	vouched map[wire.Hash]bool
	// vouchingEra is that quorum's. Its word is worth nothing about a later set's signatures.
	vouchingEra beacon.Era
}

// Newest returns the set of the newest era known, which is that of the node's position.
func (v *Verifier) Newest() *beacon.Committee { return v.committees[len(v.committees)-1] }

// Committee returns an era's set, [ErrUnknownEra], [ErrPastEra], [ErrNewerRules] or [ErrRetiredRules].
func (v *Verifier) Committee(era beacon.Era) (*beacon.Committee, error) {
	switch oldest := v.committees[0].Era; {
	case era < oldest:
		return nil, fmt.Errorf("era %d: %w", era, ErrPastEra)
	case era >= v.Newest().Era && v.Newest().Version > v.knownVersion:
		return nil, fmt.Errorf("era %d: %w", era, ErrNewerRules)
	case era > v.Newest().Era:
		return nil, fmt.Errorf("era %d: %w", era, ErrUnknownEra)
	case v.retired:
		return nil, fmt.Errorf("era %d: %w", era, ErrRetiredRules)
	default:
		return v.committees[era-oldest], nil
	}
}

// Vote checks a vote of any weight.
func (v *Verifier) Vote(vote *beacon.Vote) (VerifiedVote, error) {
	committee, err := v.Committee(vote.Statement.Position.Era)
	if err == nil {
		err = v.checker.Vote(committee, vote)
	}
	if err != nil {
		return VerifiedVote{}, err
	}
	return VerifiedVote{vote: vote, committee: committee}, nil
}

// CheckedVote takes a vote that vote aggregation has verified, and spares it a second pairing, which
// would delay our next vote. It must have been verified against the set that we hold for its era.
func (v *Verifier) CheckedVote(checked beacon.CheckedVote) (VerifiedVote, error) {
	vote := checked.Vote()
	committee, err := v.Committee(vote.Statement.Position.Era)
	if err != nil {
		return VerifiedVote{}, err
	}
	if !checked.IsFor(v.checker.BeaconID, committee) {
		return VerifiedVote{}, fmt.Errorf("%s was not verified for this chain's validators", vote.Statement)
	}
	return VerifiedVote{vote: &vote, committee: committee}, nil
}

// Evidence checks that evidence convicts someone.
func (v *Verifier) Evidence(evidence *beacon.Evidence) (verified VerifiedEvidence, err error) {
	var committee *beacon.Committee
	if len(evidence.Votes) > 0 && len(evidence.Sets) == 0 {
		if committee, err = v.Committee(evidence.Era()); err != nil {
			return VerifiedEvidence{}, err
		}
	}
	if err := v.checker.Evidence(committee, v.proved, evidence); err != nil {
		return VerifiedEvidence{}, err
	}
	return VerifiedEvidence{evidence: evidence, committee: committee}, nil
}

// Block checks all that can be checked of a block without its parent, the cheapest first.
func (v *Verifier) Block(block *beacon.Block) (VerifiedBlock, error) {
	return v.block(block, block.CheckBody)
}

// Filled is [Verifier.Block] for a block whose payload this node has built or reconstructed, and so may be blinded.
func (v *Verifier) Filled(block *beacon.Block) (VerifiedBlock, error) {
	if block.Payload().IsBlinded() {
		return v.block(block, block.CheckBlinded)
	}
	return v.Block(block)
}

func (v *Verifier) block(block *beacon.Block, checkBody func() error) (VerifiedBlock, error) {
	current, err := v.checkProposer(&beacon.CompactBlock{Block: *block})
	if err != nil {
		return VerifiedBlock{}, err
	}
	if err = checkBody(); err == nil {
		err = v.checkContents(block, current)
	}
	if err != nil {
		return VerifiedBlock{}, fmt.Errorf("block %s: %w", block.Header.Ref(), err)
	}
	return VerifiedBlock{block: block}, nil
}

// CompactBlock checks that a compact block is from its slot's proposer, unchanged, and that its evidence is true,
// since that can be most of its size. That is enough to pass it on. The rest is checked when it has been reconstructed.
func (v *Verifier) CompactBlock(compact *beacon.CompactBlock) (VerifiedCompactBlock, error) {
	current, err := v.checkProposer(compact)
	if err == nil {
		err = v.checker.CompactBlock(compact)
	}
	if err == nil {
		err = v.checkEvidence(compact.Block.Body.Evidence, current.Era)
	}
	if err != nil {
		return VerifiedCompactBlock{}, err
	}
	return VerifiedCompactBlock{signed: compact.Block.SignedHeader(), evidence: compact.Block.Body.Evidence}, nil
}

// checkProposer returns the set of the era of the block's parent.
func (v *Verifier) checkProposer(compact *beacon.CompactBlock) (*beacon.Committee, error) {
	block := &compact.Block
	if err := block.Header.Check(); err != nil {
		return nil, err
	}
	parentEra := block.Header.Position.Era
	if closings := block.Body.Closings; len(closings) > 0 {
		// Each position has a draw of its own, so whoever could name any position would be its first rank at will.
		closed := closings[0].Statement.Position
		if parentEra = closed.Era; block.Header.Position != closed.NextEra() {
			return nil, fmt.Errorf("block %s closes era %d, and does not open the next", block.Header.Ref(), parentEra)
		}
	}
	current, err := v.Committee(parentEra)
	if err != nil {
		return nil, err
	}
	// An era's first block is drawn from the set before, but is under its own era's rules.
	if _, err := v.Committee(block.Header.Position.Era); errors.Is(err, ErrNewerRules) {
		return nil, err
	}
	if current.Version.Retired() { // It is below the finalized block, and its sender may hold it valid whatever its rank.
		return nil, fmt.Errorf("era %d: %w", parentEra, ErrPastEra)
	}
	if !block.Header.Opens() {
		return nil, fmt.Errorf("block %s: %w", block.Header.Ref(), errNoRank)
	}
	previous, err := v.Committee(max(parentEra, 1) - 1)
	if err != nil {
		return nil, err
	}
	if due := v.rules.Proposer(previous, current, block.Header.Duty()); block.Header.Proposer != due {
		return nil, fmt.Errorf("the turn of block %s belongs to validator %s, not %s", block.Header.Ref(), due, block.Header.Proposer)
	}
	v.checker.ExpectGossip(compact)
	signed := block.SignedHeader()
	return current, v.checker.Header(&signed)
}

func (v *Verifier) checkContents(block *beacon.Block, current *beacon.Committee) error {
	vouched := len(v.vouched) > 0 && current.Era <= v.vouchingEra && v.vouched[block.Header.Hash()]
	if !vouched {
		if err := v.checker.Reveal(block); err != nil {
			return err
		}
		if err := v.checkSigns(block.Body.Signs, current.Era); err != nil {
			return err
		}
		// No valid block has a here certificate. But release 70e3f0b2 relays one that is genuine, and bans for one that is not.
		for _, certificate := range slices.Concat(block.Body.Closings, block.Body.Presence) {
			if err := v.checker.Certificate(current, &certificate); err != nil {
				return err
			}
		}
	}
	// No hash covers the notarization, so nobody has vouched for it.
	for i := range block.Notarizations {
		notarization := &block.Notarizations[i]
		if s := notarization.Statement; s.Kind != beacon.Notarize || s.Position.NextRound() != block.Header.Position {
			return fmt.Errorf("%s cannot be what it opens its round by", s)
		}
		if err := v.checker.Certificate(current, notarization); err != nil {
			return err
		}
	}
	return v.checkEvidence(block.Body.Evidence, current.Era)
}

// checkEvidence checks that of a block whose parent is in an era.
func (v *Verifier) checkEvidence(all []beacon.Evidence, era beacon.Era) error {
	for i := range all {
		evidence := &all[i]
		if !admissible(evidence, era) {
			return fmt.Errorf("votes of era %d need their set to be evidence in era %d", evidence.Era(), era)
		}
		if _, err := v.Evidence(evidence); err != nil {
			return err
		}
	}
	return nil
}

// admissible reports whether a block whose parent is in an era may carry evidence. The registry
// keeps two sets, so older votes must bring their own.
func admissible(evidence *beacon.Evidence, era beacon.Era) bool {
	if len(evidence.Votes) == 0 || len(evidence.Sets) > 0 {
		return true
	}
	return evidence.Era() == era || evidence.Era()+1 == era
}
