package consensus

import (
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// toleranceMs is how far clocks may differ.
const toleranceMs = 2000

// Violation is a broken promise.
type Violation struct {
	Promise string
	Detail  string
}

func (v *Violation) Error() string { return v.Promise + ": " + v.Detail }

// audit sees everything that any node does, and outlives every disk. It does its own arithmetic,
// so that a mistake in the core's is not repeated here.
type audit struct {
	sealed map[wire.Hash]bool // The payloads that some honest engine has.

	w      *world
	broken *Violation

	blocks map[wire.Hash]*beacon.Block
	chain  []wire.Hash // Final, by height.
	sets   []*beacon.Committee
	staked ledger.Amount // In the staking account, by the final chain.

	votes     map[voteKey][]signing
	proposals map[proposalKey]wire.Hash
	notarized map[wire.Hash]bool
	// waivers are the honest ones of each position.
	waivers map[beacon.Position]beacon.Bitmap
	// signedAhead has the host's count of lost disks when it published a block before its turn had truly come.
	signedAhead map[proposalKey]int
	// freshest is the newest slot of any notarization or here certificate in each era.
	freshest map[beacon.Era]beacon.Slot

	// backers are the honest votes for each opener. needed are the openers at neededAt that may be notarized; see kept.go.
	backers  map[wire.Hash]beacon.Bitmap
	needed   []wire.Hash
	neededAt beacon.Position
}

type voteKey struct {
	host     int
	position beacon.Position
}

type signing struct {
	beacon.Statement

	disksLost int
}

type proposalKey struct {
	host int
	turn beacon.Turn
}

func newAudit(w *world) audit {
	return audit{
		w:           w,
		blocks:      make(map[wire.Hash]*beacon.Block),
		chain:       []wire.Hash{w.genesis.Header.Hash()},
		sets:        []*beacon.Committee{w.genesis.State.Current()},
		staked:      w.genesis.State.Current().Total(),
		votes:       make(map[voteKey][]signing),
		waivers:     make(map[beacon.Position]beacon.Bitmap),
		signedAhead: make(map[proposalKey]int),
		notarized:   make(map[wire.Hash]bool),
		backers:     make(map[wire.Hash]beacon.Bitmap),
		freshest:    make(map[beacon.Era]beacon.Slot),
		proposals:   make(map[proposalKey]wire.Hash),
	}
}

func (a *audit) fail(promise, format string, args ...any) {
	if a.broken == nil {
		a.broken = &Violation{Promise: promise, Detail: fmt.Sprintf("in slot %d, ", a.w.clock().SlotAt(a.w.nowMs)) + fmt.Sprintf(format, args...)}
		a.w.note("BROKEN %v", a.broken)
	}
}

func (a *audit) made(block *beacon.Block) { a.blocks[block.Header.Hash()] = block }

// action checks what an honest node is about to do.
func (a *audit) action(n *node, action core.Action) {
	if n.conduct.attacks() {
		return
	}
	switch act := action.(type) {
	case core.Sign:
		a.inTime(n, "signs")
		if set := a.sets[act.Statement.Position.Era]; set.Version > n.knownVersion {
			a.fail("upgraded", "%s signed %s, though it does not know %s", n.name, act.Statement, set.Version)
		}
		if a.waives(act.Statement) {
			a.waiver(n, act)
		}
		if act.Statement.Kind != beacon.Here {
			a.recorded(n, act.Statement)
			a.unslashable(n, act.Statement, a.joins(n, act))
			a.resumed(n, act.Statement)
		}
		if block := a.blocks[act.Statement.Block]; block != nil && act.Statement.Kind == beacon.Notarize {
			a.executed(n, "notarizes", block.Header.Payload)
			a.checkOpening(block)
			a.noteNotarize(n, block)
		}
	case core.Publish:
		a.inTime(n, "proposes")
		if a.w.fewAreMisled && n.errorMs > shortErrorMaxMs {
			a.fail("clocks", "%s proposes %d s ahead of the time that most of the stake keeps", n.name, n.errorMs/1000)
		}
		if act.Block.Header.Rank < beacon.FirstRank {
			a.fail("valid", "%s made a block that has no rank", n.name)
		}
		ref := act.Block.Header.Ref()
		key := proposalKey{host: n.host, turn: act.Block.Header.Turn()}
		a.oneBlockATurn(n, key, &act.Block.Header)
		// A block that awaits its notarization is in no chain yet, so only the record of its turn is saved.
		recorded := slices.ContainsFunc(n.disk.durableSafety.Proposed, func(r core.TurnRange) bool { return r.First <= key.turn && key.turn <= r.Last })
		if early := act.Block.Certificate() == nil; !recorded || !early && !n.disk.durable(ref) {
			a.fail("durable", "%s published %s before it was synced", n.name, ref)
		}
	case core.ForkChoice:
		a.served(n, act)
	}
}

// inTime checks that a node whose clock is provably slow does nothing that depends on it.
func (a *audit) inTime(n *node, verb string) {
	if n.certifiedSlot > 0 && a.w.clock().StartMs(n.certifiedSlot) > n.nowMs()+toleranceMs {
		a.fail("clocks", "%s %s, though its clock is behind the certified block of slot %d", n.name, verb, n.certifiedSlot)
	}
}

// recorded checks that no crash can make a node forget a vote that has left it (rule 8, "The disk comes first").
func (a *audit) recorded(n *node, s beacon.Statement) {
	safety, block := n.disk.durableSafety, beacon.Ref{Slot: s.Slot, Hash: s.Block}
	if s.Kind == beacon.Finalize && !s.Position.Less(safety.Position) ||
		s.Kind == beacon.Notarize && (safety.Position != s.Position || !slices.Contains(safety.Notarized, block) || !n.disk.durable(block)) {
		a.fail("durable", "%s sent %s before its record was synced", n.name, s)
	}
}

// resumed checks that a node votes only once a quorum has shown where it stands, since the node started
// (rule 12, "Starting"). A breach rarely ends in a double vote, which also needs a lost disk and a rival block.
func (a *audit) resumed(n *node, s beacon.Statement) {
	if era := s.Position.Era; max(a.sets[era].AnchorSlot, a.freshest[era]) < n.startedIn {
		a.fail("no_double_vote", "%s signed %s, though nothing is certified since it started", n.name, s)
	}
}

func (a *audit) unslashable(n *node, s beacon.Statement, joinsOnWaivers bool) {
	key := voteKey{host: n.host, position: s.Position}
	for _, earlier := range a.votes[key] {
		switch {
		case earlier.Block == s.Block || earlier.Kind != beacon.Finalize && s.Kind != beacon.Finalize:
		case joinsOnWaivers:
			a.w.counts["votes against a forgotten finalize, in a waived round"]++
		case s.Kind == beacon.Here && earlier.disksLost < n.disksLost:
			// An old record passes for a whole one. Its stake counts among the dishonest, and `final` must hold all the same.
			a.w.counts["waivers after a forgotten finalize"]++
		case s.Kind == beacon.Notarize && earlier.disksLost < n.disksLost && n.hereCertified[s.Position]:
			// The one risk that rule 12 ("Starting") leaves: the notarization behind a forgotten finalize stayed
			// hidden from a whole here quorum.
			a.w.counts["slashable votes that rule 12 admits"]++
		default:
			a.fail("no_double_vote", "%s signed %s after %s", n.name, s, earlier.Statement)
		}
	}
	if signed := (signing{Statement: s, disksLost: n.disksLost}); !slices.Contains(a.votes[key], signed) {
		a.votes[key] = append(a.votes[key], signed)
	}
}

func (a *audit) executed(n *node, verb string, payload wire.Hash) {
	if !payload.IsZero() && (n.engine.verdicts[payload] != ledger.Valid || !a.w.ledger.sound(payload)) {
		a.fail("validated", "%s %s payload %s, which it has not validated or is invalid", n.name, verb, payload.Short())
	}
}

// served checks what a node tells its engine.
func (a *audit) served(n *node, choice core.ForkChoice) {
	if choice.Finalized != n.disk.durableFinal {
		a.fail("durable", "%s called %s final before that was synced", n.name, choice.Finalized)
	}
	tooOld := n.knownVersion < ledger.NewestVersion && n.knownVersion < n.disk.checkpoint.State.ChildVersion(true)
	if choice.Halt != "" && !tooOld && n.rule == networkRule() && n.engine.rule == networkRule() {
		a.fail("live", "%s halted: %s", n.name, choice.Halt)
	}
	if choice.Head != choice.Finalized {
		if a.w.clock().StartMs(choice.Head.Slot) > n.nowMs()+toleranceMs {
			a.fail("clocks", "%s takes %s as its head, before its own clock has come to that slot", n.name, choice.Head)
		}
		a.executed(n, "takes as its head", choice.HeadPayload)
	}
	if choice.LeaseUntilMs == 0 {
		return
	}
	a.inTime(n, "serves its head")
	if choice.LeaseUntilMs > n.nowMs()+2*slotMs {
		a.fail("labelled", "%s gave a lease of more than two slots", n.name)
	}
	// A vote may come from a clock that is a slot ahead, and ours may be half a slot ahead of the world's.
	const silenceMaxMs = 8*slotMs + slotMs + slotMs/2
	committee := n.core.Verifier().Newest()
	untilMs := uint64(int64(choice.LeaseUntilMs) - n.errorMs)
	if alone := 3*committee.Stake(committee.Pick(n.keys)) > committee.Total(); !alone && untilMs > n.heardMs+silenceMaxMs {
		a.fail("labelled", "%s would serve its head %d ms after it last heard from anyone", n.name, untilMs-n.heardMs)
	}
}

// finality checks an advance of any node's finalized block, as a light client would and against all others'.
func (a *audit) finality(n *node, finality *core.Finality) {
	a.sealedBefore(n, finality.Checkpoint.Header.Payload)
	for i := range finality.Eras {
		proof := &finality.Eras[i]
		era := proof.Closing.Era()
		next, err := a.w.checker.Era(a.sets[era], proof)
		switch {
		case err != nil:
			a.fail("final", "%s closed era %d on a bad proof: %v", n.name, era, err)
			return
		case int(next.Era) == len(a.sets):
			a.w.counts["eras"]++
			if next.Version != a.sets[era].Version {
				a.w.counts["changes of the rules"]++
			}
			a.sets = append(a.sets, next)
		case a.sets[next.Era].Hash() != next.Hash():
			a.fail("final", "%s has a second set for era %d", n.name, next.Era)
		}
	}
	a.proved(n, finality.Checkpoint)
	for _, ref := range finality.Blocks {
		block := a.blocks[ref.Hash]
		if height := block.Header.Height; height == uint64(len(a.chain)) && block.Header.Parent == a.chain[height-1] {
			a.extend(ref.Hash, block)
		} else if height >= uint64(len(a.chain)) || a.chain[height] != ref.Hash {
			a.fail("final", "%s finalized %s, which is not on the chain that others finalized", n.name, ref)
		}
	}
	if checkpoint := finality.Checkpoint; checkpoint.Header.Height == uint64(len(a.chain)-1) && checkpoint.State.Staked() != a.staked {
		a.fail("conserved", "the staking account holds %d, but the registry accounts for %d", a.staked, checkpoint.State.Staked())
	}
}

func (a *audit) proved(n *node, checkpoint core.Checkpoint) {
	proof := checkpoint.Proof
	committee := a.sets[proof.Era()]
	if err := a.w.checker.Finality(committee, proof); err != nil || *proof.Final() != checkpoint.Header {
		a.fail("final", "%s finalized %s without a proof of it (%v)", n.name, checkpoint.Header.Ref(), err)
	}
	var signed, total ledger.Amount
	for i, member := range committee.Members {
		if total += member.Stake; proof.Finalization.Signers.Has(i) {
			signed += member.Stake
		}
	}
	if 3*signed < 2*total {
		a.fail("final", "%s finalized %s on %d of %d stake", n.name, checkpoint.Header.Ref(), signed, total)
	}
}

// checkOpening requires that a block which is voted for or final opened its round on a notarized block. A block is published
// before that is known, so nothing in its hash shows it.
func (a *audit) checkOpening(block *beacon.Block) {
	if parent := a.blocks[block.Header.Parent]; parent != nil && block.Header.Position.Round > 0 && !a.notarized[block.Header.Parent] {
		a.fail("final", "block %s opened a round on %s, which no quorum notarized", block.Header.Ref(), parent.Header.Ref())
	}
}

func (a *audit) extend(hash wire.Hash, block *beacon.Block) {
	a.chain = append(a.chain, hash)
	a.w.counts["final blocks"]++
	a.checkOpening(block)
	if a.w.clock().StartMs(block.Header.Slot) > a.w.nowMs+2*toleranceMs {
		a.fail("clocks", "block %s is final long before its slot", block.Header.Ref())
	}
	a.w.counts["final evidence"] += len(block.Body.Evidence)
	a.onlyForks(block)
	payload := block.Payload()
	if payload == nil {
		return
	}
	if !a.w.ledger.sound(block.Header.Payload) {
		a.fail("one_terminal", "the payload of final block %s is corrupt, or extends no terminal block", block.Header.Ref())
	}
	if set := a.sets[block.Header.Position.Era]; payload.Header.Version != set.Version {
		a.fail("upgraded", "final block %s has %s, and its era %s",
			block.Header.Ref(), payload.Header.Version, set.Version)
	}
	for _, request := range payload.Body.Requests {
		a.staked += request.Amount
	}
	for _, withdrawal := range payload.Body.Withdrawals {
		a.staked -= withdrawal.Amount
		if withdrawal.Payee == ledger.BurnAccount {
			a.w.counts["slashings"]++
		}
	}
}
