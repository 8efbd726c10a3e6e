# Thousands of imported keys cast no vote for minutes, while `status` passed

**Who found it.** A model that tested the consensus process.

**How it showed.** 5,000 keys with 32% of the stake were moved by `validator export` and `import`. `status` said that all were voting. When another validator then stopped, nothing became final for 96 s.

**Cause.** Before it signs any vote, a node claims its keys. For each key on probation it worked out which keys it shared with the rival's record, by comparing each with each. So the work grew with the cube of their number.

**Fix.** Each rival's record is judged once, and lists of keys are compared through a set, by `bls.Among` and `bls.Without`. Those replace a dozen loops that grew with the square, in the signer, the gate and the moving of keys.
`status` and `/readyz` fail until the node's votes are being signed.

**Test.** `TestThousandsOfKeysOnProbationAreClaimedFromAnotherNode`, which takes 3 s, and did not end in the time that it was given without the fix.
