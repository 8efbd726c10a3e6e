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
}

// Payload returns the payload's header, or nil before the handoff.
func (l *Link) Payload() *ledger.Header {
	if len(l.Payloads) == 0 {
		return nil
	}
	return &l.Payloads[0]
}

func putBlock(batch *pebble.Batch, block *beacon.Block) error {
	hash, encoded := block.Header.Hash(), wire.MustMarshal(block)
	link := Link{Header: block.Header, Bytes: uint32(len(encoded))}
	if payload := block.Payload(); payload != nil {
		link.Payloads = []ledger.Header{payload.Header}
	}
	return errors.Join(
		batch.Set(blocksTable.key(block.Header.Height, hash[:]...), encoded, nil),
		batch.Set(heightsTable.key(block.Header.Height, hash[:]...), nil, nil),
		batch.Set(linksTable.named(hash[:]), wire.MustMarshal(&link), nil),
	)
}

func (s *Store) deleteBlock(batch *pebble.Batch, hash wire.Hash) error {
	link := s.Link(hash)
	if link == nil {
		return nil
	}
	return errors.Join(
		batch.Delete(blocksTable.key(link.Header.Height, hash[:]...), nil),
		batch.Delete(heightsTable.key(link.Header.Height, hash[:]...), nil),
		batch.Delete(linksTable.named(hash[:]), nil),
	)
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
	link := decode[Link](s, s.read(linksTable.named(hash[:])))
	if link != nil {
		s.links.Add(hash, link)
	}
	return link
}

// Encoded returns the bytes of a block, or nil if it is not held.
func (s *Store) Encoded(hash wire.Hash) []byte {
	link := s.Link(hash)
	if link == nil {
		return nil
	}
	return s.read(blocksTable.key(link.Header.Height, hash[:]...))
}

// Block returns a block, which must not be changed, or nil if it is not held.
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
