# A node that was behind held up all webhooks for five minutes

**Found by** a model that tested the clients.

**How it showed.** A counted account was listed again while the first node's consensus process was dead. Another account's payment was announced 296 s late.

**Cause.** The gap was read from that node, which stopped short of the cursor. A counted feed with no entries then moves on only every five minutes.

**Fix.** `Client.CatchUp` is told where the gap ends, and takes no span that stops short of it.

**Test.** `TestANodeThatIsBehindHoldsUpNoCountedFeedThatCatchesUp`.

**Cost.** One more method in the Go library.
