# Votes of the era before could shield an offender too

**How it showed.** As with [the first decoy](review-stake-a-decoy-shields-an-offender.md), a validator voted both ways and kept its stake. This decoy brought no set. It was of the era before the finalized block's,
and was handed in while the next era's first block was not yet final. It takes an era that outlasts the withdrawal delay: a network with a short delay, or a stall of three weeks.

**Cause.** Evidence without a set counted as lasting. But those votes need their set once the next era opens, and one of their signers had been paid out.

**Fix.** Evidence has one of three terms: until a payout, until the next era, or lasting. None stands in the way of a longer one.

**Test.** `TestVotesOfTheEraBeforeThatAreAboutToLapseShieldNobody`, on one core.

**Cost.** A node may keep a third piece for an offender, and more as eras pass with none of them in a block.

**Tried against it.** A second reader handed in several pieces of each term. One of each was kept, and a block with them burned the stake: `TestAnOffenderHasOneChargeOfEachTermRelayedInAnEra`.
By reading, such a decoy can still turn away other votes of its own era, or older ones, in those seconds.
