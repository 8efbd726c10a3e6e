// Package consensustest has what tests of the consensus process need: an engine that executes
// nothing, and a maker of beacon chains.
package consensustest

import (
	"context"
	"errors"
	"sync"

	"github.com/larchmont-pay/larchmont/internal/compactblock"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Threshold is the work that the blocks of [WorkBlock] are measured against.
const Threshold ledger.Work = 1000

// WorkBlock returns a work block that adds 100 to reach a total. Its name tells rivals apart.
func WorkBlock(name byte, total ledger.Work, timeMs uint64) ledger.Header {
	return ledger.Header{Parent: wire.Hash{name}, Height: 10, TimeMs: timeMs, Difficulty: 100, TotalWork: total}
}

// BadNonce marks a payload that every [Engine] finds invalid.
const BadNonce = 666

// Payload returns an empty payload on a parent.
func Payload(parent *ledger.Header, timeMs uint64, withdrawals []ledger.Withdrawal) *ledger.Block {
	payload := &ledger.Block{
		Header: ledger.Header{Parent: parent.Hash(), Height: parent.Height + 1, TimeMs: timeMs, Kind: ledger.KindStaked, Version: ledger.NewestVersion},
		Body:   ledger.Body{Withdrawals: withdrawals},
	}
	payload.CommitBody(nil)
	return payload
}

// EngineState is all that an [Engine] holds.
type EngineState struct {
	Settings engineapi.Configuration
	Handoff  *network.Handoff // The section that Settings sums up.
	Work     []ledger.Header
	Pool     []ledger.Transfer // Every payload that it builds has them all.
	Payloads map[wire.Hash]ledger.Header
	Bodies   map[wire.Hash]*ledger.Block // Of the payloads that it has blinded.
	filler   *compactblock.Filler

	Down      bool // Every call fails.
	Credulous bool // Any work block may be extended.
	BuildsBad bool // Its payloads have [BadNonce].
	TakesBad  bool // It finds those valid, as a release with a bug would.

	Head, Finalized ledger.Ref
	Choice          engineapi.ForkChoice // The last that it was given.
	Report          engineapi.Report
	Eras            uint64
	Offered         int // Payloads, counting repeats.
	Calls           int // Of NewPayloads.
	Failed          int // Calls made while it was down.
	// CalledFinal lists the payloads that came by FinalPayloads.
	CalledFinal []wire.Hash
	// Reverted says that it was told to finalize something that conflicts with its finalized block.
	Reverted bool
}

// Engine is an [engineapi.Engine] with no ledger and no peers.
type Engine struct {
	mu    sync.Mutex
	state EngineState
}

// NewEngine returns an engine that has validated these work blocks.
func NewEngine(settings engineapi.Configuration, work ...ledger.Header) *Engine {
	e := &Engine{state: EngineState{Settings: settings, Work: work, Payloads: map[wire.Hash]ledger.Header{}, Bodies: map[wire.Hash]*ledger.Block{}}}
	e.state.filler = &compactblock.Filler{Search: func(search compactblock.Search) { search.Among(e.state.Settings.ChainID, e.state.Pool) }}
	return e
}

// Change alters the engine between two calls.
func (e *Engine) Change(change func(*EngineState)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	change(&e.state)
}

// State returns a copy, without the payloads.
func (e *Engine) State() (state EngineState) {
	e.Change(func(s *EngineState) { state = *s })
	state.Payloads, state.Bodies = nil, nil
	return state
}

// Wipe forgets every payload, as a lost disk would.
func (e *Engine) Wipe() {
	e.Change(func(s *EngineState) {
		clear(s.Payloads)
		clear(s.Bodies)
		s.Head, s.Finalized, s.Eras = ledger.Ref{}, ledger.Ref{}, 0
	})
}

func call[T any](e *Engine, answer func(*EngineState) (T, error)) (result T, err error) {
	e.Change(func(s *EngineState) {
		if s.Down {
			s.Failed, err = s.Failed+1, errors.New("connection refused")
			return
		}
		result, err = answer(s)
	})
	return result, err
}

func (s *EngineState) header(hash wire.Hash) (ledger.Header, bool) {
	for _, work := range s.Work {
		if work.Hash() == hash {
			return work, true
		}
	}
	header, found := s.Payloads[hash]
	return header, found
}

func (s *EngineState) judge(payload *ledger.Header) engineapi.PayloadStatus {
	switch parent, found := s.header(payload.Parent); {
	case payload.Nonce == BadNonce && !s.TakesBad:
		return engineapi.PayloadStatus{Verdict: ledger.Invalid, Reason: "bad nonce"}
	case !found:
		return engineapi.PayloadStatus{Verdict: ledger.Syncing}
	case parent.Kind == ledger.KindWork && !s.Credulous && s.Settings.Rule().CheckTransition(&parent, payload.TimeMs) != nil:
		return engineapi.PayloadStatus{Verdict: ledger.Invalid, Reason: "not on a terminal block"}
	}
	s.Payloads[payload.Hash()] = *payload
	return engineapi.PayloadStatus{Verdict: ledger.Valid}
}

// NewPayloads implements [engineapi.Engine].
func (e *Engine) NewPayloads(_ context.Context, payloads []*ledger.Block) ([]engineapi.PayloadStatus, error) {
	return call(e, func(s *EngineState) (statuses []engineapi.PayloadStatus, _ error) {
		s.Calls, s.Offered = s.Calls+1, s.Offered+len(payloads)
		for _, payload := range payloads {
			if payload.IsBlinded() && s.Bodies[payload.Header.Hash()] == nil {
				_, hasParent := s.header(payload.Header.Parent)
				statuses = append(statuses, engineapi.PayloadStatus{Verdict: ledger.Syncing, LacksBody: hasParent})
			} else {
				statuses = append(statuses, s.judge(&payload.Header))
			}
		}
		return statuses, nil
	})
}

// FinalPayloads implements [engineapi.Engine].
func (e *Engine) FinalPayloads(ctx context.Context, payloads []*ledger.Block) ([]engineapi.PayloadStatus, error) {
	e.Change(func(s *EngineState) {
		for _, payload := range payloads {
			s.CalledFinal = append(s.CalledFinal, payload.Header.Hash())
		}
	})
	return e.NewPayloads(ctx, payloads)
}

// ForkChoiceUpdated implements [engineapi.Engine].
func (e *Engine) ForkChoiceUpdated(_ context.Context, choice engineapi.ForkChoice) (engineapi.ForkChoiceStatus, error) {
	return call(e, func(s *EngineState) (status engineapi.ForkChoiceStatus, _ error) {
		s.Choice, status.Verdict = choice, ledger.Valid
		if head, found := s.Payloads[choice.Head]; found {
			s.Head = head.Ref()
		} else if !choice.Head.IsZero() {
			status.Verdict = ledger.Syncing
		}
		if choice.Finality != nil {
			s.finalize(choice.Finality.Header)
		}
		status.Head, status.Finalized, status.Eras = s.Head, s.Finalized, s.Eras
		return status, nil
	})
}

func (s *EngineState) finalize(header ledger.Header) {
	if _, found := s.Payloads[header.Hash()]; !found || header.Height < s.Finalized.Height {
		return
	}
	ancestor := header
	for ancestor.Height > s.Finalized.Height {
		ancestor = s.Payloads[ancestor.Parent]
	}
	s.Reverted = s.Reverted || s.Finalized.Height > 0 && ancestor.Ref() != s.Finalized
	s.Finalized = header.Ref()
}

// GetPayload implements [engineapi.Engine].
func (e *Engine) GetPayload(_ context.Context, request engineapi.PayloadRequest) (*ledger.Block, error) {
	return call(e, func(s *EngineState) (*ledger.Block, error) {
		parent, found := s.header(request.Parent)
		if !found {
			return nil, engineapi.ErrRefused
		}
		payload := Payload(&parent, request.TimeMs, request.Withdrawals)
		payload.Header.FeeAccount, payload.Header.Version = request.FeeAccount, request.Version
		payload.Body.Transfers, payload.Body.Outcomes = s.Pool, make([]ledger.Outcome, len(s.Pool))
		if payload.CommitBody(payload.Body.IDs(s.Settings.ChainID)); s.BuildsBad {
			payload.Header.Nonce = BadNonce
		}
		if request.MayBlind {
			payload = s.blind(payload)
		}
		return payload, nil
	})
}

// FillPayload implements [engineapi.Engine].
func (e *Engine) FillPayload(ctx context.Context, fill *engineapi.Fill) (*engineapi.Filled, error) {
	return call(e, func(s *EngineState) (*engineapi.Filled, error) {
		s.filler.ChainID = s.Settings.ChainID
		filled, err := s.filler.FillPayload(ctx, fill)
		if err == nil && fill.MayBlind && len(filled.Payloads) > 0 {
			filled.Payloads = []ledger.Block{*s.blind(&filled.Payloads[0])}
		}
		return filled, err
	})
}

func (s *EngineState) blind(payload *ledger.Block) *ledger.Block {
	if len(payload.Body.Transfers) <= compactblock.WholeMax {
		return payload
	}
	s.Bodies[payload.Header.Hash()] = payload
	return payload.Blinded()
}

// ReadPayload implements [engineapi.Engine].
func (e *Engine) ReadPayload(ctx context.Context, excerpt *engineapi.Excerpt) (*ledger.CompactBlock, error) {
	return call(e, func(s *EngineState) (*ledger.CompactBlock, error) {
		if payload := s.Bodies[excerpt.Payload]; payload != nil {
			return excerpt.Of(payload, func() []wire.Hash { return payload.Body.IDs(s.Settings.ChainID) })
		}
		return s.filler.ReadPayload(ctx, excerpt)
	})
}

// HandoffSettings implements [engineapi.Engine], and never leaves the section out.
func (e *Engine) HandoffSettings(context.Context, wire.Hash) (engineapi.Settings, error) {
	return call(e, func(s *EngineState) (engineapi.Settings, error) {
		return engineapi.Settings{ChainID: s.Settings.ChainID, Digest: s.Handoff.Digest(), Handoff: s.Handoff}, nil
	})
}

// ExchangeConfiguration implements [engineapi.Engine].
func (e *Engine) ExchangeConfiguration(_ context.Context, _ engineapi.Configuration, report engineapi.Report) (engineapi.Configuration, error) {
	return call(e, func(s *EngineState) (engineapi.Configuration, error) {
		s.Report = report
		return s.Settings, nil
	})
}

// WorkBlock implements [engineapi.Engine].
func (e *Engine) WorkBlock(_ context.Context, hash wire.Hash) (ledger.Header, error) {
	return call(e, func(s *EngineState) (ledger.Header, error) {
		if header, found := s.header(hash); found && header.Kind == ledger.KindWork {
			return header, nil
		}
		return ledger.Header{}, engineapi.ErrUnknownBlock
	})
}

// TerminalBlocks implements [engineapi.Engine].
func (e *Engine) TerminalBlocks(context.Context) ([]ledger.Header, error) {
	return call(e, func(s *EngineState) (terminals []ledger.Header, _ error) {
		for _, work := range s.Work {
			if s.Settings.Rule().Terminal(&work) {
				terminals = append(terminals, work)
			}
		}
		return terminals, nil
	})
}

// StakeRequests implements [engineapi.Engine].
func (e *Engine) StakeRequests(context.Context, wire.Hash) ([]ledger.StakeRequest, error) {
	return nil, engineapi.ErrUnknownBlock
}

// PendingStakeRequests implements [engineapi.Engine].
func (e *Engine) PendingStakeRequests(context.Context) ([]ledger.StakeRequest, error) {
	return nil, nil
}

// SealPayload is never needed, since this engine leaves nothing unsealed.
func (e *Engine) SealPayload(context.Context, wire.Hash) error { return nil }

// AddEra implements [engineapi.Engine].
func (e *Engine) AddEra(_ context.Context, era uint64, _ []byte) error {
	_, err := call(e, func(s *EngineState) (uint64, error) {
		if era == s.Eras {
			s.Eras++
		}
		return s.Eras, nil
	})
	return err
}
