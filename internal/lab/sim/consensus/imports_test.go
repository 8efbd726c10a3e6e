//go:build slow

package consensus

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// importInto starts the node's keys in a new home, from an export.
func (n *node) importInto(export core.Imported) {
	n.crash()
	n.rehome(export)
	n.boot(0, true)
}

// The chain goes on without the key, for some rounds or none. The node that then takes it is needed, and restarts.
func TestAKeyThatMovesInBesideAnotherEndsTheStallThatThisMakes(t *testing.T) {
	underEachVersion(t, func(t *testing.T, version ledger.Version) {
		for seed := range uint64(40) {
			w := runningWorldUnder(t, version, seed, 4)
			from, to := w.nodes[0], w.nodes[1]
			w.runUntil(w.nowMs+w.between(0, epochMs), nil)
			from.crash()
			w.runUntil(w.nowMs+w.between(0, 8*slotMs), nil)
			to.crash()
			to.keys, to.unrecorded, to.imported = slices.Concat(to.keys, from.keys), from.keys, from.record.Export()
			to.start()
			w.runSlots(2)
			if err := w.awaitNewFinality(); err != nil || len(to.unrecorded) > 0 {
				t.Errorf("seed %d: %v, and %d keys have no record", seed, err, len(to.unrecorded))
			}
		}
	})
}

// One export is imported again and again, each time as its last home signs, amid cuts and bad links. The audit admits no slashable vote.
func TestAnExportThatIsImportedAgainAmidFaultsSignsNothingSlashable(t *testing.T) {
	underEachVersion(t, func(t *testing.T, version ledger.Version) {
		for seed := range uint64(40) {
			w := runningWorldUnder(t, version, seed, 4)
			n := w.nodes[0]
			export := n.record.Export()
			for range 12 {
				[]func(){w.partition, w.changeWeather, w.crashOne, w.relent}[w.rand.IntN(4)]()
				if w.chance(0.3) && len(n.unrecorded) == 0 {
					export = n.record.Export()
					n.importInto(export)
				}
				n.doomed = func() { n.importInto(export) }
				w.runUntil(w.nowMs+w.between(0, 8*slotMs), nil)
				n.doomed = nil
				if w.chance(0.5) { // It alone hears all votes, and is then lost.
					w.oneWay = true
					for _, other := range w.nodes {
						other.side = min(other.host, 1)
					}
					w.nodes[1].crash()
					w.runSlots(6)
					n.importInto(export)
					w.relent()
					w.runSlots(12)
					w.nodes[1].start()
				}
			}
			w.stormOver = true
			w.runSlots(3 * epochSlots) // Until the last fault has ended.
			if err := w.awaitNewFinality(); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
	})
}

// The first nodes have a third of the stake or more. Another third is off from the moment of their exports. It returns when
// the keys' second homes are lost, and the rest is off. The third homes see just what a first import would.
func TestExportsThatAreImportedAgainBesideStakeThatSleptSignNothingAgainstThemselves(t *testing.T) {
	underEachVersion(t, func(t *testing.T, version ledger.Version) {
		for name, c := range map[string]struct {
			hosts, moved int
			fromBackup   bool
		}{"control": {3, 1, true}, "a third": {3, 1, false}, "two sixths": {6, 2, false}} {
			t.Run(name, func(t *testing.T) {
				w := runningWorldUnder(t, version, 1, c.hosts)
				moved, awake, asleep := w.nodes[:c.moved], w.nodes[c.moved:2*c.moved], w.nodes[2*c.moved:]
				exports := make([]core.Imported, c.moved)
				for _, n := range asleep {
					n.disk.sync()
					n.crash()
				}
				for i, n := range moved {
					exports[i] = n.record.Export()
					n.importInto(exports[i])
				}
				w.adoptUntilFinal(t)
				w.runSlots(10)
				for i, n := range moved {
					if awake[i].crash(); c.fromBackup {
						exports[i] = core.Imported{}
					}
					n.importInto(exports[i])
					asleep[i].start()
				}
				if w.runSlots(3 * epochSlots); w.audit.broken != nil {
					t.Error(w.audit.broken)
				}
			})
		}
	})
}
