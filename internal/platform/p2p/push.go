package p2p

import (
	"encoding/binary"
	"time"

	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"
	"google.golang.org/protobuf/proto"
)

// pushesMax may wait for a host that reads slowly. More are dropped.
const pushesMax = 2

// Push sends a message to some connected hosts as if they were in the topic's mesh, which gossipsub has no call for.
// Those that heed this host judge it and pass it on like any other. It does not wait, and what is lost is not sent again.
func (t *Topic) Push(to []PeerID, message []byte) {
	rpc, _ := proto.Marshal(&pubsubpb.RPC{Publish: []*pubsubpb.Message{{Topic: &t.config.Name, Data: message}}}) // No field is required.
	packet := append(binary.AppendUvarint(nil, uint64(len(rpc))), rpc...)
	for _, id := range to {
		if stream := t.host.audience.of(id); stream != nil && stream.push(packet) {
			t.count.sent.Inc()
		} else {
			t.count.dropped.Inc()
		}
	}
}

func (s *audienceStream) push(packet []byte) (begun bool) {
	if !s.greeted.Load() {
		return false
	}
	if s.pushes.Add(1) > pushesMax {
		s.pushes.Add(-1)
		return false
	}
	go func() {
		defer s.pushes.Add(-1)
		_ = s.SetWriteDeadline(time.Now().Add(requestTimeout))
		if _, err := s.Write(packet); err != nil {
			_ = s.Reset() // Half of the packet may have gone.
		}
	}()
	return true
}
