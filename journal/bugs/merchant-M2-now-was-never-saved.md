# The SDK never said where `now` was

**How it showed.** A shop that followed with `saved ?? "now"` and was down at the handoff never heard of the payments mined before it. There was no error.

**Cause.** `onProgress` was first called after a finalized block. Until then there was no cursor to save, and a restart fixed a later `now`.

**Fix.** `onProgress` is awaited as soon as `now` is fixed. The guide says how to do the same in Go, with `Client.Resolve`.

**Test.** "a feed says where now is before any block is final, so that a restart loses nothing", in the SDK.

**Cost.** One more call of `onProgress`. Before the handoff that cursor is `1-0`, so a shop that restarts from it once its nodes have pruned gets `HistoryMissingError`.

**Tried against it.** Only the test. The first case was run again on real nodes, and passes.
A second reader lost `now` in the webhooks process by [a restart before any answer](review-merchant-a-restart-before-any-answer.md).
