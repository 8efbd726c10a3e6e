# Journal

One entry for each decision: the problem, the options, what was measured, and what went wrong.
[docs/performance.md](../docs/performance.md) gathers the figures. [bugs/](bugs/README.md) has one entry for each bug that the last reviews found.

## Studies made before the node
- [finality-protocol](finality-protocol.md): blocks on a clock, and finality on certificates.
- [no-skip-votes](no-skip-votes.md): a wrong guess about how to leave a bad round.
- [gossip-cost-study](gossip-cost-study.md): gossip is priced by the message, so it carries only blocks.
- [state-commitment-study](state-commitment-study.md): flat rows under a tree of buckets.
- [signature-libraries](signature-libraries.md): which Ed25519 and BLS, and why ZIP-215.

## The engine
- [state-layout](state-layout.md): buckets that split, and no undo log.
- [hashed-keys](hashed-keys.md): why a payer no longer chooses an account's place in the tree.
- [damaged-disks](damaged-disks.md): finding what a store has lost, and surviving a damaged block.
- [one-chain-on-disk](one-chain-on-disk.md): the head on disk, and recent forks in memory.
- [difficulty](difficulty.md): a moving average that needs only the parent.
- [pool-fairness](pool-fairness.md): fair between payers, without a cap on any.
- [waits](waits.md): holding thousands of HTTP calls until finality.
- [catching-up](catching-up.md): fetching backwards from a hash, and how long it takes.
- [finalized-runs](finalized-runs.md): catching up on a quarter of a core, by taking the quorum's word.
- [headers-first](headers-first.md): what a peer or a miner must prove before an engine fetches, waits or says `syncing`.
- [mining-at-the-peak](mining-at-the-peak.md): why the mined chain collapsed at 1,000 transfers a second, and what each remedy is worth.
- [stopgaps](stopgaps.md): what a miner hashes while its engine works.
- [siblings-and-private-forks](siblings-and-private-forks.md): a miner that chooses its difficulty.
- [coming-back](coming-back.md): why five engines took 90 s, and what a narrow link does to catching up.

## Consensus and the handoff
- [consensus-core](consensus-core.md): what the rules left open.
- [staking-rides-the-ledger](staking-rides-the-ledger.md): deposits are transfers, and history is their queue.
- [steering-the-draw](steering-the-draw.md): a set that is fixed before its seed can be known, and the bias that is left.
- [feeding-the-engine](feeding-the-engine.md): driving an engine that may be anywhere.
- [beacon-catch-up](beacon-catch-up.md): fetched blocks go through the core.
- [portable-blst](portable-blst.md): a BLS library that starts on any processor.

## The network
- [peer-management](peer-management.md): finding peers, and finding them again.
- [vote-routing](vote-routing.md): one level of aggregators, two, or gossip.
- [votes-without-aggregators](votes-without-aggregators.md): forged pieces, ground keys, and a last resort.
- [transfer-relay](transfer-relay.md): to every pool in two copies, and straight to proposers.
- [short-blocks](short-blocks.md): whole blocks, or short ones filled from the pool.

## Speed and cost
- [baseline](baseline.md): the commit that later versions are timed against.
- [where-the-wait-goes](where-the-wait-goes.md): a slot and four trips across the network.
- [slot-length](slot-length.md): 2 s, or 1.
- [turns](turns.md): a block every 750 ms, backups a turn apart, and notarizations that travel beside the block.
- [return-of-the-quorum](return-of-the-quorum.md): from a blackout or a cut back to finality.
- [proposer-schedule](proposer-schedule.md): why absent proposers are not passed over.
- [node-cost](node-cost.md): cores and memory, also under overload.
- [short-of-cpu](short-of-cpu.md): what a starved network does, and what it still cannot.
- [import-speed](import-speed.md): the cost of missing Pebble's cache.
- [flat-files](flat-files.md): taking the accounts out of Pebble.

## Operators and merchants
- [operators-road](operators-road.md): what following the runbook changed.
- [planning-the-day](planning-the-day.md): turning a date into a threshold.
- [merchant-libraries](merchant-libraries.md): what a client may believe.
- [paying-on-proof](paying-on-proof.md): no verdict without a receipt, what that costs, and a refund that pays once.
- [feeds-from-whole-blocks](feeds-from-whole-blocks.md): a feed that no node can silence, and webhooks for 40,000 accounts.

## Finding our own mistakes
- [simulator](simulator.md): planted bugs, and attackers that hurt.
- [whole-nodes](whole-nodes.md): taking out each of the audit's fixes, to see whether the simulation of whole nodes notices.
- [rehearsal-runner](rehearsal-runner.md): real faults without root, on one host or many.
- [lab-links](lab-links.md): lines of 20 Mbit/s, and 400 nodes on one machine.
- [unseen-scenarios](unseen-scenarios.md): what 60 odd scenarios found.
- [trusting-the-checks](trusting-the-checks.md): checks that fail only for a reason.
- [review-consensus](review-consensus.md): a hostile reading of consensus and the handoff.
- [review-engine](review-engine.md): a hostile reading of the engine.
- [audit](audit.md): a second checker, written from the documents alone.
- [known-weaknesses](known-weaknesses.md): closing what the readings and the audit had left open.
- [real-machines](real-machines.md): what loopback had hidden, on the way to 3,200 nodes.
- [engine-socket](engine-socket.md): why the engine API has no port and no token.
- [change-of-plan](change-of-plan.md): the engine alone judges a network file, and how a node learns that it missed one.
- [signed-network-file](signed-network-file.md): what is signed, how it is passed on, and why a notarized handoff overrules a newer file.
- [stake-queue](stake-queue.md): no dust, no exits, and a root by which snapshots bring the queue.
- [fees](fees.md): a higher fee goes first, if a balance backs it; and whose suggestion a library takes.
- [overload-that-ends](overload-that-ends.md): why a flood cut throughput to a third, one budget for clients and the backlog, and what the whole scenario carries.
- [batches-in-the-libraries](batches-in-the-libraries.md): when a batch goes to a second node, and receipts for a backlog.
- [http-admission](http-admission.md): eleven limiters become a budget of memory and fair turns.
- [subnets](subnets.md): sharing a node's connections, memory and address book out by what is costly to fake.
- [chosen-peers](chosen-peers.md): what the consensus layer believes when it catches up, and from whom.
- [forgeries](forgeries.md): switching off each verification in turn, to see whether a test notices.
- [clocks](clocks.md): what a wrong clock may not leave behind, and why a jump ahead is waited out.
- [proof-of-expiry](proof-of-expiry.md): headers commit to the gaps between expired transfers.
- [lasting-receipts](lasting-receipts.md): whose word a verifier takes, and what a year of eras costs it.
- [checking-the-checker](checking-the-checker.md): an independent receipt verifier, and a replay that only the guard can catch.
- [promises](promises.md): what changed in the check from outside, and what its runs found.
- [attacking-the-fixes](attacking-the-fixes.md): what a second look at each fix found, and which mends have had none.
- [review-accidents](review-accidents.md): a review of wrong clocks, pauses, missed files and old disks.
- [names-and-contracts](names-and-contracts.md): the field's words, with the old ones that earlier entries use; and what the core may ask of its driver.
- [review-peer](review-peer.md): twelve things that a peer without stake could do, and what held.
- [turns-attacked](turns-attacked.md): backdated blocks broke the first rules for turns, and why the best rank now wins.
- [review-http](review-http.md): what a hostile client and a lying node could still do, and what held.
- [review-miner](review-miner.md): what a third of the hash rate could still do, and what held.
- [peak-with-turns](peak-with-turns.md): lateness that added up, executing ahead, and a cut at the peak that took 90 s to heal.
- [suspension](suspension.md): absent stake stops counting, without a way to steer the draw.
- [losing-a-third](losing-a-third.md): a restart that was designed and not built.
- [bytes-written](bytes-written.md): what a node writes in a day, and the reads that cutting it would cost.
- [history-with-a-budget](history-with-a-budget.md): a week of history by default, archives that rebuild, and backups without keys.
- [rule-versions](rule-versions.md): signalling, notice and old programs; and what a falling minimum fee could have paid twice.
- [twins](twins.md): how a node finds its key running elsewhere, and how a copy muted its original.
- [releases](releases.md): a static program, and units that keep the keys from the engine.
- [taking-the-chain-apart](taking-the-chain-apart.md): queries from an immutable moment, the wanted chain, and why the node grew.
- [explorer](explorer.md): a receipt checked in the browser, whose word that takes, and history for the plots.
- [the-wait-at-400-nodes](the-wait-at-400-nodes.md): where the time goes at scale, a stand-in for 3,200 nodes, and a link that did not help.
- [a-small-switch-day](a-small-switch-day.md): the worst day on 400 nodes, its three bad seconds, and validators who only looked online.
- [three-readers](three-readers.md): what a merchant, an operator and an engineer made of the documents.
- [operators-road](operators-road.md): a stranger follows the runbook, what tripped them, and why two nodes restart slowly.
- [nine-ways](nine-ways.md): switching off, in turn, each way in which a transfer reaches a block.
