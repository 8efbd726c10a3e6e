# A shop that was opened before the beacon genesis never heard of a payment

**How it showed.** Found by the tester of the clients, on real processes. `webhooks` and the example shop were started on the mined chain. Their network file was replaced by each newer one, yet after the handoff no webhook fired.
`pay` with the old file moved the money, and said `unknown` for ever. The guide said that the handoff needs nothing from merchants.

**Cause.** The file was read once. One without validators proves nothing, and that was allowed even after the handoff.

**Fix.** `webhooks` and the shop read the file again every 5 s, until it has validators. With a file that has none, both libraries refuse to sign once every node that answers is past the handoff,
and a feed ends once every upgraded node gives finalized blocks. The guide and the runbook say that merchants need the newer file.

**Test.** `TestWebhooksTakeUpTheNetworkFileOnceItHasValidators`, `TestNothingIsSignedAfterTheHandoffWithAFileThatHasNoValidators`, `TestAFeedWhoseFileHasNoValidatorsEndsAtTheHandoff`, and their twins for the SDK and the shop. All failed before the fix.

**Cost.** The guide promises less: no tool can prove a payment without that file. After the handoff an old file no longer serves even for `--until included`. For `webhooks` the new file counts as a restart.

**Tried against it.** The tester's script again. A liar that says the handoff is over, beside an honest node, stops neither a payment nor a feed. While one node is down, a feed with an old file warns and does not end.
