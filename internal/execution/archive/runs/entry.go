package runs

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
)

// A Space keeps one kind of name apart from the other.
type Space int

// The kinds of name.
const (
	IDs Space = iota
	Accounts
	spaces
)

// An Entry says that the block at a height has a name.
type Entry struct {
	high     uint64 // With low, the name's key, whose last bit is its space.
	Height   uint64
	Value    uint64
	low      uint32
	HasValue bool
}

func (e *Entry) isID() bool { return Space(e.low&1) == IDs }

func (e *Entry) sameKey(other *Entry) bool { return e.high == other.high && e.low == other.low }

// before orders entries by key, and then by height.
func (e *Entry) before(other *Entry) bool {
	switch {
	case e.high != other.high:
		return e.high < other.high
	case e.low != other.low:
		return e.low < other.low
	}
	return e.Height < other.Height
}

// A salt is the secret under which a store hashes names.
type salt [int(spaces) * aes.BlockSize]byte

// A hasher makes keys by CBC-MAC, which is a pseudorandom function of inputs of one length.
type hasher [spaces]cipher.Block

func newHasher(secret *salt) *hasher {
	h := new(hasher)
	for i := range h {
		h[i], _ = aes.NewCipher(secret[i*aes.BlockSize:][:aes.BlockSize]) // Only a key of another length is refused.
	}
	return h
}

// entry returns a name's entry at a height, with no value. The scratch is the caller's so that it is allocated only once.
func (h *hasher) entry(space Space, name *[32]byte, height uint64, scratch *[aes.BlockSize]byte) Entry {
	*scratch = [aes.BlockSize]byte(name[:])
	h[space].Encrypt(scratch[:], scratch[:])
	subtle.XORBytes(scratch[:], scratch[:], name[aes.BlockSize:])
	h[space].Encrypt(scratch[:], scratch[:])
	low := binary.LittleEndian.Uint32(scratch[8:])<<1 | uint32(space)
	return Entry{high: binary.LittleEndian.Uint64(scratch[:]), low: low, Height: height}
}
