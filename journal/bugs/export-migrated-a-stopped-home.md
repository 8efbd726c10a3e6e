# An export migrated a stopped home of the first release

**Who found it.** A model that tested the fixes.

**How it showed.** After `node export`, that release said `store has another format`, though no newer node had started.

**Cause.** The export opened the home's own store as a node does, and that had gained a migration to `engine/11`.

**Fix.** It opens the store in the format that it has. The rows of the two are the same.

**Test.** `TestAStoreThatIsOpenedForAnExportKeepsItsFormat`.

**Cost.** One or two more read-only openings of the store.
