# Proof for any language, and connections that last

Python and Java could pay over HTTP, but only on a node's word. The two libraries have 12,000 lines, so a third was ruled out. `larchmont proxy` puts the Go client behind the node's own API.

A reverse proxy that checks the answers it knows would forward every new field and call unproved. So each answer is built anew, and any other call is refused. That leaves out the lists of holds and grants, which nothing proves whole,
and `order=newest` without a reference, where the client lists no fees or withdrawals. `included` becomes `pending`. A node's `bad_signature` is never passed on, since a caller would take it for leave to sign again.

Each page of a feed waits for a fresh block, and a counted account's is read from the start of its day. Keeping spans between calls was not built: the stream has neither cost. The proxy's own speed was not measured.

## Connections

A model of 3,200 nodes put handshakes at 0.3 s of the p99. A merchant pays about every six minutes. A node closed an idle connection after 90 s, and Node's `fetch` after 4 s unless an answer has `Keep-Alive`.
Now a node keeps one for ten minutes and says so. Three calls from Node, 6 s apart, made one connection. An idle one is the first to lose its room, so the longer time takes nothing from other clients.

The 0.3 s is not measured. The lab's merchants drop a connection after 20 s, but share one pool for each node. They were left as they are, since a change there would improve the figure and not the product.

`pay` keeps the node that ended its last payment in the cache folder, for five minutes. In virtual time a frozen first node costs the first run 1.75 s, and the next nothing.
