# Two defaults of libp2p that kept healed peers apart

**Problem.** `p2p` promises to dial a lost peer every second or so. Every earlier test ran on IPv4 with `test_network`, which hid two defaults.
They were found by reading libp2p, and measured in virtual time by `redial_test.go`.

| | Worst rejoin on IPv6, of nine cuts of 10 to 30 minutes | Dials a minute | Worst wait of a peer that returns on another port |
|---|---|---|---|
| Before | 834 s | 12 | 18.7 s |
| No black-hole detector | 12.7 s, as on IPv4 | 12 | 59.2 s, a chance draw of the same fault |
| And only callers are limited | 12.7 s | 40 | 0.2 s |

The 12.7 s are a dial that hangs until its 15 s are up. Real TCP gives up after 3.

**The rate limit.** libp2p allows one connection per address in 5 s, and counts our own dials. To raise it would still let our dials use up
a peer's allowance, and to drop it would give anyone handshakes without end. So its limiter is off, and `pacedCallers` applies the same type
to calls alone. An address gets two a second, since in a one-way cut a peer's calls arrive each second and fail. That is ten times the
old rate, so a subnet now has a limit too: 24 a second, where a /24 could draw 51, and a /48 only 0.5. That cost to a node was not measured.

**Internals.** Gossipsub and yamux have no interface for three things that we need, so tests against the real libraries pin them
(`libraries_test.go`): the inspector's changes are heeded, one write is one packet, and a frame's buffer is a power of two.

**Pebble, likewise,** times its writes only if it is given no file system, so a hung sync was never logged. `reportHangs` installs that on real disks.
