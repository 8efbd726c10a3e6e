# Opening keystores took a node past its 600 MB

**Who found it.** A model that compared the documents with each other.

**How it showed.** The budget gave the consensus process 135 MB, and its unit allowed 768 more for keystores. A test showed several being opened at once.

**Cause.** Keystores with separate salts were opened three at a time, at 256 MB each.

**Fix.** They are opened one at a time.

**Test.** `TestSeparateSaltsAreStretchedOneAtATime`.

**Cost.** Such keystores take a second each, up to three times as long as before. Imported ones pay that once. A new salt that is added to a node at its fullest still passes the budget for that second.
