package receipts

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/btcsuite/btcd/btcutil/bech32"
)

// The sizes in bytes of the structures that have only one.
const (
	hashSize         = 32
	offsetSize       = 4
	keySize          = 48
	memberSize       = keySize + 8
	ledgerHeaderSize = 345
	beaconHeaderSize = 314
	statementSize    = 57
	signatureSize    = 96
)

// ErrFalse marks a proof that is wrong. Any other error only means that none could be had.
var ErrFalse = errors.New("false proof")

func falsely(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrFalse, fmt.Sprintf(format, args...))
}

var le = binary.LittleEndian

// hexBytes is a JSON string of hex digits.
type hexBytes []byte

func (b *hexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, text)
	return err
}

// address is the key inside a bech32m string.
type address [32]byte

func (a *address) UnmarshalText(text []byte) error {
	_, groups, err := bech32.Decode(string(text))
	if err != nil {
		return err
	}
	key, err := bech32.ConvertBits(groups, 5, 8, false)
	if err != nil || len(key) != len(a) {
		return fmt.Errorf("%q is not an address", text)
	}
	*a = address(key)
	return nil
}

func hash(domain string, parts ...[]byte) []byte {
	sum := sha256.Sum256(append([]byte(domain), slices.Concat(parts...)...))
	return sum[:]
}

func numbers(values ...uint64) (encoded []byte) {
	for _, value := range values {
		encoded = le.AppendUint64(encoded, value)
	}
	return encoded
}

func isZero(b []byte) bool { return bytes.Count(b, []byte{0}) == len(b) }

// variableFields returns the fields of an SSZ structure whose offsets stand at those places in its fixed part.
func variableFields(data []byte, fixedSize int, places ...int) ([][]byte, error) {
	if len(data) < fixedSize || int(le.Uint32(data[places[0]:])) != fixedSize {
		return nil, falsely("a structure does not begin with its %d fixed bytes", fixedSize)
	}
	fields, end := make([][]byte, len(places)), len(data)
	for i, place := range slices.Backward(places) {
		start := int(le.Uint32(data[place:]))
		if start > end {
			return nil, falsely("a structure's offsets fall")
		}
		fields[i], end = data[start:end], start
	}
	return fields, nil
}

func leaf(parts ...[]byte) []byte { return hash("\x00", parts...) }

// inTree reports whether a path leads from item index, of count, to the root.
func inTree(item []byte, index, count uint64, path, root []byte) bool {
	return index < count && len(path)%hashSize == 0 && bytes.Equal(rootOf(item, index, count, path), root)
}

// rootOf returns nil if the path has the wrong length. Its last hash is the half that does not hold the item.
func rootOf(item []byte, index, count uint64, path []byte) []byte {
	if count == 1 && len(path) == 0 {
		return item
	}
	if count == 1 || len(path) == 0 {
		return nil
	}
	below, other := path[:len(path)-hashSize], path[len(path)-hashSize:]
	var left, right []byte
	if split := uint64(1) << (bits.Len64(count-1) - 1); index < split {
		left, right = rootOf(item, index, split, below), other
	} else {
		left, right = other, rootOf(item, index-split, count-split, below)
	}
	if left == nil || right == nil {
		return nil
	}
	return hash("\x01", left, right)
}

type ledgerHeader []byte

func (h ledgerHeader) hash() []byte          { return hash("larchmont/header/v1", h) }
func (h ledgerHeader) height() uint64        { return le.Uint64(h[32:]) }
func (h ledgerHeader) timeMs() uint64        { return le.Uint64(h[40:]) }
func (h ledgerHeader) transferCount() uint64 { return uint64(le.Uint32(h[113:])) }
func (h ledgerHeader) outcomesRoot() []byte  { return h[117:149] }
func (h ledgerHeader) ancestorsRoot() []byte { return h[181:213] }
func (h ledgerHeader) gapCount() uint64      { return uint64(le.Uint32(h[265:])) }
func (h ledgerHeader) gapsRoot() []byte      { return h[269:301] }

type beaconHeader []byte

func (h beaconHeader) hash() []byte          { return hash("larchmont/beacon-header/v1", h) }
func (h beaconHeader) slot() uint64          { return le.Uint64(h[40:]) }
func (h beaconHeader) era() uint64           { return le.Uint64(h[48:]) }
func (h beaconHeader) round() uint64         { return le.Uint64(h[56:]) }
func (h beaconHeader) payload() []byte       { return h[144:176] }
func (h beaconHeader) nextSet() []byte       { return h[216:248] }
func (h beaconHeader) boundaryBlock() []byte { return h[248:280] }
