package relay

import (
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

const (
	batchTransfersMax = 1024
	batchBytesMax     = 400 << 10
	lengthBytes       = 2
	// A transfer's encoding lies between these, whatever its memo.
	transferBytesMin, transferBytesMax = 160, 384
)

// A batch is the protocol's one message: a byte for Quiet, and then each transfer's
// encoding after its length, in two little-endian bytes. Seven in eight are duplicates,
// so they are neither decoded nor copied out of the message, as SSZ would have them.
type batch struct {
	// Quiet asks the receiver to send only the transfers of its own clients.
	Quiet     bool
	Transfers [][]byte
}

func (b *batch) encode() []byte {
	size := 1
	for _, encoded := range b.Transfers {
		size += lengthBytes + len(encoded)
	}
	message := make([]byte, 1, size)
	if b.Quiet {
		message[0] = 1
	}
	for _, encoded := range b.Transfers {
		message = append(binary.LittleEndian.AppendUint16(message, uint16(len(encoded))), encoded...)
	}
	return message
}

var errMalformed = fmt.Errorf("%w: a malformed batch of transfers", p2p.ErrMisbehaved)

// decodeBatch returns parts of the message itself.
func decodeBatch(message []byte) (batch, error) {
	if len(message) == 0 || message[0] > 1 {
		return batch{}, errMalformed
	}
	b := batch{Quiet: message[0] == 1, Transfers: make([][]byte, 0, min(len(message)/transferBytesMin, batchTransfersMax))}
	for rest := message[1:]; len(rest) > 0; {
		if len(rest) < lengthBytes || len(b.Transfers) == batchTransfersMax {
			return batch{}, errMalformed
		}
		size := int(binary.LittleEndian.Uint16(rest))
		if rest = rest[lengthBytes:]; size > min(len(rest), transferBytesMax) {
			return batch{}, errMalformed
		}
		b.Transfers, rest = append(b.Transfers, rest[:size:size]), rest[size:]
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
