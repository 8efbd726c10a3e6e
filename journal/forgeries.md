# Every check is handed a forgery

The audit planted 38 bugs by hand, and 13 passed `go test ./...`. The verifiers had good tests. Their callers had none: a test of
`Verifier.Vote` cannot notice that `Driver.Certified` has stopped using it. So the `forgery_test.go` files go in by each door
(gossip, a filled block, a range, a checkpoint, a peer's batch, the engine as it is wired), and most then offer the genuine
article, to show that the refusal was for the forgery.

To find the doors that the audit had not tried, each of some 70 calls that verify a signature, proof, quorum or body was made to
succeed in turn, through `go test -overlay`, and its package's tests were run. Fourteen went unnoticed. Eleven now have tests, among them
the checkpoint's block, a backfilled body, a client's batch and the driver's memory of deposit proofs. Three are left:

- the consensus syncer's question whether its own keys are a quorum, which only shortens a survey;
- `SignedBy` on the receipt verifier's key cache, which is there to fill an interface;
- the Go client's check of a transfer that its own caller has signed.

Coverage would have shown none of them, since every one of those lines ran.
