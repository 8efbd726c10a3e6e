# One signer, many nodes

## The problem

The only way to fail over was to copy the keys to a standby. When the first node was cut off and not dead, both signed one turn in 4 tries of 13, and a key was slashed in 2.
An operator cannot tell the two cases apart, so the choice has to be harmless. It is harmless if one record sees every signature.

## The options

| Design | What a failover costs | Verdict |
|---|---|---|
| The standby gets the keys when it is chosen, and starts under rule 12 | Detection, and then a start, which measures 7 to 8 s (the signer's own restart below is just that). The node stops serving meanwhile | Not built. It cannot reach 6 s |
| The standby's core runs with the keys all along, and only its signatures are withheld | Detection alone | Chosen |
| The signer follows the chain as a light client, and applies rule 12 itself | The same | Added to the second, after [a node that lies](#a-node-that-lies) was tried |
| Threshold signatures over several signers | None, even for the loss of a signer | Not built. The signer stays a single point of failure |

The signer's record is the node's own `core.Safety`, in the same files. So a home of the first release becomes a signer's with no migration, and `export`, `import` and `adopt` work on it.
The link is TLS 1.3 from the standard library, with pinned Ed25519 keys. Votes and blocks are now signed beside the router and the driver, for local keys too.

A hot standby hears its own keys voting, and two nodes sign host records with them. Neither may count as a twin. So a core's suspicion goes to the signer, which knows the last slot that it voted for,
and host records carry the signer's run in place of the node's.

## What went wrong

Safety never failed. Choosing the node did, three times.

1. **A move at every start.** The standby counted its keys as unheard while rule 12 still barred both nodes. It now counts from its core's first vote.
2. **18 s, when the served node could send and not receive,** in 3 tries of 9, all where the network needed its stake. It kept up with the stalled round, and its `here` votes were heard.
   A node that has heard others' votes a second more recently, for a slot, now counts as ahead. With that alone no such cut took over 15 s in the next 171 faults, but for the following one.
3. **No move for five minutes.** The standby had restarted just before such a cut. Rule 12 kept it from notarizing until a here certificate formed, that needed the signer's keys, and a node that had never notarized always
   counted as behind. Hearing now comes before notarizing, and a node that has yet to notarize keeps the signer for 4 slots.

The first model kept each core's memory and every request in flight, and did not finish in 150 s. Cores that remember nothing can do all that those can, and have 238,454 states for four validators and three rounds,
or 7,841,006 if the signer loses its disk. With three validators a lost disk is slashable, with a signer or without, since rule 12 assumes that under a third loses its record.

Notarized blocks are compared by hash alone in the signer's record. With the slot too, as in a node's, one block under eight slots would push its rival out of the list.

## A node that lies

At first the signer verified nothing, and the runbook said to delete the record if a node had pushed it far ahead. Tried on a devnet, with a program that held the standby's id, that advice was the way to be slashed.
The program reported a high position, was served within 2 s, and had the keys finalize a made-up block 70 rounds ahead, with an unsigned notarization. The honest node was refused from then on. After the remedy,
the keys notarized and finalized the real block of that round. The same program silenced all keys with one message that named a twin.

| Option | Verdict |
|---|---|
| Bound how fast the record may advance | The node needs only one round ahead, and a signer with no record has nothing to count from |
| Believe what two nodes agree on | There may be one left, which is the case that a standby is for |
| Verify era proofs and certificates in the signer | Chosen. It costs one check of a certificate in each round, and the parsing of a set in each era |

So the signer holds the newest set, from the genesis or a checkpoint, and votes only at a position that a certificate has shown. That also lets it apply rule 12 to its own start, in six lines, without which a node could wait for an old disk and
ask for a round that is past. A twin needs a signature that this run cannot have made. Host records are signed only in this run's name, and with a number that another can exceed.

With that change, four networks with eras of six slots took 96 faults. After the 75 of a node, votes were heard in a median of 3.8 s and in 9.8 s at most. After the 21 of the signer, it was 7.2 s and 12.4 s.
The tables below are from before it. The model has the record and not the follower, which only refuses more.

## A node that withholds votes

A node could win the signer by claiming to be ahead, publish nothing, and veto every move by the same claim. So one node could silence the keys for ever.

No rule that only chooses between two nodes ends this wholly. "A has its votes signed and drops them, and B says so" looks to the signer just like "A publishes them, and B lies".

| Option | Verdict |
|---|---|
| Have the served node show a certificate that holds the keys' vote | It can add that vote to the others' certificate itself, and show it to nobody else |
| Distrust a node that asks for no signature | A liar then asks, and drops them. Honest nodes that were cut off would be distrusted |
| Limit how often a node's word can move the signer | Whoever is served when the limit is reached stays, liar or not |
| Sign for all nodes at once | One notarize of a made-up block bars the round's finalize |
| Give each signature to the standbys too, to publish | This would end it. It was not built: a node without the keys' host record keeps no link to aggregators, and all such nodes share 128 checks a slot. It needs records that name several nodes |
| Give the served node no veto, and each node 3 slots | Chosen. A standby is in touch if it is level with what the signer itself had verified a slot or two ago |

In a model of the chooser, with 203 liars for an hour each, the liar held the signer for at most 6.25 s on end and 51% of the time. Where nothing is final without the keys it was 8 s and 57%, since the standby must first hear `here` votes.
The old rule fails that test. On real processes the new one took 48 faults, and after the 38 of a node votes were heard within 9.4 s. Two liars can still pass the signer between them, and so can one keep it if the standby hears under a third of the stake. A liar that lets one vote out every 3 slots keeps the signer too.

## Failovers

Five networks of real processes ran side by side on three cores, each with four nodes, a signer, links of 5 ms and about 33 transfers a second. In two of them nothing is final without the signer's keys.
The time runs from the fault until the standby has been served, a notarize has been signed, and the standby has heard the keys vote in a new slot. Nothing slashable was signed.

```sh
go test -tags e2e ./test/e2e/consensus -v -parallel 16 -timeout 30m -run ASignerMoves -failover-sites 5 -failovers 54 -resume-max 15s
```

| Fault | Tries | Median, s | Longest, s |
|---|---|---|---|
| The consensus process is killed | 25 | 1.5 | 3.5 |
| The engine is killed | 22 | 3.5 | 5.4 |
| The node is paused | 25 | 5.8 | 9.9 |
| It is cut from everything | 25 | 3.2 | 4.9 |
| It is cut from its peers | 22 | 4.3 | 7.1 |
| It cannot hear its peers | 22 | 5.8 | 11.4 |
| Its peers cannot hear it | 25 | 7.1 | 9.4 |
| It cannot hear the signer | 25 | 3.0 | 4.3 |
| The signer cannot hear it | 21 | 3.2 | 4.3 |
| **All faults of a node** | **212** | **3.6** | **11.4** |
| The signer is killed, and starts on an old record | 25 | 7.2 | 9.9 |
| It is killed, and a node paused | 21 | 7.7 | 10.9 |
| It is killed, and starts with no record | 12 | 7.2 | 14.0 |

165 of the 212 were within 6 s. After a pause the signer moves in 2 s. In the two slow cases that were traced, the standby had been restarted a few seconds before, and took 5 to 7 s more to get to the head.
Networks of over 32 hosts, where a new host record must spread before votes count, were not measured.

## The wait

A transfer meets a signer for the block's header, the notarize and the finalize, and for the seal if the block is compact. The reveal is signed while the payload is built.
At 5 ms each way the roofline is 30 to 40 ms. Each answer also takes a sync, after the node's own.

Two networks of four nodes ran side by side for 75 s, at 45 transfers a second (`-run TheWaitWithSigners -signer-waits 75s`). The scenario `ordinary-day` has no signers, and was not run with them.

| | p50 | p90 | p99 |
|---|---|---|---|
| Keys in the nodes | 443 ms | 740 ms | 808 ms |
| Every node with a signer | 501 ms | 807 ms | 871 ms |
