# The signed network file, and its race with the handoff

## The problem

Anyone who could hand an operator a file decided where that node's mining ended, and operators heard of a new plan only by word of mouth.
Signing brings a new hazard, which a review of the plan found before it was built. The old remedy for an override that came too late was to put the
earlier file back. Once older files are refused, half the stake can be left on each side for good, and every newcomer halts on the newest file.

## What is signed

| Option | Why not |
|---|---|
| The file's bytes, with detached signatures | Two things to copy, and a change of white space breaks it |
| An SSZ structure of the settings | Each new field must be added by hand, and one that is forgotten is unsigned without anyone noticing |
| The signers in the genesis | They could never change |
| **The hash of Go's JSON for the file, with the chain id in place of the genesis** | Chosen. A new field is covered at once, which a test checks by reflection. It must be left out when empty, which a fixed name in another test guards for the top-level fields |

A change of keys needs both the old and the new, as in The Update Framework. Files are checked against the installed keys only. Following
a chain of files that were merely heard of would let a thief's change of keys shut out the real signers' rescue, with nobody having installed anything.

## Passing it on

A file with 1,500 validators is about 300 KB. Gossiping it whole would let a stranger make each node read and hash that much for nothing.
So peers send a notice of about 250 bytes with the signatures and the length, and the file is fetched only after that verifies. This also lets a program that
is too old to parse the file raise the alert.

## The race

The engine must follow a terminal block that it has refused, perhaps as a shadow block that it never stored.

| Option | Why not |
|---|---|
| One rule that is the union of all kept files | Every use of the rule changes, and with a pin among them no header is a shadow, so old-rule miners could feed the node for ever |
| Pick the kept file that allows the block | That needs the terminal block's hash, which a newcomer who knows only a later finalized payload does not have |
| Try each kept file until one does not halt | It rests on every wrong rule ending in a refusal, and not in a wait |
| **Run under a threshold equal to the certified payload's total work, and check the terminal block against the kept files when it comes** | Chosen. Every payload carries that figure, and the rest is the existing path for a change of settings |

The core keeps the installed rule for proposals and for transition blocks without a certificate. Otherwise one notarized block would win votes for all its siblings.

Wrong guesses:

- That a notarized block is there to stay. A round can notarize two blocks, so the overruling must be able to end.
- That only a settled engine needs to remember the overruling through a restart. One that has taken a run of finalized payloads, and marked none final yet,
  cannot undo them either, and would have refused to start.
- That a settled node should refuse other settings, as it used to. Then the file that lost the race could never be installed, its alert would never end,
  and the keys could not be changed afterwards.

## What it costs

Two thirds of the stake can hand off under any plan that was ever signed. A node says that it has halted from the notarization until both layers have taken
the overruling, which is one poll of 200 ms and an execution. Removing that would need the core to guess the engine's decision, and the node could not serve its head meanwhile anyway.
