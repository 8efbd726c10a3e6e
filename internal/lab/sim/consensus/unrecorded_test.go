//go:build slow

package consensus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// rehome gives a node that is down a home with no signing record, and with the chain data of one that only followed.
func (n *node) rehome(imported core.Imported) {
	log := slices.Clone(n.disk.log)
	for i := range log {
		log[i].Safety = nil
	}
	n.disk, n.record, n.unrecorded, n.imported = replay(n.w.genesis, log), core.Safety{}, n.keys, imported
}

// stopSome leaves four to six of six nodes running, and then stops some of those, at any moment and one after another.
// Those that are left are no quorum. In half of the runs the others stop hearing the first, which may then be a round ahead.
func stopSome(t *testing.T, version ledger.Version, seed uint64) (w *world, stopped []*node) {
	w = runningWorldUnder(t, version, seed, 6)
	online := w.nodes[:4+w.rand.IntN(3)]
	for _, n := range w.nodes[len(online):] {
		n.crash()
	}
	w.runUntil(w.nowMs+w.between(0, 2*epochSlots*slotMs), nil)
	if w.chance(0.5) {
		w.oneWay = true
		for _, n := range w.nodes[1:] {
			n.side = 1
		}
		w.runUntil(w.nowMs+w.between(0, 2*slotMs), nil)
	}
	stopped = online[:len(online)-w.rand.IntN(4)]
	for _, n := range stopped {
		n.crash()
		w.runUntil(w.nowMs+w.between(0, slotMs/4), nil)
	}
	w.reconnect()
	return w, stopped
}

// askingForOperators lists the nodes whose status names `validator adopt`.
func (w *world) askingForOperators() []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool {
		return !n.up() || !n.core.Status().Abstaining && !n.core.Status().Unplaced
	})
}

// replaceHomes starts the stopped nodes in new homes, one after another. Up to three also lack the chain data, so that
// one of every quorum still has its blocks.
func (w *world) replaceHomes(stopped []*node, moved func() bool) {
	for i, n := range stopped {
		var imported core.Imported
		if moved() {
			imported = n.record.Export()
		}
		if n.rehome(imported); i < 3 && w.chance(0.5) {
			n.disk, n.engine = replay(w.genesis, nil), newEngine(n)
		}
		n.start()
		w.runUntil(w.nowMs+w.between(0, 3*slotMs), nil)
	}
}

const rehomingSeeds = 150

// adoptUntilFinal adopts the keys of nodes that ask for it, one at a time, and returns how often it had to.
func (w *world) adoptUntilFinal(t *testing.T) (adoptions int) {
	t.Helper()
	for err := w.awaitNewFinality(); err != nil; err = w.awaitNewFinality() {
		asking := w.askingForOperators()
		if w.audit.broken != nil || len(asking) == 0 {
			t.Fatalf("%v, and %d nodes ask for their operators\n%s", err, len(asking), (&stage{world: w}).status())
		}
		n := asking[0]
		n.crash()
		n.unrecorded, n.disksLost = nil, n.disksLost+1
		n.start()
		adoptions++
	}
	return adoptions
}

// Operators are needed only to bring the stake that has its records to over a third, which is three nodes.
// So many stay in only a quarter of the runs, and more of those are played.
func TestAQuorumWhoseKeysMoveGoesOnByItselfBesideOverAThirdThatStayed(t *testing.T) {
	underEachVersion(t, func(t *testing.T, version ledger.Version) {
		for seed, unattended := uint64(0), 0; unattended < rehomingSeeds; seed++ {
			w, stopped := stopSome(t, version, seed)
			stayed := len(slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !n.up() }))
			if stayed == 3 {
				unattended++
			} else if seed >= rehomingSeeds {
				continue
			}
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				w.replaceHomes(stopped, func() bool { return true })
				if adoptions := w.adoptUntilFinal(t); adoptions > 3-stayed {
					t.Errorf("%d nodes stayed, and %d had to be adopted", stayed, adoptions)
				}
			})
		}
	})
}

// Under version 4 it does not matter how the records were lost.
func TestAQuorumWithLostRecordsGoesOnByItselfBesideOverAThirdThatKeptTheirs(t *testing.T) {
	joined := 0
	for seed, played := uint64(0), 0; played < rehomingSeeds/3; seed++ {
		w, stopped := stopSome(t, ledger.NewestVersion, seed)
		if len(slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !n.up() })) != 3 {
			continue
		}
		played++
		w.replaceHomes(stopped, func() bool { return false })
		if err := w.awaitNewFinality(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		joined += w.counts["votes in a waived round with no record"]
	}
	if joined == 0 {
		t.Error("the runs are void: no key joined a waived round")
	}
}

// Every round lasts longer than a validator first waits before it waives one. If every here were a waiver, none would finalize.
func TestVerySlowRoundsStillFinalize(t *testing.T) {
	w := runningWorld(t, 1, 6)
	w.weather = weather{delayMinMs: 5000, delayMaxMs: 6000}
	w.runSlots(60)
	for range 20 {
		before := w.nodes[0].choice.Finalized
		if !w.runUntil(w.nowMs+epochMs, func() bool { return w.nodes[0].choice.Finalized != before }) {
			t.Fatalf("nothing became final in an epoch: %v", w.audit.broken)
		}
	}
}

// Some keys are moved, and the rest come from backups. Only nodes that ask for it have their keys adopted, one at a time.
func TestAQuorumWithLostRecordsFinalizesOrAsksForItsOperators(t *testing.T) {
	underEachVersion(t, func(t *testing.T, version ledger.Version) {
		adoptions := 0
		for seed := range uint64(rehomingSeeds) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				w, stopped := stopSome(t, version, seed)
				w.replaceHomes(stopped, func() bool { return w.chance(0.5) })
				adoptions += w.adoptUntilFinal(t)
			})
		}
		if adoptions == 0 {
			t.Error("the runs are void: no key had to be adopted")
		}
	})
}
