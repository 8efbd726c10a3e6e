package core

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestTheBestBlockThatLacksOnlyItsNotarizationIsUpcoming(t *testing.T) {
	b := newBench(t)
	x := b.opener(b.genesis, 1, transition)
	b.at(1)
	b.offer(x, Gossiped)
	b.judge(x, ledger.Valid)
	b.wantHead(x)
	first, backup := b.early(x, 1), b.early(x, 2)
	if b.offer(backup, Gossiped); b.core.Upcoming() != nil {
		t.Error("a block is upcoming before its turn")
	}
	if b.atTurn(backup.Header.Turn()); b.core.Upcoming() != backup {
		t.Error("the only candidate is not upcoming")
	}
	if b.offer(first, Gossiped); b.core.Upcoming() != first {
		t.Error("the first rank's block is not upcoming")
	}
	if b.vote(certificate(notarize(x))); b.core.Upcoming() != nil {
		t.Error("a block that has entered the tree is still upcoming")
	}
}

func TestABlockHasLostToABetterSiblingOrALaterRoundUnlessItIsNotarized(t *testing.T) {
	b, x := opened(t)
	first, second, third := b.early(x, 1), b.early(x, 2), b.early(x, 3)
	b.vote(certificate(notarize(x)))
	b.receive(second)
	b.wantHead(second)
	if status := b.core.Status(); status.Outruns(&first.Header) || !status.Outruns(&third.Header) {
		t.Error("the second rank must beat the third, and not the first")
	}
	if rival := b.opener(b.genesis, 2); !b.core.Status().Outruns(&rival.Header) {
		t.Error("a block of the round before has not lost")
	}
	if b.vote(certificate(notarize(third))); b.core.Status().Outruns(&third.Header) {
		t.Error("a notarized block has lost")
	}
}
