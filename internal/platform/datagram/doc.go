// Package datagram keeps a connection's bytes moving while its link loses packets.
//
// TCP repairs a loss in a round trip or more, and holds back all that follows meanwhile. A [Conn] is a byte stream with
// two carriers. Each byte has an offset, and the reader takes it from whichever carrier brings it first:
//
//	        ┌─ records, on the secured TCP connection ─────────┐
//	Write ──┤                                                  ├── in order, once ── Read
//	        └─ shards and Reed-Solomon parity, in datagrams ───┘
//
// It lies between Noise and yamux. So every protocol gains by it, none knows of it, and all their limits apply unchanged.
//
// # Which carrier
//
// Packets cost processor time, so a link uses TCP alone until it is seen to lose. A host sends a few probes a second, each of
// which says how much has left by TCP. If a probe arrives and those bytes do not, TCP has lost a packet, and the link is
// *protected*: what is unacknowledged, and all that follows, goes as datagrams. Gaps in their numbers keep it so. When
// two links begin to lose together, the cause is probably the host's own line, and it protects them all.
//
// TCP stays behind. It takes whatever is not acknowledged in time or exceeds the budget, and everything if the path is
// blocked, loses too much for parity, or its line is full. A loss beside a queue protects no link. Datagrams have no congestion control, and so give way to the carrier that has.
//
// # What it promises
//
//   - Read returns the bytes that were written, whatever becomes of any datagram.
//   - Datagrams are sealed with AES-GCM. Each end draws the key for what it receives, and sends it over the secured connection.
//     The seal covers both identities, so a key is of no use on any other link.
//   - A datagram counts once. One that is not authentic is never answered.
//   - Until an address has echoed a random token, it is sent only such tokens and echoes, as in QUIC (RFC 9000, section 8).
//   - All of a host's datagrams keep to one pace. What a link holds is bounded, and charged to its connection.
//
// journal/datagrams.md has the alternatives and the measurements.
package datagram
