package sparecopy

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A file is a row of records. Each is a head, and then a block's header and its body in SSZ. A record with neither marks a
// block as final: see [markOf]. The head's numbers are big-endian, and its checksums are CRC-32C:
//
//	hash:32 header_bytes:4 body_bytes:4 checksum_of_header_and_body:4 checksum_of_head:4
const headBytes = 48

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("its checksum is wrong")
)

// A record is what a head says, and where it is.
type record struct {
	hash                             wire.Hash
	headerBytes, bodyBytes, checksum uint32

	path   string
	offset int64 // Of the header.
	// sound says that this process has written it, or has read all of it.
	sound bool
}

func (r *record) marksFinality() bool { return r.headerBytes == 0 }

// encode lays out a record in buffer. A nil header makes the mark of finality.
func encode(buffer []byte, hash wire.Hash, header *ledger.Header, body []byte) (record, []byte) {
	r, encoded := record{hash: hash, sound: true}, append(buffer[:0], make([]byte, headBytes)...)
	if header != nil {
		encoded = wire.MustAppend(encoded, header)
		r.headerBytes, r.bodyBytes = uint32(len(encoded)-headBytes), uint32(len(body))
		encoded = append(encoded, body...)
	}
	r.checksum = crc32.Checksum(encoded[headBytes:], castagnoli)
	head := append(encoded[:0], hash[:]...)
	for _, number := range []uint32{r.headerBytes, r.bodyBytes, r.checksum} {
		head = binary.BigEndian.AppendUint32(head, number)
	}
	binary.BigEndian.PutUint32(encoded[len(head):], crc32.Checksum(head, castagnoli))
	return r, encoded
}

// scan lists the records of a file, up to its end or to the first head that is torn or damaged.
func scan(file io.ReaderAt, path string) (records []record) {
	var head [headBytes]byte
	number := func(at int) uint32 { return binary.BigEndian.Uint32(head[at:]) }
	for offset := int64(0); ; {
		if n, _ := file.ReadAt(head[:], offset); n < headBytes || crc32.Checksum(head[:44], castagnoli) != number(44) {
			return records
		}
		r := record{
			hash: wire.Hash(head[:]), headerBytes: number(32), bodyBytes: number(36), checksum: number(40), path: path, offset: offset + headBytes,
		}
		size := int64(r.headerBytes) + int64(r.bodyBytes)
		if size > ledger.BlockBytesMax {
			return records
		}
		records, offset = append(records, r), r.offset+size
	}
}

func (r *record) read(file io.ReaderAt, size uint32) ([]byte, error) {
	encoded := make([]byte, size)
	_, err := io.ReadFull(io.NewSectionReader(file, r.offset, int64(size)), encoded)
	return encoded, err
}

// header needs no checksum, since it has the hash.
func (r *record) header(file io.ReaderAt) (*ledger.Header, error) {
	encoded, err := r.read(file, r.headerBytes)
	if err != nil {
		return nil, err
	}
	header := new(ledger.Header)
	if wire.Unmarshal(encoded, header) != nil || header.Hash() != r.hash {
		return nil, errDamaged
	}
	return header, nil
}

// contents returns the header and the body, still encoded.
func (r *record) contents(file io.ReaderAt) (*[]byte, error) {
	encoded, err := r.read(file, r.headerBytes+r.bodyBytes)
	if err == nil && crc32.Checksum(encoded, castagnoli) != r.checksum {
		err = errDamaged
	}
	return &encoded, err
}

func (r *record) block(file io.ReaderAt) (*ledger.Block, error) {
	encoded, err := r.contents(file)
	if err != nil {
		return nil, err
	}
	block := new(ledger.Block)
	err = errors.Join(wire.Unmarshal((*encoded)[:r.headerBytes], &block.Header), wire.Unmarshal((*encoded)[r.headerBytes:], &block.Body))
	if err == nil && block.Header.Hash() != r.hash {
		err = errDamaged
	}
	return block, err
}
