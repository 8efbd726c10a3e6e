package rowstore

import "bytes"

// Stream gives rows piece by piece, and then nothing. A piece lasts until the next call.
type Stream func() ([]byte, error)

// StreamOf gives those pieces that are not empty.
func StreamOf(pieces ...[]byte) Stream {
	return func() (piece []byte, _ error) {
		for len(piece) == 0 && len(pieces) > 0 {
			piece, pieces = pieces[0], pieces[1:]
		}
		return piece, nil
	}
}

// merged is [Layout.Overlay] for streams.
func (l Layout) merged(older, newer Stream) Stream {
	var out, under, over []byte
	return func() (piece []byte, err error) {
		if len(under) == 0 {
			under, err = older()
		}
		if len(over) == 0 && err == nil {
			over, err = newer()
		}
		switch {
		case err != nil:
			return nil, err
		case len(under) == 0:
			piece, over = over, nil
			return piece, nil
		case len(over) == 0:
			piece, under = under, nil
			return piece, nil
		}
		// Beyond the end of either piece, its stream's next may come first.
		bound := l.lastKey(under)
		if other := l.lastKey(over); bytes.Compare(other, bound) < 0 {
			bound = other
		}
		underCut, overCut := l.through(under, bound), l.through(over, bound)
		out = l.Overlay(roomFor(out, underCut+overCut), under[:underCut], over[:overCut])
		under, over = under[underCut:], over[overCut:]
		return out, nil
	}
}

// roomFor empties a buffer. If that is too small it is replaced, with some to spare, in one step.
func roomFor(buffer []byte, bytes int) []byte {
	if cap(buffer) < bytes {
		return make([]byte, 0, bytes*3/2)
	}
	return buffer[:0]
}

// live leaves out removals, for a stream under which there is nothing that they could hide.
func (l Layout) live(all Stream) Stream {
	var out []byte
	return func() ([]byte, error) {
		for {
			piece, err := all()
			if len(piece) == 0 || err != nil {
				return nil, err
			}
			if out = l.appendLive(roomFor(out, len(piece)), piece); len(out) > 0 {
				return out, nil
			}
		}
	}
}

// take returns a copy of the first pieces, until they come to that many bytes or the stream ends.
func (s Stream) take(bytes int) (head []byte, ended bool, err error) {
	for len(head) < bytes {
		piece, err := s()
		if len(piece) == 0 || err != nil {
			return head, true, err
		}
		head = append(head, piece...)
	}
	return head, false, nil
}

// after returns the stream with some rows in front of it.
func (s Stream) after(head []byte) Stream {
	return func() (piece []byte, _ error) {
		if piece, head = head, nil; len(piece) > 0 {
			return piece, nil
		}
		return s()
	}
}

// Each visits the pieces of a stream, until that fails.
func (s Stream) Each(visit func(piece []byte) error) error {
	for {
		piece, err := s()
		if len(piece) == 0 || err != nil {
			return err
		}
		if err := visit(piece); err != nil {
			return err
		}
	}
}
