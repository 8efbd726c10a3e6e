# The first release's findings and suspicions, tried again

Models that tested or read 8cc7da15 left findings, suspicions and leads that nobody had tried since. A model went through them at 0fd347ad, in under an hour.

*Ran* means real processes, once unless it says otherwise. *Gone* with a test alone means that the test was matched to the item by its name or its entry in [bugs/](bugs/README.md), and the first script was not run again.
*Read* means that only code or documents were read. Suspected halts and attacks that lose nothing were left out, unless a tester had named them as a lead.

| From | Item | Result |
|---|---|---|
| Merchants | 1. Equal rows are called paid | Gone. Ran: 200 of 200 in Go, and 20 of 20 in the SDK |
| | 2. A large payroll pays nothing | Gone. Ran with 20,000 rows, and not 100,000: all were paid in 22 s |
| | 3. Refunds | Gone. Ran: refunds of 300 and then the rest gave 1,000, and a top-up helps at once. Money that is returned with `pay` is still unknown to `refund`, as the guide says |
| | 4. A slow clock | Gone. Ran. A clock that is an hour fast ends as `unknown`, with `expiry_too_far` |
| | 5. Requests | Gone. Ran. An open amount takes `--amount any`, and signing ahead `--start` |
| | 6. Memos and days | Gone. Ran. `Sale, -10%` still counts as a formula |
| | 7. Byte order marks | Gone: `TestFilesThatWindowsHasSavedGiveTheSameResults` |
| Known issues | B. `find` denies a final payment | Gone. Ran: a cut-off node gives exit code 3 |
| | C. A legacy node loses a row of payments | Gone. Ran: 120 of 120 |
| | D. `pending` is dropped | Gone: `TestEveryAnswerOfPendingOutlivesAPowerCut` |
| | E. Paid twice; fees are lost | Gone. Ran both |
| | F. A quorum reboots on one fast clock | **Still shows** if no validator stayed up. Ran, with the lab's clock and boot id: a block 600 s ahead became final, and `pay` of a live transfer exited 2. No new fix was tried ([why](witnesses.md)). `TestKnownIssueWithNoWitnessASharedFastClockFinalizesTheFuture` |
| | G. A key that is restored behind a cut | Gone. Ran: no slashable pair |
| | H. Locked deposits | Gone: `TestAGenesisIsReplacedOnlyIfItHadNoPlanOrHasBeenDesertedForAWithdrawalDelay` |
| | I. Suspension; old trust | `TestOnlyAGenesisThatNamesNoVersionMayAskForSuspension` leaves the first to such a genesis. The second is gone: `TestANodeWhoseTrustIsOlderThanTheWithdrawalDelayFollowsNobody` |
| | J. Fillers | Gone under version 3: `TestUnderVersion3NoFillerIsTakenOrMade`. The large staker and the three full blocks are known issues |
| | K. Deep mined forks | Known issues |
| | L. Liars that drip; narrow lines | Gone: `TestChosenLiarsThatDripKeepAnHonestPeerWaitingForUnderThreeEpochs`, `TestAFollowerCatchesUpBesideABusyChainOnANarrowLine`. The peer that hides that miners have quit is a known issue |
| | M. Webhooks that hang | Gone: `TestHandlersThatHangDelayNoOtherAccountWhereverTheyAre` |
| | N. Held calls | Gone: `TestACallBeyondTheBudgetIsToldBusy`. The two on slow lines are known issues |
| Review | 1. The webhook queue loses events | Gone: `TestAQueueWithAFlippedBitInItsManifestIsWholeOrRefused` |
| | 2, 3. Redials | Gone: `TestHalvesRejoinAfterACut`, `TestAPeerThatComesBackOnAnotherPortIsLetIn` |
| | 4. Standard Webhooks | Gone: `TestAShortSecretIsRefused`, `TestRetryAfterIsHeededForUpToAnHour`, `TestWhileASecretIsReplacedEitherVerifies` |
| | 5. The units do not wait for the clock | Gone: `TestTheUnitsStartAfterAwaitClock` |
| | 6. systemd hides only what exists | Read: the unit makes those paths first |
| | 7. A hung sync | Gone: `TestASyncThatHangsIsReported` |
| Operators | 1, 2. No import or export | Gone: `TestALargeImportIsTheStateThatAListedGenesisGivesAndItsExportReturnsTheStakes` |
| | 3. A standby is slashed | Ran twice, and did not show, though only one try in three used to. With a signer: `TestASignerMovesToItsStandbyAndSignsNothingSlashable` |
| | 4. `status` passes before a vote | Gone. Ran |
| | 5. An upgrade strands the home | Gone. Ran, from 8cc7da15 |
| | 8. Kubernetes' file modes | Gone. Ran |
| | A genesis row with no address | Gone: `TestABadRowOfAGenesisIsRefusedByItsNumber` |
| The journal | A node with only callers serves a losing fork | Ran, and showed. [Fixed](bugs/heads-a-fork-served-on-a-slow-line.md) |
| | A feed whose `now` is the last mined block | Ran, but the script's set-up failed, as it always has |
| | A restored archive gives up its history | Gone: `TestAnEarlierWordToGiveUpHistoryDoesNotApplyToARestoredStore` |
| | `--from now` after a loss, or after a first run that failed | Gone: `TestNowIsRefusedOnceTheCursorAndTheQueueAreBothLost` |
| | An accounts file that has lost lines | Gone: `TestAnAccountThatWasLeftOutGoesOnFromWhereItLeft` |
| | A young node loses its settings, and later prunes | Not tried |
| | Two fast clocks and a rebuilt home | Not tried. Known issues have its like |
| | An import against a copy from backup | Not tried |
| | Damage to the end of a store's log | Read: [a stated limit](../docs/limits.md#consensus) |
| | A renewal whose only holder is on a fork | Showed in a test. [Fixed](bugs/history-a-holder-on-a-fork-counted-as-a-no.md) |
| | `/v1/validators` after a pause | Gone: `TestAReportCountsFromWhenItWasMade` |
| | A node that catches up names an old head | Not tried. [A later rule](the-last-wrong-answers.md#a-stale-head-just-after-a-cut) is meant for it |
| | An older finalized block after a blackout | Gone: `TestAfterABlackoutANodeServesOnlyWhatCannotChangeUntilFinalityIsBack` |
| | A backup of a short file | Gone: `TestABackupOfAStoreWithALostOrShortFileFails` |
| | An undone transfer expires on disk | Gone: `TestAnOrphanIsRememberedIfItExpiresWhileTheNodeIsOffWhetherOrNotItHadAPlace` |
| | One `keys/` over another | [Its own entry](bugs/keys-one-folder-restored-over-another.md) |
| | A liar raises a refund's fee | Read: it still can, up to 100 times the least. Repeated raises are gone: `TestALiarCannotHaveOneRaiseAfterAnotherSigned` |
| | One liar says `included` | [Its own entry](bugs/pay-one-liar-says-included.md) |
| | A declined overdraft is called `included` | Read: still so, with `would_decline` |
| Clients | A panic in `pay` exits 2 | Gone: `TestACrashHasNoExitCodeAndDumpsNoMemory` |
| | A payroll waits through the handoff, or behind many paid rows | Not tried. For the second, see `TestOldReceiptsAreFetchedTogetherAndNoOtherNodeSpoilsThat` |
| | The SDK's unsaved checkpoint | [Gone](bugs/sdk-a-checkpoint-unsaved-in-silence.md) |
| | `balance --at head` renews no checkpoint | Not tried |
| | `refund` on a fast clock | [Its own entry](bugs/refund-silent-on-a-fast-clock.md) |
| | `find ID` ignores `--reference` | Gone: `TestFindHoldsAnIdAgainstTheReferenceThatIsGiven` |
| | `Currency.Format` with no unit | Read: gone |
| Connectors | `"rows": null` | Ran, and showed. [Fixed](bugs/statement-null-rows.md) |
| | A payment to oneself is only `transfer.received` | Read: still so. The event names both payer and payee |
| | The shop retries postponed orders one by one | Read: still so. It costs only time |
| | A full-width `＝` in a memo | Read: gone |
| | `X-Forwarded-For` | `TestAClientIsAnAddressOrASiteAndOnlyATrustedProxySpeaksForAnother` |
| | A request that lives 2 s | Ran nine, of 1 to 3 s. `pay` and `request wait` agreed each time. Three that were paid with 0.5 to 1.5 s left expired |
| | An expired `pay`, repeated after pruning | Ran: `unknown` at a pruned node, and nothing is signed anew. Beside an archive the verdict is right |
| | `hold show ID` waits a minute in a stall | Ran. It exits 3 after 10 s, as `balance` does, and answers at once with `--max-age`. It waits the minute only for an opening that is not final, as `pay` would, and now gives that as the reason |
| | `--since DATE`, `--deadline DATE` | Ran, and showed. No document said UTC. [Fixed](bugs/cli-a-date-was-midnight-in-utc.md) |
| | `request wait` on a busy chain | Ran once, after 30 s at 2,200 a second: three payments were seen within about 1 s, and an expiry was proved 5 s after it |
| | Pruning under a feed | Ran from a cursor that was pruned already: the SDK and the stream report the gap, and beside an archive the SDK lists all. Pruning during a read was not tried |
| | `EventSource` at a restart | Ran in Chromium, and showed. [Fixed](bugs/api-an-eventsource-closes-at-a-restart.md) |
| | Real power cuts; generated clients; 1,024 open files | Not tried |
| Core | A `halt` stays in the engine | Read: still so while the consensus process is down. The node refuses, and says why |
| | A wiped engine mines | Gone: `TestAMinerThatLosesItsChainDataAfterTheHandoffDoesNotMineAgain` |
| | The planner's `Delivered` | Not tried |
| Engine | A repair has only 15 s; a passing read error | Showed in tests. [Fixed](bugs/engine-two-blocks-that-stayed-damaged.md) |
| | A short answer of headers | Showed in a test. [Fixed](bugs/catchup-a-short-history-seemed-to-lack-a-gap.md) |
| | `old-blocks/1` is not patient; damage is found a block at a time; builds for a caller who has left | Read: still so. They cost only time |
| | A page of 100 idle accounts | Read: reads of segments are now charged |
| | Anyone can push out remembered expiries | Read: still so. The node then says `unknown_transfer`, and the verdict comes if the transfer is sent again |
| | A short table is called `disk failed` | Not tried |
| Guards | `ParseRevision` | Showed in a test. [Fixed](bugs/network-a-hollow-revision.md) |
| | `keys encrypt` leaves a hard link | Ran, and showed. [Fixed](bugs/keys-a-hard-link-stays-plain.md) |
| | `keys show` trusts a locked file's address | Read: still so. Whoever can edit the file can also replace the key |
| | 32 long profiles hold an admin port | Read: still so. That port has no log-in, and any 32 connections do the same |
| | Go and the SDK differ over a false receipt of another era | Showed in a test. [Fixed](bugs/receipt-a-vote-that-does-not-fit.md) |
| Homes | Absurd sizes | Ran: they were accepted. [Fixed](bugs/settings-a-vast-size-wraps-round.md) |
| | `trusted_block = ""` | Ran: still refused. The remedy now says to remove it |
| | A gzipped backup is called damaged | [Fixed](bugs/backup-a-compressed-one-is-called-damaged.md) |
| | `node backup -` with its output closed | Ran: it still exits 0, as it would into `/dev/null` |
| | `LarchmontDiskLow` watches one disk | [Fixed](bugs/alerts-only-the-engines-disk.md) |
| | Six inodes | Ran 12 starts, with 0 to 12 left. None panicked. Each with under 8 said that the disk is full, and worked once there was room |
| | A consensus process that keeps failing | Ran, and showed. [Fixed](bugs/alerts-a-consensus-process-that-keeps-failing.md) |
| Record | A fee of 2 after a refill | Not tried |
| Stakes | `keys new --password-file` | Gone: `TestAKeyThatIsGivenAPasswordIsNeverSavedInTheClear` |
| | Quick batches of moves | Ran, and showed. [Open](bugs/keys-quick-moves-halt-the-chain.md) |
| | A refused file is passed on | Read: still so, if its signers signed it. The node advises `install`, which then gives the reason and changes nothing |
| | `override --threshold 0` | Showed in a test. [Fixed](bugs/override-silent-on-a-node-left-behind.md) |
| Documents | 1. Three epochs "at worst" | **Stands.** The promise is kept as it is, and the attacks that break it are known issues |
| | 2. Statements from fetched blocks | Read. The runbook was behind, and is mended |
| | 3. `validator status`; 5. tokens; 6. relaying; 9. first events; 12. clocks; 13. corrupt stores | Read. In each, the shorter text now says what the fuller one does |
| | 4. Installing a file | Ran: a legacy node needs no restart. The alert is mended |
| | 7. Migration; 10. `now` | Read: gone |
| | 8. Offline receipts | Only the first release's entry in the changelog leaves out the checkpoint's era |
| | 11. Balances | Gone. Ran: beside a dead node one came in 2 s. In a stall there is none, as both texts say |
| | 14. Memory | It had grown to 768 MB. [Fixed](bugs/keys-three-keystores-pass-the-budget.md) |
