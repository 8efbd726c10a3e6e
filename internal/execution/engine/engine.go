// Package engine answers the consensus layer's calls from a chain and a pool.
//
// It translates, and keeps the bodies of blinded payloads until they are stored. A [blocktree.Refusal] is INVALID, missing ancestors or history are SYNCING, and
// anything else is an error, which says nothing about the block. A caller that gives up and calls
// again joins the work that is still going on, so no payload is executed or built twice at once.
package engine

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"math"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/larchmont-pay/larchmont/internal/compactblock"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/platform/localhttp"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Candidates yields transfers with good signatures, best first, for a block at timeMs.
type Candidates func(timeMs uint64) iter.Seq2[wire.Hash, *ledger.Transfer]

// Engine implements [engineapi.Engine].
type Engine struct {
	// Delays, unless nil, gives those fields of [engineapi.Configuration]. Set it before the first call.
	Delays func() (stallMs uint64, pressed bool)
	// PeerAddress likewise gives [engineapi.Configuration.PeerAddress].
	PeerAddress string
	// Variant, unless nil, likewise gives [engineapi.Settings.Variant].
	Variant func() string
	// Scale is how many times the smallest machine this one is. Its blocks hold at most so many times 16,384 transfers.
	Scale int
	// Backlogged, unless nil, reports whether more is waiting than the next few blocks will take. They may then hold twice as many.
	Backlogged func() bool
	// Hurry, unless nil, is called when the node is slow to build a block, for which the whole network is waiting.
	Hurry func()

	chain      *chain.Chain
	candidates Candidates
	pool       Pool
	filler     compactblock.Filler
	kept       kept
	name       string // Drawn at the start.
	inFlight   singleflight.Group
	contact    atomic.Pointer[Contact]
	builtAt    atomic.Pointer[time.Time]
	executions executions
}

var _ engineapi.Engine = (*Engine)(nil)

// Contact is what the consensus layer last said about itself.
type Contact struct {
	At     time.Time
	Report engineapi.Report
	// Mismatch says how its settings differed from the engine's, if they did.
	Mismatch error

	digest   wire.Hash       // The settings that the report is about.
	censusAt time.Time       // When the report's census was taken.
	hungUp   <-chan struct{} // Closed with the connection that the report came on.
}

// censusAgeMax allows for a late report. The consensus layer sends a census every 10 s.
const censusAgeMax = 15 * time.Second

// Within reports whether the report is younger than age, and its sender has not gone since.
func (c *Contact) Within(age time.Duration) bool {
	select {
	case <-c.hungUp:
		return false
	default:
		return time.Since(c.At) < age
	}
}

// New returns the engine of a chain.
func New(c *chain.Chain, candidates Candidates, pool Pool) *Engine {
	e := &Engine{chain: c, candidates: candidates, pool: pool, name: rand.Text()}
	e.filler.ChainID, e.filler.Search = c.ChainID(), e.search
	return e
}

// Contact returns nil until the consensus layer has exchanged configurations.
func (e *Engine) Contact() *Contact {
	contact := e.contact.Load()
	if contact == nil || contact.digest == e.chain.Digest() {
		return contact
	}
	// Agreement with other settings must not pass for agreement with these.
	outdated := *contact
	outdated.Report.SignalledStake = 0
	if outdated.Mismatch == nil {
		outdated.Mismatch = errors.New("the consensus process has yet to take the engine's new settings")
	}
	return &outdated
}

// NextProposalMs is the consensus layer's last word on when it will ask for a payload, or zero.
func (e *Engine) NextProposalMs() uint64 {
	if contact := e.Contact(); contact != nil {
		return contact.Report.NextProposalMs
	}
	return 0
}

// Hubs is the consensus layer's last word on them. They are of no use to miners.
func (e *Engine) Hubs() engineapi.Hubs {
	if contact := e.contact.Load(); contact != nil && e.chain.Status().Finalized != nil {
		return contact.Report.Hubs
	}
	return engineapi.Hubs{}
}

// FarBehind is the consensus layer's recent word that the node is far behind finality. That says nothing of the ledger
// until a payload is final.
func (e *Engine) FarBehind() bool {
	const wordLasts = 5 * time.Second // It reports every second.
	contact := e.contact.Load()
	return contact != nil && contact.Report.FarBehind && contact.Within(wordLasts) && e.chain.Status().Finalized != nil
}

// join runs do once for all the callers that overlap with the same key. It runs on even if they all leave.
func join[T any](ctx context.Context, e *Engine, key string, do func() (T, error)) (T, error) {
	select {
	case result := <-e.inFlight.DoChan(key, func() (any, error) { return do() }):
		value, _ := result.Val.(T)
		return value, result.Err
	case <-ctx.Done():
		var none T
		return none, ctx.Err()
	}
}

// NewPayloads checks signatures and reads accounts while earlier payloads execute.
func (e *Engine) NewPayloads(ctx context.Context, payloads []*ledger.Block) ([]engineapi.PayloadStatus, error) {
	if err := checkCount(payloads); err != nil {
		return nil, err
	}
	if began := time.Now(); len(payloads) == 1 {
		defer func() { e.executions.note(time.Since(began), payloads[0].Header.Weight()) }()
	}
	ctx, cancel := context.WithCancel(ctx)
	checks := e.checkAhead(ctx, payloads)
	defer func() {
		cancel()
		for check := range checks {
			<-check // A check reads the store, so none may outlive the call.
		}
	}()
	statuses := make([]engineapi.PayloadStatus, 0, len(payloads))
	for check := range checks {
		next := <-check
		err := next.err
		if err == nil {
			_, err = join(ctx, e, "import "+next.checked.Hash.String(), func() (struct{}, error) {
				return struct{}{}, e.chain.ImportChecked(next.checked)
			})
		}
		status, err := e.judge(err)
		if err != nil {
			return nil, err
		}
		statuses = append(statuses, status)
	}
	if len(statuses) < len(payloads) {
		return nil, ctx.Err()
	}
	e.secure(payloads, statuses)
	for i, payload := range payloads {
		statuses[i].Unsealed = statuses[i].Verdict == ledger.Valid && e.leavesUnsealed(&payload.Header)
	}
	return statuses, nil
}

// sealedAtOnceMax transfers are sealed in about the time that another call would take.
const sealedAtOnceMax = 32

// leavesUnsealed seals a valid payload if that is quick, and reports whether that is still to do.
func (e *Engine) leavesUnsealed(header *ledger.Header) bool {
	if header.Weight() <= sealedAtOnceMax {
		return e.chain.Seal(header.Hash()) != nil
	}
	return !e.chain.IsSealed(header.Hash())
}

// SealPayload is not joined, since a seal is made only once.
func (e *Engine) SealPayload(_ context.Context, hash wire.Hash) error {
	if err := e.chain.Seal(hash); err != nil {
		return fmt.Errorf("%w: %w", engineapi.ErrUnknownBlock, err)
	}
	return nil
}

// secure syncs the valid payloads that are large enough to be blinded. Votes for them follow, and the caller may have no copy.
func (e *Engine) secure(payloads []*ledger.Block, statuses []engineapi.PayloadStatus) {
	var stored []wire.Hash
	for i, payload := range payloads {
		if statuses[i].Verdict == ledger.Valid && payload.Header.TransferCount > compactblock.WholeMax {
			stored = append(stored, payload.Header.Hash())
		}
	}
	if len(stored) > 0 {
		e.kept.drop(func(b *body) bool { return slices.Contains(stored, b.hash) })
		e.chain.Sync()
	}
}

// FinalPayloads is not joined: a repeat waits its turn, and then finds the payloads stored.
func (e *Engine) FinalPayloads(ctx context.Context, payloads []*ledger.Block) ([]engineapi.PayloadStatus, error) {
	if err := checkCount(payloads); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(payloads, func(payload *ledger.Block) bool { return payload.Header.Kind != ledger.KindStaked }) {
		return e.NewPayloads(ctx, payloads)
	}
	wholes := make([]*ledger.Block, 0, len(payloads))
	for _, payload := range payloads {
		if payload.IsBlinded() {
			b := e.whole(payload.Header.Hash())
			if b == nil {
				break
			}
			payload = b.block
		}
		wholes = append(wholes, payload)
	}
	taken, err := e.chain.ImportFinal(ctx, wholes)
	if errors.Is(err, chain.ErrNotAChain) {
		return nil, fmt.Errorf("%w: %w", engineapi.ErrRefused, err)
	}
	// Offering the rest again gives each the verdict that it would have had.
	rest, err := e.NewPayloads(ctx, payloads[taken:])
	if err != nil {
		return nil, err
	}
	valid := slices.Repeat([]engineapi.PayloadStatus{{Verdict: ledger.Valid}}, taken)
	e.secure(payloads[:taken], valid)
	return append(valid, rest...), nil
}

func checkCount(payloads []*ledger.Block) error {
	if len(payloads) > engineapi.PayloadsMax {
		return fmt.Errorf("%w: %d payloads in one call; send at most %d", engineapi.ErrRefused, len(payloads), engineapi.PayloadsMax)
	}
	return nil
}

// checksAheadMax payloads are checked at once, which is enough to keep the one that executes busy.
const checksAheadMax = 4

type checkResult struct {
	checked *chain.Checked
	err     error
}

var errNotStaked = errors.New("a payload must be a staked block")

// checkAhead starts a few checks at a time, and delivers in order the channels on which their results will come.
func (e *Engine) checkAhead(ctx context.Context, payloads []*ledger.Block) <-chan chan checkResult {
	checks := make(chan chan checkResult, min(runtime.GOMAXPROCS(0), checksAheadMax))
	go func() {
		defer close(checks)
		for _, payload := range payloads {
			check := make(chan checkResult, 1)
			select {
			case <-ctx.Done():
				return
			case checks <- check:
				go func() { check <- e.check(payload) }()
			}
		}
	}()
	return checks
}

func (e *Engine) check(payload *ledger.Block) checkResult {
	if payload.Header.Kind != ledger.KindStaked {
		return checkResult{err: errNotStaked}
	}
	if payload.IsBlinded() {
		switch b := e.whole(payload.Header.Hash()); {
		case b != nil:
			return checkResult{checked: e.chain.CheckFilled(b.contents(), b.unchecked)}
		case e.chain.Has(payload.Header.Parent):
			e.chain.WantBody(payload.Header)
			return checkResult{err: errLacksBody}
		default:
			return checkResult{err: blocktree.ErrUnknownParent}
		}
	}
	if err := e.chain.StillParentless(&payload.Header); err != nil {
		return checkResult{err: err}
	}
	// Not joined: until the body is checked, two payloads with one hash may differ.
	checked, err := e.chain.Check(payload)
	return checkResult{checked, err}
}

func (e *Engine) judge(err error) (engineapi.PayloadStatus, error) {
	var refusal *blocktree.Refusal
	switch {
	case err == nil:
		return engineapi.PayloadStatus{Verdict: ledger.Valid}, nil
	case e.chain.Excuses(err):
		return engineapi.PayloadStatus{Verdict: ledger.Syncing, Reason: err.Error()}, nil
	case errors.As(err, &refusal):
		return engineapi.PayloadStatus{Verdict: ledger.Invalid, LatestValid: refusal.LatestValid, Reason: err.Error()}, nil
	case errors.Is(err, errNotStaked) || errors.Is(err, ledger.ErrWrongBody):
		// This judges the bytes that were sent. Nothing is remembered against the hash.
		return engineapi.PayloadStatus{Verdict: ledger.Invalid, Reason: err.Error()}, nil
	case errors.Is(err, blocktree.ErrUnknownParent) || errors.Is(err, blocktree.ErrNoHistory) || errors.Is(err, readiness.ErrSyncing):
		return engineapi.PayloadStatus{Verdict: ledger.Syncing, Reason: err.Error(), LacksBody: errors.Is(err, errLacksBody)}, nil
	}
	return engineapi.PayloadStatus{}, err
}

// run names the time since the engine last started or was paused.
func (e *Engine) run() string { return fmt.Sprintf("%s.%d", e.name, e.chain.Pauses()) }

// ForkChoiceUpdated is not joined, because the order of choices matters, and a repeat costs nothing.
func (e *Engine) ForkChoiceUpdated(ctx context.Context, choice engineapi.ForkChoice) (engineapi.ForkChoiceStatus, error) {
	run := e.run()
	if choice.Run != run {
		choice.LeaseUntilMs = 0 // The caller may not know that this engine has been away, and has to catch up.
	}
	verdict, err := e.judge(e.chain.Choose(ctx, choice))
	if err != nil {
		return engineapi.ForkChoiceStatus{}, err
	}
	now := e.chain.Status()
	status := engineapi.ForkChoiceStatus{PayloadStatus: verdict, Head: now.Head.Ref(), Eras: now.Eras, Run: run}
	if now.Finalized != nil {
		status.Finalized = now.Finalized.Ref()
		e.kept.drop(func(b *body) bool { return b.block.Header.Height <= status.Finalized.Height })
	}
	return status, nil
}

// GetPayload builds on the parent with what the pool holds now.
func (e *Engine) GetPayload(ctx context.Context, request engineapi.PayloadRequest) (*ledger.Block, error) {
	e.builtAt.Store(new(time.Now()))
	if e.Hurry != nil {
		defer time.AfterFunc(hurryAfter, e.Hurry).Stop()
	}
	fillFor, fillUntil := time.Duration(request.FillForMs)*time.Millisecond, time.Time{}
	if fillFor > 0 {
		fillUntil = time.Now().Add(fillFor)
	}
	return join(ctx, e, buildKey(request), func() (*ledger.Block, error) {
		payload, err := e.chain.BuildFor(ctx, builder.Request{
			Kind: ledger.KindStaked, Parent: request.Parent, TimeMs: request.TimeMs, FeeAccount: request.FeeAccount,
			Withdrawals: request.Withdrawals, Waiting: e.candidates(request.TimeMs), FillUntil: fillUntil,
			// If the parent's commit has used up the budget, a part of it is given again, or blocks would stay small.
			FillAtLeast: fillFor * 3 / 8, TransfersMax: e.room(request), Version: request.Version,
		})
		if err != nil && !errors.Is(err, chain.ErrClosed) {
			return nil, fmt.Errorf("%w: %w", engineapi.ErrRefused, err)
		}
		if err == nil && request.MayBlind {
			payload = e.blind(e.checkedBody(payload))
		}
		return payload, err
	})
}

// room bounds the memory that blocks take, but must not make an overload last. The smallest machine is for 10,000 transfers
// a second, and blocks of 16,384 carry fewer whenever they are over 1.6 s apart. journal/nobody-starves.md has the runs.
func (e *Engine) room(request engineapi.PayloadRequest) int {
	most := max(e.Scale, 1) * ledger.TransfersMax
	if e.Backlogged != nil && e.Backlogged() {
		most *= 2
	}
	return min(cmp.Or(int(request.TransfersMax), math.MaxInt), most)
}

// BuiltWithin reports whether the engine has lately been asked for a payload.
func (e *Engine) BuiltWithin(span time.Duration) bool {
	at := e.builtAt.Load()
	return at != nil && time.Since(*at) < span
}

func buildKey(request engineapi.PayloadRequest) string { return fmt.Sprintf("build %v", request) }

// HandoffSettings returns the section that the chain has taken.
func (e *Engine) HandoffSettings(_ context.Context, known wire.Hash) (engineapi.Settings, error) {
	settings := engineapi.Settings{ChainID: e.chain.ChainID(), Digest: known, Overruling: e.chain.Overruling()}
	if e.chain.Digest() != known {
		settings.Handoff = e.chain.Settings()
		settings.Digest = settings.Handoff.Digest() // The settings may have changed between the two reads.
	}
	if e.Variant != nil {
		settings.Variant = e.Variant()
	}
	return settings, nil
}

// ExchangeConfiguration keeps the report for [Engine.Contact].
func (e *Engine) ExchangeConfiguration(ctx context.Context, theirs engineapi.Configuration, report engineapi.Report) (engineapi.Configuration, error) {
	rule := e.chain.Rule()
	ours := engineapi.Configuration{
		ChainID: e.chain.ChainID(), Threshold: rule.Threshold, TerminalHash: rule.Pinned, HandoffDigest: e.chain.Digest(),
	}
	ours.KnownVersion, ours.PeerAddress = ledger.NewestVersion, e.PeerAddress
	if e.Delays != nil {
		ours.StallMs, ours.Pressed = e.Delays()
	}
	at := time.Now()
	if report.MadeAtMs != 0 {
		at = at.Add(min(time.UnixMilli(report.MadeAtMs).Sub(at), 0))
	}
	contact := &Contact{
		At: at, Report: report, Mismatch: engineapi.Compare(theirs, ours),
		digest: theirs.HandoffDigest, censusAt: at, hungUp: localhttp.HungUp(ctx),
	}
	if last := e.contact.Load(); last != nil && report.Census == nil && report.Syncing.IsZero() && at.Sub(last.censusAt) < censusAgeMax {
		contact.Report.Census, contact.censusAt = last.Report.Census, last.censusAt
	}
	if last := e.contact.Load(); last != nil && report.Roll == nil && report.TotalStake > 0 {
		contact.Report.Roll = last.Report.Roll
	}
	e.contact.Store(contact)
	return ours, nil
}

// WorkBlock also has the chain ask its peers for a block that it lacks.
func (e *Engine) WorkBlock(_ context.Context, hash wire.Hash) (ledger.Header, error) {
	header, err := e.chain.WorkBlock(hash)
	if err != nil && !errors.Is(err, chain.ErrClosed) {
		return header, fmt.Errorf("%w: %w", engineapi.ErrUnknownBlock, err)
	}
	return header, err
}

// TerminalBlocks lists the terminal block of the head's chain first.
func (e *Engine) TerminalBlocks(context.Context) ([]ledger.Header, error) {
	return e.chain.Terminals(), nil
}

// StakeRequests answers only for a block of the head's chain.
func (e *Engine) StakeRequests(_ context.Context, upTo wire.Hash) ([]ledger.StakeRequest, error) {
	requests, err := e.chain.StakeRequests(upTo)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", engineapi.ErrUnknownBlock, err)
	}
	return requests, nil
}

// PendingStakeRequests is for the operator's commands.
func (e *Engine) PendingStakeRequests(context.Context) ([]ledger.StakeRequest, error) {
	return e.chain.PendingStakeRequests(), nil
}

// AddEra stores the proof unread.
func (e *Engine) AddEra(_ context.Context, era uint64, proof []byte) error {
	if len(proof) == 0 {
		return fmt.Errorf("%w: the proof of era %d is empty", engineapi.ErrRefused, era)
	}
	return e.chain.AddEra(era, proof, cmp.Or(e.contact.Load(), &Contact{}).digest)
}
