package datagram

import "time"

const TicketBytes = len(ticket{})

// Feigner makes the datagrams of a peer that holds a ticket, and claims that the link loses.
func Feigner(theirs []byte, link Link) func() []byte {
	s := newSeal((*ticket)(theirs), link.Own, link.Far)
	return func() []byte {
		defer func() { s.newest += 4 }()
		return s.close(nil, &packet{kind: probeKind, flags: losingFlag, clockMs: uint32(time.Now().UnixMilli())})
	}
}

// IsStalled reports whether TCP has yet to bring some of what it has taken. Nothing may have been written for a while.
func IsStalled(from, to *Conn) bool {
	from.mu.Lock()
	taken := from.tcpAt
	from.mu.Unlock()
	to.mu.Lock()
	defer to.mu.Unlock()
	return to.brought < taken
}
