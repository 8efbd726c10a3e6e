package planner

import (
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Why a pursuit ends without its block, apart from the errors of packages headers and chain.
var (
	// ErrUnavailable is for the caller to report, when every peer has been asked in vain.
	ErrUnavailable = errors.New("no peer could supply it")
	ErrTooFar      = errors.New("the block is too far from any that this node holds")
	ErrOvertaken   = errors.New("the head has more work")
	ErrUnwanted    = errors.New("the node no longer asks for it")
	ErrDearRival   = errors.New("it is a rival terminal block on a long fork, and no proposer has built on it")
	ErrUnsigned    = errors.New("it is a payload, and nothing shows that validators have signed it")
)

// DatedAheadError ends the pursuit of a valid chain whose newest blocks are not due by this node's clock.
type DatedAheadError struct{ Chain *headers.Chain }

func (d *DatedAheadError) Error() string {
	return fmt.Sprintf("block %s is dated ahead of this node's clock", d.Chain.Claimed().Ref())
}

// InterruptedError ends the pursuit of a finalized block that no peer could supply. Following its lead goes on where that
// stopped, since to walk the headers again can take longer than a peer stays, or keeps a turn.
type InterruptedError struct {
	Lead  Lead
	Cause error
}

func (i *InterruptedError) Error() string { return i.Cause.Error() }
func (i *InterruptedError) Unwrap() error { return i.Cause }

// Store is what the planner may look up in the node's chain.
type Store interface {
	Header(wire.Hash) (ledger.Header, bool)
	// Contends reports whether a block claims enough work to be taken from a peer.
	Contends(*ledger.Header) bool
}

// A View is where the node stands at one step.
type View struct {
	Store
	// Terms hold the latest time that a block may bear, by the time of day.
	headers.Terms
	// NowMs is on a clock that never jumps.
	NowMs uint64
	Head  ledger.Header
	Phase handoff.Phase
	// TipHeight is that of the last block on disk, and no fork is accepted up to Floor.
	TipHeight, Floor uint64
}

func (v *View) has(block wire.Hash) bool {
	_, held := v.Header(block)
	return held
}

// Outweighs reports whether fork choice would prefer a block to the head.
func (v *View) Outweighs(header *ledger.Header) bool {
	return v.Rule.Outweighs(header, &v.Head)
}

// Lacks is also true of a block that is stored and should be the head, but was dated ahead when last judged.
func (v *View) Lacks(block wire.Hash) bool {
	header, held := v.Header(block)
	return !held || header.Kind == ledger.KindWork && v.Outweighs(&header)
}

// A Source is who a lead comes from, as far as that is costly to fake. The zero Source is the node itself.
type Source struct {
	Subnet string
	Chosen bool
}

// A Lead is a block that may be worth having, with its ancestors. Unless it is final it must be a work block,
// since a payload costs nothing to make.
type Lead struct {
	// The height is a claim, or zero. It only sizes the first request.
	ledger.Ref
	// Claimant is the peer that named it. It is empty if the consensus layer or the settings did.
	Claimant string
	Source   Source
	// Relayed says that the claimant only passed the block on, which it may do without having executed it.
	Relayed bool
	// Final is the block's header, if it is known to be finalized.
	Final *ledger.Header
	// proved is what an earlier pursuit had reached. See [InterruptedError].
	proved *pursuit
}

// An Event is [Leads] or [Done].
type Event interface{ isEvent() }

// Leads lists every lead that there is now. Send it regularly, since it also lets time pass.
type Leads []Lead

// Done reports the end of a task.
type Done struct {
	Task
	// Headers answer [FetchHeaders]. They are newest first, and each is the parent of the last. There are none
	// if the lead turned out to be held.
	Headers []ledger.Header
	Err     error
}

func (Leads) isEvent() {}
func (Done) isEvent()  {}

// A Task names a request for headers, or a leg from its request until its import.
type Task uint64

// An Action is one of the types below.
type Action interface{ isAction() }

// FetchHeaders asks for headers, and first asks Peer if that is set.
type FetchHeaders struct {
	Task
	headers.Segment
	Peer string
	// Child is a header that the holders of these have too. It is nil for a lead's own, which may be an invention.
	Child *ledger.Header
}

// FetchBlocks asks for a leg, and first asks Peer if that is set. The caller checks and keeps the blocks.
type FetchBlocks struct {
	Task
	headers.Segment
	Peer string
	// Top is the header of the newest, and Base the parent of the oldest.
	Top       ledger.Header
	Base      wire.Hash
	Transfers uint64
	// Near says that the gap is short, so that gossip may bring the blocks first.
	Near bool
	// Final says that the gap is long and ends in a finalized block, so that some checks can be left out.
	Final bool
	// Leading says that it is the leader's. Any other gives way to those on a narrow line.
	Leading bool
}

// Import gives the chain a leg that has arrived. Only one runs at a time.
type Import struct {
	Task
	// With are the legs that follow it, if they are all final and so can share its passes over the state. They end with it.
	With []Task
}

// Drop ends a task, and frees whatever it has brought. Its Done is ignored.
type Drop struct{ Task }

// CountRival charges a proved block to the chain's limits on rivals. A terminal block is counted before
// it is fetched, since its ancestors are stored even if it is then withheld.
type CountRival struct{ Header *ledger.Header }

// Ended says that a pursuit is over, and whether its claimant has earned a ban.
type Ended struct {
	Lead
	Err error
	Ban bool
}

func (FetchHeaders) isAction() {}
func (FetchBlocks) isAction()  {}
func (Import) isAction()       {}
func (Drop) isAction()         {}
func (CountRival) isAction()   {}
func (Ended) isAction()        {}
