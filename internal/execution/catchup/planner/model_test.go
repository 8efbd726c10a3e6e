//go:build slow

package planner

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Chains of several segments, with forks. Answers come in any order, fail, or stop short at a block that was held when they
// came. Gossip and the consensus layer add blocks meanwhile, and side forks are deleted. Then the faults end.
func TestTheBestChainIsReachedInAnyOrderOfAnswers(t *testing.T) {
	w := newWorld(t)
	trunk, tips := []ledger.Header{w.genesis}, []ledger.Header(nil)
	for height := range 3300 {
		trunk = append(trunk, w.mine(trunk[height], 1, uint32(height%5*300)))
	}
	for _, fork := range [][2]int{{3, 40}, {900, 1300}, {2000, 70}, {3200, 90}, {1020, 9}} {
		tips = append(tips, w.mine(trunk[fork[0]], fork[1], 100))
	}
	best := trunk[len(trunk)-1]
	for seed := range uint64(150) {
		random, p, view := rand.New(rand.NewPCG(seed, 4)), New(), w.view
		w.held = map[wire.Hash]ledger.Header{w.genesis.Hash(): w.genesis}
		add := func(header ledger.Header) bool {
			if !view.has(header.Parent) {
				return false
			}
			if w.held[header.Hash()] = header; header.TotalWork > view.Head.TotalWork {
				view.Head, view.TipHeight = header, header.Height
			}
			return true
		}
		live, out := map[Task]headers.Segment{}, map[Task]Action{}
		step := func(event Event) {
			for _, action := range p.Step(&view, event) {
				switch a := action.(type) {
				case FetchHeaders:
					live[a.Task], out[a.Task] = a.Segment, a
				case FetchBlocks:
					live[a.Task], out[a.Task] = a.Segment, a
				case Import:
					out[a.Task] = a
				case Drop:
					if _, found := live[a.Task]; !found {
						t.Fatalf("seed %d: task %d was dropped twice", seed, a.Task)
					}
					if delete(live, a.Task); random.IntN(2) == 0 { // Otherwise its end is on its way already.
						delete(out, a.Task)
					}
				case Ended:
					if a.Ban {
						t.Fatalf("seed %d: an honest peer was banned: %v", seed, a.Err)
					}
				}
			}
		}
		leads, faultySteps, gossiped := make(Leads, 5), random.IntN(1200), 0
		for i := range leads {
			leads[i].Ref = w.genesis.Ref()
		}
		for n := 0; n <= faultySteps || view.Head != best; n++ {
			faulty := n < faultySteps
			if view.NowMs += random.Uint64N(400); n > faultySteps+5000 {
				t.Fatalf("seed %d: it is stuck at height %d", seed, view.Head.Height)
			}
			switch roll, i := random.IntN(40), random.IntN(len(leads)); {
			case !faulty:
				leads = Leads{{Ref: best.Ref(), Claimant: "honest"}}
				if seed%2 == 0 {
					leads[0].Claimant, leads[0].Final = "", &best
				}
			case roll < 3:
				header := []ledger.Header{tips[random.IntN(len(tips))], trunk[1+random.IntN(len(trunk)-1)], best}[roll]
				leads[i] = Lead{Ref: header.Ref(), Claimant: []string{"", "a", "b", "c", "d"}[i], Source: Source{Subnet: fmt.Sprint(i % 3)}}
				if i == 0 && roll > 0 && seed%2 == 0 {
					leads[i].Final = &header
				}
			case roll == 3:
				for range 1 << random.IntN(10) {
					gossiped = min(gossiped+1, len(trunk)-1)
					add(trunk[gossiped])
				}
			case roll == 4 && random.IntN(5) == 0:
				maps.DeleteFunc(w.held, func(_ wire.Hash, h ledger.Header) bool {
					return trunk[h.Height] != h && view.Head == trunk[view.Head.Height]
				})
			}
			step(leads)
			tasks := slices.Sorted(maps.Keys(out))
			if len(tasks) == 0 || faulty && random.IntN(3) > 0 {
				continue
			}
			done := Done{Task: tasks[random.IntN(len(tasks))]}
			_, isHeaders := out[done.Task].(FetchHeaders)
			imported, isImport := out[done.Task].(Import)
			delete(out, done.Task)
			short := random.IntN(2) == 0
			wanted := live[done.Task]
			for _, next := range imported.With {
				wanted = headers.Segment{Newest: live[next].Newest, Count: wanted.Count + live[next].Count}
			}
			for hash := wanted.Newest; len(done.Headers) < int(wanted.Count); {
				header, found := w.mined[hash]
				if !found || isHeaders && short && len(done.Headers) > 0 && view.has(hash) {
					break
				}
				done.Headers, hash = append(done.Headers, header), header.Parent
			}
			for _, header := range slices.Backward(done.Headers) {
				if isImport && done.Err == nil && !add(header) {
					done.Err = errors.New("its parent has been deleted")
				}
			}
			if !isImport && faulty && random.IntN(15) == 0 {
				done.Err = ErrUnavailable
			}
			if !isHeaders || done.Err != nil {
				done.Headers = nil
			}
			step(done)
		}
	}
}
