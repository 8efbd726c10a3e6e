package engine

import (
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/compactblock"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func (s *scene) Search(search compactblock.Search) { search.Among(s.node.ChainID(), s.pool) }

func (s *scene) fill(block *ledger.Block) *engineapi.Filled {
	s.Helper()
	filled, err := s.engine.FillPayload(s.Context(), &engineapi.Fill{Compact: block.Compact(block.Body.IDs(s.node.ChainID())), MayBlind: true})
	if err != nil {
		s.Fatal(err)
	}
	return filled
}

func (s *scene) All() iter.Seq2[wire.Hash, *ledger.Transfer] {
	return func(yield func(wire.Hash, *ledger.Transfer) bool) {
		for i := range s.pool {
			if !yield(s.pool[i].ID(s.node.ChainID()), &s.pool[i]) {
				return
			}
		}
	}
}

func TestTransfersAreFoundInThePoolAndInRivalBlocks(t *testing.T) {
	s := newScene(t)
	pay := func(amount ledger.Amount) ledger.Transfer { return s.net.Pay(0, s.net.Address(1), amount) }
	pooled, early, late, unheard, resigned := pay(1), pay(2), pay(3), pay(4), pay(5)
	ours := s.mineOut(chaintest.Last(s.trunk), chaintest.BlockTimeMs, early)
	theirs := s.mineOut(chaintest.Last(s.trunk), chaintest.BlockTimeMs+1)
	head := s.peer.Propose(chaintest.Last(ours), late)
	s.node.Take(append(append(ours, theirs...), head)...)
	s.node.MustFollow(head, nil)
	block := s.peer.Propose(chaintest.Last(theirs), pooled, early, late, unheard, resigned)
	resigned.Signature[0]++
	s.pool = []ledger.Transfer{resigned, pay(6), pooled}

	if missing := s.fill(block).Missing; !slices.Equal(missing, []uint16{3, 4}) {
		t.Errorf("places %v are missing", missing)
	}
	read, err := s.engine.ReadPayload(t.Context(), &engineapi.Excerpt{Payload: block.Header.Hash(), Places: []uint16{0, 1, 2}})
	if err != nil {
		t.Fatal(err)
	}
	if found := read.Block.Body.Transfers; len(found) != 3 || found[0].Amount != 1 || found[1].Amount != 2 || found[2].Amount != 3 {
		t.Errorf("found %+v", found)
	}
}

func TestTransfersAreFoundInTheRivalOfAParentThatHasNotCome(t *testing.T) {
	s := newScene(t)
	terminal := s.terminal()
	taken := s.net.Pay(0, s.net.Address(1), 1)
	ours := s.peer.Propose(terminal, taken)
	s.node.Take(ours)
	s.node.MustFollow(ours, nil)
	block := s.peer.Propose(s.peer.Propose(terminal), taken)

	if filled := s.fill(block); len(filled.Payloads) != 1 {
		t.Errorf("places %v are missing", filled.Missing)
	}
}

func TestAPayloadHasNoMoreTransfersThanWereAskedFor(t *testing.T) {
	s := newScene(t)
	blocks := s.mineOut(chaintest.Last(s.trunk), chaintest.BlockTimeMs)
	s.node.Take(blocks...)
	for range 5 {
		s.pool = append(s.pool, s.net.Pay(0, s.net.Address(1), 1))
	}
	terminal := chaintest.Last(blocks).Header
	for limit, want := range map[uint32]int{0: 5, 3: 3} {
		payload, err := s.engine.GetPayload(t.Context(), engineapi.PayloadRequest{Version: ledger.NewestVersion, Parent: terminal.Hash(), TimeMs: terminal.TimeMs + 1, TransfersMax: limit})
		if err != nil || len(payload.Body.Transfers) != want {
			t.Errorf("with a limit of %d: %+v, %v", limit, payload, err)
		}
	}
}

func TestAPayloadIsFilledForNoLongerThanTheProposerAllows(t *testing.T) {
	s := newScene(t)
	blocks := s.mineOut(chaintest.Last(s.trunk), chaintest.BlockTimeMs)
	s.node.Take(blocks...)
	for range 600 {
		s.pool = append(s.pool, s.net.Pay(0, s.net.Address(1), 1))
	}
	slow := New(s.node.Chain, func(uint64) iter.Seq2[wire.Hash, *ledger.Transfer] {
		return func(yield func(wire.Hash, *ledger.Transfer) bool) {
			time.Sleep(5 * time.Millisecond)
			for i := 0; i < len(s.pool) && yield(wire.Hash{}, &s.pool[i]); {
				i++
			}
		}
	}, nil)
	terminal := chaintest.Last(blocks).Header
	for fillForMs, want := range map[uint32]int{0: 600, 1: 512} {
		request := engineapi.PayloadRequest{Version: ledger.NewestVersion, Parent: terminal.Hash(), TimeMs: terminal.TimeMs + 1, FillForMs: fillForMs}
		if payload, err := slow.GetPayload(t.Context(), request); err != nil || len(payload.Body.Transfers) != want {
			t.Errorf("given %d ms, it did not take %d transfers (%v)", fillForMs, want, err)
		}
	}
}
