package peers

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A peer may make so many requests in a slot. One that has nearly caught up asks for each new block by itself, so it
// gains only if it may ask far more often than blocks are made.
const statusesPerSlot, blockRequestsPerSlot = 8, 40

// Chain is the part of a node's view that is not in its store.
type Chain interface {
	Status() core.Status
	// Unfinalized lists blocks of the head chain as [core.Core.Chain] does.
	Unfinalized(ctx context.Context, fromHeight uint64, limit int) []beacon.Ref
}

// Config is what an exchange answers from.
type Config struct {
	Host  *p2p.Host // Not yet running.
	Store *store.Store
	// Whole gives a stored block the payload that the engine keeps for it.
	Whole func(context.Context, *beacon.Block) (*beacon.Block, error)
	Chain Chain
	Clock clock.Clock
	Slots beacon.Clock
	// Vouches fills in [Status.Vouches].
	Vouches func() bool
	// Awaited, if not nil, may give the finalization of a checkpoint whose block the node has yet to get.
	Awaited func() *beacon.Vote
	// OnStatus receives the status that comes with a peer's question. It must not block.
	OnStatus func(from p2p.PeerID, status *Status)
}

// An Exchange asks and answers. Its methods are safe for concurrent use.
type Exchange struct {
	config Config

	status, byHash, byRange, eras, closings, checkpoint *p2p.Service
}

// New registers the services with the host.
func New(config Config) *Exchange {
	e := &Exchange{config: config}
	serve := func(service p2p.ServiceConfig) *p2p.Service {
		handle := service.Handle
		service.RequestBytesMax = smallBytesMax
		service.Handle = func(ctx context.Context, from p2p.PeerID, request []byte) ([]byte, error) {
			e.setPace()
			return handle(ctx, from, request)
		}
		return config.Host.Serve(service)
	}
	// Slots that are longer than the default lower no limit.
	slotsPerSecond := 1000 / float64(min(config.Slots.SlotMs, network.DefaultRules().SlotMs))
	e.status = serve(p2p.ServiceConfig{Name: "beacon-status/1", ResponseBytesMax: smallBytesMax,
		PerSecond: statusesPerSlot * slotsPerSecond, Burst: 16, Handle: answering(e.answerStatus)})
	e.byHash = serve(p2p.ServiceConfig{Name: "beacon-block/1", ResponseBytesMax: blocksBytesMax,
		PerSecond: blockRequestsPerSlot * slotsPerSecond, ConcurrentMax: 16, Urgent: true, Handle: answering(e.answerHash)})
	e.byRange = serve(p2p.ServiceConfig{Name: "beacon-range/1", ResponseBytesMax: blocksBytesMax,
		PerSecond: blockRequestsPerSlot * slotsPerSecond, ConcurrentMax: 8, UrgentIf: e.isUnfinalized, Handle: answering(e.answerRange)})
	e.eras = serve(p2p.ServiceConfig{Name: "beacon-eras/1", ResponseBytesMax: erasBytesMax,
		PerSecond: 4, Burst: 16, ConcurrentMax: 8, Handle: answering(e.answerEras)})
	e.closings = serve(p2p.ServiceConfig{Name: "beacon-closings/1", ResponseBytesMax: erasMax * smallBytesMax,
		PerSecond: 8, Burst: 32, ConcurrentMax: 16, Handle: answering(e.answerClosings)})
	e.checkpoint = serve(p2p.ServiceConfig{Name: "beacon-checkpoint/1", ResponseBytesMax: checkpointBytesMax,
		PerSecond: 0.5, Burst: 2, ConcurrentMax: 8, Handle: answering(e.answerCheckpoint)})
	return e
}

// answering puts the codec around a handler.
func answering[Request, Answer any](
	answer func(context.Context, p2p.PeerID, *Request) (*Answer, error),
) func(context.Context, p2p.PeerID, []byte) ([]byte, error) {
	return func(ctx context.Context, from p2p.PeerID, encoded []byte) ([]byte, error) {
		request := new(Request)
		if err := wire.Unmarshal(encoded, request); err != nil {
			return nil, fmt.Errorf("%w: %w", p2p.ErrMisbehaved, err)
		}
		response, err := answer(ctx, from, request)
		if err != nil {
			return nil, err
		}
		return wire.Marshal(response)
	}
}

func (e *Exchange) ownStatus() *Status {
	view := e.config.Chain.Status()
	status := &Status{
		TimeMs: e.config.Clock.NowMs(),
		Head:   view.Head.Hash(), HeadHeight: view.Head.Height, HeadPosition: view.Head.Position,
		FinalizedHeight: view.Finalized.Header.Height, OldestHeight: e.oldestServed(),
		OpenerRank: view.OpenerRank, Landmark: view.Landmark, Vouches: e.config.Vouches(),
	}
	// The finalization goes first: one who has it does not sign for the rounds that it has ended.
	if proof := view.Finalized.Proof; proof != nil {
		status.Certificates = append(status.Certificates, proof.Finalization)
	}
	highest := view.Highest
	if e.config.Awaited != nil {
		highest = cmp.Or(e.config.Awaited(), highest)
	}
	if highest != nil {
		status.Certificates = append(status.Certificates, *highest)
	}
	return status
}

// oldestServed leaves out the oldest block of a chain that does not begin at genesis. That one may have come
// with a checkpoint, and then nothing has checked its notarization, which no hash covers. Whoever we sent
// a false one would ban us.
func (e *Exchange) oldestServed() (height uint64) {
	if oldest := e.config.Store.Oldest(); oldest > 1 {
		return oldest + 1
	}
	return 1
}

func (e *Exchange) answerStatus(_ context.Context, from p2p.PeerID, theirs *Status) (*Status, error) {
	e.config.OnStatus(from, theirs)
	return e.ownStatus(), nil
}

// encoded returns a stored block as peers take it, which is whole, or else nil.
func (e *Exchange) encoded(ctx context.Context, hash wire.Hash) []byte {
	if link := e.config.Store.Link(hash); link == nil {
		return nil
	} else if !link.Blinded {
		return e.config.Store.Encoded(hash)
	}
	if block := e.whole(ctx, hash); block != nil {
		return wire.MustMarshal(block)
	}
	return nil
}

func (e *Exchange) whole(ctx context.Context, hash wire.Hash) *beacon.Block {
	block := e.config.Store.Block(hash)
	if block != nil && block.Payload().IsBlinded() {
		block, _ = e.config.Whole(ctx, block) // The asker turns to another peer.
	}
	return block
}

func (e *Exchange) answerHash(ctx context.Context, _ p2p.PeerID, request *hashRequest) (*blocksAnswer, error) {
	answer, bytes := new(blocksAnswer), 0
	oldest := e.oldestServed()
	for hash := request.Block; len(answer.Blocks) < ancestorsMax; {
		link := e.config.Store.Link(hash)
		if link == nil || link.Header.Height < oldest ||
			hash != request.Block && (link.Header.Height <= request.AboveHeight || bytes+link.WholeBytes() > ancestorBytesMax) {
			break
		}
		encoded := e.encoded(ctx, hash)
		if encoded == nil {
			break
		}
		answer.Blocks, bytes, hash = append(answer.Blocks, encoded), bytes+len(encoded), link.Header.Parent
	}
	slices.Reverse(answer.Blocks)
	return answer, nil
}

// isUnfinalized reports whether a request is for a range above the finalized block. After a cut, finality waits for those.
// They share one allowance with the answers by hash, so a peer can draw no more than it could by those alone.
func (e *Exchange) isUnfinalized(encoded []byte) bool {
	var request rangeRequest
	return wire.Unmarshal(encoded, &request) == nil && request.FromHeight > e.config.Store.FinalizedHeight()
}

func (e *Exchange) answerRange(ctx context.Context, _ p2p.PeerID, request *rangeRequest) (*blocksAnswer, error) {
	answer, bytes := new(blocksAnswer), 0
	var last wire.Hash
	for i, hash := range e.span(ctx, request.FromHeight, min(int(request.Count), RangeMax)) {
		// The chain can move while we read, and the answer has to be one chain.
		link := e.config.Store.Link(hash)
		if link == nil || bytes >= AnswerBytesEnough || link.Header.Height != request.FromHeight+uint64(i) || i > 0 && link.Header.Parent != last {
			break
		}
		encoded := e.encoded(ctx, hash)
		if encoded == nil {
			break
		}
		answer.Blocks, bytes, last = append(answer.Blocks, encoded), bytes+len(encoded), hash
	}
	if count := uint64(len(answer.Blocks)); count > 0 {
		if proof := e.config.Store.FinalityUpTo(request.FromHeight + count - 1); proof != nil && proof.Final().Height >= request.FromHeight {
			answer.Finalizations = []beacon.Vote{proof.Finalization}
		}
	}
	return answer, nil
}

// span lists up to count blocks of the head chain from a height on.
func (e *Exchange) span(ctx context.Context, fromHeight uint64, count int) (hashes []wire.Hash) {
	if count == 0 || fromHeight < e.oldestServed() || fromHeight > e.config.Chain.Status().Head.Height {
		return nil
	}
	finalized := e.config.Store.FinalizedHeight()
	for height, hash := range e.config.Store.From(fromHeight) {
		if height > finalized || len(hashes) == count {
			break
		}
		hashes = append(hashes, hash)
	}
	if len(hashes) < count {
		for _, ref := range e.config.Chain.Unfinalized(ctx, fromHeight+uint64(len(hashes)), count-len(hashes)) {
			hashes = append(hashes, ref.Hash)
		}
	}
	return hashes
}

func (e *Exchange) answerEras(_ context.Context, _ p2p.PeerID, request *erasRequest) (*erasAnswer, error) {
	answer := new(erasAnswer)
	for i, proof := range e.config.Store.Eras(request.From, erasMax) {
		if proof.Closing.Era() != request.From+beacon.Era(i) {
			break
		}
		answer.Proofs = append(answer.Proofs, *proof)
	}
	return answer, nil
}

func (e *Exchange) answerClosings(ctx context.Context, from p2p.PeerID, request *erasRequest) (*closingsAnswer, error) {
	eras, err := e.answerEras(ctx, from, request)
	if err != nil {
		return nil, err
	}
	answer := new(closingsAnswer)
	for _, proof := range eras.Proofs {
		answer.Proofs = append(answer.Proofs, proof.Closing)
	}
	return answer, nil
}

// checkpointRequest keeps a node from sending a checkpoint that is of no use.
type checkpointRequest struct{ AboveHeight uint64 }

func (e *Exchange) answerCheckpoint(ctx context.Context, _ p2p.PeerID, request *checkpointRequest) (*Offer, error) {
	finalized := e.config.Chain.Status().Finalized
	if finalized.Header.Height <= request.AboveHeight {
		return nil, errors.New("no block that high is final here")
	}
	block := e.whole(ctx, finalized.Header.Hash())
	if block == nil {
		return nil, errors.New("the finalized block cannot be read just now")
	}
	return &Offer{Proof: *finalized.Proof, Block: *block, Summary: finalized.State.Summary(), Tables: finalized.State.Tables()}, nil
}
