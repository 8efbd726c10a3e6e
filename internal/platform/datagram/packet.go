package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/bits"
)

// A datagram is the receiver's name for the link, a number that is also the nonce, and a sealed packet.
const (
	// datagramBytesMax fits IPv6's least MTU, even with a proxy's header.
	datagramBytesMax = 1200
	nameBytes        = 8
	clearBytes       = nameBytes + 8
	tagBytes         = 16
	keyBytes         = 32

	// headerBytes is a packet's kind, flags, clock, acknowledgement and gap.
	headerBytes = 1 + 1 + 4 + 8 + 4
	// placeBytes is a shard's group, index and count.
	placeBytes    = 2 + 1 + 1
	shardBytesMax = datagramBytesMax - clearBytes - tagBytes - headerBytes - placeBytes
)

// The kinds of packet.
const (
	probeKind = iota
	pathKind
	shardKind
)

// A packet's flags say how its sender finds the link.
const (
	losingFlag = 1 << iota
	queuedFlag
	swampedFlag // It loses more datagrams than parity makes up for.
)

type packet struct {
	kind, flags uint8
	clockMs     uint32
	// acked is how many of the stream's bytes the sender of the packet has, without a gap. If it has later ones, gap is how many lie between.
	acked uint64
	gap   uint32

	departed        uint64 // In a probe: the bytes before this offset have left by TCP, or are acknowledged.
	brought         uint64 // In a probe: the end of the last record that has come.
	challenge, echo uint64 // In a test of the path. Zero is none.
	shard           shard
}

func (p *packet) appendTo(b []byte) []byte {
	order := binary.LittleEndian
	b = order.AppendUint32(append(b, p.kind, p.flags), p.clockMs)
	b = order.AppendUint32(order.AppendUint64(b, p.acked), p.gap)
	switch p.kind {
	case probeKind:
		return order.AppendUint64(order.AppendUint64(b, p.departed), p.brought)
	case pathKind:
		return order.AppendUint64(order.AppendUint64(b, p.challenge), p.echo)
	}
	return append(append(order.AppendUint16(b, p.shard.group), p.shard.index, p.shard.count), p.shard.bytes...)
}

// parsePacket returns a packet that shares b's memory.
func parsePacket(b []byte) (p packet, valid bool) {
	if len(b) < headerBytes {
		return p, false
	}
	order, body := binary.LittleEndian, b[headerBytes:]
	p = packet{kind: b[0], flags: b[1], clockMs: order.Uint32(b[2:]), acked: order.Uint64(b[6:]), gap: order.Uint32(b[14:])}
	switch {
	case p.kind == probeKind && len(body) == 16:
		p.departed, p.brought = order.Uint64(body), order.Uint64(body[8:])
	case p.kind == pathKind && len(body) == 16:
		p.challenge, p.echo = order.Uint64(body), order.Uint64(body[8:])
	case p.kind == shardKind && len(body) > placeBytes:
		p.shard = shard{group: order.Uint16(body), index: body[2], count: body[3], bytes: body[placeBytes:]}
		return p, p.shard.isValid()
	default:
		return p, false
	}
	return p, true
}

// A ticket lets its holder send datagrams on a link. Each end makes one, and sends it as its first bytes on TCP.
type ticket [nameBytes + keyBytes]byte

// A seal is one direction of a link.
type seal struct {
	name uint64
	aead cipher.AEAD
	// ends names the sender and the receiver. Without it a peer could give two hosts each other's ticket, and each would echo the other's token.
	ends []byte
	// newest is the highest number that has been sealed, or opened. The first is 1.
	newest uint64
	opened uint64 // Bit i is for the number newest-i. Older ones are refused.
	nonce  [12]byte
}

func newSeal(t *ticket, from, to string) *seal {
	block, _ := aes.NewCipher(t[nameBytes:]) // The key has the right size,
	aead, _ := cipher.NewGCM(block)          // and so has the block.
	return &seal{name: binary.LittleEndian.Uint64(t[:]), aead: aead, ends: []byte(from + to)}
}

// lostLately is how many of the last 64 datagrams have not come.
func (s *seal) lostLately() int { return int(min(s.newest, 64)) - bits.OnesCount64(s.opened) }

// close appends a datagram to b.
func (s *seal) close(b []byte, p *packet) []byte {
	s.newest++
	binary.LittleEndian.PutUint64(s.nonce[:], s.newest)
	b = append(binary.LittleEndian.AppendUint64(b, s.name), s.nonce[:8]...)
	return s.aead.Seal(b, s.nonce[:], p.appendTo(b)[len(b):], s.ends)
}

// open returns a packet in new memory, or nil for a forgery or a replay. ahead is 1 for the datagram that was expected,
// more after a gap, and 0 for one that was overtaken.
func (s *seal) open(datagram []byte) (_ []byte, ahead uint64) {
	number := binary.LittleEndian.Uint64(datagram[nameBytes:])
	if age := s.newest - number; number <= s.newest && (age >= 64 || s.opened>>age&1 == 1) {
		return nil, 0
	}
	copy(s.nonce[:], datagram[nameBytes:clearBytes])
	plain, err := s.aead.Open(nil, s.nonce[:], datagram[clearBytes:], s.ends)
	if err != nil {
		return nil, 0
	}
	if number > s.newest {
		ahead, s.newest = number-s.newest, number
	}
	s.opened = s.opened<<ahead | 1<<(s.newest-number)
	return plain, ahead
}
