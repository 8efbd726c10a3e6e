package chain_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// lostData is a home whose node has served two payloads as final, and then lost its chain data.
type lostData struct {
	*testing.T
	net    *chaintest.Network
	memory *vfs.MemFS // If set, this has the file.
	path   string
	blocks []*ledger.Block // The terminal block, and the payloads.
	// older is the watermark as it was when only the first was final.
	older []byte
	// returning is what the consensus layer says of itself.
	returning bool
	// restarted is what it says of the engine.
	restarted bool
}

func newLostData(t *testing.T) *lostData {
	h := &lostData{T: t, net: chaintest.NewNetwork(t), path: filepath.Join(t.TempDir(), "finalized")}
	maker := h.net.Node(chaintest.ThresholdAt(1))
	terminal := mined(maker, 1)[1]
	h.blocks = append([]*ledger.Block{terminal}, maker.Extend(ledger.KindStaked, terminal, 2)...)
	node := h.start()
	for _, final := range h.blocks[1:] {
		h.older, _ = os.ReadFile(h.path)
		if !h.answers(node, final, false) {
			t.Fatal("it does not answer with a quorum")
		}
	}
	return h
}

func (h *lostData) open() (*query.Watermark, error) {
	if h.memory == nil {
		return query.OpenWatermark(h.path, h.net.ChainID)
	}
	file, err := h.memory.OpenReadWrite(h.path, vfs.WriteCategoryUnspecified)
	check(h.T, err)
	return query.ReadWatermark(file, h.net.ChainID)
}

func (h *lostData) start() *chaintest.Node {
	mark, err := h.open()
	check(h.T, err)
	h.Cleanup(func() { _ = mark.Close() })
	node := h.net.Node(chaintest.ThresholdAt(1), func(c *chain.Config) { c.Watermark = mark })
	node.Take(h.blocks...)
	return node
}

// answers reports whether the node gives statuses and finalized reads, once it has caught up with that block.
func (h *lostData) answers(node *chaintest.Node, final *ledger.Block, stalled bool) bool {
	proof := wire.MustMarshal(&beacon.FinalityProof{Certified: beacon.Header{Payload: final.Header.Hash()}})
	check(h.T, node.Choose(h.Context(), engineapi.ForkChoice{
		Finality: &ledger.Finality{Header: final.Header, Proof: proof},

		Head: final.Header.Hash(), LeaseUntilMs: h.net.NowMs.Load() + chaintest.SlotMs, Stalled: stalled, Returning: h.returning,
		Restarted: h.restarted,
	}))
	return node.Status().ServesFinal
}

func TestAfterAWipeANodeAnswersOnlyOnceItHasFinalizedAsMuchAsBefore(t *testing.T) {
	h := newLostData(t)
	node := h.start()
	if h.answers(node, h.blocks[1], true) || h.answers(node, h.blocks[1], false) {
		t.Error("it answers from an older block")
	}
	if !h.answers(node, h.blocks[2], true) || node.Status().Syncing.IsZero() {
		t.Error("in a stall it must serve what is final, and no head")
	}
}

func TestANodeWithoutItsWatermarkWaitsForAQuorum(t *testing.T) {
	for name, lose := range map[string]func(path string) error{
		"lost": os.Remove,
		"damaged": func(path string) error {
			text, err := os.ReadFile(path)
			text[19]--
			return errors.Join(err, os.WriteFile(path, text, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newLostData(t)
			check(t, lose(h.path))
			if h.answers(h.start(), h.blocks[1], true) {
				t.Error("it answers in a stall")
			}
			again := h.start()
			if h.answers(again, h.blocks[1], true) {
				t.Error("it answers in a stall, after another start")
			}
			if !h.answers(again, h.blocks[2], false) {
				t.Error("it does not answer with a quorum")
			}
		})
	}
}

// remake makes the home anew from an old network file. The node runs under that, and is then given the current one.
func (h *lostData) remake(old *network.Handoff, amongShadowMiners bool) *chaintest.Node {
	check(h.T, os.Remove(h.path))
	mark, err := h.open()
	check(h.T, err)
	h.Cleanup(func() { _ = mark.Close() })
	node := h.net.Node(old, func(c *chain.Config) { c.Watermark = mark })
	node.Take(h.blocks[0])
	node.SetSaidHandedOff(!amongShadowMiners)
	check(h.T, refusal(node))
	if why := node.Status().Syncing; why.IsZero() != amongShadowMiners {
		h.Fatalf("under the old file it says %q", why)
	}

	check(h.T, node.SetSettings(chaintest.ThresholdAt(1)))
	node.Take(h.blocks...)
	return node
}

func TestALostHomeThatUpgradesInAStallWaitsForAQuorum(t *testing.T) {
	for name, c := range map[string]struct {
		old    *network.Handoff
		served bool
	}{
		"it took transfers":                         {},
		"it served a shadow chain":                  {served: true},
		"it served a shadow chain on the new rules": {&network.Handoff{}, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newLostData(t)
			node := h.remake(c.old, c.served)
			if h.answers(node, h.blocks[1], true) {
				t.Error("its finalized height has fallen")
			}
			if !h.answers(node, h.blocks[2], false) {
				t.Error("it does not answer with a quorum")
			}
		})
	}
}

// saysNothingIsFinal has the node hear only validators that have slept since before anything was final.
func (h *lostData) saysNothingIsFinal(node *chaintest.Node) bool {
	check(h.T, node.Choose(h.Context(), engineapi.ForkChoice{
		Head: h.blocks[0].Header.Hash(), LeaseUntilMs: h.net.NowMs.Load() + chaintest.SlotMs, Stalled: true,
	}))
	_, err := node.Latest(query.ViewFinalized)
	return errors.Is(err, blocktree.ErrNoFinality)
}

func TestALostHomeThatServedNoHeadDoesNotSayInAStallThatNothingIsFinal(t *testing.T) {
	h := newLostData(t)
	if h.saysNothingIsFinal(h.remake(nil, false)) {
		t.Error("it says that nothing is final")
	}
}

func TestALostHomeThatServedAShadowChainDoesNotSayInAStallThatNothingIsFinal(t *testing.T) {
	for name, old := range map[string]*network.Handoff{"on the old rules": nil, "on the new rules": {}} {
		t.Run(name, func(t *testing.T) {
			h := newLostData(t)
			node := h.remake(old, true)
			if h.saysNothingIsFinal(node) {
				t.Error("it had served a finalized block, and under the current file it says that nothing is final")
			}
			if !h.answers(node, h.blocks[2], false) {
				t.Error("it does not answer with a quorum")
			}
		})
	}
}

// The mined chain that it served need not reach the threshold of the current file.
func TestWorkDoesNotVouchForALostHomeInAStallJustShortOfTheThreshold(t *testing.T) {
	for name, old := range map[string]*network.Handoff{"on the old rules": nil, "on the new rules": {}} {
		t.Run(name, func(t *testing.T) {
			net := chaintest.NewNetwork(t)
			node := net.Node(old)
			mined(node, 2)
			check(t, refusal(node))
			check(t, node.SetSettings(chaintest.ThresholdAt(5)))
			for _, stalled := range []bool{true, false} {
				check(t, node.Choose(t.Context(), engineapi.ForkChoice{LeaseUntilMs: net.NowMs.Load() + chaintest.SlotMs, Stalled: stalled}))
				if _, err := node.Latest(query.ViewFinalized); errors.Is(err, blocktree.ErrNoFinality) == stalled {
					t.Errorf("in a stall: %t, it says: %v", stalled, err)
				}
			}
		})
	}
}

// The handoff comes, and then a stall, before the node has named a payload as its head.
func TestANodeThatHadAQuorumsWordBeforeTheHandoffAnswersInAStallAfterIt(t *testing.T) {
	for _, stalled := range []bool{false, true} {
		h := newLostData(t)
		node := h.net.Node(&network.Handoff{})
		node.Take(h.blocks[0])
		check(t, refusal(node))
		check(t, node.Choose(h.Context(), engineapi.ForkChoice{LeaseUntilMs: h.net.NowMs.Load() + chaintest.SlotMs, Stalled: stalled}))
		check(t, node.Status().Syncing.Err())

		check(t, node.SetSettings(chaintest.ThresholdAt(1)))
		node.Take(h.blocks...)
		if h.answers(node, h.blocks[1], true) == stalled {
			t.Errorf("the beacon chain had stalled before: %t, and it answers: %t", stalled, stalled)
		}
	}
}

func TestAHomeThatAQuorumVouchedForBeforeTheHandoffAnswersAfterARestartInAStall(t *testing.T) {
	for _, stalled := range []bool{false, true} {
		h := newLostData(t)
		check(t, os.Remove(h.path))
		mark, err := h.open()
		check(t, err)
		node := h.net.Node(&network.Handoff{}, func(c *chain.Config) { c.Watermark = mark })
		node.Take(h.blocks[0])
		check(t, refusal(node))
		check(t, node.Choose(h.Context(), engineapi.ForkChoice{LeaseUntilMs: h.net.NowMs.Load() + chaintest.SlotMs, Stalled: stalled}))
		check(t, node.Status().Syncing.Err())
		node.Close()
		check(t, mark.Close())

		again := h.start()
		if says, takes := h.saysNothingIsFinal(again), refusal(again) == nil; says == stalled || takes == stalled {
			t.Errorf("the beacon chain had stalled before: %t; it says that nothing is final: %t, and takes transfers: %t", stalled, says, takes)
		}
		if h.answers(again, h.blocks[1], true) == stalled {
			t.Errorf("the beacon chain had stalled before: %t, and it answers: %t", stalled, stalled)
		}
		if !h.answers(again, h.blocks[2], false) || !h.answers(h.start(), h.blocks[2], true) {
			t.Error("it does not answer with a quorum, or in the next stall")
		}
	}
}

func TestAWholeHomeThatIsPutBackInAStallServesOnlyWhatCannotChange(t *testing.T) {
	h := newLostData(t)
	check(t, os.WriteFile(h.path, h.older, 0o600))
	node, old := h.start(), h.blocks[1].Header.Height
	h.returning = true
	for _, stalled := range []bool{true, false} {
		h.answers(node, h.blocks[1], stalled)
		_, latest := node.Latest(query.ViewFinalized)
		_, head := node.Latest(query.ViewHead)
		_, _, later := node.BalanceAt(old+1, ledger.Address{})
		_, newest := node.ProveBlock(query.Newest)
		_, headers := node.Headers(query.Newest, 1)
		_, feed := node.Feed(query.FeedQuery{CountMax: 1})
		_, status := node.TransferStatus(wire.Hash{1}, 0)
		for i, err := range []error{latest, head, later, newest, headers, feed, status} {
			if !errors.Is(err, readiness.ErrSyncing) {
				t.Errorf("in a stall: %t, read %d gives %v", stalled, i, err)
			}
		}
		_, _, balance := node.BalanceAt(old, ledger.Address{})
		_, proof := node.ProveBlock(old)
		check(t, errors.Join(balance, proof))
	}
	h.returning = false
	h.answers(node, h.blocks[2], false)
	check(t, node.Status().Syncing.Err())
}

func TestAWholeHomeThatIsPutBackInAStallGivesNoFreshAnswer(t *testing.T) {
	h := newLostData(t)
	check(t, os.WriteFile(h.path, h.older, 0o600))
	node, askedMs := h.start(), h.blocks[2].Header.TimeMs
	h.answers(node, h.blocks[1], true)
	check(t, node.CheckFresh(askedMs, time.Hour, 0))
	if node.CheckFresh(askedMs, 0, 0) == nil {
		t.Error("it calls its older block fresh")
	}
}

// The blackout that stalls the chain also cuts this node's power, and may be what damaged its store.
func TestTheWatermarkOutlivesAPowerCutJustAfterAnAnswer(t *testing.T) {
	for name, unsyncedPercent := range map[string]int{"a clean stop": 100, "a power cut": 0} {
		t.Run(name, func(t *testing.T) {
			h := newLostData(t)
			h.memory, h.path = vfs.NewCrashableMem(), "finalized"
			h.answers(h.start(), h.blocks[1], false)
			for _, name := range []string{h.path, "/"} { // As the system does by itself, now and then.
				file, err := h.memory.OpenDir(name)
				check(t, err)
				check(t, errors.Join(file.Sync(), file.Close()))
			}
			if !h.answers(h.start(), h.blocks[2], false) {
				t.Fatal("it does not answer with a quorum")
			}
			h.memory = h.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(1, 2))})
			node := h.start()
			if h.answers(node, h.blocks[1], true) {
				t.Error("its finalized height has fallen")
			}
			if !h.answers(node, h.blocks[2], true) {
				t.Error("it does not answer, though it has finalized as much as before")
			}
		})
	}
}

func TestANodeHasCaughtUpWhetherOrNotAnyoneAskedItThen(t *testing.T) {
	h := newLostData(t)
	check(t, os.Remove(h.path))
	node := h.start()
	node.MustFollow(h.blocks[2], h.blocks[2])
	if !h.answers(node, h.blocks[2], true) {
		t.Error("a quorum vouched for its head, and in the next stall it does not serve what is final")
	}
}

// Its consensus process has run all along, and so is not returning, but was cut off as the last block became final.
func TestAnEngineThatRestartsAloneInAStallTakesTransfersAndNamesNoFinalizedBlock(t *testing.T) {
	h := newLostData(t)
	check(t, os.WriteFile(h.path, h.older, 0o600))
	node := h.start()
	h.restarted = true
	for _, stalled := range []bool{false, true, false} {
		h.answers(node, h.blocks[1], stalled)
		for _, view := range []query.View{query.ViewFinalized, query.ViewHead} {
			if _, err := node.Latest(view); !errors.Is(err, readiness.ErrSyncing) || node.Status().NamesFinal {
				t.Errorf("in a stall: %t, it names a block, or gives %v", stalled, err)
			}
		}
	}
	check(t, refusal(node))
	h.restarted = false
	h.answers(node, h.blocks[2], false)
	_, err := node.Latest(query.ViewFinalized)
	check(t, err)
}

func TestANodeThatReturnsWhileBlocksComeServesNothingUntilItServesAll(t *testing.T) {
	h := newLostData(t)
	node := h.start()
	for _, h.returning = range []bool{true, false} {
		h.answers(node, h.blocks[2], false)
		if status := node.Status(); status.ServesFinal == h.returning || status.NamesFinal == h.returning {
			t.Errorf("returning: %t, it serves history: %t, and the newest: %t", h.returning, status.ServesFinal, status.NamesFinal)
		}
	}
}
