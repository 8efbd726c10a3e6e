# Journal

One entry for each decision: the problem, the options, what was measured, and what went wrong.
[docs/performance.md](../docs/performance.md) gathers the figures. [bugs/](bugs/README.md) has one entry for each bug that the last reviews found.

## How does a block become final, and why by these rules?
- [finality-protocol](finality-protocol.md): blocks on a clock, and finality on certificates.
- [no-skip-votes](no-skip-votes.md): a wrong guess about how to leave a bad round.
- [consensus-core](consensus-core.md): what the rules left open.
- [slot-length](slot-length.md): 2 s, or 1.
- [turns](turns.md): a block every 750 ms, backups a turn apart, and notarizations that travel beside the block.
- [turns-attacked](turns-attacked.md): backdated blocks broke the first rules for turns, and why the best rank now wins.
- [ranks-alone](ranks-alone.md): no blocks in a stall, so that a cut of any length ends in seconds.
- [absent-proposers](absent-proposers.md): passing over ranks that have not voted, and what dropped votes do to that.
- [proposer-schedule](proposer-schedule.md): why absent proposers are not passed over.
- [pacing](pacing.md): blocks as fast as rounds end halve the wait on fast links, and what that costs.
- [steering-the-draw](steering-the-draw.md): a set that is fixed before its seed can be known, and the bias that is left.
- [feeding-the-engine](feeding-the-engine.md): driving an engine that may be anywhere.

## Where does a payment's wait go?
- [where-the-time-goes](where-the-time-goes.md): each phase on 400 to 3,200 nodes, beside its limit, and who is last.
- [baseline](baseline.md): the commit that later versions are timed against.
- [where-the-wait-goes](where-the-wait-goes.md): a slot and four trips across the network.
- [the-wait-at-400-nodes](the-wait-at-400-nodes.md): where the time goes at scale, a stand-in for 3,200 nodes, and a link that did not help.
- [peak-with-turns](peak-with-turns.md): lateness that added up, executing ahead, and a cut at the peak that took 90 s to heal.
- [through-the-aggregators](through-the-aggregators.md): two hops for transfers, blocks and certificates, and every timer on their way.
- [tellers](tellers.md): votes in two hops, where every node adds up four sums.
- [lossy-links](lossy-links.md): pulls and backups that made lost packets worse, and the 11 s that are left.

## What happens when processors are full?
- [the-tail-on-full-cores](the-tail-on-full-cores.md): what the slowest transfers wait for when processors are full.
- [the-collapse](the-collapse.md): why a slow round made more work, and what each remedy is worth.
- [short-of-cpu](short-of-cpu.md): what a starved network does, and what it still cannot.
- [late-proposers](late-proposers.md): a proposer that has been overtaken drops its block.
- [rival-blocks](rival-blocks.md): a vote waits for a better block that is announced, and other ways to keep to one block a round.
- [a-late-proposers-deadline](a-late-proposers-deadline.md): a slow proposer drops its block by the quorum's time; and when a group's sum should leave.
- [carrying-down](carrying-down.md): hubs push young transfers to their users, and parity in parts that fit TCP's first window.
- [when-a-fifth-returns](when-a-fifth-returns.md): those who stood in for a returner carry on until it can do the work.
- [parity](parity.md): an erasure code behind each compact block, so that votes do not wait for its last transfers.
- [room-in-seconds](room-in-seconds.md): blocks sized by time, why the median round fails, and a long round that is no cut.
- [overload-at-the-api](overload-at-the-api.md): saying `busy` in time, and letting callers go.
- [one-throttle](one-throttle.md): taking only what blocks carry, among any number of nodes.
- [past-the-most](past-the-most.md): what gets dearer in a backlog, and how batches fall apart.
- [a-crowd-of-waiters](a-crowd-of-waiters.md): why batches fell apart, what a waiting call costs, and the recovery from an overload.
- [overload-that-ends](overload-that-ends.md): why a flood cut throughput to a third, one budget for clients and the backlog, and what the whole scenario carries.
- [http-admission](http-admission.md): eleven limiters become a budget of memory and fair turns.
- [mining-at-the-peak](mining-at-the-peak.md): why the mined chain collapsed at 1,000 transfers a second, and what each remedy is worth.
- [pressure](pressure.md): how a node knows that it is starved, and what it then does without.
- [the-switch-on-full-processors](the-switch-on-full-processors.md): upkeep that grew until the handoff, the first payload, and why mining does not count.
- [a-cheaper-engine](a-cheaper-engine.md): huge pages under pressure, templates that spoiled a cache, and why a free engine would not be enough.
- [stopgaps](stopgaps.md): what a miner hashes while its engine works.

## What does a node cost, and how much can it carry?
- [node-cost](node-cost.md): cores and memory, also under overload.
- [down-the-profile](down-the-profile.md): four savings, two that lost, and the floor of a node.
- [waking-less](waking-less.md): what a wake-up costs, windows for 35,000 a second, and a budget for uploads.
- [packets-and-wake-ups](packets-and-wake-ups.md): what a node sends and what wakes it, and the processor time that questions about holders had cost.
- [admission-in-batches](admission-in-batches.md): judging arrivals in parallel.
- [the-pipeline](the-pipeline.md): reading an account once, and building beside the commit.
- [a-root-that-trails](a-root-that-trails.md): the seal leaves the way from one block to the next, and what that costs proofs.
- [proving-while-sealing](proving-while-sealing.md): bare balances, a slice of 60 GB, and a smaller gain than we expected at 2 GB.
- [a-whole-follower](a-whole-follower.md): both processes by their parts, signatures in buckets, and a budget that cost 0.7 s.
- [a-guard-by-expiry](a-guard-by-expiry.md): stopping replays at a cost that does not grow through the hour.
- [import-speed](import-speed.md): the cost of missing Pebble's cache.
- [signature-libraries](signature-libraries.md): which Ed25519 and BLS, and why ZIP-215.
- [vector-signatures](vector-signatures.md): Ed25519 on eight lanes, its roofline, and why verdicts agree.
- [bytes-written](bytes-written.md): what a node writes in a day, and the reads that cutting it would cost.
- [writing-less](writing-less.md): the bytes that a transfer costs on disk.
- [indexes-as-sorted-runs](indexes-as-sorted-runs.md): indexes that cost the same at any age, and are rebuilt when damaged.

## How does a node that is behind come back?
- [catching-up](catching-up.md): fetching backwards from a hash, and how long it takes.
- [finalized-runs](finalized-runs.md): catching up on a quarter of a core, by taking the quorum's word.
- [headers-first](headers-first.md): what a peer or a miner must prove before an engine fetches, waits or says `syncing`.
- [coming-back](coming-back.md): why five engines took 90 s, and what a narrow link does to catching up.
- [beacon-catch-up](beacon-catch-up.md): fetched blocks go through the core.
- [chosen-peers](chosen-peers.md): what the consensus layer believes when it catches up, and from whom.
- [catching-up-first](catching-up-first.md): a node that is far behind takes no live traffic, and why a slow answer is no sign of a narrow line.
- [one-fetcher](one-fetcher.md): one queue, one budget and one score for both layers.
- [returners](returners.md): where their seconds go, smaller legs, serving from spare uplink, and one journey after a cut across the threshold.
- [a-lagging-node](a-lagging-node.md): paying for each transfer once, and why that gained nothing where we looked.
- [rebuilding-blocks](rebuilding-blocks.md): asking for all that is missing, one budget, the room after a stall, and the half of lagging that pays.
- [nobody-starves](nobody-starves.md): why a busy day collapsed on busy cores, who was passed, and why a backlog with memos clears slowly.
- [return-of-the-quorum](return-of-the-quorum.md): from a blackout or a cut back to finality.

## How does a transfer reach a block without being lost?
- [a-second-holder](a-second-holder.md): how a node learns, from peers of any release, that a transfer no longer rests on its disk alone.
- [pending-means-kept](pending-means-kept.md): one log of a node's own clients' transfers, for five ways of not losing them.
- [the-logs-shelf](the-logs-shelf.md): keeping on disk the transfers that need nothing for now.
- [transfer-relay](transfer-relay.md): to every pool in two copies, and straight to proposers.
- [nine-ways](nine-ways.md): switching off, in turn, each way in which a transfer reaches a block.
- [short-blocks](short-blocks.md): whole blocks, or short ones filled from the pool.
- [bodies-stay-in-the-engine](bodies-stay-in-the-engine.md): blinded payloads, and a block that nobody can execute.
- [spare-copies](spare-copies.md): every engine keeps its blocks a second time, so that a restore on every node loses none.
- [pool-fairness](pool-fairness.md): fair between payers, without a cap on any.
- [fees](fees.md): a higher fee goes first, if a balance backs it; and whose suggestion a library takes.
- [waits](waits.md): holding thousands of HTTP calls until finality.

## How do nodes find each other, and collect votes?
- [renewed-host-records](renewed-host-records.md): why a start costs other nodes no pairing.
- [gossip-cost-study](gossip-cost-study.md): gossip is priced by the message, so it carries only blocks.
- [peer-management](peer-management.md): finding peers, and finding them again.
- [libp2p-defaults-and-redialling](libp2p-defaults-and-redialling.md): two defaults that kept healed peers apart.
- [subnets](subnets.md): sharing a node's connections, memory and address book out by what is costly to fake.
- [whom-to-dial](whom-to-dial.md): when a node dials a private address that a peer names.
- [vote-routing](vote-routing.md): one level of aggregators, two, or gossip.
- [votes-without-aggregators](votes-without-aggregators.md): forged pieces, ground keys, and a last resort.

## How are balances and history stored?
- [state-commitment-study](state-commitment-study.md): flat rows under a tree of buckets.
- [state-layout](state-layout.md): buckets that split, and no undo log.
- [hashed-keys](hashed-keys.md): why a payer no longer chooses an account's place in the tree.
- [flat-files](flat-files.md): taking the accounts out of Pebble.
- [one-chain-on-disk](one-chain-on-disk.md): the head on disk, and recent forks in memory.
- [history-with-a-budget](history-with-a-budget.md): a week of history by default, archives that rebuild, and backups without keys.
- [damaged-disks](damaged-disks.md): finding what a store has lost, and surviving a damaged block.
- [checking-both-stores](checking-both-stores.md): why each part checks both formats before it starts.
- [a-named-genesis](a-named-genesis.md): bringing a ledger of any size in, and taking it out.
- [old-formats](old-formats.md): old formats are read, and never written.

## How does mining end, and how do the rules change?
- [difficulty](difficulty.md): a moving average that needs only the parent.
- [siblings-and-private-forks](siblings-and-private-forks.md): a miner that chooses its difficulty.
- [planning-the-day](planning-the-day.md): turning a date into a threshold.
- [change-of-plan](change-of-plan.md): the engine alone judges a network file, and how a node learns that it missed one.
- [signed-network-file](signed-network-file.md): what is signed, how it is passed on, and why a notarized handoff overrules a newer file.
- [replacing-a-genesis](replacing-a-genesis.md): new validators refund those who left before the handoff.
- [rule-versions](rule-versions.md): signalling, notice and old programs; and what a falling minimum fee could have paid twice.
- [one-rule-for-other-geneses](one-rule-for-other-geneses.md): what becomes of checkpoints, stores and records when a genesis is replaced.
- [consent-to-a-redrawing](consent-to-a-redrawing.md): why a replaceable genesis must trust the signers a little, and how little.
- [version-3](version-3.md): a genesis that names its rules, and the end of suspension.
- [ancestors](ancestors.md): a network file replaces only one that it lists.
- [retiring-the-old-rules](retiring-the-old-rules.md): no more votes under versions 1 and 2.

## How is stake deposited, kept safe and punished?
- [staking-rides-the-ledger](staking-rides-the-ledger.md): deposits are transfers, and history is their queue.
- [stake-queue](stake-queue.md): no dust, no exits, and a root by which snapshots bring the queue.
- [customers-stake](customers-stake.md): deposits as payment requests, and a fee account for each key.
- [fees-by-default](fees-by-default.md): who gets the fees when no account is named.
- [twins](twins.md): how a node finds its key running elsewhere, and how a copy muted its original.
- [one-signer-many-nodes](one-signer-many-nodes.md): a standby whose core votes all along, and three ways in which the signer chose the wrong node.
- [burn-at-payout](burn-at-payout.md): an accident costs a seat, and a fork costs everything.
- [suspension](suspension.md): absent stake stops counting, without a way to steer the draw.
- [losing-a-third](losing-a-third.md): a restart that was designed and not built.
- [expired-trust](expired-trust.md): refusing a set that may have been paid out, without stranding a halted network.
- [drawing-a-genesis-again](drawing-a-genesis-again.md): absent depositors cost the others no second stake.
- [passing-an-invalid-block](passing-an-invalid-block.md): `node rejoin`, and what a root that trails costs when releases disagree.
- [silent-validators](silent-validators.md): abandoned stake leaves slowly, and what that does to the bound of a third.
- [slash-only-forks](slash-only-forks.md): an accident never burns a stake.
- [waivers](waivers.md): a key with no record rejoins a stalled round.

## What if a clock is wrong?
- [clocks](clocks.md): what a wrong clock may not leave behind, and why a jump ahead is waited out.
- [witnesses](witnesses.md): a tenth that stayed up overrules a shared fast clock, and why only first-hand votes can count.
- [waiting-for-a-synchronized-clock](waiting-for-a-synchronized-clock.md): what the systemd units wait for.
- [time-servers](time-servers.md): no validator signs a time that nobody vouches for.

## What may a merchant believe, and how is nobody paid twice?
- [merchant-libraries](merchant-libraries.md): what a client may believe.
- [paying-on-proof](paying-on-proof.md): no verdict without a receipt, what that costs, and a refund that pays once.
- [paying-once](paying-once.md): saving first, and what a repeat pays.
- [fresh-reads](fresh-reads.md): what it takes to prove "no" and "now".
- [proof-of-expiry](proof-of-expiry.md): headers commit to the gaps between expired transfers.
- [lasting-receipts](lasting-receipts.md): whose word a verifier takes, and what a year of eras costs it.
- [bundles](bundles.md): one type for both kinds of transfer, and counters that are money.
- [grants](grants.md): other keys act for an account, and seven things that the prototype had wrong.
- [wallet](wallet.md): a static page whose key is a passkey's, and what a link or a node could have made it do.
- [wallet-asks-before-it-sends](wallet-asks-before-it-sends.md): why a saved transfer is sent for 5 s at a time, and what that costs.
- [refunds](refunds.md): a refund that reads the ledger first, and a bundle that callers share.
- [movements](movements.md): one row for the books, refunds that wait for no fresh block, and a search in under a second.
- [the-proxy](the-proxy.md): proof for any language, and connections that last.
- [a-tills-calls](a-tills-calls.md): waiting for one reference, requests that expire, and a clock that only moves forward.
- [payrolls](payrolls.md): equal rows, and signing 100,000 as they are sent.
- [batches-in-the-libraries](batches-in-the-libraries.md): when a batch goes to a second node, and receipts for a backlog.
- [files-as-windows-saves-them](files-as-windows-saves-them.md): one call that reads users' text.
- [feeds-from-whole-blocks](feeds-from-whole-blocks.md): a feed that no node can silence, and webhooks for 40,000 accounts.
- [counted-feeds](counted-feeds.md): a feed that is proved whole by a count, the encoding of counters, and a worker for each webhook.
- [standard-webhooks](standard-webhooks.md): secrets, `Retry-After` and 410.
- [the-queue-behind-the-disk-guards](the-queue-behind-the-disk-guards.md): a flipped bit that lost half the events.
- [the-last-wrong-answers](the-last-wrong-answers.md): an unheard witness, a stale head, a double refund, and a payment ahead of its funding.
- [explorer](explorer.md): a receipt checked in the browser, whose word that takes, and history for the plots.
- [a-request-paid-twice](a-request-paid-twice.md): a request's payments, the shop's height, and a client's own writes.
- [marks](marks.md): the ledger pays a payee and reference once, a mark that goes ahead of a plain payment, and what both cost.
- [only-a-fresh-block-says-no](only-a-fresh-block-says-no.md): the types that keep an age for display, and a node's word for the time, from any verdict.
- [naming-payments](naming-payments.md): one name is one payment, and the guesses that went.
- [reads-about-now](reads-about-now.md): a head lives for 1.5 s, and a read waits for the next.
- [refunds-of-old-sales](refunds-of-old-sales.md): the ledger's step for every sale.
- [relaunching-pays-once](relaunching-pays-once.md): a new chain names the old one, and the tools heed it.
- [an-empty-list](an-empty-list.md): stale marks, late votes, equal bundles, a heading, and engines that have only each other.
- [salted-memos](salted-memos.md): equal orders are kept apart without asking any node.

## What do operators need?
- [following-plans](following-plans.md): which files a node installs by itself, and what a thief of the signers' keys would try.
- [roll-call](roll-call.md): showing whose stake is missing.
- [operators-road](operators-road.md): a stranger follows the runbook, what tripped them, and why two nodes restart slowly.
- [a-newcomer](a-newcomer.md): the shortened manual, typed as written by a model that had not seen the project.
- [why-is-it-slow](why-is-it-slow.md): naming late validators from sums of votes, and finding out that nobody can dial a node.
- [releases](releases.md): a static program, and units that keep the keys from the engine.
- [fewer-modules](fewer-modules.md): a host without QUIC and WebRTC, and one JSON library fewer.
- [portable-blst](portable-blst.md): a BLS library that starts on any processor.
- [engine-socket](engine-socket.md): why the engine API has no port and no token.
- [true-causes](true-causes.md): a copied home and a disputed block say their own names.

## What happened on many machines?
- [real-machines](real-machines.md): what loopback had hidden, on the way to 3,200 nodes.
- [last-measurement](last-measurement.md): every run behind the current figures, with the two that broke a promise.
- [earlier-figures](earlier-figures.md), [earlier-runs-at-scale](earlier-runs-at-scale.md): what earlier designs measured, on one machine and on many.
- [a-small-switch-day](a-small-switch-day.md): the worst day on 400 nodes, its three bad seconds, and validators who only looked online.
- [four-hundred-nodes](four-hundred-nodes.md): the redesigns on one machine, and on sixteen.

## Can the checks be trusted?
- [simulator](simulator.md): planted bugs, and attackers that hurt.
- [whole-nodes](whole-nodes.md): taking out each of the audit's fixes, to see whether the simulation of whole nodes notices.
- [rehearsal-runner](rehearsal-runner.md): real faults without root, on one host or many.
- [a-lab-for-long-loads](a-lab-for-long-loads.md): a record and a checker that stream, many payers, and nodes of the last release.
- [lab-links](lab-links.md): lines of 20 Mbit/s, and 400 nodes on one machine.
- [trusting-the-checks](trusting-the-checks.md): checks that fail only for a reason.
- [checking-the-checker](checking-the-checker.md): an independent receipt verifier, and a replay that only the guard can catch.
- [forgeries](forgeries.md): switching off each verification in turn, to see whether a test notices.
- [steady-tests-consensus](steady-tests-consensus.md): why tests of consensus and the platform failed now and then, and what ends each kind.
- [steady-tests-engine](steady-tests-engine.md): the same for the engine and the libraries.
- [steady-tests-processes](steady-tests-processes.md): how near the tests on real processes come to their limits on few cores.
- [testers-after-b180da5f](testers-after-b180da5f.md): what testers found in that release and in its fixes, and why four checks failed.
- [audit](audit.md): a second checker, written from the documents alone.
- [promises](promises.md): what changed in the check from outside, and what its runs found.
- [reading-the-changed-tests](reading-the-changed-tests.md): which tests are less strict than at the first release.
- [the-eighteen-easings](the-eighteen-easings.md): a verdict on each of those, and a lost expiry that one more had hidden.
- [checking-the-tests-since-the-second-release](checking-the-tests-since-the-second-release.md): what had gone easy under the newest rules, and what still is.
- [promises-at-e175370b](promises-at-e175370b.md): a stricter check, on default settings.
- [promises-at-0fd347ad](promises-at-0fd347ad.md): the same, after the first fixes.
- [promises-at-f87229b5](promises-at-f87229b5.md): the same after the second fixes, with the long runs.
- [promises-at-de7674e4](promises-at-de7674e4.md): both checks, after the fourth fixes.
- [promises-of-the-newer-parts](promises-of-the-newer-parts.md): what the list lacks, and untried leads.
- [a-cheaper-load](a-cheaper-load.md): where the lab's own processor time went, and what is left.
- [one-queue](one-queue.md): CI's whole networks, longest first, on a quiet machine.
- [real-tcp](real-tcp.md): a namespace for each node, and the collapse that our links hid.
- [narrow-and-jittery-lines](narrow-and-jittery-lines.md): what fills a returner's line, and telling jitter from a queue.
- [datagrams](datagrams.md): a second carrier for links that lose packets, and why BBR is not always on.
- [simulator-under-the-newest-rules](simulator-under-the-newest-rules.md): stories that tested nothing, and four planted bugs that went uncaught.
- [tests-under-the-newest-rules](tests-under-the-newest-rules.md): every test that was ported, pinned or deleted.

## What did reviews and attacks find?
- [review-consensus](review-consensus.md): a hostile reading of consensus and the handoff.
- [review-engine](review-engine.md): a hostile reading of the engine.
- [review-peer](review-peer.md): twelve things that a peer without stake could do, and what held.
- [review-http](review-http.md): what a hostile client and a lying node could still do, and what held.
- [review-miner](review-miner.md): what a third of the hash rate could still do, and what held.
- [review-accidents](review-accidents.md): a review of wrong clocks, pauses, missed files and old disks.
- [unseen-scenarios](unseen-scenarios.md): what 60 odd scenarios found.
- [known-weaknesses](known-weaknesses.md): closing what the readings and the audit had left open.
- [attacking-the-fixes](attacking-the-fixes.md): what a second look at each fix found, and which mends have had none.
- [suspects-tried](suspects-tried.md): what became of the first release's findings and suspicions.
- [attacking-the-mempool](attacking-the-mempool.md): the log and the API on real processes, under faults and overload.

## Why is the code shaped and named as it is?
- [taking-the-chain-apart](taking-the-chain-apart.md): queries from an immutable moment, the wanted chain, and why the node grew.
- [names-and-contracts](names-and-contracts.md): the field's words, with the old ones that earlier entries use; and what the core may ask of its driver.
- [three-readers](three-readers.md): what a merchant, an operator and an engineer made of the documents.
- [fewer-pages-on-internals](fewer-pages-on-internals.md): 37,600 words on how it works, cut to under 15,000, and where the rest went.
- [counting-the-code](counting-the-code.md): constants, timers, protocols and routes, before and after the redesigns.
- [splitting-the-core](splitting-the-core.md): safety, the pacemaker and start-up as three packages, with equal traces.
