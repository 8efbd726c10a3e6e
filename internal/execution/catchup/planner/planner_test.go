package planner

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	blockTimeMs = 1000
	tickMs      = 100
	roundTripMs = 1200
	// lineTransfers a second are about 20 Mbit/s.
	lineTransfers = 12_000
)

// A world is one planner, the chain that it fills, and peers behind one narrow line.
type world struct {
	t       *testing.T
	planner *Planner
	view    View
	genesis ledger.Header

	mined, held map[wire.Hash]ledger.Header
	withheld    map[wire.Hash]bool // No request that needs one of these is ever answered.
	silent      map[string]bool    // Nor is any for headers that is put to these peers, but a lead's own.
	invalid     wire.Hash
	leads       Leads

	requests map[Task]*request
	ended    []Ended
	// What has been asked for, in all.
	headersAsked, transfersAsked int
}

type request struct {
	headers []ledger.Header
	dueMs   uint64
	owed    int // Transfers that are still to cross the line.
	isLeg   bool
}

func newWorld(t *testing.T) *world {
	w := &world{
		t: t, planner: New(), genesis: ledger.Header{Difficulty: 4}, requests: map[Task]*request{},
		mined: map[wire.Hash]ledger.Header{}, withheld: map[wire.Hash]bool{}, silent: map[string]bool{},
	}
	w.held = map[wire.Hash]ledger.Header{w.genesis.Hash(): w.genesis}
	w.view = View{Store: w, Terms: headers.Terms{BlockTimeMs: blockTimeMs, DueMs: math.MaxUint64}, Head: w.genesis}
	w.view.Phase = handoff.PhaseWork
	return w
}

func (w *world) Header(hash wire.Hash) (ledger.Header, bool) {
	header, held := w.held[hash]
	return header, held
}

func (w *world) Contends(*ledger.Header) bool { return true }

// mine returns the last of count new blocks.
func (w *world) mine(parent ledger.Header, count int, transfers uint32) ledger.Header {
	for range count {
		h := ledger.Header{
			Parent: parent.Hash(), Height: parent.Height + 1, TimeMs: parent.TimeMs + blockTimeMs,
			Difficulty: parent.Difficulty, TotalWork: parent.TotalWork + parent.Difficulty,
			TransferCount: transfers, Nonce: uint64(len(w.mined)) << 32,
		}
		work.Search(&h, math.MaxUint64)
		w.mined[h.Hash()], parent = h, h
	}
	return parent
}

// name has a peer name a block, in place of the last that it did.
func (w *world) name(peer, subnet string, header ledger.Header) {
	w.leads = slices.DeleteFunc(w.leads, func(l Lead) bool { return l.Claimant == peer })
	w.leads = append(w.leads, Lead{Ref: header.Ref(), Claimant: peer, Source: Source{Subnet: subnet}})
}

func (w *world) ask(task Task, wanted headers.Segment, isLeg bool) *request {
	r := &request{dueMs: w.view.NowMs + roundTripMs, isLeg: isLeg}
	for hash := wanted.Newest; len(r.headers) < int(wanted.Count); {
		header, found := w.mined[hash]
		if !found {
			break
		}
		if isLeg && w.withheld[hash] {
			r.dueMs = math.MaxUint64
		}
		r.headers, hash = append(r.headers, header), header.Parent
	}
	w.requests[task] = r
	return r
}

func (w *world) step(event Event) {
	for _, action := range w.planner.Step(&w.view, event) {
		switch a := action.(type) {
		case FetchHeaders:
			r := w.ask(a.Task, a.Segment, false)
			if w.headersAsked += len(r.headers); w.silent[a.Peer] && a.Child != nil {
				r.dueMs = math.MaxUint64
			}
		case FetchBlocks:
			r := w.ask(a.Task, a.Segment, true)
			for _, header := range r.headers {
				r.owed += int(header.TransferCount)
			}
			w.transfersAsked += r.owed
		case Import:
			defer w.take(a.Task, a.With)
		case Drop:
			delete(w.requests, a.Task)
		case Ended:
			w.ended = append(w.ended, a)
		}
	}
}

// take imports a leg. Like the real chain, it may store a block and only then find it invalid.
func (w *world) take(task Task, with []Task) {
	all := w.requests[task].headers
	for _, next := range with {
		all = slices.Concat(w.requests[next].headers, all)
	}
	for _, header := range slices.Backward(all) {
		if !w.view.has(header.Parent) {
			w.t.Fatalf("block %d was imported before its parent", header.Height)
		}
		if w.held[header.Hash()] = header; header.Hash() == w.invalid {
			w.step(w.leads)
			delete(w.held, w.invalid)
			w.step(Done{Task: task, Err: blocktree.ErrInvalid})
			return
		}
		if header.TotalWork > w.view.Head.TotalWork {
			w.view.Head, w.view.TipHeight = header, header.Height
		}
	}
	w.step(Done{Task: task})
}

// pass lets time go by. The legs that are arriving share the line evenly.
func (w *world) pass(ms uint64) {
	for range ms / tickMs {
		w.view.NowMs += tickMs
		w.step(w.leads)
		due := slices.DeleteFunc(slices.Sorted(maps.Keys(w.requests)), func(task Task) bool {
			return w.requests[task].dueMs > w.view.NowMs
		})
		for _, task := range due {
			r := w.requests[task]
			if r == nil {
				continue
			}
			if r.owed -= lineTransfers * tickMs / 1000 / len(due); r.owed <= 0 {
				r.dueMs = math.MaxUint64
				w.step(Done{Task: task, Headers: r.headers})
			}
		}
	}
}

func (w *world) wantHead(want ledger.Header) {
	w.t.Helper()
	if w.view.Head != want {
		w.t.Fatalf("the head is at height %d, not %d", w.view.Head.Height, want.Height)
	}
}

func TestANodeGainsOnAMovingHeadAndAsksForHardlyAnyBlockTwice(t *testing.T) {
	for _, c := range []struct {
		behind    int
		transfers uint32
		withinMs  uint64
	}{{12, 5000, 12_000}, {33, 1500, 15_000}, {1500, 100, 30_000}} {
		w := newWorld(t)
		head := w.mine(w.genesis, c.behind, c.transfers)
		for block := 0; w.view.Head.Height+3 < head.Height; block++ {
			// Half the peers are on a rival that will lose.
			rival := w.mine(head, 1, 1500)
			head = w.mine(head, 1, 1500)
			for peer := range 20 {
				w.name(fmt.Sprint(peer), fmt.Sprint(peer), []ledger.Header{head, rival}[peer%2])
			}
			if w.pass(1500); w.view.NowMs > c.withinMs {
				t.Fatalf("%+v: it is at height %d of %d", c, w.view.Head.Height, head.Height)
			}
		}
		exist := 0
		for _, header := range w.mined {
			exist += int(header.TransferCount)
		}
		t.Logf("%+v: %d ms, %d of %d transfers, %d headers", c, w.view.NowMs, w.transfersAsked, exist, w.headersAsked)
		if w.transfersAsked > exist+exist/10 || w.headersAsked > 4*len(w.mined)+5000 {
			t.Errorf("%+v: it asked for %d transfers of %d, and %d headers", c, w.transfersAsked, exist, w.headersAsked)
		}
	}
}

func TestAWithheldForkDoesNotStopTheRealChainThoughItIsHeavierAndSharesBlocks(t *testing.T) {
	for _, forkBlocks := range []int{2, 200} {
		w := newWorld(t)
		shared := w.mine(w.genesis, 10, 10)
		hidden := w.mine(shared, 1, 10)
		w.withheld[hidden.Hash()] = true
		w.name("attacker", "a", w.mine(hidden, forkBlocks, 10))
		w.pass(5000)
		honest := w.mine(shared, 100, 10)
		w.name("honest", "b", honest)
		w.pass(10_000)
		w.wantHead(honest)
		if overtaken := errors.Is(w.ended[0].Err, ErrOvertaken); overtaken != (forkBlocks < 100) {
			t.Errorf("a fork of %d blocks: the first pursuit ended with %v", forkBlocks, w.ended[0].Err)
		}
	}
}

func TestOnlyTheLeaderHasAWindowAndNoneIsLeftWhenItIsOver(t *testing.T) {
	w := newWorld(t)
	const forks = 5
	for fork := range forks {
		w.name(fmt.Sprint(fork), fmt.Sprint(fork), w.mine(w.genesis, 12+fork, LegTransfersMax))
	}
	w.pass(roundTripMs + 2*tickMs)
	if len(w.requests) != WindowLegs+forks-1 {
		t.Errorf("%d requests are out", len(w.requests))
	}
	w.leads = nil
	if w.pass(60_000); len(w.requests) != 0 || len(w.ended) != forks || w.view.Head.Height != 12+forks-1 {
		t.Errorf("%d requests are out, %d pursuits have ended, and the head is at %d",
			len(w.requests), len(w.ended), w.view.Head.Height)
	}
}

func TestOneLongWalkOfASubnetRunsAndKeepsItsTurnOnlyByTheWorkThatItProves(t *testing.T) {
	w := newWorld(t)
	for i := range 3 {
		peer := fmt.Sprint("staller", i)
		w.silent[peer] = true
		nowhere := ledger.Header{Height: 1 << 40, Difficulty: 16, TotalWork: 1 << 50}
		w.name(peer, "a", w.mine(nowhere, 2*firstWalkStep, 0))
	}
	if w.pass(roundTripMs + 2*tickMs); len(w.requests) != 1 {
		t.Errorf("%d long walks are running", len(w.requests))
	}
	honest := w.mine(w.genesis, 2*headers.SegmentMax, 0)
	w.name("honest", "a", honest)
	w.pass(40_000)
	w.wantHead(honest)
}

func TestStallersInSeveralSubnetsHaveOneLongWalkEachAndHoldUpNoOther(t *testing.T) {
	const subnets = 3
	w := newWorld(t)
	for i := range 2 * subnets {
		peer := fmt.Sprint("staller", i)
		w.silent[peer] = true
		nowhere := ledger.Header{Height: 1 << 40, Difficulty: 16, TotalWork: 1 << 50}
		w.name(peer, fmt.Sprint(i%subnets), w.mine(nowhere, 2*firstWalkStep, 0))
	}
	if w.pass(roundTripMs + 2*tickMs); len(w.requests) != subnets {
		t.Errorf("%d long walks are running", len(w.requests))
	}
	honest := w.mine(w.genesis, 2*headers.SegmentMax, 0)
	w.name("honest", "honest", honest)
	w.pass(40_000)
	w.wantHead(honest)
}

func TestOneSubnetsLeadsTakeOnlyItsOwnPlaces(t *testing.T) {
	w := newWorld(t)
	var last ledger.Header
	for i := range 3 * pursuitsPerSourceMax {
		last = w.mine(w.genesis, 1, 0)
		w.withheld[last.Hash()] = true
		w.name(fmt.Sprint(i), "attacker", last)
	}
	if w.pass(5000); len(w.requests) != pursuitsPerSourceMax {
		t.Errorf("%d requests are out", len(w.requests))
	}
	honest := w.mine(w.genesis, 3, 0)
	w.name("honest", "honest", honest)
	w.pass(5000)
	w.wantHead(honest)
}

// Blocks are passed on before they are executed, so one invalid block must not set honest nodes against each other.
func TestAPeerIsBannedForAnInvalidChainOnlyIfItVouchedForIt(t *testing.T) {
	for _, relayed := range []bool{false, true} {
		w := newWorld(t)
		valid := w.mine(w.genesis, 2, 0)
		invalid := w.mine(valid, 1, 0)
		w.invalid = invalid.Hash()
		w.name("peer", "a", invalid)
		w.leads[0].Relayed = relayed
		w.name("bystander", "b", valid)
		w.pass(2*roundTripMs + 3*tickMs)
		if len(w.ended) != 2 || w.ended[0].Err != nil || w.ended[0].Ban ||
			!errors.Is(w.ended[1].Err, blocktree.ErrInvalid) || w.ended[1].Ban == relayed {
			t.Errorf("relayed %t: %+v", relayed, w.ended)
		}
	}
}

func TestTheNodesOwnWalkEndsOnceItIsNoLongerWanted(t *testing.T) {
	w := newWorld(t)
	w.name("", "", w.mine(w.genesis, 1, 0))
	w.pass(tickMs)
	w.leads = nil
	if w.pass(tickMs); len(w.requests) != 0 || len(w.ended) != 1 || !errors.Is(w.ended[0].Err, ErrUnwanted) {
		t.Errorf("%d requests are out, and these have ended: %+v", len(w.requests), w.ended)
	}
}

func TestAWalkThatHasMetAWithheldChainWaitsForItOnlyAWhile(t *testing.T) {
	w := newWorld(t)
	shared := w.mine(w.genesis, 30, 0)
	hidden := w.mine(shared, 1, 0)
	w.withheld[hidden.Hash()] = true
	w.name("attacker", "a", hidden)
	w.pass(2 * roundTripMs)
	honest := w.mine(shared, 40, 0)
	w.name("honest", "b", honest)
	w.pass(stalledAfterMs + 3*roundTripMs)
	w.wantHead(honest)
}

func TestALongWalkWaitsForAChainThatIsArrivingUnlessItClaimsMoreWork(t *testing.T) {
	const blocks = 2 * headers.SegmentMax
	for more, wantWaits := range map[int]bool{0: true, 1: false} {
		w := newWorld(t)
		w.name("leader", "a", w.mine(w.genesis, blocks, 1000))
		for proved := false; !proved; proved = w.planner.leader() != nil {
			w.pass(tickMs)
		}
		w.name("walker", "b", w.mine(w.genesis, blocks+more, 1000))
		w.pass(3 * stalledAfterMs)
		if waits := w.planner.pursuits[1].walk != nil; waits != wantWaits {
			t.Errorf("with %d more blocks, it waits: %t", more, waits)
		}
	}
}

// A cheap fork needs many blocks to tie, so it must not take the window from the real chain by coming first.
func TestOfTwoChainsWithTheSameWorkTheShorterLeads(t *testing.T) {
	w := newWorld(t)
	held := w.mine(w.genesis, 100, 0)
	maps.Copy(w.held, w.mined)
	w.name("attacker", "a", w.mine(w.genesis, 200, LegTransfersMax))
	w.pass(3 * roundTripMs)
	short := w.mine(held, 100, LegTransfersMax)
	w.name("honest", "b", short)
	w.pass(3 * roundTripMs)
	if leader, _ := w.planner.Leader(); leader == nil || *leader.Tip() != short {
		t.Error("the longer fork has kept the lead")
	}
}

// A walk's pace is the work that it has shown over the time that it has taken. Work can be shown again and again,
// and it need not hang from any real block.
func TestOldWorkThatIsShownAgainAndAgainDoesNotKeepANodeFromTheRealChain(t *testing.T) {
	for _, attacked := range []bool{false, true} {
		w := newWorld(t)
		// They took as much work as 1,024 honest blocks, once.
		nowhere := ledger.Header{Height: 1 << 40, Difficulty: 16 * w.genesis.Difficulty, TotalWork: 1 << 50}
		bait := []ledger.Header{w.mine(nowhere, firstWalkStep+1, 0)}
		for len(bait) < pursuitsPerSourceMax {
			bait = append(bait, w.mine(bait[len(bait)-1], 1, 0))
		}
		w.silent["attacker"] = true
		honest := w.mine(w.genesis, 2*headers.SegmentMax, 0)
		for second := range 120 {
			if attacked {
				w.name("attacker", "a", bait[second%len(bait)])
				w.failAfter("attacker", 3000)
			}
			if second >= 5 {
				w.name("honest", "b", honest)
			}
			w.pass(1000)
		}
		if w.view.Head != honest {
			t.Errorf("attacked %t: the head is at height %d", attacked, w.view.Head.Height)
		}
	}
}

// failAfter ends the requests for headers that a peer has left unanswered for that long.
func (w *world) failAfter(peer string, ms uint64) {
	for _, q := range slices.Clone(w.planner.pursuits) {
		if q.Claimant == peer && q.walk != nil && q.asking != 0 && w.view.NowMs-q.askedAtMs >= ms {
			w.step(Done{Task: q.asking, Err: ErrUnavailable})
		}
	}
}

// Each subnet may have a long walk, but honest ones all name the same chain, whose headers must not come from each.
func TestManySubnetsThatNameAMovingHeadShareOneLongWalk(t *testing.T) {
	w := newWorld(t)
	head := w.mine(w.genesis, 20*headers.SegmentMax, 0)
	for block := 0; w.planner.leader() == nil; block++ {
		if block == 1000 {
			t.Fatal("no walk has ended")
		}
		head = w.mine(head, 1, 0)
		peer := fmt.Sprint(block % 20)
		w.name(peer, peer, head)
		for task, r := range w.requests {
			if task%3 == 0 && block%4 == 0 {
				r.dueMs += roundTripMs // So the walks overtake one another.
			}
		}
		w.pass(500)
	}
	t.Logf("%d headers were asked for, in %d ms", w.headersAsked, w.view.NowMs)
	if w.headersAsked > 3*len(w.mined)/2 {
		t.Errorf("it asked for %d headers, of %d", w.headersAsked, len(w.mined))
	}
}
