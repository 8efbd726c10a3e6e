package planner

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// replayMax is the most finalized payloads worth replaying. An engine that is further behind
	// does better with a snapshot, after which it fetches about this many blocks anyway.
	replayMax = 2048
	// batchBytesMax bounds the payloads held for one call.
	batchBytesMax = 4 << 20
	// finalBacklogMin is how many finalized payloads an engine must lack before it is told that they
	// are final. One that keeps up checks everything for itself, whatever a quorum has signed.
	finalBacklogMin = 4
	// refetchedMax lost bodies are asked for at once. An engine that has lost many fetches them sooner from its own peers.
	refetchedMax = 4

	// A block that the engine cannot judge yet is offered again soon at first, because its terminal
	// block is usually one hop behind it and the handoff waits.
	stuckPauseMinMs = 10
	// Once the pause has grown to the maximum the block is dropped, until it is asked for again.
	stuckPauseMaxMs = 600
)

// Result is the verdict on one beacon block. It is Syncing if the engine lacks an ancestor which the store
// cannot supply, such as the terminal block. The block is then offered again for about a slot.
type Result struct {
	Block    wire.Hash
	Height   uint64
	Verdict  ledger.Verdict
	Reason   string         // Goes with Invalid.
	Terminal *ledger.Header // Goes with Valid, for a transition block: the work block that it extends.
	// LacksBody goes with Syncing: the engine has lost the blinded payload's transfers, and peers are being asked for them.
	LacksBody bool
	// Unsealed goes with Valid: the engine has yet to prove what the payload read. A [Seal] follows the result.
	Unsealed bool
	TookMs   uint64 // Goes with Valid, for a payload that was offered alone: how long the engine took.
}

type (
	// Execute asks for the verdict on a stored block that has a payload, and on its ancestors.
	Execute struct{ Block wire.Hash }
	// Anticipate names the block whose verdict is likely to be asked for next, or nil. Its parent must be valid
	// and have a payload. It is offered once, and only while no verdict is awaited.
	Anticipate struct{ Block *beacon.Block }

	// AskWorkBlock is to ask the engine for the header of a work block. It ends with [WorkBlock].
	AskWorkBlock struct{ Hash wire.Hash }
	// WorkBlock is the engine's answer.
	WorkBlock struct {
		Header ledger.Header
		Err    error
	}

	// Offer is to send the payloads of stored blocks, or else of one that is not stored. It ends with [Judged].
	Offer struct {
		Stored   []wire.Hash
		Unstored *beacon.Block
		Final    bool // They lie under a finalization.
	}
	// Judged has a status for each payload that was sent. Those stop short of any that has left the store.
	Judged struct {
		Statuses []engineapi.PayloadStatus
		Err      error
	}

	// Refetch is to get from peers the whole of stored blocks whose blinded payloads the engine has lost. It has no end,
	// but [Execute] follows each that has been stored.
	Refetch struct{ Blocks []wire.Hash }

	// Seal is to have the engine seal a valid block's payload, and then to tell the core. It has no end, and is not repeated:
	// without it the node only misses one vote to finalize.
	Seal struct{ Block, Payload wire.Hash }

	// Deliver is to hand results, parents first, to the core. It ends with [Delivered], once the core's answer
	// to them has been given to the planner. So a fork choice sent while idle is never a step back.
	Deliver struct{ Results []Result }
	// Delivered ends a [Deliver].
	Delivered struct{}
)

type executing struct {
	targets  map[wire.Hash]*target
	upcoming *beacon.Block // Anticipated, and not yet offered.
	job      *job
	// lacksMinedChain says that the engine could not judge a finalized transition block, and has judged nothing since.
	lacksMinedChain bool
}

// A target is a block that awaits a verdict.
type target struct {
	height             uint64
	pauseMs, retryAtMs uint64 // Zero until the engine has failed to judge it.
	shelved            bool   // Its fork is not wanted at present.
}

// A job takes the engine one batch nearer to a target.
type job struct {
	stage    stage
	target   wire.Hash
	path     []step
	terminal *ledger.Header // Of a path that begins with a transition block, if the engine holds it.
	upcoming *beacon.Block  // In place of a target and a path.
	results  []Result
	beganMs  uint64
	void     bool // The settings have changed since it began.
	// askedTwice says that the terminal block has been asked for again.
	askedTwice bool
	lacksBody  bool // The engine has lost that of the path's first block.
}

type stage uint8

const (
	calling    stage = iota // The engine has yet to answer.
	confirming              // It said Invalid, and its settings are being compared.
	locating                // It said Syncing, and a fork choice will show where it is.
	delivering              // The core has yet to take the results.
)

// A step is one block on the way from what the engine holds to a target.
type step struct {
	hash wire.Hash
	*store.Link
}

func (e Execute) applyTo(p *Planner) { p.aim(e.Block) }

func (e Anticipate) applyTo(p *Planner) { p.upcoming = e.Block }

func (p *Planner) aim(block wire.Hash) {
	if t := p.targets[block]; t != nil {
		t.shelved = false
	} else if link := p.store.Link(block); link != nil && link.Payload() != nil {
		p.targets[block] = &target{height: link.Header.Height}
	}
}

// busy reports whether the engine is about to learn more from us.
func (p *Planner) busy() bool {
	for _, t := range p.targets {
		if t.pauseMs == 0 && !t.shelved {
			return true
		}
	}
	return false
}

// execute starts a job if none is running.
func (p *Planner) execute() {
	if p.job != nil || !p.agreed {
		return
	}
	block := p.nextTarget()
	if block.IsZero() {
		if p.upcoming != nil {
			p.job, p.upcoming = &job{upcoming: p.upcoming, beganMs: p.nowMs}, nil
			p.do(Offer{Unstored: p.job.upcoming})
		}
		return
	}
	path, base := p.pathTo(block)
	switch p.job = (&job{target: block, path: path, beganMs: p.nowMs}); {
	case base.Verdict == ledger.Syncing:
		p.postpone()
	case base.Verdict == ledger.Invalid || len(path) == 0:
		p.deliver(append([]Result{base}, resultsFor(path, ledger.Invalid, base.Reason)...))
	case p.isTransition(path[0].Link):
		p.want(path)
		p.do(AskWorkBlock{Hash: path[0].Payload().Parent})
	default:
		p.want(path)
		p.offer(path)
	}
}

// nextTarget picks the highest block that is due, since reaching it gives verdicts on its ancestors too. But those that
// have failed least go first. A proposer can make many blocks that the engine will never judge, and choose their hashes.
func (p *Planner) nextTarget() (block wire.Hash) {
	best := &target{pauseMs: math.MaxUint64}
	for hash, t := range p.targets {
		sooner := cmp.Or(cmp.Compare(best.pauseMs, t.pauseMs), cmp.Compare(t.height, best.height), bytes.Compare(hash[:], block[:])) > 0
		if t.height < p.choice.FinalizedHeight {
			delete(p.targets, hash) // If it is final, it is on the way to the head.
		} else if sooner && !t.shelved && t.retryAtMs <= p.nowMs {
			block, best = hash, t
		}
	}
	return block
}

// pathTo lists the blocks that the engine lacks on the way to a block, parents first, and gives the
// verdict on what lies under them. That is Syncing if the store cannot bridge the gap.
func (p *Planner) pathTo(block wire.Hash) (path []step, base Result) {
	defer func() { slices.Reverse(path) }()
	for hash, finalized := block, p.choice.FinalizedHeight; ; {
		if known, ok := p.verdicts.Peek(hash); ok {
			return path, known
		}
		link := p.store.Link(hash)
		if link == nil || link.Header.Height+replayMax < finalized {
			return path, Result{Block: hash, Verdict: ledger.Syncing}
		}
		height, payload := link.Header.Height, link.Payload()
		held := payload == nil || height <= p.engine.assumed || link.Header.Payload == p.engine.head ||
			height <= finalized && payload.Height <= p.engine.finalized
		// That the engine holds a transition block does not excuse this layer from checking it.
		if held && (height < finalized || !p.isTransition(link)) {
			return path, Result{Block: hash, Height: height, Verdict: ledger.Valid}
		}
		path = append(path, step{hash, link})
		if hash = link.Header.Parent; height == 1 {
			return path, Result{Verdict: ledger.Valid} // The genesis block is not stored.
		}
	}
}

func (p *Planner) isTransition(link *store.Link) bool {
	if link.Payload() == nil || link.Header.Height == 1 {
		return link.Payload() != nil
	}
	parent := p.store.Link(link.Header.Parent)
	return parent != nil && parent.Payload() == nil
}

// offer sends as much of the start of a path as fits in one call.
func (p *Planner) offer(path []step) {
	var offer Offer
	if final := p.finalPart(path); p.isBacklog(final) {
		path, offer.Final = path[:final], true
	}
	for i, size := 0, 0; i < min(len(path), engineapi.PayloadsMax) && size < batchBytesMax; i++ {
		offer.Stored, size, p.lastOffered = append(offer.Stored, path[i].hash), size+path[i].WholeBytes(), path[i].hash
	}
	p.do(offer)
}

// isBacklog reports whether so many finalized payloads may be sent as final. Those that are still being fetched count too,
// or an engine that keeps up with the fetching would check every signature of the gap.
func (p *Planner) isBacklog(stored int) bool {
	return stored > 0 && (p.choice.SlowEngine || uint64(stored)+p.choice.Unfetched >= finalBacklogMin)
}

// finalPart counts the steps at the start of a path that a verified finalization covers. It goes by
// hashes, since a path on a fork that has just lost is below the finalized height too.
func (p *Planner) finalPart(path []step) int {
	if !p.isBacklog(len(path)) {
		return 0
	}
	proof := p.store.FinalityUpTo(path[len(path)-1].Header.Height)
	if proof == nil {
		return 0
	}
	final := proof.Final().Hash()
	return 1 + slices.IndexFunc(path, func(s step) bool { return s.hash == final })
}

// This layer checks a terminal block for itself, whatever the engine will say of the transition block.
func (e WorkBlock) applyTo(p *Planner) {
	j, payload := p.job, p.job.path[0].Payload()
	if e.Err == nil && e.Header.Hash() != payload.Parent {
		e.Err = fmt.Errorf("it gave work block %s when asked for %s", e.Header.Ref(), payload.Parent.Short())
	}
	switch {
	case j.void:
		p.job = nil
	case errors.Is(e.Err, engineapi.ErrUnknownBlock):
		p.offer(j.path[:1]) // The engine may have refused that block, so it is still asked about this one.
	case e.Err != nil:
		p.job = nil
		p.fail(e.Err)
	default:
		refusal := p.settings.Overruling.CheckTransition(p.settings.Rule(), &e.Header, payload.TimeMs)
		if refusal != nil {
			p.deliver(resultsFor(j.path, ledger.Invalid, refusal.Error()))
			return
		}
		j.terminal = &e.Header
		p.offer(j.path[:1])
	}
}

func (e Judged) applyTo(p *Planner) {
	j, valid := p.job, 0
	for valid < len(e.Statuses) && e.Statuses[valid].Verdict == ledger.Valid {
		valid++
	}
	var tookMs uint64
	if len(e.Statuses) == 1 {
		tookMs = max(p.nowMs-j.beganMs, 1)
	}
	switch {
	case j.void:
		p.job = nil
	case j.upcoming != nil:
		// Only Valid is kept, until it is asked for. Any other verdict is left to be found again in the usual way.
		if p.job = nil; valid == 1 {
			hash := j.upcoming.Header.Hash()
			p.verdicts.Add(hash, Result{Block: hash, Height: j.upcoming.Header.Height, Verdict: ledger.Valid, TookMs: tookMs, Unsealed: e.Statuses[0].Unsealed})
			if e.Statuses[0].Unsealed { // So that it is done by the time that the verdict is asked for.
				p.do(Seal{Block: hash, Payload: j.upcoming.Header.Payload})
			}
		}
	case e.Err != nil:
		p.job = nil
		p.fail(e.Err)
	case valid < len(e.Statuses) && e.Statuses[valid].Verdict == ledger.Invalid:
		// An engine with other handoff settings may call a good block invalid, so this counts only if they match.
		invalid := resultsFor(j.path[valid:], ledger.Invalid, e.Statuses[valid].Reason)
		j.stage, j.results = confirming, append(validResults(j.path, e.Statuses[:valid]), invalid...)
		p.doubt(0)
	case valid > 0 && p.isTransition(j.path[0].Link) && j.terminal == nil && !j.askedTwice:
		// The engine has only now judged the terminal block. In a pause its fork would not be wanted, and the engine would go back.
		j.askedTwice = true
		p.do(AskWorkBlock{Hash: j.path[0].Payload().Parent})
	case len(e.Statuses) > 0 && e.Statuses[0].LacksBody:
		p.refetch()
	case len(e.Statuses) == 0 || p.isTransition(j.path[0].Link) && (valid == 0 || j.terminal == nil):
		p.lacksMinedChain = len(e.Statuses) > 0 && valid == 0 && j.terminal == nil && j.path[0].Header.Height <= p.choice.FinalizedHeight
		p.postpone()
	case valid == 0: // The engine is not where we thought.
		j.stage, p.insist = locating, true
		p.loseTrack()
	default:
		results := validResults(j.path, e.Statuses[:valid])
		results[0].Terminal, results[0].TookMs = j.terminal, tookMs
		p.deliver(results)
	}
}

// refetch asks for the next few blinded blocks of the job's path. What lost the first has probably lost those too.
func (p *Planner) refetch() {
	var lost Refetch
	for _, s := range p.job.path {
		if s.Blinded && len(lost.Blocks) < refetchedMax {
			lost.Blocks = append(lost.Blocks, s.hash)
		}
	}
	p.job.lacksBody = true
	p.do(lost)
	p.postpone()
}

// confirm goes on with a job once the engine's settings have been compared.
func (p *Planner) confirm() {
	if !p.agreed || p.job.void {
		p.job = nil
		return
	}
	p.deliver(p.job.results)
}

// located goes on with a job once the engine has said where it is. If that is no news, the path must wait.
func (p *Planner) located() {
	path, _ := p.pathTo(p.job.target)
	if p.job.void || len(path) == 0 || path[0].hash != p.job.path[0].hash {
		p.job = nil
		return
	}
	p.postpone()
}

// loseTrack forgets what the engine was believed to hold.
func (p *Planner) loseTrack() {
	p.engine = engineState{finalized: p.engine.finalized}
	for _, hash := range p.verdicts.Keys() {
		if result, _ := p.verdicts.Peek(hash); result.Verdict == ledger.Valid {
			p.verdicts.Remove(hash)
		}
	}
}

func resultsFor(path []step, verdict ledger.Verdict, reason string) []Result {
	results := make([]Result, len(path))
	for i, s := range path {
		results[i] = Result{Block: s.hash, Height: s.Header.Height, Verdict: verdict, Reason: reason}
	}
	return results
}

// validResults is for the start of a path.
func validResults(path []step, statuses []engineapi.PayloadStatus) []Result {
	results := resultsFor(path[:len(statuses)], ledger.Valid, "")
	for i := range results {
		results[i].Unsealed = statuses[i].Unsealed
	}
	return results
}

func (p *Planner) deliver(results []Result) {
	for _, result := range results {
		if p.verdicts.Add(result.Block, result); result.Verdict == ledger.Valid {
			p.engine.executed = max(p.engine.executed, result.Height)
		}
	}
	p.job.stage, p.job.results, p.lacksMinedChain = delivering, results, false
	p.do(Deliver{Results: results})
}

func (Delivered) applyTo(p *Planner) {
	for _, result := range p.job.results {
		delete(p.targets, result.Block)
		if link := p.store.Link(result.Block); result.Unsealed && link != nil {
			p.do(Seal{Block: result.Block, Payload: link.Header.Payload})
		}
	}
	if len(p.job.results) > 0 {
		for _, t := range p.targets {
			t.retryAtMs = 0 // It may have been waiting for one of these.
		}
	}
	p.job = nil
}

// postpone sets aside the targets on the job's path, which the engine cannot follow yet.
func (p *Planner) postpone() {
	var results []Result
	pauseMs := uint64(stuckPauseMinMs)
	if t := p.targets[p.job.target]; t != nil {
		pauseMs = max(pauseMs, t.pauseMs*3/2)
	}
	for _, s := range p.job.path {
		if t := p.targets[s.hash]; t != nil {
			results = append(results, Result{Block: s.hash, Height: t.height, Verdict: ledger.Syncing, LacksBody: p.job.lacksBody && s == p.job.path[0]})
			if t.pauseMs, t.retryAtMs = pauseMs, p.nowMs+pauseMs; pauseMs > stuckPauseMaxMs {
				delete(p.targets, s.hash)
			}
		}
	}
	if len(p.job.path) == 0 {
		delete(p.targets, p.job.target) // It has left the store.
	}
	p.job.stage = delivering
	p.do(Deliver{Results: results})
}
