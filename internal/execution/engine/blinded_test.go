package engine

import (
	"context"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/compactblock"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/sparecopy"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// largePayload returns one that is no transition block, and whose last transfer is an exit. The pool has its transfers.
func (s *scene) largePayload() *ledger.Block {
	transition := s.peer.Propose(s.terminal())
	s.adopt(transition)
	for range compactblock.WholeMax {
		s.pool = append(s.pool, s.net.Pay(0, s.net.Address(1), 1))
	}
	exit := s.net.Pay(0, s.net.Address(0), 1)
	exit.Memo = slices.Concat([]byte(ledger.ExitPrefix), make([]byte, 48))
	s.pool = append(s.pool, s.net.Sign(0, exit))
	return s.peer.Propose(transition, s.pool...)
}

// restartOn gives the scene an engine on a disk.
func (s *scene) restartOn(fs vfs.FS) {
	node, err := s.net.Open(fs, s.node.Settings())
	if err != nil {
		s.Fatal(err)
	}
	s.node, s.engine = node, New(node.Chain, s.engine.candidates, s)
}

func (s *scene) wantWhole(payload *ledger.Block) {
	s.Helper()
	read, err := s.engine.ReadPayload(s.Context(), &engineapi.Excerpt{Payload: payload.Header.Hash()})
	if err != nil || read.Block.Header != payload.Header || read.Block.CheckBody() != nil {
		s.Fatalf("the whole payload cannot be read: %v", err)
	}
}

func TestABlindedPayloadKeepsOnlyItsExitsAndSurvivesAPowerCutOnceItIsValid(t *testing.T) {
	s, disk := newScene(t), vfs.NewCrashableMem()
	s.restartOn(disk)
	s.node.Take(s.trunk[1:]...)
	payload := s.largePayload()
	blinded := &s.fill(payload).Payloads[0]
	if !blinded.IsBlinded() || !reflect.DeepEqual(blinded.Body.Transfers, s.pool[compactblock.WholeMax:]) || len(blinded.Body.Outcomes) != 1 {
		t.Fatalf("the payload came with %d transfers", len(blinded.Body.Transfers))
	}
	s.wantWhole(payload)
	s.newPayload(blinded, ledger.Valid)
	if len(s.engine.kept.bodies) > 0 {
		t.Error("a stored body is still in memory")
	}

	s.restartOn(disk.CrashClone(vfs.CrashCloneCfg{}))
	s.wantWhole(payload)
	s.adopt(blinded)
}

func TestAnEngineThatHasLostABodySaysSoAndTakesTheWhole(t *testing.T) {
	s := newScene(t)
	payload := s.largePayload()
	blinded := &s.fill(payload).Payloads[0]
	s.engine = New(s.node.Chain, s.engine.candidates, s)
	statuses, err := s.engine.FinalPayloads(t.Context(), []*ledger.Block{blinded})
	if !s.newPayload(blinded, ledger.Syncing).LacksBody || err != nil || !statuses[0].LacksBody {
		t.Errorf("it did not say what it lacks: %+v, %v", statuses, err)
	}
	if wanted := s.node.TakeWantedBody(); wanted == nil || *wanted != payload.Header {
		t.Error("its peers will not be asked for the body")
	}
	s.adopt(payload)
}

func TestDepositsThatTheHeaderDoesNotCommitToAreNeverConfirmed(t *testing.T) {
	s := newScene(t)
	forged := *s.largePayload()
	forged.Body.Requests = []ledger.StakeRequest{{Amount: 1}}
	if filled := s.fill(&forged); len(filled.Payloads)+len(filled.Missing) > 0 {
		t.Errorf("it answered %d payloads and %d places", len(filled.Payloads), len(filled.Missing))
	}
}

func TestTheSignaturesOfTransfersThatPeersBroughtAreChecked(t *testing.T) {
	s := newScene(t)
	forged := chaintest.Altered(s.largePayload(), func(b *ledger.Block) {
		b.Body.Transfers[3].Signature[0]++
		b.Header.BodyHash = b.Body.Hash()
	})
	if missing := s.fill(forged).Missing; !slices.Equal(missing, []uint16{3}) {
		t.Fatalf("places %v are missing", missing)
	}
	filled, err := s.engine.FillPayload(t.Context(), &engineapi.Fill{
		Compact: forged.Compact(forged.Body.IDs(s.node.ChainID())), Brought: forged.Body.Transfers[3:4], Places: []uint16{3}, MayBlind: true,
	})
	if err != nil || !filled.Payloads[0].IsBlinded() {
		t.Fatal("the payload was not blinded", err)
	}
	s.newPayload(&filled.Payloads[0], ledger.Invalid)
}

func TestAPayloadThatIsFarAheadOrMiscountedComesWhole(t *testing.T) {
	s := newScene(t)
	payload := s.largePayload()
	ahead, miscounted := *payload, *payload
	ahead.Header.Height += aheadMax
	miscounted.Header.TransferCount = 0
	for _, block := range []*ledger.Block{&ahead, &miscounted} {
		if err := s.fill(block).Payloads[0].CheckBody(); err != nil {
			t.Error(err)
		}
	}
}

func TestABuiltPayloadIsBlindedAndCanBeReadCompact(t *testing.T) {
	s := newScene(t)
	like := s.largePayload().Header
	blinded, err := s.engine.GetPayload(t.Context(), engineapi.PayloadRequest{Version: like.Version, Parent: like.Parent, TimeMs: like.TimeMs, MayBlind: true})
	if err != nil || !blinded.IsBlinded() {
		t.Fatal("the payload was not blinded", err)
	}
	compact, err := s.engine.ReadPayload(t.Context(), &engineapi.Excerpt{Payload: blinded.Header.Hash(), Compact: true})
	if err != nil {
		t.Fatal(err)
	}
	other := New(s.peer.Chain, nil, s)
	filled, err := other.FillPayload(t.Context(), &engineapi.Fill{Compact: *compact, MayBlind: true})
	if err != nil || len(filled.Payloads) != 1 || !slices.Equal(wire.MustMarshal(&filled.Payloads[0]), wire.MustMarshal(blinded)) {
		t.Errorf("another engine could not fill it: %v", err)
	}
	s.adopt(blinded)
}

// The store may have been put back because of the very release that let the payload pass.
func TestABlindedPayloadIsFoundAmongTheSpareCopiesAndItsSignaturesAreCheckedAgain(t *testing.T) {
	s, disk := newScene(t), vfs.NewMem()
	payload := s.largePayload()
	forged := chaintest.Altered(payload, func(b *ledger.Block) {
		b.Body.Transfers[3].Signature[0]++
		b.Header.BodyHash = b.Body.Hash()
	})
	spare := sparecopy.Open(disk, "spare", s.net.ChainID, nil)
	spare.Put(payload.Header.Hash(), payload)
	spare.Put(forged.Header.Hash(), forged)
	synctest.Test(t, func(t *testing.T) {
		s.node = s.node.Restart(s.node.Settings(), func(c *chain.Config) { c.Spare = spare })
		defer s.node.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_ = s.node.Run(ctx)
		s.engine = New(s.node.Chain, s.engine.candidates, s)
		s.newPayload(forged.Blinded(), ledger.Invalid)
		s.newPayload(payload.Blinded(), ledger.Valid)
	})
}
