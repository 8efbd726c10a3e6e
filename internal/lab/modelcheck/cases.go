package modelcheck

import "fmt"

// Weakening is a deliberate mistake in one rule.
type Weakening string

// The weakenings, in the order of the rules that they break.
const (
	QuorumOneShort              Weakening = "a quorum is one vote short"
	QuorumAboveTwoThirds        Weakening = "exactly 2/3 is no quorum"
	CertificateOfAnotherChain   Weakening = "a block may carry its parent's rival's notarization"
	NotarizeAfterFinalize       Weakening = "a validator notarizes the rival after finalizing"
	FinalizeAfterMixedVotes     Weakening = "a validator finalizes after notarizing the rival"
	FinalizeWithoutNotarization Weakening = "a validator finalizes without a notarization"
	FinalPastTheBoundary        Weakening = "a closing finalization makes its own block final"
	EraEndsOnNotarization       Weakening = "a notarization ends an era"
	NoHereVotes                 Weakening = "there are no here votes"
	NoRestartRule               Weakening = "there is no restart rule"
	StaleCertificate            Weakening = "an old certificate ends a restart"
	FinalizeARoundEarly         Weakening = "after a restart, finalizing resumes a round early"
	ExportIsWhole               Weakening = "an export passes for the key's whole past"
	ImporterFinalizesEarly      Weakening = "an importer finalizes in the round after its export's"
	ImporterAlwaysSitsOut       Weakening = "an importer sits out every stalled round"
	// NotarizationStaysHidden breaks no rule. It is the one risk that rule 12 ("Starting") admits.
	NotarizationStaysHidden Weakening = "a notarization stays hidden from a whole quorum"
)

// Watch narrows what a case with a lost disk looks for, to keep its search small.
type Watch int

const (
	// Everything looks for every flaw but a slashable vote, which needs a lost disk.
	Everything Watch = iota
	// OwnVotes looks for a slashable vote or a deadlock.
	OwnVotes
	// FinalityAlone looks only for a conflict.
	FinalityAlone
)

// Case is one network to search. All stakes are equal.
type Case struct {
	Validators, Dishonest, Down int
	Rounds, NextEraRounds       int8
	// LostDisk lets one honest validator lose its disk, once, at any moment.
	LostDisk bool
	// Imports has that validator export its key instead. The file is imported this often, each time after the last home is lost.
	Imports int8
	// TwoCores gives that validator two cores on one remote signer, whose disk is the one that may be lost.
	TwoCores  bool
	Watch     Watch
	Weakening Weakening
	Want      Flaw
}

func (c Case) String() string {
	text := fmt.Sprintf("%d validators (%d dishonest, %d down), %d rounds", c.Validators, c.Dishonest, c.Down, c.Rounds)
	if c.NextEraRounds > 0 {
		text += fmt.Sprintf(" and %d of a new set", c.NextEraRounds)
	}
	if c.TwoCores {
		text += ", two cores on one signer"
	}
	if c.Imports > 0 {
		text += fmt.Sprintf(", an export with %d imports", c.Imports)
	} else if c.LostDisk {
		text += ", a lost disk"
	}
	if c.Weakening != "" {
		text += ", if " + string(c.Weakening)
	}
	return text
}

// Cases lists the rules as they are, and then each way of getting them wrong.
func Cases() []Case {
	return append([]Case{
		{Validators: 3, Rounds: 4},
		{Validators: 4, Dishonest: 1, Rounds: 4},
		{Validators: 6, Dishonest: 1, Rounds: 3},
		{Validators: 6, Down: 2, Rounds: 4},
		{Validators: 4, Dishonest: 1, Rounds: 2, NextEraRounds: 2},
		{Validators: 4, Rounds: 3, LostDisk: true, Watch: OwnVotes},
		{Validators: 6, Down: 2, Rounds: 3, LostDisk: true, Watch: OwnVotes},
		{Validators: 4, Rounds: 2, LostDisk: true, Watch: FinalityAlone, Weakening: NotarizationStaysHidden},
		{Validators: 4, Rounds: 3, LostDisk: true, Imports: 2, Watch: OwnVotes},
		{Validators: 6, Down: 2, Rounds: 3, LostDisk: true, Imports: 1, Watch: OwnVotes},

		{Validators: 6, Dishonest: 2, Rounds: 3, Want: Conflict},
		{Validators: 4, Dishonest: 1, Rounds: 3, Weakening: QuorumOneShort, Want: Conflict},
		{Validators: 6, Down: 2, Rounds: 3, Weakening: QuorumAboveTwoThirds, Want: Deadlock},
		{Validators: 4, Dishonest: 1, Rounds: 3, Weakening: CertificateOfAnotherChain, Want: Conflict},
		{Validators: 4, Dishonest: 1, Rounds: 3, Weakening: NotarizeAfterFinalize, Want: Conflict},
		{Validators: 4, Dishonest: 1, Rounds: 3, Weakening: FinalizeAfterMixedVotes, Want: Conflict},
		{Validators: 4, Dishonest: 1, Rounds: 3, Weakening: FinalizeWithoutNotarization, Want: Deadlock},
		{Validators: 4, Dishonest: 1, Rounds: 2, NextEraRounds: 2, Weakening: FinalPastTheBoundary, Want: Conflict},
		{Validators: 4, Dishonest: 1, Rounds: 2, NextEraRounds: 2, Weakening: EraEndsOnNotarization, Want: TwoSets},
		{Validators: 6, Down: 2, Rounds: 3, LostDisk: true, Watch: OwnVotes, Weakening: NoHereVotes, Want: Deadlock},
		{Validators: 4, Rounds: 3, LostDisk: true, Watch: OwnVotes, Weakening: NoRestartRule, Want: Slashable},
		{Validators: 4, Rounds: 3, LostDisk: true, Watch: OwnVotes, Weakening: StaleCertificate, Want: Slashable},
		{Validators: 4, Rounds: 3, LostDisk: true, Watch: OwnVotes, Weakening: FinalizeARoundEarly, Want: Slashable},
		{Validators: 4, Rounds: 3, LostDisk: true, Watch: OwnVotes, Weakening: NotarizationStaysHidden, Want: Slashable},
		{Validators: 4, Rounds: 3, LostDisk: true, Imports: 2, Watch: OwnVotes, Weakening: ExportIsWhole, Want: Slashable},
		{Validators: 4, Rounds: 3, LostDisk: true, Imports: 2, Watch: OwnVotes, Weakening: ImporterFinalizesEarly, Want: Slashable},
		{Validators: 6, Down: 2, Rounds: 3, LostDisk: true, Imports: 1, Watch: OwnVotes, Weakening: ImporterAlwaysSitsOut, Want: Deadlock},
	}, signerCases()...)
}
