# A hostile review of the engine

The execution layer, the handoff rules, the store and the network were read by someone who had written none of them,
as a miner, a proposer, a stranger with a socket, an HTTP client and a crash. It was a reading, with a test for each
suspicion that survived; nothing was fuzzed or rehearsed for it.

It found no way to apply a transfer twice, to get `rejected` on wrong grounds, to hear of finality before the fsync,
to poison the cache of refusals or of signatures, or to forge a chunk or an anchor. All that it found costs liveness
or disk, and most of it cost the attacker nothing.

## Found and fixed
Each test was seen to fail on the code as it was.

| Attack | Fix | Test |
|---|---|---|
| **Free blocks fill the disk.** On an old fork, timestamps eight block times apart cut the difficulty by 16/23 a block, so reaching 1 costs about 2.3 blocks' work (arithmetic). Any sealed block with a known parent was stored, by gossip or as a lead, and the work era prunes nothing | `Chain.Contends`: a peer's block must be within 16 blocks' work of the head, and a short gap's work is verified before any of it is stored | `TestAGossipedBlockFarBehindTheHeadIsNotStored`, `TestALiarCannotHaveACheapForkStored` |
| **One peer stops all catching up.** It could have four leads, there were three places for walking headers, and a lead can be stalled. The node then served a stale head, or never got a rival terminal block's ancestors | A place for each claimant; only walks of over 32,768 blocks share | `TestOnePeersStalledLeadsDoNotKeepANodeFromAnothersChain` |
| **Censoring gossip, in both layers.** gossipsub marks a message as seen before it is judged. A peer that had used up its allowance, and was first with a real block, had it dropped, and every honest copy was then a duplicate. Guests could publish too | Both are sieved out before the message is marked | `TestAPeerOverItsAllowanceCannotCensorAMessageBySendingItFirst` |
| **An anchor that is true but too long.** It could reach back 131,072 blocks, past what peers keep. The backfill's end is on disk, so the node would be syncing even after a restart | The backfill ends as soon as it has enough | `TestAnAnchorThatReachesTooFarBackMakesTheBackfillNoLonger` |
| **A large snapshot never finished**, three ways: peers dropped it within ten minutes; a retry looked only 1,024 blocks back; and once installed it was far behind, so the next was fetched | Peers keep one that is being read (four at most, for a day at most) with its history; a retry looks back a day and a half; an installed one is followed by a replay | `TestASnapshotAndItsHourAreKeptWhileAPeerReadsIt`, `TestReadersCannotHoldSnapshotsWithoutBound`, `TestASnapshotThatWasBegunIsChosenAgainLongAfter`, `TestASnapshotResumesAfterARestartThoughANewerOneIsOffered` |
| **Headers without bodies.** A miner one block ahead could keep its peers syncing long after it was overtaken: 30 s by silence, 25 minutes by slowly answering busy (arithmetic) | A fetch ends when the head overtakes it | `TestAWithheldChainStopsNoMinerAndCountsOnlyUntilItIsOvertaken` |
| **Boasts keep a starting node syncing.** Each new claimant got its own 10 s | 20 s for all of them together | `TestAStreamOfBoastersDelaysANodesStartOnlyForAWhile` |

Three smaller changes have no test of their own: busy peers are retried for 15 s and not 50 times, a snapshot that
made progress renews the patience for it, and the sieve's refusal of guests.

**The miner** mined on while a heavier chain was being fetched. The obvious fix, resting whenever the node is fetching,
would be worse than the waste: one miner who showed headers and kept the bodies would stop all the others, and so
could never be overtaken. It rests only while blocks have arrived in the last 5 s (`Syncer.Gaining`).

Of the fixes for snapshots, moving an import on to a newer root was passed over: at 104 transfers a second every
chunk changes within minutes (arithmetic). None of this has been tried with a state of 60 GB.

## Tests that their authors changed
- **Gossip, which now probes first: as strict.** The large message is still sent once, and all eleven hosts must get
  those very bytes. It no longer claims that a host relays before its mesh has formed, which was never true; `Topic` says so.
- **Resuming a snapshot, with its distance raised from 32 to 39: hid a bug.** At 32 the node installed the snapshot,
  found itself still far behind, and fetched another: 8 chunks for 4. It is 32 again.
- The model test of forks came to skip three restarts in four. The old rate took it from 2.5 s to 8.2 s, and rarer restarts do let
  memory fill, so for a while half of its runs had each rate. [Now all have the old one](known-weaknesses.md#the-fork-models-restarts).

## The two fixes for the livelock after a split
The chain's (a run of payloads keeps the disk for 2 s) is sound and needed. It never moves finality, the node says
syncing throughout, and it alone covers a changed choice, a build, or a payload on the old fork. Its price: while a deep
rival's payloads keep coming less than 2 s apart, the node neither builds nor votes on its own fork. The feeder's (no
heartbeat while payloads are in flight) is sound, since it withholds only a repeat of the same choice and lease, but
adds nearly nothing to the chain's.

## Fixed afterwards
Each test was seen to fail on the code as it was.

| Weakness | Fix | Test |
|---|---|---|
| **An id alone asked every segment of the index**, under the lock that commits wait for: 4,946 block reads with 120 days of history | Old segments are catalogued in the background, in volumes of 50 days. One index for all time would put a random write beside each transfer, and could not be pruned by range. The replay guard never reads the catalogue | `TestALookUpByIDAlone…` allows 100 reads |
| One caller could sit in all of a service's places | Free places are anyone's, but the subnet with most yields to one with fewer, and a guest to a peer. A fixed share would have slowed a lone node that is catching up | `TestACallerWhoSits…` |
| Waiting gossip was bounded only by count: one peer had all of its 48 MiB held | The sieve also counts bytes, so what it drops is not marked as seen | `TestGossipThatWaits…` |
| Two addresses could take all HTTP connections | A reserve for clients with fewer than four | `TestAFewSites…` |
| One stranger could hold all four lent snapshots | One for each peer's subnet, and none for guests | `TestOneReaderWhoAsks…` |
| After some 240 block times unsettled (arithmetic), rival terminal blocks are cheap, and each was executed and stored | Past 32, only one that a payload extends. A floor on their difficulty would fail a node whose first was cheap. Lighter forks do get such a floor | `TestAFloodOfTerminalBlocks…`, `TestAForkThatHasLet…` |
| A snapshot dropped the transfers of the blocks that it orphaned | The newest 100,000 go back to the pool | `TestASnapshotGivesBack…` |
| A legacy node that restarted while cut off forgot what it had buried | It reads the newest 8,192 back from its chain | `TestALegacyNodeRestarted…` |

Two older tests of snapshots now name their readers, since asking alone no longer keeps one. Their assertions are the same.

## Left
1. Peers in a few subnets can still hold a node's lent snapshots, or a service with two places, and three identities can hold the
   places for long walks. That needs scoring.
2. A snapshot's pin does not survive its server's restart, since it is only in memory; the reader goes on with other peers. The
   rule against a second snapshot does not survive the client's.
3. A node that imports more than 16,000 transfers a second outruns the catalogue, and look-ups are slow until that has caught up.
4. The count of terminal blocks starts again with the process, and a proposer can add one, with its fork, for each block that it sends.

## A second review: the store of rows, and runs
After accounts moved to [files of rows](../internal/execution/rowstore/doc.go) and finalized blocks came to be applied in runs, both were read
again by someone who had written neither, with the pool's slabs and the beacon store's parts. It found no way to lose a commit, to
get a wrong balance or receipt, or to have something called final that is not. Each test below was seen to fail on the code as it was.

| Fault | Fix | Test |
|---|---|---|
| **A restart let runs be undone.** Their height was only in memory, so a consensus layer that came back knowing less rolled 30 finalized blocks back to the terminal block, and their transfers into the pool | It is in the same commit as the run (`engine/4`) | `TestARunIsNotUndoneAfterARestart` |
| **Fetching a gap kept up to 48 old states.** Memory is bounded by the transfers of the blocks kept, and a run counted as its last block. No finality comes until the gap is closed, so 48 runs of 16,384 transfers could stay: 400 MB (arithmetic) | A run drops the states before it | `TestRunsWithoutFinality…` |
| **A slow flush stopped every reader.** With the log full, a commit waited for the flush under the lock that all answers need | It waits before it takes the lock | `TestReadersGoOn…` |
| **Peers could fill the disk.** A lent snapshot used to keep old balances; now it keeps whole files. At the peak all of 60 GB is rewritten within four hours (arithmetic), so four loans could keep four more copies, which `du` does not show | Old snapshots go when the disk is nearly full. A fixed budget would have to allow a whole copy for each reader, or fail every slow one | `TestReadersOfOldSnapshots…` |

**What held**, and now has a test: a power cut at each write of a start that follows a kill between listing files and syncing the
list; readers racing the removal of their files on a real disk, and the descriptors closing afterwards; a hard-linked clone while the
original is rewritten; all keys in one shard and at one position (each row was written 31 times in 1,000 flushes, in three files at most);
crashes within runs, and a rollback of 150 blocks, across flushes. The chain's tests had never met a flush, so they and those of
catching up were also run once with a log of 8 KB, and showed no fault.
The first of these also met, now and then, a marker of Pebble's that had outlasted its manifest, which `disk` has since put in order.

**Tests that their authors changed.** Those of the leaf cache and the merger went with their code, and that of damaged rows became stricter.
The state's crash test had come to cut at only a tenth of the files of rows, to save time. It cuts at all of them again, and passes, for about 10 s more.
One bound on cost is looser: an update in a stuffed bucket is bounded in bytes read (1 MB of 4) and no longer in accounts (65), since a read takes whole pages.

**Left.** A run makes no snapshot at the heights inside it. A removed file's space comes back only at the next garbage collection.
Installing a snapshot holds readers up while the old state is cleared. Removals stay in the upper files until a merge, so a range that was
stuffed and then emptied is slower to read until then.
