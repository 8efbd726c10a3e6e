// Package link stands between the nodes of a rehearsal and behaves like a wide,
// unreliable network. Each process dials through its own SOCKS5 proxy, so ordinary
// nodes run unchanged and nothing needs root. The dialer's proxy shapes both
// directions of a connection.
//
// It does to a byte stream what a network does to TCP. Bytes are never dropped,
// duplicated or reordered: a lost segment delays itself and all behind it, and a
// partition holds bytes until it heals or an end gives up. Congestion control is
// not imitated, so loss costs delay but no bandwidth.
//
// Where bandwidth is limited, bytes queue for the sender's line and again for the
// receiver's. Busy connections take equal turns on each, queues are bounded, and a
// full one stops the sender. A node's line is kept on its own host, so a connection to
// another host then goes through the proxies of both ends.
//
// A datagram meets the same delay, line and rules, and is gone if it is lost, cut off or would wait 100 ms for a line.
// Proxies relay them too. One to or from another host passes only the line of the node that dialled.
//
// Streams flatter a lossy link. Where nodes are [Host]s, their IP packets are carried instead, with the same delays,
// lines and rules, and the kernel's own TCP meets the loss. That needs root.
//
// A Network lives in one process. A Fleet spreads one over as many as its size needs. A Memory
// is one for nodes that share the process, and needs neither sockets nor proxies.
package link
