package catchup

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Nobody is dishonest. A node is 120 blocks behind. One of its two peers has a block more than the other, and is slow with
// one answer. Each answer is the one that the real server gives.
func catchUpBesideASlowPeer(t *testing.T, late time.Duration) {
	p2ptest.Bubble(t, func(t *testing.T) {
		const headersTake, blockTakes = 100 * time.Millisecond, 20 * time.Millisecond
		network := chaintest.NewNetwork(t)
		slow := prepare(t, network.Node(nil), Config{})
		blocks := history(slow.Node, 201, 0)
		quick := prepare(t, replay(network.Node(nil), blocks[:200]), Config{})
		for e, second := range map[*engine]time.Duration{quick: headersTake, slow: late} {
			var asked atomic.Int32
			tamper(e, "headers/1", func(ctx context.Context, wanted *span) (*headerList, error) {
				if asked.Add(1) == 2 {
					await.Sleep(ctx, second)
				} else {
					await.Sleep(ctx, headersTake)
				}
				return e.honest().headers(ctx, wanted)
			})
		}
		line := make(chan struct{}, 1) // The node's own line, which carries one answer at a time, oldest blocks first.
		for _, e := range []*engine{quick, slow} {
			tamper(e, "blocks/1", func(ctx context.Context, wanted *span) (*blockList, error) {
				top, _ := e.Header(wanted.Newest)
				await.Sleep(ctx, time.Duration(top.Height)*time.Millisecond/10)
				line <- struct{}{}
				defer func() { <-line }()
				await.Sleep(ctx, time.Duration(wanted.Count)*blockTakes)
				return e.honest().blocks(ctx, wanted)
			})
		}
		victim := prepare(t, replay(network.Node(nil), blocks[:80]), Config{}, quick.startServing(), slow.startServing())
		victim.start()
		p2ptest.Await(t, "it has caught up", func() bool { return victim.Head() == chaintest.Last(blocks).Header })
	})
}

func TestASlowAnswerFromAnHonestPeerDoesNotCrashAnEngine(t *testing.T) {
	catchUpBesideASlowPeer(t, 2*time.Second)
}

func TestAnEngineCatchesUpWhenNoAnswerIsSlow(t *testing.T) {
	catchUpBesideASlowPeer(t, 100*time.Millisecond)
}

// The victim is at the head. A caller mines a parent, and 16 headers on it that are dated ahead and so cheap: under three
// blocks' work in all. It shows the headers, lets the node have the parent, and only then answers the question for it.
func showACheapFork(t *testing.T, answersLate bool) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		own := network.Node(nil)
		common := history(own, 20, 0)
		head := chaintest.Last(common)
		parent := own.Make(ledger.KindWork, head, 8*chaintest.BlockTimeMs)
		fork := []*ledger.Block{parent}
		for range 16 {
			fork = append(fork, own.Make(ledger.KindWork, chaintest.Last(fork), 8*chaintest.BlockTimeMs))
		}
		tip := chaintest.Last(fork).Header
		t.Logf("the fork cost %.1f blocks' work", float64(tip.TotalWork-head.Header.TotalWork)/float64(head.Header.Difficulty))

		var nowMs atomic.Uint64
		nowMs.Store(fork[1].Header.TimeMs) // All but the first two blocks are dated ahead.
		victim := prepare(t, replay(network.Node(nil, clockAt(&nowMs)), common), Config{})
		victim.start()

		honest, joined, answered := newServer(own.Chain), make(chan struct{}), atomic.Bool{}
		var questions, fetches atomic.Int32
		stranger(t, victim, peers.Status{Work: tip.TotalWork, LastWork: ledger.Ref{Height: 1, Hash: tip.Hash()}}, func(e *engine) {
			tamper(e, "headers/1", func(ctx context.Context, wanted *span) (*headerList, error) {
				if wanted.Newest == parent.Header.Hash() && questions.Add(1) == 1 {
					defer answered.Store(true)
					if answersLate {
						// A second identity names the parent, which the node then fetches. Gossip would do as well.
						stranger(t, victim, peers.Status{Work: parent.Header.TotalWork, LastWork: parent.Header.Ref()}, func(e *engine) {
							tamper(e, "headers/1", honest.headers)
							tamper(e, "blocks/1", func(ctx context.Context, wanted *span) (*blockList, error) {
								if wanted.Newest != parent.Header.Hash() {
									<-ctx.Done()
								}
								return honest.blocks(ctx, wanted)
							})
						})
						await.Signal(ctx, joined, 2*time.Second)
					}
				}
				return honest.headers(ctx, wanted)
			})
			tamper(e, "blocks/1", func(ctx context.Context, wanted *span) (*blockList, error) {
				if wanted.Newest != parent.Header.Hash() {
					if fetches.Add(1) == 1 {
						close(joined)
					}
					<-ctx.Done()
				}
				return honest.blocks(ctx, wanted)
			})
		})
		p2ptest.Await(t, "its question is answered", answered.Load)
		time.Sleep(time.Second) // The answer is on its way.
	})
}

func TestACallerWithThreeBlocksOfWorkDoesNotCrashAnEngineAtTheHead(t *testing.T) {
	showACheapFork(t, true)
}

func TestACheapForkThatIsShownAtOnceDoesNoHarm(t *testing.T) { showACheapFork(t, false) }
