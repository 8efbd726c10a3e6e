# A peer could aim one node's datagrams at another

**How it showed.** A model that tested the datagrams connected to two hosts, gave each the other's ticket, and sent two datagrams under a false source address. One host then sent the other 871 KB. With the tickets not crossed it sent under 500 bytes.

**Cause.** The second host could open the first one's challenge, and so echoed the token that proves an address. Nothing tied a key to the connection on which it came.

**Fix.** The seal covers the identities of the sender and the receiver, as Noise proved them.

**Test.** `TestAPeerCannotTurnOneHostsDatagramsOnAnotherByPassingTicketsOn`, which failed before.
