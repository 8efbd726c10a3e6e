# A checkpoint with a damaged signature was served as its era's proof, for good

**How it showed.** Found by the tester of the fixes to era proofs, on real processes. One bit was wrong in the signature of `checkpoint.json`. The node served that proof, never got the earlier ones, and mending the file did not help.

**Cause.** [The checkpoint was stored](promises-no-era-proofs-before-the-checkpoint.md), though a node cannot check its signature. The walk through the earlier eras was then judged by that signature.

**Fix.** The file's proof is not stored until the walk has found the set to check it by. If it fails, a peer's is taken. The walk is [judged by the registry](promises-a-false-past-behind-a-checkpoint.md).
A node that started from the checkpoint's own block still showed the file's signature as that block's proof, and peers banned it for that. The block's registry holds the set that signed it, so that signature is now checked at once, and the peer's taken if it fails.

**Test.** `TestADamagedSignatureInTheCheckpointIsNeverKept` in the consensus layer's `catchup`. Its control is `TestANodeThatStartedFromACheckpointComesToHoldEveryEraProof`, which no longer asks for the file's proof before the walk ends.
`TestTheProofThatTheOperatorGaveIsKeptOnceItCanBeChecked` asks for it afterwards, though no peer has it.
`TestTheCheckpointsOwnBlockGetsAProofThatHasBeenChecked` damages the file's signature, the peer's, and both.

**Cost.** The node serves the checkpoint's era only once the walk has ended, and never if no chosen peer has the earlier proofs.

**Tried against it.** The tester's script, on real processes, and a start from the checkpoint's own block, a later one, and a later era.
The tester of this fix then did the same with a wrong bit in the header, which needs no keys to see. Such a file is now refused at the start (`TestACheckpointWhoseHeaderIsDamagedIsRefused`).
