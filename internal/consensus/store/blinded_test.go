package store_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestTheLastReleaseOpensAStoreUntilItHoldsABlindedPayload(t *testing.T) {
	fs := vfs.NewMem()
	s := consensustest.OpenStore(t, fs)
	reopen := func() (lastRelease error) {
		if err := s.Close(); err != nil {
			t.Fatal(err)
		}
		lastRelease = disk.CheckFormat(disk.Config{Dir: "consensus", FS: fs, Format: store.Format})
		s = consensustest.OpenStore(t, fs)
		return lastRelease
	}
	defer func() { _ = s.Close() }()
	chain := consensustest.NewNetwork(t, 0).NewChain(t, consensustest.NewStore(t))
	chain.Alter = func(payload *ledger.Block) {
		payload.Body.Transfers, payload.Body.Outcomes = make([]ledger.Transfer, 1000), make([]ledger.Outcome, 1000)
		payload.CommitBody(make([]wire.Hash, 1000))
	}
	first, whole := chain.Grow(2).Blocks[0], chain.Tip()
	hash, size := whole.Header.Hash(), wire.MustSize(whole)

	s.Save(core.Save{Blocks: []*beacon.Block{first}})
	if err := reopen(); err != nil {
		t.Errorf("with whole blocks: %v", err)
	}
	s.Save(core.Save{Blocks: []*beacon.Block{whole.WithPayload(whole.Payload().Blinded())}})
	if err := reopen(); !errors.Is(err, disk.ErrFormat) {
		t.Errorf("with a blinded one: %v", err)
	}
	if link := s.Link(hash); !link.Blinded || link.Bytes > 2000 || link.WholeBytes() < size*9/10 || link.WholeBytes() > size*11/10 {
		t.Errorf("a block of %d bytes has the link %+v", size, link)
	}
	if s.Link(first.Header.Hash()).Blinded || s.Block(first.Header.Hash()).CheckBody() != nil {
		t.Error("the whole block has changed")
	}

	s.Unblind(hash, first.Payload())
	if !s.Link(hash).Blinded {
		t.Error("it took another block's payload")
	}
	s.Unblind(hash, whole.Payload())
	for range 2 {
		if s.Link(hash).Blinded || s.Block(hash).CheckBody() != nil {
			t.Error("the block is not whole again")
		}
		_ = reopen()
	}
}
