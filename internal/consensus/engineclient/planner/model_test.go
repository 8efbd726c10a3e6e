//go:build slow

package planner_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/engineclient/planner"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A modelBlock is a beacon block with what the model's core thinks of it.
type modelBlock struct {
	store.Link
	hash                              wire.Hash
	parent                            *modelBlock
	stored, asked, postponed, settled bool
}

func (b *modelBlock) under(tip *modelBlock) bool {
	for tip != nil && tip.Header.Height > b.Header.Height {
		tip = tip.parent
	}
	return tip == b
}

// model is a store, a core that asks once for each verdict as the real one does, and an engine.
type model struct {
	*rand.Rand
	blocks, byPayload map[wire.Hash]*modelBlock
	final, wanted     *modelBlock
	proofs            []*modelBlock
	terminal          ledger.Header
	events            []planner.Event
	choice            planner.Choice
	unfetched         uint64

	held                         map[wire.Hash]bool
	head, engineFinal, target    *modelBlock
	hasTerminal, leased, refuses bool
	starts                       int
	slot                         uint64
}

func (m *model) Link(hash wire.Hash) *store.Link {
	if b := m.blocks[hash]; b != nil && b.stored {
		return &b.Link
	}
	return nil
}
func (m *model) FinalizedHeight() uint64                 { return m.final.Header.Height }
func (m *model) Eras(beacon.Era, int) []*beacon.EraProof { return nil }
func (m *model) FinalityUpTo(height uint64) *beacon.FinalityProof {
	for _, b := range slices.Backward(m.proofs) {
		if b.Header.Height <= height && b.stored {
			return &beacon.FinalityProof{Certified: b.Header}
		}
	}
	return nil
}

func (m *model) grow(parent *modelBlock, count int) *modelBlock {
	for range count {
		b := &modelBlock{parent: parent, stored: true}
		b.Header = beacon.Header{Parent: parent.hash, Height: parent.Header.Height + 1, Slot: beacon.Slot(len(m.blocks))}
		b.Bytes = uint32(m.IntN(2 << 20))
		on := parent.Payload()
		if b.settled = on == nil && b.Header.Height < 3; !b.settled {
			if on == nil {
				on = &m.terminal
			}
			b.Payloads = []ledger.Header{{Parent: on.Hash(), Height: on.Height + 1, Kind: ledger.KindStaked, Version: ledger.NewestVersion, TimeMs: uint64(1000 + len(m.blocks))}}
			b.Header.Payload = b.Payloads[0].Hash()
			m.byPayload[b.Header.Payload] = b
		}
		b.hash = b.Header.Hash()
		m.blocks[b.hash], parent = b, b
	}
	return parent
}

func (m *model) finalize(b *modelBlock, restart bool) {
	m.final, m.proofs = b, append(m.proofs, b)
	for _, o := range m.blocks {
		o.stored = o.stored && (b.under(o) || !restart && o.under(b))
	}
	// The real core needs no verdict on what is under its root.
	for o := b.parent; o != nil; o = o.parent {
		o.settled = true
	}
}

// flush is the driver's.
func (m *model) flush(run string) {
	var unsettled []*modelBlock
	head := m.wanted
	for b := m.wanted; b != m.final.parent; b = b.parent {
		if !b.settled {
			if unsettled = append(unsettled, b); b != m.final {
				head = b.parent
			} else {
				head = b
			}
		}
	}
	slices.Reverse(unsettled)
	for _, b := range unsettled[:min(len(unsettled), 64)] {
		if !b.asked {
			b.asked, b.postponed, m.events = true, false, append(m.events, planner.Execute{Block: b.hash})
		}
	}
	choice := planner.Choice{Head: head.hash, Wanted: m.wanted.hash, FinalizedHeight: m.final.Header.Height, LeaseUntilMs: 1 + m.slot, Run: run}
	if choice.Unfetched = m.unfetched; choice != m.choice {
		m.choice, m.events = choice, append(m.events, choice)
	}
}

func (m *model) holds(payload wire.Hash) bool {
	return m.held[payload] || m.hasTerminal && payload == m.terminal.Hash()
}

func (m *model) engineFinalizes(b *modelBlock) bool {
	if b == nil || m.engineFinal != nil && b.Header.Height <= m.engineFinal.Header.Height {
		return true
	}
	if !m.held[b.Header.Payload] {
		if m.target == nil || m.target.Header.Height < b.Header.Height {
			m.target = b
		}
		return false
	}
	if m.engineFinal = b; !b.under(m.head) {
		m.head = b
	}
	if m.target != nil && m.target.Header.Height <= b.Header.Height {
		m.target = nil
	}
	return true
}

func (m *model) act(t *testing.T, action planner.Action, settings engineapi.Configuration, err error) planner.Event {
	switch a := action.(type) {
	case planner.Compare:
		if m.refuses {
			settings.Threshold++
		}
		return planner.Compared{Theirs: settings, Err: err}
	case planner.AskWorkBlock:
		if err == nil && !m.hasTerminal {
			err = engineapi.ErrUnknownBlock
		}
		return planner.WorkBlock{Header: m.terminal, Err: err}
	case planner.Offer:
		var statuses []engineapi.PayloadStatus
		for _, hash := range a.Stored {
			b, verdict := m.blocks[hash], ledger.Syncing
			if !b.stored {
				break
			}
			if a.Final && !b.under(m.final) {
				t.Fatal("a block that is not final was called so")
			}
			if m.refuses {
				verdict = ledger.Invalid
			} else if m.holds(b.Payload().Parent) {
				verdict, m.held[b.Header.Payload] = ledger.Valid, true
			}
			statuses = append(statuses, engineapi.PayloadStatus{Verdict: verdict})
		}
		if err != nil {
			statuses = nil
		}
		return planner.Judged{Statuses: statuses, Err: err}
	case planner.Choose:
		status := engineapi.ForkChoiceStatus{PayloadStatus: engineapi.PayloadStatus{Verdict: ledger.Syncing}, Run: fmt.Sprint(m.starts)}
		var final *modelBlock
		if a.Finality != nil {
			final = m.byPayload[a.Finality.Header.Hash()]
		}
		if m.leased = false; m.engineFinalizes(final) && m.engineFinalizes(m.target) && (a.Head.IsZero() || m.held[a.Head]) {
			if status.Verdict = ledger.Valid; m.engineFinal == nil || m.engineFinal.under(m.byPayload[a.Head]) {
				m.head, m.leased = m.byPayload[a.Head], a.LeaseUntilMs > 0 && a.Run == status.Run
			}
		}
		if m.head != nil {
			status.Head = m.head.Payload().Ref()
		}
		if m.engineFinal != nil {
			status.Finalized = m.engineFinal.Payload().Ref()
		}
		return planner.Chosen{Status: status, Err: err}
	case planner.Deliver:
		for _, r := range a.Results {
			switch b := m.blocks[r.Block]; {
			case b == nil || b.settled:
			case r.Verdict == ledger.Syncing, r.Verdict == ledger.Invalid, b.parent.Payload() == nil && b.parent.stored && r.Terminal == nil:
				b.postponed = true
			default:
				for b.settled = true; !b.parent.settled && b.parent.parent.Payload() != nil; b = b.parent {
					b.parent.settled = true
				}
			}
		}
		m.flush(m.choice.Run)
		return planner.Delivered{}
	}
	return nil
}

func playFaults(t *testing.T, seed, unfetched uint64) {
	m := &model{
		Rand: rand.New(rand.NewPCG(seed, 1)), blocks: map[wire.Hash]*modelBlock{}, byPayload: map[wire.Hash]*modelBlock{},
		terminal: ledger.Header{Height: 10, Difficulty: 100, TotalWork: 1000}, held: map[wire.Hash]bool{},
		final: &modelBlock{hash: wire.Hash{1}, settled: true}, unfetched: unfetched,
	}
	m.wanted = m.grow(m.final, 4)
	settings := engineapi.Configuration{Threshold: 1000}
	p := planner.New(m, settings)
	var out []planner.Action // Calls that the engine has yet to see,
	var back []planner.Event // and answers that the planner has yet to.
	faultySteps := 50 + m.IntN(600)
	for step, nowMs := 0, uint64(0); ; step, nowMs = step+1, nowMs+uint64(m.IntN(60)) {
		faulty := step < faultySteps
		if faulty {
			on := m.wanted
			for range m.IntN(8) {
				if on != m.final {
					on = on.parent
				}
			}
			switch n := m.IntN(200); {
			case n < 16:
				m.wanted = m.grow(m.wanted, 1)
			case n < 17:
				m.wanted = m.grow(m.wanted, m.IntN(100))
			case n < 21:
				m.wanted = m.grow(on, 1+m.IntN(4))
			case n < 25: // Back to a fork that had lost.
				for _, b := range m.blocks {
					if b.stored && m.final.under(b) && b.Header.Slot%7 == beacon.Slot(step%7) && (m.wanted.Header.Slot%7 != b.Header.Slot%7 || b.Header.Slot > m.wanted.Header.Slot) {
						m.wanted = b
					}
				}
			case n < 33 && on != m.final:
				m.finalize(on, false)
			case n == 33: // A checkpoint.
				m.wanted = m.grow(m.final, 1+m.IntN(30))
				m.finalize(m.wanted, true)
			case n == 34: // The engine loses its disk.
				m.starts++
				m.held, m.head, m.engineFinal, m.target, m.hasTerminal = map[wire.Hash]bool{}, nil, nil, nil, false
			case n == 35: // It loses what was not synced.
				m.starts++
				for payload := range m.held {
					if !m.byPayload[payload].under(m.engineFinal) {
						delete(m.held, payload)
					}
				}
				m.head, m.target = m.engineFinal, nil
			case n == 36: // The consensus process restarts.
				for _, b := range m.blocks {
					b.asked, b.settled = false, b.Payload() == nil || b.Header.Height < m.final.Header.Height
				}
				p, out, back, m.events, m.choice = planner.New(m, settings), nil, nil, nil, planner.Choice{}
			case n == 37: // The engine takes other settings,
				m.refuses = true
			}
		}
		if m.refuses && m.IntN(30) == 0 { // and in time this layer has the same.
			m.refuses, m.events = false, append(m.events, planner.Configure{Settings: settings})
		}
		if m.IntN(40) == 0 { // The engine's peers bring what it knows that it lacks.
			m.hasTerminal = true
			for b := m.target; b != nil && b.Payload() != nil; b = b.parent {
				m.held[b.Header.Payload] = true
			}
			m.engineFinalizes(m.target)
		}
		if step%60 == 0 { // A new slot.
			m.slot++
			for _, b := range m.blocks {
				b.asked = b.asked && !b.postponed
			}
		}
		m.flush(p.EngineRun())
		if len(out) > 0 && (!faulty || m.IntN(3) == 0) {
			i, err := m.IntN(len(out)), error(nil)
			if faulty && m.IntN(12) == 0 {
				err = errors.New("it timed out, though the engine took it")
			}
			if event := m.act(t, out[i], settings, err); event != nil {
				back = append(back, event)
			}
			out = slices.Delete(out, i, i+1)
		}
		if len(back) > 0 && (!faulty || m.IntN(2) == 0) {
			i := m.IntN(len(back))
			m.events = append(m.events, back[i])
			back = slices.Delete(back, i, i+1)
		}
		if !faulty || m.IntN(3) > 0 {
			actions, _ := p.Step(nowMs, m.events...)
			out, m.events = append(out, actions...), nil
		}
		level := m.wanted.Payload() == nil || m.head == m.wanted && m.leased && (m.final.Payload() == nil || m.engineFinal == m.final)
		if !faulty && !m.refuses && level && m.choice.Head == m.wanted.hash {
			return
		}
		if step > faultySteps+5000 {
			t.Fatalf("seed %d: the core's head is at %d of %d, and its finalized block at %d; the engine's head is right: %t, its finalized block: %t, its lease: %t",
				seed, m.blocks[m.choice.Head].Header.Height, m.wanted.Header.Height, m.final.Header.Height, m.head == m.wanted, m.engineFinal == m.final, m.leased)
		}
	}
}

// Every call ends late, in any order, and some fail. Forks, finality, checkpoints, restarts and lost disks come in between.
func TestTheEngineComesLevelAfterAnyOrderOfFaults(t *testing.T) {
	for seed := range uint64(10_000) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playFaults(t, seed, 0) })
	}
}

// A gap lets a shorter backlog be sent as final. It must never have a block called final that is not.
func TestAGapMakesNoBlockFinalInAnyOrderOfFaults(t *testing.T) {
	for seed := range uint64(1000) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playFaults(t, seed, 40) })
	}
}
