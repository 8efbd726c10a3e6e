package plumtree

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
)

const (
	// MessageBytesMax fits a message with every list full.
	MessageBytesMax = headerBytes + listMax*(2*keyBytes+routeBytes) + pushBytesMax

	listMax   = 4096
	pushesMax = 1024
	// No transfer's encoding is longer, whatever its memo.
	transferBytesMax = 384
	// transactionBytesMax is for the larger kinds. A release that knows only transfers bans whoever sends one.
	transactionBytesMax = 4 << 10
	pushBytesMax        = pushesMax * (pushHeaderBytes + transferBytesMax)
	hopsMax             = 15
	extraFlag           = 0x80

	headerBytes, keyBytes, routeBytes, pushHeaderBytes = 9, 8, 5, 7
)

// ErrMalformed is returned for bytes that no honest node sends.
var ErrMalformed = errors.New("a malformed message of transfers")

// A Key names an encoding, signature included, so that a forged copy cannot shut out the real one.
// To match another's key takes 2^64 hashes, in the second before that transfer has spread.
type Key uint64

// KeyOf returns the key of an encoded transfer.
func KeyOf(encoded []byte) Key {
	sum := sha256.Sum256(encoded)
	return Key(binary.LittleEndian.Uint64(sum[:]))
}

// An Origin is a number that a node draws when it starts, and puts on the transfers that it sends first.
type Origin uint32

// A Push is a whole transfer.
type Push struct {
	Key     Key // Not sent: the receiver works it out.
	Encoded []byte
	Origin  Origin
	// Hops is how many links it had crossed to reach the sender.
	Hops uint8
	// Extra says that the next of this origin may not be pushed: this one is low-hop, or is a welcome.
	Extra bool
}

// A Route tells an upstream peer whether to push an origin's transfers, or only to announce them.
type Route struct {
	Origin Origin
	Pruned bool
}

// A Message is all that one node has to say to another.
type Message struct {
	// Quiet says that the receiver is not an upstream peer, and should send only its own clients' transfers.
	Quiet     bool
	Announced []Key
	Pulled    []Key
	Routes    []Route
	Pushes    []Push
}

// Size is the length of the encoding.
func (m *Message) Size() int {
	size := headerBytes + keyBytes*(len(m.Announced)+len(m.Pulled)) + routeBytes*len(m.Routes)
	for i := range m.Pushes {
		size += pushHeaderBytes + len(m.Pushes[i].Encoded)
	}
	return size
}

// Encode writes Quiet, the lengths of the four lists, and then the lists. Numbers are little-endian.
func (m *Message) Encode() []byte {
	le := binary.LittleEndian
	out := append(make([]byte, 0, m.Size()), flag(m.Quiet, 1))
	for _, count := range []int{len(m.Announced), len(m.Pulled), len(m.Routes), len(m.Pushes)} {
		out = le.AppendUint16(out, uint16(count))
	}
	for _, keys := range [][]Key{m.Announced, m.Pulled} {
		for _, key := range keys {
			out = le.AppendUint64(out, uint64(key))
		}
	}
	for _, route := range m.Routes {
		out = append(le.AppendUint32(out, uint32(route.Origin)), flag(route.Pruned, 1))
	}
	for _, p := range m.Pushes {
		out = append(le.AppendUint32(out, uint32(p.Origin)), p.Hops|flag(p.Extra, extraFlag))
		out = append(le.AppendUint16(out, uint16(len(p.Encoded))), p.Encoded...)
	}
	return out
}

func flag(set bool, value byte) byte {
	if set {
		return value
	}
	return 0
}

// Decode undoes Encode. The transfers are parts of data itself: half are duplicates, so they are
// neither decoded nor copied, as SSZ would have them.
func Decode(data []byte) (*Message, error) {
	if len(data) < headerBytes || data[0] > 1 {
		return nil, ErrMalformed
	}
	le := binary.LittleEndian
	count := func(list int) int { return int(le.Uint16(data[1+2*list:])) }
	announced, pulled, routes, pushes := count(0), count(1), count(2), count(3)
	rest := data[headerBytes:]
	if max(announced, pulled, routes) > listMax || pushes > pushesMax ||
		len(rest) < keyBytes*(announced+pulled)+routeBytes*routes+pushHeaderBytes*pushes {
		return nil, ErrMalformed
	}
	keys := make([]Key, announced+pulled)
	for i := range keys {
		keys[i], rest = Key(le.Uint64(rest)), rest[keyBytes:]
	}
	m := &Message{
		Quiet: data[0] == 1, Announced: keys[:announced], Pulled: keys[announced:],
		Routes: make([]Route, routes), Pushes: make([]Push, pushes),
	}
	for i := range m.Routes {
		if rest[4] > 1 {
			return nil, ErrMalformed
		}
		m.Routes[i], rest = Route{Origin(le.Uint32(rest)), rest[4] == 1}, rest[routeBytes:]
	}
	for i := range m.Pushes {
		if len(rest) < pushHeaderBytes {
			return nil, ErrMalformed
		}
		hops, size := rest[4]&^extraFlag, int(le.Uint16(rest[5:]))
		if hops > hopsMax || size > min(len(rest)-pushHeaderBytes, transactionBytesMax) {
			return nil, ErrMalformed
		}
		encoded := rest[pushHeaderBytes:][:size:size]
		m.Pushes[i] = Push{KeyOf(encoded), encoded, Origin(le.Uint32(rest)), hops, rest[4]&extraFlag != 0}
		rest = rest[pushHeaderBytes+size:]
	}
	if len(rest) > 0 {
		return nil, ErrMalformed
	}
	return m, nil
}

// cut takes from m as much as one message may carry.
func (m *Message) cut() *Message {
	pushes := 0
	for room := pushBytesMax; pushes < min(len(m.Pushes), pushesMax); pushes++ {
		if room -= pushHeaderBytes + len(m.Pushes[pushes].Encoded); room < 0 {
			break
		}
	}
	return &Message{
		Quiet: m.Quiet, Announced: shift(&m.Announced, listMax), Pulled: shift(&m.Pulled, listMax),
		Routes: shift(&m.Routes, listMax), Pushes: shift(&m.Pushes, max(pushes, 1)),
	}
}

func (m *Message) empty() bool {
	return len(m.Announced)+len(m.Pulled)+len(m.Routes)+len(m.Pushes) == 0
}

// shift removes and returns up to count items from the front of a list.
func shift[T any](list *[]T, count int) []T {
	count = min(count, len(*list))
	front := (*list)[:count:count]
	if *list = (*list)[count:]; len(*list) == 0 {
		*list = nil
	}
	return front
}
