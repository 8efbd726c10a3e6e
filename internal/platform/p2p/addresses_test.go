package p2p

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/record"
	ma "github.com/multiformats/go-multiaddr"
	"google.golang.org/protobuf/encoding/protodelim"
)

// pruning returns gossipsub's packet that leaves a mesh, and names a host with many addresses to try instead.
func pruning(t *testing.T, topic string, instead Identity) *pubsubpb.RPC {
	named := &peer.PeerRecord{PeerID: instead.PeerID()}
	for port := range 64 {
		named.Addrs = append(named.Addrs, ma.StringCast(fmt.Sprint("/udp/", port+1)))
	}
	sealed, err := record.Seal(named, instead.key())
	if err != nil {
		t.Fatal(err)
	}
	signed, err := sealed.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	return &pubsubpb.RPC{Control: &pubsubpb.ControlMessage{Prune: []*pubsubpb.ControlPrune{
		{TopicID: &topic, Peers: []*pubsubpb.PeerInfo{{PeerID: []byte(named.PeerID), SignedPeerRecord: signed}}},
	}}}
}

// libp2p stores a million addresses, and then no more. Prunes of 12 MB in all would bring that many.
func TestAStrangerCannotFileAddressesByLeavingAMesh(t *testing.T) {
	t.Parallel()
	victim, attacker, invented := newTestHost(t, nil), newTestHost(t, nil), NewIdentity()
	topic, err := victim.Join(TopicConfig{Name: "blocks"})
	if err != nil {
		t.Fatal(err)
	}
	attacker.remember(victim.self)

	// The subscription shows that the packet has been read. The attacker's own gossip can displace a stream.
	packet := pruning(t, "blocks", invented)
	packet.Subscriptions = []*pubsubpb.RPC_SubOpts{{Topicid: new("blocks"), Subscribe: new(true)}}
	for deadline := time.Now().Add(time.Minute); !slices.Contains(topic.topic.ListPeers(), attacker.ID()); {
		stream, err := attacker.open(t.Context(), victim.ID(), pubsub.GossipSubID_v11)
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("the packet was never read (%v)", err)
		}
		_, _ = protodelim.MarshalTo(stream, packet)
		time.Sleep(200 * time.Millisecond)
	}
	if filed := victim.libp2p.Peerstore().Addrs(invented.PeerID()); len(filed) > 0 {
		t.Errorf("it filed %d addresses", len(filed))
	}
}
