# Writing less for each transfer

**Problem.** A node wrote about 1,800 bytes for each transfer at 10,000 a second, and kept 317.

`bench import`, with 200 blocks of 10,000 and payees spread over the whole state, wrote 2,754. Pebble's own counts showed where:

| | Bytes a transfer |
|---|---|
| Pebble's log: the body, the indexes and the changed rows | 450 |
| Its flushes. A commit of 10,000 transfers counts as too large for the write buffer, so each is a flush | 270, and 170 of bodies |
| Its compactions, nearly all of the indexes by id and by account | 1,140 |
| The files of rows. Each flush rewrote all 45 MB of buckets | The rest, about 700 |

## Options

| Change | Outcome |
|---|---|
| Short segments in the index of accounts, for large blocks | Done. A segment is closed before it has been rewritten often. A search asks one more segment for each 32 large blocks, and a feed counts those against its page |
| A lower ratio between the files of buckets | Done. A bucket that the cache lacks may cost one more read |
| Short segments in the index of ids | Not built. A look-up by id alone would have to ask hundreds, or a catalogue whose keys are as random as the ids |
| Compacting level 0 at eight layers, not four | Taken back unmeasured. Reads of a store that had just restarted rose, which a test of their cost noticed |
| Both indexes as packed, sorted files of our own, merged in tiers | Not built. By arithmetic it would write 300 bytes where these write 1,000, and it needs a migration. It is the next step |

With the two that were done, a rehearsal at 10,000 a second wrote 1,618 bytes a transfer where an earlier one wrote 1,725. Both were in their first minute, before short segments can matter much. The goal of 1,300 is not met.
