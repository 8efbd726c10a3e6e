# Bugs

One entry for each bug: how it showed, its cause, the fix, the test, what the fix cost, and what was tried against it.
A name begins with the review that found the bug, and its number there. Those that begin with `review` were found by attacking the fixes.
The ones that are still open are in the README's [known issues](../../README.md#known-issues).

## Consensus
- [Private fillers and junk hold finality past 96 s (partly open)](backstop-B3-private-fillers-and-junk.md)
- [Blocks that were voted for were deleted once the round had ended](bounds-B1-voted-blocks-deleted-after-the-round.md)
- [Pending transition blocks kept the engine from a real one](bounds-B2-pending-blocks-starve-a-real-one.md)
- [Made-up terminal blocks pushed out the notarized one](bounds-B3-made-up-terminal-blocks.md)
- [The halt at an era's end remained if the wiped node was given that era's checkpoint](catchup-a-checkpoint-that-no-peer-has-reached.md)
- [On a line of 2 Mbit/s, a node that was behind filled it with its own fetches by hash (partly open)](catchup-fetches-by-hash-fill-a-narrow-line.md)
- [Liars could hold the fetch of the finalized chain, and one could keep a node from its checkpoint](catchup-liars-in-the-fetch-that-has-no-lead.md)
- [A quorum whose network came up late finalized the future](clocks-a-hearing-with-nobody-there.md)
- [A notarized block that nobody has](core-C1-a-notarized-block-that-nobody-has.md)
- [Rival notarizations pushed out the one that gave the position](core-C1b-rival-notarizations.md)
- [Catching up from one honest peer took hours](core-C2-busy-ends-a-pursuit.md)
- [The chain halted for good if the one node that saw an era close lost its consensus store](core-a-wipe-at-the-end-of-an-era.md)
- [A wiped node said `here` in a round long over, and a validator with no record then signed a slashable pair](core-here-in-an-era-that-is-over.md)
- [A peer that held a path, but was two blocks behind, counted as lacking it](history-a-peer-that-is-behind-counted-as-a-no.md)
- [A long cut across the threshold held finality for minutes after it healed (partly open)](ledger-a-long-cut-waits-after-its-fetch.md)
- [SIGTERM did not end the check of a beacon genesis](ledger-a-stop-waits-for-the-check-of-a-genesis.md)
- [A busy cut of five minutes could take over three epochs to fetch (partly open)](review-core-a-cut-of-five-minutes-came-near-three-epochs.md)
- [A proposer could draw votes without limit, and have honest nodes ban each other](review-core-a-flood-of-notarizes.md)
- [A machine that is put back after a shared fast clock takes itself for a twin (open)](review-core-a-machine-put-back-after-a-fast-clock.md)
- [An overlong era counts as 4,096 slots (no bug)](review-core-an-overlong-era-counts-as-4096-slots.md)
- [Backups gave way to a rank that had already sent an invalid opener](review-core-backups-give-way-to-invalid-openers.md)
- [Backups waited twice for a first rank's invalid openers](review-core-backups-wait-twice-for-invalid-openers.md)
- [Double-signed openers took every place that the inbox keeps](review-core-double-signed-openers-fill-the-inbox.md)
- [After a busy cut, fetches by hash starved the catch-up (partly open)](review-core-fetches-by-hash-starve-the-catch-up.md)
- [Forged payloads took each turn of a needed rival](review-core-forged-payloads-take-a-rivals-turns.md)
- [Forks could push out a chain that was half fetched](review-core-forks-push-out-a-half-fetched-chain.md)
- [Forks can push a suspect chain out of the queue for the engine (no halt found)](review-core-forks-push-out-a-suspect-chain.md)
- [In a stall, a staker could fill every disk with full fillers](review-core-full-fillers-in-a-stall.md)
- [Junk that a host passes on crowds out its own votes](review-core-junk-sums-crowd-out-votes.md)
- [Nested host records could fill every node's directory](review-core-nested-host-records.md)
- [One detour to a deep rival bought any number of them](review-core-one-detour-bought-any-number.md)
- [After a cut, peers on a node's own side kept the other chain away](review-core-own-side-answers-for-the-other-chain.md)
- [The pauses between rival terminal blocks added up (partly open)](review-core-pauses-between-rivals-added-up.md)
- [Silent liars lengthened each other's turns, and kept finality away after a bad link (partly open)](review-core-silent-liars-lengthen-each-others-turns.md)
- [Stake moves more slowly than the documents said](review-core-stake-moves-more-slowly-than-was-said.md)
- [Evidence that brought its own set was lost in a restart](review-core-stored-evidence-loses-its-set.md)
- [Invalid chains kept each side of a healed cut from the other's chain](review-core-suspects-on-both-sides-of-a-cut.md)
- [Three more ways to keep an engine from the chain that matters](review-core-the-engine-is-kept-from-the-chain-that-matters.md)
- [With the rarer seed, the last validator was never relieved](review-core-the-last-validator-is-never-relieved.md)
- [After a bad link was mended, the only peer that had the chain was still rested](review-core-the-only-peer-rests-after-a-bad-link.md)
- [Two proposers shared one duty's places in the inbox](review-core-two-proposers-share-a-dutys-places.md)
- [After a busy cut across the handoff, an engine undid its chain again and again](review-pool-abandoned-builds-undo-the-chain.md)
- [A blackout took a block that the network file names](review-stalls-a-blackout-takes-the-named-block.md)
- [A megabyte of false evidence was relayed](signed-S1-a-megabyte-of-false-evidence.md)
- [A run of hostile rounds passed 96 s in every era](turns-K3-a-run-of-hostile-rounds.md)
- [Fillers kept a round from ever being opened](turns-T1-fillers-keep-a-round-from-opening.md)
- [Forks kept a backup from ever falling due](turns-T2-forks-keep-a-backup-from-falling-due.md)
- [Junk hid the filler that settles a round](turns-T3-junk-hides-a-filler.md)
- [An invalid block escaped its verdict](turns-T4-an-invalid-block-escapes-its-verdict.md)
- [When an upgraded peer left a legacy node, its transfers starved a neighbour's (partly open)](txgossip-a-departed-peers-transfers-starve-the-rest.md)
- [A third could lose nothing, and an accident everything](registry-the-share-was-of-no-real-set.md)
- [A key that was moved in a stall never joined its node's vote](consensus-a-key-that-never-joined-its-nodes-vote.md)
- [A node took its own vote for a twin's, after a jump of its clock](core-a-paused-node-takes-its-vote-for-a-twins.md)
- [An exit that was reported as rejected retired its validator](core-a-rejected-exit-counted.md)
- [A stall outlasted the probation of the key that it needed](votes-a-repeat-left-out-a-new-key.md)

## Heads
- [A node whose clock was seconds fast refused every read, and passed `/readyz`](reads-a-fast-clock-passed-readyz.md)
- [A finalized block that trailed a recent head was not called stale](reads-finality-trails-a-recent-head.md)
- [The rule for engines with no peers stopped a sole validator, and misses a pair (partly open)](reads-engines-with-too-few-peers.md)
- [As a stall begins, a node that is in touch refuses transfers for some milliseconds](lease-a-gap-as-a-stall-begins.md)
- [The checkers could not see some stale heads](heads-E9-checker-blind-in-a-stall.md)
- [In a stall a node served the losing fork](heads-K10-both-sides-of-a-cut.md)
- [Engines that were cut off together vouched for each other without end](heads-K11-engines-vouch-for-each-other.md)
- [A node served its head though a far heavier chain was proved](heads-K12-proved-lead-ignored.md)
- [A node that missed a file served a chain that the network had left](heads-K13-missed-file.md)
- [An attacker's `here` votes kept a cut-off node serving](heads-K5-attackers-here-votes.md)
- [When a stall ended on another fork, the losing fork was served for two more slots](heads-N1-grace-after-a-stall.md)
- [A node that installed a postponement late served its old terminal block](heads-N2-late-postponement.md)
- [A node that was catching up stopped saying so one block early](heads-a-node-that-catches-up-names-a-block-on-the-way.md)
- [A blackout across the beacon genesis stopped payments, if the keys had been moved (partly open)](review-heads-a-blackout-across-the-launch.md)
- [One peer could hide that the miners had quit, so that an override was refused](review-heads-a-dripper-hides-that-miners-quit.md)
- [A lost home that upgraded as it ran gave older finalized answers](review-heads-a-lost-home-upgrades-in-a-stall.md)
- [A lost home that had served a shadow chain gave older finalized answers](review-heads-a-shadow-chain-vouches-for-a-lost-home.md)
- [After a short pause behind a cut, a node serves its old head (open)](review-heads-a-short-pause-behind-a-cut.md)
- [A query that began below the watermark could be answered](review-heads-a-slow-query-below-the-watermark.md)
- [A stranger could keep payments stopped after the validators had left](review-heads-a-stranger-blocks-the-deserted-file.md)
- [A peer that woke from a pause said that it served, so a returning miner served its stale fork](review-heads-a-woken-peer-says-that-it-serves.md)
- [Strangers could keep a node that had chosen no peers from ever serving](review-heads-callers-hold-a-start.md)
- [One liar could stop a node for an hour](review-heads-one-liar-for-an-hour.md)
- [After a power cut and a wipe, finalized answers could go back](review-heads-power-cut-and-wipe.md)
- [A returning miner served the blocks that it had just mined on a stale head](review-heads-returner-mines-its-own-head.md)
- [With a quorum online, an operator was told not to do the one thing that ends the stall](review-heads-told-never-to-adopt.md)
- [Two liars could stop a node for an hour (partly open)](review-heads-two-liars-for-an-hour.md)
- [A mined chain took no transfers once its validators had left (partly open)](review-heads-validators-leave.md)
- [A node on a slow line served a fork with two thirds of the best chain's work](heads-a-fork-served-on-a-slow-line.md)
- [An engine that restarts alone in a stall gives a balance from before a final payment](heads-an-engine-restarts-alone-in-a-stall.md)
- [After a restart in a stall, `status` said that nothing was final](heads-finalized-none-after-a-restart-in-a-stall.md)
- [Just after the beacon genesis, a head outlived the consensus process by 11 s](heads-no-lease-was-needed-just-after-the-genesis.md)
- [After a blackout, nodes gave a finalized balance from before a final payment](heads-old-finalized-answers-after-a-blackout.md)
- [A plain read is stale after a cut (open)](heads-plain-reads-after-a-cut.md)
- [A miner made an invalid block just after midnight](miner-a-stopgap-across-midnight.md)
- [A node that is cut off at the handoff goes on mining](miner-cut-off-at-the-handoff.md)
- [A returning node called a transfer final, and then gave no balance](readiness-a-final-status-before-a-balance.md)
- [Every node failed /readyz until the beacon genesis](readiness-before-the-beacon-genesis.md)

## Clocks and keys
- [Thousands of imported keys cast no vote for minutes, while `status` passed](keys-thousands-cast-no-vote.md)
- [A signer stayed with a node whose engine had died](signer-stayed-with-a-node-that-had-no-engine.md)
- [A signer stayed with a node whose engine answered but could not execute](signer-stayed-with-a-node-that-could-not-execute.md)
- [A signer refused every vote, while its node passed `/readyz`](signer-refused-every-vote-and-its-node-was-ready.md)
- [Right answers from a time server with no reference time were refused](clocks-a-time-server-with-no-reference-time.md)
- [The image and the package brought no root certificates](clocks-no-root-certificates.md)
- [The advice for a wrong password could stall finality](keys-advice-that-could-stall-finality.md)
- [A signer's node gave remedies that belong in the signer's home](signer-advice-named-the-wrong-home.md)
- [With a signer, a stall that began during a key's probation lasted until `validator adopt`](signer-a-stall-that-began-on-probation.md)
- [A signer stayed with a node whose link slowed gradually](signer-a-link-that-slows-gradually.md)
- [Keys that are moved in quick batches can halt the chain until `validator adopt`](keys-quick-moves-halt-the-chain.md)
- [One malformed `.json` among the keys held up commands about the others](keys-a-malformed-file-held-up-the-others.md)
- [The simulator had stopped drawing the clocks that broke it](clocks-E2-clocks-that-were-not-drawn.md)
- [An imported signing record jammed a round for good](clocks-J1-an-imported-record-jams.md)
- [A wipe in a stall got an honest validator slashed](clocks-K14-a-wipe-in-a-stall.md)
- [Keys from a backup voted against their lost finalize](clocks-K14b-keys-with-no-record.md)
- [Old chain data and a slow clock got an honest validator slashed](clocks-K15-old-disks-and-a-slow-clock.md)
- [Two copies at one address never noticed each other](clocks-K16-twins-at-one-address.md)
- [`validator export` believed whoever held the admin port](clocks-K17-whoever-holds-the-admin-port.md)
- [A quorum on one fast clock finalized the future (partly open)](clocks-K4-a-quorum-on-one-fast-clock.md)
- [Two fast clocks and a wipe cost a second block](clocks-K9-two-fast-clocks-and-a-wipe.md)
- [A lease that was on its way at a small step back counted again](clocks-a-lease-in-flight-at-a-small-step-back.md)
- [A quorum that had been set back waited for operators once its clocks were right](review-clocks-a-slow-quorum-put-right.md)
- [The simulator kept here votes that a real node drops](review-clocks-here-votes-from-the-future.md)
- [A key that was taken out and copied back kept its old record](review-keys-a-key-that-is-copied-back.md)
- [A twin that was heard only once was slashed](review-keys-a-twin-that-was-heard-once.md)
- [A key that could not be opened kept its old record](review-keys-an-unreadable-key-kept-its-record.md)
- [`keys show` printed the zero address for any file of JSON](review-keys-show-invents-an-address.md)
- [One flipped bit in an export silenced every key of its importer](keys-a-damaged-export-silences-a-node.md)
- [A `validator create` that failed left keys, which were then staked](keys-a-failed-create-leaves-keys.md)
- [An export beside a dead engine took the key, failed, and dropped its record](keys-a-failed-export-drops-the-record.md)
- [`keys encrypt` left a hard link to the key in the clear](keys-a-hard-link-stays-plain.md)
- [A key that was made as its node started lost its signing record](keys-a-new-key-loses-its-record.md)
- [A stall that began during a key's probation lasted until `validator adopt`](keys-a-stall-that-began-on-probation.md)
- [One stray `.json` among the keys failed `/readyz`](keys-a-stray-file-fails-readiness.md)
- [Both copies of a key fell silent](keys-both-copies-fell-silent.md)
- [`keys encrypt` took a home's password for an account's key](keys-encrypt-takes-a-homes-password.md)
- [Hand-made copies of a key that started together both signed](keys-hand-made-copies.md)
- [Exported keys stayed in the home as drafts](keys-left-in-drafts.md)
- [`keys new --password-file` wrote the key in the clear](keys-new-ignores-a-password.md)
- [One `keys/` that was copied over another locked the keys that were there](keys-one-folder-restored-over-another.md)
- [Probation ran out while nobody could answer](keys-probation-ran-out-with-no-peers.md)
- [With three copies of a key, two signed side by side for 30 s](keys-three-copies-of-a-key.md)
- [Opening keystores took a node past its 600 MB](keys-three-keystores-pass-the-budget.md)
- [Four faults that follow from a missing signing record](keys-what-a-lost-record-cannot-tell.md)
- [Commands gave a signer's operator advice that could not work](signer-advice-meant-for-a-node.md)
- [An export that was imported in three signers got its keys slashed](signer-imported-keys-had-no-probation.md)
- [Before the beacon genesis, `status` passed with no signer](signer-not-missed-before-the-genesis.md)
- [A node was ready without its signer](signer-ready-without-its-signer.md)
- [A kill tore a line of `signatures.log`](signing-a-torn-line-in-the-log.md)

## Catching up and the network
- [A node that restarted under load said `syncing` until the load ended](overload-1-a-returner-never-served.md)
- [Finality stopped with all stake up, while few nodes held a backlog](overload-2-finality-stopped-after-a-flood.md)
- [On 12 Mbit/s a paused node did not come back](overload-3-a-paused-node-on-a-narrow-line.md)
- [Every node said `syncing` for up to 17 s after the handoff](heads-a-block-dated-ahead-made-payloads-seem-late.md)
- [Spikes of delay keep a lossy link on TCP (open)](datagrams-spikes-of-delay.md)
- [Jitter on a node's own line turned its datagrams off](datagrams-jitter-on-a-nodes-own-line.md)
- [One peer's jitter kept all of a host's links on TCP](datagrams-one-peers-jitter.md)
- [A link could keep to the worse of its two carriers](datagrams-slower-than-tcp.md)
- [A peer could aim one node's datagrams at another](datagrams-tickets-passed-on.md)
- [An engine that joined by a snapshot after a surge passed a node's 600 MB](catchup-the-hour-before-a-snapshot-passes-the-budget.md)
- [On a narrow line a node that was over 1,024 blocks behind never caught up (partly open)](catchup-headers-outlast-a-narrow-line.md)
- [An engine that was catching up panicked on a late answer](peers-P1-catching-up-panics.md)
- [Returning engines asked for more than could arrive in 30 s, so nothing arrived](peers-P2-legs-time-out-together.md)
- [The consensus layer asked for more than could come, and then for the same again](peers-P3-ranges-time-out-together.md)
- [After restarts in a stall no snapshot existed, so the stall never ended](peers-P4-no-snapshot-in-a-stall.md)
- [A partition lasted for good if the nodes restarted during it](peers-P5-restarts-make-a-cut-last.md)
- [A miner that restarted during its `trusted_block` snapshot replayed from genesis](peers-P6-trusted-snapshot-given-up.md)
- [A handoff whose first finalization closed an era could be called off, and the network then halted](plans-PLANS-1-handoff-that-closes-an-era.md)
- [A node that slept through a postponement halted just after it heard of the file](plans-PLANS-2-sleeper-halts.md)
- [A sole server could drip a snapshot without end](return-K25-dripped-snapshot.md)
- [A sole server could hold a snapshot to 1 Mbit/s](return-K25b-a-sole-server-at-one-mbit.md)
- [Peers in eight subnets kept every place of a service for good](return-K6-eight-subnets-keep-every-place.md)
- [A node whose fillers had passed its peers' finalized height never rejoined](return-R1-fillers-block-a-checkpoint.md)
- [A server began more answers than it could send in 30 s](return-R2-server-begins-too-many-answers.md)
- [An engine on a long fork never took the snapshot that it needed](return-R3-engine-on-a-long-fork.md)
- [Six readers at its only server kept a node from ever getting a full block](review-catchup-a-crowded-server-never-serves-a-long-gap.md)
- [A node's own pause in a replay cost it its long history](review-catchup-a-pause-costs-a-long-history.md)
- [A peer that gave part of a gap kept a node from the snapshot that it needed](review-catchup-a-replay-that-seldom-fails.md)
- [A short absence of the only peer that held the gap cost a node its long history](review-catchup-a-restart-of-the-only-holder-costs-a-long-history.md)
- [Strangers who kept changing their names held a fetch for as long as they liked](review-catchup-new-names-hold-a-fetch.md)
- [A nearly full disk still got a fork of the store](review-engine-fork-on-a-full-disk.md)
- [Strangers that read nothing shut peers out of large answers](review-engine-idle-readers-shut-peers-out.md)
- [One peer that dripped its answer held a leg for six minutes](review-engine-one-dripper-holds-a-leg.md)
- [A peer that had read slowly waited behind peers that do not read](review-engine-slow-readers-wait-behind-idle-ones.md)
- [Three peers that dripped their answers held a fetch for six minutes](review-engine-three-drippers-hold-a-fetch.md)
- [A legacy node lost a transfer that it had mined before the real chain would take it](review-gossip-a-shadow-block-buries-a-transfer.md)
- [A few transfers that nobody could fund held up all of a legacy miner's offers](review-gossip-a-waiting-offer-holds-up-the-next.md)
- [A liar could have a node on a narrow line ask its honest peer for too much every time](review-net-a-liar-widens-a-pursuit.md)
- [A replayed closing finalization kept a node from voting](review-net-a-replayed-closing-finalization.md)
- [After the remedy for another beacon genesis, a validator stayed banned for ten minutes](review-net-banned-after-another-genesis.md)
- [Callers could keep an overdue block from being asked for](review-net-callers-keep-a-block-from-being-asked-for.md)
- [Liars' deep offers cost a long walk at each attempt](review-net-deep-offers-cost-a-walk-each-time.md)
- [Gossip to a peer could stop for as long as the two stayed connected](review-net-gossip-stops-to-a-connected-peer.md)
- [Three peers that fill a narrow line with junk hold a fetch for minutes (open)](review-net-junk-fills-a-narrow-line.md)
- [Many subnets can have an honest caller's connection dropped](review-net-many-subnets-shed-an-honest-caller.md)
- [One subnet could deny a fetch of over half a day](review-net-one-subnet-leads-a-fetch-to-aging-snapshots.md)
- [Hosts that failed quickly could take all eight chosen places](review-net-quick-failures-outrank.md)
- [On short slots, a returning node never caught up](catching-up-no-faster-than-the-chain.md)
- [A peer with a short history seemed to lack headers that it had sent](catchup-a-short-history-seemed-to-lack-a-gap.md)
- [A peer that held a path, but was on another fork, counted as lacking it](history-a-holder-on-a-fork-counted-as-a-no.md)
- [A restored archive was pruned by a setting that had stayed in the environment](history-an-old-word-in-the-environment.md)
- [A node that had been off pruned its history unasked](history-pruned-after-an-absence.md)
- [A quick snapshot logged no progress](snapshot-a-quick-fetch-logged-no-progress.md)
- [A begun snapshot of the trusted block was dropped after 20 s](snapshot-a-trusted-one-dropped-too-soon.md)
- [A snapshot's progress was shown before it was on disk](snapshot-progress-ahead-of-the-disk.md)

## Disks and operators
- [A signer's machine never finished booting without a time service](systemd-a-signers-machine-never-booted.md)
- [Going back after an upgrade that failed lost pending transfers](upgrade-going-back-after-a-failed-start.md)
- [The restore that goes back destroyed transfers that a start would have salvaged](restore-going-back-destroyed-a-damaged-log.md)
- [A restore brought back a replaced signer's network file](restore-brought-back-a-disowned-file.md)
- [One signed file, which nobody installed, crashed every engine, and again at each start](network-a-signed-file-crashed-every-engine.md)
- [A signed file could have any size, and every engine fetched it into memory and kept it](network-a-signed-file-had-any-size.md)
- [A node that had a checkpoint never joined a genesis that was drawn again](genesis-a-checkpoint-outlived-its-genesis.md)
- [A signer that had a checkpoint refused every vote on a genesis that was drawn again](genesis-a-signers-checkpoint-outlived-its-genesis.md)
- [A backup from before two drawings of the genesis restored, and its node could not start](genesis-a-backup-from-before-two-drawings.md)
- [A stopped node that had missed two drawings was told to install the file that it had just been given](genesis-a-stopped-node-missed-two-drawings.md)
- [A depositor who had been left out came back, and its node refused the network's file because it heard itself](genesis-a-returner-heard-itself.md)
- [A key that went back to an earlier beacon chain looked as if it had signed nothing there](genesis-a-key-went-back-with-an-empty-record.md)
- [A node that had followed a plan by itself ignored its operator's install of that file](plans-an-install-by-hand-did-not-count.md)
- [A node could crash its signer with an oversized host record](signer-a-node-could-crash-it.md)
- [The network file's signers could cause two final chains, even among running nodes](genesis-signers-could-split-running-nodes.md)
- [The roll call said that all the stake had a file which one node of three had installed](rollcall-credited-a-file-that-was-not-installed.md)
- [A fast clock kept a validator "heard", so no redrawing could leave it out](rollcall-a-fast-clock-kept-a-validator-heard.md)
- [Once the validators had left for good, a node that restarted could make no deposit](operator-no-deposit-after-the-validators-left.md)
- [A failed sync of a store's folder during a start was a panic with no remedy](disks-a-markers-sync-panicked-at-a-start.md)
- [A backup lacked its list of stakes, and exited with 0](backup-lacked-the-stakes-in-silence.md)
- [A backup after an interrupted salvage exited 0, and held no pending transfer](backup-after-a-killed-salvage.md)
- [After a kill during a start, live backups called a sound store corrupt](backup-after-a-kill-during-a-start.md)
- [A restore that was killed as it cleaned up could not be repeated](restore-killed-as-it-cleans-up.md)
- [A node with a slow clock served a head in the middle of its catch-up](clock-a-fetched-finalization-confirmed-a-slow-clock.md)
- [Separate processes gave equal orders one id (partly fixed)](sign-equal-orders-in-separate-processes.md)
- [A `keys/` that was deleted and restored could be read by the running engine](systemd-restored-keys-were-shown-to-the-engine.md)
- [The runbook's upgrade started an engine on a signer's machine](systemd-an-engine-on-a-signers-machine.md)
- [Under systemd the engine did not start on a linked store, or without its peer key](systemd-a-linked-store-and-a-deleted-peer-key.md)
- [`override --threshold 0` said only "mining goes on" on a node that was left behind](override-silent-on-a-node-left-behind.md)
- [An old file's draft called off a day that had been set again](network-an-old-draft-after-a-plan-came-back.md)
- [A restored backup could not be exported without a peer](export-a-backup-now-lists-the-stakes.md)
- [A replaced beacon genesis could not be taken up if `consensus/` was a mount point](consensus-a-replaced-store-on-its-own-disk.md)
- [A second return to the first release dropped pending transfers](backup-a-second-return-to-the-first-release.md)
- [`LarchmontDiskLow` watched only the engine's disk](alerts-only-the-engines-disk.md)
- [`LarchmontConsensusDown` missed a consensus process that kept failing](alerts-a-consensus-process-that-keeps-failing.md)
- [An archive in its first run deleted its history when it fell behind](disks-1-archive-jumps-in-its-first-run.md)
- [An empty keys/password was taken for a password](disks-10-empty-password-file.md)
- [An archive deleted its history when its peers had pruned the gap](disks-2-archive-jumps-a-pruned-gap.md)
- [Under a steady load, a node at its budget kept less and less history](disks-3-budget-keeps-less-and-less.md)
- [A start that missed one empty file deleted the store](disks-4-missing-marker-deletes-the-store.md)
- [A backup of an empty folder reported success](disks-5-empty-backup-succeeds.md)
- [Webhooks with a lost cursor file began again at now](disks-6-lost-cursor-begins-now.md)
- [The webhooks' queue was deleted if it missed one empty file](disks-7-queue-without-its-marker.md)
- [Webhooks ran on an empty file of accounts](disks-8-empty-file-of-accounts.md)
- [receipt checkpoint replaced any file, a key included](disks-9-checkpoint-replaces-a-key.md)
- [`node backup` could wait for ever, or keep an engine from starting](operator-a-backup-hangs-or-holds-the-engine-down.md)
- [`network sign` called a change of signers ready before the old signers had signed](operator-a-change-of-signers-is-called-signed.md)
- [A full disk made a part panic with no remedy in its log, or hang for good](operator-a-full-disk-panics-in-the-log.md)
- [A new password could not come through a pipe](operator-a-password-pipe-is-read-twice.md)
- [A list setting that was given twice kept only the last](operator-a-repeated-list-flag-is-dropped.md)
- [A stop while the disk stalled made the engine panic](operator-a-stop-while-the-disk-stalls.md)
- [A stopped node was told for ever to install a change of signers first](operator-a-stopped-node-and-new-signers.md)
- [A node whose trusted snapshot was past the end of mining got a remedy that nobody could follow (partly open)](operator-a-trusted-snapshot-past-the-end.md)
- [An archive that had missed a pruned gap stayed syncing for good](operator-an-archive-never-finds-another.md)
- [A disk fault in the first 30 s ended `larchmont node` for good](operator-an-early-disk-fault-ends-the-node.md)
- [An interrupted `validator export` took the keys out all the same](operator-an-interrupted-export-takes-the-keys.md)
- [A key that was unreadable for one run lost its scores](operator-an-unreadable-key-loses-its-scores.md)
- [Three commands left root's files in another user's home](operator-roots-files-in-the-home.md)
- [Two `validator deposit` commands at once both paid](operator-two-deposits-at-once.md)
- [One `network install` could undo another](operator-two-installs-at-once.md)
- [A backup leaves out the checkpoint, and a running store that lacks a file gives none (no bug)](operator-two-things-that-a-backup-will-not-hold.md)
- [A snapshot gave back only 100,000 orphans, whatever room the mempool had](review-chain-a-snapshot-gives-back-too-few-orphans.md)
- [A backup of a running engine could succeed, and not open](review-disks-a-backup-that-does-not-open.md)
- [`keys encrypt` left a key in the clear if it was named by a link](review-disks-a-key-behind-a-link-stays-plain.md)
- [A node with weeks of history lost them after a few hours away](review-disks-a-long-history-is-lost-after-hours-away.md)
- [Lost settings still pruned a node that was no archive](review-disks-a-long-history-is-pruned-unasked.md)
- [A miner whose cap was beyond its processor ignored SIGTERM](review-disks-a-miner-ignores-sigterm.md)
- [A restore undid a new home's change of signers](review-disks-a-restore-brings-back-old-signers.md)
- [A restore into a new home brought back the word to give up its history](review-disks-a-restore-brings-back-the-word.md)
- [A restore ignored Ctrl-C and SIGTERM](review-disks-a-restore-ignores-ctrl-c.md)
- [A restore of another chain's backup succeeded](review-disks-a-restore-of-another-chain.md)
- [A new archive that was restarted in its trusted snapshot never caught up](review-disks-an-archive-never-ends-its-trusted-snapshot.md)
- [An operator's old word applied to a restored archive](review-disks-an-old-word-meets-a-restored-store.md)
- [A node took no snapshot from a peer that had pruned the blocks of its older one](review-disks-an-older-offer-hides-the-newest.md)
- [An ordinary node lost its week of history after a few hours away](review-disks-an-ordinary-node-loses-its-week.md)
- [Keys were added under a password that was not the home's](review-disks-keys-added-under-a-wrong-password.md)
- [A store that has a disk of its own could not be restored](review-disks-no-restore-onto-another-disk.md)
- [A genesis's refunds were written again at each finalization](review-disks-refunds-are-written-at-each-finalization.md)
- [Behind a long queue of deposits, a beacon genesis lost its notice, and its install was reported as failed](review-ledger-a-long-queue-outlasts-the-commands.md)
- [A key that had lost its seat was still called `deposited`](review-ledger-a-refunded-key-was-called-deposited.md)
- [Behind a long queue, a refused beacon genesis stayed in place, and the engine could not start again](review-ledger-a-refused-file-stays-in-place.md)
- [An empty --validator retired every validator of the home](stake-1-empty-validator-retires-all.md)
- [handoff status passed with 70% of the stake online](stake-10-ready-with-too-little-stake.md)
- [--out replaced any file, a key included](stake-2-out-replaces-a-key.md)
- [A node from a checkpoint sent its engine the same 16 era proofs for ever](stake-3-era-proofs-sent-for-ever.md)
- [After a relaunch, a moved key silenced the node that took it](stake-4-a-move-after-a-relaunch.md)
- [status exited 0 on a validator whose consensus process could not start](stake-5-status-passes-without-consensus.md)
- [`network show` hid two signed settings](stake-6-show-hides-two-settings.md)
- [A node that was catching up called an active validator unregistered](stake-7-syncing-node-says-unregistered.md)
- [validator import reported success, and imported nothing](stake-8-import-leaves-a-bad-file.md)
- [A suspended validator that had left was told that it would return](stake-9-leaver-told-it-will-return.md)
- [`status` passed before a restarted validator voted](operator-ready-before-voting.md)
- [The alert for a full mempool did not fire when transfers had memos](alerts-a-mempool-full-of-memos.md)
- [The alerts lacked the two that the guide advises for a signer](alerts-none-for-a-signer.md)
- [A backup's checkpoint kept the engine down after the backup had gone](backup-a-checkpoint-fills-the-disk.md)
- [A compressed backup was called damaged](backup-a-compressed-one-is-called-damaged.md)
- [A node that was started as its backup began ended for good](backup-a-start-ends-beside-it.md)
- [A backup made while a snapshot was fetched counted chunks that it lacked](backup-during-a-snapshot-lacks-its-chunks.md)
- [A backup that was killed could not be repeated](backup-killed-half-way.md)
- [Going back to the first release left pending transfers behind](backup-no-waiting-transfers-for-the-first-release.md)
- [A backup of a home that was just restored lacked its waiting transfers](backup-of-a-home-just-restored.md)
- [A store that had lost a file of accounts gave a backup that did not open](backup-of-a-store-that-has-lost-a-file.md)
- [Backup and restore passed settings that start no node](backup-settings-that-start-no-node.md)
- [The first release called a backup with a checkpoint damaged](backup-the-first-release-refused-its-checkpoint.md)
- [A restored node did not start if its settings named a checkpoint](backup-without-its-checkpoint.md)
- [A backup exited 0 with a lost or empty node.toml](backup-without-its-settings.md)
- [`network init --balances` made a wrong ledger, and exited 0](balances-four-sheets-read-wrongly.md)
- [An archive with a damaged block said that it lacked the history](engine-a-damaged-block-passed-for-a-pruned-one.md)
- [An archive never mended an old block unless another archive was its peer](engine-a-damaged-block-was-asked-only-of-peers.md)
- [A former miner that lost its chain data mined again after the handoff](engine-a-wiped-miner-mined-again.md)
- [A block stayed damaged on a slow line, or after a passing read error](engine-two-blocks-that-stayed-damaged.md)
- [An export called a sound store corrupt](export-called-a-sound-store-corrupt.md)
- [An export migrated a stopped home of the first release](export-migrated-a-stopped-home.md)
- [The guide said that a restored backup can be exported](export-of-a-restored-backup.md)
- [Three bad files were refused only after much time or memory](files-refused-only-after-gigabytes.md)
- [An import ignored a supply or root of zero](import-ignored-a-zero-check.md)
- [`node init` replaced a home's network file with another chain's](init-replaces-a-homes-network-file.md)
- [A draft from an old file can undo a newer one](network-a-draft-from-an-old-file.md)
- [A draft undid a file that its node had only heard of](network-a-draft-undid-a-newer-file.md)
- [A doctored network file kept its name and signatures](network-a-file-with-two-readings.md)
- [A peer's network file escaped the guard on empty entries](network-a-hollow-revision.md)
- [A repeated install left a refused file in place](network-a-repeated-install-keeps-the-refused-file.md)
- [A replaced signer's file counted again](network-a-replaced-signers-file-comes-back.md)
- [A start took a file that the running node had refused](network-a-start-takes-a-refused-file.md)
- [A part that died after an upgrade came back on the new program](node-a-part-returns-on-a-new-program.md)
- [`validator deposit` passed over a named key that the home lacked](operator-a-deposit-passes-over-a-key.md)
- [After a move, `validator list` showed fees that went to the old node](operator-a-moved-key-shows-old-fees.md)
- [With a third of the stake left, running validators were called offline](operator-running-validators-called-offline.md)
- [A plan made after a pause in mining came far too early](plan-after-a-pause-in-mining.md)
- [A backup of 10 kB could fill a disk](restore-a-sparse-file.md)
- [Root could restore into a new home in the node's user's folder](restore-as-root-in-a-users-folder.md)
- [A restore that was killed in its last step could not be repeated](restore-killed-in-its-last-step.md)
- [A vast `history_gb` wrapped round to a tiny one](settings-a-vast-size-wraps-round.md)
- [`status --node` answered for another node](status-a-home-in-the-environment.md)
- [Before the handoff, the forecast of the disk assumed pruning](status-the-disk-before-the-handoff.md)

## The API and merchants
- [A slow node said `busy` to a handful of transfers](a-slow-node-says-busy.md)
- [`max_age` overrode `fresh=true`](api-max-age-overrode-fresh.md)
- [`webhooks begin` took its moment only after reading the network file](webhooks-begin-after-a-large-file.md)
- [After a new beacon genesis, `webhooks` and the shop kept the old validators](webhooks-a-new-beacon-genesis.md)
- [After a lost cursor, an account that was listed again missed its payments](webhooks-a-lost-cursor-dropped-a-gap.md)
- [A till waited for ever for a request that was older than its nodes' history](till-a-request-older-than-the-history.md)
- [The shop called a paid order unpaid, if its clock was fast when the order was opened](shop-a-fast-clock-hid-a-payment.md)
- [`payroll` crashed on an amount with a comma in quotation marks](sheet-a-quoted-comma.md)
- [The SDK called rows paid that were an earlier payroll's, and Go asked about each in turn](payroll-equal-rows-of-an-earlier-run.md)
- [A payroll paid rows in another currency, if their column was not headed just "Currency"](payroll-a-currency-under-another-heading.md)
- [On a slow clock, `--deadline 3h` held for one hour, and `--start 90m` paid at once](pay-spans-on-a-slow-clock.md)
- [On a fast clock, `pay --request` signed for an hour later, or called a live request expired](pay-a-request-on-a-fast-clock.md)
- [Headers that took over 10 s were not told `busy`](api-late-headers-were-not-told-busy.md)
- [After a blackout, `/v1/validators` served the list of an old disk](api-an-old-list-of-validators-after-a-blackout.md)
- [The receipt calls answered `past_expiry`](api-a-receipt-call-said-past-expiry.md)
- [An eviction that came late closed a connection without `busy`](api-a-late-eviction-took-a-refusals-time.md)
- [`pay --request` mixed up requests that have no reference](pay-requests-with-no-reference.md)
- [In a look-up one liar beat an honest node](lookup-a-liar-beat-an-honest-node.md)
- [No command could end a hold that an export had carried over](hold-after-a-relaunch.md)
- [A till with an old network file waited for ever](till-a-file-with-no-validators.md)
- [An empty first balance made another column the balances](sheet-an-empty-cell-in-the-first-row.md)
- [A payroll paid 1.00 for `1,250.00 dev`](sheet-a-split-amount-with-its-unit.md)
- [A liar could have a waiting refund pay 100 times the least fee](refund-a-liar-raises-the-fee.md)
- [Go could not check a receipt that the SDK called false](receipt-a-vote-that-does-not-fit.md)
- [The only upgraded node was believed of `included`](pay-a-liar-among-legacy-nodes.md)
- [A date meant midnight in UTC, and nothing said so](cli-a-date-was-midnight-in-utc.md)
- [A browser's `EventSource` closed for good when its node restarted](api-an-eventsource-closes-at-a-restart.md)
- [A node that knew its clock was slow gave stale answers to fresh reads](api-a-fresh-read-on-a-slow-clock.md)
- [On a starved machine, calls of a crowd got a closed connection](api-a-crowd-gets-closed-connections.md)
- [A feed's stream hung in silence on a node whose clock was set back](api-API-1-silent-stream.md)
- [A held call said `pending` of a transfer that the node had dropped](api-API-2-pending-but-dropped.md)
- [Beside a slow block a lone client got one answer a second](api-API-3-missed-wake-up.md)
- [A correct transfer that uploaded slowly was called `malformed`](api-API-4-slow-upload.md)
- [A restart with a full mempool lost the highest bids](api-API-5-restart-loses-bids.md)
- [`/v1/headers` refused a syncing node's callers](api-API-6-headers-while-syncing.md)
- [After a snapshot, paid transfers clogged the mempool](api-API-7-paid-transfers-clog.md)
- [Bids whose money a reorg took away kept others out of blocks](api-bids-whose-money-was-undone.md)
- [A block's fees could sum past 2^64](api-fees-of-a-block-overflow.md)
- [After a kill at an era's end and a start from its checkpoint, `/v1/eras` went back an era](api-the-era-went-back-after-a-kill.md)
- [After a pause, the validators were listed for 10 s as they had been before it](api-validators-as-before-a-pause.md)
- [A node that had just caught up listed the validators as they were at its start](api-validators-as-of-the-start.md)
- [On the old rules, one named node that was down blocked every payment](clients-1-a-node-that-is-down-blocks-legacy-nodes.md)
- [A shop that was opened before the beacon genesis never heard of a payment](clients-2-an-early-network-file-hears-of-no-payment.md)
- [Two weeks after the beacon genesis, a merchant who paid daily could no longer pay](clients-3-no-use-renewed-a-checkpoint-before-the-handoff.md)
- [A feed that was two minutes behind never moved again on a line of 1 Mbit/s](clients-4-a-feed-on-a-slow-line.md)
- [`SettleAll` delivered no transfer of a payroll on an ordinary uplink](clients-5-a-payroll-on-a-slow-line.md)
- [The Go client could send a payment once more after its caller had given up](clients-a-call-begins-after-its-caller-gave-up.md)
- [With https, one silent loss of connections stopped webhooks and a Go client for a quarter of an hour](clients-a-dead-http2-connection-is-used-again.md)
- [One account whose handler hung delayed the others at its URL, at every retry](clients-a-hung-account-delays-its-url.md)
- [An https endpoint that never answered the handshake cost a socket at each attempt, until `webhooks` exited](clients-a-hung-handshake-leaks-sockets.md)
- [Before the handoff, `SettleAll` never sent anything past its first 8,000 transfers](clients-a-mined-payroll-stops-at-8000.md)
- [A miner's slow clock made a feed's `now` too late](clients-a-miners-slow-clock-made-now-too-late.md)
- [`webhooks --from now` exited at the handoff if it had taken up the new network file](clients-a-new-network-file-forgets-now.md)
- [A large payroll froze the SDK's process while its signatures were checked (partly open)](clients-a-payrolls-signatures-freeze-the-sdk.md)
- [`Client.Receipt` on a client that trusts its nodes killed the process](clients-a-receipt-with-no-verifier-crashes.md)
- [A proved statement that ended before the first block dated its closing row 1970](clients-a-statement-closes-in-1970.md)
- [A webhook URL that had recovered still waited behind dead ones](clients-a-url-that-recovered-still-counted-as-failing.md)
- [Before the handoff, a very large payroll made Go's `SettleAll` spin](clients-a-vast-mined-payroll-spins.md)
- [A webhook's retry could come over five minutes after its last attempt](clients-retries-at-a-working-url-went-one-by-one.md)
- [After a garbage collection, nothing ended a dripping answer in the SDK](clients-sdk-a-collection-loses-the-timeout.md)
- [On a network over two weeks old, the example shop took payments and never shipped](clients-the-shop-ignores-the-checkpoint.md)
- [An orphan that had entered late was unknown for good if it expired while the node was off](mempool-a-late-orphans-expiry-was-forgotten.md)
- [A restart made old transfers expire again, and so forgot newer expiries](mempool-a-restart-repeats-old-expiries.md)
- [After a rewrite of the journal, or an eviction, a restart forgot new expiries](mempool-a-rewrite-or-an-eviction-pushes-out-expiries.md)
- [A restart forgot that a transfer had expired](mempool-an-expiry-is-forgotten-at-a-restart.md)
- [Six leads in the redesigned mempool (four open)](mempool-leads-after-the-redesign.md)
- [A feed begun with `now` died at the handoff, and old payments lost their receipts](merchant-M1-feed-dies-at-the-handoff.md)
- [The SDK never said where `now` was](merchant-M2-now-was-never-saved.md)
- [An included transfer that was declined looked like a payment](merchant-M3-declined-looks-paid.md)
- [A foreign or lying node could make a statement wrong](merchant-M4-wrong-statement.md)
- [One slow node made `now` too late](merchant-M5-now-too-late.md)
- [An honest node over 250 ms away had no say in the fee or the phase](merchant-M6-far-node-has-no-say.md)
- [One liar made the SDK's `settleAll` time out](merchant-M7-false-receipts-stall-a-batch.md)
- [A stray bracket in `--accounts` dropped the accounts after it](merchant-M8-stray-bracket.md)
- [One liar kept `find ID` at `pending`](merchant-M9-final-payment-stays-pending.md)
- [A liar's escape codes passed through a batch, and the receipt commands followed redirects](merchant-batch-remarks-and-redirects.md)
- [The list of `find` ended without a word, and was one node's word](merchant-find-ends-without-a-word.md)
- [`--until included` ended on one node's word](merchant-included-is-one-nodes-word.md)
- [A node that was killed during a reorganisation could lose the orphaned transfers](review-mempool-a-kill-during-a-reorg-loses-orphans.md)
- [A node that alone held over 2,048 transfers all but stopped offering them](review-mempool-a-lone-holder-stops-offering.md)
- [A node suggested a higher fee while it passed on what only it held](review-mempool-a-lone-holder-suggests-a-higher-fee.md)
- [A mempool with room deleted the transfers whose funding was orphaned too](review-mempool-a-pool-with-room-sheds-a-payroll.md)
- [A node that was asked for many renewals said that nobody had their history](review-merchant-a-busy-node-says-that-history-is-missing.md)
- [`webhooks --cursor` overwrote any file of JSON, such as a key](review-merchant-a-cursor-overwrites-a-key.md)
- [With a clock that was hours ahead, a feed from `now` lost new payments](review-merchant-a-fast-clock-skips-payments.md)
- [A feed begun in a stall skipped payments that its node held](review-merchant-a-feed-skips-what-its-nodes-hold.md)
- [One hung server with a URL for each account held up every other's webhooks](review-merchant-a-hung-server-with-many-urls.md)
- [A webhooks process that was restarted before any node had answered could fail to begin](review-merchant-a-late-beginning-gives-up.md)
- [A liar that answered late could leave a gap in a list](review-merchant-a-late-liar-leaves-a-gap.md)
- [A liar's late refusal ended a payment before the other nodes were heard](review-merchant-a-late-refusal-ends-a-batch.md)
- [In a flood, one liar could keep a refund from ever being raised](review-merchant-a-liar-ends-a-refund-in-a-flood.md)
- [A liar's old block ended a statement early](review-merchant-a-liar-ends-a-statement-early.md)
- [A liar could have a refund raised again every minute](review-merchant-a-liar-has-many-raises-signed.md)
- [On a pruned chain, a liar kept a block from being found by its time](review-merchant-a-liar-spoils-a-search-by-time.md)
- [After a stall of over a week, blocks were pruned as they became final](review-merchant-a-long-stall-is-pruned-at-once.md)
- [A look-up hid another node's `would_decline`](review-merchant-a-look-up-hides-a-decline.md)
- [A webhooks process that was restarted before any node had answered lost payments](review-merchant-a-restart-before-any-answer.md)
- [A liar held a search though the honest node had come back](review-merchant-a-search-asks-a-failed-node-no-more.md)
- [A batch's stream ended on `pending` for a transfer that the node had dropped](review-merchant-a-stream-ends-on-pending.md)
- [The explorer showed every change as zero for an address in upper case](review-merchant-an-address-in-upper-case.md)
- [A liar's early `now` silenced a feed for good](review-merchant-an-early-now-silences-a-feed.md)
- [Beside a busy or late node, a liar's old balance won](review-merchant-an-old-balance-beside-a-busy-node.md)
- [In a stall, a liar's old balance won over an honest node](review-merchant-an-old-balance-in-a-stall.md)
- [With a clock that is ahead, an outage made `now` too late](review-merchant-an-outage-makes-now-too-late.md)
- [Beside a pruned node, a liar holds a search until its timeout](review-merchant-endless-pages-beside-a-pruned-node.md)
- [A start with a clock that was set back deleted evidence of two blocks](review-merchant-evidence-and-a-slow-clock.md)
- [A liar could still have the SDK check a false proof for each transfer of a batch](review-merchant-false-eras-in-a-batch.md)
- [Sixteen open transfers held up every later batch](review-merchant-open-transfers-hold-up-later-batches.md)
- [Six small wrong answers in the merchant's tools](review-merchant-six-small-wrong-answers.md)
- [One pruned receipt kept the example shop from shipping anything](shop-a-pruned-receipt-holds-up-every-order.md)
- [A new client paid the genesis's fee, up to ten times the minimum](a-new-client-pays-the-first-fee.md)
- [Equal payments that ran at once were paid as one](pay-equal-payments-at-once-merge.md)
- [A feed from `now` missed a payment that was made after it began](reads-a-late-block-falls-before-now.md)
- [A streamed batch ended early, with no problem, when its node stopped](api-a-batch-ended-quietly-at-a-stop.md)
- [A node that was a block behind refused a newly funded payer](api-a-new-payer-is-called-unfunded.md)
- [Readiness and the validators were served from a report that no longer held](api-a-report-outlived-its-sender.md)
- [A stream from `now` skipped payments at a reconnection](api-a-stream-resumed-from-a-later-now.md)
- [A stream was cut under a reader that kept to the documented speed](api-a-stream-was-cut-under-a-slow-reader.md)
- [A transfer that had expired and been dropped was called pending](api-an-expired-transfer-was-pending.md)
- [Four answers differed from the API's description](api-answers-that-were-not-in-the-description.md)
- [`OPTIONS /readyz` passed on a node that was syncing](api-options-passed-for-readiness.md)
- [A mistyped command succeeded](cli-a-mistyped-command-succeeds.md)
- [A node could steer or flood the terminal](cli-a-node-steers-the-terminal.md)
- [A feed called nodes that should have rested](client-a-feed-called-nodes-that-should-rest.md)
- [A refund that had been paid was called impossible](clients-a-paid-refund-was-called-impossible.md)
- [The password in a node's URL reached logs and errors](clients-a-password-in-errors.md)
- [A payroll of large bundles was never paid](clients-a-payroll-of-large-bundles.md)
- [A payroll paid every row to the last row's payee](clients-a-payroll-paid-every-row-to-the-last-payee.md)
- [A payroll that was settled again ended `unknown`, and left rows unpaid](clients-a-payroll-settled-again.md)
- [A repeated refund failed because no node proved its payment](clients-a-repeated-refund-failed-on-no-proof.md)
- [A search listed payments from before `--since`](clients-a-search-listed-payments-from-before-since.md)
- [`count` and `hold capture` ignored `--sponsor` after an unfunded try](clients-a-sponsor-was-ignored-after-an-unfunded-try.md)
- [An expired request left out money that came under its reference](clients-an-expired-request-left-out-money.md)
- [Go's `Pay` saved a bundle that it then refused](clients-an-incomplete-bundle-was-saved.md)
- [A payment from before a request was taken to pay it](clients-an-old-payment-paid-a-new-request.md)
- [Of two runs of `count` at once, one blamed a lack of money](clients-one-of-two-counts-blamed-a-lack-of-money.md)
- [`find ID --reference R` passed any transfer](find-an-id-with-another-reference.md)
- [A damaged receipt made an open hold look closed](hold-a-damaged-receipt.md)
- [A hold was called open after its deadline](hold-called-open-after-its-deadline.md)
- [`hold` could not end one of several holds, and advised a flag that it lacks](hold-one-of-several.md)
- [A miner with a fast clock deleted pending transfers that were still live](mempool-a-miner-with-a-fast-clock.md)
- [A node called a relayed transfer pending, and forgot it at a restart](mempool-a-relayed-transfer-was-pending-only-in-memory.md)
- [A pending transfer went with its node's disk](pending-rested-on-one-disk.md)
- [Questions about holders overran their peers](pending-questions-overran-their-peers.md)
- [Questions about holders made a node a tenth dearer](pending-prompt-questions-ended-held-reads.md)
- [A vast backlog that only a second holder has expires](pending-a-second-holders-vast-backlog.md)
- [A node that started in a stall took no transfers](pending-no-transfers-after-a-start-in-a-stall.md)
- [A vast backlog that a running node took in a cut expired](pending-a-running-nodes-vast-backlog.md)
- [A vast payout was declined before its funding came (partly open)](pending-a-vast-payout-before-its-funding.md)
- [A vast backlog that only one node holds expires while blocks have room](mempool-a-vast-backlog-at-one-node.md)
- [Damage passed for the end of a busy node's log](mempool-damage-passed-for-the-end-of-a-busy-log.md)
- [Going back to the first release dropped pending transfers in silence](mempool-going-back-dropped-pending-transfers.md)
- [After a snapshot, the mempool kept the first rules until another block came](mempool-old-rules-after-a-snapshot.md)
- [One flipped bit in the mempool's log cost every pending transfer](mempool-one-flipped-bit-cost-the-whole-log.md)
- [Transfers that a reorg undid were lost at a restart, or if the mempool was full](mempool-orphans-lost-at-a-restart.md)
- [A crash exited with the code of a rejection](pay-a-crash-exits-as-rejected.md)
- [Before the handoff, `--again` could not get past an expired transfer](pay-a-dead-transfer-before-the-handoff.md)
- [A payment that could not be printed had "failed"](pay-a-full-disk-fails-a-payment.md)
- [One liar's `included` stood beside silent nodes](pay-a-lone-included.md)
- [A repeat that could not read a file exited 1, though the first run had paid](pay-a-repeat-cannot-read-a-file.md)
- [A finalized transfer was "signed, and not sent"](pay-a-sent-transfer-is-called-not-sent.md)
- [A repeat of a paid `pay --trust-node` exits 1](pay-a-trusting-repeat-exits-1.md)
- [Repeats with `--again` paid twice before the handoff](pay-again-believed-an-unproved-expiry.md)
- [A stopped `pay --again` advises a repeat that pays nothing](pay-again-stopped-before-signing.md)
- [`pay --again --save NEW` takes another file's transfer](pay-again-takes-another-files-transfer.md)
- [An instalment that expired unseen was called paid](pay-an-expired-instalment-called-paid.md)
- [A transfer from before the handoff swallowed a new payment](pay-an-included-transfer-swallowed-a-new-payment.md)
- [An instalment that expired behind another file's is called paid](pay-an-instalment-behind-another-file.md)
- [A transfer that was undone was called paid before](pay-an-undone-transfer-called-paid-before.md)
- [Four ways in which `pay` took the wrong saved transfer](pay-four-repeats-took-the-wrong-transfer.md)
- [One liar's `included` outweighed two honest refusals](pay-one-liar-says-included.md)
- [Repeats of expired instalments shared a replacement](pay-repeats-shared-a-replacement.md)
- [`pay` exited 0 on a transfer of another amount](pay-took-another-amount-that-was-saved-first.md)
- [A payroll pays a column in another unit](payroll-a-column-in-another-unit.md)
- [A mistyped name paid a payroll again after 20 days](payroll-a-late-mistyped-name.md)
- [A row with a new memo is called paid](payroll-a-new-memo-called-paid.md)
- [A title chose the column of amounts](payroll-a-title-chose-the-column.md)
- [A top row with one filled cell was dropped](payroll-a-top-row-with-one-cell.md)
- [`receipt verify` waited a minute for a frozen node](receipt-a-frozen-node-holds-it-up.md)
- [`refund` gave up on a fast clock, and on a sale of two steps](refund-a-fast-clock-or-two-steps.md)
- [On a fast clock a refund gave no answer for an hour](refund-silent-on-a-fast-clock.md)
- [The SDK never said that it could not save its checkpoint](sdk-a-checkpoint-unsaved-in-silence.md)
- [The SDK refused a sound network file for the case of one key](sdk-a-key-in-another-case.md)
- [The SDK read a request with two question marks](sdk-a-request-with-two-question-marks.md)
- [The SDK's `pay` paid on every repeat if `save` returned text](sdk-a-save-that-returns-text.md)
- [One event from a lying node ended a shop's process](sdk-a-vast-event.md)
- [The SDK took orders and requests that Go refuses](sdk-inputs-that-go-reads-otherwise.md)
- [The shop never shipped an order that was paid while its file could not be read](shop-an-unreadable-order-is-never-shipped.md)
- [A large network file kept the shop from answering](shop-rereads-a-large-network-file.md)
- [The example shop died on a file with two secrets](shop-two-secrets.md)
- [A proved statement showed a balance of 18 quintillion](statement-a-balance-below-zero.md)
- [The books showed a refund of 3.00 as 3.02](statement-deposits-were-booked-as-refunds.md)
- [A statement whose history was missing exited 1](statement-missing-history-exited-1.md)
- [The books' entries changed their names](statement-names-of-entries-shifted.md)
- [An empty statement had `"rows": null`](statement-null-rows.md)
- [A 200 with long headers counted as a failure, for ever](webhooks-a-200-with-long-headers.md)
- [A node that was behind held up all webhooks for five minutes](webhooks-a-gap-behind-a-stale-node.md)
- [An account that one run left out lost its payments for good](webhooks-an-account-left-out.md)
- [An older queue passed for the newest, if no event lay between them](webhooks-an-older-queue-with-as-many-events.md)
- [A test chain's payment was announced to the live server](webhooks-another-chains-events.md)
- [Through a proxy, a 200 with long headers still counted as a failure](webhooks-long-headers-through-a-proxy.md)
- [`--from now` skipped payments after a loss, or a refused first run](webhooks-now-after-a-loss.md)
- [Passing over one account's pruned gap dropped another's payments](webhooks-passing-over-one-gap-dropped-the-others.md)
- [With no reference, `pay` could replace one transfer twice, or exit 0 on an old one](pay-a-replacement-in-another-lane.md)

## Found from outside
- [After a wipe a node took back what it had called final](promises-B1-finalized-goes-back.md)
- [A node that missed a postponement served its dead terminal block when the real handoff came](promises-B10-overruled-terminal-block.md)
- [Just after a start, the suggested fee was turned away](promises-B11-suggested-fee-after-a-start.md)
- [Stale nodes that restarted together served an old mined head](promises-B2-stale-nodes-restart-together.md)
- [After a short pause a node served the head from before it](promises-B3-head-after-a-pause.md)
- [When a cut healed in a stall, a node served its own shorter fork](promises-B4-healed-cut-in-a-stall.md)
- [A node on the old rules served its shadow chain as the head](promises-B6-shadow-chain-as-head.md)
- [After a restart `/v1/tree` could lack a block of the head's chain](promises-B8-hole-in-the-tree.md)
- [Four nodes that were cut off together served their old mined head](promises-B9-four-nodes-cut-off.md)
- [A release that refused a newer store had rewritten some of its files](promises-P74-a-refused-store-is-rewritten.md)
- [A checkpoint with a damaged signature was served as its era's proof, for good](promises-a-damaged-checkpoint.md)
- [Validators who had been paid out could plant false era proofs behind a checkpoint](promises-a-false-past-behind-a-checkpoint.md)
- [A legacy node offered the real chain only the newest 131,072 transfers of its shadow blocks](promises-a-legacy-node-forgets-older-transfers.md)
- [A reorg lost the transfers that the mempool had no room for](promises-a-reorg-larger-than-the-mempool.md)
- [An engine that restarted quickly was leased its old head](promises-a-restarted-engine-is-leased-its-old-head.md)
- [A legacy node never passed on a client's retry that an upgraded peer had relayed first (partly open)](promises-a-retry-at-a-legacy-node.md)
- [Payments that fund each other passed through a legacy miner at one in 20 s, and expired (partly open)](promises-a-row-of-payments-through-a-legacy-node.md)
- [An engine that restarted just after a cut served its old head](promises-an-engine-restarts-just-after-a-cut.md)
- [A legacy node's peers fetched long-final transfers from it again and again](promises-long-final-transfers-fetched-again.md)
- [A node that started from a checkpoint proved nothing to a merchant whose own was older](promises-no-era-proofs-before-the-checkpoint.md)
- [What exit code 2 of `receipt verify` means was unclear](promises-receipt-verify-exit-code.md)
- [Beside a lost home, stake that had slept served its old finalized block (partly open)](promises-sleepers-beside-a-lost-home.md)
- [`validator status` called a new deposit `unregistered`, and a validator that had left `active`](promises-validator-status-after-the-handoff.md)
- [`validator status` on a node that had just been resumed called a validator `active` that had left](promises-validator-status-of-a-resumed-node.md)
- [A key with no record said `here` at the genesis block, however late that was](review-heads-no-record-at-the-genesis-block.md)

## Admitted before they were proved
- [One-byte frames took a process to 1 GB](known-K1-one-byte-frames.md)
- [Strangers took a large machine's consensus process to 306 MB](a-large-machines-consensus-heap.md)
- [With suspension, 24% of the stake finalized two chains](known-K2-suspension-finalizes-two-chains.md)
- [Bids that are never paid keep a refund out](known-K21-least-fee-turned-away.md)
- [Each rival that a proposer named had the chain undone and redone (partly open)](known-K23-deep-rivals-are-executed.md)
- [A cheap fork could be put on other nodes' disks](known-K24-cheap-forks.md)
- [A stall filled memory and disk at the same pace for ever (partly open)](known-K26-a-stall-grows-without-bound.md)
- [A peer could hold the one pursuit again and again, and choose its subnet behind a proxy](known-K28-what-a-peer-can-hold-up.md)
- [A deposit that met a full queue was reported as `insufficient_funds`](known-K30-declined-deposit.md)
- [Evidence that waited for a block was lost in a restart](known-K31-evidence-lost-in-a-restart.md)
- [Balances were the nodes' word (partly open)](known-K32-balances-have-no-proof.md)
- [Four subnets denied a server's snapshots to a long fetch](known-K6-four-subnets-hold-the-snapshots.md)
- [Least deposits that make no validator shut out all others (partly open)](known-K7-least-deposits-fill-the-queue.md)
- [A node without its node.toml pruned what it had been keeping](known-K8-missing-settings-prune.md)
- [With more calls at once than a node has room for, a backlog drains slowly (open)](known-U6-more-calls-than-connections.md)

## Checks that were wrong or blind
- [A disk that a check lost or put back kept its spare copies](checks-lost-disks-kept-their-spare-copies.md)
- [The judge of P23 excused every lost disk, and nothing required a node to take a transfer](checks-p23-excused-every-lost-disk.md)
- [The judge of P41 excused every node for one node's trouble](checks-p41-excused-every-node.md)
- [The judge of P61 asked for no waiver](checks-p61-asked-for-no-waiver.md)
- [`/readyz` was judged as if it named a head](checks-readyz-was-judged-as-a-head.md)
- [The end-to-end tests waited out any refusal, and `stranded` lacked its late transfer](checks-refusals-were-waited-out.md)
- [A failed or interrupted run lost its record](checks-a-failed-run-lost-its-record.md)
- [CI ran out of time on a slow host](ci-ran-out-of-time.md)
- [The step `tight` measured its host, and not the nodes](ci-tight-measured-its-host.md)
- [A test allowed 105 s for the promised 96](checks-E1-a-test-allowed-105-s.md)
- [CI dropped every ceiling on recovery](checks-E7-ci-dropped-the-ceilings-on-recovery.md)
- [CI played no attack, no peak and no fault of minutes](checks-E8-what-ci-did-not-play.md)
- [A limit that held on one seed](checks-L4-a-limit-that-held-on-one-seed.md)
- [A disk test failed once in CI, and its cause had only been inferred](checks-U1-a-disk-test-failed-once.md)
- [Under the race detector, a large bubble crashes on several cores](checks-U10-the-race-detector-crashes-in-a-bubble.md)
- [Memory rose by 7 MB in the soak, which might have been a leak](checks-U11-memory-rose-in-the-soak.md)
- [The check from outside raised a false alarm when a node's new neighbours held under a third](checks-a-false-alarm-beside-a-small-neighbour.md)
- [The check from outside raised a false alarm when one cut followed another](checks-a-false-alarm-when-one-cut-follows-another.md)
- [The lab did not see a terminal block that was mined in a stall](checks-no-terminal-block-is-seen-in-a-stall.md)
- [The audit told a lie where none could be seen](checks-the-audit-told-a-lie-where-none-could-be-seen.md)
- [A test took an unfinalized payload's terminal block for the one that would settle](lab-L1-terminal-block-under-an-unfinalized-payload.md)
- [The lab dated an era's last block at the start of its slot](lab-L2-boundary-dated-at-its-slot.md)
- [The lab's merchant slept through the time that the nodes are allowed](lab-L3-merchant-sleeps-too-long.md)
- [A scenario's slots of 100 s left no room for the 120 s that a transfer may wait](lab-L5-two-minutes-with-slots-of-100-s.md)
- [A test waited for a block that version 3 forbids](ci-a-fast-clock-that-could-not-propose.md)
- [A test of the SDK's payroll raced its own signing](ci-a-payroll-test-raced-its-own-signing.md)
- [A restored test timed two searches as one](ci-a-search-timed-with-the-one-before.md)
- [The audit doubted a payment that was final](ci-the-audit-missed-a-finalization.md)
- [The audit failed three times on a starved machine](ci-the-audit-on-a-starved-machine.md)
- [Three checks failed after fixes that had run only their own tests](ci-three-checks-behind-the-code.md)

## Others
- [Three ways to halt a round that ends by ranks alone](ranks-three-halts.md)
- [Ranks that doubled themselves in turn each had the round anew](ranks-doubled-in-turn.md)
- [The audit failed a node for a `busy` that is allowed](review-audit-a-receipt-told-busy.md)
- [A peer that withheld the gap kept a node with a long history from catching up](review-catchup-a-withheld-gap-holds-a-long-history.md)
- [Nodes with long histories that were away together never caught up](review-catchup-nodes-that-were-away-together-wait-for-each-other.md)
- [A time with only useless peers cost a node its long history](review-catchup-useless-peers-cost-a-long-history.md)
- [A lost signing record looked like a key that had never signed](review-keys-a-lost-record.md)
- [A quorum that booted with a slow clock waits for operators once that is set (open)](review-keys-a-quorum-that-boots-slow.md)
- [After a stall of two weeks, a node that had run throughout took a reboot for a wrong clock](review-keys-a-reboot-in-a-long-stall.md)
- [A record on an overlay was lost at the second start](review-keys-a-record-on-an-overlay.md)
- [A key that had been left to a twin still counted as having its record](review-keys-a-twins-votes-were-not-in-the-record.md)
- [A group aggregator did not count a key that had been adopted](review-keys-an-adopted-key-was-not-counted.md)
- [An export that was imported a second time passed for a whole record](review-keys-an-export-imported-again.md)
- [An ordinary move of a key halted the chain](review-keys-an-import-silenced-its-node.md)
- [An old copy of a whole home passed for a node that had been off](review-keys-an-old-copy-of-a-home.md)
- [A sum with a host's old share hid an adopted key](review-keys-an-old-sum-hides-an-adopted-key.md)
- [In a clogged mempool a few cheap transfers displaced a dear newcomer](review-mempool-a-clog-displaces-a-newcomer.md)
- [A payment in an orphaned block cost its payee all its places in a full mempool](review-mempool-an-orphaned-payment-evicts-its-payee.md)
- [A cancelled deposit stayed locked behind the last validator](review-stake-a-cancelled-deposit-behind-the-last-validator.md)
- [Votes of the era before could shield an offender too](review-stake-a-decoy-of-the-era-before.md)
- [Evidence that was about to lapse shielded an offender](review-stake-a-decoy-shields-an-offender.md)
- [A quorum waits for the last copy of a block (open)](review-stalls-the-last-copy-of-a-block.md)
- [A genesis row with no address gave its money to anyone](genesis-a-row-with-no-address.md)
- [An export of restored stores passed for the last finalized block](export-of-restored-stores.md)
- [An import guessed, and launched with the wrong money](import-guessed-in-silence.md)
- [Two commands shared the draft of one file](two-commands-one-draft.md)
- [One stray 410 stopped every account at its URL](webhooks-one-stray-410.md)
- [A mere offer of a snapshot dropped a half-fetched genesis](genesis-dropped-for-an-offer.md)
- [The checker verified signatures with the node's own library](lab-the-checker-shared-a-library.md)
- [Bundles reached the first release, and catching up did not weigh them](ledger-what-version-3-broke-around-it.md)
- [A restarted legacy node refused transfers on a long shadow chain](legacy-node-on-a-long-shadow-chain.md)
- [The model of forks declined a payment that a block rightly made](checks-a-model-that-did-not-put-off.md)
- [A follower on a narrow line sometimes fell behind again](a-narrow-follower-rejoins-too-soon.md)
- [Long headers at an admin port took an idle node past 600 MB](guards-long-headers-at-an-admin-port.md)

## Paying once
- [A treasury paid an invoice again after a key was replaced, or if an approver cheated](once-1-a-replaced-key-paid-an-invoice-again.md)
- [Two machines paid one request at the same moment (partly open)](once-2-two-machines-paid-at-once.md)
- [`pay` and `payroll` each paid an invoice that the other had paid](review-2-pay-and-payroll-each-paid.md)
- [A split was paid twice if its repeat named the payees in another order](clients-5-a-split-in-another-order.md)
- [A request that was made again did not find its payment](clients-6-a-request-made-again.md)
- [A saved transfer paid a request that a friend had paid since](clients-10-a-saved-transfer-was-sent-unasked.md)
- [If every node hid a request's payment, it was paid again](paid-all-nodes-could-hide-a-payment.md)
- [A request that was made again before the handoff hid its mined payment](pay-1-a-mined-payment-was-older-than-its-request.md)
- [A file that was sent alone paid a request that a friend had paid](pay-2-a-file-alone-paid-a-paid-request.md)
- [A fee limit that suited a payment refused its claim](pay-3-a-fee-limit-refused-every-claim.md)
- [A pruned node's empty list cut an archive's short](pay-4-a-pruned-node-cut-an-archive-short.md)
- [A clock that was 15 s fast could pay no request](pay-5-a-fast-clock-paid-no-request.md)
- [A claim was left out where the account could afford it](pay-6-an-affordable-claim-was-left-out.md)
- [After a relaunch no mark is read until the handoff](pay-7-marks-were-unread-after-a-relaunch.md)
- [A payroll refused its own row](pay-9-a-payroll-refused-its-own-row.md)
- [Of two equal runs with a split, one called the other's transfer another payment](pay-10-a-run-refused-its-twins-split.md)
- [A stranger's invoice retired the payer's validator, and `--subscribe` agreed to splits](guards-7-an-invoice-retired-a-validator.md)
- [One try that no node took blocked a cancellation, or a hold's return, for ever](clients-24-an-unsettled-try-blocked-a-cancellation.md)
- [With no network file, a wage of 120.00 was paid as 1.20](users-12-a-wage-in-an-unknown-unit.md)
- [No hold command took what `hold list` prints](users-4-a-listed-hold-could-not-be-named.md)
- [A payroll that had paid some rows exited with 1](clients-9-a-begun-payroll-exited-with-1.md)
- [`LARCHMONT_KEY` kept `pay --save FILE` from settling a payment](users-10-a-variable-blocked-a-saved-file.md)

## The changes that began version 4
- [`validator adopt` went ahead where it could not see](adopting-blind.md)
- [Clocks that went fast one by one finalized the future](clocks-that-go-fast-one-by-one.md)
- [A memo that ended like a salt lost its end](memos-an-end-like-a-salt-was-dropped.md)
- [Three repeats of a request went wrong](pay-a-request-could-not-be-repeated.md)
- [A long memo stopped a payroll halfway](payroll-a-long-memo-stops-it-halfway.md)
- [On very slow links no node named a head](reads-slow-links-had-no-head.md)
- [The shop called an order from before a relaunch unpaid](shop-an-order-from-before-a-relaunch.md)
- [A node that had missed a plan served a shadow block](handoff-an-overruling-served-a-shadow-block.md)
- [A minority served its own first payload as the head](reads-a-minoritys-first-payload.md)
- [A till took a stranger's subscription, and an approver paid any fee](grants-a-strangers-subscription-and-a-proposers-fee.md)
- [A long memo's second line could be a formula, and a busy till's refunds waited](clients-a-long-memo-and-a-refunds-first-read.md)
- [`paidTowards` counted a declined transfer, and missed a reference with dashes](users-2-a-declined-transfer-counted-as-paid.md)
- [A split to the staking account left the wallet sending for ever](guards-5-a-split-to-the-staking-account.md)
- [The wallet sent a saved transfer for a request that a friend had paid](connectors-11-a-saved-transfer-paid-a-paid-request.md)
- [One unsent cancellation blocked every later one, and an empty wallet had no way to cancel](connectors-3-an-unsent-cancellation-blocked-all-others.md)
- [Held money vanished from the wallet once its nodes had used a snapshot](connectors-8-held-money-vanished.md)
- [The wallet signed more than it showed](wallet-1-the-total-was-not-what-was-signed.md)
- [A failed cancellation read "Subscription cancelled"](wallet-2-a-failed-cancellation-read-as-done.md)
- [The recovery code reached the disk in the clear, and a reload replaced it without a word](outside-1-the-recovery-code.md)
- [On pruned nodes, every payment to an address "may be paid already"](clients-22-the-pay-page-made-undated-requests.md)
- [Once the payer had vouched for a request, the wallet no longer asked whether it was paid](clients-28-the-payers-word-silenced-the-nodes.md)
- [The explorer showed an old balance with no banner](wallet-5-the-explorer-showed-an-old-head.md)
- [The example shop forgot a cancellation, and called an overpaid order unpaid](connectors-1-the-shop-forgot-a-cancellation.md)
- [pay.py and Pay.java said `finalized` for a payment that they had not made](connectors-9-the-examples-sent-another-payment.md)
- [`network init` ignored a ledger's currency column](users-13-a-currency-column-was-ignored.md)
- [`validator pay` refused stays on pruned nodes, and took an old exit for a new one](stakes-1-requests-about-stake.md)
- [A replaced network file held the example shop up](shop-a-large-genesis-held-it-up.md)
- [A final block could have no spare copy](a-final-block-had-no-spare-copy.md)
- [A block that was proposed early had no spare copy](known-K4-an-early-block-had-no-spare-copy.md)
- [Among four nodes a final block had one spare copy](record-2-one-spare-copy-among-four-nodes.md)
- [A restore on every node lost final blocks](record-3-a-restore-on-every-node-lost-final-blocks.md)
- [A body in one node, and its block in another](a-body-in-one-node-and-its-block-in-another.md)
- [A backup passed a store that had lost a file of blocks](operator-1-a-backup-passed-a-lost-file-of-blocks.md)
- [One flipped bit in the newest block halted a network of one node](engine-4-a-flipped-bit-halted-a-lone-node.md)
- [A node that lagged served a stale head](a-lagging-node-served-a-stale-head.md)
- [A node whose clock was 1.5 s slow never served a head](record-15-a-slightly-slow-clock-never-had-a-head.md)
- [On a slow clock and a slow line, a fresh read lacked a final payment](record-14-a-slow-line-hid-a-slow-clock.md)
- [Just after a step of the clock, a fresh read lacked a final payment](load-2-a-step-of-the-clock-went-unseen.md)
- [Each rank that had just died cost a second](tail-1-dead-ranks-cost-a-second-each.md)
- [A page of headers was short while the head was in doubt](ci-a-short-page-of-headers.md)
- [A backup on a busy machine gave each dead rank 2 s](pressure-doubled-a-dead-ranks-window.md)
- [With huge pages, a node kept its peak memory](huge-pages-kept-a-nodes-peak.md)
- [A long poll that ended early said `syncing`](a-long-poll-that-ended-early-had-no-holder.md)
- [A node that served no mined head still denied a final payment](record-10-a-doubted-mined-head-denied-a-payment.md)
- [A feed that began at a fresh `now` missed a payment, after a pause](record-11-a-call-lay-unread-in-a-pause.md)
- [`/v1/tree` called pruned blocks `orphaned`](record-13-pruned-blocks-were-called-orphans.md)
- [`handoff status` passed time servers that could not end a blackout](operator-2-time-servers-that-could-not-end-a-blackout.md)
- [A node that missed blocks raised the suggested fee](a-node-that-missed-blocks-raised-the-fee.md)
- [New blocks kept a survey open](new-blocks-kept-a-survey-open.md)
- [A round could lose its proposer as the schedule changed](a-round-lost-its-proposer-in-each-era.md)
- [A node's old time hid an earlier refund](clients-1-an-old-time-hid-a-refund.md)
- [A node's old time refused a refund that was paid](clients-2-an-old-time-refused-a-paid-refund.md)
- [An age for display hid a payment](review-1-an-age-for-display-hid-a-payment.md)
- [Half a refund read as none](clients-7-half-a-refund-read-as-none.md)
- [`pay` threw for an order that was paid](clients-8-pay-threw-for-a-paid-order.md)
- [An old chain's saved transfer was called forged](homes-6-an-old-chains-transfer-was-called-forged.md)
- [A null memo broke the repeat of a payment](clients-27-a-null-memo-broke-a-repeat.md)
- [A relaunched chain's genesis passed for the beginning of time](clients-23-genesis-passed-for-the-beginning-of-time.md)
- [An old chain's receipt was called false](clients-26-an-old-chains-receipt-was-called-false.md)
- [Lists of grants and holds believed another chain's node](clients-3-lists-believed-another-chains-node.md)
- [A proxy sent payments that it could never prove](clients-25-a-proxy-sent-what-it-could-not-prove.md)
- [A wrong payment shifted the balances of earlier statements](stakes-2-a-wrong-payment-shifted-earlier-balances.md)
- [Reads were refused for the first 11 s of a stall](record-8-reads-were-refused-for-11-s-of-a-stall.md)
- [A hang-up killed a node, with nothing logged](a-hang-up-killed-a-node-unlogged.md)
- [No consent was asked before a genesis's first vote](genesis-no-consent-before-the-first-vote.md)
- [A deleted folder of spare copies was not made again](spare-a-deleted-folder-was-never-made-again.md)
- [An archive that lost its store ignored its own spare copies](spare-an-archive-ignored-its-own-copies.md)
- [Interleaved holes in two nodes' spare copies stop both](spare-interleaved-holes.md)
- [Two short spells of wrong answers about now](reads-two-short-wrong-answers.md)
- [A signer left a lagging engine for a node that was cut off](signer-moved-to-a-node-that-was-cut-off.md)
- [In a stall under load, one address's `/v1/status` gets `busy`](pending-status-is-busy-in-a-stall.md)
- [Old transfers were passed by later ones for as long as an overload lasted](overload-a-busy-payer-was-passed-for-ever.md)
- [One burst on an idle chain was told `busy`](engine-3-a-burst-on-an-idle-chain-was-told-busy.md)
- [A kill at four fifths of capacity collapsed the network](overload-4-a-crowd-of-waiters-collapsed-the-nodes.md)
- [A long list of opening balances took a node past its memory](overload-the-network-file-took-a-node-past-its-memory.md)
- [After an overload, new payments waited 25 s in the kernel](overload-new-payments-waited-in-the-accept-queue.md)
- [A returning fifth slowed everyone](a-returning-fifth-slowed-everyone.md)
