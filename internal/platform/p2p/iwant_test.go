package p2p

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/network"
)

// A transcript is all that a host has been sent.
type transcript struct {
	mu    sync.Mutex
	bytes []byte
}

func (r *transcript) Write(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.bytes = append(r.bytes, p...)
	return len(p), nil
}

func (r *transcript) count(text string) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return bytes.Count(r.bytes, []byte(text))
}

// wanting returns gossipsub's packet that asks for a message: an id, in an IWANT, in the control field.
func wanting(message string) []byte {
	packet := []byte(messageID("blocks", sha256.Sum256([]byte(message))))
	for _, field := range []byte{1, 2, 3} {
		packet = append([]byte{field<<3 | 2, byte(len(packet))}, packet...)
	}
	return append(binary.AppendUvarint(nil, uint64(len(packet))), packet...)
}

func TestAPeerThatAsksForAGossipedMessageAgainAndAgainGetsItOnce(t *testing.T) {
	victim, attacker, heard := newTestHost(t, nil), newTestHost(t, nil), new(transcript)
	for _, name := range pubsub.GossipSubDefaultProtocols {
		attacker.libp2p.SetStreamHandler(name, func(stream network.Stream) { _, _ = io.Copy(heard, stream) })
	}
	topic, err := victim.Join(TopicConfig{Name: "blocks"})
	if err != nil {
		t.Fatal(err)
	}
	victim.table.admit(attacker.self, 0, time.Now())
	attacker.remember(victim.self)

	// A round's first message is asked for five times. Its second, asked for last, shows that all were answered.
	for round, deadline := 0, time.Now().Add(time.Minute); time.Now().Before(deadline); round++ {
		block, marker := fmt.Sprintf("block %d.", round), fmt.Sprintf("marker %d.", round)
		stream, err := attacker.open(t.Context(), victim.ID(), pubsub.GossipSubID_v13)
		if err != nil {
			t.Fatal(err)
		}
		_, _ = topic.Publish(t.Context(), []byte(block)), topic.Publish(t.Context(), []byte(marker))
		time.Sleep(100 * time.Millisecond)
		_, _ = stream.Write(append(bytes.Repeat(wanting(block), 5), wanting(marker)...))
		time.Sleep(100 * time.Millisecond << min(round, 4))
		_ = stream.Reset()
		if copies := heard.count(block); copies > 1 {
			t.Fatalf("it was sent %d copies", copies)
		} else if copies == 1 && heard.count(marker) > 0 {
			return
		}
	}
	t.Fatal("it was never sent a copy")
}
