package p2p_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

// A gossipPair is two peers that have joined a topic. It counts what the listener hears, and how often it loses the author.
type gossipPair struct {
	author, listener *p2p.Host
	spoken, listened *p2p.Topic
	heard, lost      atomic.Int64
}

func newGossipPair(t *testing.T) *gossipPair {
	p := &gossipPair{author: p2ptest.New(t, p2ptest.Config())}
	p.listener, p.spoken = p2ptest.New(t, p2ptest.Config(p.author)), joinBlocks(t, p.author)
	var err error
	p.listened, err = p.listener.Join(p2p.TopicConfig{Name: "blocks", Handle: func(context.Context, p2p.PeerID, []byte) p2p.Verdict {
		p.heard.Add(1)
		return p2p.Accept
	}})
	if err != nil {
		t.Fatal(err)
	}
	p.listener.WatchPeers(func(_ p2p.PeerID, joined bool) {
		if !joined {
			p.lost.Add(1)
		}
	})
	p2ptest.Start(t, p.author.Run)
	p2ptest.Start(t, p.listener.Run)
	p.awaitGossip(t)
	return p
}

func (p *gossipPair) awaitGossip(t *testing.T) {
	t.Helper()
	before := p.heard.Load()
	p2ptest.Await(t, "the listener hears a block", func() bool {
		_ = p.spoken.Publish(t.Context(), []byte(time.Now().String()))
		time.Sleep(200 * time.Millisecond)
		return p.heard.Load() > before
	})
}

// That is what the loss of one of two connections does. After one loss gossipsub has forgotten the listener's topics,
// and after five it opens no further stream.
func TestGossipResumesAfterItsStreamIsLostWhileThePeerStaysConnected(t *testing.T) {
	for _, losses := range []int{1, 5} {
		t.Run(fmt.Sprint(losses), func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				p := newGossipPair(t)
				for range losses {
					p.author.ResetGossipTo(p.listener.ID())
					time.Sleep(time.Second)
				}
				p.awaitGossip(t)
			})
		})
	}
}

func TestAPeerIsNotHungUpOnForBeingQuietOrForLeavingATopic(t *testing.T) {
	if race.Detector {
		t.Skip("it takes two minutes on the real clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		p := newGossipPair(t)
		time.Sleep(time.Minute)
		p.listened.Leave()
		if time.Sleep(time.Minute); p.lost.Load() > 0 {
			t.Errorf("it lost its peer %d times", p.lost.Load())
		}
	})
}
