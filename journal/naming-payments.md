# Every payment has a name

## The problem

`pay --to X --amount 5` could be a repeat or a second payment, and `pay` guessed. It kept lanes, locks, owners, instalments and marks of what it had
printed, the guide needed eight rows to explain them, and over twenty files in [bugs](bugs/README.md) are about a wrong guess.

## The decision

A payment is named by its reference, its request, or its file. A name has one live transfer, and gets another only once that is proved rejected.
No lock is left: of two runs that sign a name's next transfer, one creates its file, and both send that. A person at a terminal gets a random reference,
printed before anything is signed. A terminal means all three streams, and no `--json`. A script that is started by hand and captures nothing still looks like
a person: each of its runs is then a new payment, and says so.

The folder's layout is unchanged, so named payments of 70e3f0b2 need no migration. The first release kept no folder.

| Option | Verdict |
|---|---|
| Ignore old payments that have no name | No. A script that exited 3, and was then given a reference, would pay twice. Signing now stops at an equal one that is open, and prints the command that settles it |
| Let the new name adopt that old transfer | No. That is the guess again |
| Treat a name's old instalments as one | No. If the second had expired, the first would pass for it. The repeat reports the rejection, and signs nothing |
| Remove `--again` from `payroll` and `validator deposit` too | No. Those have names, and the flag lifts a refusal. Neither guesses |

One wrong guess: "go on with the transfer that has no outcome" is right for instalments and wrong for a capture that a sponsor took over, whose first transfer never gets one. An existing test caught it.

## Smaller decisions

- **Exit code 20** is every "no" about money, since Go exits with 2, 4 and 5. `status` keeps 2: a crash that reads as "not ready" harms nobody.
- **A payroll refuses each column that it does not read,** even an empty one that has a heading, and prints the flag. `units.go` and its lists of currency names went. Titles above the header are still not read.
- **A damaged saved transfer** was met with "run the same command again". The advice is now to restore it, or to wait out its life and look in a statement.
- **`--until included` needs `--trust-node`.** The known issue became [a limit](../docs/limits.md#what-no-node-can-mend).

## Tests that changed

| Was | Now |
|---|---|
| The rows of `TestWhatARepeatOfPayPays` with `--again` or no name | Rows that require both to be refused, and the same stories under two names |
| `TestEqualPaymentsThatRunAtOnce…`, `TestInstalmentsThatRunAtOnce…`, `TestRunsAtOncePayAReferenceOnceUnlessTheySayAgain`, `TestAnInstalmentBeside…`, `TestTwoRunsThatFindOneTransferExpired…` | `TestRunsAtOncePayEachNameOnce`, `TestAtATerminal…` |
| `TestTwoInstalmentsThatExpired…`, `TestBeforeTheHandoffAgainGetsPast…`, `TestAnInstalmentThatIsStopped…`, the rest of `overlaps_test.go` | Gone with instalments and lanes. `payments_old_test.go` reads their records. `TestARunDoesNotTakeAnotherAmount…` is kept |
| `TestAnInstalmentThatExpiredIsDue…`, `TestAnInstalmentThatNeverReachedItsFile…` | The same for a payment |
| `TestTheAdviceToSendASavedTransferNamesItsFolder` required the next equal payment to be paid | It requires the outcome to be noted in that folder |
| The two tests of unit columns, and `TestKnownIssueAnUnusualNote…` | `TestEveryColumnThatIsNotRead…`, `TestIgnoreNamesColumnsOneByOne`. Other tests of reading give the flag that the refusal prints |
| `TestKnownIssueAFailureBeforeMain…`, `TestKnownIssueTwoLiars…` | `TestAFailureBeforeMainDoesNotExit…`, `TestInclusionRestsOnTheNodesWord` |
| The promise check's payments with no name were made once (P81) | They are refused, and none is made |
| `TestAnImportThatRestsOnAGuess…` used an export with no title | It has one, and `TestANetworkThatBeginsFromAnExport…` has the old kind |
| Any test that expected 2 for money, paid with no name, or used `--until included` | 20; a name; `--trust-node`. Fake nodes answer `/v1/network`, and the payroll's model gives heights |

Of 61 ways to save one payroll, none was misread. An added column is now among the 16 that are refused, each with its cause.
