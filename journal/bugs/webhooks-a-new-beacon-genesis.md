# After a new beacon genesis, `webhooks` and the shop kept the old validators

**Who found it.** A model that tested the clients.

**How it showed.** The validators left for good, and new ones made the handoff. The merchant replaced the network file at each step. A paid order was neither announced nor shipped until both programs were restarted.

**Cause.** Both watched the file only until it had a beacon genesis.

**Fix.** They watch it for as long as they run, and make a new client when its beacon genesis is another.

**Test.** `TestWebhooksTakeUpANewBeaconGenesis`, and "the shop takes up a new beacon genesis".

**Cost.** Each replaced file is parsed once, which with a very large genesis takes memory, and pauses the shop.

**What the fix broke.** A model that tested it found two faults.

- `webhooks` noted a file as seen before reading it, so one that became readable later, by `chmod`, was never taken up.
  It is now noted only after a good read, and each failure is logged. A damaged file is therefore read every five seconds.
  `TestWebhooksReadAgainANetworkFileThatTheyCouldNotRead`.
- Any other beacon genesis counted as new, so both went back to the deserted validators when an older file was put back. The shop even took another chain's.
  Both now keep what they have, and log it, if the file has a lower `sequence` or is another chain's. To go back on purpose takes a restart.
  `TestWebhooksDoNotGoBackToAnOlderNetworkFile`, and "the shop does not take up an older network file" and its twin for another chain.

A third model found that a wrong file, once in use, then kept the right one out. The shop again takes any file in place of one that lists no validators, and both messages now say to restart. That has no test.
