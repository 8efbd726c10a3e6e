package compactblock

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const roundTrip = 600 * time.Millisecond

// distant returns nodes with empty mempools, a round trip apart, on lines of one width.
func distant(t *testing.T, count int, bitsPerSecond uint64, prepare ...func(int, *node)) []*node {
	return distantBy(t, count, bitsPerSecond, roundTrip, prepare...)
}

func distantBy(t *testing.T, count int, bitsPerSecond uint64, roundTrip time.Duration, prepare ...func(int, *node)) []*node {
	address := func(i int) string { return fmt.Sprintf("127.0.0.1:%d", 1000+i) }
	layout := link.Layout{Nodes: map[string]int{}, BitsPerSecond: bitsPerSecond, Delays: link.Range{Min: roundTrip / 2, Max: roundTrip / 2}}
	for i := range count {
		layout.Nodes[address(i)] = i
	}
	memory := link.NewMemory(layout)
	nodes := connectedBy(t, count, timeoutDefault, func(i int, config *p2p.Config) {
		config.Listen, config.NarrowWindows = address(i), true // As in the consensus process.
		config.Sockets = memory.Plug(link.Owner{Address: netip.MustParseAddr("127.0.0.1"), Node: i, Layer: link.Consensus})
	}, append(prepare, func(_ int, n *node) { n.holds(nil) })...)
	time.Sleep(3 * roundTrip) // They list their streams.
	return nodes
}

// sent counts the transfers that some nodes have sent of the blocks that they hold.
func sent(nodes ...*node) (count int) {
	for _, n := range nodes {
		n.mu.Lock()
		for _, e := range n.cached {
			for _, a := range e.askers {
				count += a.sent
			}
		}
		n.mu.Unlock()
	}
	return count
}

// sentOf is [sent] for one block.
func sentOf(block *ledger.Block, nodes ...*node) (count int) {
	for _, n := range nodes {
		n.mu.Lock()
		if e := n.fullest(block.Header.Hash()); e != nil {
			for _, a := range e.askers {
				count += a.sent
			}
		}
		n.mu.Unlock()
	}
	return count
}

// The stream's window needs four of them to open, and questions of 512 would need 32.
func TestAFullBlockThatOnlyOnePeerHoldsComesInAFewRoundTrips(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		nodes, block := distant(t, 6, 100e6), blockOf(ledger.TransfersMax)
		nodes[0].Offer(block)
		began := time.Now()
		mustFill(t, nodes[1].begin(block, nodes[2]), block)
		if took := time.Since(began); took > 9*roundTrip {
			t.Errorf("it took %v", took)
		}
	})
}

// The line needs 12 s for the block.
func TestAReconstructionThatKeepsGainingIsNotGivenUp(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		nodes, block := distant(t, 2, 2e6), blockOf(ledger.TransfersMax)
		nodes[0].Offer(block)
		mustFill(t, nodes[1].begin(block, nodes[0]), block)
	})
}

func TestABusyLinePutsOffTheFetchOfAWholeBlockOnlyForAWhile(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		nodes, block := distant(t, 2, 2e6), blockOf(ledger.TransfersMax)
		nodes[0].Offer(block)
		finish := nodes[1].begin(block, nodes[0])
		var fill sync.WaitGroup
		defer fill.Wait()
		fill.Go(func() { mustFill(t, finish, block) })
		for _, want := range []bool{true, false} {
			if time.Sleep(yieldsFor * timeoutDefault * 3 / 5); nodes[1].Flowing(block.Header.Hash()) != want {
				t.Errorf("flowing is %t with %d transfers here", !want, nodes[1].fetched())
			}
		}
	})
}

func TestATrickleKeepsNoReconstructionGoingAndPutsOffNoFetch(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		nodes, block := distant(t, 2, 0), blockOf(ledger.TransfersMax)
		hash, began := block.Header.Hash(), time.Now()
		p2ptest.Start(t, func(ctx context.Context) error {
			for some := range slices.Chunk(block.Body.Transfers, fewMax) {
				if time.Sleep(time.Second); ctx.Err() != nil {
					break
				}
				if nodes[0].answers.Send(nodes[1].host.ID(), wire.MustMarshal(&answer{Block: hash, Transfers: some})); nodes[1].Flowing(hash) {
					t.Error("the trickle passes for a busy line")
				}
			}
			return nil
		})
		_, err := nodes[1].begin(block, nodes[0])(t.Context())
		if took := time.Since(began); !errors.Is(err, ErrIncomplete) || nodes[1].fetched() == 0 || took > (reconstructsFor+1)*timeoutDefault {
			t.Errorf("after %v and %d transfers: %v", took, nodes[1].fetched(), err)
		}
	})
}

// fillSix has a node fill six blocks that come a round trip apart. It returns which was whole first, and how many times over they were sent.
func fillSix(t *testing.T, bitsPerSecond uint64) (first int, copies float64) {
	const blocks, transfers = 6, 5000
	nodes := distant(t, 9, bitsPerSecond)
	var fills sync.WaitGroup
	filled := make(chan int, blocks)
	for i := range blocks {
		block := blockOf(transfers + i)
		for _, n := range nodes[1:] {
			n.Offer(block)
			n.mu.Lock()
			n.cached[i].keepUntil(time.Now().Add(time.Minute)) // For the count.
			n.mu.Unlock()
		}
		finish := nodes[0].begin(block, nodes[1+i])
		fills.Go(func() {
			mustFill(t, finish, block)
			filled <- i
		})
		time.Sleep(roundTrip)
	}
	fills.Wait()
	return <-filled, float64(sent(nodes...)) / (blocks * transfers)
}

func TestNoSecondCopyIsAskedForWhileAnswersAreComing(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		if _, copies := fillSix(t, 100e6); copies > 1.25 {
			t.Errorf("the blocks were sent %.2f times", copies)
		}
	})
}

// A node whose relay is late lacks a few hundred transfers of every block. On these links it could hedge two or three
// times before any answer is back.
func TestSecondRequestsThatKeepBringingCopiesStop(t *testing.T) {
	for _, trip := range []time.Duration{2 * roundTrip, 3 * roundTrip} {
		t.Run(trip.String(), func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				if copies, putOff := fillMany(t, trip); copies > 3 || !putOff {
					t.Errorf("the blocks were sent %.1f times, and the fetch of a whole one was put off: %t", copies, putOff)
				}
			})
		})
	}
}

// fillMany has a node fill small blocks that come at the chain's pace, and returns how many times over they were sent, and whether
// the line ever counted as busy.
func fillMany(t *testing.T, trip time.Duration) (copies float64, putOff bool) {
	const blocks, transfers = 40, 300
	nodes := distantBy(t, 9, 12e6, trip)
	var fills sync.WaitGroup
	var count atomic.Int64
	for i := range blocks {
		block := blockOf(transfers + i)
		for _, n := range nodes[1:] {
			n.Offer(block)
		}
		finish := nodes[0].begin(block, nodes[1+i%8])
		fills.Go(func() {
			mustFill(t, finish, block)
			time.Sleep(trip)
			count.Add(int64(sentOf(block, nodes...)))
		})
		time.Sleep(750 * time.Millisecond)
		putOff = putOff || nodes[0].Flowing(block.Header.Hash())
	}
	fills.Wait()
	return float64(count.Load()) / (blocks * (transfers + blocks/2)), putOff
}

func TestOnALineThatIsSlowerThanTheChainEveryBlockComesAndTheOldestFirst(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		if first, _ := fillSix(t, 8e6); first != 0 {
			t.Errorf("block %d came first", first)
		}
	})
}

func TestWhileOlderBlocksTakeTheLineOnlyABlockThatIsMostlyHereIsAskedFor(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		for held, want := range map[int]int{0: 0, 900: 100} {
			nodes, block := connected(t, 3, timeoutDefault), blockOf(1000)
			nodes[0].Offer(block)
			nodes[1].holds(block.Body.Transfers[:held])
			compact, shortIDs := Compact(chainID, block)
			_, _ = nodes[1].Begin(Job{
				Block: &compact, ShortIDs: shortIDs, Sender: nodes[0].host.ID(),
				Needless: func() bool { return false }, HasRoom: func(int) bool { return false },
			})(t.Context())
			if got := nodes[1].fetched(); got != want {
				t.Errorf("with %d held it fetched %d", held, got)
			}
		}
	})
}

func TestWhatIsLeftOfAQuestionIsNotSentOnceItsBlockIsNeedless(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		nodes, block := distant(t, 2, 2e6), blockOf(questionMax)
		nodes[0].Offer(block)
		compact, shortIDs := Compact(chainID, block)
		_, _ = nodes[1].Begin(Job{
			Block: &compact, ShortIDs: shortIDs, Sender: nodes[0].host.ID(), Needless: func() bool { return nodes[1].fetched() > 0 },
		})(t.Context())
		time.Sleep(2 * timeoutDefault)
		if count := sent(nodes[0]); count == 0 || count > questionMax*3/4 {
			t.Errorf("%d of %d transfers were sent", count, questionMax)
		}
	})
}

// Such a peer bans whoever sends it a larger question.
func TestAPeerThatTakesOnlyNarrowQuestionsServesAndIsServed(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		theirs, ours := blockOf(5*batchMax), blockOf(batchMax)
		n := connected(t, 1, unhurried)[0]
		host := p2ptest.New(t, p2ptest.Config(n.host))
		var got atomic.Int64
		answers := host.Stream(p2p.StreamConfig{Name: "compact-response/1", MessageBytesMax: answerBytesMax, Handle: func(_ p2p.PeerID, message []byte) error {
			var a answer
			err := wire.Unmarshal(message, &a)
			got.Add(int64(len(a.Transfers)))
			return err
		}})
		questions := host.Stream(p2p.StreamConfig{Name: "compact-request/1", MessageBytesMax: 1088, Handle: func(from p2p.PeerID, message []byte) error {
			var q question
			err, a := wire.Unmarshal(message, &q), answer{Block: theirs.Header.Hash()}
			for _, place := range q.Places {
				a.Transfers = append(a.Transfers, theirs.Body.Transfers[place])
			}
			answers.Send(from, wire.MustMarshal(&a))
			return err
		}})
		p2ptest.Start(t, host.Run)
		p2ptest.Await(t, "they are peers", func() bool { return n.narrowQuestions.ListedBy(host.ID()) && len(n.host.Peers()) == 1 })

		n.holds(nil)
		mustFill(t, n.begin(theirs, &node{host: host}), theirs)
		n.Offer(ours)
		q := question{Block: ours.Header.Hash()}
		for place := range uint16(batchMax) {
			q.Places = append(q.Places, place)
		}
		questions.Send(n.host.ID(), wire.MustMarshal(&q))
		p2ptest.Await(t, "it is served", func() bool { return got.Load() == batchMax })
	})
}
