# A hostile review of consensus and the handoff

One reading, by someone who wrote none of it, of `protocol/{beacon,bls,receipt}`, `internal/consensus`, `internal/handoff`
and `internal/engineapi`: as just under a third of the stake, as a stranger with a socket, and as a crash.
It found no way to conflicting finality, a slashable honest vote, a false receipt or minted stake. That is a reading, not a proof.

## Fixed, worst first
The tests of the first four were seen to fail before their fixes.

| | Attack | Cause | Fix |
|---|---|---|---|
| 1 | **Any validator could crash every node.** It proposes a payload with a made-up deposit of 2⁶⁴−1, and later a boundary on that block. The fork must survive an epoch, so it needs a stall in finality, or a victim that is catching up | The registry reads requests before an engine judges them, and blocks attach under invalid parents. A set whose stake overflowed was "impossible", so it panicked | The block is refused. `TestAMadeUpDepositThatOverflowsTheSet…` |
| 2 | **One validator could stop certificates above 256 hosts**, until senders went round the relays (27 s by docs/votes.md), and again each time they came back. It sends its genuine share to every group's relays; or a larger attacker sends the roots one aggregate across the groups | Sums that overlap cannot be added. The argument that overlap is harmless holds for shares, not for relays' sums | Relays add only their own group; roots also pack without pieces that span groups. `route/groups_test.go` |
| 3 | **Whoever surrounds a node could keep its stale head leased for ever**, by passing on finalizations and nothing else | A finalization ended rule 13's silence, but raises no position, so nothing was seen to be missing | It now starts the two-slot clock. `TestFinalizationsOfBlocksThatNeverCome…` |
| 4 | One proposer's orphans, all of one slot, filled the inbox and put out later honest blocks. Their made-up parents were fetched ahead of certified blocks | The newest went first, and only gossip was limited by slot | Blocks that share a slot go first, and certified blocks are fetched first. `TestOneProposersOrphans…` |
| 5 | A stranger who repeated old blocks was asked first for every missing one, and could add a slot to each fetch | The relayer was noted before its block was checked | Only one who brings a new block is noted. `TestRepeatingAnOldBlock…`, written later, fails without it |

`larchmont-lab simulate --runs 100` kept every promise afterwards. It had also kept them before: its attackers make up no
deposits, it does not starve a node of all but finalizations, and the vote simulator's liars only forge or drop.

Fix 2 changed the set-up of `TestKeysThatCancel…`, whose three keys are now in the relay's group. Its assertion is the same, and
a second reader found it still strict: it hangs without the guard against such keys, and fails if one of them is dropped.

## Fixed afterwards
Each has a test that was seen to fail.

**Votes were slashable only in their era and the next**, and small deposits can keep an era to about a minute. Keeping a week of
sets would take 850 MB (arithmetic: 10,000 sets of 84 KB). The review proposed keeping their hashes. Neither is needed: a good aggregate
shows that its keys signed, whichever set they are listed in, provided that each has proved possession. So old evidence brings a set, and
counts if every signer in it is still registered, which all are for the withdrawal delay. The state is unchanged, and such evidence
is 84 KB larger. A longer window was no use without a way in, so `POST /v1/evidence` takes votes that are found late.

**A block with a made-up deposit kept a copy of the validators**: 171 KB measured for 1,500, so over 5 GB for 600 slots on each of 64 forks.
Sharing chunks was passed over, since one block's 64 made-up exits can touch them all. A budget for unexecuted blocks could starve an honest
fork after a partition. Now a block keeps only the records that it changed, and a whole copy once those add up to one: 3.4 KB measured,
with eight or nine changes a block. A fork can change each of 8,192 records about twice, so 64 forks come to some 250 MB (arithmetic).

The fuzzer of host records has now run: 584,000 inputs in two minutes, and no failure. It needs `-fuzzminimizetime 1x`.

## Left, worst first
These come from reading; none was run. Figures are arithmetic. Two more, about deposit proofs and the beacon genesis, have [since been closed](known-weaknesses.md).

- **The queue of stake requests drains at 64 a payload.** Dust to the staking account at 1,000 a second delays deposits and exits
  by about 30 s for each second that it is paid for. Nothing is lost.
- A block that pays out a leaver still copies the validators, and one that adds a refund copies the queue of payouts. Both are large only
  after real exits.
- Evidence that waits for a block is lost in a restart.
- Era proofs are never pruned. Someone who makes a real deposit every minute adds 120 MB a day.
- A validator's orphans can still hold all four by-hash fetchers for their timeouts. Catch-up by ranges does not use them.
- Records that differ between relays can still overlap two groups' sums (docs/votes.md).
- A peer can be served this node's own block from the store just before its sync. Rule 12 keeps a restarted node from signing that slot again.

## Looked at, and sound as far as reading shows
Proofs of possession, and keys that cancel; bitmaps' padding; list limits in nested SSZ (tried); boundary headers in finality and era
proofs; checkpoints; receipts; what is cached under a hash before its body is checked; the order of save, sync and send; conservation
through exits, slashing and a set that would be empty; the terminal-block rules; the engine's token.

The rules as built differ from the modelled ones only by signing less or later (rule 7's skipped finalize, rule 12's floor on notarizing), by
not waiting (rule 6), or by repeating a vote (rule 11). The model lets any act happen at any time or never, so it covers them. It does not model
a restart in one era that resumes in the next.

`TestANodeWithoutTheWindow…` in `httpapi` is as strict as before its set-up changed. Every assertion is untouched, it still waits until the
transfer's block is pruned, and finalized time is still hours past the expiry, so "expired" remains the wrong answer that it would catch.

## A last reading, of the late changes
Read by someone who wrote none of them: a quorum's word for a run of blocks, leaves amended by merges, the first log's damage, the filters
and catalogue of ids, reading accounts ahead, evidence that brings its set, and the halt on a barred transition. Only three small unit tests
were run. No way was found to lose data or to give a wrong answer while under a third of each era's stake is dishonest.

**Found.**
- As first written, `ForRun` did not tie the vouching certificate's era to the blocks beneath it. Two thirds of either of the two sets before
  the present one could have a forged certificate of the present era taken unchecked, by a vote that is not slashable. A unit test showed it.
  It now vouches only for the signatures of that era and earlier ones, and a test holds it to that.
- The merger made Pebble refuse a store to anyone who opens it without one (tried), as the end-to-end test of bad disks did to change a format.
  For the same reason a store from before the merger is called corrupt, not of another format. Deleting it is a remedy for both.
- [Since fixed](known-weaknesses.md): every key in evidence's own set is parsed, signer or not, and evidence against someone already slashed stays valid. So a proposer can
  pad its blocks with 16,384 keys, about 1 s of CPU for every node (arithmetic, from 0.1 s for 1,500). Only the signers need parsing.
- Left: two openers of one round can both be notarized. A node that bars one of them halts until it has validated the other, and its
  message now says that this may pass.
- Left: the end-to-end test cuts a log's end, which is as much as can be asked of the last 32 KB. Damage earlier in a log must stop the node,
  and only a unit test of `disk` asks for that.

**Sound as far as reading shows.** A run that forks, or goes on above the certified block, is checked in full there, and a body is matched
to its hash before anything is skipped. Removals outlive partial merges, and Pebble claims the base only once nothing older can show; a leaf
that splits or merges is rewritten whole, in the commit's one batch. A filter could miss an id only if it were dropped and read again within
one batch, and a batch's segments only rise; a replay check never reads the catalogue. A leaf read ahead is kept under its hash. Evidence
convicts only keys that signed both votes, since every signer must have proved possession and none may be listed twice.

## Short blocks, the relay, and the new rules for evidence
Read by someone who wrote none of them, as a proposer, a relayer and a caller with many identities. No way was found to conflicting
finality, to nodes that disagree on a block's validity, to an honest proposer's invalid block, or to an honest relayer's ban.
Each fault below has a unit test that failed before its fix. None was played on a network, so what follows from them is reasoning.

| | Attack | Fix |
|---|---|---|
| 1 | **A proposer seals false tags for half of the honest nodes, and feeds them a transfer at a time.** A fill that advanced put off the fetch of a certified block, so they lagged for 9 s after each of its turns, and nothing was slashable | A fetch is put off once |
| 2 | **One packet from one peer stopped a node's work-block gossip for 10 s**, and could be repeated. A packet's messages were not counted against each other, and each counted as 1 MB of the topic's 64 | Both are counted rightly. A failed fill holds its sender's place, and no goroutine |
| 3 | **A header that claimed difficulty 1 was filled.** Ten, timed now, put out honest blocks, terminal ones too, and each cost searches of the pool | The header is checked against its parent first |
| 4 | A work block filled under false tags was served in place of the true one, and three peers' copies crowded the true one out | A wrong body is dropped. Among equals, the sender of the most loses one |
| 5 | **Conflicting votes in an era's first rounds went unpunished if a newcomer had signed either.** The new rule admits it only once the era is open, and a charge was kept only if it could go on the finalized block | Such a charge waits |
| 6 | A caller is told whether it is a feeder, so it could try identities until it was all eight, and then pass on nothing. This is older than the new relay | Three places are for dialled peers |
| 7 | Whoever relayed the last block could hold a fetch by hash for five slots, by sending 64 KB in each | Two slots |
| 8 | Any 64 guests could each draw every block twice from any node | Guests get only a node's own blocks |

A wrong guess: that a dripping answer could hold catch-up for minutes. It can in a unit test, but the transport ends every request at 30 s.

**Left.** A caller that claims blocks can hold catch-up by ranges for those 30 s, where it was 10. Outlines that never fill cost each node searches of its pool,
a seventh of a core each for 3 s, and with a full pool those may slow clients as a late block does. Other limits are in [package compactblock](../internal/compactblock/doc.go).
An unfilled block does not make a node say syncing until it is certified, or any proposer could make all say so.
Nothing was found in the beacon id, batched signatures, vouched runs or the idle mode.

**Checks that were changed,** as a second reader found them:

| Check | |
|---|---|
| `TestEvidenceThatCountsAnUnregisteredKey…`, `TestStakeIsConserved…` | Stricter: the old assertions remain, beside new refusals |
| Live, by each era's set | Stricter: the set is proved, where either was allowed, and an unproved era voids the run |
| `poolsCarry` | Stricter: a kill alone is no excuse |
| The fork model without signatures | As strict: it never made a bad one, and now also compares the maker |
| Smaller records | As strict: packing loses nothing, and if both keepers lack a block, the answers that name it fail Final |
| `invalid_payload` outlasting `run_until` | No promise is looser. But a run that was void now counts, and a payload made after the load may be empty, so that it has only a wrong root |
| Starting once deposits are checked | No promise is looser. A node's cost now leaves out those 2 s of CPU, and a handoff during that check is no longer rehearsed by accident |
| The late builder | It had lost its case of being late behind unusable transfers, which is back |
| The handoff's crash test | It crashes at more writes, but had stopped recovering from a reused log. It now does both |
| The relay's tests | As strict: bounds, lapses and the fuzzer moved to `spread`. The proposer's test takes any of a stranger's transfers, where it took the first after asking |

## A hostile staker, again
Read by someone who had seen none of the earlier findings. The tests are in `core/stall_test.go`, and each failed before its fix. The first, second and fourth
attack were played on one core, and not on a network. What is signed has not changed: only the waits, the choice of a head, and the order of execution.

| | Attack | Fix |
|---|---|---|
| 1 | **The chain stopped for good.** A window passed over the ranks whose turns it covered, and the same windows came round every 64 turns. After a large block there were only eight. If silent validators had them all, nobody opened the round, and no filler was allowed. That is one such round in 6,561, or one in 900 for an attacker who chooses which of its validators look online. With small blocks it is about one in 300,000, or every few days | Ranks take their windows in order, and none is passed over |
| 2 | **A backup's block was never executed,** while a first rank had nodes fetch one invalid opener after another. Only the best chain is executed | A rank whose opener has failed goes last |
| 3 | **A first rank gave its block to one node, by a claim of its head.** A fetched block is not relayed, and that node did not vote for the backup until it led by 17 fillers. With 3 of 10 hosts the p99 wait was 72 s, and 48 s with the polls of statuses modelled. A run of 23 rounds took up to 254 s | While a round is settling, the newest filler chooses the head: 30 s, and up to 118 s for the run |
| 4 | Each slightly better opener renewed the three slots for which no filler is made | They run from the round's first opener |
| 5 | A notarization that came inside a block which was not relayed went no further for 4 slots, while others waited for that node's vote | It is forwarded |

For the third, two other mends were thought through and dropped. Plain height in a stalled round loses to fillers that are dated in the past, of which a run of
backdated openers leaves ever more. Telling peers of the head spreads the hidden chain, but the attacker has another ready.

The other attacks of [turns-attacked.md](turns-attacked.md) were run before and after, with 3 of 10 hosts and two seeds. `scatter` is worse: its p99 went from 19 to 20 s to
21 to 23 s, and from 32 to 35 s to 36 to 41 s on links three times slower. The rest moved within what seeds differ by.

**Left.**
- The third attack still holds a round until the first filler, some 8 s, so a run of 12 first ranks can pass three epochs. The simulator's attacker often loses its run early, so 118 s is no bound.
- By reading: a peer that has a node fetch 64 forks during one execution can push out a block before its verdict comes, and so escape the second fix.

**Held, by reading:** signs of life (replay, sums, crowding, order), marks and their allowance, versions and notice, false twins, blocks dated back, evidence that would spoil
an honest proposer's block, and changes of the set after a seed is known. The race of a network file with the handoff was only skimmed.

## Ranks that were skipped
Another fresh reader attacked the windows and the choice of a head as they stood after the section above.

**Found and mended: backups could take round after round from the honest ranks before them.** A backup was due once the earlier windows had passed since its parent
*arrived*, even if that parent was never the head of those who should have built on it. So the attacker has half the honest stake vote for one opener, moves all heads to a
better one that lacks a single vote, and waits. Then it publishes the first one's notarization inside its own backup's block, which is the head at once, so no honest rank
proposes. Any first rank starts this, and it needs no choice of seeds. It does need a connection to the coming proposers and to half the voters.

Now windows that are not running on a parent begin when its child arrives (`deferWindows`). Only a wait has changed. These are the longest waits of a transfer in
20 minutes, from `larchmont-lab simulate waits --hosts 31 --attackers 10 --attack usurp --slots 600 --seed N`:

| Seed | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Before | 93 s | 96 s | 95 s | 144 s |
| After | 38 s | 47 s | 64 s | 62 s |

The median fell from 19 to 22 s to 8 or 9 s. With `whisper` the longest wait for seed 1 was 29 s before the change.

**Left.** Both lengthen a run of first ranks, and neither has a small mend.
- *A backup can still bridge two runs.* Windows run on the head before it is notarized. Nodes whose head was the withheld opener all along therefore vote for the backup at
  once, before the first rank, who was shown another, can answer. Each of the two longest stalls above had one such round among eight or nine first ranks. Beginning
  the windows only at the notarization would end that, but would make every absent proposer cost a trip of votes more.
- *An honest first rank can be silenced for a round.* It proposes again whenever its head moves, and two blocks are relayed for a duty. Shown three ever better openers a turn
  apart, it makes three, and another core drops the only one that matters; shown two, both are relayed. That was played on two cores and not on a network. By arithmetic
  it raises the attacker's chance of keeping each next round from 1/3 to about 5/9. Counting by parent does not mend it, since the third parent can be hidden until the block is dropped.

**Held, by reading only:** the core's assertions, an attacker's fillers in a settling round, spoiled ranks, and the rules against signing twice.

## A backup that never fell due
A third fresh reader attacked `deferWindows`, and combined the two attacks that were left above.

**Found and mended: a third of the stake could stop finality for as long as it liked.** Every child of a block that was not the head began that block's windows again. The attacker
leaves a first rank unused, and moves one node's head off the honest backup's parent with a filler. It then gossips that node a late rank's opener on that parent every three turns, which
is no offence. The backup's block never falls due there, so the node never votes, and no quorum forms without it. The node must be too small to have a rank of its own, as most are.
In the simulator nothing was final for 640 s, when the run ended. Now only a parent's first child for a position counts (`TestASeriesOfOpenersDoesNotKeepABackupFromFallingDue`).

**The bridge and the silenced first rank together passed three epochs.** This is `larchmont-lab simulate waits --hosts 31 --attackers 10 --attack silence --slots 600 --seed N`, for seeds 1 to 22:

| Least to greatest, s | Before | With the mend below |
|---|---|---|
| Median wait | 14.5 to 18.9 | 8.8 to 10.6 |
| p99 | 48 to 91 | 33 to 61 |
| Longest | 54 to 102 (seed 12; the next is 89) | 40 to 74 |

In the longest, the attackers opened 15 rounds in a row, four of them with backups, and had at most 7 first ranks in a row. They see every node's state and have links of 1 ms, and the simulator's
peers exchange no statuses, which might reveal the dropped block sooner. On the other hand they silence only the first rank, and were not tuned.

One small mend was considered and not tried: to let a proposer make only one block for a duty before it holds the parent's notarization, so that its second is always relayed. But a single decoy would then
keep it quiet while its window passed. The mend is at the other end: **a node relays a duty's first block on its own head, even beyond the two.** Decoys are not on
the head of the other nodes, so they no longer use up what the real block needs. Without the silencing the bridge alone gave 38 to 64 s, and that is about what is left. `crowd`, `scatter`, `usurp` and `fork`
were played before and after on two seeds; `usurp` was 4 to 5 s worse at p99, `scatter` 2 s better, and the others within a second.

At first that held for every duty, which let a third of the stake make a node relay 27 blocks a slot, where peers take 24 and it had been 16. It now holds only for the first rank,
and for a new era only past a boundary. So decoys can still silence a backup.
Seeds 1 and 12 were played again, and their longest waits were unchanged.

The same review found that a peer who is first with each certificate, inside a block, kept a restarted validator from finalizing in any of 30 rounds. The core announced each one, aggregation then
dropped the copies, and only those confirm a clock. A node whose clock is in doubt now keeps such certificates to itself. That was shown on one core, and not on whole nodes.

**Left, and not proved.**
- One `here` vote for the next slot makes a node forget who voted for blocks two slots old. Honest ranks then look absent, and have windows of one turn. Added to the attacks above, that made no clear difference in three seeds each.
- If the backup's parent is a filler, 64 other forks can push it out of a node's tree, and its windows begin again when it is fetched. The node would have to fetch those forks within every window.
