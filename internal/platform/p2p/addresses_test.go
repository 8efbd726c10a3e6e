package p2p

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/record"
	"github.com/libp2p/go-libp2p/p2p/protocol/identify"
	identifypb "github.com/libp2p/go-libp2p/p2p/protocol/identify/pb"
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
		stream, err := attacker.open(t.Context(), victim.ID(), pubsub.GossipSubID_v13)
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

// libp2p keeps what a host has said of its own addresses for 15 minutes after it has gone, and identities are free.
func TestAStrangerCannotFileLongAddressesOfItsOwn(t *testing.T) {
	victim, attacker, last := newTestHost(t, nil), newTestHost(t, nil), ma.StringCast("/ip4/127.2.3.4/tcp/5")
	attacker.remember(victim.self)
	var filed []ma.Multiaddr
	// The attacker's own libp2p also says where it is, and may do so later.
	for deadline := time.Now().Add(time.Minute); !ma.Contains(filed, last); filed = victim.libp2p.Peerstore().Addrs(attacker.ID()) {
		stream, err := attacker.open(t.Context(), victim.ID(), identify.IDPush)
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("its addresses were never read (%v)", err)
		}
		for port := range 8 {
			long := ma.StringCast(fmt.Sprintf("/dns/%s.com/tcp/%d", strings.Repeat("a", 8000), port))
			_, _ = protodelim.MarshalTo(stream, &identifypb.Identify{ListenAddrs: [][]byte{long.Bytes(), last.Bytes()}})
		}
		_ = stream.CloseWrite()
		time.Sleep(200 * time.Millisecond)
	}
	if bytes := len(fmt.Sprint(filed)); bytes > 1<<10 {
		t.Errorf("it filed %d bytes of addresses", bytes)
	}
}

// libp2p resolves all of a host's names before it dials any of its addresses. So one name whose server never
// answers would make every dial time out, and anyone who refers us to hosts can supply one.
func TestHearsayDoesNotOutlastAHostsOwnAddress(t *testing.T) {
	victim, validator := newTestHost(t, nil), newTestHost(t, nil)
	victim.greet(contact{id: validator.ID(), location: ma.StringCast("/ip4/127.0.0.1/tcp/1")})
	if _, err := victim.Learn(validator.Address()); err != nil {
		t.Fatal(err)
	}
	if filed := victim.libp2p.Peerstore().Addrs(validator.ID()); len(filed) != 1 || !filed[0].Equal(validator.self.location) {
		t.Errorf("it would dial %v", filed)
	}
}
