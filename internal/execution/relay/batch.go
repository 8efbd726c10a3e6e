package relay

import (
	"fmt"
	"hash/maphash"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	batchTransfersMax = 1024
	batchBytesMax     = 400 << 10
)

// A batch is the protocol's one message. Its transfers stay encoded, so that a
// duplicate is never decoded and a new one is never encoded again.
type batch struct {
	// Quiet asks the receiver to send only the transfers of its own clients.
	Quiet     bool
	Transfers [][]byte `ssz-max:"1024,384"`
}

func decodeBatch(message []byte) (batch, error) {
	var b batch
	if err := wire.Unmarshal(message, &b); err != nil {
		return batch{}, fmt.Errorf("%w: %w", p2p.ErrMisbehaved, err)
	}
	return b, nil
}

const (
	// seenLasts is long enough for all copies of one flood, and is over before
	// the pool sends a transfer again: one refused at first gets a second hearing.
	seenLasts = 2 * time.Second
	seenMax   = 1 << 16
)

// seen remembers recent encodings, signature included, so that a forged copy
// cannot shut out the real one. Its hash is keyed, so nobody can aim a collision.
type seen struct {
	seed     maphash.Seed
	current  map[uint64]*arrival // Nil once the arrival has been dealt with.
	previous map[uint64]*arrival
	turnedAt time.Time
}

func newSeen() *seen {
	return &seen{seed: maphash.MakeSeed(), current: map[uint64]*arrival{}, previous: map[uint64]*arrival{}}
}

func (s *seen) key(encoded []byte) uint64 { return maphash.Bytes(s.seed, encoded) }

func (s *seen) find(key uint64) (waiting *arrival, found bool) {
	if waiting, found = s.current[key]; !found {
		waiting, found = s.previous[key]
	}
	return waiting, found
}

func (s *seen) put(key uint64, waiting *arrival) { s.current[key] = waiting }

func (s *seen) age(now time.Time) {
	elapsed := now.Sub(s.turnedAt)
	if elapsed < seenLasts && len(s.current) < seenMax {
		return
	}
	if elapsed >= 2*seenLasts {
		clear(s.current)
	}
	clear(s.previous)
	s.current, s.previous, s.turnedAt = s.previous, s.current, now
}
