# Both stores are checked before either part starts

**Problem.** On an upgrade from 6055af6 the engine migrated its store, and consensus then refused its own. Neither release could run the
home. The refusal advised deleting `consensus/`, and a network that did so everywhere finalized a second beacon chain.

| Option | Verdict |
|---|---|
| Check in `larchmont node` | systemd starts each part by itself |
| A file in the home that names both formats | Existing homes lack it, and a restored store would make it false |
| Migrate only on a command | One more step on every upgrade |
| Each part reads both stores' formats | Chosen |

The other store may be in use. So the check takes no lock, which would make its owner fail to start, and ignores every error but a format's,
since a file may go while it reads. It can therefore miss a bad format in a store that is busy or damaged. The engine's unit now shows it
`consensus/` read-only, where that was hidden. No key is in there. On a small, running devnet the check added 7 to 8 ms to a start, in three runs.

A refusal for the format now says not to delete. Corruption still advises deleting, since it strikes one node and not all on one day.

The migrations from engine/7, 8 and 9 are gone, as no release wrote those. The search for another merger's name stays: without it a very old
store would be called corrupt, and its operator told to delete it. The test that cuts the power at each write moved to `disk`, on a migration of its own.
