package chain_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// overloaded is a node that trusts every signature, with its terminal block and as many transfers as it is asked for.
type overloaded struct {
	*chaintest.Node
	terminal *ledger.Block
	made     uint64
}

func newOverloaded(t *testing.T) *overloaded {
	node := chaintest.NewNetwork(t).Node(chaintest.ThresholdAt(1), func(c *chain.Config) {
		c.Verified = chaintest.Verifying(func(*ledger.Signature) bool { return true })
	})
	return &overloaded{Node: node, terminal: node.Mine(node.GenesisBlock())}
}

func (b *overloaded) transfers(count int) []ledger.Transfer {
	transfers := slices.Repeat([]ledger.Transfer{b.Network.Pay(0, till, 1)}, count)
	for i := range transfers {
		b.made++
		binary.BigEndian.PutUint64(transfers[i].Reference[8:], b.made)
	}
	return transfers
}

func TestALateBuilderTakesHalfAsManyAsTheParentHad(t *testing.T) {
	b := newOverloaded(t)
	parent := b.Propose(b.terminal, b.transfers(8000)...)
	for _, c := range []struct{ room, least, most int }{{0, 4000, 8000}, {2048, 1024, 2047}, {64, 64, 64}} {
		block, err := b.Build(builder.Request{
			Kind: ledger.KindStaked, Version: ledger.NewestVersion, Parent: parent.Header.Hash(), TimeMs: parent.Header.TimeMs + 1,
			Candidates: slices.Concat(parent.Body.Transfers, b.transfers(ledger.TransfersMax)), FillUntil: time.Now(), TransfersMax: c.room,
		})
		check(t, err)
		if got := len(block.Body.Transfers); got < c.least || got > c.most || !block.Header.IsFull() {
			t.Errorf("with room for %d it holds %d transfers, want a full block of %d to %d", c.room, got, c.least, c.most)
		}
	}
}

// In a backlog each payload is executed before its parent is the head, and is final two heads later.
func TestFullBlocksAreNotUndoneToProveTheFinalOne(t *testing.T) {
	b := newOverloaded(t)
	blocks, tips := []*ledger.Block{b.terminal}, []*state.View{nil}
	for i := 1; i <= 6; i++ {
		if blocks = append(blocks, b.Propose(blocks[i-1], b.transfers(ledger.TransfersMax)...)); i < 2 {
			continue
		}
		var final *ledger.Block
		if i > 3 {
			final = blocks[i-3]
		}
		b.MustFollow(blocks[i-1], final)
		now := b.Now()
		if tips = append(tips, now.TipAccounts); i > 4 && now.FinalTrail[0] != tips[i-4] {
			t.Errorf("with block %d final, the state before it was made again", i-3)
		}
		now.Close()
	}
}
