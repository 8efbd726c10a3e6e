package txgossip

import (
	"bytes"
	"crypto/ed25519"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func (n *node) onlyHere(ids ...wire.Hash) bool {
	onlyHere, _ := n.pool.OnlyHere(ids)
	return slices.Contains(onlyHere, true)
}

// entrust does as the API does with a transfer that it is to call pending.
func (n *node) entrust(t *testing.T, transfer ledger.Transfer) {
	n.submit(t, transfer)
	n.pool.SeekHolders([]wire.Hash{transfer.ID(wire.Hash{})})
}

// surrounded returns a node and its peers, which have no other.
func surrounded(t *testing.T, count int) (n *node, peers []*node) {
	n = startNode(t, p2ptest.Config())
	for range count {
		peers = append(peers, startNode(t, p2ptest.Config(n.host)))
	}
	p2ptest.Await(t, "all have joined", func() bool { return len(n.host.Peers()) == count })
	time.Sleep(time.Second)
	return n, peers
}

func TestAPeerOwnsToTransfersWithinABeatOrTwoOfTheirPush(t *testing.T) {
	for _, count := range []int{1, 3000} {
		t.Run(strconv.Itoa(count), func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				n, peers := surrounded(t, 1)
				transfers, ids := backlog(count)
				for _, transfer := range transfers {
					n.entrust(t, transfer)
				}
				if time.Sleep(askAgainAfter - time.Millisecond); n.onlyHere(ids...) || peers[0].pool.Len() != count {
					t.Errorf("of %d the peer has %d, and some are only here: %t", count, peers[0].pool.Len(), n.onlyHere(ids...))
				}
			})
		})
	}
}

func TestAClientThatSendsOneTransferAfterAnotherWaitsForNoBeat(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n, _ := surrounded(t, 3)
		transfers, ids := backlog(100)
		began := time.Now()
		for i, transfer := range transfers {
			n.entrust(t, transfer)
			for onlyHere, changed := n.pool.AwaitHolders(ids[i : i+1]); onlyHere[0]; onlyHere, changed = n.pool.AwaitHolders(ids[i : i+1]) {
				<-changed
			}
		}
		if each := time.Since(began) / time.Duration(len(ids)); each > beatEvery/2 { // The clock is virtual.
			t.Errorf("each took %v", each)
		}
	})
}

func TestOtherPeersAreAskedIfTheLastHolderFallsSilent(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n, peers := surrounded(t, 2)
		transfers, ids := backlog(2)
		n.entrust(t, transfers[0])
		p2ptest.Await(t, "a peer holds the first", func() bool { return !n.onlyHere(ids[0]) })
		time.Sleep(time.Second)
		n.mu.Lock()
		last := slices.IndexFunc(peers, func(peer *node) bool { return peer.host.ID() == n.search.lastHolder })
		n.mu.Unlock()
		peers[last].isBehind.Store(true)
		n.entrust(t, transfers[1])
		if time.Sleep(time.Second); n.onlyHere(ids[1]) {
			t.Error("no other peer was asked")
		}
	})
}

func TestOnlyAPeerThatHasATransferCountsAsItsHolder(t *testing.T) {
	for name, spoil := range map[string]func(n *node, peer *miner){
		"it is behind":              func(_ *node, peer *miner) { peer.isBehind.Store(true) },
		"it sees no money":          func(_ *node, peer *miner) { peer.balance.Store(0) },
		"it would mine it and stop": func(n *node, _ *miner) { n.config.PossibleHolders = func() []p2p.PeerID { return nil } },
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				peer := newMiner(t, p2ptest.Config(), false)
				p2ptest.Start(t, peer.host.Run)
				n := startNode(t, p2ptest.Config(peer.host))
				p2ptest.Await(t, "they have met", func() bool { return len(n.host.Peers()) == 1 })
				spoil(n, peer)
				transfer, id := signed(1)
				n.entrust(t, transfer)
				if time.Sleep(2 * answerWithin); !n.onlyHere(id) {
					t.Error("it counts as held")
				}
			})
		})
	}
}

func TestAnAnswerCountsOnlyFromThePeerThatWasAsked(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n, peers := surrounded(t, 1)
		peers[0].isBehind.Store(true)
		transfer, id := signed(1)
		n.entrust(t, transfer)
		time.Sleep(beatEvery)
		n.mu.Lock()
		markers := slices.Collect(maps.Keys(n.search.questions))
		n.mu.Unlock()
		if n.takeAnswer("another", markers); len(markers) != 1 || !n.onlyHere(id) {
			t.Errorf("there are %d questions, and it is only here: %t", len(markers), n.onlyHere(id))
		}
	})
}

// slowestWait sends a transfer at each beat, calling meanwhile before each, and returns the longest wait for a holder.
func slowestWait(t *testing.T, n *node, count int, meanwhile func()) (slowest time.Duration) {
	waits := make(chan time.Duration, count)
	for i := range count {
		meanwhile()
		transfer, id := lasting(1000 + i)
		n.entrust(t, transfer)
		go func() {
			began, ids := time.Now(), []wire.Hash{id}
			for over := time.After(answerWithin); ; {
				onlyHere, changed := n.pool.AwaitHolders(ids)
				if onlyHere[0] {
					select {
					case <-changed:
						continue
					case <-over:
					}
				}
				waits <- time.Since(began)
				return
			}
		}()
		time.Sleep(beatEvery / 2)
	}
	for range count {
		slowest = max(slowest, <-waits)
	}
	return slowest
}

func TestPeersThatReadFourListsASecondAreSentNoMore(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := startNode(t, p2ptest.Config())
		for range 2 {
			host := p2ptest.New(t, p2ptest.Config(n.host))
			config := p2p.StreamConfig{Name: wantStream, MessageBytesMax: idsMax * idBytes, PerSecond: 4, Burst: 8}
			config.Handle = func(p2p.PeerID, []byte) error { return nil }
			wants := host.Stream(config)
			config.Name, config.Handle = offerStream, func(from p2p.PeerID, list []byte) error {
				wants.Send(from, list[len(list)-idBytes:]) // It lacks only the marker.
				return nil
			}
			host.Stream(config)
			p2ptest.Start(t, host.Run)
		}
		p2ptest.Await(t, "both have joined", func() bool { return len(n.host.Peers()) == 2 })
		if slowest := slowestWait(t, n, 1200, func() {}); slowest > searchLasts/2 { // The clock is virtual.
			t.Errorf("one waited for %v", slowest)
		}
	})
}

// choosyPeer joins a node, and takes only the transfers of the usual payer.
func choosyPeer(t *testing.T, n *node) *miner {
	peer := newMiner(t, p2ptest.Config(n.host), false)
	usual, _ := signed(1)
	peer.mine(ledger.Transfer{Payee: usual.Payer})
	peer.balance.Store(0)
	p2ptest.Start(t, peer.host.Run)
	p2ptest.Await(t, "it has joined", func() bool { return n.host.Connected(peer.host.ID()) })
	return peer
}

// entrustUnusual entrusts a transfer that a choosy peer refuses.
func (n *node) entrustUnusual(t *testing.T, amount int) wire.Hash {
	transfer, _ := lasting(amount)
	id := transfer.Sign(wire.Hash{}, ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize)))
	n.entrust(t, transfer)
	return id
}

func TestTransfersThatPeersRefuseHoldUpNoOthers(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := startNode(t, p2ptest.Config())
		choosyPeer(t, n)
		choosyPeer(t, n)
		var refused []wire.Hash
		for i := range 60 {
			refused = append(refused, n.entrustUnusual(t, i+1))
			time.Sleep(beatEvery / 2)
		}
		if slowest := slowestWait(t, n, 800, func() { n.pool.AwaitHolders(refused) }); slowest > searchLasts/2 || !n.onlyHere(refused...) {
			t.Errorf("one waited for %v, and some of the others are only here: %t", slowest, n.onlyHere(refused...))
		}
	})
}

func TestAPeerDoesNotOwnToATransferThatItHasAskedAnotherFor(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := startNode(t, p2ptest.Config())
		peer := choosyPeer(t, n)
		id := n.entrustUnusual(t, 1)
		peer.claim("another", []wire.Hash{id})
		if time.Sleep(searchLasts); !n.onlyHere(id) {
			t.Error("it counts as held")
		}
	})
}
