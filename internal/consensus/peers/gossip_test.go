package peers

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/compactblock"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// fetchCounter is a receiver that never gets a block.
type fetchCounter struct {
	Receiver

	fetches int
}

func (*fetchCounter) Needless(*beacon.Header) bool { return false }
func (*fetchCounter) HasRoom(int) bool             { return true }
func (c *fetchCounter) Fetch(wire.Hash)            { c.fetches++ }

// A proposer can seal false short ids for some nodes, and feed them one transfer at a time.
func TestAFillThatKeepsAdvancingPutsOffAFetchOnlyOnce(t *testing.T) {
	receiver := new(fetchCounter)
	g, err := JoinGossip(GossipConfig{
		Compact: compactblock.Config{
			Host: p2ptest.New(t, p2ptest.Config()), Timeout: time.Hour,
			Engine: &compactblock.Filler{Search: func(compactblock.Search) {}},
		},
		Slots: beacon.Clock{SlotMs: 2000}, Receiver: receiver, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(g.Wait)
	compact := &beacon.CompactBlock{Block: beacon.Block{Payloads: make([]ledger.Block, 1)}, ShortIDs: make([]ledger.ShortID, 100)}
	compact.Block.Header.Payload = compact.Block.Payload().Header.Hash()
	g.reconstruct(t.Context(), "proposer", compact)
	for want := range 3 {
		if g.Fetch(compact.Block.Header.Hash()); receiver.fetches != want {
			t.Fatalf("%d fetches after the core asked %d times", receiver.fetches, want+1)
		}
	}
}

// acceptor is a receiver to which every block is news.
type acceptor struct{ Receiver }

func (acceptor) Gossiped(context.Context, p2p.PeerID, *beacon.Block) (bool, error) { return true, nil }

// Only the first copy of a block is judged. A peer that is first with one can send a forgery just ahead of it.
func TestAPeerCannotSuppressABlockByGettingBannedAsItDeliversIt(t *testing.T) {
	host := p2ptest.New(t, p2ptest.Config())
	g, err := JoinGossip(GossipConfig{
		Compact: compactblock.Config{Host: host}, Slots: beacon.Clock{SlotMs: 2000}, Receiver: acceptor{},
	})
	if err != nil {
		t.Fatal(err)
	}
	host.Ban("banned", errors.New("a forgery"))
	for _, from := range []p2p.PeerID{"honest", "banned"} {
		if g.judge(t.Context(), from, wire.MustMarshal(new(beacon.CompactBlock))) != p2p.Accept {
			t.Errorf("the block from the %s peer was dropped", string(from))
		}
	}
}
