# No hold command took what `hold list` prints

**Found by.** A model that followed the merchant's guide.

**How it showed.** Each id in the list, and its JSON, gave exit code 3.

**Cause.** The list has the hold's id, and the commands wanted that of its transfer.

**Fix.** They take both, and a listed item as a file. They look for the opening among the account's entries, so a capture keeps the hold's reference and a repeat finds its own. Once that is pruned the open holds serve, and a capture has a random reference.

**Test.** The chapter "a link asks for a hold or a split" of `TestGrantsFromTheCommandLine`.
