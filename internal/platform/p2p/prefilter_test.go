package p2p

import (
	"fmt"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/fairshare"
)

func TestSmallMessagesThatAreSlowToJudgeShutOutOnlyTheirSenders(t *testing.T) {
	const name, places = "slow", 4
	topic := &Topic{
		allowances: fairshare.NewRates[PeerID](20, 100),
		count:      messageCounters{dropped: prometheus.NewCounter(prometheus.CounterOpts{Name: name})},
		backlog:    backlog{bytesOf: map[PeerID]int{}, messageBytesMin: backlogPeerBytes / places},
	}
	h := &Host{topics: map[string]*Topic{name: topic}, protected: map[PeerID]int{}}
	// send has one packet's messages stay in the judge's hands, and returns how many got there.
	send := func(from PeerID, count int) int {
		h.protected[from] = 1
		rpc := new(pubsub.RPC)
		for range count {
			topicName := name
			rpc.Publish = append(rpc.Publish, &pubsubpb.Message{Topic: &topicName, Data: []byte{1}})
		}
		_ = h.prefilter(from, rpc)
		for range rpc.Publish {
			topic.backlog.add(from, 1)
		}
		return len(rpc.Publish)
	}
	for i := range 32 {
		if got := send(PeerID(fmt.Sprint("hostile", i)), 100); got != places {
			t.Errorf("%d messages of peer %d are being judged", got, i)
		}
	}
	if send("honest", 1) != 1 {
		t.Error("an honest peer is not heard")
	}
}

// Gossipsub queues a message between the prefilter and the judge, and a peer can send many packets meanwhile.
func TestMessagesOnTheirWayToBeJudgedCountAgainstTheirSender(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		const name, places = "slow", 4
		topic := &Topic{
			allowances: fairshare.NewRates[PeerID](20, 100),
			count:      messageCounters{dropped: prometheus.NewCounter(prometheus.CounterOpts{Name: name})},
			backlog:    backlog{bytesOf: map[PeerID]int{}, messageBytesMin: backlogPeerBytes / places},
		}
		h := &Host{topics: map[string]*Topic{name: topic}, protected: map[PeerID]int{"far": 1}}
		for range 2 { // The first lot are never judged, as duplicates are not.
			passed := 0
			for range 100 {
				rpc := new(pubsub.RPC)
				rpc.Publish = []*pubsubpb.Message{{Topic: new(name), Data: []byte{1}}}
				_ = h.prefilter("far", rpc)
				passed += len(rpc.Publish)
			}
			if passed != places {
				t.Errorf("%d packets got through, want %d", passed, places)
			}
			time.Sleep(time.Second)
		}
	})
}
