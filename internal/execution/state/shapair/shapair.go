// Package shapair computes SHA-256 of two short messages at once.
//
// Each round of one hash waits for the last, which leaves the processor's SHA unit half idle. The rounds of a second
// hash fit in the gaps. Without the SHA instructions, or under the build tag purego, it calls crypto/sha256 twice.
package shapair

import (
	"crypto/sha256"
	"encoding/binary"
)

//go:generate go run -C _asm . -out ../shapair_amd64.s -pkg shapair

// A Message has 56 to 119 bytes, which its padding brings to two blocks.
type Message [2 * sha256.BlockSize]byte

const lengthAt = len(Message{}) - 8

// Pad ends a message of that length. The bytes after it must be zero.
func (m *Message) Pad(length int) {
	if length < lengthAt-sha256.BlockSize || length >= lengthAt {
		panic("shapair: the message does not take two blocks")
	}
	m[length] = 0x80
	binary.BigEndian.PutUint64(m[lengthAt:], 8*uint64(length))
}

// Sum hashes two messages that have been padded.
func Sum(sums *[2][sha256.Size]byte, messages *[2]Message) { sum(sums, messages) }

func sumPortably(sums *[2][sha256.Size]byte, messages *[2]Message) {
	for i := range messages {
		m := &messages[i]
		sums[i] = sha256.Sum256(m[:binary.BigEndian.Uint64(m[lengthAt:])/8])
	}
}
