package store

import (
	"errors"
	"iter"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Link is enough of a block to walk a chain in either layer. It must not be changed.
type Link struct {
	Header   beacon.Header
	Bytes    uint32          // Of the encoded block.
	Payloads []ledger.Header `ssz-max:"1"`
	// Blinded says that the payload's transfers are with the engine. It is stored in the table of heights.
	Blinded bool `ssz-type:"-"`
}

// WholeBytes is about the size of the block as peers send it.
func (l *Link) WholeBytes() int {
	if !l.Blinded {
		return int(l.Bytes)
	}
	const plainTransferBytes = 185
	return int(l.Bytes) + plainTransferBytes*int(min(l.Payload().Weight(), ledger.TransfersMaxEver))
}

// Payload returns the payload's header, or nil before the handoff.
func (l *Link) Payload() *ledger.Header {
	if len(l.Payloads) == 0 {
		return nil
	}
	return &l.Payloads[0]
}

// partBytes is the most of a block in one row. To flush or compact a row Pebble makes several
// copies of it, and keeps their buffers: with full blocks in one row those were half of the live heap.
const partBytes = 64 << 10

// partKeys yields the keys of a block's parts, in order.
func (l *Link) partKeys(hash wire.Hash) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for part := 0; part*partBytes < int(l.Bytes) && yield(partKey(l.Header.Height, hash, part)); {
			part++
		}
	}
}

func partKey(height uint64, hash wire.Hash, part int) []byte {
	return append(blocksTable.key(height, hash[:]...), byte(part))
}

// partWriter cuts a block's encoding into rows, straight into a batch.
type partWriter struct {
	batch  *pebble.Batch
	height uint64
	hash   wire.Hash

	parts, bytesLeft int
	row              *pebble.DeferredBatchOp
	space            []byte // What is left of the row.
}

func (w *partWriter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		if w.bytesLeft == 0 {
			return 0, errors.New("a block's encoding is longer than its size")
		}
		if len(w.space) == 0 {
			key := partKey(w.height, w.hash, w.parts)
			w.row = w.batch.SetDeferred(len(key), min(w.bytesLeft, partBytes))
			copy(w.row.Key, key)
			w.parts, w.space = w.parts+1, w.row.Value
		}
		n := copy(w.space, rest)
		if w.space, w.bytesLeft, rest = w.space[n:], w.bytesLeft-n, rest[n:]; len(w.space) == 0 {
			if err := w.row.Finish(); err != nil {
				return 0, err
			}
		}
	}
	return len(data), nil
}

func (s *Store) putBlock(batch *pebble.Batch, block *beacon.Block) (err error) {
	hash, size := block.Header.Hash(), wire.MustSize(block)
	link := Link{Header: block.Header, Bytes: uint32(size)}
	if payload := block.Payload(); payload != nil {
		link.Payloads = []ledger.Header{payload.Header}
	}
	var mark []byte
	if block.Payload().IsBlinded() {
		mark, err = []byte{1}, s.db.Extend(batch)
	}
	return errors.Join(
		err,
		wire.Write(&partWriter{batch: batch, height: block.Header.Height, hash: hash, bytesLeft: size}, block),
		batch.Set(heightsTable.key(block.Header.Height, hash[:]...), mark, nil),
		batch.Set(linksTable.named(hash[:]), wire.MustMarshal(&link), nil),
	)
}

func (s *Store) deleteBlock(batch *pebble.Batch, hash wire.Hash) (err error) {
	link := s.Link(hash)
	if link == nil {
		return nil
	}
	for key := range link.partKeys(hash) {
		err = errors.Join(err, batch.Delete(key, nil))
	}
	return errors.Join(
		err,
		batch.Delete(heightsTable.key(link.Header.Height, hash[:]...), nil),
		batch.Delete(linksTable.named(hash[:]), nil),
	)
}

// Unblind stores a payload, whose body has been checked, in place of its blinded form. It is for an engine that has lost it, or may.
func (s *Store) Unblind(hash wire.Hash, payload *ledger.Block) {
	block := s.Block(hash)
	if block == nil || block.Header.Payload != payload.Header.Hash() {
		return
	}
	s.caching.Lock() // Or a reader might join the parts of both forms.
	defer s.caching.Unlock()
	whole := block.WithPayload(payload) // It is the longer, so it overwrites every part.
	s.writeBlocks([]*beacon.Block{whole}, func(batch *pebble.Batch) error { return s.putBlock(batch, whole) })
	s.links.Remove(hash)
	s.recent.Remove(hash)
}

// forget drops deleted blocks from the caches.
func (s *Store) forget(hashes ...wire.Hash) {
	s.caching.Lock()
	defer s.caching.Unlock()
	for _, hash := range hashes {
		s.links.Remove(hash)
		s.recent.Remove(hash)
	}
}

// Link returns the link of a block, or nil if the block is not held.
func (s *Store) Link(hash wire.Hash) *Link {
	if link, ok := s.links.Get(hash); ok {
		return link
	}
	s.caching.RLock()
	defer s.caching.RUnlock()
	return s.readLink(hash)
}

// readLink requires s.caching.
func (s *Store) readLink(hash wire.Hash) *Link {
	if link, ok := s.links.Peek(hash); ok {
		return link
	}
	link := decode[Link](s, s.read(linksTable.named(hash[:])))
	if link != nil {
		link.Blinded = len(s.read(heightsTable.key(link.Header.Height, hash[:]...))) > 0
		s.links.Add(hash, link)
	}
	return link
}

// Encoded returns the bytes of a block, or nil if it is not held. Its payload may be blinded.
func (s *Store) Encoded(hash wire.Hash) []byte {
	s.caching.RLock()
	defer s.caching.RUnlock()
	link := s.readLink(hash)
	if link == nil {
		return nil
	}
	encoded := make([]byte, 0, link.Bytes)
	for key := range link.partKeys(hash) {
		part := s.read(key)
		if part == nil { // It has just been deleted.
			return nil
		}
		encoded = append(encoded, part...)
	}
	return encoded
}

// Block returns a block, which must not be changed, or nil if it is not held. Its payload may be blinded.
func (s *Store) Block(hash wire.Hash) *beacon.Block {
	if block, ok := s.recent.Peek(hash); ok {
		return block
	}
	return decode[beacon.Block](s, s.Encoded(hash))
}

// From yields the height and hash of every block from a height up, parents first.
func (s *Store) From(height uint64) iter.Seq2[uint64, wire.Hash] {
	return func(yield func(uint64, wire.Hash) bool) {
		for key := range s.rows(heightsTable, height, math.MaxUint64, rising) {
			if !yield(numberOf(key), hashOf(key)) {
				return
			}
		}
	}
}

// Oldest returns the lowest height from which the store can serve the chain.
func (s *Store) Oldest() uint64 {
	for height := range s.From(1) {
		return height
	}
	return s.FinalizedHeight() + 1
}
