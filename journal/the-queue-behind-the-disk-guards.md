# The queue of webhooks behind the disk guards

**Problem.** The queue opened Pebble by itself. After one flipped bit in its manifest it counted 7,900 events and held 3,800, and
said nothing: Pebble takes a damaged record for the manifest's end. `disk.Open` counts commits for that reason, but an earlier fix
had copied only one of its guards.

**The obstacle.** The count needs a merger, and Pebble refuses a store whose merger has changed its name, in its options and in each table.

| Option | Verdict |
|---|---|
| Copy to a new folder, and swap names | Not built. It needs twice the disk, has three states after a crash, fails on a mount point, and has no way back |
| Copy to a subfolder | Not built. After a downgrade there would be two queues |
| Give the summing merger the default's name | Chosen. Nothing is copied |

The first release can still run on such a queue. Its merger lays the numbers end to end, so ours adds up numbers that lie so.

**A wrong guess.** Events from before the adoption belong to no counted commit. I flushed a counted commit after them, expecting that
both would be lost together. The test lost 2 of 3 events at 13 of its flips all the same: that commit came back, most likely from the
log that Pebble keeps for reuse. The store is now opened a second time, which puts the old tables in the manifest's first record.

**Cost.** `BenchmarkQueue`, 200,000 events in and out, alternately on two shared cores: 20,700, 22,700 and 29,500 a second before,
and 23,200, 22,200 and 33,900 after. That is within the noise.

**On real programs.** 8cc7da15 queued 257 events from a devnet. It, this release, and it again after this release had opened the queue, each delivered the same 257.

**The cursor file** was a store with no guard too: 345 of its 872 possible flips read as another position, and a higher digit skips blocks.
With a checksum none does. A file of the first release has none until it is next saved.

**Limit.** A queue that was damaged before its first opening by this release cannot be told from one whose events were delivered.

**Other stores.** No other opened Pebble. The archive deleted its guard row outside the count, and `DB.Delete` now counts.
`TestNoStoreBypassesTheDiskGuards` refuses `pebble.Open`, uncounted batches, and any new package that writes files by itself.
