# No consent was asked before a genesis's first vote

**Who found it.** A model that tested [consent to a redrawing](../consent-to-a-redrawing.md), before any release had it.

**How it showed.** Signers could move a running node to a diluted genesis while the first was waiting for its start, and then give each side a plan.

**Cause.** A node demanded consent only if the quorum that it left was voting, and the signers choose when voting begins.

**Fix.** Until 16 slots after the start, it is enough that the roll call has heard two thirds of the stake. We first allowed a minute, and that
failed `TestNewValidatorsReplaceThoseWhoLeftAndRefundThemThoughTheyReturnMidway`, whose genesis is deserted and replaced sooner.

**Test.** `TestAQuorumThatIsWaitingForItsFirstVoteMustConsentToo`.
