# After a new beacon genesis, `webhooks` and the shop kept the old validators

**Who found it.** A model that tested the clients.

**How it showed.** The validators left for good, and new ones made the handoff. The merchant replaced the network file at each step. A paid order was neither announced nor shipped until both programs were restarted.

**Cause.** Both watched the file only until it had a beacon genesis.

**Fix.** They watch it for as long as they run, and make a new client when its beacon genesis is another.

**Test.** `TestWebhooksTakeUpANewBeaconGenesis`, and "the shop takes up a new beacon genesis".

**Cost.** Each replaced file is parsed once, which with a very large genesis takes memory, and pauses the shop.
