# Exported keys stayed in the home as drafts

**Who found it.** A model that tested the operator's tools.

**How it showed.** An import was killed and repeated. After `validator export`, 4 of the 50 keys were still in `keys/validators/.partial-*`.

**Cause.** A killed save leaves its drafts, and removal looked only at `*.json`.

**Fix.** Removing a key removes each draft that names it.

**Test.** `TestRemovingAKeyRemovesTheDraftsThatAKilledSaveLeftOfIt`.

**Cost.** None. Drafts of keys that were exported earlier must be deleted by hand.
