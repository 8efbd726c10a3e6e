package p2p

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

// A frame is a message preceded by its length, as four little-endian bytes.
const frameHeaderBytes = 4

// frameTrustedBytes is how much is allocated on the sender's word alone.
const frameTrustedBytes = 256 << 10

func appendFrame(buffer, message []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(message)))
	return append(buffer, message...)
}

func frameSize(header []byte) int { return int(binary.LittleEndian.Uint32(header)) }

func readFrame(from io.Reader, bytesMax int) ([]byte, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(from, header[:]); err != nil {
		return nil, err
	}
	size := frameSize(header[:])
	if size > bytesMax {
		return nil, fmt.Errorf("%w: a message of %d bytes, where the limit is %d", ErrMisbehaved, size, bytesMax)
	}
	var message []byte
	for len(message) < size {
		have := len(message)
		more := min(size-have, max(3*have, frameTrustedBytes))
		message = slices.Grow(message, more)[:have+more]
		if _, err := io.ReadFull(from, message[have:]); err != nil {
			return nil, err
		}
	}
	return message, nil
}
