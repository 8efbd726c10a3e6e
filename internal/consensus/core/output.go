package core

import (
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Output is the work that one [Core.Step] leaves for the driver, in two stages (rule 8, "The disk comes first"): Save,
// and only once that is done, Then. Outputs are carried out in the order of their steps; several
// may be saved together, under one sync, before the actions of any.
type Output struct {
	Save Save
	Then []Action

	// Relay says that the block, evidence or sign of life in the event is new, and should go on to peers.
	Relay bool
	// Refused says which rule the block in the event breaks. An honest peer may have relayed it
	// before it could tell, so this is for the log and not for scoring.
	Refused error
	// WakeMs is when the next [Tick] is owed.
	WakeMs uint64
}

// Save is written atomically, in the order of its fields.
type Save struct {
	Blocks    []*beacon.Block // Newly accepted, parents first, to be kept whole.
	Abandoned []beacon.Ref    // Blocks of dead forks, which may be deleted.
	Safety    *Safety
	Finality  *Finality
	// Unrecorded are the keys whose past Safety does not cover yet.
	Unrecorded []bls.PublicKey
	// Evidence has begun to wait for a block, and Spent has ceased to. After a start, offer what waited as
	// [VerifiedEvidence]. No vote rests on it, so it does not set Sync.
	Evidence, Spent []*beacon.Evidence
	// Sync demands that this and every earlier Save be durable before any action follows.
	Sync bool
}

// Safety is what a node must remember so as not to contradict itself. It encodes with package wire.
type Safety struct {
	Position  beacon.Position
	Proposed  []TurnRange   `ssz-max:"16"` // Covers each turn in which a block may have been signed.
	Highest   []beacon.Vote `ssz-max:"1"`  // The certificate that gave Position.
	Notarized []beacon.Ref  `ssz-max:"8"`  // At Position; the newest, if there were more. A zero one is a waiver.
}

// Checkpoint is a finalized block with all that is needed to go on from it.
type Checkpoint struct {
	Header beacon.Header
	State  *registry.State
	Proof  *beacon.FinalityProof // Nil only for genesis.
}

// Finality is an advance of the finalized block.
type Finality struct {
	Checkpoint Checkpoint
	Blocks     []beacon.Ref      // Newly final, oldest first, ending with the checkpoint's.
	Eras       []beacon.EraProof // Newly closed. After any, take a new [Core.Verifier].
}

// Action is one of the types below.
type Action interface{ action() }

// Sign asks for a statement to be signed by all of the node's validators that are in the set of its
// era, and sent to be aggregated. The vote counts here only when it comes back as a [VerifiedVote].
type Sign struct {
	Statement beacon.Statement
	// Again says that the vote was saved and signed before, and is only being repeated (rule 11, "Here").
	Again bool
	// Except are keys that must not sign it (rule 12, "Starting").
	Except []bls.PublicKey
	// Unrecorded are keys that the record must not come to cover by it, even if they sign it.
	Unrecorded []bls.PublicKey
	// Waiver says that it is a here which promises never to finalize its round, and so is recorded like a vote.
	Waiver bool
	// Certificate goes with a notarize, a finalize or a waiver, for a remote signer to pass on. It is the one that gave the node its
	// position, which for a finalize is the block's notarization. It is nil at first.
	Certificate *beacon.Vote
}

// Forward asks for a certificate to be gossiped. It may be dropped if it went out within the last slot.
type Forward struct{ Certificate *beacon.Vote }

// FoundEvidence tells the operator that keys signed two things that conflict. Nothing need be sent: both votes, or both
// blocks, are gossiped anyway, so other nodes find the same.
type FoundEvidence struct {
	Evidence *beacon.Evidence
	Keys     []bls.PublicKey
	// Kept says that it costs a stake, and so will go into the node's blocks.
	Kept bool
}

// FoundTwin says that another node is voting with some of this node's keys (rule 12, "Starting"). The driver
// must carry out no later action, and start again without those keys.
type FoundTwin struct {
	Keys []bls.PublicKey
	Vote beacon.Vote // What the twin signed.
}

// Propose asks for a block: get a payload, sign the reveal, call [Core.Assemble], sign the header,
// and offer the result as [Proposed]. It is asked at most once for a turn, and sign at most one.
type Propose struct {
	beacon.Duty

	Turn     beacon.Turn
	Proposer bls.PublicKey
	Owner    ledger.Address // The proposer's.
	Parent   wire.Hash

	// ParentPayload is what the payload must extend. It is zero while the chain has no payload:
	// then see [Propose.Terminal].
	ParentPayload wire.Hash
	TimeMs        uint64
	Version       ledger.Version
	Withdrawals   []ledger.Withdrawal
	// TransfersMax is how many transfers the payload has room for.
	TransfersMax uint32
	// FillForMs is how long the engine may go on adding transfers.
	FillForMs uint32
	// OnlyWithTransfers says that the network is idle, and that an empty block can wait. See [NothingToCarry].
	OnlyWithTransfers bool

	rule    handoff.Rule
	askedIn beacon.Turn
}

// ShowLife asks for a sign of life to be signed by its signers, who are places in List, and then
// both gossiped and offered as a [VerifiedSign].
type ShowLife struct {
	Sign beacon.SignOfLife
	List *beacon.Committee
}

// Publish asks for this node's own block to be gossiped.
type Publish struct{ Block *beacon.Block }

// Execute asks the engine to judge a saved block's payload; see [Executed]. Parents are asked for
// first, but finality may pass over blocks unasked: an engine that lacks ancestors is the driver's to feed.
type Execute struct {
	Block      beacon.Ref
	Payload    wire.Hash
	Transition bool // A Valid verdict needs [Executed.Terminal].
}

// Fetch asks peers for a block, to be offered as [Fetched]. It is repeated each slot while needed.
type Fetch struct{ Block wire.Hash }

// Offer asks for a block's outline to be sent to each peer, whose [Verifier.Offer] takes it. An outline is a block with
// no contents but its reveal and the certificate by which it opens its round.
type Offer struct{ Outline *beacon.Block }

// ForkChoice is the node's view, for the engine. It is emitted whenever a field changes.
type ForkChoice struct {
	Head        beacon.Ref
	HeadPayload wire.Hash // Zero before the handoff.
	// LedgerHead is the block whose payload the engine is to store and serve as its head. See [Core.ledgerHead].
	LedgerHead       wire.Hash
	Finalized        beacon.Ref
	FinalizedPayload wire.Hash
	// Certified is a block with a payload that a quorum has notarized or finalized, valid here or not, or else zero.
	Certified wire.Hash
	// Contested says that a rival on another terminal block, of no less work, is certified too.
	Contested bool
	// EmptySlot is one in which validators had still not handed off, or else zero. See [Core.emptySlot].
	EmptySlot beacon.Slot
	// Stalled says that no notarization is recent enough to vouch for Head. A lease then shows only that the node
	// is in touch.
	Stalled bool
	// These are from [startup.Grant].
	StalledSinceMs, InTouchUntilMs uint64

	// LeaseUntilMs is when Head must stop being served as the head (rule 13, "Head or syncing"); zero if it already
	// has.
	LeaseUntilMs uint64
	// Syncing says why there is no lease.
	Syncing readiness.Reason
	// ClockBehind says that a quorum has certified a block from the future of this node's clock.
	ClockBehind bool
	// Halt says why the node must not serve at all: the network finalized what it holds invalid, or
	// has moved to rules that it does not know.
	Halt string
}

func (Sign) action()          {}
func (Forward) action()       {}
func (FoundEvidence) action() {}
func (FoundTwin) action()     {}
func (Propose) action()       {}
func (ShowLife) action()      {}
func (Publish) action()       {}
func (Execute) action()       {}
func (Fetch) action()         {}
func (Offer) action()         {}
func (ForkChoice) action()    {}
