# A node that started from a checkpoint proved nothing to a merchant whose own was older

**How it showed.** Found by the tester of the operator's tools, on real processes. A node was set up with the runbook's checkpoint. It answered `unknown_era` for that very proof, and for all before it.
Through that node `pay` ended `unknown` for a merchant who was one era behind, and `receipt checkpoint`, the remedy, failed too.

**Cause.** The checkpoint was never saved as an era proof, and nothing fetched earlier ones. That was by choice, since keys that have been paid out could forge them. But a merchant trusts no proof that does not follow from its own checkpoint.

**Fix.** Once a block has been proved from the checkpoint, the proofs up to [its own](promises-a-damaged-checkpoint.md) are fetched in the background, oldest first, and compared with what every chosen peer says. They are saved only once they lead to the checkpoint's block.
A quarrel over them neither stops the node nor bans a peer.

**Test.** `TestANodeThatStartedFromACheckpointComesToHoldEveryEraProof` and `TestEraProofsThatDoNotLeadToTheCheckpointAreNotKept` in the consensus layer's `catchup`.
`TestAnEmptyNodeStartsFromATrustedCheckpointAndNeverFromAnotherChains` took the missing proof as its sign that the node had not closed that era itself. It now reads that in the log, and requires the proof, and that the node had to go back for it.

**Cost.** Such a node now fetches, verifies and stores every era proof, as one with no checkpoint does. A restart begins that walk anew. Until it ends, a merchant with an older checkpoint needs another node.
Two thirds of an old set, once paid out, can hold it up by showing a second history. If no chosen peer showed the true one they could plant theirs, until [a later fix](promises-a-false-past-behind-a-checkpoint.md).

**Tried against it.** The tester's script, on real processes, and a forged history from the only peer that had one. To check the proofs newest first was weighed, but anybody can invent a set whose keys add up to those of the signers.
The checkpoint's header does commit to its ancestors, but only through every header between, and nodes keep the last 2,048.
