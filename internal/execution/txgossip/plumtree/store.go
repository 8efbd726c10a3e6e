package plumtree

const (
	slabTransfers = 32
	slabBytes     = 8 << 10
	// offersUsual has room for every upstream peer.
	offersUsual = 8
	sparesMax   = 1024
)

// A store spares the allocator three calls for each transfer. Transfers leave in the order in which they came, so
// those of one slab are freed together.
type store struct {
	transfers []Transfer
	bytes     []byte
	spares    [][]offer
}

// transfer copies an encoding, or one transfer would keep a whole message in memory.
func (s *store) transfer(encoded []byte) *Transfer {
	if len(s.transfers) == 0 {
		s.transfers = make([]Transfer, slabTransfers)
	}
	if len(s.bytes) < len(encoded) {
		s.bytes = make([]byte, max(len(encoded), min(slabBytes, slabTransfers*len(encoded))))
	}
	t := &shift(&s.transfers, 1)[0]
	t.Encoded = shift(&s.bytes, len(encoded))
	copy(t.Encoded, encoded)
	return t
}

func (s *store) offers() []offer {
	last := len(s.spares) - 1
	if last < 0 {
		return make([]offer, 0, offersUsual)
	}
	offers := s.spares[last]
	s.spares = s.spares[:last]
	return offers
}

func (s *store) takeBack(offers []offer) {
	if offers != nil && len(s.spares) < sparesMax {
		clear(offers)
		s.spares = append(s.spares, offers[:0])
	}
}
