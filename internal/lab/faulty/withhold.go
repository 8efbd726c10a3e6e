package faulty

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// withheldFile is how an engine shows its hidden terminal block's header to its own proposers.
func withheldFile(h home.Home) string { return filepath.Join(string(h), "withheld-terminal.ssz") }

// withheld returns the node's hidden block. The file alone would outlive the order if the engine were killed.
func (v *crookedValidator) withheld() (hidden ledger.Header, found bool) {
	if !v.orders.has(scenario.WithholdTerminal) {
		return hidden, false
	}
	encoded, err := os.ReadFile(withheldFile(v.home))
	found = err == nil && wire.Unmarshal(encoded, &hidden) == nil
	return hidden, found
}

// withhold hides one terminal block at a time, even from its own engine, which keeps this node's
// votes honest. Only about two slots pass between the public chain reaching a terminal block's parent
// and the handoff, and they are seldom the attacker's. So it first mines ahead in private, and changes
// to a block on the public chain when there can be one, since that makes the better rival once released.
func (m *crookedMiner) withhold(ctx context.Context, order Order) {
	var hidden []*ledger.Block
	hide := func(blocks ...*ledger.Block) {
		hidden = blocks
		if err := home.WriteFile(withheldFile(m.home), wire.MustMarshal(&blocks[len(blocks)-1].Header), 0o644); err != nil {
			m.log.Error("could not tell the proposers of the withheld block", "error", err)
		}
		m.orders.report(Evidence{Fault: order.Fault, What: "terminal blocks withheld", Count: 1})
	}
	if ahead, err := m.mineAhead(ctx, order); err != nil {
		m.log.Warn("could not mine ahead", "error", err)
	} else {
		hide(ahead...)
	}
	if block, _ := m.mineTerminal(ctx, order, nil); block != nil {
		hide(block)
	}
	for m.inForce(order) {
		if !await.Sleep(ctx, watchInterval) {
			return
		}
	}
	if hidden == nil {
		return
	}
	_ = os.Remove(withheldFile(m.home))
	for _, ancestor := range hidden[:len(hidden)-1] {
		_ = m.Chain.Publish(ctx, ancestor) // If it is refused, release reports what follows.
	}
	m.release(ctx, order, hidden[len(hidden)-1], "withheld blocks released")
}

// expirer is what mining on unseen blocks needs of the engine, and an honest miner does not.
type expirer interface {
	Gaps(cursor ledger.ExpiryKey, timeMs, last uint64) ledger.Gaps
}

// mineAhead mines empty blocks, uncapped, from the head up to a terminal one.
func (m *crookedMiner) mineAhead(ctx context.Context, order Order) ([]*ledger.Block, error) {
	parent := m.executedTip(ctx)
	if parent.TotalWork >= order.Threshold {
		return nil, errors.New("the head has crossed the threshold")
	}
	// Empty blocks change no state, so one template serves for all.
	template, err := m.Template(ctx, parent.Hash(), func(wire.Hash) bool { return false })
	if err != nil {
		return nil, err
	}
	ancestors, err := m.ancestorsUpTo(ctx, parent.Ref())
	if err != nil {
		return nil, err
	}
	public, offered := m.Chain.(expirer)
	if !offered {
		return nil, errors.New("the engine does not say what expires")
	}
	forkHeight := parent.Height
	var blocks []*ledger.Block
	for parent.TotalWork < order.Threshold {
		block := *template
		h := &block.Header
		h.Parent, h.Height, h.TimeMs, h.AncestorsRoot = parent.Hash(), parent.Height+1, parent.TimeMs+1, ancestors.Root()
		h.Expiries = public.Gaps(parent.Expiries.Cursor, h.TimeMs, forkHeight).Commit()
		h.Difficulty = work.Difficulty(&parent, h.TimeMs, m.blockTimeMs)
		h.TotalWork = parent.TotalWork + h.Difficulty
		if !seal(ctx, h) {
			return nil, ctx.Err()
		}
		ancestors, _ = ancestors.Append(ledger.AncestorLeaf(h.Hash()))
		parent, blocks = *h, append(blocks, &block)
	}
	return blocks, nil
}

// ancestorsUpTo is what a child of last commits to.
func (m *crookedMiner) ancestorsUpTo(ctx context.Context, last ledger.Ref) (ancestors merkle.Accumulator, err error) {
	hashes := make([]wire.Hash, last.Height+1)
	hashes[last.Height] = last.Hash
	for height := last.Height; height > 0; height-- {
		if hashes[height-1], err = m.parentOf(ctx, hashes[height]); err != nil {
			return ancestors, fmt.Errorf("read block %d: %w", height, err)
		}
	}
	for _, hash := range hashes {
		ancestors, _ = ancestors.Append(ledger.AncestorLeaf(hash))
	}
	return ancestors, nil
}

// seal reports whether it found a nonce before ctx ended.
func seal(ctx context.Context, h *ledger.Header) bool {
	for h.Nonce = rand.Uint64(); ctx.Err() == nil; {
		if work.Search(h, hashesPerLook) {
			return true
		}
	}
	return false
}

// accomplice is the engine as a withholder's proposers see it. They build on the hidden block through
// the node's own code, so that nothing is wrong with their proposals but the missing parent. Every
// verdict still comes from the real engine.
type accomplice struct {
	engineapi.Engine
	validator *crookedValidator
}

// TerminalBlocks knows only the hidden block, once there is one.
func (a accomplice) TerminalBlocks(ctx context.Context) ([]ledger.Header, error) {
	if hidden, found := a.validator.withheld(); found {
		return []ledger.Header{hidden}, nil
	}
	return a.Engine.TerminalBlocks(ctx)
}

// GetPayload builds on the hidden block itself. The roots are wrong, but nobody can tell without the parent.
func (a accomplice) GetPayload(ctx context.Context, request engineapi.PayloadRequest) (*ledger.Block, error) {
	if a.validator.orders.has(scenario.InvalidPayload) {
		request.MayBlind = false // The node's validators will tamper with its transfers.
	}
	hidden, found := a.validator.withheld()
	if !found || request.Parent != hidden.Hash() {
		return a.Engine.GetPayload(ctx, request)
	}
	payload := &ledger.Block{
		Header: ledger.Header{
			Parent: request.Parent, Height: hidden.Height + 1, Kind: ledger.KindStaked, TimeMs: request.TimeMs, Version: request.Version,
			FeeAccount: request.FeeAccount, StateRoot: hidden.StateRoot, TotalWork: hidden.TotalWork, Signal: hidden.Signal,
		},
		Body: ledger.Body{Withdrawals: request.Withdrawals},
	}
	payload.CommitBody(nil)
	return payload, nil
}
