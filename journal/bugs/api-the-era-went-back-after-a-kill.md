# After a kill at an era's end and a start from its checkpoint, `/v1/eras` went back an era

**How it showed.** Found by a tester of validators that come back with less than they had, on real processes. For 2 or 3 s, and for as long as finality stalled, a node that had served the era's proof said that nothing had changed. Nothing false was proved.

**Cause.** The engine did not sync an era's proof, since its consensus process sends again what is lost. One that has started from a checkpoint has that proof only later.

**Fix.** The proof is synced.

**Test.** `TestAnErasProofOutlivesAPowerCut` in `chain`.

**Cost.** One sync for each era's proof. An engine that is killed before the proof reaches it still names the earlier era until then, as it did before the kill. To count the era from the closing finalization would have given `unknown_era` for a moment at every era's end.

**Tried against it.** The tester's script, on real processes, and again by a new tester. By reading, up to 16 of these syncs share one deadline of 20 s.
