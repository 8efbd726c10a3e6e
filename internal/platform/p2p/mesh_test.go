package p2p_test

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

func joinBlocks(t *testing.T, host *p2p.Host) *p2p.Topic {
	topic, err := host.Join(p2p.TopicConfig{
		Name: "blocks", Handle: func(context.Context, p2p.PeerID, []byte) p2p.Verdict { return p2p.Accept },
	})
	if err != nil {
		t.Fatal(err)
	}
	return topic
}

// visitDeaf has a new peer that takes no gossip send the victim some packets, and leave.
func visitDeaf(t *testing.T, victim *p2p.Host, controls ...*pubsubpb.ControlMessage) {
	stranger := p2ptest.New(t, p2ptest.Config())
	defer stranger.Close()
	stranger.HearGossipOnlyBy("/nothing", new(atomic.Int64))
	stranger.Greet(victim)
	for _, control := range controls {
		time.Sleep(50 * time.Millisecond)
		stranger.SendGossipPacket(victim.ID(), &pubsubpb.RPC{Control: control})
	}
	time.Sleep(50 * time.Millisecond)
}

func grafts(count int) *pubsubpb.ControlMessage {
	return &pubsubpb.ControlMessage{Graft: slices.Repeat([]*pubsubpb.ControlGraft{{TopicID: new("blocks")}}, count)}
}

// Gossipsub refuses a graft that follows a prune, and keeps a refusal that it cannot send.
func TestPeersThatTakeNoGossipLeaveNoRefusalsBehind(t *testing.T) {
	p2ptest.SoleBubble(t, func(t *testing.T) {
		const rounds, visits = 5, 5
		victim := p2ptest.New(t, p2ptest.Config())
		joinBlocks(t, victim)
		p2ptest.Start(t, victim.Run)
		prune := &pubsubpb.ControlMessage{Prune: []*pubsubpb.ControlPrune{{TopicID: new("blocks")}}}
		heap := func() int64 {
			var stats runtime.MemStats
			runtime.GC()
			runtime.GC() // The second empties the pools.
			runtime.ReadMemStats(&stats)
			return int64(stats.HeapAlloc)
		}
		// The test itself keeps each stranger's host, so visits without grafts give the measure.
		bytesKept := func(count int) int64 {
			before := heap()
			for range visits {
				visitDeaf(t, victim, prune, grafts(count))
			}
			return (heap() - before) / visits
		}
		// What earlier tests held may be freed at any moment, so the two kinds take turns and their medians count.
		var plains, graftings []int64
		for range rounds {
			plains, graftings = append(plains, bytesKept(0)), append(graftings, bytesKept(1000))
		}
		slices.Sort(plains)
		slices.Sort(graftings)
		if plain, grafting := plains[rounds/2], graftings[rounds/2]; grafting-plain > 40<<10 {
			t.Errorf("each visit leaves %d KB, and %d KB without grafts", grafting>>10, plain>>10)
		}
	})
}

func TestPeersThatTakeNoGossipLeaveNoDeadPlacesInTheMesh(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		victim := p2ptest.New(t, p2ptest.Config())
		author := p2ptest.New(t, p2ptest.Config(victim))
		joinBlocks(t, victim)
		topic := joinBlocks(t, author)
		p2ptest.Start(t, victim.Run)
		p2ptest.Start(t, author.Run)
		for range 8 {
			visitDeaf(t, victim, grafts(1))
		}

		// The listener neither grafts nor asks, so it is sent a block only if the victim sees that its mesh has room.
		listener, heard, block := p2ptest.New(t, p2ptest.Config()), new(atomic.Int64), make([]byte, 100<<10)
		joinBlocks(t, listener)
		listener.HearGossipOnlyBy(pubsub.GossipSubID_v13, heard)
		author.Ban(listener.ID(), nil) // Or it would send the listener copies of its own.
		listener.Greet(victim)
		p2ptest.Await(t, "the listener is sent a block", func() bool {
			block = slices.Clone(block)
			block[0]++
			_ = topic.Publish(t.Context(), block)
			time.Sleep(time.Second)
			return heard.Load() > int64(len(block))
		})
	})
}

// Gossipsub asks for each id that is announced. The requests wait for a peer that reads slowly, and a short id
// takes five times its length in memory.
func TestAPeerThatAnnouncesThousandsOfIDsIsAskedForFew(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		const announced, idBytes = 3000, 2
		victim, stranger, heard := p2ptest.New(t, p2ptest.Config()), p2ptest.New(t, p2ptest.Config()), new(atomic.Int64)
		joinBlocks(t, victim)
		p2ptest.Start(t, victim.Run)
		stranger.HearGossipOnlyBy(pubsub.GossipSubID_v13, heard)
		stranger.Greet(victim)
		time.Sleep(time.Second)

		offer, before := &pubsubpb.ControlIHave{TopicID: new("blocks")}, heard.Load()
		for i := range announced {
			offer.MessageIDs = append(offer.MessageIDs, string([]byte{byte(i / 128), byte(i % 128)}))
		}
		stranger.SendGossipPacket(victim.ID(), &pubsubpb.RPC{Control: &pubsubpb.ControlMessage{Ihave: []*pubsubpb.ControlIHave{offer}}})
		p2ptest.Await(t, "it is asked", func() bool { return heard.Load() > before+100 })
		time.Sleep(100 * time.Millisecond)
		if asked := (heard.Load() - before) / (idBytes + 2); asked > announced/10 {
			t.Errorf("it was asked for about %d", asked)
		}
	})
}

// A host sends no prune to a peer whose graft is still on its way when it leaves.
func TestAHostThatLeavesATopicWithoutAPruneIsRelayedNoMore(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		p := newGossipPair(t)
		leaver, heard, block := p2ptest.New(t, p2ptest.Config()), new(atomic.Int64), make([]byte, 100<<10)
		topic := joinBlocks(t, leaver)
		leaver.HearGossipOnlyBy(pubsub.GossipSubID_v13, heard) // So it learns of no graft.
		p.author.Ban(leaver.ID(), nil)                         // Or it would send copies of its own.
		leaver.Greet(p.listener)
		isRelayed := func() bool {
			before := heard.Load()
			block = slices.Clone(block)
			block[0]++
			_ = p.spoken.Publish(t.Context(), block)
			time.Sleep(time.Second)
			return heard.Load()-before >= int64(len(block))
		}
		p2ptest.Await(t, "it is relayed a block", isRelayed)
		topic.Leave()
		p2ptest.Await(t, "it is relayed no more", func() bool { return !isRelayed() })
		if err := topic.Rejoin(); err != nil {
			t.Fatal(err)
		}
		p2ptest.Await(t, "it is relayed a block again", isRelayed)
	})
}
