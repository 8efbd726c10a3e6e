# The judge of P61 asked for no waiver

**Who found it.** A model that reviewed the checks.

**How it showed.** A key that had lost its record could notarize against its own finalize in any round. That is safe only in one that over a third of the stake has waived.

**Cause.** Nothing recorded a waiver, so the judge could not ask for one.

**Fix.** The consensus process logs each round that it waives, and the judge adds up the stake of the other nodes that did so before the vote. A node counts with all its stake, though only its keys that have a record waive.
The line is not in `signatures.log`, whose readers know three kinds.

**Test.** "a key that has lost its record may notarize against its own finalize only in a round that over a third has waived before", in test/promises/judge/rules.test.js.
